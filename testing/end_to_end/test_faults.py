"""Callers that do as the documents say, while edges and replicas die under them."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import PASSING_CODES, PASSING_STATUSES, Curl, Line, balances, message, new_key
from processes import Cluster, eventually, wait_until_stopped

OPENING = 10**9


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, crash_after=300) as cluster:
        yield cluster


def over_http(edge, card, payment):
    """The position and the balance of an approval, or nothing if it has to be retried."""
    answer = Curl(edge.http).once("POST", f"/v1/accounts/{card}/authorizations", {"amount": 1}, payment)
    if answer.status not in (0, *PASSING_STATUSES):
        assert answer.body["outcome"] == "ok", answer
        return int(answer.body["slot"]), int(answer.body["place"]), int(answer.body["balance"])


def over_iso8583(edge, _, payment):
    try:
        line = Line(edge.iso8583)
        line.send(payment)
        payment["t"] = "0201"
        response = line.receive()
    except ConnectionError:
        return None
    if response["39"] not in PASSING_CODES:
        assert response["39"] == "00", response
        return int(response["63"][:20]), int(response["63"][20:]), balances(response)["02"]


def test_every_payment_applies_once_across_a_killed_edge_and_a_killed_replica(cluster):
    card, approved, is_over = Curl(cluster.http).open(OPENING), [], threading.Event()
    doomed, spare = cluster.start_edge("--number 0"), cluster.start_edge("--number 0")

    def pay_until_over(send, new_payment):
        while not is_over.is_set():
            payment = new_payment()
            answer = send(doomed, card, payment) or eventually("an approval", lambda: send(spare, card, payment))
            approved.append((answer, send, payment))

    def let_payments_pass():
        before = len(approved)
        eventually("more payments", lambda: len(approved) > before + 60 or any(payer.done() for payer in payers))

    with ThreadPoolExecutor(8) as pool:
        ways = [(over_http, new_key), (over_iso8583, lambda: message("0200", card, 1))]
        payers = [pool.submit(pay_until_over, *way) for way in ways * 4]
        try:
            let_payments_pass()
            doomed.kill()
            let_payments_pass()
            nodes = cluster.nodes_once_serving()
            os.kill(nodes[0]["pid"], signal.SIGKILL)
            let_payments_pass()
        finally:
            is_over.set()
    for payer in payers:
        payer.result()

    in_order = [balance for _, _, balance in sorted(answer for answer, _, _ in approved)]
    assert in_order == list(range(OPENING - 1, OPENING - 1 - len(approved), -1))
    for answer, send, payment in approved[:: len(approved) // 40]:
        assert eventually("a repeat", lambda: send(cluster, card, payment)) == answer
    assert Curl(cluster.http).balance(card) == OPENING - len(approved)


def test_what_may_have_landed_is_unknown_and_what_cannot_have_is_refused(tmp_path):
    with Cluster(tmp_path, crash_after=30_000, options="--shards 2") as cluster:
        edge = cluster.start_edge("--number 0")
        curl, line = Curl(edge.http), Line(edge.iso8583)
        pids, codes = [node["pid"] for node in cluster.nodes()], []

        # The edge's home takes the requests, and no shard can commit them without its other replica.
        for shard, second_replica in enumerate(pids[len(pids) // 2 :]):
            cards = iter(lambda: curl.open(100), None)
            card, key = next(it for it in cards if int(curl.decide("GET", it)["place"]) >> 32 == shard), new_key()
            path, payment = f"/v1/accounts/{card}/authorizations", message("0100", card, 10)
            os.kill(second_replica, signal.SIGSTOP)
            wait_until_stopped(second_replica)
            line.send(payment)
            answer = curl.once("POST", path, {"amount": 1}, key)
            assert (answer.status, answer.body["class"]) == (504, "unknown")
            codes.append(line.receive()["39"])
            os.kill(second_replica, signal.SIGCONT)
            assert (curl.call("POST", path, {"amount": 1}, key).body["outcome"], line.ask(payment)["39"]) == ("ok", "00")
            assert curl.balance(card) == 89
        # One shard is first asked whether the ledger has a card key, and no card's payment is sent without its answer.
        assert sorted(codes) == ["68", "91"]

        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        cluster.dev.wait_for("(?s)s0 has ended.*s0 has ended")
        # The first call may leave before the edge has noticed.
        answer = eventually("a refusal", lambda: (it := curl.once("POST", path, {"amount": 1}, new_key())).status != 504 and it)
        line.send(message("0100", card, 10))
        assert (answer.status, answer.body["class"], line.receive()["39"]) == (503, "refused", "91")
