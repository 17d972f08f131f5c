"""An edge as its operator sees it: metrics, readiness, timeouts and the drain."""

import contextlib
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from clients import Curl, Line, message, metric, new_key, page
from processes import TIMEOUT, Cluster, eventually


def connect(address):
    host, port = address.split("//")[-1].split(":")
    return socket.create_connection((host, port), timeout=TIMEOUT)


def half_a_call(edge, card):
    """A payment of 7 that the edge has begun to read, and that still lacks the `7}` of its body."""
    caller = connect(edge.http)
    headers = f"Idempotency-Key: {new_key()}\r\nContent-Type: application/json\r\nContent-Length: 12"
    caller.sendall(f"POST /v1/accounts/{card}/authorizations HTTP/1.1\r\n{headers}\r\nExpect: 100-continue\r\n\r\n".encode())
    assert caller.recv(100).startswith(b"HTTP/1.1 100 ")
    caller.sendall(b'{"amount":')
    return caller


def the_rest(caller):
    return caller.makefile("rb").read().decode()


def test_the_metrics_count_each_listeners_answers_and_mistakes(cluster, card):
    edge = cluster.start_edge()
    curl, line = Curl(edge.http), Line(edge.iso8583)
    curl.decide("POST", card, "/authorizations", {"amount": 1})
    curl.call("POST", f"/v1/accounts/{card}/authorizations", {"amount": "much"}, new_key())
    line.ask(message("0200", card, 1_000_000))
    line.ask(message("0200", "no card", 1))
    ones = [
        'answers_total{listener="http",outcome="ok"}',
        'answers_total{listener="iso8583",outcome="insufficient_funds"}',
        'malformed_total{listener="http"}',
        'malformed_total{listener="iso8583"}',
        'connections{listener="iso8583"}',
    ]
    assert {name: metric(edge, name) for name in ones} == dict.fromkeys(ones, 1)
    assert metric(edge, "latency_seconds_sum") > 0
    assert card not in page(edge, "/metrics")[1]


def test_an_edge_without_nodes_is_healthy_but_not_ready(tmp_path):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        edge = cluster.start_edge()
        eventually("readiness", lambda: page(edge, "/readyz") == (200, "serving"))
        nodes = cluster.nodes()
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        eventually("the edge to notice", lambda: page(edge, "/readyz") == (503, "no node serves"))
        assert page(edge, "/healthz")[0] == 200
        for node in nodes:
            eventually("its end", lambda: not os.path.exists(f"/proc/{node['pid']}"))
            cluster.start(f"node --name {node['name']}")
        eventually("readiness", lambda: page(edge, "/readyz")[0] == 200)


def test_an_edge_that_starts_in_an_outage_answers_and_pays_nothing_later(tmp_path):
    with Cluster(tmp_path, crash_after=30_000) as cluster:
        card, pids = Curl(cluster.http).open(10_000), [node["pid"] for node in cluster.nodes_once_serving()]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            edge = cluster.start_edge()
            answer = Curl(edge.http).once("POST", f"/v1/accounts/{card}/authorizations", {"amount": 7}, new_key())
            assert (answer.status, page(edge, "/readyz")[0]) == (503, 503)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        assert Curl(edge.http).balance(card) == 10_000


def test_sigterm_ends_an_edge_whose_archive_is_silent(cluster, card):
    with socket.create_server(("127.0.0.1", 0)) as bucket:
        url = f"http://127.0.0.1:{bucket.getsockname()[1]}"
        keys = ["env", "AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=b", f"AWS_ENDPOINT={url}", "AWS_ALLOW_HTTP=true"]
        edge = cluster.start_edge("--archive s3://vault/feed", through=keys)
        assert Curl(edge.http).once("GET", f"/v1/accounts/{card}/authorizations/{new_key()}").status == 503
        edge.process.terminate()
        assert edge.process.wait(TIMEOUT) == 0


def test_sigterm_finishes_a_call_that_has_begun_and_takes_no_more(cluster, curl, card):
    edge = cluster.start_edge()
    idle, caller = connect(edge.http), half_a_call(edge, card)
    edge.process.terminate()
    assert the_rest(idle) == ""
    assert page(edge, "/readyz") == (503, "draining")
    with pytest.raises(ConnectionRefusedError):
        eventually("a refusal", lambda: connect(edge.http).close())
    caller.sendall(b"7}")
    assert '"outcome":"ok"' in the_rest(caller)
    assert (edge.process.wait(TIMEOUT), curl.balance(card)) == (0, 10_000 - 7)


def test_sigterm_in_a_stream_of_messages_leaves_none_applied_but_unanswered(cluster, curl):
    edge, card = cluster.start_edge(), curl.open(10**9)
    line, codes = Line(edge.iso8583), []

    def keep_paying():
        with contextlib.suppress(OSError):
            while edge.process.poll() is None:
                line.send(*(message("0200", card, 1) for _ in range(100)))

    with ThreadPoolExecutor() as pool, pytest.raises(ConnectionError, match="the edge has hung up"):
        pool.submit(keep_paying)
        while True:
            codes.append(line.receive()["39"])
            if len(codes) == 2_000:
                edge.process.terminate()
    assert edge.process.wait(TIMEOUT) == 0
    assert codes.count("00") <= 10**9 - curl.balance(card) <= codes.count("00") + codes.count("68")


def test_callers_that_stop_halfway_are_given_their_time_and_then_dropped(cluster, curl, card):
    cluster.run("certificate issue patient --host 127.0.0.1")
    plain, secure = cluster.start_edge(), cluster.start_edge(f"--tls --identity {cluster.holder('patient')}")
    began = time.monotonic()
    handshake, body, iso8583 = connect(secure.http), half_a_call(plain, card), connect(plain.iso8583)
    handshake.sendall(b"\x16\x03\x01")
    iso8583.sendall(b"\x00\x500200")

    with ThreadPoolExecutor() as pool:
        ends = pool.map(lambda caller: (the_rest(caller)[:12], time.monotonic() - began), [handshake, body, iso8583])
        last_words, waits = zip(*ends)
    assert last_words == ("", "HTTP/1.1 408", "")
    assert all(wait >= promised for wait, promised in zip(waits, [5, 10, 10]))
    assert curl.balance(card) == 10_000


def test_a_change_stops_nothing_if_the_cluster_file_is_mounted_by_itself(tmp_path):
    mounted = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind cluster.toml cluster.toml && exec "$@"', "sh"]
    with Cluster(tmp_path, crash_after=5000, options="--shards 1 --routers 2") as cluster:
        if subprocess.run([*mounted, "true"], cwd=tmp_path, check=False).returncode:
            pytest.skip("this machine allows no mount namespace")
        change = cluster.start("routers remove", through=mounted)
        assert change.process.wait(TIMEOUT) == 1 and "nothing was changed" in change.output.read_text()
        eventually("both routers", lambda: [it["state"] for it in cluster.status()["routers"]] == ["serving"] * 2)
