"""Messages that only their life-cycle IDs tell apart, and others that once moved wrong money or left wrong holds.

Every account opens with 10,000. `books` gives what has been debited and what is held.
"""

import itertools

import pytest
from processes import Cluster, eventually

from clients import Line, about, leaving, message

REFUND = {"f3": "200000"}
# A terminal that gives all its messages one trace number and one retrieval number.
CONSTANT = {"f11": "000001", "f37": "000000000001", "f42": "KIOSK".ljust(15)}
A_MONTH_AGO = -30 * 86_400


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """An ID is forgotten once it is two minutes old. `dev`'s edge has the archive."""
    options = "--shards 1 --archive --set enforce_retry_window=true"
    with Cluster(tmp_path_factory.mktemp("ambiguities"), crash_after=5000, options=options) as cluster:
        yield cluster


def books(curl, card):
    available, posted, arrears = curl.standing(card)
    return 10_000 - posted, posted - available + arrears


def pending(curl, card):
    return int(curl.decide("GET", card)["statement"]["pending_refunds"])


def again(kind, earlier, **fields):
    """The same fields under another type, with a new transmission time."""
    return earlier | {"t": kind, "7": "0101000000"} | {name[1:]: value for name, value in fields.items()}


def clear(cluster, paid, kind="purchase"):
    """Clears the row of a 0200 or 0220."""
    row = f"{paid['2']},{int(paid['4'])},978,{kind},{paid['62'][:32]},{paid['62'][32:]},ARN{paid['11']}"
    (cluster.folder / "day.csv").write_text(f"account,amount,currency,type,life_cycle,step,reference\n{row}\n")
    cluster.run("clear day.csv")


def in_every_order(curl, line, messages_for, expected):
    for order in itertools.permutations(range(len(messages_for("0")))):
        messages = messages_for(card := curl.open(10_000))
        codes = line.codes(*(messages[index] for index in order))
        assert books(curl, card) == expected, (order, codes)


@pytest.mark.parametrize("age", [0, A_MONTH_AGO])
def test_a_repeat_with_a_new_time_is_debited_once_however_late(curl, line, card, age):
    sale = message("0200", card, 4_000, age)
    assert line.ask(again("0201", sale))["63"] == line.ask(sale)["63"]
    assert books(curl, card) == (4_000, 0)


