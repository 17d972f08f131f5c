"""The Java client behind the Python client's names, so that one suite tests both. Only Java checks the arguments."""

import itertools
import json
import os
import re
import subprocess
import threading
from concurrent.futures import Future
from datetime import UTC, datetime, timedelta
from pathlib import Path
from uuid import UUID

import pytest
from clockwork import (
    Applied,
    Card,
    ConnectError,
    Decision,
    Hold,
    Outcome,
    Position,
    Posting,
    Refused,
    Statement,
    Unknown,
)
from processes import ROOT, TIMEOUT

JAR = os.environ.get("CLOCKWORK_JAR")
REMOTE = ROOT / "testing/end_to_end/java/Remote.java"
ERRORS = {"IllegalArgumentException": ValueError, "IllegalStateException": RuntimeError, "IOException": ConnectError}
# A small JVM starts sooner on a busy machine. Its own warnings must stay out of the replies.
SMALL = ["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-Xmx256m", "-XX:+DisplayVMOutputToStderr", "-Xlog:disable"]


def compile_java(folder, *sources):
    """Returns the words that start a JVM with these classes and the client."""
    if not JAR:
        pytest.skip("this machine has no JDK")
    tools = Path(os.environ["CLOCKWORK_JAVAC"])
    lint = ["--release", "17", "-Xlint:all", "-Werror"]
    subprocess.run([tools, *(f"-J{it}" for it in SMALL), *lint, "-cp", JAR, "-d", folder, *sources], check=True)
    return [tools.with_name("java"), *SMALL, "-ea", "-cp", f"{JAR}:{folder}"]


def word_of(value):
    match value:
        case Remote():
            return str(value.number)
        case bytes() | bytearray():
            return value.hex()
        case timedelta():
            return str(value // timedelta(microseconds=1) * 1000)
        case list():
            return ";".join(",".join(it) + "," if isinstance(it, list) else it for it in value)
    return str(value)


def statement_of(fields):
    def hold(id, remaining, captured, expires):
        return Hold(UUID(id), remaining, captured, datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=expires))

    return Statement(*fields[:6], timedelta(seconds=fields[6]), *fields[7:9], tuple(hold(*it) for it in fields[9]), *fields[10:])


def decision_of(outcome, balance, position, node, amount, statement, profile, posting, card, applied):
    return Decision(
        Outcome[outcome.upper()],
        balance,
        Position(*position),
        node,
        amount,
        statement and statement_of(statement),
        None if profile is None else bytes.fromhex(profile),
        posting and Posting(*posting),
        card and Card(card[0] % 2**64, card[1]),
        applied=applied and Applied(*applied),
    )


class Jvm:
    """Runs java/Remote.java. Any number of threads can call it at once."""

    def __init__(self, java):
        self.process = subprocess.Popen([*java, "Remote"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=1, encoding="utf-8")
        self.waiting, self.tickets, self.lock = {}, itertools.count(), threading.Lock()
        threading.Thread(target=self.hand_out, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def hand_out(self):
        for ticket, result in map(json.loads, self.process.stdout):
            self.waiting.pop(ticket).set_result(result)

    def call(self, target, method, *arguments):
        with self.lock:
            ticket = str(next(self.tickets))
            result = self.waiting[ticket] = Future()
            self.process.stdin.write("\t".join(map(word_of, (ticket, target, method, *arguments))) + "\n")
        match result.result(2 * TIMEOUT):
            case "object", number:
                return Remote(self, number)
            case "decision", *fields:
                return decision_of(*fields)
            case "refused", id, outcome:
                raise Refused(method, id and UUID(id), Outcome[outcome.upper()])
            case "in doubt", id, account:
                unknown = Unknown(method, id and UUID(id))
                unknown.account = account and account % 2**64
                raise unknown
            case kind, message:
                raise ERRORS.get(kind, AssertionError)(message)

    def connect(self, cluster, holder="issuer"):
        return self.connect_to(self.call("Endpoints", "fromClusterFile", cluster.folder / "cluster.toml", holder))

    def connect_to(self, endpoints):
        return self.call("Client", "connect", endpoints, Remote(self, 0).with_timeout(TIMEOUT))

    def card_key(self, path):
        return self.call("CardKey", "load", path)


class Remote:
    """A Java object. Keywords become further arguments, in the order in which they are given."""

    def __init__(self, jvm, number):
        self.jvm, self.number = jvm, number

    def __getattr__(self, name):
        method = re.sub(r"_(.)", lambda found: found[1].upper(), name)
        return lambda *arguments, **named: self.jvm.call(self, method, *arguments, *named.values())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def with_timeout(self, seconds):
        return self.withTimeout(timedelta(seconds=seconds))

    def with_annotations(self, **named):
        copy = self
        for name, value in named.items():
            copy = getattr(copy, f"with_{name}")(value)
        return copy

    def event(self, account, purchase, step, kind, amount, **named):
        event = self.jvm.call("Event", "of", step, kind.upper(), amount).with_annotations(**named)
        return self.jvm.call(self, "event", account, purchase, event)
