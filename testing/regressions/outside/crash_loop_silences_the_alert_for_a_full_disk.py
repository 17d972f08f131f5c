"""ClockworkDiskFilling must fire although the node is down now and then, as it is when its disk is full (STAT-6).

Steps: a spare's disk is filled to 95%. Its real pages are scraped while it runs, while it is down, and once the disk has room again.
promtool runs deploy/alerts.yml over a crash loop made of them.
Expected: the alert fires, and ends once the spare reports room.
Came: each failed scrape starts its five minutes again, so it never fires.
The control has no failed scrape.
"""

from _common import *

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, *sys.argv],
        dict(os.environ, HAS_OWN_MOUNTS="1"),
    )
c = Cluster(
    BINARY,
    7400,
    spares=1,
    voters=3,
    reserve_disk="false",
    witness_bytes="32MiB",
    **SMALL,
)
disk = Path(c.dir, "spare0")
disk.mkdir(exist_ok=True)
subprocess.run(
    ["mount", "-t", "tmpfs", "-o", "size=256m", "disk", disk], check=False
).returncode and give_up("cannot mount")
atexit.register(subprocess.run, ["umount", "--lazy", disk], check=False)
c.up(edges=0).cli("wait", check=True)
spare = [("clockwork", *c.address("spare0", "metrics"))]
well, room = scrape(spare), shutil.disk_usage(disk)
(disk / "ballast").write_bytes(bytes(room.free - room.total // 20))
full = scrape(spare)
CONTROL or c.kill("spare0")
loop = [(well, 2)] + [(full, 1), (scrape(spare), 2)] * 4
during, after = firing(loop), firing([*loop, (well, 1)])
verdict(
    "DiskFilling" in during and "DiskFilling" not in after,
    f"in the loop: {during}; with room again: {after}",
)
