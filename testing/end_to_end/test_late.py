"""Retries and reversals of requests that the ledger has forgotten, through two edges that share an archive."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import UUID

import clockwork
import pytest
from clients import PASSING_CODES, PASSING_STATUSES, Curl, Line, about, balances, message, new_key
from processes import Cluster, eventually

WINDOW_SECONDS = 4
# The idempotency table has space for about 23,000 requests, so that traffic soon pushes out what is older than the window.
SMALL = f"--shards 1 --set id_memory=1MiB --set retry_window_millis={WINDOW_SECONDS * 1000}"
LOAD = "load --accounts 100 --opening-balance 1000000000 --limit 0 --gateways 2 --rate 4000 --seconds 600"
ARCHIVE = "archive --to archive"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, crash_after=300, options=SMALL) as cluster:
        cluster.start(LOAD)
        cluster.edges = [cluster.start_edge("--archive archive") for _ in range(2)]
        yield cluster


def gist(answer):
    return answer["outcome"], int(answer["slot"]), int(answer["place"]), int(answer["balance"])


def pay(curl, card, amount, key):
    return curl.decide("POST", card, "/authorizations", {"amount": amount}, key)


def wait_until_forgotten(cluster, card, key):
    """The edge of `dev` has no archive. Once `key` is forgotten, so is every earlier one."""
    retry = lambda: Curl(cluster.http).once("POST", f"/v1/accounts/{card}/authorizations", {"amount": 1}, key)
    eventually("the ledger to forget", lambda: retry().body.get("outcome") == "too_old")


def forget_everything(cluster):
    curl = Curl(cluster.http)
    pay(curl, card := curl.open(1), 1, key := new_key())
    wait_until_forgotten(cluster, card, key)


def test_a_late_request_gets_its_first_answer_and_without_a_current_archive_only_a_refusal(cluster):
    first, second = (Curl(edge.http) for edge in cluster.edges)
    lines = [Line(edge.iso8583) for edge in cluster.edges]
    card, (approved, declined, partly, hold, lost, overtaken) = first.open(10_000), (new_key() for _ in range(6))
    answers = [pay(first, card, 1_000, approved), pay(first, card, 9_500, declined)]
    pay(first, card, 2_000, partly)
    first.decide("POST", card, "/holds", {"amount": 300}, hold)
    response = lines[0].ask(purchase := message("0200", card, 700))
    assert (response["39"], first.balance(card)) == ("00", 6_000)
    forget_everything(cluster)

    def assert_refused(body):
        answer = first.once("POST", f"/v1/accounts/{card}/reversals", body)
        assert (answer.status, answer.body["class"]) == (503, "refused"), answer
        return answer.body["outcome"]

    # There is no archive yet.
    eventually("the refusal", lambda: assert_refused({"id": approved}) == "archive_behind")
    lines[1].send(about("0420", purchase))
    assert lines[1].receive()["39"] == "91"

    archiver = cluster.start(ARCHIVE)
    assert [gist(pay(second, card, 1_000, approved)), gist(pay(second, card, 9_500, declined))] == [*map(gist, answers)]
    assert lines[1].ask(purchase | {"t": "0201"}) == response
    conflict = second.call("POST", f"/v1/accounts/{card}/authorizations", {"amount": 999}, approved)
    assert conflict.body["outcome"] == "id_conflict"
    reverse = lambda curl, key, **more: curl.decide("POST", card, "/reversals", {"id": key} | more)
    assert reverse(second, declined)["outcome"] == "nothing_to_reverse"
    assert reverse(second, hold)["balance"] == "6300"
    assert [reverse(curl, partly, leaving=1_500)["balance"] for curl in (first, second)] == ["6800"] * 2
    assert reverse(first, partly)["balance"] == "8300"
    assert [balances(line.ask(about("0420", purchase)))["02"] for line in lines] == [9_000] * 2
    # These two never reached the ledger in time.
    assert gist(pay(first, card, 50, lost)) == gist(pay(second, card, 50, lost))
    assert reverse(first, overtaken)["outcome"] == "nothing_to_reverse"
    assert pay(second, card, 50, overtaken)["outcome"] == "already_reversed"

    # The archive misses this reversal, and then the ledger forgets it. Neither knows that the money is back.
    def reverse_unseen():
        archiver.process.send_signal(signal.SIGSTOP)
        answer = first.once("POST", f"/v1/accounts/{card}/reversals", {"id": approved})
        if answer.status != 200:
            archiver.process.send_signal(signal.SIGCONT)
            time.sleep(1)
        return answer.status == 200 and answer.body

    reversal = eventually("a reversal", reverse_unseen)
    archiver.kill()
    forget_everything(cluster)
    eventually("the refusal", lambda: assert_refused({"id": approved}) == "archive_behind")
    assert gist(pay(second, card, 1_000, approved)) == gist(answers[0])
    cluster.start(ARCHIVE)
    assert gist(reverse(second, approved)) == gist(reversal)
    assert first.balance(card) == 9_950


def test_a_late_advice_places_its_hold_although_its_increment_has_come_and_gone(cluster):
    curl, line = Curl(cluster.http), Line(cluster.edges[0].iso8583)
    cluster.start(ARCHIVE)
    cards = [curl.open(10_000) for _ in range(2)]
    hotels = [message("0120", card, 3_000) for card in cards]
    nights = [about("0120", hotel, 2_000, "A02") for hotel in hotels]
    assert line.codes(*nights, about("0420", nights[0])) == ["00"] * 3
    forget_everything(cluster)
    assert line.codes(about("0420", nights[1]), *hotels[::-1] * 2) == ["00"] * 5
    assert [curl.balance(card) for card in cards] == [7_000] * 2


def test_an_archive_that_begins_after_a_request_says_nothing_about_it(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options=f"{SMALL} --set feed_bytes=1MiB") as cluster:
        curl = Curl(cluster.start_edge("--archive archive").http)
        line = Line(cluster.start_edge("--archive archive").iso8583)
        sale = message("0200", card := curl.open(101), 1)
        assert line.codes(sale) == ["00"]
        pay(curl, card, 1, key := new_key())
        cluster.start(LOAD)
        wait_until_forgotten(cluster, card, key)
        eventually("the feed to drop it", lambda: cluster.run("feed --from start --until-now", check=False).returncode)
        cluster.start("archive --to archive --accept-gap")
        assert curl.call("POST", f"/v1/accounts/{card}/reversals", {"id": key}).body["outcome"] == "too_old"
        assert curl.call("POST", f"/v1/accounts/{card}/authorizations", {"amount": 1}, key).body["outcome"] == "too_old"
        assert line.codes(sale | {"t": "0201"}, about("0220", sale), about("0420", sale)) == ["12"] * 3
        assert "may lack earlier ones" in curl.call("GET", f"/v1/accounts/{card}/authorizations/{key}").body["detail"]
        assert curl.balance(card) == 99


def test_a_late_request_passes_the_routers_that_enforce_the_retry_window(tmp_path):
    """As those of `dev` do by default."""
    with Cluster(tmp_path, crash_after=5000, options=f"{SMALL} --set enforce_retry_window=true") as cluster:
        cluster.start(ARCHIVE)
        curl = Curl(cluster.start_edge("--archive archive").http)
        pay(curl, card := curl.open(100), 1, key := new_key())
        wait_until_forgotten(cluster, card, key)
        assert [curl.decide("POST", card, "/reversals", {"id": key})["balance"] for _ in range(2)] == ["100"] * 2


def over_http(edge, card, key):
    """The reversal's position and balance, or nothing if it has to be retried."""
    answer = Curl(edge.http).once("POST", f"/v1/accounts/{card}/reversals", {"id": key})
    if answer.status not in PASSING_STATUSES:
        assert answer.body["outcome"] == "ok", answer
        return gist(answer.body)[1:]


