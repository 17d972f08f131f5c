# `feed --until-now` exited with 0 on a broken pipe

Severity: false report. Status: fixed.

**How it showed.** By reading: a reader that died part of the way left a short export and a success.

**Cause.** Every broken pipe was taken for `head` having seen enough.

**Fix.** With `--until-now` it is an error.

**Test.** `command_line/durability.rs`.

**Cost.** `feed --until-now | head` now ends with an error.
