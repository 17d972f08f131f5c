"""The archive as DuckDB, curl, Python and the command line see it, in a folder and in a bucket."""

import json
import os
import re
import signal
import sys
from datetime import UTC, datetime
from itertools import dropwhile
from uuid import UUID

import boto3
import clockwork
import duckdb
import pytest
from clients import Curl, about, message, new_key
from documents import blocks, run
from processes import Cluster, eventually
from test_documents import assert_session_works, assert_shows
from test_feed import shard_of

LOAD = "load --accounts 1000 --opening-balance 100000 --limit 0 --gateways 4 --rate 5000 --mix cards"
REFERENCE = {"retrieval_number": "700512000017", "merchant": "CAFE ON THE WAY", "category": "5812"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("archive"), crash_after=5000, options="--archive") as cluster:
        yield cluster


def find(curl, card, key):
    return curl.call("GET", f"/v1/accounts/{card}/authorizations/{key}")


def test_an_authorization_is_found_as_soon_as_it_is_answered_with_its_reference(cluster, curl, card):
    key = new_key()
    answer = curl.decide("POST", card, "/authorizations", {"amount": 450, "reference": REFERENCE}, key)
    found = find(curl, card, key).body
    expected = {name: answer[name] for name in ("outcome", "slot", "place", "balance")}
    assert found.items() >= (expected | REFERENCE | {"kind": "authorize", "amount": "450", "reversed": False}).items()
    missing = find(curl, card, new_key())
    assert (missing.status, missing.body["outcome"]) == (404, "not_found")

    curl.decide("POST", card, "/reversals", {"id": key})
    eventually("the reversal", lambda: find(curl, card, key).body["reversed"])
    history = clockwork.Archive(cluster.folder / "archive").authorization(int(card), UUID(key))
    assert history.reversed and history.first.merchant == "CAFE ON THE WAY"
    assert history.first.position == (int(answer["slot"]), int(answer["place"]))
    lookup = f"lookup --archive archive --account {card} --json --id"
    assert [it["kind"] for it in json.loads(cluster.run(f"{lookup} {key}").stdout)["changes"]] == ["authorize", "reverse"]
    assert cluster.run(f"{lookup} {new_key()}", check=False).returncode == 1


def test_python_and_the_edge_agree_that_a_refund_was_reversed(cluster, curl, line, card):
    refund = message("0200", card, 500, f3="200000")
    assert [line.ask(it)["39"] for it in (refund, about("0420", refund, f3="200000"))] == ["00", "00"]
    archive = clockwork.Archive(cluster.folder / "archive")

    id = UUID(refund["62"][:32])
    eventually("the reversal", lambda: find(curl, card, id).body["reversed"])
    history = archive.authorization(int(card), id)
    assert history.reversed and [it.posted_change for it in (history.first, *history.reversals)] == [500, -500]


def test_nothing_counts_as_reversed_while_some_of_its_money_stands(cluster, curl, line, card):
    curl.decide("POST", card, "/holds", {"amount": 1_000}, hold := new_key())
    curl.decide("POST", card, f"/holds/{hold}/captures", {"amount": 900})
    curl.decide("POST", card, "/reversals", {"id": hold})
    sale = message("0200", card, 1_000)
    assert [line.ask(it)["39"] for it in (sale, about("0420", sale, f95=f"{900:012}" + "0" * 30))] == ["00", "00"]
    cluster.run("archive --until-now")
    archive = clockwork.Archive(cluster.folder / "archive")
    for id in UUID(hold), UUID(sale["62"][:32]):
        found = find(curl, card, id).body
        assert found["reversals"] and not found["reversed"] and not archive.authorization(int(card), id).reversed


