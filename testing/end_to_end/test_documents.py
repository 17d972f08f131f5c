"""The examples, run as they are written, but for the ports."""

import re
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from types import SimpleNamespace

from documents import blocks, run
from processes import TIMEOUT, Cluster


def assert_shows(output, expected):
    """Each expected line is in the output, in order. `...` stands for anything."""
    lines = iter(output.splitlines())
    for line in expected:
        pattern = ".*".join(map(re.escape, line.split("...")))
        assert any(re.fullmatch(pattern, each) for each in lines), f"{line}\nis not in\n{output}"


def test_the_lines_that_dev_prints_work(cluster):
    lines = re.findall(r"(?m)^  (curl .*)$", cluster.dev.output.read_text())
    output = run(cluster, "bash", "-ec", "; echo\n".join(lines))
    assert_shows(output, [f'{{..."outcome":"ok",..."balance":"{balance}"...' for balance in (10_000, 8_750, 8_750)])


def assert_session_works(cluster, session, **options):
    """A line that begins with a dollar or with spaces is typed. Any other is what must be shown."""
    lines = session.splitlines()
    script = [line[2:] for line in lines if line.startswith(("$ ", "  "))]
    expected = [line for line in lines if not line.startswith(("$ ", "  "))]
    assert_shows(run(cluster, "bash", "-ec", "\n".join(script), **options), expected)


def test_the_http_guide_shows_what_happens(cluster):
    assert_session_works(cluster, blocks("gateways/http.md", "console").replace("http://127.0.0.1:8080", cluster.http))


def as_dev_starts_it(folder):
    return Cluster(folder, crash_after=5000, options="--archive --set card_key=card.key")


def test_the_guide_to_cards_shows_what_happens(tmp_path):
    with as_dev_starts_it(tmp_path) as cluster:
        assert_session_works(cluster, blocks("gateways/cards.md", "console"))


def test_the_tls_example_works(cluster):
    issue, serve, *call = blocks("gateways/http.md", "sh").replace("edge.example.com", "localhost").splitlines()
    run(cluster, "bash", "-ec", issue)
    edge = cluster.start(serve.removeprefix("clockwork ").replace("0.0.0.0:8443", "127.0.0.1:0"))
    port = edge.wait_for(r"https://.*:(\d+)\n")[1]
    assert '"class":"decided"' in run(cluster, "bash", "-ec", "\n".join(call).replace("8443", port))


def test_the_iso8583_guide_shows_what_happens(tmp_path):
    with as_dev_starts_it(tmp_path) as cluster:
        assert_session_works(cluster, blocks("gateways/iso8583.md", "console"))
        script = blocks("gateways/iso8583.md", "python").replace("8583))", cluster.iso8583.split(":")[1] + "))")
        assert_shows(run(cluster, sys.executable, "-c", script), re.findall(r"(?m)^print.*  # (.*)$", script))


@contextmanager
def ports_kept(copied):
    """Keeps other clusters off the ports of one that ends, as `restore` takes any listener there for that one.

    `dev` locks each process's ports by binding the one below them for UDP. This takes those locks as soon as they are free.
    """

    def keep():
        wanted = {}
        # The key is copied after the cluster file.
        while not wanted and not is_over.wait(0.02):
            if (copied / "card.key").exists():
                ports = re.findall(r'(?m)^(?:frames|address) = "127.0.0.1:(\d+)"', (copied / "cluster.toml").read_text())
                wanted = {int(port) - 1: locks.enter_context(socket.socket(type=socket.SOCK_DGRAM)) for port in ports}
        while wanted and not is_over.wait(0.001):
            for port in list(wanted):
                with suppress(OSError):
                    wanted[port].bind(("127.0.0.1", port))
                    del wanted[port]

    is_over = threading.Event()
    with ExitStack() as locks, ThreadPoolExecutor() as pool:
        keeper = pool.submit(keep)
        try:
            yield
        finally:
            is_over.set()
        keeper.result()


def test_the_guide_to_a_card_programme_shows_what_happens(tmp_path):
    # A busy host needs small budgets, and patience.
    sizes = "--set log_bytes=16MiB --set account_memory=16MiB --set id_memory=32MiB --set crash_after=5000 --set hung_after=30000"
    session = re.sub(r"--dir ledger|(?<=vault )--dir restored", rf"\g<0> {sizes}", blocks("start/card-programme.md", "console"))
    session = re.sub(r"clockwork (control|statement|credit|balance|card link|card block)[^|\n]*", rf"\g<0> --deadline-ms {TIMEOUT}000 ", session)
    (tmp_path / "till.py").write_text(blocks("start/card-programme.md", "python"))
    with ports_kept(tmp_path / "safe"):
        assert_session_works(SimpleNamespace(folder=tmp_path), "$ trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n" + session, timeout=3 * TIMEOUT)
