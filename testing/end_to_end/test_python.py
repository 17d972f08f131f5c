"""The Python package, on a cluster in which nothing breaks."""

import asyncio
import os
import pickle
import re
import subprocess
import sys
import uuid
from datetime import UTC, datetime, timedelta
from decimal import Decimal

import pytest
from clockwork import (
    AsyncClient,
    Client,
    ConnectError,
    Endpoints,
    Hold,
    Options,
    Outcome,
    Posting,
    Refused,
    Statement,
    new_id,
)
from documents import blocks, run
from processes import TIMEOUT, ROOT, Cluster
from python_calls import card, client, connect, endpoints_of

DAY = timedelta(days=1)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Not the shared one, whose extreme accounts and size of profiles other tests may have chosen."""
    with Cluster(tmp_path_factory.mktemp("python"), crash_after=5000) as cluster:
        yield cluster


def gist(decision):
    return str(decision.outcome), decision.balance, decision.amount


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


def test_each_payment_of_a_batch_has_its_own_result_and_a_mistake_sends_none(cluster, client, card):
    used = new_id()
    client.credit(card, used, 5)
    payments = [(card, new_id(), 450), (card, new_id(), 20_000), (card, used, 7), (card + 2**50, new_id(), 1)]
    for wrong in [(card, new_id(), 0)], [(card, new_id(), 1) for _ in range(997)]:
        with pytest.raises(ValueError, match="nothing was sent"):
            client.authorize_many(payments + wrong)
    assert client.balance(card).balance == 10_005
    results = client.authorize_many(payments)
    assert list(map(bool, results)) == [it.ok for it in results] == [True, False, False, False]
    assert (results[0].balance, results[2].error.outcome) == (9_555, Outcome.ID_CONFLICT)
    assert results[3].outcome is Outcome.UNKNOWN_ACCOUNT

    async def again():
        async with await AsyncClient.connect(endpoints_of(cluster), Options(timeout=TIMEOUT)) as other:
            cancelled = asyncio.create_task(other.authorize_many((card, new_id(), 1) for _ in range(1_000)))
            await asyncio.sleep(0)
            cancelled.cancel()
            return await other.authorize_many(payments[:2]), await other.authorize_many([])

    assert asyncio.run(again()) == (results[:2], [])
    assert client.balance(card).balance == 8_555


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


def test_a_transfer_is_returned_until_its_payee_exists(client, card):
    payee, transfer = card + 10**17, new_id()
    assert gist(client.transfer(card, new_id(), 300, to=payee)) == ("unknown_payee", 10_000, None)
    assert client.open(payee, new_id(), 0)
    assert client.transfer(card, transfer, 300, to=payee) == client.transfer(card, transfer, 300, to=payee)
    assert [client.balance(account).balance for account in (card, payee)] == [9_700, 300]
    for wrong in (card, -1):
        with pytest.raises(ValueError, match="^`?to"):
            client.transfer(card, new_id(), 1, to=wrong)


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


def test_a_refusal_is_raised_with_its_outcome(cluster, client, card):
    payment = new_id()
    client.authorize(card, payment, 1)
    with pytest.raises(Refused, match="authorize was refused as id_conflict") as raised:
        client.authorize(card, payment, 2)
    copy = pickle.loads(pickle.dumps(raised.value))
    assert (copy.outcome, copy.id) == (Outcome.ID_CONFLICT, payment)
    with connect(cluster, "gateway") as gateway, pytest.raises(Refused, match="forbidden.*issuer"):
        gateway.credit(card, new_id(), 1)


def test_the_outcomes_are_the_documented_ones_and_a_newer_one_is_kept():
    documented = re.findall(r"(?m)^\| (\d+) \| `(\w+)` \|", (ROOT / "docs/gateways/gateways.md").read_text())
    assert [(str(outcome.value), str(outcome)) for outcome in Outcome] == documented
    assert str(Outcome(63)) == "outcome_63" and Outcome(63) is Outcome(63)


def test_a_bad_argument_is_named_and_changes_nothing(client, card):
    id, random_id = new_id(), uuid.UUID("f47ac10b-58cc-4372-a567-0e02b2c3d479")
    for error, text, call in [
        (TypeError, "amount must be an int of minor units.*not float", lambda: client.authorize(card, id, 4.5)),
        (TypeError, "amount .* not Decimal", lambda: client.authorize(card, id, Decimal(4))),
        (TypeError, "amount .* not bool", lambda: client.authorize(card, id, True)),
        (ValueError, "amount must be from 1 to", lambda: client.authorize(card, id, 0)),
        (ValueError, "amount must be from 1 to", lambda: client.credit(card, id, 2**63)),
        (TypeError, "account must be an int, not str$", lambda: client.balance(str(card))),
        (ValueError, r"account must be from 0 to 2\*\*64 - 1$", lambda: client.balance(2**64)),
        (TypeError, "id must be a UUID.*not NoneType", lambda: client.authorize(card, None, 1)),
        (ValueError, "id must begin with the time", lambda: client.authorize(card, random_id, 1)),
        (TypeError, "hold must be a UUID.*not str", lambda: client.capture(card, id, 1, hold=str(id))),
        (TypeError, "lifetime must be a timedelta", lambda: client.place_hold(card, id, 1, 60)),
        (ValueError, "lifetime must be from", lambda: client.place_hold(card, id, 1, 50 * DAY)),
        (ValueError, "cap must be from 0", lambda: client.set_payment_cap(card, id, -1)),
        (ValueError, "day_starts must be", lambda: client.set_daily_cap(card, id, 1, day_starts=-DAY / 2)),
        (ValueError, "below limit", lambda: client.open(card, id, 0, limit=500)),
        (ValueError, "merchant must be at most 15", lambda: client.with_annotations(merchant="CAFÉ")),
        (TypeError, "currency must be its number", lambda: client.with_annotations(currency="EUR")),
        (TypeError, "card must be the bytes", lambda: client.read_card(4242424242424242)),
        (TypeError, "profile must be bytes", lambda: client.write_profile(card, id, 8)),
        (ValueError, "at most 4096 bytes", lambda: client.write_profile(card, id, bytes(4097))),
        (ValueError, "timeout must be from", lambda: client.with_timeout(float("nan"))),
        (ValueError, "max_outstanding must be from 1", lambda: Options(max_outstanding=0)),
        (TypeError, "one list for each replica", lambda: Endpoints(["a:1", "b:1"], ".")),
        (ValueError, "lists of one length", lambda: Endpoints([["a:1"], []], ".")),
        (TypeError, "from_cluster_file", lambda: Client.connect("cluster.toml")),
    ]:
        with pytest.raises(error, match=text):
            call()
    assert gist(client.authorize(card, id, 1)) == ("ok", 9_999, None)


def test_a_failure_to_connect_says_what_is_wrong(cluster):
    with pytest.raises(ConnectError, match="missing.toml"):
        Endpoints.from_cluster_file(cluster.folder / "missing.toml")
    with pytest.raises(ConnectError, match="nobody.pem"):
        connect(cluster, "nobody")
    with pytest.raises(ConnectError, match="r0s0"):
        asyncio.run(AsyncClient.connect(endpoints_of(cluster, "operator")))


def test_a_client_in_the_wrong_place_raises_instead_of_hanging(cluster, client, card):
    if (child := os.fork()) == 0:
        try:
            client.balance(card)
        finally:
            os._exit(0 if "fork" in str(sys.exception()) else 1)
    assert os.waitpid(child, 0)[1] == 0

    of_another_loop = asyncio.run(AsyncClient.connect(endpoints_of(cluster)))
    with pytest.raises(RuntimeError, match="event loop"):
        asyncio.run(of_another_loop.balance(card))

    with connect(cluster) as closed:
        peer = closed.with_timeout(1)
    with pytest.raises(RuntimeError, match="closed"):
        peer.balance(card)


def test_the_guide_shows_what_happens_and_type_checks(cluster, tmp_path):
    cluster.run("certificate issue frankfurt-17")
    script = blocks("gateways/python.md", "python")
    here = {"ledger/": "", "/etc/clockwork/": ""}
    here |= {'[["ledger-a:7401"], ["ledger-b:7401"]]': str(endpoints_of(cluster).addresses)}
    here |= {"connect(endpoints)": f"connect(endpoints, clockwork.Options(timeout={TIMEOUT}))"}
    for written, meant in here.items():
        script = script.replace(written, meant)
    output = run(cluster, sys.executable, "-W", "error", "-c", script)
    assert output.splitlines() == re.findall(r"(?m)^ *print.*  # (.*)$", script)
    run_mypy(tmp_path, "mypy", "--strict", "-c", script)


def test_the_package_type_checks_and_its_stubs_match_the_native_module(tmp_path):
    run_mypy(tmp_path, "mypy", "--strict", "--package", "clockwork")
    run_mypy(tmp_path, "mypy.stubtest", "clockwork._native")


def run_mypy(folder, *words):
    environment = {**os.environ, "MYPY_CACHE_DIR": str(folder.parent / "mypy")}
    ran = subprocess.run([sys.executable, "-m", *words], cwd=folder, env=environment, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr


def test_routers_are_found_in_the_cluster_file_or_given_by_hand(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 2 --routers 2") as cluster:
        from_file = Endpoints.from_cluster_file(cluster.folder / "cluster.toml")
        by_hand = Endpoints([], from_file.certificates, routers=from_file.routers)
        for endpoints in from_file, by_hand:
            with Client.connect(endpoints, Options(timeout=TIMEOUT)) as client:
                decision = client.balance(1)
                assert decision.outcome == Outcome.UNKNOWN_ACCOUNT and decision.node in (1024, 1025)


def test_a_batch_is_sent_whole_although_the_client_is_closed_meanwhile(cluster, client, card):
    closing = connect(cluster)

    class ClosesWhenSent(uuid.UUID):
        def __getattribute__(self, name):
            if name == "int" and sys._getframe(1).f_code.co_name == "_send":
                closing.close()
            return super().__getattribute__(name)

    ids = new_id(), ClosesWhenSent(int=new_id().int), new_id()
    assert all(closing.authorize_many([(card, id, 1) for id in ids]))
    with pytest.raises(RuntimeError, match="closed"):
        closing.authorize_many([(card, new_id(), 1)])
    assert client.balance(card).balance == 9_997
