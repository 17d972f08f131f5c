"""The Rust client, reached through the program in gateway/."""

import asyncio
import itertools
from subprocess import PIPE

from cluster import Stuck
from record import *

# The client's statements end with the arrears, pending refunds, currency and closing. Accounts here have only the currency.
EURO_TRAILER = bytes(16) + (978).to_bytes(2, "little") + bytes(1)


class RustApi:
    def __init__(self, record, note):
        self.record, self.note = record, note
        self.tags, self.unanswered = itertools.count(), {}

    async def open(self, cluster, number, ballast):
        addresses = [cluster.file["nodes"][node]["gateways"] for node in cluster.nodes]
        words = [cluster.folder / "certificates", number, ballast, cluster.file["replicas"], *addresses]
        self.program = await asyncio.create_subprocess_exec(
            cluster.binary.with_name("audit-gateway"), *map(str, words), stdin=PIPE, stdout=PIPE, stderr=PIPE
        )
        cluster.gateways.append(self.program)
        if await self.program.stdout.readline() != b"ready\n":
            raise Stuck(f"the gateway did not start: {await self.program.stderr.read()}")
        self.listener = asyncio.create_task(self.listen())

    def carries(self, request):
        return True

    def send(self, request):
        tag = next(self.tags)
        self.unanswered[tag] = request, now()
        kind, account, id, amount, payload = request
        self.program.stdin.write(f"{tag} {kind} {account} {id} {amount} x{payload.hex()}\n".encode())

    async def listen(self):
        async for line in self.program.stdout:
            tag, number, *fields = line.decode().split()
            if tag == "ballast":
                self.record.ballast += int(number)
                continue
            request, sent = self.unanswered.pop(int(tag))
            outcome, slot, place, balance = map(int, fields[1:5])
            payload = bytes.fromhex(fields[5][1:])
            if request.kind in STATEMENTS:
                payload = payload.removesuffix(EURO_TRAILER)
            self.note(Attempt(request, None, sent, now(), outcome, (slot, place), balance,
                              payload, RUST, wording=(fields[0],), took=int(number)))

    async def close(self):
        self.program.stdin.close()
        try:
            await asyncio.wait_for(self.listener, 30)
        except TimeoutError:
            self.program.kill()
        if await self.program.wait() or self.unanswered:
            complaint = (await self.program.stderr.read()).decode()
            self.record.incidents.append(f"the gateway failed, with {len(self.unanswered)} calls open: {complaint}")
