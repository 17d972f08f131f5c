"""Holds a thread of a node or a spare at a named point, or fails its call there. crates/pause is the other end.

| Point | The thread is about to | Details |
| --- | --- | --- |
| `job-NAME` | run that `storage::Job`, such as `job-Install`. The disk counts as busy, and not as hung. | how many fetched bytes it stores |
| `event-NAME` | act on the event that it has just logged, such as `event-caught_up`. The whole node stands still. | its words |
| `swap` | ask the voters to store a new configuration. | the shard |
| `disk-read`, `disk-write` | make that call, and the disk counts as hung. | the path, the offset and the length |
| `disk-create`, `disk-sync`, `disk-rename`, `disk-remove` | the same. | the path, or the new one |
"""

import contextlib
import itertools
import re
import socket
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path

from launcher.waiting import until

# Gets a point's name and details. The thread goes on when it returns, and the call fails if it returns an `errno`.
Action = Callable[[str, str], int | None]


class Trap:
    """Armed points. `fired` has the name and the details of each arrival that was acted on."""

    def __init__(self, sockets: list[Path], is_chosen: Callable[[str], bool], action: Action | None) -> None:
        self.fired: list[str] = []
        self._name = " or ".join(path.name for path in sockets)
        self._released = threading.Event()
        self._is_chosen, self._action = is_chosen, action
        self._listeners = {path: socket.create_server(str(path), family=socket.AF_UNIX) for path in sockets}
        for path, listener in self._listeners.items():
            threading.Thread(target=self._listen, args=(path.name, listener), daemon=True).start()

    def __str__(self) -> str:
        return self._name

    def has_fired(self, within: float = 90) -> bool:
        return bool(until(lambda: self.fired, within, 0.002))

    def release(self) -> None:
        """Lets the threads go on, and disarms the points."""
        for path, listener in self._listeners.items():
            path.unlink()
            listener.shutdown(socket.SHUT_RDWR)
        self._listeners.clear()
        self._released.set()

    def _listen(self, point: str, listener: socket.socket) -> None:
        with listener, contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(point, listener.accept()[0]), daemon=True).start()

    def _serve(self, point: str, stream: socket.socket) -> None:
        with stream, stream.makefile() as lines, contextlib.suppress(OSError):
            details = lines.readline().rstrip("\n")
            if self._released.is_set() or not self._is_chosen(arrival := f"{point} {details}"):
                return
            self.fired.append(arrival)
            if not self._action:
                self._released.wait()
            elif errno := self._action(point, details):
                stream.sendall(bytes([errno]))


class Points:
    """Those of the processes that start with `environment`. It takes a build with the test rigs."""

    def __init__(self, parent: str | Path) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="points-", dir=parent))
        self.environment = {"CLOCKWORK_POINTS": str(self.folder)}

    def trap_fetched_feed(self, skip: int = 0) -> Trap:
        """Holds back the files of the feed that come from another replica. The same job without bytes only looks for damage."""
        return self.trap("job-RepairFeed", where=" [1-9]", skip=skip)

    def trap(self, *points: str, where: str = "", skip: int = 0, once: bool = False, action: Action | None = None) -> Trap:
        """Without an action, it holds the threads until it is released.

        Only arrivals whose name and details match `where` count. The first `skip` of those pass, and with `once` so do all but the next.
        """
        numbers = itertools.count()

        def is_chosen(arrival: str) -> bool:
            return bool(re.search(where, arrival)) and (next(numbers) == skip if once else next(numbers) >= skip)

        return Trap([self.folder / point for point in points], is_chosen, action)
