"""One edge's HTTP API, written from docs/gateways/http.md and /openapi.json. It sends single calls and batches."""

import asyncio
import json
import uuid

from account import HOLD, STATEMENT
from cluster import HTTP_PORT
from debtor import POSTING, SUMMARY
from record import *

CONNECTIONS, PATIENCE_SECONDS = 24, 4
BASE32 = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
# For each kind: its name in a batch, its method, and the end of its path.
CALLS = {
    AUTHORIZE: ("authorize", "POST", "/authorizations"),
    AUTHORIZE_UP_TO: ("authorize", "POST", "/authorizations"),
    CREDIT: ("credit", "POST", "/credits"),
    REVERSE: ("reverse", "POST", "/reversals"),
    PLACE_HOLD: ("place_hold", "POST", "/holds"),
    PLACE_HOLD_UP_TO: ("place_hold", "POST", "/holds"),
    INCREASE_HOLD: ("increase_hold", "POST", "/holds/{}/increases"),
    CAPTURE: ("capture", "POST", "/holds/{}/captures"),
    RELEASE: ("release", "POST", "/holds/{}/releases"),
    REDUCE_HOLD: ("reduce_hold", "POST", "/holds/{}/reductions"),
    CLOSE_HOLD: ("close_hold", "DELETE", "/holds/{}"),
    READ_SUMMARY: ("read", "GET", ""),
    READ_STATEMENT: ("list_holds", "GET", "/holds"),
    FREEZE: ("freeze", "POST", "/freeze"),
    UNFREEZE: ("unfreeze", "POST", "/unfreeze"),
    SET_PAYMENT_CAP: ("set_payment_cap", "PUT", "/payment-cap"),
    SET_LIMIT: ("set_limit", "PUT", "/limit"),
    VERIFY: ("verify", "POST", "/verifications"),
    REVERSE_PART: ("reverse", "POST", "/reversals"),
    POST: ("post", "POST", "/postings"),
    POST_PART: ("post", "POST", "/postings"),
    FORCE_HOLD: ("force_hold", "POST", "/forced-holds"),
    AUTHORIZE_REFUND: ("authorize_refund", "POST", "/pending-refunds"),
    POST_REFUND: ("post_refund", "POST", "/refunds"),
    READ_FULL_SUMMARY: ("read", "GET", ""),
}


def key_of(id, random):
    """A retry may spell its key in another way."""
    spellings = [f"{id:032x}", "".join(BASE32[id >> shift & 31] for shift in range(125, -1, -5))]
    return random.choice(spellings + [str(uuid.UUID(int=id))] * (uuid.UUID(int=id).version == 7))


def fields_of(request, random):
    kind, amount = request.kind, request.amount
    if kind == REVERSE:
        return {"id": key_of(request.id, random)}
    if kind == REVERSE_PART:
        return {"id": key_of(request.id, random), "leaving": amount}
    if kind == VERIFY:
        return {"currency": 978}
    if kind == SET_PAYMENT_CAP:
        return {"cap": None if amount == NO_CAP else str(amount)}
    if kind == REDUCE_HOLD:
        return {"total": amount}
    if kind == SET_LIMIT:
        return {"limit": str(amount - (amount >> 63 << 64))}
    fields = {"amount": random.choice([amount, str(amount)])} if amount else {}
    if kind in (AUTHORIZE_UP_TO, PLACE_HOLD_UP_TO):
        fields["partial"] = True
    if kind in (PLACE_HOLD, PLACE_HOLD_UP_TO):
        fields["lifetime_seconds"] = request.detail() // 1_000
    if kind in (POST, POST_PART, POST_REFUND) and request.payload:
        fields["pending" if kind == POST_REFUND else "hold"] = key_of(request.hold(), random)
    if kind == POST_PART:
        fields["keep_hold"] = True
    return fields


def single_call(request, random):
    _, method, path = CALLS[request.kind]
    has_key = not request.is_read() and request.kind not in (REVERSE, REVERSE_PART)
    headers = f"Idempotency-Key: {key_of(request.id, random)}\r\n" if has_key else ""
    path = f"/v1/accounts/{request.account}{path.format(key_of(request.hold(), random))}"
    return message(method, path, headers, fields_of(request, random))


