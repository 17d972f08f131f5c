"""Several archivers, shards that are down, and an archive whose old changes are removed."""

import asyncio
import json
import os
import re
import signal
import time
from datetime import datetime
from uuid import UUID

import clockwork
import duckdb
import pytest
from processes import TIMEOUT, Cluster, eventually
from test_archive import LOAD, Bucket, Folder, find

from clients import Curl, new_key


def shard_of(answer):
    return int(answer["place"]) >> 32


def a_card_of_each_shard(curl):
    cards = {}
    while len(cards) < 2:
        card = curl.open(10**9)
        cards[shard_of(curl.decide("POST", card, "/authorizations", {"amount": 1}))] = card
    return cards


def positions(files):
    return duckdb.sql(f"SELECT slot, place FROM '{files}/changes/*/*.parquet' ORDER BY ALL").fetchall()


@pytest.mark.parametrize("kind", [Folder, Bucket])
def test_archivers_divide_the_shards_and_one_that_is_frozen_is_replaced_and_publishes_nothing_twice(tmp_path, kind):
    with Cluster(tmp_path, crash_after=5000, options="--shards 2") as cluster:
        store = kind(cluster)
        command = f"archive --to {store.place} --file-seconds 1"
        load = cluster.start(f"{LOAD} --seconds 600")
        load.wait_for("load started")
        first = cluster.start(command, through=store.keys)
        first.wait_for(r"shards \[0, 1\]")
        second = cluster.start(command, through=store.keys)
        first.wait_for(r"shards \[1\]")
        second.wait_for(r"shards \[0\]")

        def publishes():
            before = len(store.published())
            eventually("more files", lambda: time.sleep(0.2) or len(store.published()) > before + 1)

        # Each is the one that publishes when it is frozen, as the last to join is.
        for frozen, other in [(second, first), (second, first), (first, second)]:
            publishes()
            terms = other.output.read_text().count("shards [0, 1]")
            frozen.process.send_signal(signal.SIGSTOP)
            eventually("a takeover", lambda: other.output.read_text().count("shards [0, 1]") > terms)  # noqa: B023
            publishes()
            frozen.process.send_signal(signal.SIGCONT)
            eventually("its return", lambda: "shards [1]" in other.output.read_text().rsplit("shards [0, 1]", 1)[1])  # noqa: B023
        load.kill()
        last = cluster.start(f"{command} --until-now", through=store.keys)
        assert last.process.wait() == 0, last.output.read_text()
        for archiver in first, second:
            archiver.process.terminate()
            assert archiver.process.wait() == 0, archiver.output.read_text()
        feed, published = cluster.changes(), positions(store.download())
    # Holds go on expiring, and each shard's files may end at another of those.
    in_order = sorted((line["slot"], line["place"]) for line in feed)
    end = max((line["slot"], line["place"]) for line in feed if line["kind"] != "expire_hold")
    assert [it for it in published if it <= end] == [it for it in in_order if it <= end]
    assert len(set(published)) == len(published) > 10_000


async def pay_often(cluster, account, count):
    endpoints = clockwork.Endpoints.from_cluster_file(cluster.folder / "cluster.toml")
    async with await clockwork.AsyncClient.connect(endpoints) as gateway:
        while count > 0:
            payments = (gateway.authorize(account, clockwork.new_id(), 1) for _ in range(500))
            replies = await asyncio.gather(*payments, return_exceptions=True)
            count -= sum(isinstance(reply, clockwork.Decision) and reply.ok for reply in replies)
            await asyncio.sleep(0.02)


def test_a_shard_that_is_down_stops_neither_the_payments_nor_the_lookups_nor_the_late_requests_of_another(tmp_path):
    small = "--set feed_bytes=1MiB --set id_memory=1MiB --set retry_window_millis=2000"
    with Cluster(tmp_path, crash_after=5000, options=f"--archive --shards 2 {small}") as cluster:
        cards = a_card_of_each_shard(curl := Curl(cluster.http))
        assert find(curl, cards[1], new_key()).status == 404
        for node in cluster.nodes_once_serving():
            if node["shard"] == 1:
                os.kill(node["pid"], signal.SIGKILL)
        answer = curl.decide("POST", cards[0], "/authorizations", {"amount": 7}, key := new_key())
        # More than the feed has space for, so it must have dropped some. That also has the ledger forget the key.
        asyncio.run(asyncio.wait_for(pay_often(cluster, int(cards[0]), 80_000), TIMEOUT))
        assert find(curl, cards[0], key).body["slot"] == answer["slot"]
        assert find(curl, cards[0], new_key()).status == 404
        reversal = curl.decide("POST", cards[0], "/reversals", {"id": key})
        assert reversal["outcome"] == "ok"
        assert eventually("its record", lambda: find(curl, cards[0], key).body["reversals"])[0]["author"] == "issuer", "it came late"


def expect_archiving(curl, card):
    answer = curl.decide("POST", card, "/authorizations", {"amount": 7}, key := new_key())
    assert find(curl, card, key).body["slot"] == answer["slot"]


