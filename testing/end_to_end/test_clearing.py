"""`clear`, `exceptions` and `resolve`, with files from Python's csv module, messages from pyiso8583, and reports read by DuckDB."""

import csv
import hashlib
import itertools
import json
import os
import secrets
import shutil
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest
from documents import blocks
from processes import BINARY, Cluster, eventually

from clients import Curl, Line, life_cycle, message, new_key

ACCOUNTS, OPENING = 200, 10**6
DAY = 86_400
# A ledger with memory to spare otherwise forgets no ID, however old.
FORGETS = "--set enforce_retry_window=true"


def write(path, rows):
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, list({name: None for row in rows for name in row}))
        writer.writeheader()
        writer.writerows(rows)
    return path


def clear(cluster, words):
    """The exit code, what was said about lines, and the totals if it came that far."""
    ran = cluster.run(f"clear {words} --json", check=False)
    lines = ran.stdout.splitlines()
    summary = json.loads(lines.pop()) if lines and lines[-1].startswith("{") else ran.stderr
    return ran.returncode, [line.split(":", 1)[1] for line in lines], summary


def query(report, columns, more=""):
    return duckdb.sql(f"SELECT {columns} FROM read_csv('{report}', types={{'exception': 'text', 'id': 'text'}}) {more}").fetchall()


def shipment(hold, amount, number=1, **more):
    """The row of a plain hold's shipment with this number."""
    return {"hold": hold, "amount": amount, "step": f"P{number:02}", "reference": f"74{number:02}"} | more


def quoted(amount, trace, **more):
    """A row from before the migration."""
    sent_at = time.strftime("%m%d%H%M%S", time.gmtime())
    return {"amount": amount, "sent_at": sent_at, "trace": trace, "acquirer": 4711, "terminal": "TILL 1", "step": "P01", "reference": "7401"} | more


def new_reference():
    return f"74{secrets.randbelow(10**21):021}"


@pytest.fixture(scope="module")
def archived(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("archived"), crash_after=5000, options="--shards 2 --archive") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def forgetful(tmp_path_factory):
    """Its ledger needs the archive for every ID that is over 4 s old."""
    options = f"--shards 2 --archive --set retry_window_millis=4000 {FORGETS}"
    with Cluster(tmp_path_factory.mktemp("forgetful"), crash_after=5000, options=options) as cluster:
        yield cluster


class Holder:
    """An account of 100.00."""

    def __init__(self, cluster, currency=978):
        self.cluster, self.curl, self.line = cluster, Curl(cluster.http), Line(cluster.iso8583)
        self.account = self.curl.open(10_000, currency=currency)

    def send(self, kind, purchase, step, amount, **fields):
        return self.line.ask(message(kind, self.account, amount, f62=purchase + step, **fields))["39"]

    def row(self, purchase, amount, step="P01", **more):
        names = {"life_cycle": purchase, "step": step, "reference": new_reference()}
        return {"account": self.account, "amount": amount, "currency": 978} | names | more

    def plain(self, path, amount, **body):
        """Returns the request's ID."""
        key = new_key()
        assert self.curl.decide("POST", self.account, path, {"amount": amount} | body, key)["outcome"] == "ok"
        return key

    def clear(self, *rows):
        """Returns their results, and keeps the keys of their exceptions and their IDs."""
        file = write(self.cluster.folder / f"{secrets.token_hex()}.csv", [{"account": self.account} | row for row in rows])
        code, said, summary = clear(self.cluster, f"{file} --ignore-column=note")
        assert isinstance(summary, dict), (said, summary)
        assert code == (summary["exceptions"] > 0) and len(said) == summary["exceptions"]
        results, self.keys, self.ids = map(list, zip(*query(f"{file}.report", "result, exception, id")))
        return results

    def books(self):
        """What it has paid, and what is held."""
        available, posted, arrears = self.curl.standing(self.account)
        return 10_000 - posted, posted + arrears - available

    def listed(self, options="", subject="exceptions"):
        found = json.loads(self.cluster.run(f"exceptions {options} --json").stdout)[subject]
        return [it for it in found if it["account"] == int(self.account)]

    def resolve(self, words):
        return self.cluster.run(f"resolve {words}", check=False)


