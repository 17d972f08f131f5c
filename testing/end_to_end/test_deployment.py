"""A cluster as deploy.md sets it up: started by the units' own lines, with its archive on a real S3 server, and scraped."""

import os
import random
import re
import shlex
import subprocess
import tomllib
from contextlib import ExitStack
from urllib.request import urlopen

import boto3
import pytest
from processes import BINARY, ROOT, TIMEOUT, eventually, start_in
from seaweedfs import KEY, SECRET, SeaweedFs


def line_of(unit, name):
    """What systemd would run."""
    text = (ROOT / f"deploy/clockwork-{unit}.service").read_text()
    variables = dict(shlex.split(it)[0].split("=", 1) for it in re.findall(r"^Environment=(.*)", text, re.MULTILINE))
    line = re.search(r"^ExecStart=\S+ (.*)", text, re.MULTILINE)[1]
    return line.replace("%i", name).replace("$OPTIONS", variables.get("OPTIONS", ""))


def scrape(address):
    try:
        return urlopen(f"http://{address}/metrics", timeout=TIMEOUT).read().decode()
    except OSError:
        return ""


@pytest.fixture
def endpoint(tmp_path_factory):
    """That of a server with the bucket `vault`: SeaweedFS, or moto on a machine without that."""
    folder = tmp_path_factory.mktemp("store")
    if weed := os.environ.get("CLOCKWORK_WEED"):
        with SeaweedFs(weed, folder) as store:
            yield f"http://127.0.0.1:{store.port}"
        return
    # The shell runs moto in place of our program, whose path it gets as $0.
    server = start_in(folder, ["s3"], "info", ["sh", "-c", "exec moto_server --host 127.0.0.1 --port 0"])
    try:
        url = server.wait_for(r"Running on (http://[\d.:]+)")[1]
        s3 = boto3.client("s3", "us-east-1", endpoint_url=url, aws_access_key_id=KEY, aws_secret_access_key=SECRET)
        s3.create_bucket(Bucket="vault")
        yield url
    finally:
        server.kill()


def test_every_process_of_a_deployed_cluster_is_scraped_and_runs_on(tmp_path, endpoint):
    # The ports are the units' own, so the hosts are addresses that no other test has.
    network = f"127.{random.randrange(100, 250)}.{random.randrange(256)}"
    a, b, spare, edge, *archivers = (f"{network}.{host}" for host in range(1, 7))
    keys = ["env", f"AWS_ACCESS_KEY_ID={KEY}", f"AWS_SECRET_ACCESS_KEY={SECRET}", f"AWS_ENDPOINT={endpoint}", "AWS_ALLOW_HTTP=true"]
    started = []

    def run(line):
        return subprocess.run([*keys, BINARY, *line.split()], cwd=tmp_path, capture_output=True, text=True, check=False)

    def succeed(line):
        ran = run(line)
        assert ran.returncode == 0, ran.stderr

    def start(line, *variables):
        started.append(start_in(tmp_path, line.split(), "info", [*keys, *variables]))
        stack.callback(started[-1].kill)

    def expect_metric(address, pattern):
        def is_there():
            assert all(it.process.poll() is None for it in started), [it.output.read_text() for it in started if it.process.poll()]
            return re.search(pattern, scrape(address), re.MULTILINE)

        eventually(f"{pattern} at {address}", is_there)

    sizes = "--accounts 1000 --rate 100 --cores 2 --memory 4GiB --disk 2GiB --set feed_bytes=16MiB --set log_bytes=16MiB"
    patience = "--set crash_after=5000 --set hung_after=30000"
    succeed(f"init {sizes} {patience} --hosts {a},{b} --spares {spare} --archive s3://vault/ledger --no-configuration")
    succeed(f"certificate issue edge --role issuer --host {edge}")
    file = tomllib.loads((tmp_path / "cluster.toml").read_text())
    with ExitStack() as stack:
        for name in file["voters"]:
            start(line_of("arbiter@", name))
        eventually("the configuration", lambda: run("init --configuration").returncode == 0)
        for unit, name in ("node@", "r0s0"), ("node@", "r1s0"), ("spare@", "spare0"):
            start(line_of(unit, name))
        start(line_of("edge", "").replace("0.0.0.0", edge), "CLOCKWORK_IDENTITY=certificates/holders/edge.pem")
        for host in archivers:
            start(line_of("archive", "").replace("0.0.0.0", host).replace("/var/lib/clockwork/archive", "s3://vault/ledger"))
        succeed(f"open --account 1 --balance 100 --deadline-ms {TIMEOUT}000")

        for address in [f"{host}:{port}" for host in (a, b, spare) for port in (7404, 7414)] + [f"{edge}:7405"]:
            expect_metric(address, "^clockwork_")
        for host in archivers * 2:
            expect_metric(f"{host}:7406", "^clockwork_archive_complete_timestamp_seconds [1-9]")
            expect_metric(f"{host}:7406", "^clockwork_archive_certificate_expiry_timestamp_seconds [1-9]")
        eventually("the account in the archive", lambda: "open" in run("lookup --account 1").stdout)
