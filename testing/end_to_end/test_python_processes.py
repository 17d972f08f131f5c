"""The Python package, in processes that fork, run out of file descriptors or get signals."""

import http.server
import os
import socket
import subprocess
import sys
import threading

import pytest
from processes import TIMEOUT


def run(program, *arguments, bucket_port=1):
    keys = {"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_ALLOW_HTTP": "true"}
    inherited = {name: value for name, value in os.environ.items() if not name.upper().endswith("_PROXY")}
    environment = inherited | keys | {"AWS_ENDPOINT": f"http://127.0.0.1:{bucket_port}"}
    command = [sys.executable, "-c", program, *arguments]
    ran = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=TIMEOUT)
    assert ran.returncode == 0, ran.stderr


@pytest.fixture
def empty_bucket():
    class NotFound(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_error(404)

    with http.server.HTTPServer(("127.0.0.1", 0), NotFound) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server.server_port
        server.shutdown()


LOOK = """
import clockwork, os, resource, signal

def look(archive):
    try:
        archive.transactions(7)
    except clockwork.ArchiveError:
        return
    raise AssertionError("there is no such archive")

archive = clockwork.Archive("s3://vault/feed")
"""


def test_a_forked_child_can_look_in_a_bucket_that_its_parent_has_used(empty_bucket):
    program = """
look(archive)
if (child := os.fork()) == 0:
    signal.alarm(60)
    archive = clockwork.Archive("s3://vault/feed")
    look(archive)
    os._exit(0)
assert os.waitpid(child, 0)[1] == 0
look(archive)
"""
    run(LOOK + program, bucket_port=empty_bucket)


def test_a_lookup_without_file_descriptors_raises(empty_bucket):
    run(LOOK + "resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))\nlook(archive)", bucket_port=empty_bucket)


def test_a_signal_ends_a_lookup_in_a_silent_bucket():
    program = """
signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
signal.alarm(1)
look(archive)
raise AssertionError("the bucket has answered")
"""
    with socket.create_server(("127.0.0.1", 0)) as bucket:
        run(LOOK + program, bucket_port=bucket.getsockname()[1])


def test_an_exception_at_any_step_of_handing_replies_over_loses_none(cluster):
    """A tracer raises where a signal's handler could, at a later line in each round."""
    program = """
import asyncio, clockwork, sys

def raise_after(lines):
    def trace(frame, event, _):
        nonlocal lines
        if frame.f_code.co_name != "_deliver":
            return None
        if (lines := lines - 1) < 0:
            raise TimeoutError
        return trace
    sys.settrace(trace)

async def main():
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    for lines in range(30):
        client = await clockwork.AsyncClient.connect(clockwork.Endpoints.from_cluster_file(sys.argv[1]))
        reads = asyncio.gather(*(client.balance(7) for _ in range(3)), return_exceptions=True)
        await asyncio.sleep(0)
        raise_after(lines)
        await client.close()
        await reads
        sys.settrace(None)

asyncio.run(main())
"""
    run(program, cluster.folder / "cluster.toml")
