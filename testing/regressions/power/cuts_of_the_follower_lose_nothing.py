"""A power cut of a continuous backup's follower takes back no moment that it has announced, and the same command then goes on without a gap.

The follower has a disk that keeps only what POSIX promises. It is cut at each call of its first start, and then at calls that write its log, its
bases and its index. At last it is killed before it has synced its segments' names, and the power fails only under its successor.
After each cut the latest moment must have exactly the requests that the cluster had decided by then.
"""

import json
import os
import shutil

import lib
from _aimed import SECONDS_TO_REACH, AimedCuts
from launcher.waiting import until
from power_cuts_lose_nothing import expect


def start(keep="3s"):
    c.launch("follower", ["backup", "--cluster", c.file, "--follow", "--to", saved, "--keep", keep], "follower.log", env=os.environ | aim.env)


def wait_for(what, found):
    """The follower may end only by a cut."""
    until(lambda: found() or c.procs["follower"].poll() is not None, SECONDS_TO_REACH, 0.01) or lib.give_up(f"no {what}")
    expect(found(), "the follower ended: " + c.log("follower").strip().rpartition("\n")[2])


def announced():
    return (c.status()["backup"] or {"slot": 0})["slot"]


def catch_up():
    answered = cluster.load.latest
    wait_for("catching up", lambda: announced() > answered)


def stop_at(opening, counted, number):
    """Each call counts twice, before and after it is made."""
    aim.arm(opening, counted, number)
    if "follower" not in c.procs or c.procs["follower"].poll() is not None:
        start()
    wait_for(f"call {number} from `{opening}` on", aim.hit)
    c.procs["follower"].wait()
    aim.disarm()


def kill():
    c.procs["follower"].kill()
    c.procs["follower"].wait()


def cut(is_total=False):
    """Every other cut leaves some of what was not synced, unless it `is_total`."""
    kill()
    cluster.count += 1
    disk.cut(0 if is_total else cluster.count % 2 * cluster.count)


def cut_and_verify(is_total=False):
    cut(is_total)
    claimed, verified = announced(), c.cli("backup", "--verify", saved, "--json")
    expect(verified.returncode == 0, f"after cut {cluster.count}, {verified.stderr}")
    backup = json.loads(verified.stdout)
    expect(backup["slot"] >= claimed, f"cut {cluster.count} took back slot {claimed}, and left {backup['slot']}")
    expect(len(backup["kept"]) == 1, f"after cut {cluster.count} the backup has a gap: {backup['kept']}")
    cluster.backups.append((backup["slot"], sum(shard["idempotency_entries"] for shard in backup["rebuilt"])))


# The nodes' log must outlast each absence of the follower, however busy the host is.
with AimedCuts(log_bytes="64MiB") as cluster:
    cluster.serve()
    c, disk, aim = cluster.c, cluster.disks["backup"], cluster.aims["backup"]
    saved = disk.path + "/saved"
    for number in range(1, 7):
        for is_cut in (False, True):
            shutil.rmtree(saved, ignore_errors=True)
            stop_at("write *", "*", number)
            if is_cut:
                cut()
            stop_at("sync */runs", "*", 1)
    start()
    catch_up()
    for opening, numbers in ("sync */log/*", (1, 2, 4, 6)), ("sync */parts/*", (1, 2, 5)), ("sync */index", (1, 2, 3)):
        for number in numbers:
            stop_at(opening, "*", number)
            cut_and_verify()
            start()
            catch_up()
    # A kill leaves the name of a segment unsynced only for an instant. Here the syncs of one volume's names do nothing instead.
    cut_and_verify()
    aim.skip_syncs(f"*/log/s0.{max(map(int, os.listdir(saved + '/runs'))) + 1}.*")
    start(keep="1h")
    catch_up()
    kill()
    aim.skip_syncs("")
    stop_at("sync */index", "*", 2)
    cut_and_verify(is_total=True)
