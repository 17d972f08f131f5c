import subprocess
import sys
from functools import partial

from clients import PASSING_STATUSES, Curl, new_card_number, new_key
from launcher.processes import SEED
from processes import TIMEOUT, Cluster, eventually


def assert_refused(answer, status, outcome, detail=""):
    assert (answer.status, answer.media_type) == (status, "application/problem+json"), answer
    assert (answer.body["status"], answer.body["class"], answer.body["outcome"]) == (status, "refused", outcome)
    assert detail in answer.body["detail"]


def test_a_retry_through_another_edge_gets_the_first_answer(cluster, curl, card):
    key, other = new_key(), Curl(cluster.start_edge().http)
    first = curl.decide("POST", card, "/authorizations", {"amount": "1250"}, key)
    assert (first["outcome"], first["balance"]) == ("ok", "8750")
    assert other.decide("POST", card, "/authorizations", {"amount": 1250}, f'"{key}"') == first
    assert_refused(other.call("POST", f"/v1/accounts/{card}/authorizations", {"amount": 1}, key), 409, "id_conflict")
    assert curl.balance(card) == 8750


def test_a_reversal_that_overtakes_its_authorization_has_it_declined(curl, card):
    key = new_key()
    assert curl.decide("POST", card, "/reversals", {"id": key})["outcome"] == "nothing_to_reverse"
    assert curl.decide("POST", card, "/authorizations", {"amount": 5}, key)["outcome"] == "already_reversed"


def test_the_ends_of_64_bits_come_back_exactly(curl):
    account, least = 2**64 - 1, str(-(2**63))
    curl.decide("PUT", account, body={"balance": "-1", "limit": least})
    assert curl.decide("POST", account, "/authorizations", {"amount": str(2**63 - 1)})["balance"] == least


def test_a_transfer_has_both_sides_or_neither(curl):
    payer, payee, in_dollars, key = curl.open(100), curl.open(0), curl.open(0, currency=840), new_key()

    def transfer(to, amount, key=None):
        answer = curl.decide("POST", payer, "/transfers", {"to": to, "amount": amount, "currency": 978}, key)
        return answer["outcome"], answer["balance"]

    assert [transfer(payee, 60, key), transfer(payee, 60, key)] == [("ok", "40")] * 2
    assert transfer(payee, 41) == ("insufficient_funds", "40")
    assert transfer(in_dollars, 40) == ("payee_has_other_currency", "40")
    path = f"/v1/accounts/{payer}/transfers"
    assert_refused(curl.call("POST", path, {"amount": 1}, new_key()), 400, "invalid", "missing field `to`")
    assert_refused(curl.call("POST", path, {"to": "x", "amount": 1}, new_key()), 400, "invalid", "to: ")
    assert_refused(curl.call("POST", path, {"to": payer, "amount": 1}, new_key()), 409, "invalid", "`to` is the payer")
    assert_refused(curl.call("POST", path, {"to": in_dollars, "amount": 60}, key), 409, "id_conflict")
    assert [curl.balance(account) for account in (payer, payee, in_dollars)] == [40, 60, 0]


def test_each_control_has_its_decline(curl, card):
    def pay(amount):
        return curl.decide("POST", card, "/authorizations", {"amount": amount})["outcome"]

    curl.decide("POST", card, "/freeze")
    assert pay(1) == "frozen"
    curl.decide("POST", card, "/unfreeze")
    curl.decide("PUT", card, "/payment-cap", {"cap": 100})
    assert pay(101) == "over_payment_cap"
    curl.decide("PUT", card, "/payment-cap", {"cap": None})
    curl.decide("PUT", card, "/daily-cap", {"cap": 200, "day_starts": 3600})
    assert (pay(201), pay(101)) == ("over_daily_cap", "ok")
    assert curl.decide("PUT", card, "/limit", {"limit": 9_900})["outcome"] == "balance_below_limit"
    curl.decide("PUT", card, "/limit", {"limit": -500})
    statement = curl.decide("GET", card)["statement"]
    assert [statement[name] for name in ("limit", "payment_cap", "daily_cap", "day_starts")] == ["-500", None, "200", 3600]


