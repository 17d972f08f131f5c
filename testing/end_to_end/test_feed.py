"""The feed as JSON lines, as binary records and in the archive's Parquet files, as readers that we did not write see them."""

import json
import re
import struct
import subprocess

import duckdb
from processes import BINARY, ROOT, Cluster, eventually

GUIDE = (ROOT / "docs/gateways/feed.md").read_text()
FILES = "changes/*/*.parquet"
NUMBERS = "slot place time_micros account amount available_change posted_change balance".split()
PARQUET = "archive --to out --file-records 1500 --file-seconds 1"


def shard_of(place):
    return place >> 32 & 0xFFFF


def test_killed_parquet_writers_resume_and_all_three_forms_agree(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    out, taken = tmp_path / "out", tmp_path / "taken"
    with Cluster(tmp_path, crash_after=5000) as cluster:
        terms = "--accounts 1000 --opening-balance 100000 --limit 0"
        load = cluster.start(f"load {terms} --gateways 4 --rate 10000 --seconds 4 --mix cards")
        for _ in range(4):
            before = set(out.glob(FILES))
            writers = [cluster.start(PARQUET) for _ in range(2)]
            cluster.run("open --account 5000 --balance 1", check=False)
            eventually("another file", lambda: set(out.glob(FILES)) - before)
            for writer in writers:
                assert writer.process.poll() is None, writer.output.read_text()
                writer.kill()
        assert load.process.wait() == 0
        cluster.run(f"{PARQUET} --until-now")

        # Settlement takes every file away, and the writer still knows where it was.
        taken.mkdir()
        homes = {file.name: file for file in out.glob(FILES)}
        for file in homes.values():
            file.rename(taken / file.name)
        cluster.run(f"open --account {2**64 - 1} --balance 5")
        cluster.run(f"{PARQUET} --until-now")
        for file in taken.iterdir():
            assert not homes[file.name].exists()
            file.rename(homes[file.name])

        lines = cluster.changes()
        binary = subprocess.check_output([BINARY, *"feed --from start --until-now --format binary".split()])
        statement = json.loads(cluster.run("statement --account 2 --json").stdout)["statement"]

    expected = [(*(line[name] for name in NUMBERS), line["id"], line.get("hold")) for line in lines]
    assert len(expected) > 10_000 and {"expire_hold", "capture"} <= {line["kind"] for line in lines}

    columns = ", ".join(NUMBERS).replace("time_micros", "epoch_us(time)")
    files = f"read_parquet('out/{FILES}')"
    all_rows = duckdb.sql(f"SELECT {columns}, id, hold, kind, outcome FROM {files} ORDER BY slot, place").fetchall()
    for shard in {shard_of(line["place"]) for line in lines} | {shard_of(row[1]) for row in all_rows}:
        rows = [(*row[:8], row[8].hex(), row[9] and row[9].hex(), *row[10:]) for row in all_rows if shard_of(row[1]) == shard]
        own = [(*it, line["kind"], line["outcome"]) for it, line in zip(expected, lines) if shard_of(line["place"]) == shard]
        # Each `--until-now` puts a read through the log, where holds may expire. So a later reader may have more, but only that.
        assert rows == own[: len(rows)]
        assert all(it[10] == "expire_hold" and it[0] > rows[-1][0] for it in own[len(rows) :])
    sums = dict(duckdb.sql(re.search(r"(?ms)^```sql\n(.*?)^```", GUIDE)[1]).fetchall())
    assert (sums[2], sums[2**64 - 1]) == (statement["posted"], 5)

    records = struct.iter_unpack(re.search(r'`"(<\w+)"`', GUIDE)[1], binary)
    unpacked = [
        (slot, place, nanos // 1000, account, *money, id[::-1].hex(), hold[::-1].hex() if has_hold else None)
        for slot, place, nanos, account, id, hold, *money, _, _, has_hold in records
    ]
    assert unpacked[: len(expected)] == expected
    assert all(slot > expected[-1][0] and place < 0 for slot, place, *_ in unpacked[len(expected) :])
