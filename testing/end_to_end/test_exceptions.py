"""Exceptions and resolutions beside other senders, other operators, and an archive that lacks something."""

import json
import time

import pytest
from clockwork import CardKey, new_id
from processes import Cluster, eventually
from python_calls import connect
from test_cards import post
from test_clearing import DAY, FORGETS, Holder, clear, conflict, quoted, shipment, write

from clients import Curl, Line, about, life_cycle, message, new_card_number, page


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
    body = {"step": "P01", "class": "row", "amount": amount, "currency": 978, "digest": "74"} | more
    return curl.call("POST", f"/v1/accounts/{account}/purchases/{purchase}/events", body).body["outcome"]


def cards_row(ada, number):
    return {name: value for name, value in ada.row(life_cycle(), 700, card=number).items() if name != "account"}


def expire_all(ada):
    time.sleep(1.1)
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    ada.cluster.run("archive --until-now")
    return ada.cluster.run(f"archive expire --yes --before {now}", check=False)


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


@pytest.mark.parametrize("choice, paid", [("--dismiss", 40), ("--new", 95)])
def test_a_resolved_row_is_posted_by_no_sender_once_its_cause_has_passed(ada, choice, paid):
    hold = ada.plain("/holds", 100)
    ada.plain(f"/holds/{hold}/captures", 40)
    row = {"hold": hold, "amount": 55, "type": "partial", "step": "P02", "reference": "7402"}
    assert ada.clear(row) == ["may_be_captured"]
    [key] = ada.keys
    assert ada.clear(shipment(hold, 40)) == ["posted_before"]
    assert ada.resolve(f"{key} {choice}").returncode == 0
    assert ada.clear(row, row | {"currency": 978}) == ["resolved"] * 2
    assert send_row(ada.curl, ada.account, hold, 55, step="P02", keep_hold=True, digest="7402") == "resolved"
    assert (ada.listed(), ada.books()) == ([], (paid, 0))


def test_two_terminals_reversals_without_ids_are_two_exceptions(ada):
    for amount, terminal in (1_200, "TILL 1  "), (1_200, "TILL 2  "), (900, "TILL 2  "), (900, "TILL 2  "):
        sale = message("0200", ada.account, amount, f7=None, f11="000001", f41=terminal)
        assert ada.line.ask({name: value for name, value in (sale | {"t": "0420"}).items() if name != "62"})["39"] == "30"
    assert [it["copies"] for it in ada.listed()] == [1, 1, 2]


def test_a_second_shipment_is_not_dropped_when_it_is_given_a_used_step(ada):
    hold = ada.plain("/holds", 400)
    monday, *later = (shipment(hold, 100, type="partial", reference=day) for day in ("Monday", "Tuesday", "Wednesday"))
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
    assert set(ada.clear(*(shipment(hold, 1, 1 + it % 99, type="partial", reference=1 + it) for it in range(500)))) == {"record_full"}
    assert (ada.resolve(f"{ada.keys[0]} --dismiss").returncode, len(ada.listed())) == (0, 499)


def test_plain_requests_count_in_the_list_of_unconfirmed_postings(ada):
    sale = message("0200", ada.account, 700)
    assert ada.line.ask(sale)["39"] == "00"
    assert ada.cluster.request(f"reverse --account {ada.account} --id {sale['62'][:32]}")["outcome"] == "ok"
    debit = ada.plain("/authorizations", 300).replace("-", "")
    assert ada.line.ask(about("0420", sale, f62=debit + "P01"))["39"] == "00"
    assert (ada.books(), ada.listed("--unconfirmed 0", "unconfirmed")) == ((0, 0), [])


def test_a_row_from_before_the_upgrade_is_not_dismissed_for_a_posting_that_has_had_its_row(ada):
    quoted_row(ada)
    posting = ada.plain("/postings", 300, hold=ada.ids[0])
    # The receipt that the last release left for the first shipment's row.
    receipt = {"kind": "close_hold", "account": ada.account, "id": life_cycle(), "hold": posting}
    assert ada.curl.call("POST", "/v1/batch", {"requests": [receipt]}).body["answers"][0]["outcome"] == "unknown_hold"
    assert ada.resolve("--earlier").returncode == 0
    assert [it["key"] for it in ada.listed()] == ada.keys


