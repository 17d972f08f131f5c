"""What the Java client has beyond the suite in test_clients.py."""

import re

import pytest
from clockwork import ConnectError, Outcome
from documents import blocks, run
from java_calls import REMOTE, Jvm, compile_java
from processes import ROOT, TIMEOUT, Cluster
from python_calls import endpoints_of, open_card

CONVENTIONS = ROOT / "testing/end_to_end/java/Conventions.java"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("java"), crash_after=30_000, options="--shards 1") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def java(tmp_path_factory):
    """One run of the compiler lints every program that uses the client."""
    folder = tmp_path_factory.mktemp("classes")
    # A busy host needs patience.
    guide = blocks("gateways/java.md", "java").replace("ledger/cluster.toml", "cluster.toml").replace("ofSeconds(2)", f"ofSeconds({TIMEOUT})")
    (folder / "Till.java").write_text(guide)
    return compile_java(folder, REMOTE, CONVENTIONS, ROOT / "clients/java/examples/Speed.java", folder / "Till.java")


def test_futures_callbacks_and_closing_keep_to_javas_conventions(cluster, java):
    names = re.findall(r"public void (\w+)\(\)", CONVENTIONS.read_text())
    assert run(cluster, *java, "Conventions", "cluster.toml", *names, timeout=4 * TIMEOUT).split() == names


def test_the_guide_shows_what_happens(cluster, java):
    expected = re.findall(r"(?m)println.* // (.*)$", blocks("gateways/java.md", "java"))
    assert run(cluster, *java, "Till", timeout=4 * TIMEOUT).splitlines() == expected


def test_addresses_can_be_given_by_hand_and_a_failure_to_connect_says_what_is_wrong(cluster, java, tmp_path):
    known = endpoints_of(cluster)
    with Jvm(java) as jvm:
        with jvm.connect_to(jvm.call("Endpoints", "ofNodes", known.addresses, [], known.certificates, "issuer")) as client:
            assert client.balance(open_card(client, 5)).balance == 5
        with pytest.raises(ConnectError, match="nobody"):
            jvm.connect(cluster, "nobody")
        with pytest.raises(ConnectError, match="cannot resolve.*router0"):
            jvm.connect_to(jvm.call("Endpoints", "ofRouters", ["no port"], known.certificates, "issuer"))
        with pytest.raises(ConnectError, match="cannot use the card key"):
            jvm.card_key(tmp_path / "missing.key")


def test_the_outcomes_are_pythons_but_for_two_that_no_caller_gets():
    listed = re.findall(r"(?m)^    ([A-Z_]+)\((\d+)\),", (ROOT / "clients/java/java/clockwork/Outcome.java").read_text())
    assert listed == [(it.name, str(it.value)) for it in Outcome if it.name not in ("VERDICT_LOST", "IN_TRANSIT")]
