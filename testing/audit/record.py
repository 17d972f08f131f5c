"""What one scenario leaves behind: all that was sent and answered, and what the scenario demanded."""

import time
from dataclasses import dataclass, field
from typing import NamedTuple

AUTHORIZE, CREDIT, READ, REVERSE, OPEN, WRITE_PROFILE, READ_PROFILE = 1, 2, 3, 4, 16, 17, 18
AUTHORIZE_UP_TO, PLACE_HOLD, PLACE_HOLD_UP_TO = 5, 6, 7
ON_A_HOLD = INCREASE_HOLD, CAPTURE, RELEASE, CLOSE_HOLD, REDUCE_HOLD = 8, 9, 10, 11, 14
STATEMENTS = READ_SUMMARY, READ_STATEMENT = 12, 24
FREEZE, UNFREEZE, SET_PAYMENT_CAP, SET_DAILY_CAP, SET_LIMIT = 19, 20, 21, 22, 23
VERIFY, REVERSE_PART, POST_REFUND, AUTHORIZE_REFUND, READ_FULL_SUMMARY = 13, 15, 28, 43, 44
POSTINGS = POST, POST_PART, FORCE_HOLD = 40, 41, 42
EXPIRE_HOLD = 128
REVERSIBLE = AUTHORIZE, AUTHORIZE_UP_TO, PLACE_HOLD, PLACE_HOLD_UP_TO, INCREASE_HOLD, CAPTURE

UNKNOWN, OK, INSUFFICIENT_FUNDS, UNKNOWN_ACCOUNT, ALREADY_REVERSED = 0, 1, 2, 3, 4
NOTHING_TO_REVERSE, OVERFLOW, ACCOUNT_EXISTS = 5, 6, 7
FROZEN, OVER_PAYMENT_CAP, OVER_DAILY_CAP, UNKNOWN_HOLD, EXCEEDS_HOLD = 10, 11, 12, 13, 14
TOO_MANY_HOLDS, ALREADY_EXPIRED, BALANCE_BELOW_LIMIT = 15, 16, 17
IN_ARREARS, CARD_BLOCKED = 18, 23
UNAVAILABLE, OVERLOADED, TOO_OLD, ID_CONFLICT, INVALID, FORBIDDEN, ARCHIVE_BEHIND = 64, 65, 66, 67, 68, 69, 70
OUTCOMES = {name.lower(): globals()[name] for name in """
    UNKNOWN OK INSUFFICIENT_FUNDS UNKNOWN_ACCOUNT ALREADY_REVERSED NOTHING_TO_REVERSE OVERFLOW ACCOUNT_EXISTS FROZEN
    OVER_PAYMENT_CAP OVER_DAILY_CAP UNKNOWN_HOLD EXCEEDS_HOLD TOO_MANY_HOLDS ALREADY_EXPIRED BALANCE_BELOW_LIMIT
    IN_ARREARS CARD_BLOCKED UNAVAILABLE OVERLOADED TOO_OLD ID_CONFLICT INVALID FORBIDDEN ARCHIVE_BEHIND""".split()}

# The ways in: the audit's own wire client, the load tool, and the three that a customer has.
WIRE, LOAD = "wire", "load"
APIS = RUST, HTTP, ISO = "rust", "http", "iso8583"

LARGEST, NO_CAP = 2**63 - 1, 2**64 - 1
MILLISECOND = 10**6
SECOND = 10**9
# How far one machine's clocks may carry ledger time ahead, by docs/concepts/guarantees.md.
MOST_LEAD = 5 * SECOND

# The load tool opens accounts 1 to ACCOUNTS. The probe opens the sparse ones.
ACCOUNTS, OPENING_BALANCE, LIMIT, PROFILE_BYTES = 20_000, 20_000, -5_000, 64
SPARSE_ACCOUNTS = [0, 2**32, 2**40 + 7, 2**63 - 1, 2**63, 2**64 - 1]

# The probe uses these all the time. The cluster's secret key places them: they all miss one of two shards
# in one cluster of 2,000.
HOT_ACCOUNTS = range(1, 13)
# So a demand for service reads these too. Together they miss one of two shards in one cluster of 2^63.
WITNESSES = range(13, 65)

# These take postings and late requests through the edges. The others get only the rows of a clearing file.
DEBTORS, CLEARED = range(30_001, 30_013), range(31_001, 31_013)

# Ends the name of a node's process on a host that the cluster has given up.
GHOST = "-ghost"

_ANCHOR = time.time_ns() - time.monotonic_ns()


def now():
    """Unix nanoseconds, from a clock that never steps."""
    return time.monotonic_ns() + _ANCHOR


class Request(NamedTuple):
    kind: int
    account: int
    id: int = 0
    amount: int = 0
    payload: bytes = b""

    def is_read(self):
        return self.kind in (READ, READ_PROFILE, READ_FULL_SUMMARY, *STATEMENTS)

    def name(self):
        """What the ledger remembers it by. A reversal is remembered apart, and so is each partial one."""
        return self.account, self.id, -self.amount if self.kind == REVERSE_PART else self.kind == REVERSE

    def made(self):
        return (self.id >> 80) * MILLISECOND

    def detail(self):
        return int.from_bytes(self.payload, "little")

    hold = detail

    def expires(self):
        return self.made() + self.detail() * MILLISECOND