def quoted_row(ada, **more):
    """Makes an exception of a row of 300 from before the upgrade, and places its hold."""
    ada.clear(quoted(300, 1, **more))
    assert ada.curl.decide("POST", ada.account, "/holds", {"amount": 300}, ada.ids[0])["outcome"] == "ok"


def test_a_row_from_before_the_upgrade_is_not_dismissed_for_a_posting_with_another_retrieval_number(ada):
    quoted_row(ada, retrieval_number="SECOND")
    ada.plain("/postings", 300, hold=ada.ids[0], reference={"retrieval_number": "FIRST"})
    assert (ada.resolve("--earlier").returncode, [it["key"] for it in ada.listed()]) == (0, ada.keys)


def test_a_row_from_before_the_upgrade_is_not_posted_beside_an_advice_that_a_person_has_posted(ada):
    assert ada.line.ask(message("0220", ada.account, 300, f62=None))["39"] == "30"
    assert ada.resolve(f"{ada.listed()[0]['key']} --purchase {life_cycle()} --step P01").returncode == 0
    quoted_row(ada)
    assert (ada.resolve("--earlier").returncode, ada.books()) == (0, (300, 300))


def test_expiry_takes_no_open_exception_and_undoes_no_resolution(alone):
    ada = Holder(alone.cluster, currency=None)
    dismissed, (moved, key) = ada.row(life_cycle(), 700), conflict(alone, life_cycle())
    assert ada.clear(dismissed) == ["no_currency"]
    assert "2 of the open exceptions" in expire_all(ada).stderr
    assert [ada.resolve(it).returncode for it in (f"{ada.keys[0]} --dismiss", f"{key} --new")] == [0, 0]
    assert expire_all(ada).returncode == 0
    assert "complete from 20" in ada.cluster.run("exceptions").stdout
    assert ada.curl.decide("PUT", ada.account, "/currency", {"currency": 978})["outcome"] == "ok"
    assert (ada.clear(dismissed), ada.books()) == (["resolved"], (0, 0))
    assert (alone.clear(moved), alone.listed(), alone.books()) == (["resolved"], [], (350, 0))


@pytest.mark.parametrize("command", ["link", "import"])
def test_an_unknown_cards_exception_finds_its_account_after_a_change_of_key(alone, command):
    cluster, number = alone.cluster, new_card_number()
    row = cards_row(alone, number)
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


def test_an_archiver_counts_the_open_exceptions_whoever_has_archived_them(alone):
    cluster, number, (_, key) = alone.cluster, new_card_number(), conflict(alone, life_cycle())
    cluster.run("card new-key key")
    line = f"{write(cluster.folder / 'day.csv', [cards_row(alone, number)])} --card-key key"
    assert clear(cluster, line)[0] == 1
    cluster.run("archive --until-now")
    archiver = cluster.start("archive --metrics 127.0.0.1:0")
    archiver.monitor = archiver.wait_for(r"metrics at http://(\S+)/metrics\n")[1]
    eventually("two to be open", lambda: "clockwork_archive_open_exceptions 2" in page(archiver, "/metrics")[1].splitlines())
    alone.resolve(f"{key} --dismiss")
    cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    assert clear(cluster, line)[0] == 0
    eventually("none to be open", lambda: not alone.listed() and "clockwork_archive_open_exceptions 0" in page(archiver, "/metrics")[1].splitlines())


def test_an_advice_that_was_dismissed_while_its_card_was_unknown_is_not_posted_once_that_is_linked(alone):
    cluster, number = alone.cluster, new_card_number()
    cluster.run("card new-key key")
    line, advice = Line(cluster.start_edge("--card-key key").iso8583), message("0220", number, 300)
    assert line.ask(advice)["39"] == "14"
    [listed] = json.loads(cluster.run("exceptions --json").stdout)["exceptions"]
    assert alone.resolve(f"{listed['key']} --dismiss").returncode == 0
    cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    assert (line.ask(advice | {"t": "0221"})["39"], alone.books()) == ("94", (0, 0))


def unknown_cards_exception(ada, number):
    """Returns the row, the arguments that clear it, and its exception's key."""
    row = cards_row(ada, number)
    ada.cluster.run("card new-key key")
    line = f"{write(ada.cluster.folder / 'day.csv', [row])} --card-key key"
    assert clear(ada.cluster, line)[0] == 1
    [listed] = json.loads(ada.cluster.run("exceptions --json").stdout)["exceptions"]
    return row, line, listed["key"]