def test_an_edge_without_an_archive_refuses_a_forgotten_repeat_and_shows_a_forgotten_advice_to_a_person(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--set enforce_retry_window=true") as cluster:
        cluster.request("open --account 1 --balance 10000 --currency 978")
        late = [message(kind, "1", 4_000, A_MONTH_AGO) for kind in ("0201", "0220")]
        assert Line(cluster.iso8583).codes(*late) == ["12", "12"]
        assert [(it["kind"], it["outcome"]) for it in cluster.changes()] == [("open", "ok"), ("exception", "too_old")]


@pytest.mark.parametrize("age", [0, A_MONTH_AGO])
@pytest.mark.parametrize("kind", ["0201", "0220", "0221"])
def test_a_message_that_comes_after_its_row_is_not_posted_again(cluster, curl, line, card, kind, age):
    hold = message("0100", card, 3_000, age)
    line.ask(hold)
    clear(cluster, paid := about(kind, hold, 2_500))
    assert line.codes(paid) == ["05" if kind == "0201" else "00"]
    assert books(curl, card) == (2_500, 0)


def test_a_trace_number_that_is_used_again_names_no_earlier_purchase(curl, line, card):
    first, second, lost = (message("0200", card, 1_000, **CONSTANT) for _ in range(3))
    assert line.codes(first, again("0201", second), about("0420", lost, **CONSTANT)) == ["00", "00", "25"]
    hold, other = (message("0100", card, 500, **CONSTANT) for _ in range(2))
    assert line.codes(hold, about("0220", other, **CONSTANT)) == ["00", "00"]
    assert books(curl, card) == (2_500, 500)


def test_a_retrieval_number_that_is_used_again_ends_no_other_hold(curl, line, card):
    approval = line.ask(message("0100", card, 3_000, **CONSTANT))
    assert line.codes(message("0220", card, 3_000, f25="06", f38=approval["38"], **CONSTANT)) == ["00"]
    assert books(curl, card) == (3_000, 3_000)


def test_a_refund_whose_repeat_follows_its_advice_is_credited_once(curl, line, card):
    lost = message("0200", card, 4_000, **REFUND)
    assert line.codes(about("0220", lost, 3_500), again("0201", lost)) == ["00", "05"]
    assert books(curl, card) == (-3_500, 0)


def test_a_refund_that_quotes_its_purchase_is_credited_once_and_leaves_the_purchase_alone(cluster, curl, line, card):
    shoes, refund = message("0100", card, 3_000), message("0100", card, 500, **REFUND)
    credit = about("0220", refund, f90=f"0100{shoes['11']}{shoes['7']}{4711:011}{0:011}")
    assert line.codes(shoes, refund, credit) == ["00"] * 3
    clear(cluster, credit, "refund")
    assert (books(curl, card), pending(curl, card)) == ((-500, 3_000), 0)


def test_an_account_without_a_currency_takes_no_message_until_it_has_one(curl, line):
    card = curl.open(10_000, currency=None)
    yen, euros = message("0200", card, 2_000, f49="392"), message("0220", card, 1_250)
    assert (line.codes(yen, euros), books(curl, card)) == (["57", "57"], (0, 0))
    curl.decide("PUT", card, "/currency", {"currency": 978})
    assert (line.codes(yen, euros), books(curl, card)) == (["57", "00"], (1_250, 0))


def test_advices_are_told_apart_by_their_steps_and_not_by_their_amounts(curl, line):
    def messages(card):
        stay = message("0100", card, 3_000)
        return stay, about("0120", stay, 2_900), about("0120", stay, 3_000, "A02"), about("0120", stay, 500, "A03", f39="91")

    in_every_order(curl, line, messages, (0, 5_900))


def test_a_completion_ends_all_of_its_hold_whatever_was_lost_or_comes_later(curl, line):
    def messages(card):
        stay = message("0120", card, 3_000)
        increment = about("0100", stay, 8_000, "A02")
        return stay, increment, again("0120", increment), about("0220", increment, 11_000)

    in_every_order(curl, line, messages, (11_000, 0))


@pytest.mark.parametrize("kind", ["0100", "0200"])
def test_a_reversal_undoes_a_request_and_its_advice(curl, line, kind):
    def messages(card):
        request = message(kind, card, 12_000)
        return request, again(kind[:2] + "20", request), about("0420", request)

    in_every_order(curl, line, messages, (0, 0))


def test_a_partial_reversal_leaves_the_fee_without_repeating_it_and_may_come_first(curl, line):
    def messages(card):
        cash = message("0220", card, 5_000, f3="010000", f28="D00000200")
        return cash, about("0420", cash, f95=leaving(3_000)), about("0420", cash, f95=leaving(3_000))

    in_every_order(curl, line, messages, (3_200, 0))


def test_a_debit_that_follows_its_partial_reversal_costs_no_more_than_that_leaves(curl, line, card):
    cash = message("0200", card, 5_000, f3="010000")
    early, timely = (about("0420", cash, f95=leaving(3_000)) for _ in range(2))
    assert line.codes(early, cash, timely) == ["25", "05", "25"]
    assert books(curl, card) == (0, 0)


@pytest.mark.parametrize("asked, decision, advised", [(4_000, "00", 4_000), (12_000, "10", 5_000), (12_000, "Y1", 12_000)])
def test_an_approved_advice_is_posted_whatever_its_request_got(curl, line, card, asked, decision, advised):
    request = message("0200", card, asked, f60="PARTIAL")
    line.ask(request)
    assert line.codes(about("0220", request, advised, f39=decision)) == ["00"]
    assert books(curl, card) == (advised, 0)


@pytest.mark.parametrize("kind", ["0100", "0200"])
@pytest.mark.parametrize("code", ["000000", "200000"])
@pytest.mark.parametrize("undoing", [{"39": "91"}, {"39": "91", "4": "0" * 12}, {"t": "0420"}])
def test_what_the_network_has_declined_or_reversed_is_undone(curl, line, card, kind, code, undoing):
    request = message(kind, card, 4_000, f3=code)
    assert line.codes(request, again(kind[:2] + "20", request) | undoing) == ["00", "00"]
    assert (books(curl, card), pending(curl, card)) == ((0, 0), 0)


@pytest.mark.parametrize("code", ["000000", "200000"])
def test_an_approved_advice_for_nothing_ends_its_hold(curl, line, code):
    def messages(card):
        pump = message("0100", card, 7_500, f3=code)
        return pump, again("0120", pump, f4="0" * 12, f39="00")

    in_every_order(curl, line, messages, (0, 0))
    assert (line.codes(*messages(card := curl.open(10_000))), pending(curl, card)) == (["00", "00"], 0)


def test_the_advice_of_a_verification_ends_no_hold(curl, line, card):
    hold = message("0100", card, 3_000)
    advices = [again("0120", hold, f4="0" * 12, **more) for more in ({"f25": "51"}, {"f39": "85"})]
    assert (line.codes(hold, *advices, message("0120", card, 0, f62=None)), books(curl, card)) == (["00"] * 4, (0, 3_000))


def test_a_partial_reversal_that_has_the_step_of_an_increment_is_a_conflict(curl, line, card):
    stay = message("0100", card, 3_000)
    night, bar = about("0100", stay, 5_000, "A02"), about("0100", stay, 500, "A03")
    assert line.codes(stay, night, about("0420", night, f95=leaving(4_000))) == ["00", "00", "94"]
    assert books(curl, card) == (0, 8_000)
    assert line.codes(about("0420", bar, f95=leaving(400)), bar) == ["00", "94"]


def test_a_partial_approval_of_less_than_the_merchants_minor_unit_is_a_decline(curl, line, card):
    sale = message("0200", card, 10, f49="840", f6=f"{200_000:012}", f51="978", f60="PARTIAL")
    assert (line.codes(sale, again("0201", sale)), books(curl, card)) == (["51", "51"], (0, 0))


@pytest.mark.parametrize("request_kind, advice_kind, taken", [("0200", "0220", (200_000, 0)), ("0100", "0120", (0, 200_000))])
def test_the_network_may_approve_what_was_declined_for_want_of_a_minor_unit(curl, line, card, request_kind, advice_kind, taken):
    price = {"f49": "840", "f6": f"{200_000:012}", "f51": "978"}
    sale = message(request_kind, card, 10, f60="PARTIAL", **price)
    assert (line.codes(sale, about(advice_kind, sale, f39="00", **price), sale), books(curl, card)) == (["51", "00", "51"], taken)


def test_an_amount_without_a_currency_of_its_own_is_not_taken_for_the_billing_amount(curl, line, card):
    assert (line.codes(message("0200", card, 2_000, f49=None, f51="978")), books(curl, card)) == (["30"], (0, 0))


def test_the_advice_of_a_pending_refund_notes_it_once(curl, line, card):
    refund = message("0100", card, 500, **REFUND)
    assert (line.codes(refund, about("0120", refund, f39="00")), pending(curl, card)) == (["00", "00"], 500)


def test_a_forgotten_increment_is_reversed_once(curl, line, card):
    stay = message("0100", card, 3_000, -3_600)
    increment = about("0100", stay, 2_000, "A02")
    reversal = about("0420", increment)
    assert line.codes(stay, increment, reversal, again("0421", reversal)) == ["00"] * 4
    assert books(curl, card) == (0, 3_000)


def test_an_advice_for_an_account_without_room_holds_its_money_or_is_not_acknowledged(curl, line, card):
    assert set(line.codes(*(message("0100", card, 1, **REFUND) for _ in range(100)))) == {"00"}
    [code] = line.codes(message("0120", card, 9_000))
    assert (code == "00") == (books(curl, card) == (0, 9_000))


def test_what_cannot_be_applied_gets_no_approval_and_is_listed_once_for_a_person(cluster, curl, line, card):
    def listed():
        return cluster.run("exceptions", check=False).stdout

    sale = message("0220", card, 1_001)
    assert line.codes(sale) == ["00"]
    clear(cluster, sale)
    refused = {
        "id_conflict": (again("0221", sale, f4=f"{1_002:012}"), "94"),
        "after_row": (about("0420", sale), "94"),
        "other_currency": (message("0220", card, 1_003, f49="840"), "57"),
        "no_purchase_id": (message("0220", card, 1_004, f62=None), "30"),
        "unreadable": (message("0220", card, 1_005, f54="0040978C000000000500"), "12"),
        "invalid": (message("0220", card, 1_006, 3_600), "12"),
    }
    for sent, code in refused.values():
        assert line.codes(sent, sent) == [code] * 2
    assert books(curl, card) == (1_001, 0)

    def reasons():
        return sorted(reason for row in listed().splitlines() if card in row for reason in refused if reason in row)

    eventually("the archive to have them", lambda: "invalid" in reasons())
    assert reasons() == sorted(refused)


@pytest.mark.parametrize("fault", ["garbled", "no ID", "0222", "1220"])
def test_dismissing_an_advice_that_was_not_understood_hides_no_other(cluster, line, card, fault):
    def open_after_sending(time):
        advice = message("0220", card, 150, f7=time, **CONSTANT)
        others = {"garbled": line.encode(advice) + b"0", "no ID": advice | {"62": ""}}
        sent = others.get(fault, advice | {"t": fault})
        assert set(line.codes(sent, sent)) <= {"12", "30"}
        return [row.split()[0] for row in cluster.run("exceptions", check=False).stdout.splitlines() if card in row]

    [key] = open_after_sending("0101120000")
    cluster.run(f"resolve {key} --dismiss")
    assert len(open_after_sending("0101120500")) == 1
