"""A power cut at any step of a replica's log, checkpoint or feed loses no answer, even if the other replica's disk is destroyed (FAULT-1)."""

from _aimed import AimedCuts

with AimedCuts() as cluster:
    for call in "disk-write log", "disk-sync log":
        cluster.cut_before("r0s0", call, skip=50, destroys="r1s0")
    for call in (
        r"disk-sync scratch/\d+",
        r"disk-rename parts/\S+",
        r"disk-sync parts",
        r"disk-sync feed/\S+-open",
        r"disk-sync scratch/manifest",
        r"disk-rename manifest",
        r"disk-sync (\.)?",
    ):
        cluster.cut_before("r0s0", call, destroys="r1s0")
