"""While one dead machine's name does not resolve, no client, edge or paying command can start, although the cluster serves.

Steps: a cluster whose file has host names: two replicas, a spare and three voters, with a private /etc/hosts. Kill one machine (the spare, or with
--replica, r1s0) and take its name away, as a container network, or a cloud's DNS, does when the machine stops. Check with a client that was
already connected that payments go on. Then run `clockwork authorize`, connect a new Python client, and start an edge.
Expected (FAULT-3, FAULT-7, PY-1): all three pay through the nodes that are left.
Came: the command exits 1, `connect` raises ConnectError at once, and the edge never listens, all with "cannot resolve".
Control: the same machine is killed, and its name stays.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

if not os.environ.get("OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, OWN_MOUNTS="1"))
import clockwork
from lib import *

control, victim = "--control" in sys.argv, "r1s0" if "--replica" in sys.argv else "spare0"
c = Cluster(sys.argv[1], 21000, spares=1, voters=3)
names = {n: (c.address(n, "gateways")[0], f"host-{n}") for n in c.nodes + c.spares}


def publish(names):
    Path(c.dir + "/hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{ip} {name}\n" for ip, name in names.values()))


publish(names)
Path(c.dir + "/nsswitch.conf").write_text("hosts: files\n")
for file in "hosts", "nsswitch.conf":
    if subprocess.run(["mount", "--bind", f"{c.dir}/{file}", f"/etc/{file}"], check=False).returncode:
        give_up(f"cannot mount a private /etc/{file}")
text = c.text
for ip, name in names.values():
    text = text.replace(f'"{ip}:', f'"{name}:')
# A host name is listened on at every interface, so on one machine each process needs ports of its own.
ports = iter(range(22000, 23000))
text = re.sub(r'"(host-\w+):\d+"', lambda m: f'"{m[1]}:{next(ports)}"', text)
Path(c.file).write_text(text)
c.text = text
for ip, name in names.values():
    c.text = c.text.replace(f'"{name}:', f'"{ip}:')
c.up(edges=0)
c.cli("open", "--account", 1, "--balance", 1000, check=True)
connect = lambda: clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file))
earlier = connect()

c.kill(victim)
if not control:
    publish({n: it for n, it in names.items() if n != victim})
time.sleep(2)
try:
    assert earlier.with_timeout(10).authorize(1, clockwork.new_id(), 1)
except clockwork.Error as error:
    give_up(f"the cluster does not serve: {error}")

failed = []
r = c.cli("authorize", "--account", 1, "--amount", 1)
if r.returncode:
    failed.append(f"`authorize` exits {r.returncode}")
    print(r.stderr.strip())
try:
    connect().authorize(1, clockwork.new_id(), 1)
except clockwork.Error as error:
    failed.append(f"Python raises {type(error).__name__}")
    print(error)
c.start("edge0", waits=False)
end = time.time() + 15
while time.time() < end:
    try:
        if c.call("POST", "1/authorizations", {"amount": 1})["outcome"] == "ok":
            break
    except OSError:
        time.sleep(0.2)
else:
    failed.append("a new edge refuses connections for 15 s")
    print(c.log("edge0").splitlines()[-1])
print(f"with {victim} dead, a client from before pays; " + ("; ".join(failed) or "so do a new command, Python client and edge"))
sys.exit(1 if failed else 0)
