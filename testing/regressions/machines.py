"""A real (not a test) cluster as `init` lays it out, on machines that each have their own cluster file, certificates and disk.

Machine N is the address 127.0.N.1. As loopback addresses do not tell machines apart, every table gets `machine = "mN"`.
Its processes run with the group 5000+N, by which nft tells their packets apart. Needs a network namespace of its own.
"""

import os
import re
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from lib import OUT, Temporary, Wire, give_up, new_id, until

SMALL = {
    "log_bytes": "16MiB",
    "witness_bytes": "256MiB",
    "id_memory": "16MiB",
    "account_memory": "16MiB",
    "feed_bytes": "32MiB",
    "frame_bytes": "128KiB",
    "reserve_disk": "false",
    "touch_id_memory": "false",
}
CONTROL = "--control" in sys.argv


def host(m):
    return f"127.0.{m}.1"


def hosts(ms):
    return ",".join(map(host, ms))


def verdict(broken, text):
    print(text, flush=True)
    sys.exit(1 if broken else 0)


class World(Temporary):
    def __init__(s, nodes, spares=(), replicas=2, voters=None, sites=None, routers=(), options=(), binary=None, **sets):
        super().__init__(binary or sys.argv[1])
        s.t0, s.cuts = time.time(), []
        a = ["init", "--hosts", hosts(nodes), "--replicas", replicas, "--no-archive", "--no-configuration", *options]
        for flag, ms in (("--spares", spares), ("--arbiter", voters), ("--routers", routers)):
            if ms:
                a += [flag, hosts(ms)]
        for name, ms in (sites or {}).items():
            a += ["--site", f"{name}={hosts(ms)}"]
        for k, v in (SMALL | sets).items():
            a += ["--set", f"{k}={v}"]
        s.init = s.cli(*a)
        if s.init.returncode:
            give_up(s.init.stderr)
        s.name_machines()

    def say(s, *words):
        print(f"[{time.time() - s.t0:6.1f} {time.strftime('%T')}]", *words, flush=True)

    def name_machines(s):
        """Gives every table its machine, and reads the file. Call it after a command has changed the file."""
        parts = re.split(r"(?m)^(?=\[)", Path(s.file).read_text())
        for i, part in enumerate(parts):
            if found := re.search(r'(?m)^(?:frames|address) = "127\.0\.(\d+)\.1:', part):
                head, rest = re.sub(r"(?m)^machine = .*\n", "", part).split("\n", 1)
                parts[i] = f'{head}\nmachine = "m{found[1]}"\n{rest}'
        Path(s.file).write_text("".join(parts))
        t = tomllib.loads("".join(parts))
        s.id, s.toml = int(t["id"], 16), t
        s.tables = {n: v for k in ("voters", "nodes", "spares", "routers") for n, v in t.get(k, {}).items()}

    def machine(s, n):
        return int(s.tables[n]["machine"][1:])

    def machines(s):
        return sorted({s.machine(n) for n in s.tables})

    def on(s, m):
        return [n for n in s.tables if s.machine(n) == m]

    def names(s, pattern):
        return [n for n in s.tables if re.match(pattern, n)]

    def hand_out(s, *ms):
        """Copies the cluster file and the certificates to these machines, or to all."""
        for m in ms or s.machines():
            os.makedirs(f"{s.dir}/m{m}/certificates/holders", exist_ok=True)
            own = {"arbiter" if n.startswith("arbiter") else n for n in s.on(m)}
            for f in ["certificates/authorities.pem", "certificates/revoked.pem", *(f"certificates/holders/{n}.pem" for n in own), "cluster.toml"]:
                shutil.copy(f"{s.dir}/{f}", f"{s.dir}/m{m}/new")
                os.rename(f"{s.dir}/m{m}/new", f"{s.dir}/m{m}/{f}")

    def cli(s, *a, timeout=150):
        try:
            return super().cli(*a, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(a, 124, "", "the command did not end")

    def run(s, *a, **k):
        r = s.cli(*a, **k)
        s.say("$ clockwork", *a, "->", r.returncode, " ".join((r.stdout + r.stderr).split())[:700])
        return r

    def start(s, n, m=None):
        m = m or s.machine(n)
        kind = re.match("arbiter|spare|router|", n)[0] or "node"
        words = [kind, "--name", n, "--cluster", f"{s.dir}/m{m}/cluster.toml"]
        s.launch((n, m), words, f"{n}@{m}.log", group=5000 + m, env=dict(os.environ, **s.env.get(m, {})))

    def proc(s, n):
        return s.procs.get((n, s.machine(n)))

    def runs(s, n):
        return bool(s.proc(n)) and s.proc(n).poll() is None

    def kill(s, n):
        if s.proc(n):
            s.proc(n).kill()
            s.proc(n).wait()

    def signal(s, ms, x):
        for (n, m), p in list(s.procs.items()):
            if m in ms:
                p.send_signal(x)

    def off(s, *ms):
        s.signal(ms, signal.SIGKILL)
        [p.wait() for (n, m), p in list(s.procs.items()) if m in ms]

    def boot(s, *ms):
        [s.start(n) for m in ms for n in s.on(m) if not s.runs(n)]

    def folder(s, n):
        return f"{s.dir}/m{s.machine(n)}/{n}"

    def wipe(s, *ms):
        [shutil.rmtree(s.folder(n), ignore_errors=True) for m in ms for n in s.on(m)]

    def log(s, n):
        return Path(f"{s.dir}/{n}@{s.machine(n)}.log").read_text()

    def cut(s, pairs, match=""):
        """Drops what machine a sends to machine b, for each (a, b)."""
        s.cuts += [f"meta skgid {5000 + a} ip daddr {host(b)} {match} meta mark set 1" for a, b in pairs]
        s._rules()

    def isolate(s, ms, match=""):
        s.cut([p for a in ms for b in s.machines() if b not in ms for p in ((a, b), (b, a))], match)

    def heal(s):
        s.cuts = []
        s._rules()

    def _rules(s):
        text = "table ip cw\ndelete table ip cw\ntable ip cw {{ chain o {{ type filter hook output priority 0;\n{}\n}}\n".format("\n".join(s.cuts))
        subprocess.run(
            ["nft", "-f", "-"], input=text + "chain i { type filter hook input priority 0; meta mark 1 drop; }\n}\n", text=True, check=True
        )

    def up(s):
        s.hand_out()
        [s.start(n) for n in s.names("arbiter")]
        if not until(lambda: s.cli("init", "--configuration").returncode == 0, 20):
            give_up("the cluster did not begin")
        s.boot(*s.machines())
        if (r := s.cli("wait", "--seconds", 40)).returncode:
            give_up(r.stderr)
        return s

    def shard(s, n=0):
        return s.status()["shards"][n]

    def wire(s, n, timeout=1):
        w, x = Wire.__new__(Wire), ssl.create_default_context(cafile=s.dir + "/certificates/authorities.pem")
        x.load_cert_chain(s.dir + "/certificates/holders/issuer.pem")
        h, p = s.tables[n]["gateways"].split(":")
        raw = socket.create_connection((h, int(p)), timeout)
        raw.setsockopt(6, socket.TCP_NODELAY, 1)
        w.s = x.wrap_socket(raw, server_hostname=f"{n}.{re.match('spare|router|', n)[0] or 'node'}.{s.id:016x}.clockwork.internal")
        w.f, w.tag = w.s.makefile("rb"), 0
        w.s.sendall(struct.pack("<IB8sHQ", 19, 1, b"CLOCKWRK", 1, s.id))
        return w

    def entries(s):
        return s.names("router") or s.names(r"r\d|spare")

    def ask(s, *request, seconds=5, via=None):
        """Repeats one request at every entry point until it is decided. Returns (outcome, position, balance), or None."""

        def once():
            for n in via or s.entries():
                try:
                    outcome, position, balance, _ = s.wire(n).one(*request)
                    if outcome < 64:
                        return OUT[outcome], position, balance
                except (OSError, EOFError):
                    pass

        return until(once, seconds, 0.05) or None

    def open(s, account, balance):
        return s.ask(16, new_id(), account, balance, bytes(8)) or give_up("an account could not be opened")

    def pay(s, account, amount, **k):
        return s.ask(1, new_id(), account, amount, **k)

    def read(s, account, **k):
        return s.ask(3, 0, account, **k)
