"""One edge's ISO 8583 API, written from docs/gateways/iso8583.md."""

import asyncio
import itertools
from typing import NamedTuple

from cluster import ISO_PORT
from record import *

WEEK = 7 * 86_400 * 1_000
PATIENCE = 4 * SECOND
# Each field's length. A negative one is the number of digits that give it.
LENGTHS = {2: -2, 3: 6, 4: 12, 5: 12, 6: 12, 7: 10, 10: 8, 11: 6, 25: 2, 28: 9, 32: -2, 35: -2, 37: 12, 38: 6, 39: 2,
           41: 8, 44: -2, 48: -3, 49: 3, 51: 3, 54: -3, 60: -3, 62: -3, 63: -3, 90: 42, 95: 42}


class Name(NamedTuple):
    """What names a message: its type, and its purchase and step."""

    type: int
    id: int
    step: str

    def fields(self):
        """A repeat has the same trace number, whichever machine sends it."""
        return {11: f"{self.id % 10**6:06}", 32: "4711", 41: "TILL 1  ", 49: "978", 62: f"{self.id:032x}{self.step}"}

    def then(self, type, step=None):
        return Name(type, self.id, step or self.step)


def first_name(type, id):
    return Name(type, id, "A01" if type < 200 else "P01")


def fields_of(request, names, random):
    """The type and the fields of a message that means this request. `names` has the purchase's first message."""
    kind, repeat = request.kind, random.randrange(2)
    if kind == READ_SUMMARY:
        return 100, {2: str(request.account), 3: "310000"}
    name = names[request.id]
    fields = {2: str(request.account), 3: "200000" if kind == CREDIT else "000000",
              4: f"{request.amount:012}", **name.fields()}
    if kind == REVERSE:
        return random.choice([400, 420]) + repeat, {**fields, 11: f"{random.randrange(10**6):06}"}
    if kind in (AUTHORIZE_UP_TO, PLACE_HOLD_UP_TO):
        fields[60] = "PARTIAL"
    if kind in (PLACE_HOLD, PLACE_HOLD_UP_TO):
        fields[25] = random.choice(["00", "06"])
    return name.type + repeat, fields


def encode(type, fields):
    bitmap = sum(1 << 128 - number for number in fields)
    text = f"{type:04}" + (f"{bitmap | 1 << 127:032X}" if max(fields) > 64 else f"{bitmap >> 64:016X}")
    for number, value in sorted(fields.items()):
        text += (f"{len(value):0{-LENGTHS[number]}}" if LENGTHS[number] < 0 else "") + value
    return len(text).to_bytes(2, "big") + text.encode()


def decode(text):
    at = 36 if int(text[4], 16) >= 8 else 20
    bitmap, fields = int(text[4:at].ljust(32, "0"), 16), {}
    for number in (number for number in range(2, 129) if bitmap >> 128 - number & 1):
        if (length := LENGTHS[number]) < 0:
            at, length = at - length, int(text[at : at - length])
        fields[number], at = text[at : at + length], at + length
    return fields


def read_answer(attempt, fields):
    kind, code = attempt.request.kind, fields[39]
    name = "ok" if code in ("00", "10") else fields.get(44)
    # A response that names no outcome gets a number that is no outcome's, and so fails the check of its wording.
    outcome = OUTCOMES.get(name, 255)
    parts = [fields[54][at : at + 20] for at in range(0, len(fields.get(54, "")), 20)]
    amounts = {part[2:4]: int(part[8:]) * (-1 if part[7] == "D" else 1) for part in parts}
    position = fields.get(63, "0" * 40)
    payload = b""
    if kind == REVERSE:
        payload = None
    elif outcome == OK and kind == READ_SUMMARY:
        payload = (amounts["01"] - amounts["02"]).to_bytes(8, "little")
    elif outcome == OK and kind not in (AUTHORIZE, CREDIT):
        payload = int(fields[4]).to_bytes(8, "little")
    # A blocked card is told no balance, although this decline comes before `card_blocked`.
    balance = amounts.get("02", None if outcome == ALREADY_REVERSED else 0)
    return attempt._replace(answered=now(), outcome=outcome, position=(int(position[:20]), int(position[20:])),
                            balance=balance, payload=payload, wording=(code, 63 in fields))


class IsoApi:
    def __init__(self, note, random, edge, as_gateway, names, cards=None):
        self.cards = {} if cards is None else cards
        self.note, self.random, self.edge, self.as_gateway, self.names = note, random, edge, as_gateway, names
        self.writer, self.tags, self.unanswered = None, itertools.count(), {}

    async def open(self, cluster):
        context = cluster.credentials("gateway" if self.as_gateway else "issuer")
        self.listener = asyncio.create_task(self.listen(cluster.edges[self.edge], context))

    def carries(self, request):
        is_its_own = request.kind == READ_SUMMARY or request.id in self.names
        return is_its_own and bool(self.writer) and len(self.unanswered) <= 900

    def send(self, request):
        """Replicas of one message may be in flight together, so field 37 tells their responses apart."""
        type, fields = fields_of(request, self.names, self.random)
        tag, fields[2] = f"{next(self.tags):012}", self.cards.get(request.name(), fields[2])
        self.unanswered[tag] = Attempt(request, self.edge, now(), 0, api=ISO, as_gateway=self.as_gateway)
        self.writer.write(encode(type, {**fields, 37: tag}))

    async def listen(self, host, context):
        while True:
            try:
                async with asyncio.timeout(1):
                    reader, self.writer = await asyncio.open_connection(host, ISO_PORT, ssl=context)
                while True:
                    async with asyncio.timeout(PATIENCE / SECOND):
                        text = await reader.readexactly(int.from_bytes(await reader.readexactly(2), "big"))
                    fields = decode(text.decode())
                    self.note(read_answer(self.unanswered.pop(fields[37]), fields))
            except (OSError, EOFError):
                pass
            finally:
                self.hang_up()
            await asyncio.sleep(0.05)

    def hang_up(self):
        if self.writer:
            self.writer.transport.abort()
        for attempt in self.unanswered.values():
            self.note(attempt._replace(answered=now()))
        self.writer, self.unanswered = None, {}

    async def close(self):
        self.listener.cancel()
        await asyncio.wait([self.listener])
        if not self.listener.cancelled():
            self.listener.result()
