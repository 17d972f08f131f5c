#!/usr/bin/env python3
"""The audit of a cluster on separate machines. You start its processes and make the faults: see README.md."""

import argparse
import asyncio
import gc
import gzip
import json
import pickle
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import islice
from pathlib import Path
from random import Random

import clocks
import api_tamper
from background import Background
from cards import CardProbe
from cluster import Cluster
from probe import Probe
from promises import CHECKS
from record import *
from shoppers import Shoppers


async def record_part(options):
    """Sends and records until SIGTERM, then settles its doubts and writes `part-NUMBER`."""
    cluster, number, is_over = Cluster(options.binary.resolve(), options.folder), options.number, asyncio.Event()
    cluster.read_file()
    cluster.edges = {f"edge{index}": host for index, host in enumerate(options.edges.split(","))}
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, is_over.set)
    record = Record(cluster.file.get("retry_window_millis", 120_000) * MILLISECOND, shards=cluster.file["shards"])
    (host, port), asker = options.first.split(":"), clocks.Asker()
    timing = asyncio.create_task(clocks.ask_time(host, int(port), asker) if number else clocks.tell_time(int(port)))
    try:
        background = Background(cluster)
        await background.start(options.seed + number, options.rate, True, options.folder / "cluster.toml")
        # Only one probe sets daily caps, as the model does not move a midnight.
        probe = (Probe if number else CardProbe)(cluster, record, Random(f"probe {options.seed} {number}"))
        shoppers = await Shoppers.start(cluster, record, options.seed, options.ballast, number)
        print("recording", flush=True)
        await is_over.wait()
        await asyncio.gather(shoppers.finish(), background.finish(record))
        await probe.finish()
    finally:
        timing.cancel()
        cluster.close()
    record.attempts.extend(background.attempts())
    with gzip.open(options.folder / f"part-{number}", "wb", compresslevel=3) as part:
        pickle.dump((number, record, list(asker.readings.values())), part)
    background.history.unlink()


async def demand(options):
    """Notes what must hold for the next few seconds, and lets them pass."""
    cluster, start = Cluster(options.binary.resolve(), options.folder), now()
    deadline, replicas = start + int(options.seconds * SECOND), []
    if options.what == "everybody":
        while not is_everybody(replicas) and now() < deadline:
            replicas = (await cluster.status())["nodes"]
            time.sleep(0.1)
    else:
        time.sleep(options.seconds)
    noted = {"what": options.what, "nodes": options.nodes, "start": start, "end": now(), "replicas": replicas}
    with open(options.folder / "demands", "a") as demands:
        print(json.dumps(noted), file=demands)


def is_everybody(replicas):
    return replicas and all(copy["state"] == "serving" for copy in replicas)


def merge(parts):
    whole = None
    for path in parts:
        number, part, readings = pickle.loads(gzip.decompress(path.read_bytes()))
        span = min(each.sent for each in part.attempts), max(each.answered for each in part.attempts)
        correct, error = clocks.correction(readings, *span) if number else (int, 0)
        machine = f"recorder {number}"
        whole = whole or Record(part.retry_window, shards=part.shards, apis=part.apis)
        whole.attempts += (each._replace(sent=correct(each.sent), answered=correct(each.answered), machine=machine)
                           for each in part.attempts)
        whole.clock_errors[machine] = error
        whole.incidents += part.incidents
        whole.ballast += part.ballast
    return whole


def add_demands(record, demands):
    for noted in map(json.loads, demands.read_text().splitlines()):
        window = Window(f"{noted['what']} was demanded", noted["nodes"], noted["start"], noted["end"])
        windows = {"service": [record.services], "silence": [record.silences],
                   "outage": [record.silences, record.outages], "everybody": []}
        for each in windows[noted["what"]]:
            each.append(window)
        # An outage is demanded for only a part of its length, but the check takes that from the shard's silence.
        if noted["what"] == "outage":
            record.downtimes += [Downtime(shard, window.start, window.end) for shard in range(record.shards)]
        # The last of these is made once the recorders have ended, when the replicas must be alike.
        record.replicas = noted["replicas"]
        if noted["what"] == "everybody" and not is_everybody(record.replicas):
            record.incidents.append(f"not every node came to serve in {window}")
    if not record.replicas:
        record.incidents.append("the last demand was not for everybody")


def objections(check):
    """Runs in a forked process, which has the record without a copy being sent."""
    return list(islice(check(RECORD), 3))


def judge(options):
    global RECORD
    RECORD = merge(options.parts)
    add_demands(RECORD, options.demands)
    counts = Counter((each.api, each.kind_of_answer()) for each in RECORD.attempts)
    for api in (*APIS, WIRE, LOAD):
        print(f"{api:8}", ", ".join(f"{counts[api, kind]:,} {kind}" for kind in ("decided", "refused", "unknown")))
    print(f"{RECORD.ballast:,} approvals as ballast;", Counter(each.outcome for each in RECORD.attempts))
    print("clock errors:", *(f"{error / MILLISECOND:.2f} ms" for error in RECORD.clock_errors.values()), flush=True)
    checks, has_failed = [*CHECKS, api_tamper.unnoticed], False
    with ProcessPoolExecutor(options.jobs) as pool:
        for check, broken in zip(checks, pool.map(objections, checks)):
            name = check.__name__ if check in CHECKS else "forgeries are noticed"
            print(f"{'FAILED' if broken else 'ok':6} {name}", *broken, sep="\n    ", flush=True)
            has_failed |= bool(broken)
    return int(has_failed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    recorder, demander = (commands.add_parser(name, help=does.__doc__)
                          for name, does in [("record", record_part), ("demand", demand)])
    for command in (recorder, demander):
        command.add_argument("folder", type=Path, help="has cluster.toml and certificates/, and gets what is written")
        command.add_argument("--binary", type=Path, default=Path(__file__).resolve().parents[2] / "target/release/clockwork")
    recorder.add_argument("--number", type=int, required=True, help="of this recorder, from 0")
    recorder.add_argument("--first", required=True, help="HOST:PORT, at which recorder 0 tells its time")
    recorder.add_argument("--edges", required=True, help="HOST,HOST,...")
    recorder.add_argument("--seed", type=int, required=True, help="the same for all recorders")
    recorder.add_argument("--rate", type=int, default=1_000, help="recorded background requests a second")
    recorder.add_argument("--ballast", type=int, default=50_000, help="counted payments a second")
    demander.add_argument("what", choices=["service", "silence", "outage", "everybody"])
    demander.add_argument("seconds", type=float)
    demander.add_argument("nodes", nargs="*", help="those that must be silent")
    judger = commands.add_parser("judge", help="Checks the parts, as one record.")
    judger.add_argument("demands", type=Path)
    judger.add_argument("parts", type=Path, nargs="+")
    judger.add_argument("--jobs", type=int, default=4, help="checks at a time")
    options = parser.parse_args()
    gc.disable()
    if options.command == "judge":
        return judge(options)
    return asyncio.run(record_part(options) if options.command == "record" else demand(options))


if __name__ == "__main__":
    sys.exit(main())