def test_a_hold_is_increased_captured_released_listed_and_closed(curl, card):
    hold = new_key()
    curl.decide("POST", card, "/holds", {"amount": 1_000}, hold)
    for action, amount in [("increases", 500), ("captures", 200), ("releases", 300)]:
        assert curl.decide("POST", card, f"/holds/{hold}/{action}", {"amount": amount})["amount"] == str(amount)
    assert curl.decide("POST", card, f"/holds/{hold}/captures", {"amount": 1_001})["outcome"] == "exceeds_hold"
    [listed] = curl.decide("GET", card, "/holds")["statement"]["holds"]
    assert (listed["id"], listed["remaining"], listed["captured"]) == (hold, "1000", "200")
    assert listed["hold"] == hold.replace("-", "")
    assert curl.decide("DELETE", card, f"/holds/{listed['ulid']}")["balance"] == "9800"


def test_what_cannot_be_declined_becomes_arrears_and_a_closed_account_can_still_be_settled(curl):
    def send(path, key=None, **body):
        return curl.decide("POST", card, path, body or None, key)

    hold, payment, refund = new_key(), new_key(), new_key()
    card = curl.open(10_000, currency=None)
    curl.decide("PUT", card, "/currency", {"currency": 978})
    assert [send("/verifications", currency=code)["outcome"] for code in (978, 840)] == ["ok", "wrong_currency"]
    send("/authorizations", payment, amount=3_000)
    assert send("/reversals", id=payment, leaving=1_000)["balance"] == "9000"
    assert send("/forced-holds", hold, amount=9_400)["to_arrears"] == "400"
    assert send(f"/holds/{hold}/reductions", total=8_000)["balance"] == "1000"
    assert send("/pending-refunds", refund, amount=700)["balance"] == "1000"
    send("/close")
    assert send("/authorizations", amount=1)["outcome"] == "account_closed"
    assert send("/postings", amount=5_000, hold=hold, keep_hold=True)["from_hold"] == "5000"
    tip = send("/postings", amount=4_500, hold=hold)
    assert (tip["from_hold"], tip["to_arrears"], curl.standing(card)) == ("3000", "500", (0, -500, 500))
    send("/refunds", amount=700, pending=refund)
    assert (curl.standing(card), curl.decide("GET", card)["statement"]["pending_refunds"]) == ((200, 200, 0), "0")


def test_a_holds_lifetime_counts_from_the_time_in_its_key(curl, card):
    for lifetime, outcome in [(20, "already_expired"), (600, "ok")]:
        hold = {"amount": 1, "lifetime_seconds": lifetime}
        assert curl.decide("POST", card, "/holds", hold, new_key(-30))["outcome"] == outcome


def test_bad_input_names_its_place_and_changes_nothing(curl, card):
    path, payment = f"/v1/accounts/{card}/authorizations", {"amount": "1"}
    for body, place in [
        ({"amount": "0"}, "amount: it must be at least 1"),
        ({"amount": 12.5}, "amount: "),
        ({"amount": 2**53}, "as a string"),
        ({"amount": "1", "partail": True}, "unknown field `partail`"),
        ({"amount": 1, "reference": {"merchant": "CAFÉ"}}, "reference: a retrieval number is up to 12"),
        ({}, "missing field `amount`"),
        (["1"], "expected an object"),
        ('{"amount": "1", "amount": "2"}', "duplicate field"),
        ('{"amount": "1"} x', "trailing"),
    ]:
        assert_refused(curl.call("POST", path, body, new_key()), 400, "invalid", place)
    for key in [None, "order-17", "017f22e2-79b0-4cc3-98c4-dc0c0c07398f"]:
        assert_refused(curl.call("POST", path, payment, key), 400, "invalid", "Idempotency-Key: ")
    assert_refused(curl.call("POST", path, payment, new_key(3_600)), 409, "invalid", "ahead")
    assert_refused(curl.call("PUT", "/v1/accounts/7", {"limit": 500}, new_key()), 409, "invalid", "a limit of -500")
    assert_refused(curl.call("POST", path, payment, new_key(), headers=[]), 415, "invalid")
    assert_refused(curl.call("POST", path, " " * (512 * 1024 + 1), new_key()), 413, "invalid")
    assert_refused(curl.call("GET", f"/v1/accounts/{2**64}"), 400, "invalid", "account: ")
    assert_refused(curl.call("GET", path), 405, "invalid")
    assert_refused(curl.call("GET", "/v2"), 404, "invalid")
    assert curl.balance(card) == 10_000


