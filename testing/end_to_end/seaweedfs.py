"""A real S3 server on loopback, behind a relay that fails calls in the passing ways that S3 documents."""

import http.client
import itertools
import json
import random
import socket
import subprocess
import threading
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import boto3
import botocore.config
import botocore.exceptions
from buckets import error
from processes import eventually

KEY, SECRET = "tester", "secret"
UNFINISHED = b'<?xml version="1.0" encoding="UTF-8"?>\n  '
# For each: whether the call takes effect, and the reply. With none, the connection is closed.
FAULTS = {
    "internal error": (False, error(500, "InternalError")),
    "slow down": (False, error(503, "SlowDown")),
    "request timeout": (False, error(400, "RequestTimeout")),
    "conflict": (False, error(409, "OperationAborted")),
    "reset": (False, None),
    "error after the effect": (True, error(500, "InternalError")),
    "lost reply": (True, None),
    "half a reply": (True, "half"),
    "200 that is given up": (False, (200, UNFINISHED, {})),
}


def is_free(port):
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
    return True


def free_ports(count):
    """They lie below those of clusters and of outgoing connections, so none is taken before the server has started."""
    return random.sample([port for port in range(11_600, 12_000) if is_free(port)], count)


class SeaweedFs:
    """Has the bucket `vault`. `client` reaches it past the relay."""

    def __init__(self, weed, folder):
        identity = {"name": KEY, "credentials": [{"accessKey": KEY, "secretKey": SECRET}], "actions": ["Admin"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [f"-{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]
        ports = free_ports(len(names))
        options = "-dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -filer -s3 -s3.config=s3.json -s3.port.iceberg=0"
        options += " -filer.localSocket=filer.sock -s3.localSocket=s3.sock -master.volumeSizeLimitMB=64 -volume.max=30"
        command = [weed, "server", *options.split(), *(f"{name}={port}" for name, port in zip(names, ports, strict=True))]
        with (folder / "log").open("w") as log:
            self.process = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)
        self.port = ports[0]
        self.client = boto3.client(
            "s3",
            endpoint_url=f"http://127.0.0.1:{self.port}",
            aws_access_key_id=KEY,
            aws_secret_access_key=SECRET,
            region_name="us-east-1",
            config=botocore.config.Config(retries={"max_attempts": 0}, read_timeout=10),
        )

    def __enter__(self):
        try:
            eventually("SeaweedFS", self.takes_writes)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def takes_writes(self):
        assert self.process.poll() is None, "SeaweedFS has ended"
        try:
            if not self.client.list_buckets().get("Buckets"):
                self.client.create_bucket(Bucket="vault")
            return self.client.put_object(Bucket="vault", Key="probe", Body=b"x")
        except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
            return None

    def files(self, prefix):
        found = self.client.list_objects_v2(Bucket="vault", Prefix=prefix).get("Contents", [])
        return {it["Key"]: self.client.get_object(Bucket="vault", Key=it["Key"])["Body"].read() for it in found}


class Relay:
    """Fails every third call of each kind, with each fault in turn. `met` counts them, by kind of call and fault.

    It has no call that copies an object or deletes several, as some stores do not.
    """

    def __init__(self, port):
        self.met, self.lock, self.turns = Counter(), threading.Lock(), {}
        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.relay, self.server.behind, self.server.handle_error = self, port, lambda *_: None
        self.server.socket.listen(128)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        endpoint = f"AWS_ENDPOINT=http://127.0.0.1:{self.server.server_port}"
        self.keys = ["env", f"AWS_ACCESS_KEY_ID={KEY}", f"AWS_SECRET_ACCESS_KEY={SECRET}", endpoint, "AWS_ALLOW_HTTP=true"]

    def next_fault(self, kind):
        # S3 sends no status before it has an object's bytes.
        faults = [it for it in FAULTS if kind != "GET" or not it.startswith("200")]
        with self.lock:
            turns = self.turns.setdefault(kind, itertools.cycle([it for fault in faults for it in (fault, None, None)]))
            fault = next(turns)
            self.met[kind, fault] += 1
        return fault


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def pass_on(self, body):
        connection = http.client.HTTPConnection("127.0.0.1", self.server.behind)
        connection.request(self.command, self.path, body, dict(self.headers))
        with connection.getresponse() as reply:
            own = ("content-length", "transfer-encoding", "connection")
            return reply.status, reply.read(), {name: it for name, it in reply.getheaders() if name.lower() not in own}

    def serve(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "POST" or "x-amz-copy-source" in self.headers:
            return self.reply(*error(501, "NotImplemented"))
        fault = self.server.relay.next_fault("LIST" if "list-type" in self.path else self.command)
        has_effect, instead = FAULTS.get(fault, (True, "whole"))
        real = self.pass_on(body) if has_effect else None
        self.close_connection = instead in (None, "half")
        if instead:
            self.reply(*(real if isinstance(instead, str) else instead), is_cut=instead == "half")

    def reply(self, status, body, headers, is_cut=False):
        self.send_response_only(status)
        for header in (headers | {"Content-Length": len(body)}).items():
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(body[: len(body) // 2] if is_cut else body)

    do_GET = do_PUT = do_POST = do_DELETE = serve
