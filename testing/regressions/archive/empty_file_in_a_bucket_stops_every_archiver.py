"""A run that has become an empty object in a bucket ends every archiver at every start, although the feed has its changes (ARCH-7; archive.md, "Running it").

Steps: an archiver is killed while a run is unpublished. That object is cut to 0 bytes, as by a failed copy. `archive --until-now` is run twice.
Expected: the run is written again from the feed. journal/bugs/broken-file-stops-every-archiver.md calls this fixed.
Came: both end with an error, "416 Range Not Satisfiable" or "it is too short", although the second has `--accept-gap`.
Cause: crates/place/src/bucket.rs passes that status on as a failure of the bucket, so `ArchiveError::is_lasting` is false, and nothing is mended.
--control: the object is cut to 1 byte. It needs `weed` and boto3.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

import boto3
from _operating import CONTROL, Ledger, need, opening, verdict
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from lib import give_up, log_to

PORT = 19_640
ENDPOINT = f"http://127.0.0.1:{PORT}"


def takes_a_write():
    try:
        if not s3.list_buckets().get("Buckets"):
            s3.create_bucket(Bucket="ledger")
        return s3.put_object(Bucket="ledger", Key="probe", Body=b"x")
    except (BotoCoreError, ClientError):
        return False


c = Ledger()
identity = {"name": "all", "credentials": [{"accessKey": "dummy", "secretKey": "dummy"}], "actions": ["Admin"]}
Path(c.dir, "s3.json").write_text(json.dumps({"identities": [identity]}))
ports = [f"-{part}.port{kind}={PORT + 2 * n + k}" for n, part in enumerate(["s3", "master", "volume", "filer"]) for k, kind in enumerate(["", ".grpc"])]
options = (
    "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -filer -s3 -s3.config=s3.json -s3.port.iceberg=0 "
    "-filer.localSocket=filer.sock -s3.localSocket=s3.sock -master.volumeSizeLimitMB=64 -volume.max=30"
)
log = log_to(c.dir + "/weed.log")
c.procs["weed"] = subprocess.Popen([shutil.which("weed") or give_up("it needs weed"), *options.split(), *ports], cwd=c.dir, stdout=log, stderr=log)
os.environ.update(AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_ENDPOINT=ENDPOINT, AWS_ALLOW_HTTP="true", AWS_EC2_METADATA_DISABLED="true")
s3 = boto3.client("s3", endpoint_url=ENDPOINT, region_name="us-east-1", config=Config(retries={"max_attempts": 0}, read_timeout=10))
need("the S3 server did not start", takes_a_write, 60)
Path(c.file).write_text('archiver = "settlement"\narchive = "s3://ledger/archive"\n' + c.text)
c.up(0).ask(*opening(1, 1000))
c.start("archive", "--file-seconds", 3600)
need("nothing was archived", lambda: "open" in c.cli("lookup", "--account", 1).stdout)
c.kill("archive")
names = [it["Key"] for it in s3.list_objects_v2(Bucket="ledger", Prefix="archive/_lookup/")["Contents"]]
s3.put_object(Bucket="ledger", Key=next(it for it in names if it.endswith(".run")), Body=b"P" if CONTROL else b"")
codes = [c.run("archive", "--until-now", *options).returncode for options in ([], ["--accept-gap"])]
verdict(codes[0] == 0, f"the archivers exit with {codes}")
