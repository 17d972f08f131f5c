"""Leaves out each part of the rule in turn, and says which tests of `crates/ledger/tests/ledger/clocks` notice.

    python3 journal/data/calendar/mutants.py

It builds once, with every change behind the variable MUTANT, and puts the sources back.
"""

import os
import re
import subprocess
from pathlib import Path

CALENDAR, TABLE, GAPS = "ledger/src/calendar.rs", "ledger/src/idempotency/", "types/src/feed/clock_gaps.rs"
# Each is a file, a piece of it, and what takes its place. ON is true under that mutant.
MUTANTS = {
    "the wait": (CALENDAR, "is_believed || clocks", "ON || is_believed || clocks"),
    "a wait of only half the gap": (CALENDAR, "running) / GAP_PER_WAIT", "running) / if ON { 1 } else { GAP_PER_WAIT }"),
    "standing still for a gap behind": (CALENDAR, "true if wall >= self.time", "true if ON || wall >= self.time"),
    "running on meanwhile": (CALENDAR, "false => (running,", "false => (if ON { self.time } else { running },"),
    "beginning each wait afresh": (CALENDAR, "=> (wall, 0)", "=> (wall, if ON { waited_micros } else { 0 })"),
    "a new wait when the gap turns": (CALENDAR, "let has_turned = ", "let has_turned = !ON && "),
    "ignoring steps of over 5 s": (CALENDAR, "it <= Self::LONGEST_STEP", "ON || it <= Self::LONGEST_STEP"),
    "the time that the slots ran": (CALENDAR, "min(clocks.ran)", "min(if ON { Duration::MAX } else { clocks.ran })"),
    "the machines' word": (CALENDAR, "max(clocks.vouched)", "max(clocks.vouched * u32::from(!ON))"),
    "the operator's word": (CALENDAR, "clocks.is_accepted", "(clocks.is_accepted && !ON)"),
    "admitting IDs by the wall clocks": (CALENDAR, "self.time.max(self.wall)", "if ON { self.time } else { self.time.max(self.wall) }"),
    "known IDs staying valid": ("ledger/src/rules/mod.rs", "(self.calendar.is_some() &&", "(!ON && self.calendar.is_some() &&"),
    "holes": (TABLE + "mod.rs", "if !self.forget_spent", "if ON || !self.forget_spent"),
    "refusing IDs in a hole": (TABLE + "mod.rs", "|| self.holes.has(millis)", "|| (!ON && self.holes.has(millis))"),
    "undoing holes": (TABLE + "mod.rs", "holes.undo_step(undo_step)", "holes.undo_step(if ON && undo_step == UndoStep::Undo { UndoStep::Keep } else { undo_step })"),
    "joining holes": (TABLE + "holes.rs", "|it| are_many ||", "|it| (are_many && !ON) ||"),
    "several spans in a page": (TABLE + "holes.rs", "if self.count > Self::MOST {", "if ON && self.count > 1 { self.all[0][1] = self.all[1][1]; self.count = 1 } else if self.count > Self::MOST {"),
    "holes in a restore": ("ledger/src/resharder.rs", "holes().iter()", "holes().iter().filter(|_| !ON)"),
    "holes in the newest ID": (TABLE + "holes.rs", "|hole| hole.end - 1", "|hole| if ON { 0 } else { hole.end - 1 }"),
    "the archive's newest ID": (GAPS, "|it| it.last.millis()", "|it| if ON { 0 } else { it.last.millis() }"),
    "dating by the jump": (GAPS, "&& has_followed(it)", "&& has_followed(it) && !ON"),
    "closing no day in a gap": (GAPS, "self.gaps.add(ClockGap { first, last", "if !ON || wall == time { self.gaps.add(ClockGap { first, last: time, jump }) }\n_ = (ClockGap { first, last"),
}

sources = {Path("crates", file): Path("crates", file).read_text() for file, _, _ in MUTANTS.values()}
try:
    for number, (file, old, new) in enumerate(MUTANTS.values()):
        path = Path("crates", file)
        assert path.read_text().count(old) == 1, old
        on = f'{{ static IT: std::sync::OnceLock<bool> = std::sync::OnceLock::new(); *IT.get_or_init(|| std::env::var("MUTANT").is_ok_and(|it| it == "{number}")) }}'
        path.write_text(path.read_text().replace(old, re.sub(r"\bON\b", f"({on})", new)))
    built = subprocess.run(["cargo", "test", "-p", "clockwork-ledger", "--test", "ledger", "--no-run"], capture_output=True, text=True, check=False)
    assert built.returncode == 0, built.stderr
finally:
    for path, text in sources.items():
        path.write_text(text)

for number, name in [("", "nothing"), *enumerate(MUTANTS)]:
    command = [re.findall(r"\((target/\S+)\)", built.stderr)[-1], "clocks::", "--test-threads", "4"]
    output = subprocess.run(command, env=os.environ | {"MUTANT": str(number)}, capture_output=True, text=True, check=False).stdout
    failed = re.findall(r"test clocks::(\w+) \.\.\. FAILED", output)
    twice = ", an ID was applied twice" if "applied twice" in output else ""
    print(f"without {name}: {len(failed)} tests fail{', the random stories too' * ('random_stories_keep_every_promise' in failed)}{twice}", flush=True)
