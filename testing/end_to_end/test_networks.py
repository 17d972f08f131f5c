"""The messages of a purchase's whole life, as a card network sends them, written with pyiso8583."""

from uuid import UUID

import pytest
from clients import about, balances, leaving, message
from python_calls import connect


def test_an_authorization_holds_and_its_completion_posts_once(curl, line, card):
    hold = message("0100", card, 4_000)
    approval = line.ask(hold)
    assert curl.standing(card) == (6_000, 10_000, 0)
    completion = about("0220", hold, 3_500, f38=approval["38"], f39="00")
    first = line.ask(completion)
    assert (first["t"], first["39"]) == ("0230", "00")
    assert line.ask(completion | {"t": "0221"}) == first
    assert curl.standing(card) == (6_500, 6_500, 0)
    assert line.codes(about("0420", hold)) == ["00"]
    assert curl.standing(card) == (6_500, 6_500, 0)
    assert line.codes(about("0420", completion)) == ["00"]
    assert curl.standing(card) == (10_000, 10_000, 0)


def test_a_tip_beyond_the_funds_becomes_arrears_that_block_approvals_until_they_are_repaid(curl, line, card):
    dinner = message("0100", card, 9_500)
    assert line.codes(dinner, about("0220", dinner, 11_000)) == ["00", "00"]
    assert curl.standing(card) == (0, -1_000, 1_000)
    declined = line.ask(message("0100", card, 0))
    assert (declined["39"], declined["44"]) == ("51", "in_arrears")
    curl.decide("POST", card, "/credits", {"amount": 1_200})
    assert line.codes(message("0100", card, 201), message("0100", card, 200)) == ["51", "00"]


def test_a_completion_without_an_open_hold_and_an_offline_sale_post_even_to_a_frozen_account(curl, line, card):
    curl.decide("POST", card, "/freeze")
    lost = message("0100", card, 700)
    assert line.codes(about("0220", lost), message("0220", card, 300)) == ["00", "00"]
    assert curl.standing(card) == (9_000, 9_000, 0)


def test_a_hotel_adds_to_its_hold_reverses_a_part_and_completes_in_two_steps(curl, line, card):
    stay = message("0100", card, 3_000)
    bar, spa = about("0100", stay, 1_000, "A02"), about("0100", stay, 2_000, "A03")
    assert line.codes(stay, bar, spa, spa | {"t": "0101"}, about("0100", stay, 4_001, "A04")) == ["00"] * 4 + ["51"]
    assert line.codes(about("0420", bar)) == ["00"]
    assert curl.standing(card) == (5_000, 10_000, 0)
    less = about("0420", stay, 5_000, "A05", f95=leaving(4_500))
    assert line.codes(less, less | {"t": "0421"}) == ["00", "00"]
    assert line.codes(about("0220", stay, 3_000, f60="PARTIAL")) == ["00"]
    assert curl.standing(card) == (5_500, 7_000, 0)
    assert line.codes(about("0220", stay, 1_000, "P02")) == ["00"]
    assert curl.standing(card) == (6_000, 6_000, 0)


def test_a_cash_machine_that_pays_out_less_reverses_the_difference_once(curl, line, card):
    cash = message("0200", card, 5_000, f3="010000", f28="D00000200")
    partial = about("0420", cash, f3="010000", f28="D00000200", f95=leaving(3_000))
    assert line.codes(cash, partial, partial | {"t": "0421"}) == ["00"] * 3
    assert curl.balance(card) == 6_800
    assert line.codes(about("0420", cash)) == ["00"]
    assert curl.balance(card) == 10_000


def test_a_verification_moves_nothing_and_is_declined_like_a_payment(curl, line, card):
    assert line.codes(message("0100", card, 0), message("0100", card, 0, f25="51")) == ["85", "85"]
    assert curl.standing(card) == (10_000, 10_000, 0)
    curl.decide("POST", card, "/freeze")
    assert line.codes(message("0100", card, 0), message("0100", "4000000000000002", 0)) == ["62", "14"]
    curl.decide("POST", card, "/close")
    assert line.codes(message("0100", card, 0)) == ["46"]


def test_a_stand_in_approval_is_held_whatever_the_funds_and_can_be_completed(curl, line, card):
    advice = message("0120", card, 12_000, f38="STIP01", f39="00")
    assert line.codes(advice, advice | {"t": "0121"}) == ["00", "00"]
    assert curl.standing(card) == (0, 10_000, 2_000)
    assert line.codes(about("0220", advice, 9_000)) == ["00"]
    assert curl.standing(card) == (1_000, 1_000, 0)


@pytest.mark.parametrize("decision, available", [("00", 6_000), ("91", 10_000)])
def test_the_networks_decision_stands_when_our_approval_was_lost(curl, line, card, decision, available):
    request = message("0100", card, 4_000)
    advice = about("0120", request, f39=decision)
    assert line.codes(request, advice, advice | {"t": "0121"}) == ["00"] * 3
    assert curl.standing(card) == (available, 10_000, 0)


@pytest.mark.parametrize("ending, left", [("0220", 1_000), ("0420", 10_000)])
def test_the_networks_approval_is_held_when_our_decline_was_lost(curl, line, card, ending, left):
    request = message("0100", card, 12_000)
    advice = about("0120", request, f39="00")
    assert line.codes(request, advice, advice | {"t": "0121"}, request) == ["51", "00", "00", "51"]
    assert curl.standing(card) == (0, 10_000, 2_000)
    assert line.codes(about(ending, request, 9_000)) == ["00"]
    assert curl.standing(card) == (left, left, 0)


