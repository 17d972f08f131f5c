import array, os, re, shutil, subprocess, sys, time
from pathlib import Path
RUN = os.environ.get("RUN", "/tmp/x-run"); os.makedirs("/dev/shm/x-rejoin", exist_ok=True)
B = os.environ.get("B", "target/release/clockwork"); OUT = Path("/dev/shm/x-rejoin/pages"); M, C = 1 << 18, 32
def bench(args, env, limit=280):
    d = RUN; shutil.rmtree(d, ignore_errors=True); os.mkdir(d); t = time.time()
    r = subprocess.run(["timeout", "-s", "INT", "-k", "10", str(limit), B, "bench", "--dir", d, "--keep-logs", *args.split()], capture_output=True, text=True, env=os.environ | env)
    return r.stdout + ("" if r.returncode == 0 else "\nERR " + r.stderr[-300:].replace("\n", " ")), time.time() - t
def lines(out, *keys):
    return "\n".join(" ".join(l.split())[:210] for l in out.splitlines() if l.startswith(keys + ("ERR",)))
import json
def fresh(): os.sync(); shutil.rmtree("/dev/shm/x-rejoin/tr", ignore_errors=True); os.mkdir("/dev/shm/x-rejoin/tr"); return dict(CLOCKWORK_TRACE="/dev/shm/x-rejoin/tr", X_AT="/dev/shm/x-rejoin/at")
def ticks(start, keep):
    j = json.loads(Path("/dev/shm/x-rejoin/at.json").read_text()); z = (j["started_ns"] / 1e6 - (start or j["started_ns"] / 1e6)) / 1e3
    return " ".join(f"{z + i / 10:.1f}:{k['max_decided_ms'] or 0:.0f}" + (f"/{k['refused']}" if k["refused"] else "") for i, k in enumerate(j["ticks"]) if keep(z + i / 10, k))[:700]
def wipe(args, **env):
    out, t = bench("--scenario wipe --profile-bytes 750 --history-share 0.002 " + args, env | fresh(), 260)
    text = f"== {args} {env} {t:.0f}s\n" + lines(out, "rate", "latency", "fault", "back in", "by  ", "syncs") + "\n" + " ".join(re.findall(r"steal \S+|check +\w+", out))
    try:
        start = int(Path("/dev/shm/x-rejoin/at").read_text()); text += f"\nfree {shutil.disk_usage('/tmp').free >> 30}G wiped at {int(Path('/dev/shm/x-at2').read_text()) - start}\n"
        text += table([("r0", "Sy core"), ("r1", "Unap core led wr ld mb Sy")], start, (0, 44000), 2000) + "\n"
        text += ticks(start, lambda at, k: k["refused"] or (k["max_decided_ms"] or 0) > 100)
    except Exception as e: text += repr(e)
    return text
