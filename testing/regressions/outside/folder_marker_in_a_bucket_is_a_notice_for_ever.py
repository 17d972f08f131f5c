"""Once its notice is gone, an archive must be readable again (ARCH-8, ARCH-11, CLEAR-2).

Steps: the archive is in a bucket. A restore leaves its notice and is called off, so the operator removes the notice by hand, as
archive.md says. The tool is pyarrow, which like Hadoop then puts an empty object `changes/unconfirmed/` to keep the folder.
Expected: `lookup`, `exceptions` and `clear` work again, at the latest after `archive --until-now`.
Came: they fail for good, naming a file `changes/unconfirmed` that does not exist. The archiver logs "may be read again" twice a second.
The control removes the notice with a plain DELETE.
"""

import time
from pathlib import Path

from _common import *

start_bucket()
import boto3
from pyarrow import fs

c = Cluster(BINARY, 7400, archive="s3://bank/ledger", **SMALL).up()
c.call("PUT", "1001", {"balance": "5000", "currency": 978})
c.cli("archive", "--until-now", check=True)
c.start("archive")
c.cli("backup", "--to", c.dir + "/backup", check=True)
c.cli(
    "restore",
    "--from",
    c.dir + "/backup",
    "--dir",
    c.dir + "/restored",
    "--archive",
    "s3://bank/ledger",
    *[it for pair in SMALL.items() for it in ("--set", "{}={}".format(*pair))],
    check=True,
)
keys = lambda: re.findall("<Key>(.*?)</Key>", page(9000, "/bank?list-type=2&prefix=ledger/changes/unconfirmed/"))
(notice,) = keys() or give_up("the restore left no notice")
if CONTROL:
    boto3.client("s3", endpoint_url="http://127.0.0.1:9000", region_name="us-east-1").delete_object(Bucket="bank", Key=notice)
else:
    fs.S3FileSystem(access_key="dummy", secret_key="dummy", region="us-east-1", endpoint_override="127.0.0.1:9000", scheme="http").delete_file(
        "bank/" + notice
    )
time.sleep(5)
c.cli("archive", "--until-now", check=True)
Path(c.dir + "/monday.csv").write_text(f"account,amount,currency,life_cycle,step,reference\n1001,460,978,{key()},P01,7400\n")
runs = {it[0]: c.cli(*it) for it in [("lookup", "--account", 1001), ("exceptions",), ("clear", c.dir + "/monday.csv")]}
failed = [name for name, it in runs.items() if it.returncode]
for name in failed:
    print(runs[name].stderr.strip())
verdict(not failed, f"the notices' folder has {keys()}, and these commands fail: {failed}")
