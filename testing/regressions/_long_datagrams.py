"""A load whose batches need long datagrams, and the match for a path that drops those."""

import threading
import time

from machines import new_id

LONG = "meta l4proto udp meta length > 1300"


def load(w):
    """Starts it. The result tells for how long no batch has been approved."""
    last = [time.time()]

    def work():
        while True:
            for name in w.entries():
                try:
                    wire = w.wire(name)
                    while all(it[0] == 1 for it in wire.many([(1, new_id(), 1, 1) for _ in range(60)])):
                        last[0] = time.time()
                        time.sleep(0.1)
                except (OSError, EOFError):
                    pass
                time.sleep(0.05)

    w.open(1, 10**6)
    threading.Thread(target=work, daemon=True).start()
    return lambda: time.time() - last[0]