def test_a_hold_counts_as_reversed_whether_or_not_its_increase_was_reversed_first(cluster, curl, card):
    for first in 0, 1:
        curl.decide("POST", card, "/holds", {"amount": 100}, hold := new_key())
        curl.decide("POST", card, f"/holds/{hold}/increases", {"amount": 50}, increase := new_key())
        for id in [increase, hold][first:]:
            curl.decide("POST", card, "/reversals", {"id": id})
        cluster.run("archive --until-now")
        assert clockwork.Archive(cluster.folder / "archive").authorization(int(card), UUID(hold)).reversed


def test_transactions_come_in_pages_and_by_time_with_arrears_and_authors(cluster, curl, card):
    for amount in range(1, 10):
        curl.decide("POST", card, "/authorizations", {"amount": amount})
    curl.decide("POST", card, "/postings", {"amount": 10_000})
    curl.decide("POST", card, "/credits", {"amount": 100}, last := new_key())
    assert find(curl, card, last).status == 200

    def over_http(query):
        before = ""
        while before is not None:
            page = curl.call("GET", f"/v1/accounts/{card}/transactions?limit=5{query}{before}").body
            yield from page["transactions"]
            before = page.get("next") and f"&before={page['next']}"

    listed = list(over_http(""))
    assert [int(it["amount"]) for it in listed] == [100, 10_000, *range(9, 0, -1), 10_000]
    assert [(it["arrears_change"], it.get("author")) for it in listed[:3]] == [("-45", "issuer"), ("45", "issuer"), ("0", None)]
    since, until = listed[8]["time"], listed[1]["time"]
    assert list(over_http(f"&from={since}&until={until}")) == listed[2:9]

    archive, times = clockwork.Archive(cluster.folder / "archive"), [*map(datetime.fromisoformat, (since, until))]
    # The edge has waited for the account's own shard. Python does not wait, and gives the time of the slowest.
    newest = datetime.fromisoformat(listed[0]["time"])
    eventually("every shard", lambda: archive.transactions(int(card), limit=1).coverage.through >= newest)
    first = archive.transactions(int(card), since=times[0], until=times[1], limit=4)
    second = archive.transactions(int(card), since=times[0], until=times[1], before=first.next)
    assert [it.id.hex for it in first.transactions + second.transactions] == [it["id"] for it in listed[2:9]]
    assert second.next is None and times[1] < second.coverage.through <= datetime.now(UTC)
    page = json.loads(cluster.run(f"lookup --archive archive --account {card} --from {since} --limit 5 --json").stdout)
    rest = json.loads(cluster.run(f"lookup --archive archive --account {card} --from {since} --before {page['next']} --json").stdout)
    assert [it["id"] for it in page["changes"] + rest["changes"]] == [it["id"] for it in listed[:9]]
    with pytest.raises(clockwork.ArchiveError, match="there is no archive"):
        clockwork.Archive(cluster.folder / "elsewhere").transactions(1)


def test_a_gateway_finds_its_authorizations_and_nothing_of_the_issuers(cluster, curl, card):
    cluster.run("certificate issue lookups --role issuer --host 127.0.0.1")
    edge = cluster.start_edge("--tls --archive archive", through=["env", f"CLOCKWORK_IDENTITY={cluster.holder('lookups')}"])
    gateway = Curl(edge.http, "--cacert", cluster.authorities, "--cert", cluster.holder("gateway"))
    gateway.decide("POST", card, "/authorizations", {"amount": 1}, payment := new_key())
    curl.decide("POST", card, "/credits", {"amount": 1}, credit := new_key())
    assert [find(gateway, card, key).status for key in (payment, credit)] == [200, 403]
    assert gateway.call("GET", f"/v1/authorizations/{payment}").status == 403
    assert gateway.call("GET", f"/v1/accounts/{card}/transactions").status == 403