@pytest.mark.parametrize("amount, answer", [(4_000, "00"), (12_000, "51")])
def test_a_purchase_that_comes_again_as_an_advice_is_debited_once_whatever_its_answer_was(curl, line, card, amount, answer):
    request = message("0200", card, amount)
    advice = request | {"t": "0220", "39": "00"}
    assert line.codes(request, advice, advice | {"t": "0221"}) == [answer, "00", "00"]
    assert curl.standing(card)[1] == 10_000 - amount
    assert line.codes(about("0420", advice), about("0420", advice), advice) == ["00"] * 3
    assert curl.standing(card) == (10_000, 10_000, 0)


def test_a_refund_cannot_be_spent_until_it_clears(curl, line, card):
    def pending():
        return int(curl.decide("GET", card)["statement"]["pending_refunds"])

    refund, mistake = (message("0100", card, amount, f3="200000") for amount in (2_000, 30))
    assert line.codes(refund, mistake, about("0420", mistake)) == ["00"] * 3
    assert (pending(), line.codes(message("0200", card, 11_000))) == (2_000, ["51"])
    clearing = about("0220", refund)
    assert line.codes(clearing, clearing, message("0200", card, 11_000)) == ["00"] * 3
    assert (pending(), curl.balance(card)) == (0, 1_000)


def test_a_foreign_purchase_costs_its_billing_amount_and_fees_and_another_currency_is_declined(curl, line, card):
    yen = {"f49": "392", "f51": "978", "f6": f"{1_250:012}", "f8": "00000025", "f10": "66250000"}
    assert line.ask(message("0200", card, 2_000, **yen))["54"] == "0002978C000000008725"
    for kind in ("0100", "0120", "0200", "0220"):
        for foreign in ({"f49": "392"}, yen | {"f51": "840"}):
            declined = line.ask(message(kind, card, 2_000, **foreign))
            assert (declined["39"], "54" in declined) == ("57", False)
    abroad = message("0200", card, 2_000, **yen)
    assert [line.ask(each)["54"][4:7] for each in (abroad, about("0420", abroad, f49="392"))] == ["978"] * 2
    part = line.ask(message("0100", card, 20_000, f49="392", f51="978", f6=f"{12_500:012}", f60="PARTIAL"))
    assert (part["39"], int(part["4"]), int(part["6"]), balances(part)["02"]) == ("10", 13_960, 8_725, 0)


def test_the_command_line_carries_a_purchase_through_the_same_steps(cluster, curl, card):
    def send(words, amount=None):
        return cluster.request(f"{words} --account {card}" + (f" --amount {amount}" if amount else ""))

    assert [send(f"verify --currency {code}")["outcome"] for code in (978, 392)] == ["ok", "wrong_currency"]
    assert "printable ASCII" in send("authorize --merchant CAFÉ", 1)["detail"]
    assert send(f"reverse --leaving 1000 --id {send('authorize', 3_000)['id']}")["balance"] == 9_000
    hold, refund = send("hold force", 9_400)["id"], send("refund authorize", 700)["id"]
    assert send(f"hold reduce --hold {hold} --total 8000")["balance"] == 1_000
    assert send("control close")["outcome"] == "ok"
    assert send(f"post --hold {hold} --keep-hold", 5_000)["from_hold"] == 5_000
    assert send(f"post --hold {hold}", 4_500)["to_arrears"] == 500
    statement = send("statement")["statement"]
    assert [statement[name] for name in ("arrears", "pending_refunds", "currency", "closed")] == [500, 700, 978, True]
    assert send(f"refund post --pending {refund}", 700)["balance"] == 200


def test_a_delayed_advice_takes_nothing_from_a_hold_that_has_grown_since(curl, line, card):
    stay = message("0100", card, 3_000)
    bar, spa = about("0100", stay, 1_000, "A02"), about("0100", stay, 2_000, "A03")
    assert line.codes(stay, bar, spa, stay | {"t": "0120"}, bar | {"t": "0120"}) == ["00"] * 5
    assert curl.standing(card) == (4_000, 10_000, 0)
    assert line.codes(spa | {"t": "0120", "39": "91"}) == ["00"]
    assert curl.standing(card) == (6_000, 10_000, 0)


def test_http_the_command_line_python_and_iso8583_add_to_one_purchase(cluster, curl, line, card):
    stay = message("0100", card, 3_000)
    id = stay["62"][:32]
    assert line.codes(stay) == ["00"]
    increment = {"step": "A02", "class": "request", "amount": 9_000, "currency": 978, "partial": True}
    first = curl.decide("POST", card, f"/purchases/{id}/events", increment)
    assert (first["amount"], first["held_change"], first["posted_change"]) == ("7000", "7000", "0")
    batch = {"requests": [increment | {"kind": "event", "account": card, "id": id}]}
    assert curl.call("POST", "/v1/batch", batch).body["answers"] == [first]
    senseless = curl.call("POST", f"/v1/accounts/{card}/purchases/{id}/events", increment | {"class": "row"})
    assert (senseless.status, senseless.body["detail"]) == (409, "a row's step must be P01 to P99")

    words = f"event --account {card} --purchase {id} --currency 978 --step P01 --class advice --amount 2000 --keep-hold"
    assert (cluster.request(words)["posted_change"], curl.standing(card)) == (-2_000, (0, 8_000, 0))
    with connect(cluster) as client:
        with pytest.raises(ValueError, match="needs a currency"):
            client.event(int(card), UUID(id), "P01", "row", 2_100)
        row = client.with_annotations(currency=978).event(int(card), UUID(id), "P01", "row", 2_100, digest="ARN 1")
    assert (row.applied, curl.standing(card)) == ((-100, -8_000, 0), (7_900, 7_900, 0))
