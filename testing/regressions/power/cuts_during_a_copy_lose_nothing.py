"""A power cut while an empty replica copies its shard damages no folder and loses no answer (FAULT-1, SPARE-2)."""

from _aimed import AimedCuts


def start_empty():
    cluster.kill(["r1s0"])
    cluster.destroy("r1s0")
    cluster.start(["r1s0"])


with AimedCuts() as cluster:
    # There is a checkpoint to copy once the replica is at work on its second.
    cluster.cut_before("r0s0", "disk-rename manifest", skip=1)
    for call, skip in (
        (r"disk-rename identity", 0),
        (r"disk-rename manifest", 0),
        (r"disk-rename parts/\S+", 0),
        (r"disk-create log", 0),
        (r"disk-rename manifest", 1),
        (r"disk-sync scratch/feed", 0),
    ):
        cluster.cut_before("r1s0", call, start_empty, skip)