def batch_call(requests, random):
    def entry(request):
        fields = {"kind": CALLS[request.kind][0], "account": str(request.account), **fields_of(request, random)}
        if not request.is_read():
            fields["id"] = key_of(request.id, random)
        if request.kind in ON_A_HOLD:
            fields["hold"] = key_of(request.hold(), random)
        return fields

    return message("POST", "/v1/batch", "", {"requests": list(map(entry, requests))})


def message(method, path, headers, fields):
    body = json.dumps(fields) if fields else ""
    headers += "Content-Type: application/json\r\n" * bool(body)
    return f"{method} {path} HTTP/1.1\r\nHost: edge\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}".encode()


def payload_of(kind, answer):
    """What the wire protocol would have carried, so that one model judges every API."""
    if kind in POSTINGS and answer["code"] == OK:
        return POSTING.pack(*(int(answer[field]) for field in ("amount", "to_arrears", "from_hold")))
    if kind == READ_FULL_SUMMARY and answer["code"] == OK:
        return SUMMARY.pack(*(int(answer["statement"][field]) for field in ("posted", "arrears", "pending_refunds")))
    if not (statement := answer.get("statement")):
        return int(answer["amount"]).to_bytes(8, "little") if "amount" in answer else b""
    caps = [int(statement.get(cap) or NO_CAP) for cap in ("payment_cap", "daily_cap")]
    payload = STATEMENT.pack(int(statement["posted"]), int(statement["limit"]), *caps, int(statement["spent_today"]),
                             statement["day_starts"], statement["frozen"], statement["open_holds"])
    for hold in statement.get("holds", []):
        id = sum(BASE32.index(digit) << 5 * place for place, digit in enumerate(reversed(hold["ulid"])))
        amounts = (int(hold[field]) for field in ("remaining", "captured", "expires_ms"))
        payload += HOLD.pack(id.to_bytes(16, "little"), *amounts)
    return payload


class HttpApi:
    def __init__(self, note, random, edge, as_gateway):
        self.note, self.random, self.edge, self.as_gateway = note, random, edge, as_gateway
        self.waiting, self.is_reached = asyncio.Queue(), False

    async def open(self, cluster):
        context = cluster.credentials("gateway" if self.as_gateway else "issuer")
        self.callers = [asyncio.create_task(self.call_for_ever(cluster.edges[self.edge], context))
                        for _ in range(CONNECTIONS // 6 if self.as_gateway else CONNECTIONS)]
        self.is_closing = False

    def carries(self, request):
        return self.is_reached and self.waiting.qsize() < 50 and request.kind in CALLS

    def send(self, request):
        self.waiting.put_nowait(request)

    async def call_for_ever(self, host, context):
        while not self.is_closing:
            try:
                async with asyncio.timeout(1):
                    reader, writer = await asyncio.open_connection(host, HTTP_PORT, ssl=context)
            except OSError:
                self.is_reached = False
                await asyncio.sleep(0.2)
                continue
            self.is_reached = True
            while (request := await self.waiting.get()) and await self.call(request, reader, writer):
                pass
            writer.transport.abort()

    async def call(self, request, reader, writer):
        """Returns whether the connection is still good."""
        requests, is_batch = [request], self.random.random() < 0.2
        while is_batch and not self.is_closing and not self.waiting.empty():
            requests.append(self.waiting.get_nowait())
        sent = now()
        writer.write(batch_call(requests, self.random) if is_batch else single_call(request, self.random))
        try:
            async with asyncio.timeout(PATIENCE_SECONDS):
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                body = json.loads(await reader.readexactly(int(head.split("content-length:")[1].split()[0])))
        except (OSError, EOFError):
            for request in requests:
                self.note(Attempt(request, self.edge, sent, now(), api=HTTP, as_gateway=self.as_gateway))
            return False
        status = int(head.split()[1])
        answers = body["answers"] if is_batch and status == 200 else [body] * len(requests)
        for request, answer in zip(requests, answers, strict=True):
            position = int(answer.get("slot", 0)), int(answer.get("place", 0))
            wording = answer.get("status", 200) if is_batch else status, answer["class"], answer["outcome"]
            self.note(Attempt(request, self.edge, sent, now(), answer["code"], position, int(answer.get("balance", 0)),
                              payload_of(request.kind, answer), HTTP, wording=wording, as_gateway=self.as_gateway))
        return True

    async def close(self):
        self.is_closing = True
        for _ in self.callers:
            self.waiting.put_nowait(None)
        await asyncio.gather(*self.callers)