@pytest.fixture
def ada(archived):
    return Holder(archived)


@pytest.fixture(params=["remembered", "forgotten"])
def aged(request):
    """A holder, and a source of IDs that the ledger remembers, or has forgotten."""
    is_old = request.param == "forgotten"
    return Holder(request.getfixturevalue("forgetful" if is_old else "archived")), lambda: life_cycle(-DAY * is_old)


def test_each_row_is_matched_to_its_purchase_and_the_report_adds_up(ada, tmp_path):
    dinner, hotel, sale, tipped = (life_cycle() for _ in range(4))
    messages = [("0100", dinner, "A01", 2_000), ("0100", hotel, "A01", 5_000), ("0200", sale, "P01", 500), ("0200", tipped, "P01", 500)]
    assert [ada.send(*it) for it in messages] == ["00"] * 4
    rows = [
        ada.row(dinner, 2_600, merchant="CAFE, UPSTAIRS"),
        ada.row(hotel, 2_000, type="partial"),
        ada.row(sale, 500),
        ada.row(tipped, 600),
        ada.row(life_cycle(), 300, type="refund"),
        ada.row(life_cycle(), 1_800),
        ada.row(life_cycle(), 1, currency=840),
        ada.row(life_cycle(), 1, account=404_404),
    ]
    file = write(tmp_path / "day.csv", [*rows, rows[0]])
    code, said, summary = clear(ada.cluster, f"{file} --dry-run")
    assert (code, summary["ready"], ada.books()) == (1, 7, (1_000, 7_000))
    assert said[0].startswith("8: would be an exception, `other_currency`") and "`no_account`" in said[1]

    code, said, summary = clear(ada.cluster, f"{file} --total 10402")
    assert (code, len(said), summary["posted"], summary["done_before"], summary["exceptions"]) == (1, 2, 5, 2, 2)
    assert ada.curl.standing(ada.account) == (0, 2_800, 200)
    results = ["over_hold", "matched", "posted_before", "corrected", "credited", "no_hold", "other_currency", "no_account", "done_before"]
    assert query(f"{file}.report", "line, result") == list(enumerate(results, 2))
    sums = query(f"{file}.report", "currency, type, result, count(*), sum(amount), coalesce(sum(to_arrears), 0)", "GROUP BY ALL")
    assert sorted(sums) == sorted(tuple(total.values()) for total in summary["totals"])


@pytest.mark.parametrize(
    "damage, cause",
    [({"amount": "12.50"}, "the amount"), ({"life_cycle": ""}, "no life_cycle"), ({"reference": "7.4E+22"}, "rounded"), ({"life_cycle": "1" * 31}, "zeros")],
)
def test_nothing_is_posted_from_a_file_that_is_damaged_or_cut_short_and_the_corrected_file_is_posted_once(ada, tmp_path, damage, cause):
    good, other = ada.row(life_cycle(), 100), ada.row(life_cycle(), 1_250)
    file = write(tmp_path / "day.csv", [good, other | damage])
    code, [said], error = clear(ada.cluster, str(file))
    assert (code, said[:2], cause in said, "nothing was posted" in error) == (1, "3:", True, True)
    assert "add up to 100" in clear(ada.cluster, f"{file} --skip-errors --total 1350")[2]
    assert "no report" in clear(ada.cluster, f"{file} --skip-errors --report {file}")[2]
    assert ada.books() == (0, 0)

    assert (clear(ada.cluster, f"{file} --skip-errors")[0], ada.books()) == (0, (100, 0))
    assert (clear(ada.cluster, str(write(file, [good, other])))[0], ada.books()) == (0, (1_350, 0))


def test_a_file_without_ids_or_with_a_misspelled_column_is_refused_whole(ada, tmp_path):
    for row, cause in [({"account": ada.account, "amount": 5}, "no column `life_cycle`"), (ada.row(life_cycle(), 5, tpye="refund"), "looks like `type`")]:
        code, _, error = clear(ada.cluster, str(write(tmp_path / "day.csv", [row])))
        assert (code, cause in error, ada.books()) == (1, True, (0, 0))