def expect_dismissed_on_its_card(ada, row, line):
    """A sender that names the account may have the original of a dismissed copy, so it is left to a person."""
    assert send_row(ada.curl, ada.account, row["life_cycle"], 700, digest=row["reference"]) == "id_conflict"
    [listed] = ada.listed()
    assert listed["dismissed_before"]
    assert (ada.resolve(f"{listed['key']} --dismiss").returncode, clear(ada.cluster, line)[0], ada.books()) == (0, 0, (0, 0))
    outcome = send_row(ada.curl, ada.account, row["life_cycle"], 700, digest=row["reference"])
    assert (outcome, ada.listed(), ada.books()) == ("resolved", [], (0, 0))


@pytest.mark.parametrize("is_linked_first", [False, True])
def test_the_dismissal_of_a_copy_on_another_card_leaves_its_original_to_a_person(alone, is_linked_first):
    cluster, numbers = alone.cluster, [new_card_number(), new_card_number()]
    row, line, key = unknown_cards_exception(alone, numbers[0])
    other_line = f"{write(cluster.folder / 'other.csv', [row | {'card': numbers[1]}])} --card-key key"
    assert clear(cluster, other_line)[0] == 1
    [copy] = {it["key"] for it in json.loads(cluster.run("exceptions --json").stdout)["exceptions"]} - {key}
    if not is_linked_first:
        cluster.run(f"resolve {copy} --dismiss")
    for number in numbers:
        cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    cluster.run(f"resolve {copy} --dismiss")
    assert (clear(cluster, other_line)[0], clear(cluster, line)[0], alone.books()) == (1, 1, (0, 0))
    [listed] = alone.listed()
    assert listed["dismissed_before"]
    cluster.run(f"resolve {listed['key']} --new")
    assert (clear(cluster, other_line)[0], clear(cluster, line)[0], alone.listed(), alone.books()) == (0, 0, [], (700, 0))


def test_a_copy_that_names_the_account_is_not_dismissed_while_its_original_waits_for_its_card(alone):
    ada = Holder(alone.cluster, currency=None)
    row, _, key = unknown_cards_exception(ada, new_card_number())
    assert send_row(ada.curl, ada.account, row["life_cycle"], 700, digest=row["reference"]) == "no_currency"
    [copy] = ada.listed()
    assert [ada.resolve(f"{it} --dismiss").returncode for it in (copy["key"], key, copy["key"])] == [1, 0, 0]


def send_row_by_card(curl, card, row):
    body = {"step": "P01", "class": "row", "amount": row["amount"], "currency": 978, "digest": row["reference"]}
    return curl.call("POST", f"/v1/cards/{card}/purchases/{row['life_cycle']}/events", body).body["outcome"]


def all_listed(cluster):
    return json.loads(cluster.run("exceptions --json").stdout)["exceptions"]


@pytest.mark.parametrize("choice, paid", [("--dismiss", 0), ("--new", 700)])
def test_a_row_that_an_edge_and_a_file_have_sent_on_an_unknown_card_is_one_exception(alone, choice, paid):
    cluster, number = alone.cluster, new_card_number()
    row = cards_row(alone, number)
    cluster.run("card new-key key")
    assert send_row_by_card(alone.curl, CardKey(cluster.folder / "key").card_id(number).hex(), row) == "unknown_card"
    [copy] = all_listed(cluster)
    line = f"{write(cluster.folder / 'day.csv', [row])} --card-key key"
    assert clear(cluster, line)[0] == 1
    [listed] = all_listed(cluster)
    refused = alone.resolve(f"{copy['key']} --dismiss")
    assert (listed["copies"], refused.returncode, listed["key"] in refused.stderr) == (2, 1, True)
    cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    cluster.run(f"resolve {listed['key']} {choice}")
    assert (all_listed(cluster), clear(cluster, line)[0], alone.books()) == ([], choice == "--dismiss", (paid, 0))
    assert [it["dismissed_before"] for it in all_listed(cluster)] == [True] * (choice == "--dismiss")


