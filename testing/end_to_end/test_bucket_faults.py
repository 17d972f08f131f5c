"""The archive and backups in a bucket that fails a call, loses a reply or is slow, and has two writers."""

import json
import threading

import duckdb
import pytest
from buckets import FaultyBucket, error
from processes import TIMEOUT, Cluster, eventually

ARCHIVE = "archive --to s3://vault/feed --until-now"


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), crash_after=5000, options="--shards 1") as cluster:
        cluster.request("open --account 7 --balance 100")
        yield cluster


@pytest.fixture
def bucket():
    bucket = FaultyBucket()
    yield bucket
    bucket.server.shutdown()


def finish(cluster, bucket, line, caller="only"):
    command = cluster.start(line, through=bucket.keys(caller))
    assert command.process.wait() == 0, command.output.read_text()


def published_amounts(cluster, bucket):
    amounts, copy = [], cluster.folder / "copy.parquet"
    for name in sorted(name for name in list(bucket.objects) if name.startswith("feed/changes/")):
        copy.write_bytes(bucket.objects[name])
        amounts += [row[0] for row in duckdb.connect().sql(f"SELECT amount FROM '{copy}' ORDER BY slot").fetchall()]
    return amounts


def once(is_wanted, then):
    """A hook for the bucket, which acts on the first call that `is_wanted`, and then has `was_met` set."""

    def hook(*call):
        if is_wanted(*call) and not hook.was_met.is_set():
            hook.was_met.set()
            return then()

    hook.was_met = threading.Event()
    return hook


def test_a_conflict_on_publishing_loses_no_file(cluster, bucket):
    bucket.before = once(lambda _, action, name: action == "PUT" and "/changes/" in name, lambda: error(409, "OperationAborted"))
    finish(cluster, bucket, ARCHIVE)
    assert bucket.before.was_met.is_set() and published_amounts(cluster, bucket) == [100]


def test_a_lost_reply_to_the_manifests_write_is_not_taken_for_another_writer(cluster, bucket):
    is_manifest = lambda _, action, name: action == "PUT" and name.endswith("3.jsonl")
    bucket.after = once(is_manifest, lambda: error(503, "SlowDown"))
    finish(cluster, bucket, ARCHIVE)
    assert bucket.after.was_met.is_set() and published_amounts(cluster, bucket) == [100]


def test_an_archiver_that_stalls_as_it_takes_out_a_loss_leaves_anothers_files_alone(cluster, bucket, tmp_path):
    cluster.run("backup --to saved")
    finish(cluster, bucket, ARCHIVE)
    sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=32MiB"
    cluster.run(f"restore --from saved --dir {tmp_path}/new --spares 1 {sizes}")
    with Cluster(tmp_path / "new", crash_after=5000, spares=1) as restored:
        latest = lambda: bucket.objects[max(name for name in list(bucket.objects) if name.endswith("jsonl") and "_commits" in name)]
        is_repairing = lambda: json.loads(latest().splitlines()[0])["losses"]
        is_slow = lambda *call: call == ("first", "LIST", "feed/changes/") and is_repairing()
        may_go = threading.Event()
        bucket.before = once(is_slow, lambda: may_go.wait(TIMEOUT) and None)
        first = restored.start(f"{ARCHIVE} --after-restore", through=bucket.keys("first"))
        assert bucket.before.was_met.wait(TIMEOUT), first.output.read_text()
        restored.request("credit --account 7 --amount 5")
        finish(restored, bucket, ARCHIVE, "second")
        may_go.set()
        assert first.process.wait() == 0, first.output.read_text()
        assert published_amounts(restored, bucket) == [100, 5]


def test_of_two_backups_that_find_a_prefix_empty_only_one_succeeds(cluster, bucket):
    may_go = threading.Event()

    def hold_the_first(caller, action, _):
        if (caller, action) == ("first", "PUT"):
            held.append(caller)
            may_go.wait(TIMEOUT)

    held, bucket.before = [], hold_the_first
    first = cluster.start("backup --to s3://vault/monday", through=bucket.keys("first"))
    eventually("its first write", lambda: held)
    cluster.request("credit --account 7 --amount 5")
    finish(cluster, bucket, "backup --to s3://vault/monday", "second")
    files = dict(bucket.objects)
    may_go.set()
    assert first.process.wait() != 0 and bucket.objects == files
    finish(cluster, bucket, "backup --verify s3://vault/monday")


def test_a_folders_marker_is_neither_a_notice_nor_a_backups_file(cluster, bucket):
    bucket.objects |= {"feed/changes/unconfirmed/": b"", "monday/": b""}
    for line in ARCHIVE, "lookup --archive s3://vault/feed --account 7", "backup --to s3://vault/monday":
        finish(cluster, bucket, line)
