"""A card network that repeats every message until it is answered, while edges and replicas die under it."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import PASSING_CODES, Curl, Line, about, leaving, message, new_card_number
from processes import Cluster, eventually

OPENING, REFUND = 1_000_000, {"f3": "200000"}
# An edge with this role cannot use the archive.
GATEWAY = "--identity certificates/holders/gateway.pem"


def purchases(card):
    """Each is the messages of one purchase with the codes that they must get, and what it costs in the end."""
    stay = message("0100", card, 300)
    yield [(stay, "00"), (about("0100", stay, 200, "A02"), "00"), (about("0420", stay, 500, "A03", f95=leaving(400)), "00"),
           (about("0220", stay, 450), "00")], 450
    lost = message("0100", card, 70)
    yield [(lost, "00"), (lost | {"t": "0120", "39": "00"}, "00"), (about("0220", lost, 60), "00")], 60
    car = message("0200", card, 2 * OPENING)
    advice = car | {"t": "0220", "39": "00"}
    yield [(car, "51"), (advice, "00"), (message("0100", card, 0), "51"), (about("0420", advice), "00")], 0
    cash = message("0200", card, 90)
    yield [(cash, "00"), (cash | {"t": "0220"}, "00"), (about("0420", cash, f95=leaving(20)), "00")], 20
    refund = message("0100", card, 9, **REFUND)
    yield [(refund, "00"), (about("0220", refund), "00"), (message("0100", card, 0), "85")], -9


def through(edge, request):
    try:
        line = Line(edge.iso8583)
        line.send(request)
        response = line.receive()
    except ConnectionError:
        return None
    return response["39"] not in PASSING_CODES and response


def open_with_card(cluster, account):
    cluster.request(f"open --account {account} --balance {OPENING} --currency 978")
    cluster.request(f"card link --card-key card.key --account {account}", input=(card := new_card_number()))
    return card


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, crash_after=300, options="--shards 2") as cluster:
        cluster.run("card new-key card.key")
        yield cluster


def test_every_step_of_a_purchase_applies_once_across_killed_edges_and_replicas(cluster):
    cards, answered, is_over = [open_with_card(cluster, account) for account in range(6)], [], threading.Event()
    edges = [cluster.start_edge(f"--card-key card.key --number {number}") for number in range(3)]

    def ask(request):
        return eventually("a response", lambda: next(filter(None, (through(edge, request) for edge in edges)), None))

    def shop(card):
        spent = 0
        while not is_over.is_set():
            for steps, cost in purchases(card):
                for request, code in steps:
                    assert (response := ask(request))["39"] == code, (request, response)
                    answered.append((request, response))
                spent += cost
        return spent

    def let_messages_pass():
        before = len(answered)
        eventually("more messages", lambda: len(answered) > before + 150 or any(each.done() for each in shoppers))

    nodes = {node["name"]: node["pid"] for node in cluster.nodes_once_serving()}
    with ThreadPoolExecutor(len(cards)) as pool:
        shoppers = [pool.submit(shop, card) for card in cards]
        try:
            for pid in edges[0].process.pid, nodes["r0s0"], edges[1].process.pid, nodes["r1s1"]:
                let_messages_pass()
                os.kill(pid, signal.SIGKILL)
            let_messages_pass()
        finally:
            is_over.set()
    balances = [OPENING - shopper.result() for shopper in shoppers]

    for request, response in answered[-300::3]:
        assert ask(request) == response
    for account, balance in enumerate(balances):
        statement = Curl(edges[2].http).decide("GET", account)["statement"]
        shown = [int(statement[name]) for name in ("available", "posted", "arrears", "pending_refunds", "open_holds")]
        assert shown == [balance, balance, 0, 0, 0]


def test_a_purchases_messages_get_their_first_answers_after_the_ledger_has_forgotten_them(tmp_path):
    forgetful = "--set retry_window_millis=4000 --set enforce_retry_window=true"
    with Cluster(tmp_path, crash_after=5000, options=f"--archive {forgetful}") as cluster:
        cluster.run("card new-key card.key")
        card = open_with_card(cluster, 1)
        line, forgetting = (Line(cluster.start_edge(f"--card-key card.key {more}").iso8583) for more in ("", GATEWAY))
        answered, spent = [], 0
        for steps, cost in purchases(card):
            answered += [(request, line.ask(request)) for request, _ in steps]
            assert [response["39"] for _, response in answered[-len(steps) :]] == [code for _, code in steps]
            spent += cost
        # A network stores its advices while it cannot reach us, and forwards them later.
        stand_in = message("0120", card, 40)
        stored = [stand_in, about("0220", stand_in, 45), message("0220", card, 5)]
        probe = message("0100", card, 0, offset_seconds=1)
        eventually("the IDs to be forgotten", lambda: forgetting.ask(probe).get("44") == "too_old")

        assert [(request, line.ask(request)) for request, _ in answered] == answered
        assert [line.ask(request)["39"] for request in stored * 2] == ["00"] * 6
        assert Curl(cluster.http).standing(1) == (OPENING - spent - 50, OPENING - spent - 50, 0)
