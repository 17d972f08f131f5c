"""One gateway's certificate takes more than all of a TLS edge's 256 MiB, and every other holder's payments then wait without limit.

Steps: the holder `greedy`, a gateway, opens 1,100 connections. On each it begins a batch of 1,000 reads, which the edge counts as 112 KB, so all are let in. It
then ends the calls one after another, and takes the responses (370 KB each) at only 2 KB a second. The holder `gateway` then sends a payment.
Expected (LIM-5, http.md "Limits"): a holder has at most as much of the 256 MiB as is still free, so the payment is answered within its 2 s.
Came: the responses are counted beyond the whole 256 MiB, and the payment gets no answer for as long as `greedy` stays (40 s here). It is carried out after that.
Control: `greedy` takes its responses at once.
"""

import resource
import sys
import threading
import time

from lib import *

control, CALLS, WAIT = "--control" in sys.argv, 1100, 40
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
c = Cluster(sys.argv[1], 21000, crash_after=1000)
c.cli("certificate", "issue", "greedy", check=True)
c.cli("certificate", "issue", "edge-1", "--role", "issuer", "--host", "localhost", check=True)
c.up(edge_options=["--tls", "--identity", c.dir + "/certificates/holders/edge-1.pem"])
c.cli("open", "--account", 1, "--balance", 1000, check=True)
contexts = {}


def connect(holder):
    if holder not in contexts:
        contexts[holder] = ssl.create_default_context(cafile=c.dir + "/certificates/authorities.pem")
        contexts[holder].load_cert_chain(f"{c.dir}/certificates/holders/{holder}.pem")
    s = socket.socket()
    s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    s.setsockopt(6, socket.TCP_NODELAY, 1)
    s.setsockopt(6, socket.TCP_MAXSEG, 1400)  # As on Ethernet. Loopback's large packets would give the edge a send buffer of megabytes.
    s.settimeout(WAIT)
    s.connect(("127.0.0.1", c.http()))
    return contexts[holder].wrap_socket(s, server_hostname="localhost")


def call(path, body):
    return f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nIdempotency-Key: {key()}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def pay():
    s, began = connect("gateway"), time.time()
    s.sendall(call("/v1/accounts/1/authorizations", '{"amount":1}'))
    try:
        return b'"outcome":"ok"' in s.recv(4096), time.time() - began
    except TimeoutError:
        s.close()
        return False, time.time() - began


if not pay()[0]:
    give_up("the edge does not serve")

batch = call("/v1/batch", '{"requests":[' + ",".join(['{"kind":"read","account":1}'] * 1000) + "]}")
greedy, answered, before = [connect("greedy") for _ in range(CALLS)], [], c.rss("edge0")
for s in greedy:
    s.sendall(batch[:-1])
for first in range(0, CALLS, 20):
    for s in greedy[first : first + 20]:
        s.sendall(batch[-1:])
    answered += [s.recv(12)[-3:] for s in greedy[first : first + 20]]
    if b"429" in answered:
        break
if b"429" in answered:
    # An edge that bounds its memory refuses these. The holder then takes all that it can get with whole calls.
    for s in greedy[len(answered) :]:
        s.close()
    del greedy[len(answered) :]
    for _ in range(CALLS):
        greedy.append(connect("greedy"))
        greedy[-1].sendall(batch)
        answered.append(greedy[-1].recv(12)[-3:])
        if answered[-1] == b"429":
            break
taken = answered.count(b"200")
print(f"{taken} batches were answered; the edge has grown from {before} to {c.rss('edge0')} MiB")
if taken < (250 if answered[-1] == b"429" else 800):
    give_up("the holder has neither used up its share nor gone beyond it")
done = threading.Event()


def take(most):
    for s in greedy:
        try:
            os.read(s.fileno(), most)
        except OSError:
            pass


def sip():
    while not done.wait(2):
        take(4096)


if control:
    for _ in range(400):
        take(1 << 16)
else:
    threading.Thread(target=sip, daemon=True).start()
is_ok, took = pay()
done.set()
balance = lambda: json.loads(c.cli("balance", "--account", 1, "--json").stdout)["balance"]
then = balance()
for s in greedy:
    s.close()
time.sleep(2)
print(
    f"another holder's payment {'was approved' if is_ok else 'had no answer'} after {took:.1f} s; the balance was then {then}, and {balance()} once `greedy` had left"
)
sys.exit(0 if is_ok and took < 3 else 1)
