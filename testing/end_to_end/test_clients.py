"""One suite for the Python and the Java client. Each has clusters of its own."""

import os
import secrets
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from uuid import UUID

import pytest
from clockwork import (
    Applied,
    Card,
    CardKey,
    Hold,
    Outcome,
    Posting,
    Refused,
    Statement,
    Unknown,
    new_id,
)
from java_calls import REMOTE, Jvm, compile_java
from processes import Cluster, eventually
from python_calls import connect, open_card
from test_python import DAY, gist
from test_python_faults import OPENING, replies_held_up


class Python:
    connect, card_key = staticmethod(connect), CardKey


@pytest.fixture(scope="module", params=["python", "java"])
def language(request, tmp_path_factory):
    if request.param == "python":
        yield Python
    else:
        with Jvm(compile_java(tmp_path_factory.mktemp("classes"), REMOTE)) as jvm:
            yield jvm


@pytest.fixture(scope="module")
def cluster(language, tmp_path_factory):
    """It waits for a paused replica, rather than going on without it."""
    with Cluster(tmp_path_factory.mktemp("clients"), crash_after=30_000, options="--set card_key=card.key") as cluster:
        yield cluster


@pytest.fixture
def client(language, cluster):
    with language.connect(cluster) as client:
        yield client


@pytest.fixture
def card(client):
    return open_card(client, 10_000)


def refusal_of(call, *arguments):
    with pytest.raises(Refused) as raised:
        call(*arguments)
    return raised.value.outcome


def change_card(language, client, method, key, number, *rest):
    """Java takes the key and the number, and Python the ID that they lead to."""
    named = [client.find_card(key, number).card_id] if language is Python else [key, number]
    return getattr(client, method)(*named, new_id(), *rest)


def test_a_retry_gets_an_equal_decision_and_a_decline_is_false(client, card):
    payment = new_id()
    approval, decline = client.authorize(card, payment, 450), client.authorize(card, new_id(), 9_551)
    assert approval and gist(approval) == ("ok", 9_550, None)
    assert not decline and decline.outcome is Outcome.INSUFFICIENT_FUNDS
    assert approval.position < decline.position
    assert client.authorize(card, payment, 450) == approval
    assert client.reverse(card, payment).balance == 10_000
    assert client.credit(card, new_id(), 5).balance == client.balance(card).balance == 10_005
    assert gist(client.authorize_up_to(card, new_id(), 20_000)) == ("ok", 0, 10_005)


def test_an_id_is_an_idempotency_key(client, card, curl):
    payment = new_id()
    decision = client.authorize(card, payment, 450)
    again = curl.call("POST", f"/v1/accounts/{card}/authorizations", {"amount": 450}, str(payment)).body
    assert (int(again["slot"]), int(again["place"])) == decision.position


def test_a_hold_is_increased_captured_released_and_closed(client, card):
    hold = new_id()
    assert gist(client.place_hold(card, hold, 6_000, DAY)) == ("ok", 4_000, 6_000)
    assert gist(client.increase_hold(card, new_id(), 500, hold=hold)) == ("ok", 3_500, 500)
    assert gist(client.capture(card, new_id(), 1_000, hold=hold)) == ("ok", 3_500, 1_000)
    assert gist(client.release(card, new_id(), 200, hold=hold)) == ("ok", 3_700, 200)
    assert client.capture(card, new_id(), 5_301, hold=hold).outcome is Outcome.EXCEEDS_HOLD

    placed = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=hold.int >> 80)
    assert client.read_statement(card).statement.holds == (Hold(hold, 5_300, 1_000, placed + DAY),)
    summary = client.read_summary(card).statement
    assert (summary.available, summary.posted, summary.open_holds, summary.holds) == (3_700, 9_000, 1, ())

    assert gist(client.close_hold(card, new_id(), hold=hold)) == ("ok", 9_000, 5_300)
    assert client.place_hold(card, new_id(), 9_001, DAY).outcome is Outcome.INSUFFICIENT_FUNDS
    assert gist(client.place_hold_up_to(card, new_id(), 9_001, 49 * DAY)) == ("ok", 0, 9_000)