def test_an_edge_answers_a_lookup_only_while_the_shard_confirms_the_archives_history(tmp_path):
    """A shard that is silent may have accepted a loss since the archiver last ran."""
    with Cluster(tmp_path, crash_after=5000, options="--archive --shards 1") as cluster:
        card = (curl := Curl(cluster.start_edge("--archive archive").http)).open(1)
        curl.decide("POST", card, "/authorizations", {"amount": 1}, key := new_key())
        assert find(curl, card, key).status == 200
        pids = [node["pid"] for node in cluster.nodes_once_serving()]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            eventually("a refusal", lambda: curl.once("GET", f"/v1/accounts/{card}/authorizations/{key}").status == 503)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


def test_after_a_restore_that_names_the_archive_neither_a_query_nor_python_shows_what_it_has_undone(tmp_path):
    with Cluster(tmp_path, crash_after=5000) as cluster:
        cluster.request("open --account 1 --balance 1000")
        cluster.run("backup --to saved")
        cluster.request("authorize --account 1 --amount 2")
        cluster.run("archive --to out --until-now")
        cluster.run("restore --from saved --dir new --archive out --set account_memory=16MiB --set id_memory=32MiB --set log_bytes=16MiB")
    for condition in ("true", "date >= '2000-01-01'", "date < '2999-01-01' AND account = 1"):
        with pytest.raises(duckdb.Error):
            duckdb.sql(f"SELECT sum(amount) FROM '{tmp_path}/out/changes/*/*.parquet' WHERE {condition}").fetchall()
    (day,) = tmp_path.glob("out/changes/date=*")
    with pytest.raises(duckdb.Error):
        duckdb.sql(f"SELECT sum(amount) FROM '{day}/*.parquet'").fetchall()
    with pytest.raises(clockwork.ArchiveError, match="may have given up"):
        clockwork.Archive(tmp_path / "out").transactions(1)


def test_the_guide_shows_what_happens(cluster):
    assert_session_works(cluster, blocks("operating/archive.md", "console").replace("ledger/", "").replace("http://127.0.0.1:8080", cluster.http))
    python = blocks("operating/archive.md", "python").replace("ledger/", "")
    assert_shows(run(cluster, sys.executable, "-c", python), re.findall(r"(?m)^ *print.*  # (.*)$", python))
    sql = blocks("operating/archive.md", "sql").replace("ledger/", f"{cluster.folder}/")
    eventually("a file", lambda: any(cluster.folder.glob("archive/changes/*/*.parquet")))

    def takings():
        try:
            return duckdb.sql(sql).fetchall()
        except duckdb.Error as error:
            # The query rightly refuses while a busy host keeps a shard's archive 10 s behind.
            assert "the archive is behind" in str(error).partition("\n")[0]
            return []

    eventually("the merchant", lambda: ("BAKERY", 1250) in takings())


class Folder:
    place, keys = "out", []

    def __init__(self, cluster):
        self.folder = cluster.folder / self.place

    def published(self):
        return list(self.folder.glob("changes/*/*.parquet"))

    def download(self):
        return self.folder


class Bucket:
    """In an S3 server of its own. `keys` gives a command what it needs to reach that."""

    place = "s3://vault/feed"

    def __init__(self, cluster):
        # The shell runs moto in place of our program, whose path it gets as $0.
        server = cluster.start("s3", through=["sh", "-c", "exec moto_server --host 127.0.0.1 --port 0"])
        url, self.folder = server.wait_for(r"Running on (http://[\d.:]+)")[1], cluster.folder / "downloaded"
        self.keys = ["env", "AWS_ACCESS_KEY_ID=a", "AWS_SECRET_ACCESS_KEY=b", f"AWS_ENDPOINT={url}", "AWS_ALLOW_HTTP=true"]
        s3 = boto3.resource("s3", "us-east-1", endpoint_url=url, aws_access_key_id="a", aws_secret_access_key="b")
        self.bucket = s3.create_bucket(Bucket="vault")

    def published(self):
        return list(self.bucket.objects.filter(Prefix="feed/changes/"))

    def download(self):
        """DuckDB would have to fetch an extension to read the bucket itself."""
        for file in self.published():
            (path := self.folder / file.key).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(file.get()["Body"].read())
        return self.folder / "feed"


