"""Shared by the s3_ scripts: SeaweedFS on loopback, with dummy keys. Needs `weed` on the PATH, or in $WEED, and boto3. Not a test."""

import atexit
import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import lib
from botocore.exceptions import BotoCoreError, ClientError


def start(port):
    """Takes eight ports from `port` on, sets the AWS_ variables, and returns a client. The bucket is `ledger`."""
    weed = os.environ.get("WEED") or shutil.which("weed")
    try:
        import boto3
        import botocore.config
    except ImportError:
        lib.give_up("no boto3")
    if not weed:
        lib.give_up("no weed; conda-forge has seaweedfs")
    d = tempfile.mkdtemp(prefix="weed-", dir=os.environ.get("AUDIT_TMP"))
    Path(d + "/s3.json").write_text(
        json.dumps({"identities": [{"name": "all", "credentials": [{"accessKey": "dummy", "secretKey": "dummysecret"}], "actions": ["Admin"]}]})
    )
    ports = [
        f"-{part}.port{kind}={port + 2 * i + j}" for i, part in enumerate(["s3", "master", "volume", "filer"]) for j, kind in enumerate(["", ".grpc"])
    ]
    p = subprocess.Popen(
        [
            weed,
            "server",
            "-dir=.",
            "-ip=127.0.0.1",
            "-ip.bind=127.0.0.1",
            "-master.telemetry=false",
            "-filer",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            f"-filer.localSocket={d}/f.sock",
            f"-s3.localSocket={d}/s.sock",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=30",
            *ports,
        ],
        cwd=d,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    atexit.register(lambda: (p.kill(), p.wait(), shutil.rmtree(d, ignore_errors=True)))
    for name in [n for n in os.environ if n.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_ACCESS_KEY_ID="dummy",
        AWS_SECRET_ACCESS_KEY="dummysecret",
        AWS_REGION="us-east-1",
        AWS_ENDPOINT=f"http://127.0.0.1:{port}",
        AWS_ALLOW_HTTP="true",
        AWS_EC2_METADATA_DISABLED="true",
    )
    s3 = boto3.client(
        "s3",
        endpoint_url=os.environ["AWS_ENDPOINT"],
        aws_access_key_id="dummy",
        aws_secret_access_key="dummysecret",
        region_name="us-east-1",
        config=botocore.config.Config(retries={"max_attempts": 0}, read_timeout=5),
    )
    end = time.time() + 90
    while time.time() < end:
        try:
            if not s3.list_buckets().get("Buckets"):
                s3.create_bucket(Bucket="ledger")
            # Soon after its start it takes a write, and then stalls for some seconds.
            for _ in range(8):
                s3.put_object(Bucket="ledger", Key=f"probe{time.time()}/x", Body=b"x", IfNoneMatch="*")
                time.sleep(0.3)
            return s3
        except (BotoCoreError, ClientError):
            time.sleep(0.5)
    lib.give_up("SeaweedFS did not start")


def relay(port, answer):
    """Puts a relay in front of it. `answer(call, body)` gives a status and a body, or None to pass the call on."""
    import http.client
    import http.server
    import threading

    behind = int(os.environ["AWS_ENDPOINT"].rsplit(":", 1)[1])
    os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{port}"

    class Call(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def log_message(*_):
            pass

        def serve(s):
            body, headers = s.rfile.read(int(s.headers.get("content-length", 0))), []
            if own := answer(s, body):
                status, text = own
            else:
                c = http.client.HTTPConnection("127.0.0.1", behind)
                c.request(s.command, s.path, body, dict(s.headers))
                r = c.getresponse()
                status, text, headers = r.status, r.read(), r.getheaders()
                # S3 says 404 for a copy whose source is missing.
                if b"Copy Source must mention" in text:
                    status, text = error(404, "NoSuchKey")
            s.send_response_only(status)
            length = dict(headers).get("Content-Length", 0) if s.command == "HEAD" else len(text)
            for k, v in headers:
                if k.lower() not in ("content-length", "transfer-encoding", "connection"):
                    s.send_header(k, v)
            s.send_header("Content-Length", length)
            s.end_headers()
            if s.command != "HEAD":
                s.wfile.write(text)

        do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Call)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def error(status, code):
    return status, f'<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>-</Message></Error>'.encode()
