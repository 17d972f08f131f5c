"""One 503 from a slow bucket costs a sound archiver its shards (archive.md: "a long upload does not count"; a regression of 840f2742).

Steps: two archivers reach a bucket at 45 kB/s for each call. The read that checks an upload of over 800 kB gets one 503, so the upload is repeated.
Expected: nobody is taken for silent, as in release 0.3.
Came: the archiver is dropped about 12 s into the second upload. Nothing is lost.
Cause: the first upload's reply begins a step of 16 KiB (crates/place/src/transport.rs:80), and `persist_here` (bucket.rs:80) sends the whole file again within that step.
--control: there is no 503. Needs `weed` and boto3. PORT moves weed, whose local sockets are named by their ports.
"""

import http.client
import http.server
import json
import os
import shutil
import subprocess
import threading
import time
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from lib import Wire, give_up, log_to, new_id
from small_ledger import CALM, CONTROL, Ledger, need, until, verdict

PORT, RATE = int(os.environ.get("PORT", "23140")), 45_000
large, checked = set(), []


class Proxy(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(s, *_):
        pass

    def relay(s):
        body = s.rfile.read(int(s.headers.get("content-length", 0)))
        time.sleep(0.02 + len(body) / RATE)
        if len(body) > 800_000:
            large.add(s.path)
        elif s.path in large and not checked:
            checked.append(s.path)
            if not CONTROL:
                return s.send_error(503)
        store = http.client.HTTPConnection("127.0.0.1", PORT)
        store.request(s.command, s.path, body, dict(s.headers))
        reply = store.getresponse()
        data = reply.read()
        s.send_response_only(reply.status)
        for name, value in reply.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                s.send_header(name, value)
        s.send_header("content-length", len(data))
        s.end_headers()
        for at in range(0, len(data), 16384):
            time.sleep(s.wfile.write(data[at : at + 16384]) / RATE)

    do_GET = do_PUT = do_DELETE = do_POST = relay


def takes_a_write():
    try:
        if not s3.list_buckets().get("Buckets"):
            s3.create_bucket(Bucket="ledger")
        return s3.put_object(Bucket="ledger", Key="probe", Body=b"x")
    except (BotoCoreError, ClientError):
        return False


c = Ledger(shards=2, **CALM)
identity = {"name": "all", "credentials": [{"accessKey": "dummy", "secretKey": "dummy"}], "actions": ["Admin"]}
Path(c.dir, "s3.json").write_text(json.dumps({"identities": [identity]}))
ports = [f"-{part}.port{kind}={PORT + 2 * n + k}" for n, part in enumerate(["s3", "master", "volume", "filer"]) for k, kind in enumerate(["", ".grpc"])]
options = (
    "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -filer -s3 -s3.config=s3.json -s3.port.iceberg=0 "
    "-filer.localSocket=filer.sock -s3.localSocket=s3.sock -master.volumeSizeLimitMB=64 -volume.max=30"
)
log = log_to(c.dir + "/weed.log")
c.procs["weed"] = subprocess.Popen([shutil.which("weed") or give_up("it needs weed"), *options.split(), *ports], cwd=c.dir, stdout=log, stderr=log)
os.environ.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_ALLOW_HTTP="true", AWS_EC2_METADATA_DISABLED="true")
os.environ["AWS_ENDPOINT"] = f"http://127.0.0.1:{PORT + 10}"
s3 = boto3.client("s3", endpoint_url=f"http://127.0.0.1:{PORT}", region_name="us-east-1", config=Config(retries={"max_attempts": 0}, read_timeout=10))
need("the S3 server did not start", takes_a_write, 90)
proxy = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 10), Proxy)
proxy.handle_error = lambda *_: None  # The store ends first.
threading.Thread(target=proxy.serve_forever, daemon=True).start()
c.prepend('archiver = "settlement"\narchive = "s3://ledger/archive"\n')
c.up(0).whole()
for name in "ab":
    c.procs[name] = subprocess.Popen([c.bin, "archive", "--cluster", c.file], stderr=log_to(f"{c.dir}/{name}.log"))
logs = lambda: c.log("a") + c.log("b")
need("the archivers did not divide the work", lambda: "shards [0] " in logs() and "shards [1] " in logs(), 60)
for account in range(1, 13):
    c.open(account, 10**12)
time.sleep(3)
wire = Wire(c, "r0s0", timeout=20)
for _ in range(100):
    wire.many([(1, new_id(), 1 + n % 12, 1 + n) for n in range(1000)])
need("no upload is large", lambda: checked, 120)
"is silent" not in logs() or give_up("an archiver was dropped before")
verdict(not until(lambda: "is silent" in logs(), 30), logs())