def test_a_row_that_was_sent_with_and_without_its_currency_is_one_exception(ada):
    hold = ada.plain("/holds", 100)
    ada.plain(f"/holds/{hold}/captures", 40)
    row = shipment(hold, 55, 2, type="partial")
    assert ada.clear(row) + ada.clear(row | {"currency": 978}) == ["may_be_captured"] * 2
    [copy], [listed] = ada.keys, ada.listed()
    assert (ada.resolve(f"{copy} --dismiss").returncode, listed["copies"]) == (1, 2)
    assert ada.clear(shipment(hold, 40)) == ["posted_before"]
    assert [ada.resolve(f"{it} --new").returncode for it in (listed["key"], copy)] == [0, 0]
    assert (ada.listed(), ada.books()[0]) == ([], 95)


@pytest.mark.parametrize("linker", ["card import", "an edge", "card link, before the dismissal"])
def test_an_edge_that_has_only_a_cards_new_id_heeds_a_dismissal_under_its_old_one(alone, linker):
    cluster, number = alone.cluster, new_card_number()
    row, line, key = unknown_cards_exception(alone, number)
    cluster.run("card change-key --card-key key")
    curl = Curl(cluster.start_edge("--card-key key").http)
    if linker.startswith("card link"):
        cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    cluster.run(f"resolve {key} --dismiss")
    if linker == "card import":
        assert expire_all(alone).returncode == 0
        cluster.run(f"card import {write(cluster.folder / 'cards.csv', [{'card': number, 'account': alone.account}])} --card-key key")
    elif linker == "an edge":
        assert post(curl, "cards", {"number": number, "account": alone.account})["outcome"] == "ok"
    card = curl.call("POST", "/v1/card-lookups", {"number": number}).body["card"]
    assert send_row_by_card(curl, card, row) == "id_conflict"
    expect_dismissed_on_its_card(alone, row, line)
    assert (send_row_by_card(curl, card, row), all_listed(cluster)) == ("resolved", [])


def test_a_row_can_be_posted_although_its_copy_under_the_cards_old_id_is_dismissed(alone):
    cluster, number = alone.cluster, new_card_number()
    _, line, copy = unknown_cards_exception(alone, number)
    cluster.run("card change-key --card-key key")
    assert clear(cluster, line)[0] == 1
    cluster.run(f"resolve {copy} --dismiss")
    cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    [listed] = alone.listed()
    assert [alone.resolve(f"{listed['key']} --new").returncode for _ in range(2)] == [1, 0]
    assert (alone.listed(), clear(cluster, line)[0], alone.books()) == ([], 0, (700, 0))


def test_a_row_that_was_dismissed_on_a_card_that_stays_unknown_needs_a_person_on_any_shard(alone):
    row, _, key = unknown_cards_exception(alone, new_card_number())
    alone.cluster.run(f"resolve {key} --dismiss")
    holders = [Holder(alone.cluster) for _ in range(16)]
    assert {send_row(it.curl, it.account, row["life_cycle"], 700, digest=row["reference"]) for it in holders} == {"id_conflict"}
    [listed] = holders[0].listed()
    alone.cluster.run(f"resolve {listed['key']} --purchase {row['life_cycle']} --step P01")
    assert [it.books()[0] for it in holders] == [700] + [0] * 15


def test_a_row_that_is_listed_again_under_a_new_key_says_that_it_was_dismissed_and_is_resolved_only_once_it_is_again(alone):
    cluster = alone.cluster
    _, line, _ = unknown_cards_exception(alone, new_card_number())
    cluster.run("card change-key --card-key key")
    assert clear(cluster, line)[0] == 1
    seen = []
    for listed in all_listed(cluster):
        cluster.run(f"resolve {listed['key']} --dismiss")
        seen.append((listed["dismissed_before"], clear(cluster, line)[0], [it["dismissed_before"] for it in all_listed(cluster)]))
    assert seen == [(False, 1, [True]), (False, 0, [])]


def test_a_row_whose_type_is_corrected_after_a_person_posted_it_is_listed_and_is_not_posted_again(ada):
    row = ada.row(life_cycle(), 700)
    assert (ada.send("0220", row["life_cycle"], "P01", 700), ada.clear(row | {"type": "refund"})) == ("00", ["id_conflict"])
    assert (ada.resolve(f"{ada.keys[0]} --new").returncode, ada.books()) == (0, (0, 0))
    assert ada.clear(row) == ["id_conflict"]
    assert (ada.resolve(f"{ada.keys[0]} --new").returncode, ada.books()) == (1, (0, 0))