def wipes(args, variants, shown, limit):
    own = " ".join(f"--set nodes.r1s{s}.data_dir=/dev/shm/x-rejoin/own/r1s{s}" for s in range(2))
    d = RUN; shutil.rmtree(d, ignore_errors=True); os.mkdir(d); t = time.time()
    r = subprocess.run(["timeout", "-s", "INT", "-k", "10", str(limit), B, "bench", "--dir", d, *f"--scenario wipe --shards 2 --profile-bytes 750 --history-share 0.002 {own} {args}".split()], capture_output=True, text=True, env=os.environ | fresh() | dict(X_VARIANTS=variants))
    text = [f"== {args} {time.time() - t:.0f}s", lines(r.stdout, "rate", "latency"), " ".join(re.findall(r"steal \S+|check +\w+", r.stdout)), "" if r.returncode == 0 else r.stderr[-300:]]
    ys = [json.loads(l[2:]) for l in r.stderr.splitlines() if l.startswith("Y ")]
    for i, l in enumerate(l for l in r.stderr.splitlines() if l.startswith("X ")):
        _, v, at, steal, j = l.split(" ", 4); j = json.loads(j); st = dict(j["stage_seconds"]); at = int(at)
        ms = [int(1000 * x) for x in (sum(x for k, x in st.items() if k not in ("catching up", "ready")), j["seconds"])]
        text.append(f"{v}: {j['seconds']:.1f}s " + "+".join(f"{x:.1f}" for x in st.values() if x > .3) + f" {j['copied_bytes']/1e9:.1f}GB {j['fetched_bytes']/1e9:.2f}GB steal {steal} " + " ".join(f"{f.get('p99_ms') or 0:.0f}/{f.get('max_decided_ms') or 0:.0f}/{f.get('refused')}" for f in (ys[i] if ys else [])))
        n = 3 if i in shown else 1
        for cols, (a, b) in (([("r0", "rate rdpart"), ("r1", "wr ld mb")], (200, ms[0])), ([("r0", "rdlog"), ("r1", "fmb led core call wlog wled wnet sy")], ms)):
            step = max(1, (b - a) // n); text.append("  " + " | ".join(x.split(" ", 1)[1] for x in table(cols, at, (a, a + n * step), step).splitlines()[1:]))
    return "\n".join(text)
def overload(args, **env):
    out, t = bench("--scenario overload --overload-rate 9M --rate 3M --accounts 20M --history-share 0.01 " + args, env | fresh(), 90)
    start = json.loads(Path("/dev/shm/x-rejoin/at.json").read_text())["started_ns"] // 10**6
    return f"== {args} {env} {t:.0f}s\n" + lines(out, "overload") + " ".join(re.findall(r"steal \S+|check +\w+", out)) + "\n" + " ".join(f"{k['p99_ms'] or -1:.0f}" + (f"/{k['refused']//1000}k" if k["refused"] else "") + " |" * (i in (59, 99)) for i, k in enumerate(json.loads(Path("/dev/shm/x-rejoin/at.json").read_text())["ticks"]) if i >= 20) + "\n" + table([("r0", "Ep Unap inn core led io Crew Sy"), ("load", "answ Lat busy Rnd Walk walk")], start, (5200, 18000), 400)
N = dict(Ep=0, St=1, Unc=2, Unap=3, Call=4, Pat=5, Dur=6, inn=7, out=8, core=9, io=10, Crew=11, dgin=12, dgout=13, tcp=14, led=15, Sy=16, Io=17, wr=18, ld=19, mb=20, Co=21, sy=12, syn=13, rdlog=22, rdpart=23, call=24, rate=25, wlog=26, wled=27, wnet=28, fmb=29)
L = dict(ping=1, answ=2, Lat=3, busy=4, Rnd=5, close=6, move=7, dial=8, dg=9, tcp=10, Walk=11, walk=12)
def table(cols, start, span, step):
    cs = [(array.array("I", Path("/dev/shm/x-rejoin/tr", p).read_bytes()), (L if p == "load" else N)[k], k) for p, ks in cols for k in ks.split()]
    rows = ["ms " + " | ".join(f"{p}: {ks}" for p, ks in cols)]
    for ms in range(*span, step):
        row = [ms]
        for cells, at, k in cs:
            v = [cells[(start + ms + i) % M * C + at] for i in range(step)]
            v = max(v) if k[0].isupper() else sum(v) // step
            row.append(v // 100 if k in ("core", "io", "led", "busy", "Rnd", "Io", "Co", "wr", "ld", "inn", "out", "answ", "sy", "rdlog", "rdpart", "call", "wlog", "wled", "wnet", "syn") else v // 10 if k in ("dg", "dgin", "dgout") else v)
        rows.append(" ".join(map(str, row)))
    return "\n".join(rows)
def events(start):
    from datetime import datetime
    ev = []
    for log in Path(RUN).glob("*/[rs]*.log"):
        for l in log.read_text().splitlines():
            if m := re.search(r'event="(sealed|proposed|began|stretch_began|caught_up)"(?: witness_of=(\d+))?', l):
                t = datetime.fromisoformat(l.split()[0]).timestamp() * 1e3 - start
                if -20 < t < 300 and (m[2] or log.stem[-1]) == "0": ev.append((t, log.stem[0] + ":" + m[1][:4]))
    return " ".join(f"{n}@{t:.0f}" for t, n in sorted(ev)[:14])
def fault(args, views, **env):
    shutil.rmtree("/dev/shm/x-rejoin/tr", ignore_errors=True); os.mkdir("/dev/shm/x-rejoin/tr")
    out, t = bench("--rate 3M --accounts 10M --gateways 2000 --warm-seconds 4 --history-share 0.01 --set witness_bytes=1GiB " + ("--seconds 6 " if "X_ROUTER" in env else "--seconds 2 ") + args, env | dict(CLOCKWORK_TRACE="/dev/shm/x-rejoin/tr", X_AT="/dev/shm/x-rejoin/at"), 90)
    text = f"== {args} {env} {t:.0f}s " + " ".join(re.findall(r"\d+ refused, \d+ unknown|(?<=latency   )p50 \S+ ms, p99 \S+|steal \S+|highest latency \S+|check +\w+|ERR.*", out))
    start = int(Path("/dev/shm/x-rejoin/at").read_text())
    return "\n".join([text + " " + events(start)] + [table(c, start, s, st) for c, s, st in views])
KILL = [([("r0", "Ep St Unc Unap inn out core Co led io Io dgin tcp Sy"), ("load", "ping answ Lat busy Rnd close move dg tcp")], (-3, 81), 3)]
RT = [("router1", "inn out core io Io dgin tcp"), ("r0", "Ep Unap led"), ("load", "ping answ Lat busy Rnd close move dial dg tcp")]
ROUTER = [(RT, (-5, 100), 5), ([("router0", "inn io Io dgin tcp")] + RT[2:], (100, 3400), 200)]
def emit(f, *a, **k):
    try: text = f(*a, **k)
    except Exception as e: text = f"{a} failed: {e!r}"
    for d in (RUN, "/dev/shm/x-rejoin/own"): shutil.rmtree(d, ignore_errors=True)
    with OUT.open("a") as o: o.write(text + "\n")
if not OUT.exists():
    began = time.time(); OUT.write_text("")
    exec(Path(os.environ.get("PLAN", "x-plan.py")).read_text())
text = OUT.read_text(); n = len(text) if len(text) <= 1980 else text.rfind("\n", 0, 1980) + 1
print(text[:n]); OUT.write_text(text[n:])
