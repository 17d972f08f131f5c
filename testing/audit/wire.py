"""One connection to one node or router, written from docs/reference/wire.md. It never retries and never gives up."""

import asyncio
import itertools
import ssl
import struct

from record import GHOST, Attempt, now

HELLO, REQUESTS, GOODBYE, WELCOME, ANSWERS = 1, 2, 128, 129, 130
REQUEST = struct.Struct("<IBH16sQQ")
ANSWER = struct.Struct("<IBHQQq")


def credentials(authorities, holder):
    context = ssl.create_default_context(cafile=authorities)
    if holder:
        context.load_cert_chain(holder)
    return context


class Connection:
    def __init__(self, node, reader, writer):
        self.node, self.reader, self.writer = node, reader, writer
        self.tags = itertools.count()
        self.unanswered = {}

    @classmethod
    async def dial(cls, cluster, node, context):
        """Returns a connection that was welcomed, or None."""
        host, port = cluster.file["nodes"][node]["gateways"].split(":")
        role = "router" if node in cluster.routers else "spare" if node in cluster.spares else "node"
        name = f"{node.removesuffix(GHOST)}.{role}.{cluster.file['id']}.clockwork.internal" if context else None
        try:
            streams = await asyncio.open_connection(host, port, ssl=context, server_hostname=name)
        except OSError:
            return None
        connection = cls(node, *streams)
        connection.write(HELLO, b"CLOCKWRK" + struct.pack("<HQ", 1, int(cluster.file["id"], 16)))
        kind, _ = await connection.read()
        if kind == WELCOME:
            return connection
        connection.close()
        return None

    def write(self, kind, fields):
        if not self.writer.is_closing():
            self.writer.write(struct.pack("<IB", len(fields) + 1, kind) + fields)

    async def read(self):
        """The next message. The end of the connection reads as a goodbye."""
        try:
            length = int.from_bytes(await self.reader.readexactly(4), "little")
            message = await self.reader.readexactly(length)
            return message[0], message[1:]
        except (OSError, EOFError):
            return GOODBYE, b""

    def send(self, requests):
        fields = b""
        for request in requests:
            tag = next(self.tags)
            self.unanswered[tag] = request, now()
            kind, account, id, amount, payload = request
            id = id.to_bytes(16, "little")
            fields += REQUEST.pack(tag, kind, len(payload), id, account, amount) + payload
        self.write(REQUESTS, fields)

    async def answers(self):
        """Yields attempts as they are answered. An answer to nothing raises KeyError."""
        while (message := await self.read())[0] != GOODBYE:
            kind, fields = message
            while kind == ANSWERS and fields:
                tag, outcome, length, slot, place, balance = ANSWER.unpack_from(fields)
                end = ANSWER.size + length
                payload, fields = fields[ANSWER.size : end], fields[end:]
                request, sent = self.unanswered.pop(tag)
                position = slot, place
                yield Attempt(request, self.node, sent, now(), outcome, position, balance, payload)

    def close(self):
        """Returns the attempts that stay unknown."""
        self.writer.transport.abort()
        return [Attempt(each, self.node, sent, now()) for each, sent in self.unanswered.values()]
