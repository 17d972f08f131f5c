"""A power cut while a witness begins or serves loses no answer, even if the last replica's disk is destroyed (FAULT-1, SPARE-4)."""

from _aimed import AimedCuts

with AimedCuts() as cluster:
    for call, skip in (
        (r"disk-sync scratch/manifest", 0),
        (r"disk-rename manifest", 0),
        (r"disk-sync (\.)?", 0),
        (r"disk-sync log", 0),
        (r"disk-write log", 50),
        (r"disk-sync log", 50),
    ):
        cluster.cut_before("spare0", call, lambda: cluster.kill(["r1s0"]), skip, destroys="r0s0")
