"""Sending again what release 0.3 has resolved in `_choices_of_0_3.py`."""

import json
from typing import Any

from _operating import need


def with_archiver(cluster: Any) -> Any:
    cluster.start("archive")
    need("the archive", lambda: cluster.cli("exceptions").returncode == 0)
    return cluster


def repeat(cluster: Any, facts: dict[str, Any]) -> dict[int, str]:
    """By account, the outcome of its row over HTTP. The row that was posted with `--new` has its step corrected, and the one without a step gets one."""
    rows = {1: ("P01", 700, "71"), 2: ("P01", 700, "72"), 3: ("P02", 200, "83"), 4: ("P01", 100, "74"), 6: ("P01", 700, "76")}
    ids, outcomes = facts["holds"] | facts["purchases"], {}
    for account, (step, amount, reference) in rows.items():
        row = {"step": step, "class": "row", "amount": str(amount), "currency": 978, "digest": reference}
        outcomes[account] = cluster.call("POST", f"{account}/purchases/{ids[account]}/events", row)["outcome"]
    return outcomes


def paid_since(cluster: Any) -> int:
    """What the six accounts have paid beyond the 600 that release 0.3 posted."""
    return sum(10_000 - int(cluster.call("GET", str(it))["statement"]["posted"]) for it in range(1, 7)) - 600


def listed(cluster: Any) -> dict[int, Any]:
    return {it["account"]: it for it in json.loads(cluster.cli("exceptions", "--json", check=True).stdout)["exceptions"]}


BOUND = {1: "resolved", 2: "id_conflict", 3: "id_conflict", 4: "id_conflict", 6: "resolved"}