def test_in_a_bucket_a_restores_notice_stops_lookups_until_the_new_clusters_archiver_has_run(tmp_path):
    def succeeds(cluster, line):
        return cluster.start(line, through=bucket.keys).process.wait() == 0

    archive, lookup = f"archive --to {Bucket.place} --until-now", f"lookup --archive {Bucket.place} --account 1 --cluster absent.toml"
    with Cluster(tmp_path, crash_after=5000) as old:
        bucket = Bucket(old)
        old.request("open --account 1 --balance 1000")
        old.run("backup --to saved")
        old.request("authorize --account 1 --amount 2")
        assert succeeds(old, archive) and succeeds(old, lookup)
        sizes = "--set account_memory=16MiB --set id_memory=32MiB --set log_bytes=16MiB"
        assert succeeds(old, f"restore --from saved --dir new --spares 0 {sizes} --set archive={Bucket.place}")
        old.start(lookup, through=bucket.keys).wait_for("may have given up")
        with Cluster(tmp_path / "new", crash_after=5000) as new:
            assert succeeds(new, f"{archive} --after-restore") and succeeds(new, lookup)
        assert duckdb.sql(f"SELECT amount FROM '{bucket.download()}/changes/*/*.parquet'").fetchall() == [(1000,)]


@pytest.mark.parametrize("kind", [Folder, Bucket])
def test_it_has_the_whole_feed_once_through_kills_of_the_archiver_and_a_failover(tmp_path, kind):
    with Cluster(tmp_path, crash_after=300, options="--shards 2") as cluster:
        store = kind(cluster)
        place, keys = store.place, store.keys
        command = f"archive --to {place} --file-records 2000 --file-seconds 1"
        load = cluster.start(f"{LOAD} --seconds 8")
        load.wait_for("load started")
        for turn in range(8):
            before = len(store.published())
            archiver = cluster.start(command, through=keys)
            archiver.wait_for("archiving the feed")
            if turn == 3:
                os.kill(cluster.nodes_once_serving()[0]["pid"], signal.SIGKILL)
            cluster.run(f"open --account {5000 + turn} --balance 1", check=False)
            eventually("another file", lambda: len(store.published()) > before)
            assert archiver.process.poll() is None, archiver.output.read_text()
            archiver.kill()
        assert load.process.wait() == 0, load.output.read_text()
        last = cluster.start(f"{command} --until-now", through=keys)
        assert last.process.wait() == 0, last.output.read_text()
        feed = cluster.changes()

        curl = Curl(cluster.start_edge(f"--archive {place}", through=keys).http)
        payments = [line for line in feed if line["kind"] == "authorize"]
        for line in payments[:: len(payments) // 20]:
            found = find(curl, line["account"], line["id"]).body
            assert (int(found["slot"]), int(found["place"])) == (line["slot"], line["place"])
        published = store.download() / "changes/*/*.parquet"

    query = f"SELECT * EXCLUDE (time, date), epoch_us(time) AS time_micros FROM '{published}' ORDER BY slot, place"
    result = duckdb.sql(query)
    rows = [dict(zip(result.columns, row)) for row in result.fetchall()]
    # Holds go on expiring, and each shard's files may end at another of those.
    ends = {shard_of(row["place"]): (row["slot"], row["place"]) for row in rows}
    is_covered = lambda line: (line["slot"], line["place"]) <= ends[shard_of(line["place"])]
    for row, line in zip(rows, filter(is_covered, feed), strict=True):
        given = {name: value.hex() if isinstance(value, bytes) else value for name, value in row.items() if value is not None}
        assert given | {name: line[name] for name in ("position", "bookmark")} == {"arrears_change": 0} | line
    assert len(rows) > 10_000 and all(line["kind"] == "expire_hold" for line in dropwhile(is_covered, feed))
