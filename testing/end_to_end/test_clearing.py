"""`clockwork clear`, with files from Python's csv module, and reports read by DuckDB."""

import csv
import json
import os
import secrets
import shutil
import signal
import time
from collections import Counter

import duckdb
import pytest
from clients import Curl, Line, about, balances, message, new_key
from processes import Cluster, eventually

ACCOUNTS, OPENING = 200, 10**6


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
    return duckdb.sql(f"SELECT {columns} FROM read_csv('{report}') {more}").fetchall()


@pytest.fixture
def file(tmp_path):
    """The tests share a ledger, which takes one file under each name."""
    return tmp_path / f"{secrets.token_hex()}.csv"


def test_each_row_is_matched_to_its_authorization_and_the_report_adds_up(cluster, curl, line, file):
    account, hotel, refund = curl.open(10_000, currency=978), new_key(), new_key()
    dinner = message("0100", account, 4_000)
    line.ask(dinner)
    curl.decide("POST", account, "/holds", {"amount": 5_000}, hotel)
    curl.decide("POST", account, "/pending-refunds", {"amount": 300}, refund)
    rows = [
        {"amount": 4_600, "merchant": "CAFE, UPSTAIRS", **quote(dinner)},
        {"amount": 2_000, "type": "partial", "hold": hotel},
        {"amount": 300, "type": "refund", "hold": refund},
        {"amount": 900},
        {"amount": 1, "currency": 840},
        {"amount": 1, "account": 404_404},
    ]
    write(file, [{"account": account, "currency": 978} | row for row in rows])
    declines = ["6: declined as `wrong_currency`", "7: declined as `unknown_account`"]
    code, said, summary = clear(cluster, f"{file} --dry-run")
    assert (code, said, summary["ready"], curl.standing(account)) == (1, declines, 4, (1_000, 10_000, 0))

    code, said, summary = clear(cluster, f"{file} --total 7802")
    assert (code, said, summary["posted"], summary["errors"]) == (1, declines, 4, 2)
    assert curl.standing(account) == (0, 2_800, 200)
    results = ["over_hold", "matched", "credited", "no_hold", "wrong_currency", "unknown_account"]
    assert query(f"{file}.report", "line, result") == list(enumerate(results, 2))
    sums = query(f"{file}.report", "currency, type, result, count(*), sum(amount), coalesce(sum(to_arrears), 0)", "GROUP BY ALL")
    assert sorted(sums) == sorted(tuple(total.values()) for total in summary["totals"])


def test_nothing_is_posted_from_a_file_that_is_malformed_cut_short_or_corrected_after_it_was_cleared(cluster, curl, card, file):
    good, bad = {"account": card, "amount": 100}, {"account": card, "amount": "12.50"}
    write(file, [good, bad])
    code, [said], error = clear(cluster, str(file))
    assert (code, said[:13], "nothing was posted" in error) == (1, "3: the amount", True)
    assert "add up to 100" in clear(cluster, f"{file} --skip-errors --total 1350")[2]
    assert "no report" in clear(cluster, f"{file} --skip-errors --report {file}")[2]
    assert curl.balance(card) == 10_000

    assert clear(cluster, f"{file} --skip-errors")[0] == 0
    write(file, [good, bad | {"amount": 1_250}])
    assert "a file with other rows has been cleared" in clear(cluster, str(file))[2]
    assert "report is of a file with other rows" in clear(cluster, f"{file} --name another-{file.name}")[2]
    assert curl.balance(card) == 9_900


def quote(original):
    return {"sent_at": original["7"], "trace": original["11"], "acquirer": original["32"], "terminal": original["41"]}


@pytest.mark.parametrize("history", ["", "--archive archive --identity certificates/holders/issuer.pem"])
def test_a_purchase_that_a_0200_or_0220_has_posted_is_not_posted_again(tmp_path, history):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        curl, line = Curl(cluster.http), Line(cluster.iso8583)
        account = curl.open(10_000, currency=978)
        completed, tipped, reversed = (message("0100", account, 1_000) for _ in range(3))
        financial = message("0200", account, 1_000)
        for each in [completed, tipped, reversed, financial, about("0220", completed), about("0220", tipped), about("0400", reversed)]:
            assert line.ask(each)["39"] == "00"
        amounts = [(completed, 1_000), (financial, 1_000), (reversed, 1_000), (tipped, 1_200)]
        write(tmp_path / "day.csv", [{"account": account, "amount": amount} | quote(it) for it, amount in amounts])

        assert "give an --archive" in clear(cluster, "day.csv --identity certificates/holders/issuer.pem")[2]
        assert clear(cluster, f"day.csv {history}")[0] == 1
        results = [("posted_before",), ("posted_before",), ("no_hold",), ("posted_otherwise",)]
        assert (query(tmp_path / "day.csv.report", "result"), curl.balance(account)) == (results, 6_000)


def test_a_0220_that_follows_its_clearing_row_is_not_posted_again(cluster, curl, line, card, file):
    dinner, taxi, lost = (message("0100", card, 1_000) for _ in range(3))
    for each in dinner, taxi:
        line.ask(each)
    assert clear(cluster, str(write(file, [{"account": card, "amount": 1_000} | quote(it) for it in (dinner, taxi, lost)])))[0] == 0
    late = [about("0220", dinner), about("0220", taxi, 1_200), lost | {"t": "0220"}]
    assert [line.ask(each)["39"] for each in late] == ["00", "94", "00"]
    assert curl.standing(card) == (7_000, 7_000, 0)


def test_a_0220_that_arrives_while_its_file_is_being_cleared_is_not_posted_again(cluster, curl, line, card, file):
    dinner, taxi, other = message("0100", card, 1_000), message("0100", card, 2_000), curl.open(10_000)
    for each in dinner, taxi:
        line.ask(each)
    rows = [{"account": card, "amount": int(it["4"])} | quote(it) for it in (dinner, taxi)]
    run = cluster.start(f"clear {write(file, [{'account': other, 'amount': 1}] * 2_048 + rows)} --rate 500")
    eventually("the first rows", lambda: curl.balance(other) < 10_000)
    run.process.send_signal(signal.SIGSTOP)
    assert line.ask(about("0220", dinner))["39"] == "00"
    line.ask(about("0400", taxi))
    run.process.send_signal(signal.SIGCONT)
    assert (run.process.wait(), curl.balance(card)) == (0, 7_000)


def test_a_partial_0220_that_follows_its_partial_row_is_not_posted_again(cluster, curl, line, card, file):
    order = message("0100", card, 4_000)
    line.ask(order)
    clear(cluster, str(write(file, [{"account": card, "amount": 1_000, "type": "partial"} | quote(order)])))
    line.ask(about("0220", order, 1_000, f60="PARTIAL"))
    assert curl.standing(card) == (6_000, 9_000, 0)


def test_a_0220_is_not_posted_again_if_its_hold_had_ended_and_it_arrives_while_its_file_is_being_cleared(cluster, curl, line, card, file):
    lost, other = message("0100", card, 1_000), curl.open(10_000)
    rows = [{"account": other, "amount": 1}] * 2_048 + [{"account": card, "amount": 1_000} | quote(lost)]
    run = cluster.start(f"clear {write(file, rows)} --rate 500")
    eventually("the first rows", lambda: curl.balance(other) < 10_000)
    run.process.send_signal(signal.SIGSTOP)
    assert line.ask(about("0220", lost))["39"] == "00"
    run.process.send_signal(signal.SIGCONT)
    assert (run.process.wait(), curl.balance(card)) == (0, 9_000)


def test_a_0200_that_arrives_while_its_file_is_being_cleared_is_not_posted_again(cluster, curl, line, card, file):
    delayed, declined, other = message("0200", card, 1_000), message("0200", card, 20_000), curl.open(10_000)
    rows = [{"account": other, "amount": 1}] * 2_048 + [{"account": card, "amount": 1_000} | quote(it) for it in (delayed, declined)]
    run = cluster.start(f"clear {write(file, rows)} --rate 500")
    eventually("the first rows", lambda: curl.balance(other) < 10_000)
    run.process.send_signal(signal.SIGSTOP)
    assert [line.ask(each)["39"] for each in (delayed, declined)] == ["00", "51"]
    run.process.send_signal(signal.SIGCONT)
    assert (run.process.wait(), curl.balance(card)) == (0, 8_000)


def test_a_0220_that_has_only_its_retrieval_number_in_common_with_its_row_is_not_posted_again(cluster, curl, line, card, file):
    known = {"f37": "700512345678", "f42": "HOTEL".ljust(15)}
    hotel, again = (message("0100", card, 1_000, **known) for _ in range(2))
    line.ask(hotel)
    assert clear(cluster, str(write(file, [{"account": card, "amount": 1_000} | quote(hotel)])))[0] == 0
    late = [message("0220", card, 1_000, **known), about("0220", about("0100", hotel), **known)]
    assert ([line.ask(each)["39"] for each in late], curl.balance(card)) == (["94", "94"], 9_000)

    # These are other purchases, although a terminal may give them all one number.
    others = [again, about("0220", again, **known)]
    others += [message("0220", card, 1_000, **known | it) for it in ({"f37": "700512345679"}, {"f42": "TAXI".ljust(15)})]
    assert ([line.ask(each)["39"] for each in others], curl.balance(card)) == (["00"] * 4, 6_000)


