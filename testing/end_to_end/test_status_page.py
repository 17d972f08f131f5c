"""The status page in a real browser, while a cluster under checked load loses a node and gets it back."""

import os
import re
import shutil
import signal
from urllib.request import urlopen

import pytest
from browser import Browser
from clients import Curl
from processes import Cluster, eventually

ACCOUNTS = "--accounts 20000 --opening-balance 1000000 --limit 0"
RATE = 2000


@pytest.fixture
def cluster(tmp_path):
    """Its checkpoints come early and are copied slowly, so that a rejoin lasts long enough to be watched."""
    options = "--shards 2 --set checkpoint_every=256KiB --set copy_bytes_per_s=512KiB --set part_bytes=64KiB"
    with Cluster(tmp_path, crash_after=500, options=f"{options} --set skew_bound_micros=100000") as cluster:
        yield cluster


@pytest.fixture
def browser(tmp_path):
    with Browser(tmp_path / "browser") as browser:
        yield browser


def number(text):
    return float(match[0].replace(",", "")) if (match := re.match(r"[\d,.]+", text)) else 0


def wait_for_traffic(browser):
    eventually("the rate", lambda: RATE / 2 < number(browser.text("#rate")) < RATE * 2)
    eventually("the waits", lambda: number(browser.text("#p50")) and number(browser.text("#p99")))


def test_the_page_follows_a_kill_and_a_rejoin_of_the_very_node_that_served_it(cluster, browser):
    nodes = {node["name"]: node for node in cluster.nodes()}
    page = cluster.dev.wait_for(r"status page is at (\S+)")[1]
    assert nodes["r0s0"]["metrics_url"].startswith(page)
    load = cluster.start(f"load {ACCOUNTS} --profile-bytes 256 --gateways 8 --rate {RATE} --seconds 20 --history history")
    browser.visit(page)
    load.wait_for("load started")
    browser.wait_for("#verdict", "All 4 nodes serving")
    browser.wait_for("#arbiter", "Arbiter up")
    assert re.findall(r"r\ds\d", browser.text("#grid")) == list(nodes)
    wait_for_traffic(browser)

    os.kill(nodes["r0s0"]["pid"], signal.SIGKILL)
    cluster.dev.wait_for("r0s0 .*(killed|signal)")
    browser.wait_for("#r0s0 .state", "down")
    browser.wait_for("#verdict", "3 of 4 nodes serving")
    browser.wait_for("#epochs", "no frames from r0s0")
    wait_for_traffic(browser)

    shutil.rmtree(nodes["r0s0"]["data_dir"])
    cluster.start("node --name r0s0")
    browser.wait_for("#r0s0", "Copying a checkpoint from r1s0")
    eventually("progress", lambda: 0 < browser.evaluate("document.querySelector('#r0s0 progress').value") < 1)
    browser.wait_for("#epochs", "r0s0 caught up")
    browser.wait_for("#verdict", "All 4 nodes serving")

    assert load.process.wait() == 0, load.output.read_text()
    cluster.run(f"check history {ACCOUNTS}")
    status = cluster.status()
    homes = tuple(node["metrics_url"].removesuffix("metrics") for node in [*nodes.values(), *status["voters"], *status["edges"]])
    assert all(url.startswith((*homes, "data:")) for url in browser.requests), browser.requests


def test_a_frozen_node_does_not_freeze_the_page_and_a_dead_cluster_is_not_shown_alive(cluster, browser):
    nodes = cluster.nodes()
    browser.visit(nodes[-1]["metrics_url"].removesuffix("metrics"))
    browser.wait_for("#verdict", "All 4 nodes serving")
    os.kill(nodes[1]["pid"], signal.SIGSTOP)
    browser.wait_for("#r0s1 .state", "down")
    browser.wait_for("#epochs", "no frames from r0s1")
    cluster.dev.kill()
    browser.wait_for("#verdict", "No node answers")
    assert browser.text("#rate") == "–"


def test_a_node_that_only_the_browser_cannot_reach_is_not_called_down(cluster, browser):
    nodes = cluster.nodes()
    browser.call("Network.setBlockedURLs", urls=[nodes[1]["metrics_url"]])
    browser.visit(nodes[0]["metrics_url"].removesuffix("metrics"))
    browser.wait_for("#r0s1 .state", "out of reach")
    browser.wait_for("#verdict", "1 missing from the totals")


