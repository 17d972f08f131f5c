"""What a cardholder and the issuer's support see of a payment that has just been made."""

import json
import secrets
from uuid import UUID

import clockwork
import duckdb
import pytest
from processes import Cluster, eventually
from python_calls import connect

from clients import Curl, life_cycle, message, new_card_number, new_key

NAME = "Café 東京"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = "--shards 2 --archive --set card_key=card.key"
    with Cluster(tmp_path_factory.mktemp("history"), crash_after=5000, options=options) as cluster:
        yield cluster


@pytest.fixture
def account(curl):
    account = secrets.randbelow(10**9)
    curl.decide("PUT", account, body={"balance": 10_000, "currency": 978})
    return account


def link(curl, account):
    """A new card's number and ID."""
    number = new_card_number()
    return number, curl.call("POST", "/v1/cards", {"number": number, "account": account}, new_key()).body["card"]


def listed(curl, account, through="now"):
    return curl.call("GET", f"/v1/accounts/{account}/transactions?through={through}").body["transactions"]


def lookup(cluster, options):
    return eventually("the archive", lambda: cluster.run(f"lookup --archive archive {options}", check=False).stdout)


def test_a_list_through_an_answer_begins_with_its_payment(cluster, curl, account):
    for amount, through in enumerate(["{slot}", "{slot}.{place}", "now", str(2**42)], 1):
        answer = curl.decide("POST", account, "/authorizations", {"amount": amount})
        assert listed(curl, account, through.format(**answer))[0]["balance"] == answer["balance"]
    answer = curl.decide("POST", account, "/authorizations", {"amount": 50})
    assert json.loads(lookup(cluster, f"--account {account} --through {answer['slot']} --json"))["changes"][0]["amount"] == 50

    def page():
        try:
            return clockwork.Archive(cluster.folder / "archive").transactions(account, through=decision.position)
        except clockwork.ArchiveError as error:
            assert "has only reached" in str(error)

    with connect(cluster) as client:
        decision = client.authorize(account, clockwork.new_id(), 60)
    assert eventually("the archive", page).transactions[0].position == decision.position
    refusal = curl.call("GET", f"/v1/accounts/{account}/transactions?through=today")
    assert refusal.status == 400 and "through" in refusal.body["detail"]


def test_a_list_that_lacks_the_answer_is_refused(tmp_path):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        Curl(cluster.http).decide("PUT", 1, body={"balance": 100})
        cluster.run("archive --to archive --until-now")
        curl = Curl(cluster.start_edge("--archive archive").http)
        slot = curl.decide("POST", 1, "/authorizations", {"amount": 1})["slot"]
        assert len(curl.call("GET", "/v1/accounts/1/transactions").body["transactions"]) == 1
        assert curl.once("GET", f"/v1/accounts/1/transactions?through={slot}").status == 503
        refusal = cluster.run(f"lookup --archive archive --account 1 --through {slot}", check=False)
        assert (refusal.returncode != 0, refusal.stdout) == (True, "") and "has only reached" in refusal.stderr


def test_every_way_to_pay_by_card_names_the_card_and_the_merchant(cluster, curl, line, account):
    (number, card), (other_number, other) = link(curl, account), link(curl, account)
    reference = {"merchant_name": f" {NAME}\n{'é' * 100}"}
    curl.call("POST", f"/v1/cards/{card}/authorizations", {"amount": 1, "reference": reference}, new_key())
    event = {"step": "A01", "class": "request", "amount": 2, "currency": 978, "reference": {"merchant_name": NAME}}
    curl.call("POST", f"/v1/cards/{other}/purchases/{life_cycle()}/events", event)
    # The test's library writes a field in ASCII or not at all.
    assert line.ask(message("0200", other_number, 3, f43="CORNER SHOP              LONDON       GB"))["39"] == "00"
    with connect(cluster) as client:
        named, key = client.with_annotations(merchant_name=NAME), clockwork.CardKey(cluster.folder / "card.key")
        assert named.authorize_by_card(key, number, clockwork.new_id(), 4)
    rows = f"card,amount,currency,life_cycle,step,reference,merchant_name\n{number},5,978,{life_cycle()},P01,74001,{NAME}\n"
    (cluster.folder / "day.csv").write_text(rows, "utf-8")
    cluster.run("clear day.csv --archive archive")
    cluster.request(f"authorize --account {account} --amount 6 --merchant-name Café")

    expected = [
        (1, card, f"{NAME} {'é' * 53}"),
        (2, other, NAME),
        (3, other, "CORNER SHOP LONDON GB"),
        (4, card, NAME),
        (5, card, NAME),
        (6, None, "Café"),
    ]
    assert [(int(it["amount"]), it.get("card"), it.get("merchant_name")) for it in listed(curl, account)[-2::-1]] == expected
    cluster.run("archive --until-now")
    page = clockwork.Archive(cluster.folder / "archive").transactions(account)
    assert [(it.amount, it.card and it.card.hex(), it.merchant_name) for it in page.transactions[-2::-1]] == expected
    assert f"{NAME} card {other}" in lookup(cluster, f"--account {account}")
    query = f"""SELECT amount, lower(hex(card)), merchant_name FROM '{cluster.folder}/archive/changes/*/*.parquet'
        WHERE account = {account} AND kind <> 'open' ORDER BY amount"""
    assert eventually("the files", lambda: len(found := duckdb.connect().sql(query).fetchall()) == len(expected) and found) == expected


def test_support_finds_a_payment_by_its_id_alone(cluster, curl, account):
    key, payee = new_key(), curl.open(0)
    assert curl.call("GET", f"/v1/authorizations/{key}").status == 404
    curl.decide("POST", account, "/transfers", {"to": payee, "amount": 7}, key)
    [found] = curl.call("GET", f"/v1/authorizations/{key}").body["authorizations"]
    assert (found["account"], found["kind"], found["amount"]) == (str(account), "transfer", "7")

    # An ID counts only within its account.
    other = int(curl.open(100))
    curl.decide("POST", other, "/authorizations", {"amount": 8}, key)
    cluster.run("archive --until-now")
    both = curl.call("GET", f"/v1/authorizations/{key}").body["authorizations"]
    assert [(int(it["account"]), it["amount"]) for it in both] == [(account, "7"), (other, "8")]
    assert clockwork.Archive(cluster.folder / "archive").accounts_with(UUID(key)) == (account, other)
    assert [it for it in lookup(cluster, f"--id {key}").splitlines() if it.startswith("Account")] == [f"Account {account}", f"Account {other}"]
    assert cluster.run(f"lookup --archive archive --id {new_key()}", check=False).returncode == 1


def test_an_id_of_a_hundred_and_one_accounts_needs_its_account(cluster, curl):
    id = clockwork.new_id()
    with connect(cluster) as client:
        assert all(client.open(10**12 + number, id, 0) for number in range(101))
    cluster.run("archive --until-now")
    refusal = curl.call("GET", f"/v1/authorizations/{id}")
    assert refusal.status == 409 and "name the account" in refusal.body["detail"]
    assert curl.call("GET", f"/v1/accounts/{10**12}/authorizations/{id}").body["kind"] == "open"
