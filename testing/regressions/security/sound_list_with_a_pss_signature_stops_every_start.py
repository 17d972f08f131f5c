"""No process starts with a sound list that an own RSA authority has signed with PSS, as OpenSSL does it (SEC-4, UP-1).

Steps: an own authority with an RSA key revokes a gateway. Its list has the key's identifier, as SECURITY.md advises, and a PSS
signature whose salt is not as long as the hash. OpenSSL verifies it, and release 0.5 serves with it. An edge starts.
Expected: it starts, since a kind of signature that the library lacks shows nothing. Came: "has changed since it was signed".
--control: the salt is as long as the hash.
"""

import re
import subprocess
import sys
from pathlib import Path

from lib import Temporary
from small_ledger import CONTROL, need, verdict

c = Temporary(sys.argv[1])
c.cli("init", "--own-authority", "--hosts", "127.0.0.10,127.0.0.11", "--spares", "127.0.0.12", "--set", "allow_faults=true", check=True)
cluster = re.search(r'^id = "(\w+)"', Path(c.file).read_text(), re.MULTILINE)[1]
Path(c.dir, "ca.conf").write_text(
    "[ca]\ndefault_ca = ours\n[ours]\ndatabase = index\ncrlnumber = number\ndefault_md = sha256\n"
    "crl_extensions = list\n[list]\nauthorityKeyIdentifier = keyid\n"
)
STEPS = f"""
mkdir -p certificates/holders; touch index; echo 01 > number
openssl req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out certificates/authorities.pem -subj /CN=Ours -addext "keyUsage = keyCertSign, cRLSign"
for name in gateway stolen; do
    openssl req -x509 -newkey ed25519 -nodes -keyout key -out crt -subj /CN=$name -CA certificates/authorities.pem -CAkey ca.key \
        -addext "subjectAltName = DNS:$name.gateway.{cluster}.clockwork.internal" \
        -addext "basicConstraints = critical, CA:FALSE" -addext "extendedKeyUsage = clientAuth, serverAuth"
    cat crt key > certificates/holders/$name.pem
done
ca="openssl ca -config ca.conf -cert certificates/authorities.pem -keyfile ca.key"
$ca -revoke certificates/holders/stolen.pem
$ca -gencrl -crldays 365 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:{"digest" if CONTROL else "max"} -out certificates/revoked.pem
openssl crl -in certificates/revoked.pem -CAfile certificates/authorities.pem -noout 2>&1 | grep "verify OK"
"""
subprocess.run(["sh", "-ec", STEPS], cwd=c.dir, capture_output=True, check=True)
edge = c.launch("edge", ["edge", "--cluster", c.file, "--identity", c.dir + "/certificates/holders/gateway.pem", "--http", "127.0.0.1:0"], "edge.log")
need("the edge neither started nor ended", lambda: edge.process.poll() is not None or "Serving HTTP" in edge.output.read_text())
verdict(edge.process.poll() is None, "the edge said: " + edge.output.read_text().splitlines()[-1])
