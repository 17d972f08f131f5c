"""Exceptions and resolutions beside other senders, other operators, and an archive that lacks something."""

import json
import time

import pytest
from processes import Cluster
from test_clearing import Holder, clear, conflict, write

from clients import Curl, Line, about, life_cycle, message, new_card_number


@pytest.fixture(scope="module")
def archived(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("archived"), crash_after=5000, options="--shards 2 --archive") as cluster:
        yield cluster


@pytest.fixture
def ada(archived):
    return Holder(archived)


@pytest.fixture
def alone(tmp_path):
    """A holder whose cluster no other test uses."""
    with Cluster(tmp_path, crash_after=5000, options="--shards 2 --archive") as cluster:
        yield Holder(cluster)


def send_row(curl, account, purchase, amount, **more):
    body = {"step": "P01", "class": "row", "amount": amount, "currency": 978} | more
    return curl.call("POST", f"/v1/accounts/{account}/purchases/{purchase}/events", body).body["outcome"]


def expire_all(ada):
    time.sleep(1.1)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    ada.cluster.run("archive --until-now")
    return ada.cluster.run(f"archive expire --before {now}", check=False)


def test_a_gateways_copy_of_an_exception_names_its_author_and_replaces_no_other(ada):
    gateway = Curl(ada.cluster.start_edge(f"--identity {ada.cluster.holder('gateway')}").http)
    known, made_up = life_cycle(), life_cycle()
    assert [send_row(ada.curl, ada.account, known, amount) for amount in (100, 250)] == ["ok", "id_conflict"]
    assert [send_row(gateway, ada.account, it, 250, reference={"merchant": "MINE"}) for it in (known, made_up)] == ["forbidden"] * 2
    first, second = ada.listed()
    assert (first["reason"], first["merchant"], second["reason"], second["author"]) == ("id_conflict", "", "forbidden", "gateway")


def test_an_edge_with_a_gateways_role_still_reports_a_refund_that_it_cannot_read(ada):
    line = Line(ada.cluster.start_edge(f"--identity {ada.cluster.holder('gateway')}").iso8583)
    assert line.ask(message("0220", ada.account, 800, f3="200000", f62=None))["39"] == "58"
    [listed] = ada.listed()
    assert listed["reason"] == "forbidden"
    assert "only be dismissed" in ada.resolve(f"{listed['key']} --purchase {life_cycle()} --step P01").stderr


def test_two_terminals_reversals_without_ids_are_two_exceptions(ada):
    for amount, terminal in (1_200, "TILL 1  "), (1_200, "TILL 2  "), (900, "TILL 2  "), (900, "TILL 2  "):
        sale = message("0200", ada.account, amount, f7=None, f11="000001", f41=terminal)
        assert ada.line.ask({name: value for name, value in (sale | {"t": "0420"}).items() if name != "62"})["39"] == "30"
    assert [it["copies"] for it in ada.listed()] == [1, 1, 2]


def test_a_second_shipment_is_not_dropped_when_it_is_given_a_used_step(ada):
    hold = ada.plain("/holds", 400)
    monday, *later = ({"amount": 100, "type": "partial", "hold": hold, "note": day} for day in ("Monday", "Tuesday", "Wednesday"))
    ada.clear(monday)
    codes = []
    for row in later:
        assert ada.clear(row) == ["id_conflict"]
        codes.append(ada.resolve(f"{ada.keys[0]} --purchase {hold} --step P02").returncode)
    assert (codes, len(ada.listed()), ada.books()) == ([0, 1], 1, (200, 200))
    assert (ada.resolve(f"{ada.keys[0]} --purchase {hold} --step P03").returncode, ada.books()) == (0, (300, 100))


def test_a_hold_with_hundreds_of_captures_and_rows_hides_no_exception(ada):
    hold = ada.plain("/holds", 1_000)
    captures = [{"kind": "capture", "account": ada.account, "id": life_cycle(), "hold": hold, "amount": 1} for _ in range(500)]
    ada.curl.call("POST", "/v1/batch", {"requests": captures})
    assert set(ada.clear(*[{"amount": 1, "type": "partial", "hold": hold}] * 500)) == {"record_full"}
    assert (ada.resolve(f"{ada.keys[0]} --dismiss").returncode, len(ada.listed())) == (0, 499)


def test_plain_requests_count_in_the_list_of_unconfirmed_postings(ada):
    sale = message("0200", ada.account, 700)
    assert ada.line.ask(sale)["39"] == "00"
    assert ada.cluster.request(f"reverse --account {ada.account} --id {sale['62'][:32]}")["outcome"] == "ok"
    debit = ada.plain("/authorizations", 300).replace("-", "")
    assert ada.line.ask(about("0420", sale, f62=debit + "P01"))["39"] == "00"
    assert (ada.books(), ada.listed("--unconfirmed 0", "unconfirmed")) == ((0, 0), [])


def test_a_row_from_before_the_upgrade_is_not_dismissed_for_a_posting_that_has_had_its_row(ada):
    ada.clear({"amount": 300, "sent_at": time.strftime("%m%d%H%M%S", time.gmtime()), "trace": 1, "acquirer": 4711, "terminal": "TILL 1"})
    assert ada.curl.decide("POST", ada.account, "/holds", {"amount": 300}, ada.ids[0])["outcome"] == "ok"
    posting = ada.plain("/postings", 300, hold=ada.ids[0])
    # The receipt that the last release left for the first shipment's row.
    receipt = {"kind": "close_hold", "account": ada.account, "id": life_cycle(), "hold": posting}
    assert ada.curl.call("POST", "/v1/batch", {"requests": [receipt]}).body["answers"][0]["outcome"] == "unknown_hold"
    assert ada.resolve("--earlier").returncode == 0
    assert [it["key"] for it in ada.listed()] == ada.keys


def test_expiry_takes_no_open_exception_and_undoes_no_resolution(alone):
    ada = Holder(alone.cluster, currency=None)
    dismissed, (moved, key) = ada.row(life_cycle(), 700), conflict(alone, life_cycle())
    assert ada.clear(dismissed) == ["no_currency"]
    assert "2 of the open exceptions" in expire_all(ada).stderr
    assert [ada.resolve(it).returncode for it in (f"{ada.keys[0]} --dismiss", f"{key} --new")] == [0, 0]
    assert expire_all(ada).returncode == 0
    assert ada.curl.decide("PUT", ada.account, "/currency", {"currency": 978})["outcome"] == "ok"
    assert (ada.clear(dismissed), ada.books()) == (["resolved"], (0, 0))
    clear(alone.cluster, str(write(alone.cluster.folder / "day.csv", [moved])))
    assert alone.books() == (350, 0)


@pytest.mark.parametrize("command", ["link", "import"])
def test_an_unknown_cards_exception_finds_its_account_after_a_change_of_key(alone, command):
    cluster, number = alone.cluster, new_card_number()
    row = {name: value for name, value in alone.row(life_cycle(), 700, card=number).items() if name != "account"}
    cluster.run("card new-key key")
    assert clear(cluster, f"{write(cluster.folder / 'day.csv', [row])} --card-key key")[0] == 1
    cluster.run("archive --until-now")
    cluster.run("card change-key --card-key key")
    if command == "link":
        cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    else:
        cluster.run(f"card import {write(cluster.folder / 'cards.csv', [{'card': number, 'account': alone.account}])} --card-key key")
    [listed] = alone.listed()
    assert (alone.resolve(f"{listed['key']} --new").returncode, alone.books()) == (0, (700, 0))
    assert json.loads(cluster.run("exceptions --json").stdout)["open"] == 0
