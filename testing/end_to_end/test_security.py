import contextlib
import http.client
import json
import os
import signal
import ssl

import pytest
from clients import Curl, Line, life_cycle, message, metric, new_key
from processes import TIMEOUT, Cluster, children_of, eventually, has_ended


def callers(cluster, edge, name):
    """Both listeners of `edge`, for the holder `name`."""
    context = ssl.create_default_context(cafile=cluster.authorities)
    context.load_cert_chain(cluster.holder(name))
    return Curl(edge.http, "--cacert", cluster.authorities, "--cert", cluster.holder(name)), Line(edge.iso8583, context)


def secure_edge(cluster, name, role, through=()):
    cluster.run(f"certificate issue {name} --role {role} --host 127.0.0.1")
    cluster.run(f"certificate renew {name}")
    return cluster.start_edge(f"--tls --identity {cluster.holder(name)}", through)


@pytest.mark.parametrize(
    "edge_role, caller, may_pay, may_credit",
    [
        ("issuer", "issuer", True, True),
        ("issuer", "gateway", True, False),
        ("gateway", "issuer", True, False),
        ("issuer", "operator", False, False),
    ],
)
def test_a_caller_gets_the_lesser_of_its_role_and_the_edges(cluster, card, edge_role, caller, may_pay, may_credit):
    curl, line = callers(cluster, secure_edge(cluster, f"{edge_role}-for-{caller}", edge_role), caller)
    for path, code, is_allowed in [("authorizations", "000000", may_pay), ("credits", "200000", may_credit)]:
        status = curl.call("POST", f"/v1/accounts/{card}/{path}", {"amount": 1}, new_key()).status
        response = line.ask(message("0200", card, 1, f3=code))
        assert (status, response["39"]) == ((200, "00") if is_allowed else (403, "58"))
    credit = {"kind": "credit", "account": card, "id": new_key(), "amount": 1}
    [answer] = curl.call("POST", "/v1/batch", {"requests": [credit]}).body["answers"]
    assert (answer["outcome"] == "forbidden") != may_credit


def test_an_edge_lets_local_programs_credit_only_if_it_was_given_an_issuers_certificate(cluster, card):
    for options, statuses in ("", [200, 403]), (f"--identity {cluster.holder('issuer')}", [200, 200]):
        curl = Curl(cluster.start(f"edge --http 127.0.0.1:0 {options}").wait_for(r"HTTP at (\S+)\n")[1])
        paths = [f"/v1/accounts/{card}/{it}" for it in ("authorizations", "credits")]
        assert [curl.call("POST", it, {"amount": 1}, new_key()).status for it in paths] == statuses
    refusal = cluster.run("edge --tls --http 127.0.0.1:0", check=False)
    assert (refusal.returncode, "--identity" in refusal.stderr) == (1, True)


def test_the_feed_names_the_edge_and_its_caller_for_a_credit_but_not_for_a_payment(tmp_path):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        cluster.run("certificate issue payroll --role issuer")
        curl, line = callers(cluster, secure_edge(cluster, "edge-7", "issuer"), "payroll")
        card = curl.open(0)
        curl.decide("POST", card, "/credits", {"amount": 500, "reference": {"retrieval_number": "MAY"}})
        curl.decide("POST", card, "/authorizations", {"amount": 1})
        line.ask(message("0220", card, 1))
        cluster.request(f"control limit --account {card} --limit -5")
        fields = "kind", "author", "on_behalf_of", "retrieval_number"
        assert [tuple(map(change.get, fields)) for change in cluster.changes()] == [
            ("open", "edge-7", "payroll", None),
            ("credit", "edge-7", "payroll", "MAY"),
            ("authorize", None, None, None),
            ("event", "edge-7", "payroll", None),
            ("set_limit", "issuer", None, None),
        ]


def connections_won(cluster, edge, name, kept):
    """Connects as `name` until the edge hangs up, and leaves the connections open in `kept`."""
    before = len(kept)
    with contextlib.suppress(OSError):
        while len(kept) < 100:
            _, line = callers(cluster, edge, name)
            line.ask({"t": "0800", "70": "301"})
            kept.append(line)
    return len(kept) - before


def test_other_roles_together_cannot_take_every_connection_from_gateways(cluster):
    # Of 48 connections, issuers may have 39, and roles that send no requests 3.
    edge, kept = secure_edge(cluster, "besieged", "issuer", through=["prlimit", "--nofile=144"]), []
    names = ["settlement", "operator", "issuer", "besieged", "gateway"]
    assert [connections_won(cluster, edge, name, kept) for name in names] == [3, 0, 36, 3, 6]


