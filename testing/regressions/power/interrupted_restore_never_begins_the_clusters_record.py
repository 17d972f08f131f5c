"""A power cut late in `restore --configuration` leaves a cluster without its own record, and the command cannot be repeated. (BACK-8)

Steps: the folders are restored, and all processes run. `restore --configuration` has begun the shard's chain, and all machines lose
power at the first write of the cluster's chain. They start again, the shard serves, and the command is repeated, as backup.md says.
Expected: the cluster is then whole: it has a version in use, `wait` passes, and a shard can be split.
Came: the repeat is refused as "not new". `wait` passes, but there is no version in use, and `upgrade` and `shard split` fail.
The control cuts the power just after the command has ended.
"""

import subprocess
import time

import lib
from _common import *

old = lib.Cluster(BINARY, 7200, **SMALL).up(0)
backup = TOP + "/backup"
old.cli("open", "--account", 1, "--balance", 5, check=True)
old.cli("backup", "--to", backup, check=True)
old.close()
disks = [Disk("strict") for _ in range(3)]
c = lib.Cluster(
    BINARY, 7000, init=False, **SMALL | {"spares": 3}, **{f"voters.arbiter{n}.data_dir": disk.path + "/voter" for n, disk in enumerate(disks)}
)
c.cli("restore", "--from", backup, "--name", "r0s0,r1s0", check=True)
names = c.voters + c.nodes + c.spares


def start_all():
    for n in names:
        c.start(n)
    for _ in range(300):
        try:
            return [c.get(n, "/healthz") for n in names]
        except OSError:
            time.sleep(0.1)
    lib.give_up("the processes did not start")


def run(*words):
    try:
        r = c.cli(*words, timeout=40)
        code, text = r.returncode, r.stdout + r.stderr
    except subprocess.TimeoutExpired:
        code, text = 124, "no end within 40 s"
    print(f"{' '.join(map(str, words)).replace(backup, 'BACKUP')}: {code}", " ".join(text.split())[-220:])
    return code


start_all()
configure = ["restore", "--from", backup, "--configuration"]
command = subprocess.Popen(
    ["sh", "-c", 'read go; exec "$@"', "sh", BINARY, *configure, "--cluster", c.file], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
)
for disk in disks * (not CONTROL):
    aim(disk, 1, "^write", has="Cluster", pids=[command.pid, *(c.procs[n].pid for n in names)])
command.communicate(b"\n")
if command.returncode != (0 if CONTROL else -9):
    lib.give_up(f"the command ended with {command.returncode}")
for n in names:
    c.kill(n)
for disk in disks:
    disk.cut()
start_all()
print("the shard serves:", c.wait(seconds=15))
run(*configure)
version = c.status().get("version_in_use")
failed = [words[0] for words in [("wait", "--seconds", 10), ("upgrade", "--check"), ("shard", "split", "--shard", 0)] if run(*words)]
if failed:
    run("upgrade", "--finalize")
    run("init", "--configuration")
    run("recover", "rebuild-configuration")
    run("wait", "--seconds", 5)
    print(c.cli("status").stdout)
verdict(version and not failed, f"after the repeat the version in use is {version}, and these fail: {failed}")