def test_rows_are_posted_once_however_their_file_is_copied_sorted_or_respelled(aged):
    ada, ids = aged
    rows = [ada.row(ids(), 1, merchant="CAFE", reference=f"{number:023}") for number in range(1, 2_001)]
    assert set(ada.clear(*rows)) == {"no_hold"}
    respelled = [row | {"merchant": "Cafe Ltd", "type": "purchase", "note": "again", "reference": int(row["reference"])} for row in reversed(rows)]
    assert set(ada.clear(*respelled)) == {"done_before"}
    tuesday = [ada.row(ids(), 1) for _ in range(100)]
    assert Counter(ada.clear(*tuesday, *rows[700:702])) == {"no_hold": 100, "done_before": 2}
    assert ada.books() == (2_100, 0)


@pytest.mark.parametrize("is_refund", [False, True])
def test_a_purchase_stands_at_its_rows_amount_and_holds_nothing_in_any_order(aged, is_refund):
    """The increment may be lost, and the completion has another amount than the row."""
    ada, ids = aged
    code, paid = ("200000", -115) if is_refund else ("000000", 115)
    parts = [("0100", "A01", 100), ("0100", "A02", 10), ("0220", "P01", 110), "row"]
    orders = [*itertools.permutations(parts), *itertools.permutations([parts[0], ("0200", "P01", 90), "row"])]
    stories = [(ids(), order[: order.index("row")], order[order.index("row") + 1 :]) for order in orders]
    rows = [ada.row(purchase, 115, type="refund" if is_refund else "purchase") for purchase, *_ in stories]

    def tell(half):
        for story in stories:
            for kind, step, amount in story[half]:
                assert ada.send(kind, story[0], step, amount, f3=code) == "00" or kind != "0220"

    tell(1)
    ada.clear(*rows)
    tell(2)
    assert (set(ada.clear(*rows)), ada.books(), ada.listed()) == ({"done_before"}, (len(rows) * paid, 0), [])
    assert ada.curl.decide("GET", ada.account)["statement"]["pending_refunds"] == "0"


def test_each_shipment_and_each_equal_refund_is_posted_once(aged):
    ada, ids = aged
    order = ids()
    assert ada.send("0100", order, "A01", 1_000) == "00"
    assert (ada.clear(ada.row(order, 300, type="partial")), ada.books()) == (["matched"], (300, 700))
    rows = [ada.row(order, 300, "P02"), ada.row(ids(), 100, type="refund"), ada.row(ids(), 100, type="refund")]
    assert ada.clear(*rows) == ["matched", "credited", "credited"]
    assert (ada.clear(*rows), ada.books()) == (["done_before"] * 3, (400, 0))


def test_a_completion_that_arrives_while_its_file_is_being_cleared_is_posted_once(forgetful):
    ada, purchases = Holder(forgetful), [life_cycle(-DAY) for _ in range(100)]
    with ThreadPoolExecutor() as pool:
        cleared = pool.submit(ada.clear, *(ada.row(it, 7) for it in purchases))
        assert {ada.send("0220", it, "P01", 7) for it in purchases} == {"00"}
    assert set(cleared.result()) <= {"no_hold", "posted_before"} and ada.books() == (700, 0)


@pytest.mark.parametrize("cluster_name", ["archived", "forgetful"])
def test_a_plain_hold_is_cleared_by_its_id_and_a_capture_is_not_posted_again(request, cluster_name):
    ada = Holder(request.getfixturevalue(cluster_name), currency=None)
    whole, shipped, captured, unclear = (ada.plain("/holds", 600) for _ in range(4))
    refund = ada.plain("/pending-refunds", 30)
    for hold in captured, unclear:
        ada.plain(f"/holds/{hold}/captures", 420)
    if cluster_name == "forgetful":
        eventually("the ledger to forget", lambda: ada.cluster.request(f"reverse --account 0 --id {refund}")["outcome"] == "too_old")
    parts = [shipment(shipped, 100, number, type="partial") for number in (1, 2)]
    rows = [shipment(whole, 650), *parts, shipment(captured, 420), shipment(refund, 30, type="refund")]
    assert ada.clear(*rows) == ["over_hold", "matched", "matched", "posted_before", "credited"]
    assert ada.clear(*reversed(rows)) == ["done_before"] * 5
    assert ada.clear(parts[0] | {"amount": 50}, shipment(unclear, 500), shipment(new_key(), 5)) == ["id_conflict", "may_be_captured", "no_such_hold"]
    assert ada.books()[0] == 650 + 200 + 420 + 420 - 30


