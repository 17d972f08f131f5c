# Bursts of loss took every retransmission, and no heartbeat

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** A random run of the simulator (seed 5200001001 of `lasting-faults`), and an independent test on real processes.

**How it showed.** With `evict_slow_replicas = false`, a replica lost the first eight datagrams of each frame. Nothing was decided for up to 50 s.

**Cause.** Retransmissions go first in a frame, K+1 times, and the heartbeat goes last. The sender took that for a wrong MTU, but its padded heartbeats arrived,
so nobody was evicted.

**Fix.** Each time that a link doubts its path, it doubles the repeats of a lost retransmission, up to 64, for the rest of its epoch. Evicting the replica would
have overruled the setting.

**Tests.** The scenario `bursts-take-every-retransmission`, and `known/lossy_replica_is_never_left_out.py`.

**Cost.** Only a link that has lost one retransmission eight times in a row sends more.
