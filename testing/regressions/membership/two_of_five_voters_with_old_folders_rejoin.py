"""Two of five voters come back with old folders at once. Both must catch up by themselves, and then count."""
from lib import give_up
from voters import WithVoters, verdict

c = WithVoters(22500, voters=5, replicas=3, crash_after=300).up(edges=0)
c.open(7, 1000)
for voter in c.voters[:2]:
    c.keep_folder(voter)
c.kill("r2s0")
if not c.pay("r0s0", 7, 1, seconds=20):
    give_up("the shard did not go on without r2s0")
for voter in c.voters[:2]:
    c.restart_with_old_folder(voter)
if not c.voters_serve(30):
    verdict(True, "The voters did not catch up in 30 s.")
for name in [*c.voters[3:], "r1s0"]:
    c.kill(name)
answer = c.read("r0s0", 7, seconds=20)
verdict(not answer or answer[2] != 999, f"With those two voters and one other, a read got {answer}.")
