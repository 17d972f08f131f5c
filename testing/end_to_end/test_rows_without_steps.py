"""Rows of plain holds that have no step, with their copies and corrections."""

import pytest
from processes import Cluster
from test_clearing import Holder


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
