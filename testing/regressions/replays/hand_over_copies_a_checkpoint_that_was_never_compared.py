"""A hand-over replaced the sound replica with a copy of the faulty one's uncompared checkpoint (CHG-11, CHG-3, CORE-2).

Steps: r1s0 writes its checkpoints slowly. One bit of an idle account flips in r0s0. Once r0s0 has published a checkpoint, the operator runs
`drain r1s0 --hand-over`, as `move` does, and starts r1s0 again.
Expected: the hand-over succeeds, and the balance is right. --control: no bit flips.
It needs the right to write to the memory of its own child.
"""

from _faulty_memory import damage, hand_over_and_judge, pay_until_published, stage
from machines import CONTROL

w = stage()
if not CONTROL:
    damage(w)
pay_until_published(w, 1)
hand_over_and_judge(w)