def test_the_page_shows_routers_and_names_the_shard_that_is_in_trouble(tmp_path, browser):
    with Cluster(tmp_path, crash_after=500, options="--shards 2 --routers 2") as cluster:
        nodes = {node["name"]: node for node in cluster.nodes()}
        load = cluster.start(f"load {ACCOUNTS} --gateways 8 --rate {RATE} --seconds 600")
        browser.visit(nodes["r0s0"]["metrics_url"].removesuffix("metrics"))
        load.wait_for("load started")
        browser.wait_for("#verdict", "All 4 nodes and 2 routers serving")
        wait_for_traffic(browser)
        eventually("the cards' rates", lambda: number(browser.text("#router0 .rate")) and number(browser.text("#r0s0 .rate")))

        cluster.run("fault partition router1 s1")
        browser.wait_for("#verdict", "router1 cannot reach shard 1")
        cluster.run("drain router1")
        browser.wait_for("#verdict", "4 of 4 nodes and 1 of 2 routers serving")

        os.kill(nodes["r0s1"]["pid"], signal.SIGKILL)
        eventually("the epoch", lambda: re.search(r"shard 1, epoch \d+\s+no frames from r0s1", browser.text("#epochs")))
        os.kill(nodes["r1s1"]["pid"], signal.SIGKILL)
        browser.wait_for("#verdict", "No service on shard 1")
        browser.wait_for("#router0", "Cannot reach shard 1")


def test_the_open_port_tells_nothing_of_an_account(cluster):
    card = Curl(cluster.http).open(73_519_846_207)
    for node in cluster.nodes():
        for path in ("", "grid.json", "metrics", "healthz", "readyz"):
            page = urlopen(node["metrics_url"].removesuffix("metrics") + path).read().decode()
            assert str(card) not in page and "73519846207" not in page


def test_the_page_shows_a_witness_and_then_a_replacement(tmp_path, browser):
    options = "--shards 1 --set replace_after_millis=5000 --set skew_bound_micros=100000"
    with Cluster(tmp_path, crash_after=500, options=options, spares=1) as cluster:
        survivor, lost = cluster.nodes()
        browser.visit(survivor["metrics_url"].removesuffix("metrics"))
        browser.wait_for("#spares", "1 spare standing by")
        browser.wait_for("#r0s0", "2 synced copies")

        os.kill(lost["pid"], signal.SIGKILL)
        browser.wait_for("#spare0", "Witness of 1 shard")
        browser.wait_for("#r0s0", "1 on a witness")
        browser.wait_for("#r0s0", "1 replaced")
        browser.wait_for("#spare0 .state", "serving")

        cluster.start("node --name r1s0")
        browser.wait_for("#r1s0 .state", "standby")
        browser.wait_for("#verdict", "All 2 nodes serving")


def test_the_page_shows_voters_edges_and_the_archive(tmp_path, browser):
    with Cluster(tmp_path, crash_after=500, options="--shards 1 --archive") as cluster:
        browser.visit(cluster.nodes()[0]["metrics_url"].removesuffix("metrics"))
        browser.wait_for("#voters", "3 of 3 voters serving")
        browser.wait_for("#edges", "1 of 1 edge serving")
        browser.wait_for("#archive", "of the feed unarchived")

        os.kill(cluster.status()["voters"][1]["pid"], signal.SIGKILL)
        os.kill(int(cluster.dev.wait_for(r"\nedge +(\d+)")[1]), signal.SIGKILL)
        browser.wait_for("#voters", "2 of 3 voters serving, without arbiter1")
        browser.wait_for("#edges", "0 of 1 edge serving")


def test_the_page_follows_a_split(tmp_path, browser):
    with Cluster(tmp_path, crash_after=500, options="--shards 1", spares=3) as cluster:
        browser.visit(cluster.dev.wait_for(r"status page is at (\S+)")[1])
        browser.wait_for("#cluster", "2 × 1 nodes")
        cluster.start("shard split --all").wait_for("has 2 shards")
        browser.wait_for("#cluster", "2 × 2 nodes")
        browser.wait_for("#verdict", "All 4 nodes serving")
        browser.wait_for("#spare0 .note", "Shard 1")