def test_controls_are_set_shown_and_removed(client, card):
    far_from_now = timedelta(hours=(datetime.now(UTC).hour + 12) % 24)
    assert client.set_limit(card, new_id(), -500)
    assert client.set_payment_cap(card, new_id(), 300)
    assert client.set_daily_cap(card, new_id(), 400, day_starts=far_from_now)
    outcomes = [str(client.authorize(card, new_id(), amount).outcome) for amount in (301, 250, 151)]
    assert outcomes == ["over_payment_cap", "ok", "over_daily_cap"]
    assert client.freeze(card, new_id())
    assert client.read_summary(card).statement == Statement(
        9_750, 9_750, -500, 300, 400, 250, far_from_now, True, 0, (), 0, 0, None, False
    )

    assert client.unfreeze(card, new_id())
    assert client.set_payment_cap(card, new_id(), None) and client.set_daily_cap(card, new_id(), None)
    assert gist(client.authorize(card, new_id(), 10_250)) == ("ok", -500, None)


def test_a_tip_becomes_arrears_which_a_cleared_refund_repays(client, card):
    hold, refund, euros = new_id(), new_id(), client.with_annotations(currency=978, merchant="CAFE")
    assert client.set_currency(card, new_id(), 978)
    assert client.with_annotations(currency=840).verify(card, new_id()).outcome is Outcome.WRONG_CURRENCY
    assert euros.force_hold(card, hold, 10_500, DAY).posting == Posting(from_hold=0, to_arrears=500)
    assert gist(euros.reduce_hold(card, new_id(), 9_000, hold=hold)) == ("ok", 1_000, 1_500)
    assert euros.post_part(card, new_id(), 4_000, hold=hold).posting == (4_000, 0)
    assert euros.post(card, new_id(), 6_300, hold=hold).posting == (5_000, 300)
    assert euros.authorize_refund(card, refund, 800, DAY)
    statement = client.read_summary(card).statement
    assert (statement.posted, statement.arrears, statement.pending_refunds, statement.currency) == (-300, 300, 800, 978)
    assert euros.verify(card, new_id()).outcome is Outcome.IN_ARREARS
    assert euros.post_refund(card, new_id(), 800, pending=refund).balance == 500
    assert client.authorize(card, payment := new_id(), 400)
    assert gist(client.reverse_part(card, payment, leaving=100)) == ("ok", 400, 300)
    assert client.close_account(card, new_id())
    assert client.authorize(card, new_id(), 1).outcome is Outcome.ACCOUNT_CLOSED


def test_extreme_values_survive_and_a_profile_is_not_taken_for_an_amount(client):
    card = 2**64 - 1
    assert client.open(card, new_id(), 2**63 - 1, limit=-(2**63), profile=b"8 bytes!").balance == 2**63 - 1
    assert client.read_profile(card).profile == b"8 bytes!"
    assert client.write_profile(card, new_id(), bytearray(8))
    read = client.read_profile(card)
    assert (read.profile, read.amount) == (bytes(8), None)
    assert client.read_profile(card - 1).profile is None


def test_a_transfer_is_returned_until_its_payee_exists(client, card):
    payee, transfer = secrets.randbits(64), new_id()
    assert gist(client.transfer(card, new_id(), 300, to=payee)) == ("unknown_payee", 10_000, None)
    assert client.open(payee, new_id(), 0)
    assert client.transfer(card, transfer, 300, to=payee) == client.transfer(card, transfer, 300, to=payee)
    assert [client.balance(account).balance for account in (card, payee)] == [9_700, 300]
    with pytest.raises(ValueError, match="is the payer"):
        client.transfer(card, new_id(), 1, to=card)


