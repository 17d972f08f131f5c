"""Calling the listeners with curl and pyiso8583, by what the documents say."""

import http.client
import itertools
import json
import re
import secrets
import socket
import struct
import subprocess
import time
import uuid
from dataclasses import dataclass

import iso8583
from iso8583.specs import default_ascii
from processes import TIMEOUT, eventually

# A busy machine can cause these at any time, and the documents say to retry them.
PASSING_STATUSES = (429, 503, 504)
PASSING_CODES = ("68", "91")

traces = itertools.count(1)


def new_key(offset_seconds=0):
    millis = int((time.time() + offset_seconds) * 1000)
    return str(uuid.UUID(int=millis << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62)))


def new_card_number():
    """Its check digit is wrong, as it may serve as an account's number, and a file's account must not have the form of a card's.

    Nor is it 0, since a few such numbers in one file look rounded.
    """
    stem = str(4 * 10**14 + secrets.randbelow(10**14))
    weighed = sum(sum(divmod(int(digit) * (2 - place % 2), 10)) for place, digit in enumerate(stem))
    return stem + str(secrets.choice([it for it in range(1, 10) if (weighed + it) % 10]))


def page(edge, path):
    """The status and the text of one of an edge's monitoring pages."""
    connection = http.client.HTTPConnection(edge.monitor, timeout=TIMEOUT)
    connection.request("GET", path)
    response = connection.getresponse()
    return response.status, response.read().decode().strip()


def metric(edge, name):
    found = re.search(rf"(?m)^clockwork_edge_{re.escape(name)} (\S+)$", page(edge, "/metrics")[1])
    return float(found[1]) if found else 0


@dataclass
class Answer:
    status: int  # 0 if there was none
    media_type: str
    body: dict


class Curl:
    def __init__(self, url, *options):
        self.url, self.options = url, options

    def once(self, method, path, body=None, key=None, headers=("Content-Type: application/json",)):
        command = ["curl", "-s", "--noproxy", "*", "-w", r"\n%{http_code} %{content_type}", *self.options]
        for header in [*headers, *([f"Idempotency-Key: {key}"] if key else [])]:
            command += ["-H", header]
        if body is not None:
            command += ["--data-binary", "@-"]
        text = body if isinstance(body, str) else json.dumps(body)
        ran = subprocess.run([*command, "-X", method, self.url + path], input=text, capture_output=True, text=True)
        if ran.returncode != 0:
            return Answer(0, "", {})
        content, _, ending = ran.stdout.rpartition("\n")
        status, media_type = ending.split(" ")
        return Answer(int(status), media_type, json.loads(content))

    def call(self, *arguments, **options):
        def attempt():
            answer = self.once(*arguments, **options)
            return answer.status not in PASSING_STATUSES and answer

        return eventually("a lasting answer", attempt)

    def decide(self, method, card, path="", body=None, key=None):
        answer = self.call(method, f"/v1/accounts/{card}{path}", body, key or new_key())
        assert (answer.status, answer.body.get("class")) == (200, "decided"), answer
        return answer.body

    def open(self, balance, currency=978, **more):
        """An edge without a card key takes the account's number for a card's."""
        card = new_card_number()
        assert self.decide("PUT", card, body={"balance": str(balance), "currency": currency} | more)["outcome"] == "ok"
        return card

    def standing(self, card):
        """The available balance, the posted one, and the arrears."""
        statement = self.decide("GET", card)["statement"]
        return tuple(int(statement[name]) for name in ("available", "posted", "arrears"))

    def balance(self, card):
        return int(self.decide("GET", card)["balance"])


def life_cycle(offset_seconds=0):
    """A new purchase's ID."""
    return new_key(offset_seconds).replace("-", "")


def message(kind, card, amount, offset_seconds=0, **fields):
    """The first message of a new purchase. Other fields are given as `f25="06"`, and `None` leaves one out."""
    usual = {
        "t": kind,
        "2": card,
        "3": "000000",
        "4": f"{amount:012}",
        "7": time.strftime("%m%d%H%M%S", time.gmtime(time.time() + offset_seconds)),
        "11": f"{next(traces) % 10**6:06}",
        "32": "4711",
        "41": "TILL 1  ",
        "49": "978",
        "62": life_cycle(offset_seconds) + ("A01" if kind[1] == "1" else "P01"),
    }
    merged = usual | {name[1:]: value for name, value in fields.items()}
    return {number: value for number, value in merged.items() if value is not None}


def about(kind, original, amount=None, step=None, **fields):
    """Another message of the purchase of `original`. It has that one's step, or P01 if it completes a hold."""
    id, own_step = original["62"][:32], original["62"][32:]
    step = step or ("P01" if kind[1] == "2" and own_step[0] == "A" else own_step)
    return message(kind, original["2"], amount or int(original["4"]), **{"f3": original["3"], "f62": id + step} | fields)


def leaving(amount):
    """Field 95."""
    return f"{amount:012}".ljust(42, "0")


def balances(response):
    """Field 54, by the kind of amount."""
    parts = [response["54"][start : start + 20] for start in range(0, len(response["54"]), 20)]
    return {part[2:4]: int(part[8:]) * {"C": 1, "D": -1}[part[7]] for part in parts}


class Line:
    """One ISO 8583 connection."""

    def __init__(self, address, tls=None, spec=default_ascii):
        host, port = address.split(":")
        self.socket, self.spec = socket.create_connection((host, port), timeout=TIMEOUT), spec
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_hostname=host)
        self.input = self.socket.makefile("rb")

    def encode(self, fields):
        return bytes(iso8583.encode(dict(fields), self.spec)[0])

    def send(self, *messages):
        bodies = [each if isinstance(each, bytes) else self.encode(each) for each in messages]
        self.socket.sendall(b"".join(struct.pack(">H", len(body)) + body for body in bodies))

    def receive(self):
        length = int.from_bytes(head := self.input.read(2), "big")
        if len(head) < 2 or len(body := self.input.read(length)) < length:
            raise ConnectionError("the edge has hung up")
        return iso8583.decode(body, self.spec)[0]

    def ask(self, request):
        def attempt():
            self.send(request)
            response = self.receive()
            return response["39"] not in PASSING_CODES and response

        return eventually("a lasting response", attempt)

    def codes(self, *requests):
        return [self.ask(request)["39"] for request in requests]