def test_the_archive_knows_a_forgotten_row_by_its_holds_retrieval_number_or_as_that_of_a_repeats_lost_original(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        curl, line = Curl(cluster.http), Line(cluster.iso8583)
        account = curl.open(10_000)
        hotel, lost = message("0100", account, 1_000, f37="700512345678"), message("0200", account, 700, -7_200)
        line.ask(hotel)
        clear(cluster, str(write(tmp_path / "a.csv", [{"account": account, "amount": int(it["4"])} | quote(it) for it in (hotel, lost)])))
        clear(cluster, str(write(tmp_path / "b.csv", [{"account": account, "amount": 1, "hold": new_key()} for _ in range(100)])))
        completion, other = (message("0220", account, amount, 30, f37=hotel["37"]) for amount in (1_100, 300))
        late = [completion | {"38": "123456"}, lost | {"t": "0201", "7": other["7"]}, other, message("0201", account, 500, 30)]
        assert ([line.ask(each)["39"] for each in late], curl.balance(account)) == (["94", "94", "00", "00"], 7_400)


def test_the_repeat_of_a_lost_sale_is_posted_although_a_forgotten_row_with_another_retrieval_number_had_its_amount(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        curl, line = Curl(cluster.http), Line(cluster.iso8583)
        account = curl.open(10_000)
        fare = message("0200", account, 250, -7_200, f37="700512345678")
        clear(cluster, str(write(tmp_path / "a.csv", [row_of(fare)])))
        clear(cluster, str(write(tmp_path / "b.csv", [{"account": account, "amount": 1, "hold": new_key()} for _ in range(100)])))
        repeats = [message("0221", account, 250, 30, f37=number) for number in (fare["37"], "700512345679")]
        assert ([line.ask(each)["39"] for each in repeats], curl.balance(account)) == (["94", "00"], 9_400)


def test_a_sale_is_posted_although_a_forgotten_row_had_its_second_and_its_amount(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        curl, line = Curl(cluster.http), Line(cluster.iso8583)
        account = curl.open(10_000)
        fare = message("0220", account, 250)
        clear(cluster, str(write(tmp_path / "a.csv", [row_of(fare)])))
        clear(cluster, str(write(tmp_path / "b.csv", [{"account": account, "amount": 1, "hold": new_key()} for _ in range(100)])))
        others = [message(kind, account, 250) | {"7": fare["7"]} for kind in ("0220", "0221")] + [message("0221", account, 250, 30)]
        assert ([line.ask(each)["39"] for each in [*others, fare]], curl.balance(account)) == (["00", "00", "00", "94"], 8_900)


def test_a_refund_is_not_credited_again_for_the_sake_of_another_that_is_pending(tmp_path):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        curl, shoes, hat = Curl(cluster.http), new_key(), new_key()
        account = curl.open(10_000)
        for key in shoes, hat:
            curl.decide("POST", account, "/pending-refunds", {"amount": 300}, key)

        def clear_refund(name, key):
            rows = [{"account": account, "amount": 300, "type": "refund", "hold": key, "note": name}]
            return clear(cluster, f"{write(tmp_path / name, rows)} --identity certificates/holders/issuer.pem")[0]

        codes = [clear_refund(*it) for it in (("a.csv", shoes), ("b.csv", shoes), ("c.csv", hat))]
        assert (codes, curl.balance(account)) == ([0, 1, 0], 10_600)


def test_a_refund_that_names_its_open_purchase_is_not_credited_again_where_no_history_can_be_read(tmp_path):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        curl, shoes = Curl(cluster.http), new_key()
        account = curl.open(10_000)
        curl.decide("POST", account, "/holds", {"amount": 1_000}, shoes)
        files = [write(tmp_path / name, [{"account": account, "amount": 300, "type": "refund", "hold": shoes, "note": name}]) for name in ("a.csv", "b.csv")]
        codes = [clear(cluster, f"{it} --identity certificates/holders/issuer.pem")[0] for it in files]
        assert (codes, curl.balance(account)) == ([0, 1], 9_300)


@pytest.mark.parametrize("options, codes, balance", [("--archive", ["00", "94", "00", "00"], 96_400), ("", ["94"] * 4, 96_900)])
def test_a_0220_whose_row_the_ledger_has_forgotten_is_left_to_the_archive(tmp_path, options, codes, balance):
    with Cluster(tmp_path, crash_after=5000, options=options) as cluster:
        curl, line = Curl(cluster.http), Line(cluster.iso8583)
        account = curl.open(100_000, currency=978)
        dinner, taxi, hotel, lost = (message("0100", account, 1_000) for _ in range(4))
        night = about("0100", hotel)
        assert [line.ask(each)["39"] for each in (dinner, taxi, hotel, night)] == ["00"] * 4
        clear(cluster, str(write(tmp_path / "a.csv", [{"account": account, "amount": 1_000} | quote(it) for it in (dinner, taxi, hotel)])))
        # An account has room for so many holds.
        clear(cluster, str(write(tmp_path / "b.csv", [{"account": account, "amount": 1, "hold": new_key()} for _ in range(100)])))
        late = [about("0220", dinner), about("0220", taxi, 1_200), about("0220", night), about("0220", lost, 500)]
        assert ([line.ask(each)["39"] for each in late], curl.balance(account)) == (codes, balance)


@pytest.mark.xfail(strict=True, reason="journal/bugs/completion-after-its-clearing-row.md")
def test_a_0220_that_quotes_an_increment_which_never_arrived_is_not_posted_after_a_row_that_its_hold_covered(cluster, curl, line, card, file):
    hotel = message("0100", card, 1_000)
    line.ask(hotel)
    clear(cluster, str(write(file, [{"account": card, "amount": 900} | quote(hotel)])))
    line.ask(about("0220", about("0100", hotel), 900))
    assert curl.balance(card) == 9_100


def test_a_0220_that_is_declined_for_being_like_another_purchases_row_is_posted_by_its_own(cluster, curl, line, card, file):
    dinner, lost = message("0100", card, 1_000), message("0100", card, 1_200)
    line.ask(dinner)
    clear(cluster, str(write(file, [{"account": card, "amount": 1_200} | quote(dinner)])))
    assert [line.ask(each)["39"] for each in (about("0220", lost), message("0220", card, 1_200))] == ["94", "00"]
    code, *_ = clear(cluster, str(write(file.with_stem(f"next-{file.stem}"), [{"account": card, "amount": 1_200} | quote(lost)])))
    assert (code, curl.balance(card)) == (0, 6_400)


def test_a_0220_that_quotes_an_increment_which_never_arrived_is_not_posted_after_its_row(cluster, curl, line, card, file):
    hotel = message("0100", card, 1_000)
    line.ask(hotel)
    clear(cluster, str(write(file, [{"account": card, "amount": 2_000} | quote(hotel)])))
    line.ask(about("0220", about("0100", hotel), 2_000))
    assert curl.balance(card) == 8_000


def test_the_archive_knows_a_forgotten_row_that_exceeded_its_hold_by_a_lost_increment(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        curl, line = Curl(cluster.http), Line(cluster.iso8583)
        account = curl.open(10_000)
        hotel, taxi = message("0100", account, 1_000), message("0100", account, 700)
        assert [line.ask(each)["39"] for each in (hotel, taxi)] == ["00"] * 2
        night, lost = about("0100", hotel), message("0100", account, 700)
        rows = [{"account": account, "amount": amount} | quote(it) for it, amount in ((hotel, 2_000), (taxi, 700))]
        clear(cluster, str(write(tmp_path / "a.csv", rows)))
        clear(cluster, str(write(tmp_path / "b.csv", [{"account": account, "amount": 1, "hold": new_key()} for _ in range(100)])))
        late = [about("0220", night, 2_000), about("0220", lost)]
        assert ([line.ask(each)["39"] for each in late], curl.balance(account)) == (["94", "00"], 6_500)


@pytest.mark.parametrize("row_type, processing_code, sign", [("purchase", "000000", -1), ("refund", "200000", 1)])
def test_a_repeat_with_a_new_time_is_not_posted_after_the_row_of_its_lost_original(cluster, curl, line, card, file, row_type, processing_code, sign):
    lost = [message("0220", card, 1_000, -7_200, f3=processing_code) for _ in range(3)]
    assert clear(cluster, str(write(file, [{"account": card, "amount": 1_000, "type": row_type} | quote(it) for it in lost])))[0] == 0
    renewed = [it | {"7": message("0220", card, 1)["7"]} for it in lost]
    # The last two are other payments with those trace numbers.
    late = [renewed[0] | {"t": "0221"}, renewed[1], renewed[2] | {"t": "0221", "4": f"{500:012}"}]
    assert ([line.ask(each)["39"] for each in late], curl.balance(card)) == (["94", "00", "00"], 10_000 + sign * 4_500)


def test_the_fresh_repeat_of_a_lost_sale_is_not_debited_after_its_row(cluster, curl, line, card, file):
    lost = message("0200", card, 1_000, -7_200)
    assert clear(cluster, str(write(file, [{"account": card, "amount": 1_000} | quote(lost)])))[0] == 0
    repeat = lost | {"t": "0201", "7": message("0200", card, 1)["7"]}
    assert (line.ask(repeat)["39"], curl.balance(card)) == ("94", 9_000)


@pytest.mark.parametrize("kind", ["0200", "0220"])
def test_a_row_is_posted_although_a_sale_has_used_its_retrieval_number_again(cluster, curl, line, card, file, kind):
    dinner, sale = (message(it, card, 1_000, f37="700512345678") for it in ("0100", kind))
    for each in dinner, sale:
        line.ask(each)
    clear(cluster, str(write(file, [{"account": card, "amount": 1_000} | quote(it) for it in (dinner, sale)])))
    assert curl.balance(card) == 8_000


def row_of(sent, **more):
    return {"account": sent["2"], "amount": int(sent["4"]), "retrieval_number": sent.get("37", "")} | quote(sent) | more


def sent_in(seconds):
    return {"7": message("0200", "", 0, seconds)["7"]}


def results_of(file):
    return [result for (result,) in query(f"{file}.report", "result")]


@pytest.fixture(scope="module")
def archived(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("archived"), crash_after=5000, options="--archive") as cluster:
        yield cluster


class Card:
    """An account of 100.00 in a cluster with an archive, whose ledger forgets each row at once if it `forgets`."""

    def __init__(self, cluster, forgets=False):
        self.cluster, self.forgets, self.curl, self.line = cluster, forgets, Curl(cluster.http), Line(cluster.iso8583)
        self.account = self.curl.open(10_000)

    def clear(self, *rows):
        """Returns their results."""
        file = self.cluster.folder / f"{secrets.token_hex()}.csv"
        clear(self.cluster, str(write(file, rows)))
        if self.forgets:
            self.crowd_out()
        return results_of(file)

    def crowd_out(self):
        """Has the ledger forget its rows."""
        file = self.cluster.folder / f"{secrets.token_hex()}.csv"
        pair = [{"account": self.account, "amount": 1, "type": it} for it in ("purchase", "refund")]
        assert clear(self.cluster, str(write(file, [it | {"hold": new_key()} for it in pair * 55])))[0] == 0

    def send(self, *messages):
        """Returns the response code of the last."""
        return [eventually("an answer", lambda: {self.line.ask(it)["39"]} - {"91", "68"}).pop() for it in messages][-1]

    def books(self):
        """What it has paid, and what is held."""
        both = balances(self.line.ask(message("0100", self.account, 0, f3="310000")))
        return 10_000 - both["01"], both["01"] - both["02"]


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize("late", [{"t": "0200"}, {"t": "0201"}, {"t": "0220"}, {"t": "0221", "seconds": 20}, {"t": "0201", "seconds": 20}])
@pytest.mark.parametrize("row_type, code, paid", [("purchase", "000000", 400), ("partial", "000000", 400), ("refund", "200000", -400)])
def test_a_completion_that_quotes_its_0100_is_not_posted_after_a_row_with_its_own_name(archived, forgets, late, row_type, code, paid):
    card = Card(archived, forgets)
    hotel = message("0100", card.account, 1_000, f3=code)
    completion = about("0200", hotel, 400, f3=code)
    card.send(hotel)
    card.clear(row_of(completion, type=row_type))
    card.send(completion | {"t": late["t"]} | (sent_in(late["seconds"]) if "seconds" in late else {}))
    assert card.books()[0] == paid


@pytest.mark.parametrize("kind, code, held", [("0200", "94", 1_000), ("0201", "94", 1_000), ("0220", "00", 0)])
def test_only_a_completion_that_gets_00_ends_the_hold_that_its_row_could_not_name(archived, kind, code, held):
    card = Card(archived)
    hotel, other = (message("0100", card.account, 1_000) for _ in range(2))
    lost = about("0200", hotel)
    card.send(hotel, other)
    assert (card.clear(row_of(lost)), card.send(lost | {"t": kind}), card.books()) == (["no_hold"], code, (1_000, 1_000 + held))
    assert (card.send(about(kind, other)), card.books()) == ("00", (2_000, held))


def test_the_row_of_a_declined_0200_ends_its_hold_and_its_0220_moves_nothing(archived):
    card = Card(archived)
    dinner = message("0100", card.account, 1_000)
    tipped = about("0200", dinner, 1_150)
    assert (card.send(dinner, tipped), card.clear(row_of(tipped)), card.books()) == ("13", ["no_hold"], (1_150, 0))
    assert (card.send(tipped | {"t": "0220"}), card.books()) == ("00", (1_150, 0))


@pytest.mark.parametrize("named", [0, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="journal/bugs/hold-after-a-row-that-may-be-its-own.md"))])
def test_a_final_row_ends_its_hold_although_a_capture_has_posted_it(archived, named):
    card = Card(archived)
    hotel, other = (message("0100", card.account, 1_000) for _ in range(2))
    capture = about("0200", hotel, 600)
    card.send(hotel, other, capture)
    assert (card.clear(row_of((hotel, capture)[named], amount=600)), card.books()) == (["posted_before"], (600, 1_000))


@pytest.mark.parametrize("named, row_type", [(1, "purchase"), (1, "partial"), (0, "partial")])
def test_the_row_of_a_first_shipment_leaves_the_hold_for_the_second(archived, named, row_type):
    card = Card(archived)
    order = message("0100", card.account, 1_000)
    first, second = (about("0200", order, it) for it in (400, 600))
    card.send(order, first)
    assert (card.clear(row_of((order, first)[named], amount=400, type=row_type)), card.books()) == (["posted_before"], (400, 600))
    assert (card.send(second), card.clear(row_of(second)), card.books()) == ("00", ["posted_before"], (1_000, 0))


@pytest.mark.parametrize("has_arrived, held", [(True, 300), (True, 5_000), (False, 5_000)])
def test_the_row_of_a_sale_leaves_the_hold_of_another_purchase_with_its_trace_number(archived, has_arrived, held):
    card = Card(archived)
    sale = message("0200", card.account, 300, -20)
    hotel = message("0100", card.account, held) | {"11": sale["11"]}
    card.send(*[sale] * has_arrived, hotel)
    card.clear(row_of(sale))
    assert card.books() == (300, held)
    assert (card.clear(row_of(hotel)), card.books()) == (["matched"], (300 + held, 0))


def test_a_gateways_posting_with_the_retrieval_number_of_a_row_does_not_have_its_file_refused(archived):
    card, other, hold = Card(archived), Card(archived), new_key()
    card.curl.decide("POST", card.account, "/holds", {"amount": 1_000}, hold)
    card.curl.decide("POST", card.account, "/postings", {"amount": 400, "hold": hold, "keep_hold": True, "reference": {"retrieval_number": "777"}})
    part = {"account": card.account, "amount": 400, "type": "partial", "hold": hold, "retrieval_number": 777}
    assert card.clear(part, {"account": other.account, "amount": 55, "retrieval_number": 778}) == ["posted_otherwise", "no_hold"]


def test_a_note_on_the_command_line_does_not_post_a_partial_row_again(cluster, curl, card, file):
    hold = new_key()
    curl.decide("POST", card, "/holds", {"amount": 1_000}, hold)
    for day in "monday", "tuesday":
        rows = [{"account": card, "amount": 400, "type": "partial", "hold": hold}]
        clear(cluster, f"{write(file.with_stem(f'{day}-{file.stem}'), rows)} --note {day}")
    assert curl.standing(card) == (9_000, 9_600, 0)


@pytest.mark.parametrize("forgets", [False, True])
def test_a_capture_is_declined_after_the_partial_row_that_may_have_posted_it(archived, forgets):
    card = Card(archived, forgets)
    hotel = message("0100", card.account, 1_000)
    card.send(hotel)
    card.clear(row_of(hotel, amount=400, type="partial"))
    assert ([card.send(about("0200", hotel, it)) for it in (400, 500)], card.books()) == (["94", "00"], (900, 100))


def test_captures_need_no_history_for_the_sake_of_another_holds_forgotten_row(cluster):
    card = Card(cluster, forgets=True)
    hotel = message("0100", card.account, 1_000)
    card.send(hotel, about("0200", hotel, 400))
    card.clear({"account": card.account, "amount": 1, "hold": new_key()})
    assert card.send(about("0200", hotel, 400)) == "00"


@pytest.mark.parametrize("is_row_first, forgets", [(False, False), (True, False), (True, True)])
def test_a_row_that_names_a_lost_increment_is_known_by_its_retrieval_number(archived, is_row_first, forgets):
    card, known = Card(archived, forgets), {"f37": "700512345678", "f42": "HOTEL".ljust(15)}
    hotel, other = (message("0100", card.account, 1_000, **known | it) for it in ({}, {"f37": "700512345679"}))
    night, completion = about("0100", hotel, 200, **known), about("0220", hotel, 1_200, **known)
    card.send(hotel, other)
    steps = [lambda: card.clear(row_of(night, amount=1_200, merchant="HOTEL")), lambda: card.send(completion)]
    results = [step() for step in steps[:: 1 if is_row_first else -1]]
    assert (results, card.books()[0]) == ([["no_hold"], "94"] if is_row_first else ["00", ["posted_otherwise"]], 1_200)
    assert card.send(about("0220", other, 1_200, **known | {"f37": other["37"]})) == "00"


NOTHING_LINKS_THEM = pytest.mark.xfail(strict=True, reason="journal/bugs/completion-after-its-clearing-row.md")


@pytest.mark.parametrize(
    "order, amount",
    [
        ("row completion", 1_200),
        ("row advice", 1_200),
        pytest.param("row completion", 900, marks=NOTHING_LINKS_THEM),
        pytest.param("completion row", 1_200, marks=NOTHING_LINKS_THEM),
    ],
)
def test_a_row_without_a_retrieval_number_that_names_a_late_increment_is_paid_once(archived, order, amount):
    card = Card(archived)
    hotel = message("0100", card.account, 1_000)
    night, completion = about("0100", hotel, 200), about("0220", hotel, amount)
    sent = {"completion": [completion], "advice": [completion | {"t": "0200"}, completion]}
    card.send(hotel)
    for step in order.split():
        card.clear(row_of(night, amount=amount)) if step == "row" else card.send(*sent[step])
    card.send(night)
    assert card.books()[0] == amount
    card.send(night | {"t": "0120"})
    assert card.books() == (amount, 0)


@pytest.mark.parametrize("kind, amount", [("0220", 1_000), ("0221", 2_500), ("0201", 2_500)])
def test_a_sale_is_not_taken_for_the_row_of_a_hold_with_its_trace_number(archived, kind, amount):
    card = Card(archived)
    dinner = message("0100", card.account, 1_000)
    sale = message(kind, card.account, amount, f11=dinner["11"]) | sent_in(20)
    assert (card.send(dinner), card.clear(row_of(dinner)), card.send(sale)) == ("00", ["matched"], "00")
    assert (card.clear(row_of(sale)), card.books()) == (["posted_before"], (1_000 + amount, 0))


@pytest.mark.parametrize("kind, repeat, amount", [("0100", "0101", 200), ("0120", "0121", 1_000)])
def test_a_row_is_not_posted_after_a_completion_that_quotes_a_lost_copy_of_its_increment_or_advice(archived, kind, repeat, amount):
    card = Card(archived)
    hotel = message("0100", card.account, 1_000)
    lost = about(kind, hotel, amount)
    card.send(hotel, lost | {"t": repeat} | sent_in(20), about("0220", lost, 1_000))
    assert (card.clear(row_of(hotel)), card.books()) == (["posted_before"], (1_000, 0))


def test_a_completion_that_is_declined_for_the_row_of_a_lost_purchase_is_posted_by_its_own(archived):
    card = Card(archived)
    dinner, lost = message("0100", card.account, 1_000), message("0100", card.account, 1_200)
    card.send(dinner)
    assert (card.clear(row_of(lost)), card.send(about("0220", dinner, 1_200))) == (["no_hold"], "94")
    card.clear(row_of(dinner, amount=1_200))
    assert card.books() == (2_400, 0)


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize("row_type, code, paid", [("purchase", "000000", 1_000), ("refund", "200000", -1_000)])
@pytest.mark.parametrize("named, quoted", [("request", "advice"), ("advice", "request"), ("advice", "advice"), ("lost repeat", "request")])
def test_a_completion_is_not_posted_after_a_row_with_another_name_of_its_authorization(archived, forgets, row_type, code, paid, named, quoted):
    card = Card(archived, forgets)
    request = message("0100", card.account, 1_000, f3=code)
    sent = {"request": request, "advice": about("0120", request, f3=code), "lost repeat": request | sent_in(20)}
    card.send(request)
    card.clear(row_of(sent[named], type=row_type))
    card.send(sent["advice"], about("0220", sent[quoted], f3=code))
    assert card.books()[0] == paid


@pytest.fixture(scope="module")
def lagging(tmp_path_factory):
    """A cluster whose archive goes on only when a test runs the archiver."""
    with Cluster(tmp_path_factory.mktemp("lagging"), crash_after=5000, options=NAMED_ARCHIVE) as cluster:
        cluster.run("archive --to archive --until-now")
        cluster.iso8583 = cluster.start_edge("--archive archive").iso8583
        yield cluster


def archive_all(cluster):
    """The ledger rounds the times of forgotten rows up to a second."""
    time.sleep(1.1)
    cluster.run("archive --to archive --until-now")


@pytest.mark.parametrize("is_forgotten_first", [False, True])
@pytest.mark.parametrize("row_type, code, paid", [("purchase", "000000", 1_000), ("refund", "200000", -1_000)])
@pytest.mark.parametrize("named, quoted", [("request", "advice"), ("advice", "request")])
def test_a_completion_waits_for_an_archive_that_has_its_row_but_not_the_advice_that_links_them(
    lagging, is_forgotten_first, row_type, code, paid, named, quoted
):
    card = Card(lagging, is_forgotten_first)
    request = message("0100", card.account, 1_000, f3=code)
    sent = {"request": request, "advice": about("0120", request, f3=code)}
    card.send(request)
    card.clear(row_of(sent[named], type=row_type))
    archive_all(lagging)
    card.send(sent["advice"])
    if not is_forgotten_first:
        card.crowd_out()
    completion = about("0220", sent[quoted], f3=code)

    def is_answered():
        card.line.send(completion)
        return card.line.receive()["39"] not in ("91", "68")

    assert (is_answered(), card.books()[0]) == (False, paid)
    eventually("an answer", lambda: archive_all(lagging) or is_answered())
    assert card.books()[0] == paid


def test_a_completion_waits_for_the_advice_that_links_it_to_a_row_whose_name_is_dropped(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options=NAMED_ARCHIVE) as cluster:
        cluster.run("archive --to archive --until-now")
        cluster.iso8583 = cluster.start_edge("--archive archive").iso8583
        card = Card(cluster, True)
        request = message("0100", card.account, 1_000)
        advice = about("0120", request)
        card.send(request)
        card.clear(row_of(advice))
        others = [Card(cluster).account for _ in range(100)]
        sales = (message("0200", account, 1) | {"11": f"{trace:06}"} for trace in range(1, 301) for account in others)
        assert clear(cluster, str(write(tmp_path / "large.csv", [row_of(it) for it in sales])))[0] == 0
        archive_all(cluster)
        card.send(advice)
        completion = about("0220", request)

        def is_answered():
            card.line.send(completion)
            return card.line.receive()["39"] not in ("91", "68")

        assert (is_answered(), card.books()[0]) == (False, 1_000)
        eventually("an answer", lambda: archive_all(cluster) or is_answered())
        assert card.books()[0] == 1_000


@pytest.mark.parametrize("arrived, named", [(slice(2), 1), (slice(1, 2), 0)])
def test_the_advice_of_a_declined_0200_is_not_posted_after_the_row_of_another_copy(archived, arrived, named):
    card = Card(archived)
    sale = message("0200", card.account, 20_000)
    copies = [sale, sale | {"t": "0201"} | sent_in(20)]
    assert (card.send(*copies[arrived]), card.clear(row_of(copies[named]))) == ("51", ["no_hold"])
    assert (card.send(sale | {"t": "0220"}), card.books()[0]) == ("94", 20_000)


def test_the_row_of_an_advice_is_not_posted_after_a_completion_of_another_copy_of_its_0100(archived):
    card = Card(archived)
    lost = message("0100", card.account, 20_000)
    repeat, advice = lost | {"t": "0101"} | sent_in(20), about("0120", lost)
    card.send(repeat, advice, about("0220", repeat))
    assert (card.clear(row_of(advice)), card.books()[0]) == (["posted_before"], 20_000)


def test_the_row_of_a_lost_repeat_ends_the_hold_of_its_original(archived):
    card = Card(archived)
    dinner = message("0100", card.account, 1_000)
    card.send(dinner)
    assert (card.clear(row_of(dinner | sent_in(20))), card.books()) == (["no_hold"], (1_000, 0))


@pytest.mark.parametrize(
    "order",
    [
        "hotel night again row",
        "night hotel row",
        pytest.param("hotel row night", marks=pytest.mark.xfail(strict=True, reason="journal/bugs/hold-after-a-declined-message-of-its-row.md")),
        "row night hotel",
        "hotel row advice",
        "night row hotel",
    ],
)
def test_the_row_of_an_increment_ends_its_hold(archived, order):
    card = Card(archived)
    hotel = message("0100", card.account, 1_000)
    night, again = (about("0100", hotel, it) for it in (200, 300))
    sent = {"hotel": hotel, "night": night, "again": again, "advice": night | {"t": "0120"}}
    for step in order.split():
        card.clear(row_of(night, amount=1_500)) if step == "row" else card.send(sent[step])
    assert card.books() == (1_500, 0)
    card.send(about("0220", hotel, 1_500))
    assert card.books() == (1_500, 0)


@pytest.mark.parametrize("is_forgotten", [False, True])
@pytest.mark.parametrize("kind", ["0100", "0200"])
def test_an_0100_holds_nothing_after_the_row_of_a_message_that_has_overtaken_it(tmp_path, kind, is_forgotten):
    forgetful = "--set retry_window_millis=4000 --set enforce_retry_window=true" * is_forgotten
    with Cluster(tmp_path, crash_after=5000, options=f"--archive {forgetful}") as cluster:
        card = Card(cluster)
        hotel, other = (message("0100", card.account, it) for it in (1_000, 300))
        early, sent = about(kind, hotel, 200), new_key()
        card.send(early)
        if is_forgotten:
            eventually("the IDs to be forgotten", lambda: cluster.request(f"reverse --account 0 --id {sent}")["outcome"] == "too_old")
        assert clear(cluster, f"{write(tmp_path / 'day.csv', [row_of(early)])} --archive archive {ISSUER}")[0] == 0
        assert (card.send(hotel), card.send(other), card.books()) == ("05", "00", (200, 300))


@pytest.mark.xfail(strict=True, reason="journal/bugs/hold-after-a-declined-message-of-its-row.md")
@pytest.mark.parametrize("kind, amount, paid", [("0200", 1_000, 1_000), ("0200", 1_150, 1_150), ("0200", 900, 1_150), ("0220", 900, 1_150)])
def test_nothing_is_held_after_a_row_and_the_completion_that_it_has_named(archived, kind, amount, paid):
    card = Card(archived)
    dinner = message("0100", card.account, 1_000)
    completion = about(kind, dinner, amount)
    card.send(dinner)
    card.clear(row_of(completion, amount=paid))
    card.send(completion)
    assert card.books() == (paid, 0)


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize(
    "kind, amount, code",
    [("0100", 200, "94"), ("0200", 1_000, "94"), ("0201", 1_000, "94"), ("0200", 900, "94"), ("0220", 900, "94"), ("0200", 1_150, "13")],
)
def test_a_message_that_is_declined_after_its_own_row_has_no_effect_and_nothing_is_posted_after_it(archived, forgets, kind, amount, code):
    card = Card(archived)
    hotel = message("0100", card.account, 1_000)
    late = about(kind, hotel, amount)
    card.send(hotel)
    card.clear(row_of(late, amount=1_000))
    before = card.books()
    assert (card.send(late), card.books()) == (code, before)
    card.forgets = forgets
    card.clear({"account": card.account, "amount": 1, "hold": new_key()})
    card.send(about("0200", hotel), about("0220", hotel))
    assert card.books()[0] == 1_001


@pytest.mark.parametrize("request_type, advice_type", [("0100", "0120"), ("0200", "0220")])
def test_an_advice_ends_the_hold_that_its_declined_request_has_left_after_their_row(archived, request_type, advice_type):
    card = Card(archived)
    hotel = message("0100", card.account, 1_000)
    late = about(request_type, hotel, 400)
    card.send(hotel)
    card.clear(row_of(late))
    assert (card.send(late), card.books()) == ("94", (400, 1_000))
    assert (card.send(late | {"t": advice_type}), card.books()) == ("00", (400, 0))


@pytest.mark.parametrize("processing_code, held, pending", [("200000", 0, "1000"), ("000000", 1_000, "0")])
def test_a_refund_that_is_declined_after_its_own_row_has_no_effect(archived, processing_code, held, pending):
    card = Card(archived)
    request = message("0100", card.account, 1_000, f3=processing_code)
    completion = about("0220", request, f3="200000")
    card.send(request)
    card.clear(row_of(completion, type="refund"))
    assert (card.send(completion), card.books()) == ("94", (-1_000, held))
    assert card.curl.decide("GET", card.account)["statement"]["pending_refunds"] == pending


def test_a_completion_that_is_only_like_a_row_leaves_its_hold_for_its_own_row(archived):
    card, known = Card(archived), {"f37": "700512345678"}
    hotel, lost = (message("0100", card.account, 1_000, **known) for _ in range(2))
    card.send(hotel)
    card.clear(row_of(lost))
    assert (card.send(about("0220", hotel, **known)), card.books()) == ("94", (1_000, 1_000))
    assert (card.clear(row_of(hotel)), card.books()) == (["matched"], (2_000, 0))


@pytest.mark.xfail(strict=True, reason="journal/bugs/hold-after-a-row-that-may-be-its-own.md")
def test_a_completion_ends_its_hold_after_the_row_of_its_lost_increment(archived):
    card, known = Card(archived), {"f37": "700512345678"}
    hotel = message("0100", card.account, 1_000, **known)
    card.send(hotel)
    card.clear(row_of(about("0100", hotel, 200, **known), amount=1_200))
    card.send(about("0220", hotel, 1_200, **known))
    assert card.books() == (1_200, 0)


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize("named", [0, 1])
def test_a_refund_is_known_by_its_retrieval_number_if_it_or_its_row_names_a_lost_advice(archived, forgets, named):
    card, known = Card(archived, forgets), {"f3": "200000", "f37": "700512345678"}
    request = message("0100", card.account, 1_000, **known)
    names = [request, about("0120", request, **known)]
    card.send(request)
    card.clear(row_of(names[named], type="refund"))
    assert (card.send(about("0220", names[1 - named], **known)), card.books()[0]) == ("94", -1_000)


@pytest.mark.parametrize("forgets", [False, True])
@pytest.mark.parametrize("is_pending", [False, True])
@pytest.mark.parametrize("kind, is_completed", [("0200", False), ("0220", False), ("0200", True)])
def test_a_second_equal_refund_of_a_purchase_is_credited_after_the_row_of_the_first(archived, forgets, is_pending, kind, is_completed):
    card, known = Card(archived, forgets), {"f37": "700512345678"}
    shoes = message("0100", card.account, 3_000, -1_000, **known)
    first, second = (about(it, shoes, 1_000, f3="200000", **known) for it in ("0100", kind))
    card.send(shoes)
    card.send(about("0220", shoes, **known)) if is_completed else card.clear(row_of(shoes))
    if is_pending:
        card.send(first)
    card.clear(row_of(first, type="refund"))
    assert (card.send(second), card.books()[0]) == ("00", 1_000)


LIKE_A_SECOND_REFUND = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/refund-advice-that-quotes-its-purchase.md")


@pytest.mark.parametrize("is_row_first", [False, True])
@pytest.mark.parametrize("quotes_purchase", [False, pytest.param(True, marks=LIKE_A_SECOND_REFUND)])
def test_a_refund_whose_0100_quotes_its_purchase_is_credited_once_by_its_advice_and_its_row(archived, quotes_purchase, is_row_first):
    card, known = Card(archived), {"f37": "700512345678"}
    shoes = message("0100", card.account, 1_000, -1_000, **known)
    request = about("0100", shoes, 300, f3="200000", **known) | sent_in(-20)
    advice = about("0220", shoes if quotes_purchase else request, 300, f3="200000", **known)
    card.send(shoes)
    card.clear(row_of(shoes))
    card.send(request)
    steps = [lambda: card.clear(row_of(request, type="refund")), lambda: card.send(advice)]
    for step in steps if is_row_first else reversed(steps):
        step()
    assert card.books() == (700, 0)


@pytest.mark.parametrize("forgets", [False, True])
def test_a_0220_is_known_by_its_retrieval_number_if_neither_it_nor_its_row_names_what_has_arrived(archived, forgets):
    card, known = Card(archived, forgets), {"f37": "700512345678"}
    hotel = message("0100", card.account, 1_000, -20, **known)
    card.clear(row_of(hotel))
    assert (card.send(about("0220", about("0100", hotel), **known)), card.books()[0]) == ("94", 1_000)


def test_the_advice_of_a_declined_capture_is_not_posted_after_the_row_of_a_lost_increment(archived):
    card, known = Card(archived), {"f37": "700512345678"}
    hotel = message("0100", card.account, 1_000, **known)
    night, capture = about("0100", hotel, 200, **known), about("0200", hotel, 1_200, **known)
    card.send(hotel)
    card.clear(row_of(night, amount=1_200))
    assert (card.send(capture), card.send(capture | {"t": "0220"}), card.books()[0]) == ("13", "94", 1_200)


def test_a_refund_is_not_left_pending_by_an_0100_that_comes_after_its_row(archived):
    card = Card(archived)
    refund = message("0100", card.account, 1_000, f3="200000")
    assert (card.clear(row_of(refund, type="refund")), card.send(refund)) == (["credited"], "05")


@pytest.mark.parametrize("part", [300, 500])
def test_a_part_is_posted_after_the_final_row_of_its_own_file_and_of_no_other(archived, part):
    card = Card(archived)
    hotel = message("0100", card.account, 1_000)
    card.send(hotel)
    card.clear(row_of(hotel, amount=1_000 - part), row_of(hotel, amount=part, type="partial"))
    assert card.books() == (1_000, 0)
    assert (card.clear(row_of(hotel, amount=1, type="partial")), card.books()) == (["posted_otherwise"], (1_000, 0))


def test_a_resumed_run_credits_the_second_of_two_equal_refunds(cluster, curl, file):
    account, other, shoes = curl.open(10_000), curl.open(10_000), new_key()
    refund = {"account": account, "amount": 200, "type": "refund", "hold": shoes}
    run = cluster.start(f"clear {write(file, [refund, *[{'account': other, 'amount': 1}] * 3_100, refund])} --rate 500")
    eventually("the first refund", lambda: curl.balance(account) > 10_000)
    run.kill()
    assert (clear(cluster, str(file))[0], curl.balance(account), curl.balance(other)) == (0, 10_400, 6_900)


@pytest.mark.parametrize("order", [1, -1])
def test_a_sale_does_not_stand_for_the_rows_of_two_files(cluster, curl, line, card, file, order):
    dinner, sale = (message(it, card, 1_000, f37="700512345678") for it in ("0100", "0220"))
    for each in dinner, sale:
        line.ask(each)
    files = [write(file.with_stem(f"{it['t']}-{file.stem}"), [row_of(it)]) for it in (dinner, sale)[::order]]
    assert [(clear(cluster, str(it))[0], *results_of(it)) for it in files] == [(0, "posted_before"), (1, "posted_otherwise")]
    assert curl.balance(card) == 9_000


def test_one_completion_does_not_stand_for_both_holds_that_it_has_ended(cluster, curl, line, card, file):
    dinner, drinks, completion = (message(it, card, 1_000, f37="700512345678") for it in ("0100", "0120", "0220"))
    for each in dinner, drinks, completion | {"25": "06"}:
        line.ask(each)
    assert (clear(cluster, str(write(file, [row_of(dinner), row_of(drinks)])))[0], curl.standing(card)) == (0, (8_000, 8_000, 0))


def test_a_resumed_run_knows_which_posting_an_earlier_row_has_taken(cluster, curl, line, card, file):
    first, other = message("0200", card, 1_000, -30), curl.open(10_000)
    assert line.ask(first)["39"] == "00"
    write(file, [row_of(first), *[{"account": other, "amount": 1}] * 4_096, row_of(first | sent_in(-10))])
    run = cluster.start(f"clear {file} --rate 1000")
    eventually("the second batch", lambda: curl.balance(other) < 8_900)
    run.kill()
    assert (clear(cluster, str(file))[0], curl.balance(card)) == (0, 8_000)


def test_one_credit_does_not_stand_for_two_refunds_of_its_purchase(cluster, curl, line, card, file):
    shoes = message("0100", card, 1_000)
    for each in shoes, about("0220", shoes, 300, f3="200000"), about("0220", shoes, 300, f3="200000"):
        assert line.ask(each)["39"] == "00"
    code, *_ = clear(cluster, str(write(file, [row_of(shoes, amount=300, type="refund")] * 3)))
    assert (code, results_of(file)) == (1, ["posted_before", "posted_before", "posted_otherwise"])


@pytest.mark.parametrize("numbers, rows", [(("700512345678", "700512345679"), [1]), ((), [0, 1]), ((), [1, 0])])
def test_a_row_is_not_taken_for_an_earlier_sale_with_its_trace_number(cluster, curl, line, card, file, numbers, rows):
    first = message("0200", card, 1_000, -30)
    sales = [first, first | sent_in(-10)]
    sales = [sale | {"37": number} for sale, number in zip(sales, numbers)] or sales
    assert line.ask(sales[0])["39"] == "00"
    assert (clear(cluster, str(write(file, [row_of(sales[it]) for it in rows])))[0], curl.balance(card)) == (0, 8_000)


@pytest.mark.parametrize("history", ["", "--archive archive"])
def test_a_row_is_not_posted_again_if_it_quotes_another_copy_of_its_message(tmp_path, history):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        curl, line = Curl(cluster.http), Line(cluster.iso8583)
        cards = [curl.open(10_000) for _ in range(4)]
        sent = [message("0221", card, 1_000, f37="000512345678") for card in cards]
        assert [line.ask(each)["39"] for each in sent] == ["00"] * 4
        rows = [row_of(it | sent_in(seconds), retrieval_number=number) for it, seconds, number in zip(sent, [120, -600, 600, -600], ["", "512345678", "", "7"])]
        clear(cluster, f"{write(tmp_path / 'day.csv', rows)} {history}")
        assert results_of(tmp_path / "day.csv") == ["posted_before", "posted_before", "posted_otherwise", "no_hold"]
        assert [curl.balance(card) for card in cards] == [9_000, 9_000, 9_000, 8_000]


@pytest.mark.parametrize("case", ["a lost repeat", "an overtaken hold"])
def test_a_row_is_not_posted_again_if_its_posting_came_before_history_begins(tmp_path, case):
    with Cluster(tmp_path, crash_after=5000) as old:
        card = Curl(old.http).open(10_000)
        hotel = message("0100", card, 1_000, -5)
        posting = message("0200", card, 1_000) if case == "a lost repeat" else about("0220", hotel)
        assert Line(old.iso8583).ask(posting)["39"] == "00"
        old.run("backup --to saved")
        old.run("restore --from saved --dir new --spares 0 --set account_memory=16MiB --set id_memory=32MiB --set log_bytes=16MiB")
    with Cluster(tmp_path / "new", crash_after=5000) as new:
        curl = Curl(new.http)
        curl.open(1)
        if case == "an overtaken hold":
            assert Line(new.iso8583).ask(hotel)["39"] == "05"
        row = row_of(posting | sent_in(3_600) if case == "a lost repeat" else hotel)
        code, _, error = clear(new, str(write(tmp_path / "day.csv", [row])))
        assert (code, curl.balance(card)) == (1, 9_000)
        assert "give an --archive" in error


def test_a_row_is_posted_although_earlier_ones_of_that_day_had_its_trace_number_and_amount(cluster, curl, line, card, file):
    sale = message("0200", card, 1_000)
    assert line.ask(sale)["39"] == "00"
    rows = [row_of(it) for it in (sale, sale | sent_in(-3_600), sale | sent_in(-7_200))]
    codes = [clear(cluster, str(write(file.with_stem(f"{day}-{file.stem}"), [row])))[0] for day, row in enumerate(rows)]
    assert (codes, curl.balance(card)) == ([0] * 3, 7_000)


def test_a_row_is_not_posted_again_if_a_0220_has_overtaken_a_hold_of_its_own_second(cluster, curl, line, card, file):
    hotel, completion = (message(it, card, 1_000, f37="700512345678") for it in ("0100", "0220"))
    for each in completion | {"7": hotel["7"]}, hotel:
        line.ask(each)
    clear(cluster, str(write(file, [row_of(hotel, retrieval_number="")])))
    assert (results_of(file), curl.standing(card)[1]) == (["posted_otherwise"], 9_000)


def test_a_row_is_not_posted_again_if_a_0220_that_quotes_nothing_has_overtaken_its_hold(cluster, curl, line, card, file):
    hotel, completion = (message(it, card, 1_000, seconds, f37="700512345678") for it, seconds in (("0100", -5), ("0220", 0)))
    assert [line.ask(each)["39"] for each in (completion, hotel)] == ["00", "05"]
    code, *_ = clear(cluster, str(write(file, [row_of(hotel, retrieval_number="")])))
    assert (code, curl.standing(card)) == (0, (9_000, 9_000, 0))


@pytest.mark.parametrize("row_type, processing_code, sign", [("purchase", "000000", -1), ("refund", "200000", 1)])
def test_a_row_whose_0100_was_lost_is_not_posted_beside_a_0220_with_its_retrieval_number(cluster, curl, line, card, file, row_type, processing_code, sign):
    sent = [message(kind, card, 1_000, f3=processing_code, f37=number) for number in ("700512345678", "700512345679") for kind in ("0100", "0220")]
    assert [line.ask(each)["39"] for each in sent[1::2]] == ["00", "00"]
    # The last 0220 has a row of its own, and so is another payment than the 0100 with its number.
    clear(cluster, str(write(file, [row_of(sent[it], type=row_type) for it in (0, 2, 3)])))
    assert (results_of(file)[0], curl.balance(card)) == ("posted_otherwise", 10_000 + sign * 3_000)


@pytest.mark.parametrize(
    "kind, paid, row, result",
    [("0220", 1_200, 1_200, "posted_otherwise"), ("0200", 1_000, 1_000, "posted_otherwise"), ("0220", 700, 1_000, "matched")],
)
def test_a_row_is_not_posted_beside_a_posting_with_its_retrieval_number_that_left_its_hold_open(cluster, curl, line, card, file, kind, paid, row, result):
    dinner, posting = message("0100", card, 1_000, f37="700512345678"), message(kind, card, paid, f37="700512345678")
    assert [line.ask(each)["39"] for each in (dinner, posting)] == ["00", "00"]
    clear(cluster, str(write(file, [row_of(dinner, amount=row)])))
    assert (results_of(file), curl.standing(card)[1]) == ([result], 10_000 - paid - (row if result == "matched" else 0))


def test_a_row_is_not_posted_beside_the_repeat_of_its_lost_message_that_came_days_later(cluster, curl, line, card, file):
    repeat = message("0221", card, 1_000)
    assert line.ask(repeat)["39"] == "00"
    clear(cluster, str(write(file, [row_of(repeat | sent_in(-3 * 86_400))])))
    assert (results_of(file), curl.balance(card)) == (["posted_otherwise"], 9_000)


def test_a_refund_that_names_its_open_purchase_is_credited_once_whichever_comes_first(cluster, curl, line, card, file):
    shoes, hat = message("0100", card, 1_000), message("0100", card, 2_000)
    for each in shoes, hat, about("0220", shoes, 300, f3="200000"):
        assert line.ask(each)["39"] == "00"
    rows = [{"account": card, "amount": 300, "type": "refund"} | quote(it) for it in (shoes, hat)]
    assert clear(cluster, str(write(file, rows)))[0] == 0
    assert (line.ask(about("0220", hat, 300, f3="200000"))["39"], curl.standing(card)) == ("94", (7_600, 10_600, 0))


def clear_copies(cluster, card, file, column, copied, options=""):
    """Clears 2,000 rows, and then some of them again among others. Returns the second exit code."""
    rows = [{"account": card, "amount": 1, column: row} for row in range(3_000)]
    assert clear(cluster, f"{write(file, rows[:2_000])} {options}")[0] == 0
    return clear(cluster, f"{write(file.with_stem(f'copy-{file.stem}'), [rows[it] for it in copied])} {options}")[0]


@pytest.mark.parametrize(
    "column, copied",
    [("note", [50]), ("retrieval_number", [*range(2_000, 2_100), 50]), ("note", [*range(2_000, 2_100), *range(50, 54)])],
)
@pytest.mark.parametrize("history", ["", "--archive archive --identity certificates/holders/issuer.pem"])
def test_a_row_that_is_copied_out_of_a_large_file_is_not_posted_again(tmp_path, file, column, copied, history):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        curl = Curl(cluster.http)
        account = curl.open(10_000)
        assert (clear_copies(cluster, account, file, column, copied, history), curl.balance(account)) == (1, 8_000)


def test_a_long_file_is_compared_with_the_archive_that_the_cluster_file_names(tmp_path, file):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        cluster.request("open --account 1 --balance 10000")
        code = clear_copies(cluster, 1, file, "retrieval_number", [*range(2_000, 2_100), 50], "--identity certificates/holders/issuer.pem")
        assert (code, Curl(cluster.http).balance(1)) == (1, 8_000)


def test_a_copied_row_is_not_posted_again_where_no_history_can_be_read(tmp_path, file):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        curl = Curl(cluster.http)
        # The sample goes by the account's number too, so that must not be left to chance.
        cluster.request("open --account 1 --balance 10000")
        clear_copies(cluster, 1, file, "note", [50], "--identity certificates/holders/issuer.pem")
        assert curl.balance(1) == 8_000


@pytest.mark.xfail(strict=True, reason="journal/bugs/rows-copied-out-of-a-large-file.md")
def test_a_row_that_is_copied_into_another_long_file_is_not_posted_again_where_no_history_can_be_read(tmp_path, file):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        cluster.request("open --account 1 --balance 10000")
        clear_copies(cluster, 1, file, "retrieval_number", [*range(2_000, 2_100), 50], "--identity certificates/holders/issuer.pem")
        assert Curl(cluster.http).balance(1) >= 7_900


ISSUER = "--identity certificates/holders/issuer.pem"


def clear_both(cluster, first, second):
    """The exit codes of two files, and what the second has taken from account 1. Each file is its rows and its options."""
    codes, balances = [], []
    for name, (rows, options) in ("a.csv", first), ("b.csv", second):
        codes.append(clear(cluster, f"{write(cluster.folder / name, rows)} {ISSUER} {options}")[0])
        balances.append(cluster.request("balance --account 1")["balance"])
    return codes, balances[0] - balances[1]


def sales(**holder):
    return [holder | {"amount": 100 + row, "merchant": "CAFE"} for row in range(300)]


@pytest.fixture
def with_cards(tmp_path):
    """A cluster whose account 1 has the card 4111, under `old.key` and under `new.key`."""
    with Cluster(tmp_path, crash_after=5000) as cluster:
        cluster.request(f"open --account 1 --balance {OPENING}")
        for key in "old", "new":
            cluster.run(f"card new-key {key}.key")
            cluster.run(f"card import {write(tmp_path / f'{key}.csv', [{'card': 4111, 'account': 1}])} --card-key {key}.key")
        yield cluster


@pytest.mark.parametrize("key", ["old.key", "new.key"])
def test_a_file_without_references_is_not_posted_again_once_it_is_sorted_and_corrected(with_cards, key):
    rows = sales(card=4111)
    corrected = [*reversed(rows[1:]), rows[0] | {"amount": 7}]
    assert clear_both(with_cards, (rows, "--card-key old.key"), (corrected, f"--card-key {key}")) == ([0, 1], 0)


def test_a_file_is_not_posted_again_once_a_spreadsheet_has_rounded_its_retrieval_numbers(with_cards):
    rows = [row | {"retrieval_number": 700_512_345_000 + row["amount"]} for row in sales(account=1)]
    saved = [row | {"retrieval_number": f"{row['retrieval_number']:.5E}"} for row in rows]
    assert clear_both(with_cards, (rows, ""), (saved, "")) == ([0, 1], 0)


@pytest.mark.parametrize("rewritten", [sales(account=1), [row | {"merchant": ""} for row in sales(card=4111)]])
def test_a_file_is_not_posted_again_once_a_column_is_rewritten_in_every_row(with_cards, rewritten):
    assert clear_both(with_cards, (sales(card=4111), "--card-key old.key"), (rewritten, "--card-key old.key")) == ([0, 1], 0)


@pytest.mark.parametrize(
    "had, has",
    [
        (lambda row: {"retrieval_number": row}, lambda _: {}),
        (lambda _: {}, lambda row: {"retrieval_number": row}),
        (lambda _: {"note": "2027-01-05"}, lambda _: {}),
        (lambda _: {"note": "2027-01-05"}, lambda _: {"note": "1/5/2027", "merchant": "Cafe"}),
    ],
)
def test_the_refusal_of_a_rewritten_file_names_the_earlier_one_and_a_note_overrides_it(cluster, curl, file, had, has):
    account, copy = curl.open(OPENING), file.with_stem(f"copy-{file.stem}")
    rows = sales(account=account)
    assert clear(cluster, str(write(file, [row | had(row["amount"]) for row in rows])))[0] == 0
    code, _, error = clear(cluster, str(write(copy, [row | has(row["amount"]) for row in rows])))
    assert (code, file.stem in error, "--note" in error, curl.balance(account)) == (1, True, True, OPENING - 74_850)
    assert (clear(cluster, f"{copy} --note other")[0], curl.balance(account)) == (0, OPENING - 2 * 74_850)


@pytest.mark.parametrize("dropped", [("sent_at", "trace"), ("acquirer",), ("terminal",)])
def test_a_file_is_not_posted_again_without_a_part_of_what_names_its_authorizations(cluster, curl, file, dropped):
    account, copy = curl.open(OPENING), file.with_stem(f"copy-{file.stem}")
    quoted = {"sent_at": time.strftime("%m%d%H%M%S", time.gmtime()), "trace": 1} if "trace" in dropped else {}
    rows = [row | quoted | {"acquirer": 7, "terminal": f"T{row['amount']}"} for row in sales(account=account)]
    assert clear(cluster, str(write(file, rows)))[0] == 0
    code, _, error = clear(cluster, str(write(copy, [row | dict.fromkeys(dropped, "") for row in rows])))
    assert (code, curl.balance(account)) == (1, OPENING - 74_850)
    assert file.stem in error


def test_each_days_file_of_standing_charges_is_posted_once_with_its_date_as_the_note(cluster, curl, file):
    account = curl.open(OPENING)
    rows = [{"account": account, "amount": 100 + row} for row in range(300)]
    days = [write(file.with_stem(f"{day}-{file.stem}"), it) for day, it in enumerate([rows, rows, rows[:0:-1], rows[:0:-1]])]
    assert clear(cluster, str(days[0]))[0] == 0
    assert "--note" in clear(cluster, str(days[2]))[2]
    runs = [f"{days[1]} --note 2027-01-02", f"{days[2]} --note 2027-02-01", f"{days[2]} --note 2027-02-01", f"{days[3]} --note 2027-02-01"]
    assert [clear(cluster, it)[0] for it in [*runs, f"{days[2]} --note 2027-02-02"]] == [0, 0, 0, 0, 1]
    assert curl.balance(account) == OPENING - 3 * 74_850 + 100


def test_a_note_on_the_command_line_does_not_post_rows_with_references_again(with_cards):
    rows = [row | {"retrieval_number": row["amount"]} for row in sales(account=1)]
    assert clear_both(with_cards, (rows, "--note monday"), (rows[1:], "--note tuesday")) == ([0, 1], 0)


def test_a_file_that_was_declined_whole_is_posted_once_its_column_is_corrected(cluster, curl, file):
    account = curl.open(OPENING, currency=978)
    files = [write(file.with_stem(f"{it}-{file.stem}"), sales(account=account, currency=it)) for it in (840, 978)]
    assert ([clear(cluster, str(it))[0] for it in files], curl.balance(account)) == ([1, 0], OPENING - 74_850)


@pytest.mark.xfail(strict=True, reason="journal/bugs/clear-posts-a-copy-that-is-like-another-days-file.md")
def test_a_file_without_references_is_not_posted_again_once_its_merchant_has_another_name(with_cards):
    renamed = [row | {"merchant": "COFFEE HOUSE"} for row in sales(account=1)]
    assert clear_both(with_cards, (sales(account=1), ""), (renamed, "")) == ([0, 1], 0)


def test_two_refunds_of_an_open_purchase_in_one_file_are_credited_where_no_history_can_be_read(tmp_path):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        curl, shoes = Curl(cluster.http), new_key()
        account = curl.open(10_000)
        curl.decide("POST", account, "/holds", {"amount": 1_000}, shoes)
        file = write(tmp_path / "a.csv", [{"account": account, "amount": it, "type": "refund", "hold": shoes} for it in (300, 200)])
        assert (clear(cluster, f"{file} {ISSUER}")[0], curl.balance(account)) == (0, 9_500)
        # Another file has one of them again.
        copy = write(tmp_path / "b.csv", [{"account": account, "amount": 200, "type": "refund", "hold": shoes, "note": "b"}])
        assert (clear(cluster, f"{copy} {ISSUER}")[0], curl.balance(account)) == (1, 9_500)


def test_a_file_with_many_accounts_is_compared_with_the_archive_too(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        cluster.run(f"import {write(tmp_path / 'accounts.csv', [{'number': it, 'balance': 10, 'limit': 0} for it in range(5_000)])}")
        rows = [{"account": row % 5_000, "amount": 1, "retrieval_number": row} for row in range(10_000)]
        options = "--archive archive --identity certificates/holders/issuer.pem"
        assert clear(cluster, f"{write(tmp_path / 'a.csv', rows[:5_000])} {options}")[0] == 0
        assert "line 5002, and perhaps others" in clear(cluster, f"{write(tmp_path / 'b.csv', rows[5_000:] + [rows[50]])} {options}")[2]
        assert clear(cluster, f"{write(tmp_path / 'c.csv', rows[5_000:])} {options}")[0] == 0


def a_days_file(cluster, rows):
    accounts = [{"number": number, "balance": OPENING, "limit": 0} for number in range(ACCOUNTS)]
    cluster.run(f"import {write(cluster.folder / 'accounts.csv', accounts)}")
    # Many rows are alike, and each is a purchase of its own.
    purchases = [{"account": row % ACCOUNTS, "amount": 1 + row % 3} for row in range(rows)]
    write(cluster.folder / "day.csv", purchases)
    return Counter((row["account"], row["amount"]) for row in purchases)


def postings(cluster):
    return Counter((it["account"], it["amount"]) for it in cluster.changes() if it["kind"] == "post")


def await_a_batch(report):
    before = report.stat().st_size if report.exists() else 1_000
    eventually("another batch", lambda: report.exists() and report.stat().st_size > before)


def test_each_row_is_posted_once_across_kills_a_torn_report_a_rival_and_a_failover(tmp_path):
    with Cluster(tmp_path, crash_after=300, options="--shards 2") as cluster:
        expected, report = a_days_file(cluster, 16_000), tmp_path / "day.csv.report"
        for _ in range(3):
            run = cluster.start("clear day.csv --rate 4000")
            await_a_batch(report)
            run.kill()
        os.truncate(report, report.stat().st_size - 2)

        # Somebody on another machine has the same file under another name.
        shutil.copy(tmp_path / "day.csv", tmp_path / "copy.csv")
        pid = cluster.nodes_once_serving()[0]["pid"]
        runs = [cluster.start(f"clear {name} --rate 4000") for name in ("day.csv", "copy.csv")]
        await_a_batch(report)
        await_a_batch(report)
        os.kill(pid, signal.SIGKILL)
        assert [run.process.wait() for run in runs] == [0, 0], [run.output.read_text() for run in runs]

        assert query(report, "line") == [(line,) for line in range(2, 16_002)]
        assert set(query(report, "DISTINCT result")) <= {("no_hold",), ("done_before",)}
        report.unlink()
        code, _, summary = clear(cluster, "day.csv")
        assert (code, summary["done_before"]) == (0, 16_000)
        assert postings(cluster) == expected


def test_a_run_that_is_resumed_after_its_ids_are_forgotten_needs_the_archive_and_posts_each_row_once(tmp_path):
    forgetful = "--set retry_window_millis=4000 --set enforce_retry_window=true"
    with Cluster(tmp_path, crash_after=5000, options=f"--archive {forgetful}") as cluster:
        expected = a_days_file(cluster, 1_200)
        run = cluster.start("clear day.csv --rate 1024")
        # The first batch takes a second at this rate, so the kill is likely to fall within it.
        eventually("the tenth row", lambda: cluster.request("balance --account 9")["balance"] < OPENING)
        run.kill()
        stopped = new_key()
        eventually("the IDs to be forgotten", lambda: cluster.request(f"reverse --account 0 --id {stopped}")["outcome"] == "too_old")

        before = postings(cluster)
        code, _, error = clear(cluster, "day.csv")
        assert (code, "give an --archive" in error, postings(cluster)) == (1, True, before)
        code, said, summary = clear(cluster, "day.csv --skip-errors --report doubts.csv")
        assert (code, len(said)) == (1, summary["in_doubt"])
        code, _, summary = clear(cluster, "day.csv --archive archive")
        assert (code, summary["posted"] + summary["done_before"]) == (0, 1_200)
        assert postings(cluster) == expected


NAMED_ARCHIVE = "--set archiver=settlement --set archive=archive --set enforce_retry_window=true"


def test_a_resumed_run_does_not_wait_for_a_stopped_archiver_until_its_ids_are_forgotten(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options=NAMED_ARCHIVE) as cluster:
        expected = a_days_file(cluster, 1_200)
        cluster.run("archive --to archive --until-now")
        run = cluster.start(f"clear day.csv --rate 300 {ISSUER}")
        eventually("the tenth row", lambda: cluster.request("balance --account 9")["balance"] < OPENING)
        run.kill()
        assert (clear(cluster, f"day.csv {ISSUER}")[0], postings(cluster)) == (0, expected)


def test_a_resumed_run_waits_for_the_archive_if_another_file_has_posted_rows_that_it_lacks(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options=NAMED_ARCHIVE) as cluster:
        cluster.request(f"open --account 1 --balance {OPENING}")
        cluster.run("archive --to archive --until-now")
        rows = [{"account": 1, "amount": 1, "retrieval_number": row} for row in range(3_000)]
        run = cluster.start(f"clear {write(tmp_path / 'day.csv', rows)} --rate 300 {ISSUER}")
        eventually("the first row", lambda: cluster.request("balance --account 1")["balance"] < OPENING)
        run.kill()
        assert clear(cluster, write(tmp_path / "last.csv", rows[-1:]))[0] == 0
        run = cluster.start(f"clear day.csv {ISSUER}")
        # A run that does not wait has this long to go wrong.
        time.sleep(2)
        cluster.start("archive --to archive --file-seconds 1")
        assert (run.process.wait(), postings(cluster)) == (1, {(1, 1): 3_000})


def test_a_purchase_that_a_0220_has_completed_by_its_retrieval_number_is_not_posted_again(cluster, curl, line, file):
    account = curl.open(10_000, currency=978)
    completed, other = (message("0100", account, 3_000, f37=number) for number in ("700512345678", "700512345679"))
    for sent in (completed, other, about("0420", other), message("0220", account, 3_000, f37=completed["37"])):
        assert line.ask(sent)["39"] == "00"
    assert curl.standing(account) == (7_000, 7_000, 0)
    write(file, [{"account": account, "amount": 3_000, **quote(hold)} for hold in (completed, other)])
    code, _, summary = clear(cluster, file)
    assert (code, curl.standing(account)) == (0, (4_000, 4_000, 0)), summary
