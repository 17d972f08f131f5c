"""What some scripts need of a machine, and are skipped without. Not a test."""

import functools
import re
import subprocess
import tempfile
from typing import NamedTuple


class Need(NamedTuple):
    name: str
    # Matches the text of a script that uses it, by itself or through a shared module.
    pattern: str
    # Succeeds on a machine that has it. It runs in an empty folder, with a network and mounts of its own.
    probe: str


NEEDS = [
    Need("FUSE", r'/dev/fuse|Disk\("strict"|\bAimedCuts\b', "mount -i -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 probe . 3<>/dev/fuse"),
    Need("loop devices", r'mkfs|Disk\("ext4"', "truncate -s 16M image && mkfs.ext4 -q image && mount -o loop image ."),
    Need("nft", r"\bnft\b|\bw\.(cut|isolate|heal)\(|\bc\.(cut_between|isolate)\(", "nft add table ip probe"),
    Need("tc", r"\bqdisc\b", "tc qdisc add dev lo root htb"),
    Need("veth", r"\bveth\b", "ip link add name probe type veth"),
    Need("strace", r"\bstrace\b", "strace true"),
    Need("SeaweedFS", r"\bweed\b|_seaweed|\bBucket\(", "weed version"),
    Need("a JDK", r"\b_java\b", 'test -f "$CLOCKWORK_JAR" && java --list-modules | grep -q jdk.compiler'),
    Need("dpkg and systemd-sysusers", r"\binstall_package\b", "dpkg-deb --version && systemd-sysusers --version"),
    Need("systemd-sysctl", r"systemd-sysctl", "test -x /usr/lib/systemd/systemd-sysctl -o -x /lib/systemd/systemd-sysctl"),
    Need("a bare network with settings of its own", r"\bif_nameindex\b", "test $(ip -o link | wc -l) = 1 && echo 1 >/proc/sys/net/ipv4/ip_forward"),
    Need("setpriv", r"\bas_user\b", "setpriv --reuid=61001 --regid=61001 --clear-groups true"),
    Need("libseccomp", r"\bRESTRICT_SUID_SGID\b", "/sbin/ldconfig --print-cache | grep -q libseccomp.so.2"),
]


@functools.cache
def is_met(need: Need) -> bool:
    with tempfile.TemporaryDirectory() as folder:
        probe = ["unshare", "--net", "--mount", "sh", "-c", need.probe]
        return subprocess.run(probe, cwd=folder, capture_output=True, check=False).returncode == 0


def lacking(script_text: str) -> list[str]:
    return [need.name for need in NEEDS if re.search(need.pattern, script_text) and not is_met(need)]
