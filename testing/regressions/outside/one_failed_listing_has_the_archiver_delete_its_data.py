"""One passing error of the bucket must cost the archive nothing (ARCH-1, ARCH-2, FEED-8).

Steps: an archiver with its default options follows a few payments a second. Once, just after a commit that merges some runs, the listing
of `_commits/` is answered with status 200 and an InternalError. With --empty it is an empty listing instead. Every other call is served.
Expected: `archive --until-now` succeeds afterward, and the files have every change of the feed.
Came: the archiver takes its commit for failed, and 10 s later deletes the merged run, which the manifest lists. The next archiver deletes
the runs that it was made of. Those changes are then in no file, and every archiver ends with "is missing; put it back".
The control has the same error with status 500.
"""

import http.server
import io
import sys
import threading
import time

import boto3
from _common import *
from pyarrow import parquet

start_bucket()


class Relay(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm, runs, stage = "HTTP/1.1", True, set(), "waiting"

    def log_message(s, *_):
        pass

    def serve(s):
        body = s.rfile.read(int(s.headers.get("Content-Length", 0)))
        is_listing = "list-type" in s.path and "_commits" in s.path
        # Another thread lists four times a second. Its call waits, so that the error goes to the thread that has committed.
        if is_listing and Relay.stage == "committed":
            until(lambda: Relay.stage == "failed", 3)
        if is_listing and Relay.stage == "read back":
            Relay.stage, status, headers = "failed", 500 if CONTROL else 200, []
            reply = b'<?xml version="1.0" encoding="UTF-8"?>\n' + (
                b"<ListBucketResult><KeyCount>0</KeyCount></ListBucketResult>"
                if "--empty" in sys.argv
                else b"<Error><Code>InternalError</Code><Message>Try again.</Message></Error>"
            )
        else:
            behind = http.client.HTTPConnection("127.0.0.1", 9000)
            behind.request(s.command, s.path, body, dict(s.headers))
            answer = behind.getresponse()
            status, reply = answer.status, answer.read()
            headers = [it for it in answer.getheaders() if it[0].lower() not in ("content-length", "transfer-encoding", "connection")]
            if s.command == "PUT" and s.path.endswith(".jsonl") and Relay.stage == "waiting":
                before, Relay.runs = Relay.runs, set(re.findall(rb"\w+\.run", body))
                if len(before - Relay.runs) > 1:
                    Relay.stage, Relay.commit = "committed", s.path
                    time.sleep(0.8)
            elif Relay.stage == "committed" and s.path == Relay.commit and "Range" not in s.headers:
                Relay.stage = "read back"
        s.send_response_only(status)
        for header in headers + [("Content-Length", len(reply))]:
            s.send_header(*header)
        s.end_headers()
        s.wfile.write(reply)

    do_GET = do_PUT = do_DELETE = serve


relay = http.server.ThreadingHTTPServer(("127.0.0.1", 9001), Relay)
relay.handle_error = lambda *_: None
threading.Thread(target=relay.serve_forever, daemon=True).start()

c = Cluster(BINARY, 7400, archive="s3://bank/ledger", archiver="settlement", **SMALL).up()
c.env["archive"] = {"AWS_ENDPOINT": "http://127.0.0.1:9001"}
c.start("archive")
c.call("PUT", "1", {"balance": "500000"})
pay = lambda: c.call("POST", "1/authorizations", {"amount": "1"})
until(lambda: pay() and Relay.stage == "failed", 90) or give_up("no runs were merged: " + c.log("archive"))
# A run that is merged again within 10 s is not missed, which at a steady rate can happen to this first one.
for _ in range(14):
    pay()
    time.sleep(1)
print(c.log("archive"))
c.sig("archive", signal.SIGTERM)
c.procs["archive"].wait()
last = [c.cli("archive", "--until-now") for _ in range(3)][-1]
bucket = boto3.client("s3", endpoint_url="http://127.0.0.1:9000", region_name="us-east-1")


def changes_in(ending):
    names = [it["Key"] for it in bucket.list_objects_v2(Bucket="bank")["Contents"] if it["Key"].endswith(ending)]
    return {
        (it["slot"], it["place"])
        for name in names
        for it in parquet.read_table(io.BytesIO(bucket.get_object(Bucket="bank", Key=name)["Body"].read())).to_pylist()
    }


feed, published = {(it["slot"], it["place"]) for it in c.feed()}, changes_in(".parquet")
verdict(
    not last.returncode and published == feed,
    f"of {len(feed)} changes, {len(published)} are published and {len(feed - published - changes_in('.run'))} are in no file "
    f"of the bucket; --until-now {'succeeds' if not last.returncode else 'says ' + last.stderr.splitlines()[-1]}",
)
