"""A power cut while the voter stores a configuration, or while the archiver publishes a file, loses no answer and no change (FAULT-1, ARCH-1)."""

from _aimed import AimedCuts

with AimedCuts() as cluster:
    for number in range(1, 5):
        cluster.cut_at_libc_call("arbiter", "*", number, lambda: cluster.kill(["r1s0"]))
    for number in range(1, 9):
        cluster.cut_at_libc_call("archive", "* */changes*", number)
