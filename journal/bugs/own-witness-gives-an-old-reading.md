# A replica took an old reading from its own witness

Severity: wrong answer. Status: fixed.

**How it showed.** In the simulator, the clocks of both replicas were set far back. A spare that was one of them closed another slot, although only the arbiter's clock allowed that.
The slot's time was right, so only Rule 5 was broken.

**Cause.** The spare's own clock had lost its say. Its witness of the same shard had not yet reported the step, so that older reading stood for the machine.

**Fix.** A node reads its own clock for both parts of its process. Another machine that is heard twice has no say if either reading is behind.

**Test.** The scenario `rule-5-own-witness-has-no-newer-reading`.

**Cost.** None.