def test_a_shard_that_needs_its_gap_accepted_ends_the_archivers_only_when_no_other_is_left(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 2 --set archive=out --set feed_bytes=1MiB") as cluster:
        cards = a_card_of_each_shard(curl := Curl(cluster.http))

        def outrun(shard):
            asyncio.run(asyncio.wait_for(pay_often(cluster, int(cards[shard]), 80_000), TIMEOUT))

        cluster.run("archive --until-now")
        outrun(1)
        archivers = [cluster.start("archive") for _ in range(2)]
        for archiver in archivers:
            archiver.wait_for(r"shards \[\d\]")
        eventually("the complaint", lambda: any("--accept-gap" in it.output.read_text() for it in archivers))
        expect_archiving(curl, cards[0])
        # The newest archiver gets shard 0, so these two must look at another's shard.
        assert "the archive of shard 1 ends" in cluster.run("archive --until-now", check=False).stderr
        cluster.run("archive --until-now --accept-gap")
        expect_archiving(curl, cards[1])
        for archiver in archivers:
            assert archiver.process.poll() is None, archiver.output.read_text()
            archiver.kill()

        outrun(0)
        outrun(1)
        for archiver in [cluster.start("archive") for _ in range(2)]:
            assert archiver.process.wait(TIMEOUT) != 0 and "--accept-gap" in archiver.output.read_text()


def test_until_now_goes_on_with_its_own_shard_while_it_waits_for_one_that_has_died(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 2 --set archive=out") as cluster:
        cards, other = a_card_of_each_shard(curl := Curl(cluster.http)), cluster.start("archive")
        expect_archiving(curl, cards[1])
        doomed = [node["pid"] for node in cluster.nodes_once_serving() if node["shard"] == 1]
        # So shard 1 is not archived up to the barrier.
        other.process.send_signal(signal.SIGSTOP)
        cluster.start("archive --until-now").wait_for(r"shards \[0\]")
        for pid in doomed:
            os.kill(pid, signal.SIGKILL)
        other.process.send_signal(signal.SIGCONT)
        for _ in range(3):
            expect_archiving(curl, cards[0])


def test_an_archiver_that_knows_the_place_by_another_name_does_not_have_its_shards_refuse_payments(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--archive --shards 1 --set feed_bytes=1MiB") as cluster:
        card = (curl := Curl(cluster.http)).open(10**9)
        assert find(curl, card, new_key()).status == 404
        text = (tmp_path / "cluster.toml").read_text()
        (tmp_path / "other.toml").write_text(re.sub(r"(?m)^archive = .*", 'archive = "another-mount"', text))
        cluster.start("archive --cluster other.toml --to archive").wait_for(r"(?s)another-mount.*shards \[0\]")
        asyncio.run(asyncio.wait_for(pay_often(cluster, int(card), 80_000), TIMEOUT))


def test_every_reader_stops_at_what_has_expired_and_a_missing_file_is_an_error_that_says_so(tmp_path):
    with Cluster(tmp_path, crash_after=5000, options="--shards 2 --set archive=out") as cluster:
        cluster.start("archive --file-seconds 0").wait_for("archiving the feed")
        card = (curl := Curl(cluster.http)).open(100)
        old, new = (UUID(new_key()).hex for _ in range(2))
        for amount, key in enumerate((old, new), 1):
            curl.decide("POST", card, "/authorizations", {"amount": amount}, key)
        horizon = find(curl, card, new).body["time"]
        assert "give --before no later" in cluster.run("archive expire --yes --before 2999-01-01", check=False).stderr
        eventually("the expiry", lambda: cluster.run(f"archive expire --yes --before {horizon}", check=False).returncode == 0)

        assert "may lack earlier ones" in find(curl, card, old).body["detail"]
        page = curl.call("GET", f"/v1/accounts/{card}/transactions").body
        assert ([it["id"] for it in page["transactions"]], page["archive"]["gapless_since"]) == ([new], horizon)
        page = clockwork.Archive(tmp_path / "out").transactions(int(card))
        assert len(page.transactions) == 1 and page.coverage.since == datetime.fromisoformat(horizon)
        page = json.loads(cluster.run(f"lookup --archive out --account {card} --json").stdout)
        assert [it["id"] for it in page["changes"]] == [new] and page["next"] is None
        assert duckdb.sql(f"SELECT amount FROM '{tmp_path}/out/changes/*/*.parquet'").fetchall() == [(2,)]

        for file in [*tmp_path.glob("out/changes/*/*.parquet"), *tmp_path.glob("out/_lookup/*.index")]:
            file.unlink()
        for path in "transactions", f"authorizations/{new}":
            answer = curl.once("GET", f"/v1/accounts/{card}/{path}")
            assert answer.status == 500 and "missing" in answer.body["detail"], answer.body
        assert "is missing; put it back" in cluster.run(f"lookup --archive out --account {card}", check=False).stderr