def test_the_events_of_a_purchase_count_once(cluster, client, card):
    purchase, euros = new_id(), client.with_annotations(currency=978, merchant="AIRLINE", category=4511)
    assert client.set_currency(card, new_id(), 978)
    asked = euros.event(card, purchase, "A01", "request", 12_000, partial=True)
    assert (asked.amount, asked.applied) == (10_000, Applied(0, 10_000, 0))
    assert euros.event(card, purchase, "A01", "request", 12_000, partial=True) == asked
    shipped = euros.event(card, purchase, "P01", "row", 2_000, fee=30, keep_hold=True, digest="74000")
    assert (shipped.applied.posted_change, client.read_summary(card).statement.open_holds) == (-2_000, 1)
    assert euros.event(card, purchase, "P02", "advice", 1_000).balance == 7_000
    assert euros.event(card, new_id(), "P01", "row", 500, refund=True, digest="74001").balance == 7_500
    assert [it["fee"] for it in cluster.changes() if it["id"] == purchase.hex and it["class"] == "row"] == [30]


def test_annotations_reach_the_feed(cluster, client, card):
    payment = new_id()
    assert client.set_currency(card, new_id(), 978)
    described = client.with_annotations(currency=978, retrieval_number="R-1", merchant="CAFE", merchant_name="Café  東京 ", category=5812)
    assert described.authorize(card, payment, 1)
    [change] = [it for it in cluster.changes() if it["id"] == payment.hex]
    assert [change[it] for it in ("currency", "retrieval_number", "merchant", "merchant_name", "category")] == [978, "R-1", "CAFE", "Café 東京", 5812]


def test_a_card_pays_until_it_is_blocked_and_another_key_is_refused(language, cluster, client, card):
    key, number, payment = language.card_key(cluster.folder / "card.key"), "4000000000000002", new_id()
    assert client.find_card(key, number).outcome is Outcome.UNKNOWN_CARD
    assert refusal_of(client.authorize_by_card, key, number, payment, 450) is Outcome.UNKNOWN_CARD
    assert change_card(language, client, "link_card", key, number, card)
    assert int(cluster.request("card show", input=number)["account"]) == card
    approval = client.authorize_by_card(key, number, payment, 450)
    assert (gist(approval), approval.card) == (("ok", 9_550, None), Card(card, False))
    card_id = CardKey(cluster.folder / "card.key").card_id(number).hex()
    assert [it["card"] for it in cluster.changes() if it["id"] == payment.hex] == [card_id]

    assert change_card(language, client, "block_card", key, number)
    assert client.find_card(key, number).card == Card(card, True)
    assert client.authorize_by_card(key, number, payment, 450) == approval
    decline = client.place_hold_by_card(key, number, new_id(), 50, DAY)
    assert (decline.outcome, decline.card) == (Outcome.CARD_BLOCKED, Card(card, True))
    assert client.with_annotations(card_blocked=True).verify(card, new_id()).outcome is Outcome.CARD_BLOCKED
    assert change_card(language, client, "unblock_card", key, number)
    assert gist(client.place_hold_by_card(key, number, new_id(), 50, DAY)) == ("ok", 9_500, 50)

    (cluster.folder / "other.key").write_text(secrets.token_hex(32))
    other = language.card_key(cluster.folder / "other.key")
    assert refusal_of(client.authorize_by_card, other, number, new_id(), 1) is Outcome.WRONG_CARD_KEY
    assert refusal_of(change_card, language, client, "link_card", other, number, card) is Outcome.WRONG_CARD_KEY

    cluster.run("card change-key")
    current, newer = language.card_key(cluster.folder / "card.key"), "4000000000000010"
    assert change_card(language, client, "link_card", current, newer, card)
    assert [client.authorize_by_card(*it, new_id(), 100).balance for it in [(key, number), (current, number), (current, newer)]] == [9_400, 9_300, 9_200]
    assert refusal_of(client.find_card, key, newer) is Outcome.WRONG_CARD_KEY