def over_iso8583(edge, _, purchase):
    line = Line(edge.iso8583)
    line.send(about("0420", purchase))
    if (response := line.receive())["39"] not in PASSING_CODES:
        assert response["39"] == "00", response
        return int(response["63"][:20]), int(response["63"][20:]), balances(response)["02"]


def test_late_reversals_give_back_once_however_often_they_are_sent_while_the_archiver_and_a_replica_die(cluster):
    archiver, curl, line = cluster.start(ARCHIVE), Curl(cluster.http), Line(cluster.iso8583)
    card, payments = curl.open(10**6), []
    for amount in range(1, 31):
        pay(curl, card, amount, key := new_key())
        assert line.ask(purchase := message("0200", card, 100 + amount))["39"] == "00"
        payments += [(over_http, key), (over_iso8583, purchase)]
    forget_everything(cluster)
    answers, released, is_over = [set() for _ in payments], [0], threading.Event()

    def reverse_until_over(edge):
        while not is_over.is_set():
            for index in reversed(range(released[0])):
                send, payment = payments[index]
                answers[index].update({send(edge, card, payment)} - {None})

    def release_more():
        released[0] += 10
        eventually("the reversals", lambda: all(answers[: released[0]]) or any(sender.done() for sender in senders))

    released[0] = 10
    with ThreadPoolExecutor(4) as pool:
        senders = [pool.submit(reverse_until_over, edge) for edge in cluster.edges * 2]
        try:
            for turn in range(5):
                release_more()
                archiver.kill()
                if turn == 1:
                    os.kill(cluster.nodes_once_serving()[0]["pid"], signal.SIGKILL)
                if turn == 3:
                    forget_everything(cluster)
                archiver = cluster.start(ARCHIVE)
            forget_everything(cluster)
        finally:
            is_over.set()
    for sender in senders:
        sender.result()
    for (send, payment), seen in zip(payments, answers):
        assert {eventually("a repeat", lambda: send(cluster.edges[0], card, payment))} == seen
    assert curl.balance(card) == 10**6