@pytest.mark.parametrize("cluster_name", ["archived", "forgetful"])
def test_a_row_is_not_posted_again_however_it_is_edited(request, cluster_name):
    ada = Holder(request.getfixturevalue(cluster_name), currency=None)
    shipped, ended = (ada.plain("/holds", 600) for _ in range(2))
    part, last = shipment(shipped, 100, type="partial"), shipment(ended, 70)
    assert ada.clear(part, last) == ["matched"] * 2
    if cluster_name == "forgetful":
        probe = new_key()
        eventually("the ledger to forget", lambda: ada.cluster.request(f"reverse --account 0 --id {probe}")["outcome"] == "too_old")
    assert set(ada.clear(last, part | {"note": "Monday", "retrieval_number": "R1"})) == {"done_before"}

    edits = [{"reference": "7400"}, {"step": "P02"}, {"amount": 5}, {"type": "purchase"}, {"step": "P03", "amount": 5}]
    for row in [*(part | edit for edit in edits), last | {"type": "partial"}, last | {"step": "P03"}]:
        assert (ada.clear(row), ada.books()) == (["id_conflict"], (170, 500)), row
        if row["reference"] == part["reference"]:
            refused = ada.resolve(f"{ada.keys[0]} --purchase {row['hold']} --step P09")
            assert (refused.returncode, "its reference has been posted" in refused.stderr, ada.books()) == (1, True, (170, 500)), row

    # A person knows that Tuesday's is another shipment, although it has Monday's step.
    tuesday = part | {"reference": "7402"}
    assert ada.clear(tuesday) == ["id_conflict"]
    assert ada.resolve(f"{ada.keys[0]} --purchase {shipped} --step P02").returncode == 0
    assert (ada.clear(tuesday), ada.books()) == (["resolved"], (270, 400))
    assert (ada.clear(tuesday | {"step": "P03"}), ada.books()) == (["id_conflict"], (270, 400))


def test_a_row_of_a_plain_hold_is_not_posted_where_its_capture_cannot_see_it(ada):
    hold = ada.plain("/holds", 1_000)
    first = ada.plain("/postings", 420, hold=hold, keep_hold=True)
    row = shipment(hold, 500)
    assert ada.clear(row) == ["may_be_captured"]
    refused = ada.resolve(f"{ada.keys[0]} --new")
    ada.plain("/postings", 500, hold=hold)
    assert ada.books() == (920, 0)
    assert refused.returncode == 1 and "may still capture" in refused.stderr
    assert ada.cluster.request(f"reverse --account {ada.account} --id {first}")["outcome"] == "ok"
    assert (ada.clear(row), ada.listed(), ada.books()) == (["posted_before"], [], (500, 0))


def conflict(ada, purchase):
    """Posts 100, and makes an exception of 250 under the same ID and step. Returns its row and its key."""
    ada.clear(ada.row(purchase, 100))
    row = ada.row(purchase, 250)
    assert ada.clear(row) == ["id_conflict"]
    return row, ada.keys[0]


def test_an_exception_is_listed_once_with_its_copies_and_two_operators_post_it_once(aged):
    ada, ids = aged
    row, key = conflict(ada, ids())
    ada.clear(row)
    [listed] = ada.listed()
    assert (listed["key"], listed["reason"], listed["amount"], listed["copies"], ada.books()) == (key, "id_conflict", 250, 2, (100, 0))
    assert key in ada.cluster.run("exceptions").stdout

    assert ada.send("0100", other := ids(), "A01", 250) == "00"
    choices = ["--new", "--new", f"--purchase {row['life_cycle']} --step P02", f"--purchase {other} --step P01"]
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda choice: ada.resolve(f"{key} {choice}"), choices))
    assert len({choice for choice, run in zip(choices, runs) if run.returncode == 0}) == 1, runs
    assert "has been resolved with" in ada.resolve(f"{key} --dismiss").stderr
    held = 0 if runs[-1].returncode == 0 else 250
    assert (ada.clear(row), ada.listed(), ada.books()) == (["resolved"], [], (350, held))


