"""Shows a trace around a change of epoch: show_trace.py FOLDER EPOCH BEFORE AFTER STEP PROCESS..."""

import array
import sys
from pathlib import Path

MILLIS, COLUMNS = 1 << 16, 32
# Columns that begin with a capital are maxima, and the others are means. Standings: open, sealing, sealed, catching up, ready.
NODE = ["Ep", "St", "Unc", "Unap", "Call", "Pat", "Dur", "in", "out", "core", "io", "Crew", "dgin", "dgout", "tcp"]
LOAD = ["-", "ping", "answ", "Lat", "busy", "Round", "close", "move", "dial", "dg", "tcp"]

folder, (epoch, before, after, step), names = Path(sys.argv[1]), map(int, sys.argv[2:6]), sys.argv[6:]
cells = {name: array.array("I", (folder / name).read_bytes()) for name in names}
epochs = cells[names[0]][::COLUMNS]
epoch = epoch if epoch > 0 else max(epochs) + epoch
start = next(at for at in range(MILLIS) if epochs[at] == epoch and epoch not in [epochs[at - back] for back in range(1, 200)])
columns = [(name, at, title) for name in names for at, title in enumerate(LOAD if name == "load" else NODE) if title != "-"]
columns = [it for it in columns if not it[0].startswith("spare") or it[2] in ("Ep", "St", "Dur")]
rows = [["ms", *(title for _, _, title in columns)]]
for millis in range(-before, after, step):
    spans = ([cells[name][(start + millis + it) % MILLIS * COLUMNS + at] for it in range(step)] for name, at, _ in columns)
    rows.append([str(millis), *(str((max(span) if it[2][0].isupper() else sum(span) // step) or ".") for span, it in zip(spans, columns, strict=True))])
widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
for row in rows:
    print(" ".join(cell.rjust(width) for cell, width in zip(row, widths, strict=True)))