def test_a_late_request_and_a_lookup_find_what_the_parent_decided_and_give_money_back_once(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options=SMALL, spares=3) as cluster:
        cluster.start(LOAD)
        archiver, curl = cluster.start(ARCHIVE), Curl(cluster.start_edge("--archive archive").http)
        payments = [(curl.open(1_000), new_key()) for _ in range(24)]
        answers = [gist(pay(curl, card, 100, key)) for card, key in payments]
        forget_everything(cluster)
        archiver.kill()
        cluster.run("wait --seconds 90")
        cluster.run("shard split --shard 0")

        # The archive reaches far enough for the parent's accounts, but knows nothing of the child.
        moved, key = next(it for it in payments if cluster.request(f"balance --account {it[0]}")["place"] >> 32 == 1)
        reverse = lambda: curl.once("POST", f"/v1/accounts/{moved}/reversals", {"id": key})
        eventually("the refusal", lambda: reverse().body["outcome"] == "archive_behind")
        assert curl.balance(moved) == 900

        cluster.start(ARCHIVE)
        reverse_all = lambda: [gist(curl.decide("POST", card, "/reversals", {"id": key})) for card, key in payments]
        reversals = reverse_all()
        assert [gist(pay(curl, card, 100, key)) for card, key in payments] == answers
        found = lambda: curl.call("GET", f"/v1/accounts/{moved}/authorizations/{key}").body
        eventually("the reversal", lambda: found()["reversed"])
        assert clockwork.Archive(cluster.folder / "archive").authorization(int(moved), UUID(key)).reversed
        assert reverse_all() == reversals
        assert [curl.balance(card) for card, _ in payments] == [1_000] * len(payments)