def test_a_dismissed_row_is_never_posted_although_its_cause_is_mended(archived):
    ada = Holder(archived, currency=None)
    row = ada.row(life_cycle(), 250)
    assert ada.clear(row) == ["no_currency"]
    assert ada.resolve(f"{ada.keys[0]} --dismiss").returncode == 0
    assert ada.curl.decide("PUT", ada.account, "/currency", {"currency": 978})["outcome"] == "ok"
    assert (ada.clear(row), ada.listed(), ada.books()) == (["resolved"], [], (0, 0))


@pytest.mark.parametrize("is_resolved", [False, True])
def test_a_row_is_posted_once_when_its_account_has_been_opened(ada, is_resolved):
    ada.account = str(secrets.randbelow(10**15))
    row = ada.row(life_cycle(), 250)
    assert ada.clear(row) == ["no_account"]
    [key] = ada.keys
    assert "no such account" in ada.resolve(f"{key} --new").stderr
    ada.curl.decide("PUT", ada.account, body={"balance": 10_000, "currency": 978})
    if is_resolved:
        assert "its own ID" in ada.resolve(f"{key} --purchase {life_cycle()} --step P01").stderr
        assert ada.resolve(f"{key} --new").returncode == 0
    assert (ada.clear(row), ada.listed(), ada.books()) == (["done_before" if is_resolved else "no_hold"], [], (250, 0))


def test_a_choice_that_fails_leaves_its_exception_open_for_another(ada):
    (row, key), taken = conflict(ada, life_cycle()), life_cycle()
    ada.clear(ada.row(taken, 1))
    failed = ada.resolve(f"{key} --purchase {taken} --step P01")
    assert (failed.returncode, "`id_conflict`" in failed.stderr, [it["key"] for it in ada.listed()]) == (1, True, [key])
    assert (ada.clear(row), ada.books()) == (["id_conflict"], (101, 0))
    assert (ada.resolve(f"{key} --new").returncode, ada.listed(), ada.books()) == (0, [], (351, 0))


def test_an_advice_without_an_id_reaches_a_person_who_gives_it_its_purchase(ada):
    purchase = life_cycle()
    assert ada.send("0100", purchase, "A01", 900) == "00"
    assert ada.line.ask(message("0220", ada.account, 800, f62=None))["39"] == "30"
    [listed] = ada.listed()
    assert "only a row" in ada.resolve(f"{listed['key']} --new").stderr
    assert ada.resolve(f"{listed['key']} --purchase {purchase} --step P01").returncode == 0
    assert (ada.clear(ada.row(purchase, 800)), ada.listed(), ada.books()) == (["posted_before"], [], (800, 0))


def test_a_posting_is_unconfirmed_until_its_row_comes_and_a_row_for_0_cancels_it(aged):
    ada, ids = aged
    confirmed, stray, reversed_ = ids(), ids(), ids()
    for kind, purchase in [("0200", confirmed), ("0200", stray), ("0200", reversed_), ("0420", reversed_)]:
        assert ada.send(kind, purchase, "P01", 400) == "00"
    ada.clear(ada.row(confirmed, 400))
    assert [(it["life_cycle"], it["amount"]) for it in ada.listed("--unconfirmed 0", "unconfirmed")] == [(stray, 400)]
    assert ada.listed("--unconfirmed 1", "unconfirmed") == []
    assert ada.clear(ada.row(stray, 0)) == ["corrected"]
    assert (ada.listed("--unconfirmed 0", "unconfirmed"), ada.books()) == ([], (400, 0))


