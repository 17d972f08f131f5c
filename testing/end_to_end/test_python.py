"""The Python package, on a cluster in which nothing breaks."""

import asyncio
import os
import pickle
import re
import subprocess
import sys
import uuid
from datetime import timedelta
from decimal import Decimal

import pytest
from clockwork import (
    AsyncClient,
    Client,
    ConnectError,
    Endpoints,
    Options,
    Outcome,
    Refused,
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


def test_each_payment_of_a_batch_has_its_own_result_and_a_mistake_sends_none(cluster, client, card):
    used = new_id()
    client.credit(card, used, 5)
    payments = [(card, new_id(), 450), (card, new_id(), 20_000), (card, used, 7), (card ^ 2**50, new_id(), 1)]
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
        (ValueError, "^to must be from 0", lambda: client.transfer(card, id, 1, to=-1)),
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