def test_a_row_that_is_in_doubt_only_for_a_dismissal_is_not_posted_beside_its_advice(alone):
    row, _, key = unknown_cards_exception(alone, new_card_number())
    alone.cluster.run(f"resolve {key} --dismiss")
    assert alone.send("0220", row["life_cycle"], "P01", 700) == "00"
    assert alone.clear({name: value for name, value in row.items() if name != "card"}) == ["id_conflict"]
    assert (alone.resolve(f"{alone.keys[0]} --new").returncode, alone.books(), alone.listed()) == (0, (700, 0), [])


@pytest.mark.parametrize("meanwhile", ["expiry", "change of key"])
def test_a_dismissal_follows_its_card_to_its_account(alone, meanwhile):
    cluster, number = alone.cluster, new_card_number()
    row, line, key = unknown_cards_exception(alone, number)
    assert alone.resolve(f"{key} --dismiss").returncode == 0
    assert (expire_all(alone) if meanwhile == "expiry" else cluster.run("card change-key --card-key key")).returncode == 0
    cluster.run("archive --until-now")
    cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    if meanwhile == "expiry":
        assert clear(cluster, line)[0] == 1
    expect_dismissed_on_its_card(alone, row, line)


def link_from_python(ada, number, key):
    with connect(ada.cluster) as client:
        assert client.link_card(client.find_card(CardKey(ada.cluster.folder / key), number).card_id, new_id(), int(ada.account))


@pytest.mark.parametrize("linker", ["card link", "card import", "an edge", "Python", "Python with a new key"])
def test_a_cards_account_takes_its_dismissals_without_the_archive(alone, linker):
    cluster, number = alone.cluster, new_card_number()
    row, line, key = unknown_cards_exception(alone, number)
    assert (alone.resolve(f"{key} --dismiss").returncode, expire_all(alone).returncode) == (0, 0)
    if linker == "card link":
        cluster.run(f"card link --account {alone.account} --card-key key", input=number)
    elif linker == "card import":
        cluster.run(f"card import {write(cluster.folder / 'cards.csv', [{'card': number, 'account': alone.account}])} --card-key key")
    elif linker == "an edge":
        assert post(Curl(cluster.start_edge("--card-key key").http), "cards", {"number": number, "account": alone.account})["outcome"] == "ok"
    else:
        if linker != "Python":
            cluster.run("card change-key --card-key key")
        link_from_python(alone, number, "key")
    expect_dismissed_on_its_card(alone, row, line)


def test_a_row_that_was_dismissed_with_its_card_is_not_posted_from_a_longer_file_after_an_expiry(alone):
    cluster, number = alone.cluster, new_card_number()
    cluster.run("card new-key key")
    refund = shipment(alone.plain("/pending-refunds", 100), 100, card=number, type="refund")
    assert clear(cluster, f"{write(cluster.folder / 'day.csv', [refund])} --card-key key")[0] == 1
    [listed] = json.loads(cluster.run("exceptions --json").stdout)["exceptions"]
    assert (alone.resolve(f"{listed['key']} --dismiss").returncode, expire_all(alone).returncode) == (0, 0)
    link_from_python(alone, number, "key")
    sale = shipment(alone.plain("/holds", 50), 50, card=number)
    assert clear(cluster, f"{write(cluster.folder / 'day.csv', [refund, sale])} --card-key key")[0] == 1
    assert ([it["reason"] for it in alone.listed()], alone.books()) == (["id_conflict"], (50, 0))


def test_a_row_that_has_only_become_another_exception_is_not_called_applied(alone):
    cluster, number = alone.cluster, new_card_number()
    row, line, key = unknown_cards_exception(alone, number)
    cluster.run(f"card link --account {Holder(cluster, currency=840).account} --card-key key", input=number)
    assert clear(cluster, line)[0] == 1
    assert json.loads(cluster.run("exceptions --json").stdout)["open"] == 1
    assert (alone.resolve(f"{key} --purchase {row['life_cycle']} --step P01").returncode, clear(cluster, f"{line} --dry-run")[0]) == (1, 1)


