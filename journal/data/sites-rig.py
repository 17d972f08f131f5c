"""Three sites as network namespaces, with nftables on the link of one. It needs root.

    python3 journal/data/sites-rig.py CLOCKWORK RATE ROUND_TRIP_MS FAULT... [zones] [routers]

Losses and cuts strike every packet between sites, TCP too, and those of the gateways, which are outside all three. The
round trip is the product's own `site_round_trip_micros`. With `zones` the same hosts have no sites, and no round trip.
Each fault begins 5 s into the load and ends at 15 s. It prints each second's figures, and the epochs of one shard.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY, RATE, ROUND_TRIP_MS, *WORDS = sys.argv[1:]
SITES = ["east", "west", "north"]
HOSTS = {site: f"192.0.2.{number}" for number, site in enumerate(SITES, 1)}
BINARY = str(Path(BINARY).resolve())
ROUTERS = "routers" in WORDS
PROCESSES = {
    "east": ["arbiter0", "r0s0"] + ["router0"] * ROUTERS,
    "west": ["arbiter1", "r1s0"] + ["router1"] * ROUTERS,
    "north": ["arbiter2", "spare0"],
}
LOSSY = "numgen random mod 100 < 5 drop"
RULES = {"loss": (LOSSY, LOSSY), "deaf": ("drop", ""), "mute": ("", "drop"), "lost": ("drop", "drop")}
ACCOUNTS = "--accounts 200000 --opening-balance 1000000000 --limit 0"


def space(site: str) -> str:
    return f"sites{os.getpid()}{site}"


def inside(site: str, line: str) -> list[str]:
    return ["ip", "netns", "exec", space(site), *line.split()]


def run(site: str, line: str, text: str | None = None) -> str:
    return subprocess.run(inside(site, line), input=text, text=True, check=True, stdout=subprocess.PIPE).stdout


def wire() -> None:
    for site in ["hub", *SITES]:
        subprocess.run(["ip", "netns", "add", space(site)], check=True)
        run(site, "ip link set lo up")
    run("hub", "ip -batch -", "link add name hub0 type bridge\naddr add 192.0.2.9/24 dev hub0\nlink set dev hub0 up\n")
    for site, host in HOSTS.items():
        run("hub", f"ip link add {site} master hub0 up type veth peer name out netns {space(site)}")
        run(site, "ip -batch -", f"addr add {host}/24 dev out\nlink set out up\n")


def set_link(inward: str = "", outward: str = "") -> None:
    chains = [("prerouting", "iifname", inward, "east"), ("prerouting", "iifname", outward, "hub")]
    for hook, match, rule, site in chains:
        # What leaves is dropped at the bridge, so that the sender gets no error.
        family, port = ("bridge", "east") if site == "hub" else ("ip", "out")
        body = f"{match} {port} meta protocol ip {rule};" if rule else ""
        table = f"table {family} t {{ chain c {{ type filter hook {hook} priority 0; {body} }}; }}"
        run(site, "nft -f -", f"flush ruleset\n{table}\n")


def start(site: str) -> list[subprocess.Popen[bytes]]:
    def one(name: str) -> subprocess.Popen[bytes]:
        kind = "node" if name[1].isdigit() else name[:-1]
        with open(f"{name}.log", "a") as log:
            return subprocess.Popen(inside(site, f"{BINARY} {kind} --name {name}"), stdout=log, stderr=log)

    return [one(name) for name in PROCESSES[site]]


def stop(processes: list[subprocess.Popen[bytes]]) -> None:
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()


def strike(fault: str, running: dict[str, list[subprocess.Popen[bytes]]]) -> None:
    end = time.time() + 10
    if fault == "disk":
        run("hub", f"{BINARY} fault disk r0s0 slow --micros 30000")
    set_link(*RULES.get(fault, ("", "")))
    if fault == "lost":
        stop(running["east"])
    while fault == "flap" and time.time() < end - 0.5:
        set_link("drop", "drop")
        time.sleep(0.2)
        set_link()
        time.sleep(0.8)
    time.sleep(max(0, end - time.time()))
    set_link()
    if fault == "lost":
        running["east"] = start("east")
    if fault == "disk":
        run("hub", f"{BINARY} fault clear")


def measure(fault: str, running: dict[str, list[subprocess.Popen[bytes]]]) -> None:
    east, west, north = HOSTS.values()
    line = f"init --hosts {east},{west} --spares {north} --arbiter {east},{west},{north} --no-configuration"
    line += " --set allow_faults=true --set id_memory=3GiB --set log_bytes=1GiB --set reserve_disk=false"
    line += f" --routers {east},{west}" * ROUTERS
    if "zones" not in WORDS:
        line += "".join(f" --site {site}={host}" for site, host in HOSTS.items())
        line += f" --set site_round_trip_micros={int(ROUND_TRIP_MS) * 1000}"
    run("hub", f"{BINARY} {line}")
    running.update({site: start(site) for site in SITES})
    time.sleep(0.5)
    run("hub", f"{BINARY} init --configuration")
    run("hub", f"{BINARY} wait")
    line = f"{BINARY} load {ACCOUNTS} --gateways 200 --rate {RATE} --seconds 19 --history history --json"
    load = subprocess.Popen(inside("hub", line), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert load.stderr and any("load started" in said for said in load.stderr)
    time.sleep(5)
    print(f"== {fault} at {time.strftime('%T', time.gmtime())}{f'{time.time() % 1:.3f}'[1:]}", *sys.argv[2:4])
    strike(fault, running)
    report = json.loads(load.communicate()[0].splitlines()[-1])
    print({key: report[key] for key in ["decided_per_s", "refused", "unknown", "p50_ms", "max_ms"]})
    for key in ["p99_ms", "max_ms"]:
        print(key, *["-" if second[key] is None else round(second[key]) for second in report["seconds"]])
    print(*[said[:150] for said in Path("r1s0.log").read_text().splitlines() if " epoch " in said and "adopted" not in said and "proposing" not in said], sep="\n")
    print(run("hub", f"{BINARY} check history {ACCOUNTS}").splitlines()[-1], flush=True)


def main() -> None:
    try:
        wire()
        for fault in [word for word in WORDS if word not in ["zones", "routers"]]:
            running: dict[str, list[subprocess.Popen[bytes]]] = {}
            with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
                os.chdir(folder)
                try:
                    measure(fault, running)
                finally:
                    stop([process for processes in running.values() for process in processes])
    finally:
        for site in ["hub", *SITES]:
            subprocess.run(["ip", "netns", "delete", space(site)], check=False)


main()
