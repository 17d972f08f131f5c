"""An authority of the operator's own revokes a gateway. The list spells the authority's name as a PrintableString, and the certificates as a UTF8String.

RFC 5280, 7.1, makes those one name, and OpenSSL finds the gateway revoked. Tools in Go write such lists. The gateway must be shut out.
The control spells the name as the certificates do.
"""

import os
import subprocess
from pathlib import Path

from small_ledger import (
    CALM,
    CONTROL,
    Ledger,
    Wire,
    give_up,
    need,
    new_id,
    until,
    verdict,
)

c = Ledger(**CALM)
os.chdir(c.dir)


def sh(script):
    done = subprocess.run(["sh", "-ec", script], capture_output=True, text=True, check=False)
    return done.stdout if done.returncode == 0 else give_up(done.stderr)


# The recipe of SECURITY.md.
NEW_KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
AUTHORITY = '-subj "/CN=Our authority" -days 3650 -addext "keyUsage = critical, keyCertSign, cRLSign"'
sh(f"""umask 077; rm -r certificates; mkdir -p certificates/holders; : > certificates/revoked.pem
openssl req -x509 {NEW_KEY} -keyout ca.key -out certificates/authorities.pem {AUTHORITY}
for holder in r0s0.node r1s0.node spare0.spare arbiter.arbiter operator.operator issuer.issuer gateway.gateway settlement.settlement; do
    openssl req -x509 {NEW_KEY} -keyout holder.key -out holder.crt -subj "/CN=${{holder%.*}}" -days 365 -CA certificates/authorities.pem -CAkey ca.key \
        -addext "subjectAltName = DNS:$holder.{c.id:016x}.clockwork.internal" \
        -addext "basicConstraints = critical, CA:FALSE" -addext "extendedKeyUsage = clientAuth, serverAuth"
    cat holder.crt holder.key > certificates/holders/${{holder%.*}}.pem
done""")
c.up(0).whole()
c.open(1, 1_000_000)


def pays():
    try:
        return Wire(c, "r0s0").one(1, new_id(), 1, 100)[0] == 1
    except (OSError, EOFError):
        return False


need("the gateway never paid", pays)
Path("ca.conf").write_text(
    "[ca]\ndefault_ca = ours\n[ours]\ndatabase = index\ncrlnumber = number\ndefault_md = sha256\n"
    f"[req]\ndistinguished_name = none\nstring_mask = {'utf8only' if CONTROL else 'default'}\n[none]\n"
)
sh(f"""touch index; echo 01 > number
openssl req -config ca.conf -x509 -key ca.key -out same.pem {AUTHORITY}
openssl ca -config ca.conf -cert same.pem -keyfile ca.key -revoke certificates/holders/gateway.pem
openssl ca -config ca.conf -cert same.pem -keyfile ca.key -gencrl -crldays 365 -out revoked.new""")
judged = sh("openssl verify -crl_check -CRLfile revoked.new -CAfile certificates/authorities.pem certificates/holders/gateway.pem 2>&1 || true")
if "certificate revoked" not in judged:
    give_up("OpenSSL does not find the gateway revoked: " + judged)
os.rename("revoked.new", "certificates/revoked.pem")
is_shut_out = until(lambda: not pays(), 20)
verdict(is_shut_out and c.pay(1, 1) and not pays(), f"OpenSSL finds the gateway revoked, and it {'is shut out' if is_shut_out else 'still pays'}")
