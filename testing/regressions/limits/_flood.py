"""A sender that does not wait for its answers. `_stress.flood` starts it.

It sends new requests of one kind, as fast as the routers read them or at a rate, and prints the count of each outcome as JSON.
Each capture comes after a hold of its own.
"""

import argparse
import json
import re
import selectors
import socket
import ssl
import struct
import time
from collections import Counter
from pathlib import Path

import numpy as np

AUTHORIZE, HOLD, CAPTURE, CARD_PAYMENT = 1, 6, 9, 65
PAYLOAD_BYTES = {AUTHORIZE: 0, CAPTURE: 16, CARD_PAYMENT: 73}
REQUESTS, GOODBYE, ANSWERS = 2, 128, 130
ANSWER_BYTES = 31
# A request of docs/reference/wire.md up to its payload. The four fields from `low` on are its ID.
FIELDS = [("tag", "<u4"), ("kind", "u1"), ("length", "<u2"), ("low", "<u8"), ("middle", "<u2"), ("ms", "<u4"), ("high", "<u2")]
FIELDS += [("account", "<u8"), ("amount", "<u8")]

parser = argparse.ArgumentParser(description=__doc__)
for name in ("folder", "holder", "nodes"):
    parser.add_argument(name)
for name in ("kind", "connections", "seconds", "first_account", "last_account", "rate"):
    parser.add_argument(name, type=int)
terms = parser.parse_args()
text = Path(terms.folder, "cluster.toml").read_text()
cluster = int(re.search(r'(?m)^id = "(\w+)"', text)[1], 16)
context = ssl.create_default_context(cafile=terms.folder + "/certificates/authorities.pem")
context.load_cert_chain(f"{terms.folder}/certificates/holders/{terms.holder}.pem")
random, outcomes, selector = np.random.default_rng(), Counter(), selectors.DefaultSelector()


def annotations():
    """Euros, a category, a retrieval number, a merchant, the card and the merchant's name."""
    digits = b"%012d" % random.integers(10**12)
    head = struct.pack("<BHH", 15, 978 + 2**13 + 2**14, 5411)
    return head + b"\x0c" + digits + b"\x0fM00" + digits + random.bytes(16) + b"\x16CORNER SHOP " + digits[:10]


def template():
    """One message's requests, which get new IDs and accounts each time that they are sent."""
    row = np.dtype([*FIELDS, ("payload", "u1", (PAYLOAD_BYTES[terms.kind],))])
    requests = np.zeros(min(65000 // row.itemsize, terms.rate // 200 + 1 if terms.rate else 10**9), row)
    requests["kind"], requests["length"], requests["amount"] = terms.kind, PAYLOAD_BYTES[terms.kind], 1
    if terms.kind == CARD_PAYMENT:
        for request in requests:
            request["payload"] = list(annotations())
    return requests


def holds_for(captures):
    """It also makes each capture name its hold."""
    holds = np.zeros(len(captures), [*FIELDS, ("lifetime", "<u4")])
    for name in "tag", "low", "ms", "high", "account", "amount":
        holds[name] = captures[name]
    holds["kind"], holds["length"], holds["lifetime"], holds["middle"] = HOLD, 4, 60_000, 1
    holds["tag"] += 2**31
    captures["payload"] = holds.view("u1").reshape(len(holds), -1)[:, 7:23]
    return holds.tobytes()


def count(message):
    if message[0] == GOODBYE:
        outcomes["goodbye " + message[2:].decode()] += 1
    elif message[0] == ANSWERS and terms.kind == CAPTURE:
        at = 1
        while at < len(message):
            outcomes[message[at + 4]] += 1
            at += ANSWER_BYTES + message[at + 5] + 256 * message[at + 6]
    elif message[0] == ANSWERS:
        codes, counts = np.unique(np.frombuffer(message, "u1")[5::ANSWER_BYTES], return_counts=True)
        outcomes.update(dict(zip(codes.tolist(), counts.tolist())))


class Link:
    def __init__(self, node):
        host, port = re.search(rf'(?ms)^\[\w+\.{node}\].*?^gateways = "([\d.]+):(\d+)"', text).groups()
        self.stream = context.wrap_socket(socket.create_connection((host, int(port))), server_hostname=f"{node}.node.{cluster:016x}.clockwork.internal")
        self.stream.sendall(struct.pack("<IB8sHQ", 19, 1, b"CLOCKWRK", 1, cluster))
        self.stream.setblocking(False)
        self.unsent, self.received, self.tag = b"", bytearray(), 0

    def write(self):
        if not self.unsent:
            if terms.rate and outcomes["sent"] > terms.rate * (time.time() - began):
                time.sleep(0.0005)
                return
            ms = int(time.time() * 1000)
            batch["tag"], batch["ms"], batch["high"] = np.arange(self.tag, self.tag + len(batch)), ms % 2**32, ms >> 32
            batch["low"] = random.integers(0, 2**63, len(batch))
            batch["account"] = random.integers(terms.first_account, terms.last_account + 1, len(batch))
            body = holds_for(batch) + batch.tobytes() if terms.kind == CAPTURE else batch.tobytes()
            self.tag, self.unsent = self.tag + len(batch), struct.pack("<IB", len(body) + 1, REQUESTS) + body
            outcomes["sent"] += len(batch) * (2 if terms.kind == CAPTURE else 1)
        self.unsent = self.unsent[self.stream.send(self.unsent) :]

    def read(self):
        for _ in range(64):
            if not (more := self.stream.recv(65536)):
                raise EOFError
            self.received += more
            while len(self.received) >= 4 and len(self.received) >= (end := 4 + struct.unpack_from("<I", self.received)[0]):
                count(bytes(self.received[4:end]))
                del self.received[:end]

    def serve(self, events, is_sending):
        for is_due, work in ((events & selectors.EVENT_READ, self.read), (events & selectors.EVENT_WRITE and is_sending, self.write)):
            try:
                if is_due:
                    work()
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError):
                pass
            except (OSError, EOFError):
                selector.unregister(self.stream)
                outcomes["closed"] += 1
                return


batch, nodes = template(), terms.nodes.split(",")
for number in range(terms.connections):
    link = Link(nodes[number % len(nodes)])
    selector.register(link.stream, selectors.EVENT_READ | selectors.EVENT_WRITE, link)
began = time.time()
# The last two seconds are for the answers.
while time.time() < began + terms.seconds + 2:
    if time.time() > began + terms.seconds:
        time.sleep(0.005)
    for ready, events in selector.select(0.1):
        ready.data.serve(events, time.time() < began + terms.seconds)
print(json.dumps(outcomes))
