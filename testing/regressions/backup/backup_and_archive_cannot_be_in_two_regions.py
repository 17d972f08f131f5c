"""A restore adds to the archive the changes that it lacks, and the follower keeps the log for that. Both may be buckets.

The archive's bucket is in one region and the backup's in another, as they are for a disaster. Like S3, the store refuses a call that is signed
for the wrong region, and names the right one. The script then tries step 4 of a restore with the backup's AWS_REGION. The control has one region.
"""

import re

from _following import buckets, local_bucket
from small_ledger import CALM, CONTROL, Ledger, need, verdict, words

REGIONS = {"bank": "eu-west-1", "vault": "eu-west-1" if CONTROL else "eu-central-1"}
serve = buckets.Handler.serve


def serve_in_region(call):
    region = REGIONS[re.match(r"/(\w+)", call.path)[1]]
    if f"/{region}/s3/" in call.headers["Authorization"]:
        return serve(call)
    call.rfile.read(int(call.headers.get("Content-Length", 0)))
    body = f"<Error><Code>AuthorizationHeaderMalformed</Code><Region>{region}</Region></Error>".encode()
    call.send_response(400)
    call.send_header("x-amz-bucket-region", region)
    call.send_header("Content-Length", len(body))
    call.end_headers()
    return call.wfile.write(body)


buckets.Handler.do_GET = buckets.Handler.do_PUT = buckets.Handler.do_DELETE = serve_in_region
_, keys = local_bucket()
ARCHIVE, PLACE = "s3://bank/archive", "s3://vault/backup"


def run(c, bucket, *line):
    return c.cli(*line, env=keys | {"AWS_REGION": REGIONS[bucket], "CLOCKWORK_CLUSTER": c.file})


def with_archive(c):
    c.prepend(f'archive = "{ARCHIVE}"\narchiver = "settlement"\n')
    return c


old = with_archive(Ledger(**CALM)).up(0).whole()
old.open(1, 1000)
need("nothing was archived", lambda: run(old, "bank", "archive", "--until-now").returncode == 0)
old.launch("follower", ["backup", "--cluster", old.file, "--follow", "--to", PLACE], "follower.log", env=keys | {"AWS_REGION": REGIONS["vault"]})
slot = old.pay(1, 250)[1][0]
need("the payment was not backed up", lambda: run(old, "vault", "backup", "--verify", PLACE, "--at-slot", slot).returncode == 0)
old.kill_all()

new = with_archive(Ledger(port=7200, init=False, **CALM))
need("no node was restored", lambda: run(new, "vault", "restore", "--from", PLACE, "--at-slot", slot, "--name", "r0s0").returncode == 0, 1)
for voter in new.voters:
    new.start(voter)
step = ["restore", "--from", PLACE, "--at-slot", slot, "--configuration"]


def try_step():
    """Only a failure that names no bucket is tried again, as the voters may still be starting."""
    tried = run(new, "vault", *step)
    return tried if tried.returncode == 0 or "s3://" in words(tried) else None


tried = need("the voters did not answer", try_step)
verdict(tried.returncode == 0, f"step 4 of the restore ended with {tried.returncode}: {words(tried)[-300:]}")