def test_a_reversal_that_finds_nothing_under_its_own_id_is_resolved(archived):
    ada, purchase = Holder(archived, currency=None), life_cycle()
    assert send_row(ada.curl, ada.account, purchase, 100, **{"class": "reversal", "digest": ""}) == "no_currency"
    assert ada.curl.decide("PUT", ada.account, "/currency", {"currency": 978})["outcome"] == "ok"
    assert (ada.resolve(f"{ada.listed()[0]['key']} --purchase {purchase} --step P01").returncode, ada.listed()) == (0, [])


def test_a_row_that_differs_only_in_naming_another_currency_is_listed(ada):
    row = shipment(ada.plain("/holds", 700), 700)
    assert (ada.clear(row), ada.clear(row | {"currency": 840})) == (["matched"], ["id_conflict"])
    assert [it["key"] for it in ada.listed()] == ada.keys


def test_a_resolve_that_is_killed_at_any_moment_posts_once_when_it_is_run_again(alone):
    _, key = conflict(alone, life_cycle())
    for seconds in (0.01 * 1.5**power for power in range(12)):
        run = alone.cluster.start(f"resolve {key} --new")
        time.sleep(seconds)
        run.kill()
        is_open, (paid, _) = bool(alone.listed()), alone.books()
        assert paid == 350 or (is_open and paid == 100)
    assert (alone.resolve(f"{key} --new").returncode, alone.listed(), alone.books()) == (0, [], (350, 0))


def test_a_posting_that_the_archive_cannot_confirm_after_a_restore_closes_no_later_exception(tmp_path):
    forgets, copy = f"--set retry_window_millis=4000 {FORGETS}", tmp_path / "copy"
    with Cluster(tmp_path, crash_after=5000, options=forgets) as old:
        old.run(f"archive --to {copy} --until-now")
        archiver, ada = old.start(f"archive --to {copy}"), Holder(old)
        line = f"{write(tmp_path / 'day.csv', [ada.row(life_cycle(-DAY), 250)])} --archive {copy}"
        assert clear(old, line)[0] == 0
        old.run(f"archive --to {copy} --until-now")
        archiver.kill()
    # An epoch that the archive has not seen may have followed a loss.
    with Cluster(tmp_path, crash_after=5000, options=forgets) as old:
        Holder(old)
        old.run("backup --to backup")
    sizes = "--set=log_bytes=16MiB --set=account_memory=16MiB --set=id_memory=32MiB"
    old.run(f"restore --from backup --dir new --without-archive {sizes} {forgets}")
    with Cluster(tmp_path / "new", crash_after=5000, options=forgets, spares=1) as ada.cluster:
        ada.curl = Curl(ada.cluster.http)
        ada.cluster.run(f"archive --to {copy} --after-restore --until-now")
        ada.cluster.start(f"archive --to {copy}")
        eventually("the ledger to forget the row", lambda: clear(ada.cluster, line)[2]["exceptions"])
        [listed] = ada.listed(f"--archive {copy}")
        # Only the routers have forgotten the row, so its shard can tell that it has been applied.
        chosen = ada.resolve(f"{listed['key']} --new --archive {copy}")
        assert (listed["reason"], chosen.returncode, "no longer open" in chosen.stderr) == ("too_old", 1, True)
        assert (ada.listed(f"--archive {copy}"), clear(ada.cluster, line)[0], ada.books()) == ([], 0, (250, 0))


def test_an_exception_beside_an_unconfirmed_posting_stays_listed_after_a_second_such_restore(tmp_path):
    forgets, copy, folder = f"--set retry_window_millis=4000 {FORGETS}", tmp_path / "copy", tmp_path
    sizes = "--set=log_bytes=16MiB --set=account_memory=16MiB --set=id_memory=32MiB"
    for restores in range(3):
        layout = {"crash_after": 5000, "options": forgets} | ({"spares": 1} if restores else {})
        with Cluster(folder, **layout) as cluster:
            cluster.run(f"archive --to {copy} --until-now" + " --after-restore" * (restores > 0))
            archiver = cluster.start(f"archive --to {copy}")
            if restores == 0:
                line = f"{write(tmp_path / 'day.csv', [Holder(cluster).row(life_cycle(-DAY), 250)])} --archive {copy}"
                assert clear(cluster, line)[0] == 0
            elif restores == 1:
                eventually("the ledger to forget the row", lambda cluster=cluster, line=line: clear(cluster, line)[2]["exceptions"])
            cluster.run(f"archive --to {copy} --until-now")
            assert json.loads(cluster.run(f"exceptions --archive {copy} --json").stdout)["open"] == min(restores, 1)
            archiver.kill()
        if restores < 2:
            with Cluster(folder, **layout) as cluster:
                Holder(cluster)
                cluster.run("backup --to backup")
            cluster.run(f"restore --from backup --dir new --without-archive {sizes} {forgets}")
            folder /= "new"


