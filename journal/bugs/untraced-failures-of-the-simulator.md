# Failures of the simulator that nobody has traced

Severity: too few copies, and stalls. Status: open. Date: 2027-01-09.

**Who found it.** The simulator.

**How it showed.** At 29b0a078, `cargo xtask sim --seed 792` fails: a slot was acknowledged, but without processes 1 and 5 no disk reaches it. The scenario `rejoin-doubles-the-backlog` fails there too, and seed 106 stalls with `ColdStartWithoutWitness` planted. Those tests passed at 15e03a38.

At 15e03a38, the seeds 9100234, 9100666, 9100226, 54170049 and 54170123 fail.

**Cause.** It is not known. 691e1c68 changed the course of every run, so a seed that passes later shows no fix.

**Tests.** There is no scripted scenario yet.