def test_no_route_passes_over_a_query_a_body_or_a_condition(curl, card):
    named = {"account": card, "card": "0" * 32} | dict.fromkeys(["hold", "id", "purchase"], new_key())
    for path, operations in curl.call("GET", "/openapi.json").body["paths"].items():
        for method, operation in operations.items():
            call, url = partial(curl.call, method.upper(), key=new_key()), path.format(**named)
            assert_refused(call(url, headers=["If-Match: *"]), 400, "invalid", "If-Match: ")
            assert_refused(call(f"{url}?at=2027-01-01"), 400, "invalid", "query: ")
            assert_refused(call(url, {"at": 1}), 400, "invalid", "at" if "requestBody" in operation else "takes none")
    zipped = ["Content-Type: application/json", "Content-Encoding: gzip"]
    assert_refused(curl.call("POST", "/v1/batch", {"requests": []}, headers=zipped), 415, "invalid", "Content-Encoding")
    assert curl.decide("POST", card, "/freeze", {})["outcome"] == "ok"


def test_a_key_that_is_used_again_with_another_currency_is_a_conflict(curl):
    account, opening, payment = f"/v1/accounts/{new_card_number()}", new_key(), new_key()
    for method, path, body, key in ("PUT", "", {"balance": 500}, opening), ("POST", "/authorizations", {"amount": 1}, payment):
        assert curl.call(method, account + path, body | {"currency": 978}, key).body["outcome"] == "ok"
        assert_refused(curl.call(method, account + path, body | {"currency": 840}, key), 409, "id_conflict")


def test_no_web_page_reads_an_account_even_if_its_name_points_at_loopback(curl, card):
    for header in ["Origin: http://a.example", "Host: a.example:8080", "Host: localhost.a.example"]:
        assert_refused(curl.call("GET", f"/v1/accounts/{card}", headers=[header]), 403, "forbidden", "web page")
    for header in ["Host: localhost:8080", "Host: [::1]:8080", "Host: edge"]:
        assert curl.call("GET", f"/v1/accounts/{card}", headers=[header]).status == 200


def test_a_full_batch_is_answered_in_order_and_a_bad_one_not_at_all(curl, card):
    requests = [{"kind": "authorize", "account": card, "id": new_key(), "amount": 1} for _ in range(1_000)]
    assert_refused(curl.call("POST", "/v1/batch", {"requests": requests + requests[:1]}), 400, "invalid", "at most")
    bad = [requests[0], requests[1] | {"amount": 0}]
    assert_refused(curl.call("POST", "/v1/batch", {"requests": bad}), 400, "invalid", "requests[1]")
    bad = [requests[0], requests[1] | {"kind": "event", "step": "A01", "class": "row", "currency": 978}]
    assert "requests[1]: a row's step" in curl.call("POST", "/v1/batch", {"requests": bad}).body["detail"]
    assert curl.balance(card) == 10_000

    def lasting_answers():
        answers = curl.call("POST", "/v1/batch", {"requests": requests}).body["answers"]
        return all(answer.get("status") not in PASSING_STATUSES for answer in answers) and answers

    requests[400]["id"], requests[700]["amount"] = new_key(3_600), 99_999
    outcomes = [answer["outcome"] for answer in eventually("the batch", lasting_answers)]
    assert {at: it for at, it in enumerate(outcomes) if it != "ok"} == {400: "invalid", 700: "insufficient_funds"}
    assert curl.balance(card) == 10_000 - 998


def test_schemathesis_finds_the_listener_true_to_its_document(tmp_path):
    options = f"--checks all --seed {SEED} --max-examples 10 --phases coverage,fuzzing --suppress-health-check all --no-color"
    options += f" --request-timeout {TIMEOUT}"
    with Cluster(tmp_path, crash_after=5000, options="--archive --set card_key=card.key") as cluster:
        command = [sys.executable, "-m", "schemathesis.cli", "run", f"{cluster.http}/openapi.json", *options.split()]
        ran = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr
