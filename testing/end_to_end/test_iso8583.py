import socket

import pytest
from clients import PASSING_CODES, Line, about, balances, leaving, message, metric
from iso8583.specs import default, default_ascii


@pytest.mark.parametrize("kind", ["0100", "0200"])
@pytest.mark.parametrize("reversal", ["0400", "0420"])
def test_a_payment_and_its_reversal_apply_once_through_two_edges(cluster, curl, line, card, kind, reversal):
    other, payment = Line(cluster.start_edge().iso8583), message(kind, card, 1_250)
    first = line.ask(payment)
    assert (first["t"], first["39"], first["11"], balances(first)) == (kind[:2] + "10", "00", payment["11"], {"02": 8_750})
    assert other.ask(payment | {"t": kind[:3] + "1"}) == first
    assert line.ask(payment | {"4": "000000000001"})["39"] == "94"
    undo = about(reversal, payment)
    undone = other.ask(undo)
    assert (undone["t"], undone["39"]) == (f"{int(reversal) + 10:04}", "00")
    assert line.ask(undo | {"t": reversal[:3] + "1"}) == undone
    assert curl.balance(card) == 10_000


def test_a_reversal_that_overtakes_its_original_has_it_declined(line, card):
    payment = message("0200", card, 1_250)
    assert line.ask(about("0420", payment))["39"] == "25"
    response = line.ask(payment)
    assert (response["39"], response["44"], balances(response)) == ("05", "already_reversed", {"02": 10_000})


@pytest.mark.parametrize("age", [0, 59, 62, 110])
def test_a_reversal_that_overtakes_a_hold_of_any_age_has_it_declined(curl, line, card, age):
    hold = message("0100", card, 700, -age)
    reversal = about("0400", hold)
    assert [line.ask(each)["39"] for each in (reversal, hold, reversal)] == ["25", "05", "25"]
    assert curl.balance(card) == 10_000


def test_declines_have_the_standard_codes(curl, line, card):
    assert line.ask(message("0100", card, 10_001))["39"] == "51"
    assert line.ask(message("0100", "4000000000000002", 1))["39"] == "14"
    curl.decide("PUT", card, "/payment-cap", {"cap": 100})
    assert line.ask(message("0100", card, 101))["39"] == "61"
    curl.decide("POST", card, "/freeze")
    assert line.ask(message("0100", card, 1))["39"] == "62"


def test_a_refund_credits_and_a_partial_approval_says_how_much(line, card):
    assert balances(line.ask(message("0200", card, 500, f3="200000"))) == {"02": 10_500}
    response = line.ask(message("0100", card, 12_000, f60="PARTIAL"))
    assert (response["39"], int(response["4"]), balances(response)) == ("10", 10_500, {"02": 0, "57": 12_000})


def test_a_hold_is_completed_reduced_and_later_closed(line, card):
    def inquire():
        return balances(line.ask(message("0100", card, 0, f3="310000")))

    hold = message("0100", card, 5_000, offset_seconds=-20, f25="06")
    assert line.ask(hold)["39"] == "00"
    assert inquire() == {"02": 5_000, "01": 10_000}
    assert line.ask(about("0400", hold, step="A02", f25="06", f95=leaving(4_000)))["39"] == "00"
    assert line.ask(about("0200", hold, 10_001, "P02", f25="06"))["39"] == "51"
    assert line.ask(about("0200", hold, 1_500, f25="06"))["39"] == "00"
    assert inquire() == {"02": 6_000, "01": 8_500}
    assert line.ask(about("0420", hold, f25="06"))["39"] == "00"
    assert inquire() == {"02": 8_500, "01": 8_500}


@pytest.mark.parametrize("spec", [default_ascii, default], ids=["hexadecimal", "raw"])
def test_every_standard_field_is_read_and_those_that_do_not_bear_on_money_are_passed_over(cluster, card, spec):
    def longest(field):
        return "1" * spec[field]["max_len"] * (2 if spec[field]["data_enc"] == "b" else 1)

    line, everything = Line(cluster.iso8583, spec=spec), {str(field): longest(str(field)) for field in range(2, 129)}
    declined = line.ask(everything | message("0100", card, 1))
    assert (declined["39"], declined["44"]) == ("12", "field 25: unsupported")
    descriptive = set(range(9, 129)) - {25, 28, 34, 35, 39, 51, 54, 95, 102, 103}
    approved = line.ask({str(field): longest(str(field)) for field in descriptive} | message("0100", card, 1))
    assert (approved["39"], balances(approved)) == ("00", {"02": 9_999})
    echo = line.ask({"t": "0800", "11": "000001", "70": "301"})
    assert (echo["t"], echo["39"], echo["70"]) == ("0810", "00", "301")


def test_bad_input_names_its_field_and_changes_nothing(curl, line, card):
    good = message("0200", card, 1)
    for bad, code, reason in [
        (good | {"4": "00000000012."}, "30", "field 4: not digits"),
        (good | {"4": "0" * 12}, "13", "field 4: out of range"),
        (message("0200", card, 1, f11=good["11"], f62=None), "30", "field 62: missing"),
        (message("0200", card, 1, f11=good["11"], f49=None), "30", "field 49: missing"),
        (good | {"62": good["62"][:32]}, "30", "field 62: bad ID or step"),
        (good | {"3": "400000"}, "12", "field 3: unsupported"),
        (good | {"t": "0100"}, "12", "field 62: not an A step"),
        (good | {"6": "000000000130"}, "30", "field 51: missing"),
        (good | {"3": "310000", "28": "D00000150"}, "12", "field 28: needs an amount"),
        (good | {"t": "0600"}, "12", "unsupported message type"),
        (about("0400", good, f11=good["11"], f95="1" * 12 + "0" * 30), "13", "field 95: out of range"),
        (message("0200", card, 1, offset_seconds=3_600, f11=good["11"]), "12", "invalid"),
        (line.encode(good)[:-1], "30", "field 62: cut short"),
        (line.encode(good) + b"0", "30", "bytes after last field"),
    ]:
        response = line.ask(bad)
        assert (response["39"], response["44"], response["11"]) == (code, reason, good["11"])
    line.send(b"", b"GET / HTTP/1.1")
    with pytest.raises(ConnectionError):
        line.receive()
    assert curl.balance(card) == 10_000


def test_messages_in_flight_are_all_answered_even_after_the_sender_has_finished(cluster, curl, line, card):
    payments = {each["11"]: each for each in (message("0200", card, 1) for _ in range(1_500))}
    line.send(*payments.values())
    line.socket.shutdown(socket.SHUT_WR)
    codes = {response["11"]: response["39"] for response in (line.receive() for _ in payments)}
    assert codes.keys() == payments.keys()
    again = Line(cluster.iso8583)
    assert {again.ask(payments[at])["39"] if code in PASSING_CODES else code for at, code in codes.items()} == {"00"}
    assert curl.balance(card) == 8_500


def test_another_framing_is_dropped_and_the_log_says_what_to_send(cluster):
    edge, echo = cluster.start_edge(), "0800" + "0020000000000000" + "000001"
    for body in b"\x60\0\x01\0\0" + echo.encode(), bytes.fromhex(echo), echo.encode("cp037"):
        (line := Line(edge.iso8583)).send(body)
        with pytest.raises(ConnectionError):
            line.receive()
    edge.wait_for("does not begin with four ASCII digits. Send the 1987 format")
    assert metric(edge, "unreadable_connections_total") == 3
