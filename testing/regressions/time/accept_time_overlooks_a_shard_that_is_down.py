"""`recover accept-time` succeeds only once every shard has taken the time.

Steps: every machine of two shards is down for an hour. One shard returns, and the operator accepts the time. Then the other returns, and the command is repeated.
Expected: the first run fails and names the missing shard. The second succeeds, and `status` then shows no gap. Needs libfaketime.
"""

from _operating import need, verdict, words
from _with_archive import WithArchive

c = WithArchive(shards=2).up(0)


def start_behind(shard):
    replicas = [f"r0s{shard}", f"r1s{shard}"]
    for name in replicas:
        c.start(name)
    need("the shard did not come back", lambda: c.wait(replicas))
    need("status shows no gap", lambda: f"r0s{shard}: ledger time is" in c.cli("status").stdout)


for account in range(1, 17):
    c.open(account, 1)
for name in c.voters + c.nodes:
    c.kill(name)
c.step_to(3_600)
for name in c.voters:
    c.start(name)
start_behind(0)
first = c.cli("recover", "accept-time", "--clocks-are-right")
start_behind(1)
second = c.cli("recover", "accept-time", "--clocks-are-right")
has_gap = "behind most wall clocks" in c.cli("status").stdout
verdict(
    first.returncode != 0 and "shard 1 has not taken the time" in first.stderr and second.returncode == 0 and not has_gap,
    f"with a shard down it exited {first.returncode} ({words(first)[-110:]}), and then {second.returncode}; a gap is left: {has_gap}",
)
