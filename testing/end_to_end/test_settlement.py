"""The guide's settlement query gives the right sums, or fails and says why."""

import json
import shutil
import time
from datetime import UTC, datetime
from itertools import permutations

import duckdb
import pytest
from documents import blocks
from processes import Cluster, eventually

from clients import Curl, new_key


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 1") as cluster:
        yield cluster


def query(cluster):
    return blocks("operating/archive.md", "sql").replace("ledger/archive", f"{cluster.folder}/out").replace("2027-01-01", "2000-01-01")


def settle(cluster, *replacements):
    sql = query(cluster)
    for old, new in replacements:
        assert old in sql
        sql = sql.replace(old, new)
    with duckdb.connect() as database:
        return database.sql(sql).fetchall()


def pay(cluster, account, amount, path="/authorizations"):
    key = new_key()
    assert Curl(cluster.http).decide("POST", account, path, {"amount": amount, "reference": {"merchant": "HOTEL"}}, key)["outcome"] == "ok"
    return key


@pytest.mark.parametrize("is_set_later", [False, True])
def test_payments_that_name_no_currency_are_in_that_of_their_account(cluster, is_set_later):
    for account, currency, amount in (1, 978, 1_000), (2, 392, 50_000):
        cluster.request(f"open --account {account} --balance 100000" + ("" if is_set_later else f" --currency {currency}"))
        if is_set_later:
            assert Curl(cluster.http).decide("PUT", account, "/currency", {"currency": currency})["outcome"] == "ok"
        pay(cluster, account, amount)
    # A reversal in full may name any currency.
    curl, events = Curl(cluster.http), f"/purchases/{new_key()}/events"
    for event in {"class": "request", "amount": 100, "currency": 392}, {"class": "reversal", "amount": 0, "currency": 978}:
        assert curl.decide("POST", 2, events, {"step": "A01", **event})["outcome"] == "ok"
    cluster.run("archive --to out --until-now")
    with pytest.raises(duckdb.Error, match="select the currency too"):
        settle(cluster)
    assert settle(cluster, ("SELECT merchant,", "SELECT currency, merchant,")) == [(392, "HOTEL", 50_000), (978, "HOTEL", 1_000)]


def test_the_query_goes_only_as_far_as_every_shard_is_published(cluster):
    cluster.request("open --account 1 --balance 100")
    pay(cluster, 1, 10)
    cluster.run("archive --to out --until-now")
    file = cluster.folder / "out/_coverage.json"
    earlier = json.loads(file.read_text())
    pay(cluster, 1, 5)
    cluster.run("archive --to out --until-now")
    assert settle(cluster) == [("HOTEL", 15)]
    assert settle(cluster, ("NULL::DATE", "DATE '2000-01-02'")) == []
    with pytest.raises(duckdb.Error, match="the archive is behind"):
        settle(cluster, ("NULL::DATE", "DATE '2999-01-01'"))
    file.write_text(json.dumps(earlier))
    assert settle(cluster) == [("HOTEL", 10)]
    for trouble in {"lagging_shards": [0]}, {"complete_before_micros": earlier["complete_before_micros"] - 301_000_000}:
        file.write_text(json.dumps(earlier | trouble))
        with pytest.raises(duckdb.Error, match="the archive is behind"):
            settle(cluster)


def test_the_query_fails_while_any_file_is_missing_or_there_twice(cluster):
    cluster.request("open --account 1 --balance 100")
    cluster.run("archive --to out --until-now")
    pay(cluster, 1, 10)
    cluster.run("archive --to out --until-now")
    for file in sorted(cluster.folder.glob("out/changes/*/*.parquet")):
        away, copy = file.rename(cluster.folder / "away"), file.with_name("copy.parquet")
        cluster.run("archive --to out --until-now")
        with pytest.raises(duckdb.Error, match="not what was published"):
            settle(cluster)
        copy.hardlink_to(away.rename(file))
        with pytest.raises(duckdb.Error, match="not what was published"):
            settle(cluster)
        copy.unlink()
    assert settle(cluster) == [("HOTEL", 10)]


