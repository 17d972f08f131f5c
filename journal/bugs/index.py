"""Writes README.md, the index of this folder, from each file's title, severity and status."""

import re
from pathlib import Path

FOLDER = Path(__file__).parent
# Each section, and what a severity must begin with to belong there. The first that fits is taken.
SECTIONS = {
    "Lost data": "lost data",
    "Wrong money": "wrong (money|balance|hold)",
    "Wrong answer": "wrong (answer|order|refusal)",
    "Security": "security",
    "Stall": "stall|crash|needless|a cluster would not start|false all-clear, then a stall",
    "False report": "false|misleading|missing alert|wrong advice",
    "Other": "",
}
STATUSES = ["open", "no fix", "fixed in part", "a stated assumption", "fixed", "closed"]
INTRODUCTION = """# Bugs since e3b3163

Each file says how a bug showed, what caused it, how it was fixed, which test shows it and what the fix cost. [The known issues](../../README.md#known-issues) list those that users can still meet,
and [early-bugs.md](early-bugs.md) has the older ones. `python3 journal/bugs/index.py` writes this page from the files.
"""


def row_of(file: Path) -> tuple[str, int, str]:
    """The file's section, its rank there, and its line."""
    text = file.read_text()
    fields = re.search(r"Severity: ([^.]*)\. Status: (" + "|".join(STATUSES) + ")", text)
    if not fields:
        raise SystemExit(f"{file} needs a line such as `Severity: stall. Status: open.`")
    section = next(name for name, pattern in SECTIONS.items() if re.match(pattern, fields[1]))
    title = text.splitlines()[0].removeprefix("# ")
    status = fields[2].replace("no fix", "no fix is possible").capitalize()
    return section, STATUSES.index(fields[2]), f"| [{title}]({file.name}) | {status} |\n"


def index() -> str:
    rows = sorted(row_of(it) for it in FOLDER.glob("*.md") if it.name not in ("README.md", "early-bugs.md"))
    return INTRODUCTION + "".join(
        f"\n## {name}\n\n| Bug | Status |\n| --- | --- |\n" + "".join(line for section, _, line in rows if section == name)
        for name in SECTIONS
    )


if __name__ == "__main__":
    (FOLDER / "README.md").write_text(index())