def test_one_certificate_cannot_take_every_connection(cluster):
    # A listener takes a third as many connections as the process may have files: 40, and 30 for one certificate.
    edge = secure_edge(cluster, "crowded", "issuer", through=["prlimit", "--nofile=120"])
    kept = []
    assert [connections_won(cluster, edge, name, kept) for name in ("gateway", "issuer")] == [30, 10]
    turned_away = [metric(edge, f'turned_away_total{{listener="iso8583",reason="{why}"}}') for why in ("share", "full")]
    assert turned_away == [1, 1]


def test_strangers_and_revoked_callers_get_no_answer(cluster):
    edge = secure_edge(cluster, "strict", "issuer")
    assert Curl(edge.http, "--cacert", cluster.authorities).once("GET", "/openapi.json").status == 0
    assert Curl(edge.http.replace("https", "http")).once("GET", "/openapi.json").status == 0
    cluster.run("certificate issue leaver")
    curl, line = callers(cluster, edge, "leaver")
    assert (curl.once("GET", "/openapi.json").status, line.ask({"t": "0800", "70": "301"})["39"]) == (200, "00")
    cluster.run("certificate revoke leaver")
    edge.wait_for("the sessions of the gateway `leaver` end")
    with pytest.raises(OSError):
        line.ask({"t": "0800", "70": "301"})
    assert curl.once("GET", "/openapi.json").status == 0


@pytest.mark.parametrize("listener", ["--http", "--iso8583"])
def test_without_tls_only_loopback_is_allowed(cluster, listener):
    ran = cluster.run(f"edge {listener} 0.0.0.0:0", check=False)
    assert ran.returncode == 1 and "add --tls" in ran.stderr


def test_a_host_cannot_pass_for_an_identity(cluster):
    ran = cluster.run("certificate issue sly --host r0s0.node.00000000000000ab.Clockwork.internal", check=False)
    assert ran.returncode == 1 and "cannot be an edge's host" in ran.stderr


def test_no_card_number_reaches_the_most_talkative_log(cluster, card):
    edge = cluster.start_edge()
    curl, line, payment = Curl(edge.http), Line(edge.iso8583), message("0100", card, 1, f35=f"{card}=2812")
    for request in [payment, payment | {"4": "x" * 12}, line.encode(payment)[:40]]:
        line.ask(request)
    line.send(card.encode()[:3] + b"x" + card.encode())
    for path, body in [("/authorizations", {"amount": 1}), ("/authorizations", {card: card}), ("/nothing", None)]:
        curl.call("POST", f"/v1/accounts/{card}{path}", body, new_key())
    # The log is written in order, so once a later event is in it, all of the above would be too.
    cluster.run("certificate renew issuer")
    eventually("a later line", lambda: "has taken up changed certificate files" in edge.output.read_text())
    for log in [edge.output, *cluster.folder.glob("*.log")]:
        assert card not in log.read_text(), log


def test_a_revoked_caller_that_stays_silent_loses_its_connections(cluster):
    edge, kept = secure_edge(cluster, "watchful", "issuer", through=["prlimit", "--nofile=120"]), []
    cluster.run("certificate issue squatter")
    assert connections_won(cluster, edge, "squatter", kept) == 30
    cluster.run("certificate revoke squatter")
    eventually("their end", lambda: metric(edge, 'connections{listener="iso8583"}') == 0)


