"""Backups and the archive on a real S3 server, of whose calls every third fails."""

import json
import os

import duckdb
import pytest
from processes import TIMEOUT, Cluster, eventually
from seaweedfs import FAULTS, Relay, SeaweedFs

WEED = os.environ.get("CLOCKWORK_WEED")
pytestmark = pytest.mark.skipif(not WEED, reason="install SeaweedFS or micromamba, or name `weed` in CLOCKWORK_WEED")


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    with SeaweedFs(WEED, tmp_path_factory.mktemp("weed")) as store:
        yield store


@pytest.fixture
def relay(store):
    relay = Relay(store.port)
    yield relay
    relay.server.shutdown()


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), crash_after=5000, options="--shards 2") as cluster:
        for account in range(1, 9):
            cluster.request(f"open --account {account} --balance 1000")
        yield cluster


def finish(cluster, relay, line):
    command = cluster.start(line, through=relay.keys)
    assert command.process.wait(4 * TIMEOUT) == 0, command.output.read_text()
    return command.output.read_text()


def has_met_every_fault(relay, kind):
    return all(relay.met[kind, fault] for fault in FAULTS)


def test_backups_are_whole_and_restore_whichever_calls_fail(cluster, relay, tmp_path):
    taken = 0
    while not has_met_every_fault(relay, "PUT"):
        taken += 1
        cluster.request("authorize --account 7 --amount 1")
        finish(cluster, relay, f"backup --to s3://vault/backup-{taken}")
        finish(cluster, relay, f"backup --verify s3://vault/backup-{taken}")
    sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=32MiB"
    finish(cluster, relay, f"restore --from s3://vault/backup-{taken} --dir {tmp_path}/new --spares 1 {sizes}")
    with Cluster(tmp_path / "new", crash_after=5000, spares=1) as restored:
        balances = [restored.request(f"balance --account {account}")["balance"] for account in (6, 7)]
    assert balances == [1000, 1000 - taken]


def test_a_follower_that_is_killed_loses_no_moment_whichever_calls_fail(cluster, relay, tmp_path):
    slots = []
    while len(slots) < 3 or not has_met_every_fault(relay, "PUT"):
        follower = cluster.start("backup --follow --to s3://vault/followed", through=relay.keys)
        eventually("the backup", lambda: cluster.status()["backup"])
        slots.append(cluster.request("authorize --account 7 --amount 1")["slot"])
        eventually("the payment", lambda: cluster.status()["backup"]["slot"] >= slots[-1])
        follower.process.kill()
        follower.process.wait()
    sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=32MiB --without-archive"
    for name, moment, balance in (("latest", "", 1000 - len(slots)), ("earlier", f"--at-slot {slots[1]}", 998)):
        finish(cluster, relay, f"restore --from s3://vault/followed {moment} --dir {tmp_path}/{name} --spares 1 {sizes}")
        with Cluster(tmp_path / name, crash_after=5000, spares=1) as restored:
            assert restored.request("balance --account 7")["balance"] == balance


def test_an_archiver_that_is_killed_as_it_publishes_resumes_and_has_each_payment_once(cluster, store, relay):
    archive, paid = "archive --to s3://vault/feed --file-seconds 1", []
    while len(paid) < 3 or not has_met_every_fault(relay, "PUT"):
        before = len(store.files("feed/changes/"))
        archiver = cluster.start(archive, through=relay.keys)
        paid.append(len(paid) + 1)
        assert cluster.request(f"authorize --account {1 + len(paid) % 8} --amount {paid[-1]}")["outcome"] == "ok"

        def has_published(archiver=archiver, before=before):
            assert archiver.process.poll() is None, archiver.output.read_text()
            return len(store.files("feed/changes/")) > before

        eventually("another file", has_published)
        archiver.kill()
    finish(cluster, relay, f"{archive} --until-now")

    for number, contents in enumerate(store.files("feed/changes/").values()):
        (cluster.folder / f"copy-{number}.parquet").write_bytes(contents)
    query = f"SELECT amount FROM '{cluster.folder}/copy-*.parquet' WHERE kind = 'authorize' ORDER BY amount"
    assert [amount for (amount,) in duckdb.connect().sql(query).fetchall()] == paid
    found = finish(cluster, relay, "lookup --archive s3://vault/feed --account 2 --json")
    page = json.loads(next(line for line in found.splitlines() if line.startswith("{")))
    assert page["changes"][-1]["kind"] == "open" and page["changes"][-2]["amount"] == 1
