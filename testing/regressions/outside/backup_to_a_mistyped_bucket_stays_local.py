"""A backup takes s3:/BUCKET for a local folder, and refuses an empty "folder" of a bucket.

A path library turns s3://a/b into s3:/a/b. A console's "create folder" writes an empty object named PREFIX/, and backup.md says "The place must be new or empty".
Expected: the first is refused or goes to the bucket, and the second is taken as empty.
Came: exit code 0 with the unencrypted ledger in ./s3:/ledger/tuesday and nothing in the bucket; and "is not empty".
The control writes both slashes, and makes no marker.
"""

import os
import sys

import _seaweed
import lib

control = "--control" in sys.argv
s3 = _seaweed.start(24860)
c = lib.Cluster(sys.argv[1], 24600).up(edges=0)
os.chdir(c.dir)
if not control:
    s3.put_object(Bucket="ledger", Key="monday/", Body=b"")
marked = c.cli("backup", "--to", "s3://ledger/monday")
c.cli("backup", "--to", "s3://ledger/tuesday" if control else "s3:/ledger/tuesday")
is_local = os.path.exists("s3:/ledger/tuesday/manifest")
print(f"one slash wrote a local backup: {is_local}; the empty folder gave exit code {marked.returncode}")
sys.exit(1 if marked.returncode or is_local else 0)