def test_rows_from_before_the_upgrade_reach_a_person_and_the_plain_ones_are_settled_by_rule(ada):
    rows = [quoted(500, trace) for trace in range(6)]
    rows[4]["type"] = "refund"
    rows.append(rows[5] | {"type": "partial", "step": "P02", "reference": "7402"})
    assert (set(ada.clear(*rows)), ada.books()) == ({"no_purchase_id"}, (0, 0))
    # These are the IDs under which the last release kept the holds.
    (held, completed, otherwise, _, refund, shipped, _), keys = ada.ids, ada.keys
    for path, key in [*(("/holds", it) for it in (held, completed, otherwise, shipped)), ("/pending-refunds", refund)]:
        assert ada.curl.decide("POST", ada.account, path, {"amount": 600}, key)["outcome"] == "ok"
    for hold, amount in (completed, 500), (otherwise, 450):
        ada.plain("/postings", amount, hold=hold)

    tallies = [json.loads(ada.resolve("--earlier --json").stdout) for _ in range(2)]
    assert [(it["posted"], it["dismissed"]) for it in tallies] == [(1, 1), (0, 0)]
    # This cluster was never migrated, so any gateway could have noted that pending refund.
    assert ({it["key"] for it in ada.listed()}, ada.books()) == (set(keys[2:]), (1_450, 600))
    assert (ada.resolve(f"{keys[4]} --new").returncode, ada.books()) == (0, (950, 600))
    assert [ada.resolve(f"{keys[3]} {choice}").returncode for choice in ("--earlier", "--new", "--new")] == [1, 0, 0]
    assert (Counter(ada.clear(*rows)), ada.books()) == ({"resolved": 4, "no_purchase_id": 3}, (1_450, 600))


def test_a_row_from_before_the_upgrade_is_not_taken_for_an_earlier_shipment_of_its_amount(ada):
    ada.clear(quoted(300, 1))
    assert ada.curl.decide("POST", ada.account, "/holds", {"amount": 600}, ada.ids[0])["outcome"] == "ok"
    ada.plain("/postings", 300, hold=ada.ids[0], keep_hold=True)
    ada.resolve("--earlier")
    assert [it["key"] for it in ada.listed()] == ada.keys


def test_a_row_from_before_the_archive_begins_is_an_exception_and_is_not_posted_again(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options=f"--archive {FORGETS}") as old:
        ada = Holder(old)
        row = ada.row(life_cycle(-DAY), 250)
        assert ada.clear(row) == ["no_hold"]
        old.run("backup --to backup")
    sizes = ["--set=log_bytes=16MiB", "--set=account_memory=16MiB", "--set=id_memory=32MiB"]
    subprocess.run([BINARY, "restore", "--from", "backup", "--dir", "new", "--without-archive", *sizes], cwd=tmp_path, check=True)
    with Cluster(tmp_path / "new", crash_after=5000, options=f"--archive {FORGETS}", spares=1) as ada.cluster:
        ada.curl = Curl(ada.cluster.http)
        # The ledger may still have its mark.
        assert ada.clear(row)[0] in ("too_old", "done_before")
        assert ada.clear(ada.row(life_cycle(-DAY), 7)) == ["too_old"]
        assert (ada.resolve(f"{ada.keys[0]} --dismiss").returncode, ada.books()) == (0, (250, 0))


@pytest.mark.parametrize("age", [0, DAY])
def test_each_row_is_posted_once_across_kills_a_rival_and_a_failover(tmp_path, age):
    with Cluster(tmp_path, crash_after=300, options=f"--shards 2 --archive {FORGETS}") as cluster:
        accounts = [{"number": number, "balance": OPENING, "limit": 0, "currency": 978} for number in range(ACCOUNTS)]
        cluster.run(f"import {write(tmp_path / 'accounts.csv', accounts)}")
        names = [{"life_cycle": life_cycle(-age), "step": "P01", "reference": 1 + row} for row in range(16_000)]
        rows = [{"account": row % ACCOUNTS, "amount": 1 + row % 3, "currency": 978} | it for row, it in enumerate(names)]
        write(tmp_path / "day.csv", rows)

        def await_more():
            before = [Curl(cluster.http).balance(account) for account in range(4)]
            eventually("more rows", lambda: [Curl(cluster.http).balance(account) for account in range(4)] != before)

        for _ in range(2):
            run = cluster.start("clear day.csv --rate 12000")
            await_more()
            run.kill()

        # Somebody on another machine has the same file under another name.
        shutil.copy(tmp_path / "day.csv", tmp_path / "copy.csv")
        pid = cluster.nodes_once_serving()[0]["pid"]
        runs = [cluster.start(f"clear {name} --rate 12000") for name in ("day.csv", "copy.csv")]
        await_more()
        os.kill(pid, signal.SIGKILL)
        assert [run.process.wait() for run in runs] == [0, 0], [run.output.read_text() for run in runs]

        assert query(tmp_path / "day.csv.report", "line") == [(line,) for line in range(2, 16_002)]
        assert set(query(tmp_path / "day.csv.report", "DISTINCT result")) <= {("no_hold",), ("done_before",)}
        code, _, summary = clear(cluster, "day.csv")
        assert (code, summary["done_before"]) == (0, 16_000)
        posted = Counter((it["account"], -it["posted_change"]) for it in cluster.changes() if it["kind"] == "event")
        assert posted == Counter((row["account"], row["amount"]) for row in rows)


