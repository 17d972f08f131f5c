"""Rows of plain holds that have no step, with their copies and corrections."""

import pytest
from processes import Cluster
from test_clearing import Holder

from clients import life_cycle


@pytest.fixture(scope="module")
def archived(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("archived"), crash_after=5000, options="--shards 1 --archive") as cluster:
        yield cluster


@pytest.fixture
def ada(archived):
    return Holder(archived)


def test_a_row_with_a_reference_is_posted_once_beside_any_rows_and_after_any_correction(ada):
    part = {"hold": ada.plain("/holds", 300), "amount": 100, "type": "partial", "reference": "741"}
    assert ada.clear(part) == ["matched"]
    assert ada.clear(part | {"amount": 110}, part | {"type": "purchase"}) == ["id_conflict"] * 2
    others = [part | {"reference": "742"}, part | {"reference": "743", "type": "purchase"}]
    assert (ada.clear(part, *others)[0], ada.books()) == ("done_before", (300, 0))


def test_a_row_without_a_reference_is_left_to_a_person_if_another_file_had_its_like(ada):
    part = {"hold": ada.plain("/holds", 300), "amount": 100, "type": "partial"}
    refund = {"hold": ada.plain("/pending-refunds", 100), "amount": 50, "type": "refund"}
    whole = {"hold": ada.plain("/holds", 70), "amount": 70}
    assert ada.clear(part, refund, whole) == ["matched", "credited", "matched"]
    assert ada.clear(whole, refund, part) == ["done_before"] * 3
    assert [ada.clear(row)[0] for row in (part, refund, whole)] == ["id_conflict", "id_conflict", "done_before"]
    assert (len(ada.listed()), ada.books()) == (2, (120, 200))


@pytest.mark.parametrize("note", ["", "right shoe"])
def test_a_second_equal_refund_is_not_dropped(ada, note):
    pending = ada.plain("/pending-refunds", 100)
    rows = [{"hold": pending, "amount": 50, "type": "refund", "note": it} for it in ("", note)]
    assert sorted(ada.clear(*rows)) == ["credited", "id_conflict"]
    assert ada.resolve(f"{ada.listed()[0]['key']} --purchase {pending} --step P02").returncode == 0
    assert (sorted(ada.clear(*rows)), ada.books()) == (["done_before", "resolved"], (-100, 0))


def test_a_dismissed_row_is_not_posted_from_an_edited_file(ada):
    hold = ada.plain("/holds", 300)
    capture = ada.plain(f"/holds/{hold}/captures", 40)
    part = {"hold": hold, "amount": 100, "type": "partial"}
    assert ada.clear(part) == ["may_be_captured"]
    assert ada.resolve(f"{ada.keys[0]} --dismiss").returncode == 0
    assert ada.cluster.request(f"reverse --account {ada.account} --id {capture}")["outcome"] == "ok"
    assert (ada.clear(part), ada.clear(part | {"note": "again"}), ada.books()) == (["resolved"], ["id_conflict"], (0, 260))


def captured_part(ada):
    """Returns a row that has been listed as `may_be_captured`, and its key. The capture has been reversed since."""
    hold = ada.plain("/holds", 400)
    capture = ada.plain(f"/holds/{hold}/captures", 30)
    part = {"hold": hold, "amount": 100, "type": "partial"}
    assert ada.clear(part) == ["may_be_captured"]
    assert ada.cluster.request(f"reverse --account {ada.account} --id {capture}")["outcome"] == "ok"
    return part, ada.keys[0]


@pytest.mark.parametrize("choice, paid", [("--dismiss", 105), ("--new", 205)])
def test_a_listed_row_that_another_file_may_have_posted_is_resolved_only_by_one_who_knows_that(ada, choice, paid):
    part, key = captured_part(ada)
    assert "id_conflict" not in ada.clear(part, part | {"amount": 5, "type": "purchase"})
    refused = ada.resolve(f"{key} --new")
    assert (refused.returncode, "may be this very payment" in refused.stderr, ada.books()) == (1, True, (105, 0))
    assert [(it["key"], it["reason"]) for it in ada.listed()] == [(key, "id_conflict")]
    assert (ada.resolve(f"{key} {choice}").returncode, ada.listed(), ada.books()) == (0, [], (paid, 0))