def test_a_refused_call_has_no_effect(language, cluster, client, card):
    payment = new_id()
    assert client.authorize(card, payment, 1)
    assert refusal_of(client.authorize, card, payment, 2) is Outcome.ID_CONFLICT
    with language.connect(cluster, "gateway") as gateway:
        assert refusal_of(gateway.credit, card, new_id(), 1) is Outcome.FORBIDDEN
    with pytest.raises(RuntimeError, match="closed"):
        gateway.authorize(card, new_id(), 1)
    assert client.balance(card).balance == 9_999


def test_a_wrong_argument_is_named_and_nothing_is_sent(language, cluster, client, card):
    key, euros = language.card_key(cluster.folder / "card.key"), client.with_annotations(currency=978)
    from_the_future = UUID(int=2**128 - 1)
    for named, call in [
        ("amount", lambda: client.authorize(card, new_id(), 0)),
        ("amount", lambda: client.credit(card, new_id(), -1)),
        ("must begin with the time", lambda: client.authorize(card, from_the_future, 1)),
        ("lifetime", lambda: client.place_hold(card, new_id(), 1, 50 * DAY)),
        ("below", lambda: client.open(card + 1, new_id(), 0, limit=1, profile=b"")),
        ("profile", lambda: client.write_profile(card, new_id(), bytes(4_097))),
        ("cap", lambda: client.set_payment_cap(card, new_id(), -1)),
        ("whole seconds", lambda: client.set_daily_cap(card, new_id(), 1, day_starts=DAY)),
        ("currency", lambda: client.with_annotations(currency=1_000)),
        ("merchant", lambda: client.with_annotations(merchant="CAFÉ")),
        ("timeout", lambda: client.with_timeout(0)),
        ("currency", lambda: client.event(card, new_id(), "A01", "request", 1)),
        ("step", lambda: euros.event(card, new_id(), "A01", "row", 1)),
        ("digits", lambda: client.authorize_by_card(key, "4000 0000", new_id(), 1)),
    ]:
        with pytest.raises(ValueError, match=named):
            call()
    assert client.balance(card).balance == 10_000


def test_a_request_with_no_answer_is_in_doubt_and_its_retry_applies_once(cluster, client, card):
    payment = new_id()
    with replies_held_up(cluster), pytest.raises(Unknown, match=payment.hex) as raised:
        client.with_timeout(2).authorize(card, payment, 1)
    assert raised.value.id == payment
    assert client.authorize(card, payment, 1).balance == client.balance(card).balance == 9_999


def test_every_payment_applies_once_through_a_failover(language, tmp_path):
    approved, is_over = {}, threading.Event()

    def pay():
        while not is_over.is_set():
            payment = new_id()
            approved[payment] = client.authorize(card, payment, 1)

    def let_payments_pass():
        before = len(approved)
        eventually("more payments", lambda: len(approved) > before + 300 or any(payer.done() for payer in payers))

    with Cluster(tmp_path, crash_after=5000) as cluster, language.connect(cluster) as client:
        card = open_card(client, OPENING)
        with ThreadPoolExecutor(16) as pool:
            payers = [pool.submit(pay) for _ in range(16)]
            try:
                let_payments_pass()
                nodes = cluster.nodes_once_serving()
                home = client.balance(card).node
                os.kill(nodes[home]["pid"], signal.SIGKILL)
                let_payments_pass()
            finally:
                is_over.set()
        for payer in payers:
            payer.result()

        in_order = sorted(approved.values(), key=lambda decision: decision.position)
        assert [decision.balance for decision in in_order] == list(range(OPENING - 1, OPENING - 1 - len(approved), -1))
        assert in_order[-1].node != home
        for payment, decision in list(approved.items())[:: len(approved) // 40]:
            assert client.authorize(card, payment, 1) == decision
        assert client.balance(card).balance == OPENING - len(approved)