class Attempt(NamedTuple):
    """One sending of a request. `node` is the node or edge that was asked, or None if a client chose."""

    request: Request
    node: str | None
    sent: int
    answered: int
    outcome: int = UNKNOWN
    position: tuple = (0, 0)
    balance: int = 0
    # None if the API does not say what was moved.
    payload: bytes | None = b""
    api: str = WIRE
    # The machine whose clock gave `sent` and `answered`.
    machine: str = ""
    # How the API put its answer, and whether the caller had only a gateway's certificate.
    wording: tuple = ()
    as_gateway: bool = False
    # How long a call of the Rust client took, by the program that made it. The recorder itself may stall.
    took: int = 0

    def clock(self):
        """The load tool ties a clock of its own to Unix time."""
        return self.machine, self.api == LOAD

    def has_statement(self):
        """The load tool and ISO 8583 give only the sum of the holds."""
        return self.request.kind in STATEMENTS and self.api not in (LOAD, ISO)

    def is_decided(self):
        return 1 <= self.outcome <= 63

    def is_refused(self):
        return 64 <= self.outcome <= 127

    def kind_of_answer(self):
        return "decided" if self.is_decided() else "refused" if self.is_refused() else "unknown"

    def moved(self):
        """The amount that the answer names. For a statement, that is all that is held."""
        if self.request.kind == READ_PROFILE or not self.payload:
            return 0
        amount = int.from_bytes(self.payload[:8], "little", signed=True)
        return amount - self.balance if self.has_statement() else amount

    def answer(self):
        return self.outcome, self.position, self.balance

    def shard(self):
        return self.position[1] >> 32

    def is_miss(self):
        """Whether the cluster failed to serve it. The other refusals are the caller's doing."""
        return self.outcome in (UNKNOWN, UNAVAILABLE, OVERLOADED)

    def tells_amount(self):
        return self.payload is not None


class Window(NamedTuple):
    """A time in which the scenario makes a demand of some nodes."""

    why: str
    nodes: list
    start: int
    end: int

    def holds(self, attempt):
        return attempt.node in self.nodes and self.start <= attempt.sent <= self.end

    def saw_decided(self, attempt):
        return self.holds(attempt) and attempt.is_decided() and attempt.answered <= self.end


class ClockFault(NamedTuple):
    """A time in which the scenario kept slot clocks beyond their bound, and up to `skew` apart."""

    start: int
    end: int
    skew: int


class Leap(NamedTuple):
    """A time in which the scenario kept most wall clocks `lead` ahead."""

    start: int
    end: int
    lead: int


class Downtime(NamedTuple):
    """A time in which half or more of a shard's replicas, spares and voters were dead or frozen."""

    shard: int
    start: int
    end: int


class Split(NamedTuple):
    """`slot` is the last that the parent and the child have in common."""

    parent: int
    child: int
    slot: int


class Trouble(NamedTuple):
    """A time in which only one shard's nodes were harmed. `others` are the nodes and routers that were not."""

    shard: int
    others: list
    start: int
    end: int


class Change(NamedTuple):
    """One record of the feed."""

    position: tuple
    time: int
    account: int
    id: int
    kind: int
    outcome: int
    amount: int
    available_change: int
    posted_change: int
    balance: int
    hold: int | None

    def shard(self):
        """An expiry's place is negative."""
        return self.position[1] >> 32 & 0xFFFF


class Reading(NamedTuple):
    """All that one reader got. It must have whatever was answered before `asked`."""

    reader: str
    asked: int
    changes: list


class Backup(NamedTuple):
    label: str
    began: int
    slot: int


class Restoration(NamedTuple):
    """A restored cluster's record: what it inherited up to the backup's slot, and then its own `answers`."""

    backup: Backup
    answers: list
    record: "Record"


class Block(NamedTuple):
    """The command that blocked a card."""

    card: str
    sent: int
    answered: int


class Poll(NamedTuple):
    """The status that a node gave for `/readyz` or `/healthz`."""

    node: str
    path: str
    sent: int
    answered: int
    status: int


@dataclass
class Record:
    retry_window: int
    # How early a hold may expire. With sound clocks this is the audit's own demand.
    ledger_lead: int = 250 * MILLISECOND
    # How many the cluster has. None if positions need not tell: a restored cluster inherits some, and has its own slots.
    shards: int | None = None
    attempts: list = field(default_factory=list)
    clock_faults: list = field(default_factory=list)
    leaps: list = field(default_factory=list)
    downtimes: list = field(default_factory=list)
    splits: list = field(default_factory=list)
    troubles: list = field(default_factory=list)
    silences: list = field(default_factory=list)
    # Times in which new requests must be decided through each of `apis`.
    services: list = field(default_factory=list)
    apis: tuple = ()
    # Times in which nothing may be decided through any.
    outages: list = field(default_factory=list)
    # The approvals that the gateways counted, and did not record.
    ballast: int = 0
    # For each machine, how far its times can be from the first one's.
    clock_errors: dict = field(default_factory=dict)
    # Whether the scenario's faults are all of a kind that the Rust client promises to hide.
    is_harmless: bool = False
    # The nodes' entries in `clockwork status`, once the traffic has ended.
    replicas: list = field(default_factory=list)
    # The first reading of the feed is the one that followed it all along.
    readings: list = field(default_factory=list)
    backups: list = field(default_factory=list)
    restorations: list = field(default_factory=list)
    # Times in which nodes only drain and join, or some routers fail, so that the load tool must get every request decided.
    calms: list = field(default_factory=list)
    polls: list = field(default_factory=list)
    # The rows that `import` said it had opened: the balance and the profile, by account.
    imported: dict = field(default_factory=dict)
    # The number of the card that each payment by card showed, by the payment's name.
    cards: dict = field(default_factory=dict)
    blocks: list = field(default_factory=list)
    # The files in which a card's number was found.
    leaks: list = field(default_factory=list)
    # What the archive gave for a request at the end: its outcome, position and balance.
    lookups: dict = field(default_factory=dict)
    # The account of each row of a clearing file, and what it adds to the balance.
    cleared: list = field(default_factory=list)
    # What went wrong in plain sight, such as a process that ended by itself.
    incidents: list = field(default_factory=list)