def test_a_row_whose_cause_has_passed_is_posted_where_its_advice_meets_it(ada):
    purchase = life_cycle()
    assert ada.send("0100", purchase, "A01", 1_000) == "00"
    capture = ada.plain(f"/holds/{purchase}/captures", 600)
    assert (ada.send("0220", purchase, "P01", 700) != "00", ada.clear(ada.row(purchase, 700))) == (True, ["may_be_captured"])
    assert ada.cluster.request(f"reverse --account {ada.account} --id {capture}")["outcome"] == "ok"
    assert "its own ID" in ada.resolve(f"{ada.keys[0]} --purchase {purchase} --step P02").stderr
    assert (ada.resolve(f"{ada.keys[0]} --new").returncode, ada.send("0220", purchase, "P01", 700), ada.books()) == (0, "00", (700, 0))


@pytest.mark.parametrize("days, code, paid", [(1, 1, 0), (400, 0, 700)])
def test_a_row_from_a_fast_clock_waits_for_its_own_id_unless_no_clock_can_have_made_that(ada, days, code, paid):
    assert ada.clear(ada.row(life_cycle(days * DAY), 700)) == ["invalid"]
    assert (ada.resolve(f"{ada.keys[0]} --new").returncode, ada.books()) == (code, (paid, 0))


def test_a_reversal_whose_sale_has_expired_is_no_unconfirmed_refund(alone):
    purchase = life_cycle()
    assert alone.send("0200", purchase, "P01", 700) == "00"
    assert (expire_all(alone).returncode, alone.send("0420", purchase, "P01", 700)) == (0, "00")
    assert (alone.listed("--unconfirmed 0", "unconfirmed"), alone.books()) == ([], (0, 0))


def test_an_advice_that_was_posted_keeps_its_answer_although_it_is_dismissed_under_its_cards_old_id(alone):
    cluster, number = alone.cluster, new_card_number()
    cluster.run("card new-key key")
    edge, advice = cluster.start_edge("--card-key key"), message("0220", number, 1_000, f62=life_cycle() + "P01")
    line = Line(edge.iso8583)
    assert line.ask(advice)["39"] == "14"
    [listed] = json.loads(cluster.run("exceptions --json").stdout)["exceptions"]
    cluster.run("card change-key --card-key key")
    assert post(Curl(edge.http), "cards", {"number": number, "account": alone.account})["outcome"] == "ok"
    assert line.ask(advice | {"t": "0221"})["39"] == "00"
    told, again = (alone.resolve(f"{listed['key']} --dismiss") for _ in range(2))
    assert (told.returncode, f"account {alone.account}" in told.stderr, again.returncode) == (1, True, 0)
    assert (line.ask(advice | {"t": "0221"})["39"], alone.books()) == ("00", (1_000, 0))


def test_a_dismissed_advice_is_resolved_while_its_card_stays_unknown(alone):
    cluster, advice = alone.cluster, message("0220", new_card_number(), 1_000, f62=life_cycle() + "P01")
    cluster.run("card new-key key")
    line = Line(cluster.start_edge("--card-key key").iso8583)
    assert line.ask(advice)["39"] == "14"
    [listed] = json.loads(cluster.run("exceptions --json").stdout)["exceptions"]
    assert (alone.resolve(f"{listed['key']} --dismiss").returncode, expire_all(alone).returncode) == (0, 0)
    assert (line.ask(advice | {"t": "0221"})["39"], json.loads(cluster.run("exceptions --json").stdout)["open"]) == ("94", 0)


def test_the_list_has_no_number_that_a_double_would_round(alone):
    assert send_row(alone.curl, 2**53 + 1, life_cycle(), 700) == "no_account"
    [listed] = json.loads(alone.cluster.run("exceptions --json").stdout, parse_int=float)["exceptions"]
    assert int(listed["account"]) == 2**53 + 1
