#!/usr/bin/env python3
"""Audits Clockwork from outside: real processes, faults under load, and a check of every answer."""

import argparse
import asyncio
import gc
import pickle
import random
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path

import burst_scenarios  # noqa: F401
import card_scenarios  # noqa: F401 (it adds to SCENARIOS)
import clock_scenarios  # noqa: F401 (so do the other scenarios, and the rules)
import api_rules  # noqa: F401
import api_scenarios  # noqa: F401
import api_tamper
import feed_scenarios  # noqa: F401
import flood_scenarios  # noqa: F401
import last_answer_scenarios  # noqa: F401
import process_scenarios  # noqa: F401
import purchase_scenarios  # noqa: F401
import purchase_tamper
import router_scenarios  # noqa: F401
import shard_scenarios  # noqa: F401
import spare_scenarios  # noqa: F401
import tamper
import upgrade_scenarios  # noqa: F401
import upkeep_scenarios  # noqa: F401
import upkeep_tamper
from cluster import Stuck
from promises import CHECKS
from record import Attempt
from scenarios import SCENARIOS
from trial import Trial

# The scenarios whose records are also forged, to show that each check can fail.
FORGED = {
    "stale_replica_alone_2x1": tamper.unnoticed,
    "cards_everything_dies_2x1": tamper.unnoticed_in_cards,
    "apis_through_an_outage_2x1": api_tamper.unnoticed,
    "upkeep_of_every_kind_2x2": upkeep_tamper.unnoticed,
    "purchases_lose_a_survivor_2x2": purchase_tamper.unnoticed,
}


class TimedOut(SystemExit):
    """No task of asyncio swallows a SystemExit, so this ends the scenario wherever it is raised."""


def time_out(*_):
    raise TimedOut("timed out")


def judge(name, record):
    broken = [f"{check.__name__}: {why}" for check in CHECKS for why in islice(check(record), 3)]
    return broken or (list(FORGED[name](record)) if name in FORGED else [])


def audit(options, name):
    """Runs and judges one scenario. Returns whether it passed, and a count of its attempts."""
    # The record is large and has no cycles. Collecting would only stall the probe.
    gc.disable()
    started, folder = time.monotonic(), Path(tempfile.mkdtemp(prefix=f"audit-{name}-"))
    scenario, settings, extras = SCENARIOS[name]
    trial = Trial(options.binary.resolve(), folder, settings, extras, options.seed)
    signal.signal(signal.SIGALRM, time_out)
    signal.alarm(options.timeout)
    try:
        broken = judge(name, asyncio.run(trial.tell(scenario, options.rate)))
    except (Stuck, TimedOut) as stuck:
        broken = [str(stuck)]
    except Exception:
        # A mistake of the audit's own fails the scenario too, and keeps its record.
        broken = [traceback.format_exc()]
    signal.alarm(0)
    counts = Counter(map(Attempt.kind_of_answer, trial.record.attempts))
    if broken:
        (folder / "record.pickle").write_bytes(pickle.dumps(trial.record))
        broken.append(f"The logs, disks and record are in {folder}")
        broken.append(f"Again: testing/audit/run.py --seed {options.seed} --rate {options.rate} {name}")
    else:
        shutil.rmtree(folder)
    verdict = f"{'FAILED' if broken else 'ok':6} {name:32} {time.monotonic() - started:3.0f} s"
    print(f"{verdict}  {describe(counts)}", *broken, sep="\n    ", flush=True)
    return not broken, counts


def describe(counts):
    return ", ".join(f"{counts[kind]:,} {kind}" for kind in ("decided", "refused", "unknown"))


def main():
    binary = Path(__file__).resolve().parents[2] / "target/release/clockwork"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", help="parts of names; by default every scenario")
    parser.add_argument("--binary", type=Path, default=binary)
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--rate", type=int, default=10_000, help="background requests a second")
    parser.add_argument("--jobs", type=int, default=4, help="clusters at a time")
    parser.add_argument("--timeout", type=int, default=900, help="seconds after which a scenario fails")
    options = parser.parse_args()
    names = [name for name in SCENARIOS if any(part in name for part in options.scenarios or [""])]
    if not names:
        parser.error(f"the scenarios are: {', '.join(SCENARIOS)}")
    with ProcessPoolExecutor(options.jobs, max_tasks_per_child=1) as pool:
        passes, counts = zip(*pool.map(partial(audit, options), names))
    total = describe(sum(counts, Counter()))
    print(f"{sum(passes)} of {len(names)} scenarios passed with seed {options.seed}: {total}")
    print(f"{sum(passes)} passed, {len(names) - sum(passes)} failed, {len(SCENARIOS) - len(names)} skipped")
    return 0 if all(passes) else 1


if __name__ == "__main__":
    sys.exit(main())
