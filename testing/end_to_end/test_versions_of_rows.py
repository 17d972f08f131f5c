"""Rows of plain holds, with their copies and corrections, in files that grow and on cards that are linked later."""

import secrets

import pytest
from processes import Cluster
from test_clearing import Holder, clear, query, shipment, write

from clients import life_cycle, new_card_number


@pytest.fixture(scope="module")
def archived(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("archived"), crash_after=5000, options="--shards 1 --archive") as cluster:
        cluster.run("card new-key key")
        yield cluster


class CardHolder(Holder):
    """It has a hold of 400, a linked card, and one that is not linked yet."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self.hold, self.known, self.unknown = self.plain("/holds", 400), new_card_number(), new_card_number()
        self.link(self.known)

    def link(self, number):
        self.cluster.run(f"card link --account {self.account} --card-key key", input=number)

    def part(self, number=1, **more):
        return shipment(self.hold, 100, number, type="partial") | more

    def clear_cards(self, *rows):
        file = write(self.cluster.folder / f"{secrets.token_hex()}.csv", rows)
        clear(self.cluster, f"{file} --card-key key")
        results, self.keys = map(list, zip(*query(f"{file}.report", "result, exception")))
        return results


@pytest.fixture
def ada(archived):
    return CardHolder(archived)


@pytest.mark.parametrize("column", ["step", "reference"])
def test_a_row_without_a_step_or_a_reference_is_refused_with_what_to_add(ada, tmp_path, column):
    row = {"account": ada.account} | ada.part()
    code, _, error = clear(ada.cluster, str(write(tmp_path / "day.csv", [{name: it for name, it in row.items() if name != column}])))
    assert (code, f"no column `{column}`" in error, "give every row" in error) == (1, True, True)
    code, [said], _ = clear(ada.cluster, str(write(tmp_path / "day.csv", [row | {column: ""}])))
    assert (code, f"it has no {column}" in said, ada.books()) == (1, True, (0, 400))


def test_a_row_over_http_without_its_reference_is_refused_and_listed_and_can_only_be_dismissed(ada):
    row = {"step": "P01", "class": "row", "amount": 100, "currency": 978}
    refused = ada.curl.call("POST", f"/v1/accounts/{ada.account}/purchases/{life_cycle()}/events", row)
    assert (refused.status, refused.body["outcome"], "`digest`" in refused.body["detail"]) == (409, "invalid", True)
    [listed] = ada.listed()
    assert "send it again with both" in ada.resolve(f"{listed['key']} --new").stderr
    assert (ada.resolve(f"{listed['key']} --dismiss").returncode, ada.books()) == (0, (0, 400))


def test_a_row_is_posted_once_beside_any_rows_and_after_any_correction(ada):
    assert ada.clear(ada.part()) == ["matched"]
    corrections = [{"amount": 110}, {"type": "purchase"}, {"step": "P04"}, {"reference": "7400"}]
    assert ada.clear(*(ada.part(**it) for it in corrections)) == ["id_conflict"] * 4
    assert (ada.clear(ada.part(3, type="purchase"), ada.part(), ada.part(2))[1], ada.books()) == ("done_before", (300, 0))


def test_equal_shipments_on_two_cards_and_equal_refunds_are_each_posted(ada):
    ada.link(ada.unknown)
    pending = ada.plain("/pending-refunds", 100)
    rows = [ada.part(1, card=ada.known), ada.part(2, card=ada.unknown), *(shipment(pending, 50, it, card=ada.known, type="refund") for it in (1, 2))]
    assert ada.clear_cards(*rows) == ["matched", "matched", "credited", "credited"]
    assert (ada.clear_cards(*reversed(rows)), ada.books()) == (["done_before"] * 4, (100, 200))


def test_a_second_refund_with_the_first_ones_step_stays_listed_after_its_card_is_linked_and_can_be_posted(ada):
    pending = ada.plain("/pending-refunds", 200)
    rows = [shipment(pending, 100, card=card, type="refund", reference=it) for it, card in enumerate((ada.known, ada.unknown), 74)]
    assert ada.clear_cards(*rows) == ["credited", "unknown_card"]
    ada.link(ada.unknown)
    assert (len(ada.listed()), ada.clear_cards(*rows)) == (1, ["done_before", "id_conflict"])
    assert ada.resolve(f"{ada.keys[1]} --purchase {pending} --step P02").returncode == 0
    assert (ada.clear_cards(*rows), ada.listed(), ada.books()) == (["done_before", "resolved"], [], (-200, 400))


@pytest.mark.parametrize("meanwhile", ["a dismissal and a link", "a link", "another number"])
def test_the_copy_of_a_posted_row_on_an_unknown_card_never_has_either_posted_again(ada, meanwhile):
    rows = [ada.part(card=ada.unknown), ada.part(card=ada.known)]
    assert ada.clear_cards(*rows) == ["unknown_card", "matched"]
    key = ada.keys[0]
    if meanwhile == "a dismissal and a link":
        ada.cluster.run(f"resolve {key} --dismiss")
    if meanwhile == "another number":
        rows[0]["card"] = new_card_number()
    else:
        ada.link(ada.unknown)
    assert ada.clear_cards(*rows) == ["unknown_card" if meanwhile == "another number" else "done_before", "done_before"]
    assert (ada.resolve(f"{key} --new").returncode, ada.listed(), ada.books()) == (1, [], (100, 300))


@pytest.mark.parametrize("is_refund", [False, True])
def test_dismissed_rows_are_not_posted_from_any_version_of_their_file_once_their_cards_are_linked(ada, is_refund):
    cards, more = [ada.unknown, new_card_number()], {"hold": ada.plain("/pending-refunds", 200), "type": "refund"} if is_refund else {}
    rows = [ada.part(number, card=card, **more) for number, card in enumerate(cards, 1)]
    assert ada.clear_cards(*rows) == ["unknown_card"] * 2
    for key, card in zip(ada.keys, cards):
        ada.cluster.run(f"resolve {key} --dismiss")
        assert ada.clear_cards(*rows)[cards.index(card)] == "resolved"
        ada.link(card)
    assert ada.clear_cards(*rows, shipment(ada.plain("/holds", 5), 5, card=ada.known)) == ["id_conflict", "id_conflict", "matched"]
    assert ada.clear({name: it for name, it in rows[0].items() if name != "card"}) == ["id_conflict"]
    assert ([it["dismissed_before"] for it in ada.listed()], ada.books()) == ([True, True], (5, 400))


@pytest.mark.parametrize("cause", ["unknown_card", "may_be_captured"])
def test_a_row_that_a_longer_file_has_posted_is_no_longer_listed(ada, cause):
    row = ada.part(card=ada.unknown if cause == "unknown_card" else ada.known)
    capture = ada.plain(f"/holds/{ada.hold}/captures", 30)
    longer = [row, shipment(ada.plain("/holds", 5), 5, card=ada.known)]
    assert ada.clear_cards(row) + ada.clear_cards(*longer) == [cause, cause, "matched"]
    key = ada.keys[0]
    ada.link(ada.unknown)
    assert ada.cluster.request(f"reverse --account {ada.account} --id {capture}")["outcome"] == "ok"
    assert ada.clear_cards(*longer, shipment(ada.plain("/holds", 7), 7, card=ada.known)) == ["matched", "done_before", "matched"]
    assert (ada.listed(), ada.resolve(f"{key} --new").returncode, ada.books()[0]) == ([], 1, 112)


def test_a_dismissed_row_is_not_posted_from_an_edited_file(ada):
    capture = ada.plain(f"/holds/{ada.hold}/captures", 40)
    assert ada.clear(ada.part()) == ["may_be_captured"]
    assert ada.resolve(f"{ada.keys[0]} --dismiss").returncode == 0
    assert ada.cluster.request(f"reverse --account {ada.account} --id {capture}")["outcome"] == "ok"
    assert (ada.clear(ada.part(note="again", merchant="CAFE")), ada.books()) == (["resolved"], (0, 360))


def test_a_row_that_resolve_has_posted_is_not_posted_again_under_another_step(ada):
    assert ada.clear_cards(shipment(ada.hold, 100, card=ada.unknown)) == ["unknown_card"]
    ada.link(ada.unknown)
    assert ada.resolve(f"{ada.keys[0]} --new").returncode == 0
    assert (ada.clear(ada.part(step="P02")), ada.books()) == (["id_conflict"], (100, 0))


def test_a_row_is_not_dropped_for_the_resolution_of_another_with_its_step_and_amount(ada):
    assert ada.clear(shipment(ada.hold, 50)) + ada.clear(shipment(ada.hold, 100, reference="75")) == ["matched", "id_conflict"]
    assert ada.resolve(f"{ada.keys[0]} --purchase {ada.hold} --step P02").returncode == 0
    assert (ada.clear(shipment(ada.hold, 100, reference="76")), len(ada.listed()), ada.books()) == (["id_conflict"], 1, (150, 0))


@pytest.mark.parametrize("kind, held", [("purchase", 0), ("partial", 200)])
def test_only_a_final_row_ends_its_hold_when_a_person_posts_it(ada, kind, held):
    assert ada.clear(ada.part()) + ada.clear(ada.part(type=kind, reference="75")) == ["matched", "id_conflict"]
    assert (ada.resolve(f"{ada.keys[0]} --purchase {ada.hold} --step P02").returncode, ada.books()) == (0, (200, held))
    assert (ada.clear(ada.part(3, type="purchase")), ada.books()) == (["matched" if held else "no_hold"], (300, 0))


def test_whoever_has_posted_one_version_of_a_conflict_can_never_post_the_other(ada):
    rows = [ada.part(), ada.part(reference="75"), ada.part(reference="75", amount=110)]
    assert [ada.clear(row) for row in rows] == [["matched"], ["id_conflict"], ["id_conflict"]]
    first, second = (f"{it['key']} --purchase {ada.hold} --step" for it in ada.listed())
    codes = [ada.resolve(it).returncode for it in (f"{first} P02", f"{second} P03", f"{second} P03")]
    assert (codes, len(ada.listed()), ada.books()) == ([0, 1, 1], 1, (200, 200))


@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_a_row_that_a_person_gives_its_true_hold_meets_its_corrected_version_there(ada, is_corrected_first):
    wrong = ada.plain("/holds", 30)
    ada.plain(f"/holds/{wrong}/captures", 30)
    assert ada.clear(ada.part(hold=wrong)) == ["may_be_captured"]
    [key] = ada.keys
    if is_corrected_first:
        ada.clear(ada.part())
    assert ada.resolve(f"{key} --purchase {ada.hold} --step P02").returncode == is_corrected_first
    assert (ada.clear(ada.part()), ada.books()) == (["done_before" if is_corrected_first else "id_conflict"], (130, 300))


def test_resolve_posts_one_of_two_rows_with_one_reference(archived):
    ada, purchase = Holder(archived, currency=None), life_cycle()
    assert ada.clear(*(ada.row(purchase, 100, step, reference="74") for step in ("P02", "P01"))) == ["no_currency"] * 2
    assert ada.curl.decide("PUT", ada.account, "/currency", {"currency": 978})["outcome"] == "ok"
    assert ([ada.resolve(f"{key} --new").returncode for key in ada.keys], ada.books()) == ([0, 1], (100, 0))