def test_a_part_is_resolved_with_the_step_that_the_list_shows_but_only_under_its_own_id(ada):
    part, key = captured_part(ada)
    [step] = (it["step"] for it in ada.listed())
    assert "its own ID" in ada.resolve(f"{key} --purchase {life_cycle()} --step {step}").stderr
    assert ada.resolve(f"{key} --purchase {part['hold']} --step {step}").returncode == 0
    assert (ada.clear(part), ada.listed(), ada.books()) == (["done_before"], [], (100, 270))


def test_a_final_row_ends_its_hold_when_a_person_posts_it(ada):
    part = {"hold": ada.plain("/holds", 400), "amount": 100, "type": "partial"}
    assert ada.clear(part) + ada.clear(part | {"type": "purchase"}) == ["matched", "id_conflict"]
    assert ada.books() == (100, 300)
    assert (ada.resolve(f"{ada.keys[0]} --purchase {part['hold']} --step P02").returncode, ada.books()) == (0, (200, 0))


def test_a_final_row_ends_its_hold_after_a_person_has_posted_a_part(ada):
    part = {"hold": ada.plain("/holds", 400), "amount": 100, "type": "partial", "reference": "741"}
    assert ada.clear(part) + ada.clear(part | {"amount": 110, "reference": ""}) == ["matched", "id_conflict"]
    assert (ada.resolve(f"{ada.keys[0]} --purchase {part['hold']} --step P02").returncode, ada.books()) == (0, (210, 190))
    assert (ada.clear(part | {"type": "purchase", "reference": "742"}), ada.books()) == (["id_conflict"], (210, 190))
    assert (ada.resolve(f"{ada.keys[0]} --purchase {part['hold']} --step P03").returncode, ada.books()) == (0, (310, 0))


def test_whoever_has_posted_one_version_of_a_conflict_is_told_so_before_posting_the_other(ada):
    part = {"hold": ada.plain("/holds", 400), "amount": 100, "type": "partial"}
    assert [ada.clear(part | {"note": note}) for note in ("Monday", "Tusday", "Tuesday")] == [["matched"], ["id_conflict"], ["id_conflict"]]
    first, second = (f"{it['key']} --purchase {part['hold']} --step" for it in ada.listed())
    assert (ada.resolve(f"{first} P02").returncode, ada.resolve(f"{second} P03").returncode, ada.books()) == (0, 1, (200, 200))
    assert (ada.resolve(f"{second} P03").returncode, ada.books()) == (0, (300, 100))


@pytest.mark.parametrize("is_corrected_first", [False, True])
def test_a_row_that_a_person_gives_its_true_hold_meets_its_corrected_version_there(ada, is_corrected_first):
    wrong, true = ada.plain("/holds", 30), ada.plain("/holds", 400)
    ada.plain(f"/holds/{wrong}/captures", 30)
    part = {"hold": wrong, "amount": 100, "type": "partial", "reference": "74"}
    assert ada.clear(part) == ["may_be_captured"]
    [key] = ada.keys
    if is_corrected_first:
        ada.clear(part | {"hold": true})
    assert ada.resolve(f"{key} --purchase {true} --step P02").returncode == is_corrected_first
    assert (ada.clear(part | {"hold": true}), ada.books()) == (["done_before" if is_corrected_first else "id_conflict"], (130, 300))


def test_resolve_posts_one_of_two_rows_with_one_reference(archived):
    ada, purchase = Holder(archived, currency=None), life_cycle()
    assert ada.clear(*(ada.row(purchase, 100, step, reference="74") for step in ("P02", "P01"))) == ["no_currency"] * 2
    assert ada.curl.decide("PUT", ada.account, "/currency", {"currency": 978})["outcome"] == "ok"
    assert ([ada.resolve(f"{key} --new").returncode for key in ada.keys], ada.books()) == ([0, 1], (100, 0))