def test_a_gateway_cannot_look_up_the_events_that_it_may_not_send(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive") as cluster:
        issuer, (gateway, _) = Curl(cluster.http), callers(cluster, secure_edge(cluster, "edge-1", "issuer"), "gateway")
        card = issuer.open(10_000)
        for event, status in ({"class": "row", "digest": "74"}, 403), ({"refund": True}, 403), ({}, 200):
            id, body = life_cycle(), {"step": "P01", "class": "advice", "amount": 7, "currency": 978} | event
            assert issuer.call("POST", f"/v1/accounts/{card}/purchases/{id}/events", body).body["outcome"] == "ok"
            assert gateway.call("GET", f"/v1/accounts/{card}/authorizations/{id}").status == status


def begin_batch(edge, requests):
    """The response, of which only the headers have been read."""
    connection = http.client.HTTPConnection(edge.http.removeprefix("http://"), timeout=TIMEOUT)
    connection.request("POST", "/v1/batch", json.dumps({"requests": requests}), {"Content-Type": "application/json"})
    return connection.getresponse()


def test_a_batch_whose_answers_have_no_space_is_refused_whole(cluster, curl, card):
    edge, unread = cluster.start_edge(), []
    for _ in range(100):
        curl.decide("POST", card, "/holds", {"amount": 1})
    # Each response has 20 MB, and a holder may have 128 MiB.
    while not unread or unread[-1].status == 200:
        assert sum(response.length for response in unread) < 256 << 20
        payment = {"kind": "authorize", "account": card, "id": new_key(), "amount": 1}
        unread.append(begin_batch(edge, [payment] + [{"kind": "list_holds", "account": card}] * 999))
    assert unread[-1].status == 429
    assert curl.decide("POST", card, "/reversals", {"id": payment["id"]})["outcome"] == "nothing_to_reverse"
    edge.kill()


def test_a_batch_records_its_exceptions_side_by_side(tmp_path):
    with Cluster(tmp_path, crash_after=30_000) as cluster:
        edge = cluster.start_edge(f"--identity {cluster.holder('gateway')}")
        for node in cluster.nodes_once_serving():
            os.kill(node["pid"], signal.SIGKILL)
        row = {"kind": "event", "account": 1, "step": "P01", "class": "row", "amount": 5, "currency": 978}
        # One after another, these would take half an hour.
        assert begin_batch(edge, [row | {"id": life_cycle()} for _ in range(1_000)]).status == 200


def test_status_and_restart_fail_for_each_process_whose_revocation_list_has_gone_back(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 1") as cluster:
        path, names = tmp_path / "certificates/revoked.pem", {"r0s0", "r1s0", "edge"}
        names |= {voter["name"] for voter in cluster.status()["voters"]}
        before = path.read_text()
        cluster.run("certificate revoke gateway")
        eventually("the new list", lambda: all("has taken up" in (tmp_path / f"{it}.log").read_text() for it in names))
        after = path.read_text()

        def named():
            return {note.split(":")[0] for note in cluster.status()["notes"] if "revoked.pem" in note}

        path.write_text(before)
        eventually("the notes", lambda: named() == names)
        ran = cluster.run("status", check=False)
        assert ran.returncode == 1, ran
        for name in sorted(names - {"edge"}):
            refused = cluster.run(f"restart {name}", check=False)
            assert refused.returncode == 1 and "it lacks revocations that it had" in refused.stderr, refused
        path.write_text(after)
        eventually("their end", lambda: cluster.run("status", check=False).returncode == 0)


def test_a_process_that_is_killed_beside_an_older_list_keeps_a_revoked_holder_out(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 1 --routers 1") as cluster:
        path, edge = tmp_path / "certificates/revoked.pem", secure_edge(cluster, "edge-1", "issuer")
        before, status = path.read_text(), cluster.status()
        kinds = {"nodes": "node", "routers": "router", "voters": "arbiter"}
        processes = {it["name"]: (command, it["pid"]) for kind, command in kinds.items() for it in status[kind]}
        cluster.run("certificate revoke gateway")
        eventually("the copies", lambda: {it.parent.name for it in tmp_path.rglob("revocations-*")} >= {*processes, "edge-1"})
        path.write_text(before)
        edge.kill()
        # `dev` itself stays, since it keeps other clusters off these ports.
        for pid in (children := children_of(cluster.dev.process.pid)):
            os.kill(pid, signal.SIGKILL)
        eventually("their end", lambda: all(map(has_ended, [*children, *(pid for _, pid in processes.values())])))
        for name, (command, _) in processes.items():
            cluster.start(f"{command} --name {name}")
        eventually("the notes", lambda: {it.split(":")[0] for it in cluster.status()["notes"] if "revoked.pem" in it} == {*processes})
        assert "revoked" in cluster.run("authorize --account 1 --amount 1", check=False).stderr
        edge = cluster.start_edge(f"--tls --identity {cluster.holder('edge-1')}")
        assert [callers(cluster, edge, name)[0].once("GET", "/openapi.json").status for name in ("issuer", "gateway")] == [200, 0]


def test_a_chunked_body_takes_only_the_space_of_what_has_come(cluster, card):
    edge = cluster.start_edge()
    calls = [http.client.HTTPConnection(edge.http.removeprefix("http://"), timeout=TIMEOUT) for _ in range(300)]
    for call in calls:
        call.putrequest("POST", f"/v1/accounts/{card}/authorizations")
        for header in ("Content-Type", "application/json"), ("Idempotency-Key", new_key()), ("Transfer-Encoding", "chunked"):
            call.putheader(*header)
        call.endheaders(b"1\r\n{\r\n")
    calls[-1].send(b"0\r\n\r\n")
    assert calls[-1].getresponse().status == 400
    edge.kill()
