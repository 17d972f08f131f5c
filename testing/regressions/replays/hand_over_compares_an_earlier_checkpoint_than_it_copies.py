"""A hand-over replaced the sound replica with a copy of the faulty one, if the fault was only in the later of two checkpoints (CHG-11, CHG-3, CORE-2).

Steps: those of replays/hand_over_passes_a_checkpoint_that_is_two_behind.py, but the bit flips between the first and the second checkpoint of r0s0.
Expected: the hand-over succeeds, and the balance is right. --control: no bit flips.
It needs the right to write to the memory of its own child.
"""

from _faulty_memory import damage, hand_over_and_judge, pay_until_published, stage
from machines import CONTROL

w = stage()
pay_until_published(w, 1)
if not CONTROL:
    damage(w)
pay_until_published(w, 2)
hand_over_and_judge(w)
