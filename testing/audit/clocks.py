"""Ties each recorder's clock to the first one's, and says how far off that can be."""

import asyncio
import socket
import struct
from bisect import bisect_left

from record import SECOND, now

# Two clocks that never step are taken to run apart by no more than this.
DRIFT = 200e-6
TIMES = struct.Struct("<QQ")


class Teller(asyncio.DatagramProtocol):
    """The first recorder. It adds its time to each datagram, and sends it back."""

    def connection_made(self, transport):
        self.transport = transport

    def datagram_received(self, datagram, sender):
        self.transport.sendto(datagram[:8] + now().to_bytes(8, "little"), sender)


class Asker(asyncio.DatagramProtocol):
    def __init__(self):
        # For each second, the best reading: its error, its time, and what must be added to that.
        self.readings = {}

    def datagram_received(self, datagram, _):
        (asked, told), answered = TIMES.unpack(datagram), now()
        middle = (asked + answered) // 2
        reading = (answered - asked) // 2 + 1, middle, told - middle
        self.readings[middle // SECOND] = min(self.readings.get(middle // SECOND, reading), reading)


async def tell_time(port):
    await asyncio.get_running_loop().create_datagram_endpoint(Teller, ("0.0.0.0", port))


async def ask_time(host, port, asker):
    loop = asyncio.get_running_loop()
    transport, _ = await loop.create_datagram_endpoint(lambda: asker, family=socket.AF_INET)
    first = socket.gethostbyname(host), port
    while True:
        transport.sendto(now().to_bytes(8, "little"), first)
        await asyncio.sleep(0.007)


def correction(readings, start, end):
    """Returns a function to the first recorder's time, and its greatest error between `start` and `end`.

    The function joins the readings by straight lines, so it keeps the order of one machine's times.
    """
    readings = sorted(readings, key=lambda reading: reading[1])
    # A slow exchange says less than its neighbours do.
    usual = sorted(error for error, _, _ in readings)[len(readings) // 2]
    errors, times, offsets = zip(*(reading for reading in readings if reading[0] <= 2 * usual))
    gaps = [after - before for before, after in zip([start, *times], [*times, end])]

    def correct(time):
        at = bisect_left(times, time)
        if at in (0, len(times)):
            return time + offsets[min(at, len(times) - 1)]
        rise = (offsets[at] - offsets[at - 1]) * (time - times[at - 1]) // (times[at] - times[at - 1])
        return time + offsets[at - 1] + rise

    return correct, max(errors) + int(DRIFT * max(gaps))
