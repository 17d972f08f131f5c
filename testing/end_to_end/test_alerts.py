"""The metrics and the alert rules, as Prometheus's own tool sees them."""

import os
import re
import subprocess
from itertools import groupby
from urllib.request import urlopen

import pytest
from processes import ROOT, eventually

RULES = (ROOT / "deploy/alerts.yml").read_text()
ALERTS = re.findall(r"- alert: (\w+)", RULES)
# These have a series only in a cluster with sites.
ONLY_WITH_SITES = ("clockwork_site_vital", "clockwork_path_poor", "clockwork_site_info")


def promtool(*words, given=None):
    program = os.environ.get("CLOCKWORK_PROMTOOL", "promtool")
    ran = subprocess.run([program, *words], cwd=ROOT / "deploy", input=given, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr


@pytest.fixture
def pages(cluster, card):
    """A node's metrics, once it has answered a request and looked for the arbiter, and a spare's."""
    node, spare = (cluster.status()[kind][0]["metrics_url"] for kind in ("nodes", "spares"))
    of_node = eventually("the arbiter", lambda: "arbiter_up" in (page := urlopen(node).read().decode()) and page)
    return of_node, urlopen(spare).read().decode()


@pytest.fixture
def metrics(pages, cluster):
    """Those and a voter's."""
    return "".join(pages) + urlopen(cluster.status()["voters"][0]["metrics_url"]).read().decode()


@pytest.fixture
def other_metrics(cluster, card, tmp_path):
    """An edge's, once it has answered a request, an archiver's and a backup's."""
    lines = f"archive --to {tmp_path}/archive", f"backup --follow --to {tmp_path}/backup"
    readers = [cluster.start(f"{line} --metrics 127.0.0.1:0") for line in lines]
    urls = cluster.status()["edges"][0]["metrics_url"], *(it.wait_for(r"metrics at (\S+)\n")[1] for it in readers)
    eventually("the archiver's first count", lambda: b"archive_open_exceptions" in urlopen(urls[1]).read())
    yield "".join(urlopen(url).read().decode() for url in urls)
    for reader in readers:
        reader.kill()


def test_the_metrics_follow_prometheus_conventions(pages):
    for page in pages:
        promtool("check", "metrics", given=page)


def test_the_sample_configuration_and_its_rules_are_valid():
    promtool("check", "config", "--lint-fatal", "prometheus.yml")


def test_every_alert_is_seen_both_firing_and_silent():
    promtool("test", "rules", "alerts.test.yml")
    tests = (ROOT / "deploy/alerts.test.yml").read_text()
    silent = re.findall(r"alertname: (\w+), eval_time: \w+, exp_alerts: \[\]", tests)
    # An alert with several causes fires in several tests, which stand together.
    firing = re.findall(r"alertname: (\w+)\n.*\n +exp_alerts:\n +- ", tests)
    assert [name for name, _ in groupby(firing)] == [name for name, _ in groupby(silent)] == ALERTS


def test_every_metric_and_label_in_a_rule_is_exported(metrics, other_metrics):
    metrics += other_metrics
    for name, label, values in re.findall(r'\b(clockwork_\w+)(?:\{(\w+)=~?"(.*?)"\})?', RULES):
        if name in ONLY_WITH_SITES:
            assert f"# TYPE {name} gauge" in metrics
            continue
        for value in values.split("|"):
            labels = rf'\{{.*\b{label}="{value}"' if label else "[ {]"
            assert re.search(rf"^{name}{labels}", metrics, re.MULTILINE), f"no {name} {label} {value}"


def test_every_alert_has_its_entry_in_the_runbook():
    entries = re.findall(r"^### (Clockwork\w+)$", (ROOT / "docs/operating/runbook.md").read_text(), re.MULTILINE)
    assert entries == ALERTS
    assert re.findall(r"runbook: docs/operating/runbook.md#(\w+)", RULES) == [alert.lower() for alert in ALERTS]


def test_every_metric_is_documented(metrics):
    documented = re.findall(r"`(\w+)[`{]", (ROOT / "docs/operating/monitoring.md").read_text())
    assert set(re.findall(r"^# TYPE clockwork_(\w+)", metrics, re.MULTILINE)) <= set(documented)