def test_the_query_fails_wherever_a_published_file_is_damaged(cluster):
    cluster.request("open --account 1 --balance 100")
    pay(cluster, 1, 10)
    cluster.run("archive --to out --until-now")
    file = max(cluster.folder.glob("out/changes/*/*.parquet"))
    sound = file.read_bytes()
    for at in [*range(0, len(sound), len(sound) // 20), sound.index(b"HOTEL")]:
        file.write_bytes(sound[:at] + bytes([sound[at] ^ 16]) + sound[at + 1 :])
        with pytest.raises(duckdb.Error, match=f"{file.name} is not what was published"):
            settle(cluster)

    # Release 0.3 leaves no digests. Only a sound file gets one afterward.
    shutil.rmtree(cluster.folder / "out/_digests")
    with pytest.raises(duckdb.Error, match="is not what was published"):
        settle(cluster)
    assert "is written again from the feed" in cluster.run("archive --to out --until-now").stderr
    assert settle(cluster) == [("HOTEL", 10)]


def test_the_query_fails_if_a_file_is_replaced_while_it_runs(cluster):
    cluster.request("open --account 1 --balance 100")
    pay(cluster, 1, 10)
    before = datetime.fromtimestamp(cluster.changes()[-1]["time_micros"] / 1e6 - 0.0005, UTC)
    cluster.run("archive --to out --until-now")
    *statements, check, result = query(cluster).split(";\n")
    with duckdb.connect() as database:
        database.sql(";\n".join(statements))
        cluster.run(f"archive expire --yes --archive out --before {before:%Y-%m-%dT%H:%M:%S.%fZ}")
        with pytest.raises(duckdb.Error, match="the files changed during the query"):
            database.sql(f"{check};{result}").fetchall()


def test_after_an_expiry_no_sum_goes_to_the_wrong_merchant_or_currency(cluster):
    def expire_so_far():
        before = datetime.fromtimestamp(cluster.changes()[-1]["time_micros"] / 1e6 + 0.0005, UTC)
        time.sleep(0.01)
        cluster.run("archive --to out --until-now")
        cluster.run(f"archive expire --yes --archive out --before {before:%Y-%m-%dT%H:%M:%S.%fZ}")

    # The expiry is in the middle of today, which the query would refuse outright.
    as_if_at_midnight = "epoch_us(getvariable('first_day')) <", "gapless_since_micros <"
    in_euros = "NULL::INTEGER", "978"
    cluster.request("open --account 1 --balance 10000 --currency 978")
    hold = pay(cluster, 1, 6_000, "/holds")
    expire_so_far()
    pay(cluster, 1, 70)
    cluster.run("archive --to out --until-now")
    with pytest.raises(duckdb.Error, match="begins after the first day"):
        settle(cluster)
    with pytest.raises(duckdb.Error, match="set usual_currency"):
        settle(cluster, as_if_at_midnight)
    assert settle(cluster, as_if_at_midnight, in_euros) == [("HOTEL", 70)]
    Curl(cluster.http).decide("POST", 1, f"/holds/{hold}/captures", {"amount": 5_000})
    cluster.run("archive --to out --until-now")
    with pytest.raises(duckdb.Error, match="its merchant is unknown"):
        settle(cluster, as_if_at_midnight, in_euros)


def test_a_damaged_run_is_written_again_from_the_feed_before_it_is_published(cluster):
    cluster.request("open --account 1 --balance 100")
    pay(cluster, 1, 10)
    archiver = cluster.start("archive --to out --file-seconds 3600")
    eventually("the payment", lambda: "authorize" in cluster.run("lookup --archive out --account 1", check=False).stdout)
    archiver.kill()
    for run in cluster.folder.glob("out/_lookup/*.run"):
        run.write_bytes(run.read_bytes().replace(b"HOTEL", b"MOTEL"))
    assert "is written again from the feed" in cluster.run("archive --to out --until-now").stderr
    assert settle(cluster) == [("HOTEL", 10)]


def test_no_reversal_or_decline_takes_a_sale_from_its_merchant(cluster):
    cluster.request("open --account 1 --balance 1000 --currency 978")
    decline, sale, reversal = ("request", "A01", 5_000, "OTHER"), ("advice", "P01", 100, "HOTEL"), ("reversal", "P01", 80, "SWITCH")
    for messages in *permutations([decline, sale, reversal]), [("advice", "P01", 100, None), reversal]:
        path = f"/purchases/{new_key()}/events"
        for class_, step, amount, merchant in messages:
            event = {"class": class_, "step": step, "amount": amount, "currency": 978}
            Curl(cluster.http).decide("POST", 1, path, event | ({"reference": {"merchant": merchant}} if merchant else {}))
    cluster.run("archive --to out --until-now")
    assert settle(cluster) == [("HOTEL", 6 * 80), (None, 80)]