def test_the_settlement_query_gives_each_merchant_what_stands_also_across_days(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        ada, yoko, shop = Holder(cluster), Holder(cluster, currency=392), life_cycle()
        bread, hotel, taxi = (
            ada.plain(path, amount, reference={"merchant": merchant})
            for path, amount, merchant in [("/authorizations", 1_250, "BAKERY"), ("/holds", 6_000, "HOTEL"), ("/holds", 900, "TAXI")]
        )
        fare = ada.plain(f"/holds/{taxi}/captures", 800)
        assert ada.send("0200", shop, "P01", 300, f42="SHOP".ljust(15)) == "00"
        ada.plain("/credits", 5_000)
        midnight = ada.curl.decide("GET", ada.account)["slot"]

        for reversed_ in bread, fare:
            assert cluster.request(f"reverse --account {ada.account} --id {reversed_}")["outcome"] == "ok"
        ada.plain(f"/holds/{hotel}/captures", 4_200)
        ada.plain("/authorizations", 7)
        rows = [ada.row(shop, 350, merchant="Shop Ltd"), ada.row(life_cycle(), 20, type="refund", merchant="SHOP"), ada.row(shop, 999)]
        ada.clear(*rows[:2], yoko.row(life_cycle(), 5_000, merchant="SHOP", currency=392))
        assert ada.clear(rows[2]) == ["id_conflict"]
        published = f"'{tmp_path}/archive/changes/*/*.parquet'"
        cluster.run("archive --until-now")

    sql = blocks("operating/archive.md", "sql")
    with pytest.raises(duckdb.Error, match="select the currency too"):
        duckdb.sql(sql.replace("ledger/", f"{tmp_path}/")).fetchall()

    def settle(folder):
        found = duckdb.sql(sql.replace("ledger/archive", str(folder)).replace("SELECT merchant,", "SELECT currency, merchant,"))
        return {(merchant, currency): taken for currency, merchant, taken in found.fetchall()}

    common = {("HOTEL", 978): 4_200, ("SHOP", 392): 5_000, (None, 978): 7}
    assert settle(tmp_path / "archive") == common | {("BAKERY", 978): 0, ("TAXI", 978): 0, ("SHOP", 978): 330}
    # The same changes, as if those up to `midnight` were from before the first day that the query asks for.
    # In the files of the last release, the reversal of a capture does not name its hold.
    day = f"CASE WHEN slot <= {midnight} THEN '2026-12-31' ELSE '2027-01-01' END::DATE"
    (tmp_path / "days").mkdir()
    (tmp_path / "days/_coverage.json").symlink_to(tmp_path / "archive/_coverage.json")
    duckdb.sql(f"COPY (SELECT * REPLACE ({day} AS date, {day}::TIMESTAMPTZ + INTERVAL 12 HOUR AS time, if(kind = 'reverse', NULL, hold) AS hold) FROM {published}) TO '{tmp_path}/days/changes' (FORMAT parquet, PARTITION_BY date)")
    for file in tmp_path.glob("days/changes/*/*"):
        (folder := tmp_path / "days/_digests" / file.parent.name).mkdir(parents=True, exist_ok=True)
        (folder / f"{file.name}.{hashlib.sha256(file.read_bytes()).hexdigest()}").touch()
    assert settle(tmp_path / "days") == common | {("BAKERY", 978): -1_250, ("TAXI", 978): -800, ("SHOP", 978): 30}
