"""A hand-over replaced the sound replica with a copy of the faulty one, once that was more than one checkpoint ahead (CHG-11, CHG-3, CORE-2).

Steps: those of replays/hand_over_copies_a_checkpoint_that_was_never_compared.py, but the payments go on until r0s0 has published two checkpoints.
Expected: the hand-over succeeds, and the balance is right. --control: no bit flips.
It needs the right to write to the memory of its own child.
"""

from _faulty_memory import damage, hand_over_and_judge, pay_until_published, stage
from machines import CONTROL

w = stage()
if not CONTROL:
    damage(w)
pay_until_published(w, 2)
hand_over_and_judge(w)
