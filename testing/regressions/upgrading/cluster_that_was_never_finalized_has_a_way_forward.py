"""A cluster that release 0.5 still runs under version 16 turns this release away, and each way forward works (UP-1, UP-7).

Steps: release 0.5 runs a cluster of 0.4. A node, a voter and a command of this release are tried. Then, each time from the same folders, the
operator finalizes with 0.5 and upgrades; or stops all and migrates; or does so, but forgets a voter; or has lost every voter's folder, and rebuilds.
The last two are also tried with a cluster of 0.3.
Expected: each refusal names both ways, and the cluster goes on serving. After each way this release finalizes, and the payment stands.
"""

import shutil
from itertools import product

from _operating import Ledger, need, opening, verdict, words
from lib import new_id
from stored import migrate, previous_program, stored

PREVIOUS, wrong = previous_program(), []


def recipe(old):
    old.up(0).whole().ask(*opening(1, 1000))
    payment = 1, new_id(), 1, 300
    return payment, old.ask(*payment)


def expect_refusal(why, *command):
    run = c.run(*command, timeout=30)
    if run.returncode != 1 or not all(it in words(run) for it in why):
        wrong.append(f"`{' '.join(command)}` exits {run.returncode}: {words(run)}")


def finalize_with_0_5():
    program, c.bin = c.bin, PREVIOUS
    c.up(0).whole()
    c.bin = program
    for name, command in ("r1s0", "node"), ("arbiter2", "arbiter"):
        c.kill(name)
        expect_refusal(["release 0.5", "upgrade --finalize", "`clockwork migrate`"], command, "--name", name)
        c.bin = PREVIOUS
        c.start(name)
        c.whole().bin = program
    expect_refusal(["release 0.5", "upgrade --finalize"], "restart", "r0s0")
    c.bin = PREVIOUS
    c.run("upgrade", "--finalize", check=True)
    c.bin = program
    for name in c.voters + c.nodes + c.spares:
        c.kill(name)
        c.start(name)
        c.whole()


def stop_and_migrate():
    program, c.bin = c.bin, PREVIOUS
    c.up(0).whole().ask(*opening(2, 1000))
    c.kill_all()
    c.bin = program
    migrate(c).up(0)


def forget_a_voter():
    shutil.move(c.dir + "/arbiter2", c.dir + "/away")
    migrate(c)
    shutil.move(c.dir + "/away", c.dir + "/arbiter2")
    for name in ["arbiter0", "arbiter1", *c.nodes, *c.spares]:
        c.start(name)
    need("the migrated voters", lambda: all("listens on" in c.log(it) for it in c.voters[:2]))
    expect_refusal(["`clockwork migrate`"], "arbiter", "--name", "arbiter2")
    expect_refusal(["empty this voter's folder"], "migrate")
    shutil.rmtree(c.dir + "/arbiter2")
    c.start("arbiter2")


def rebuild():
    for name in c.voters:
        shutil.rmtree(f"{c.dir}/{name}")
    for name in c.voters + c.nodes + c.spares:
        c.start(name)
    need("the rebuild", lambda: c.run("recover", "rebuild-configuration").returncode == 0)


for release, way in [("0.4", finalize_with_0_5), ("0.4", stop_and_migrate), *product(["0.4", "0.3"], [forget_a_voter, rebuild])]:
    c, (payment, first) = stored(release, recipe, Ledger, name=f"one_payment_under_{release}")
    way()
    c.whole().run("upgrade", "--finalize", check=True)
    if (found := [c.ask(*payment), c.ask(3, 0, 1)[2]]) != [first, 700]:
        wrong.append(f"from {release}, after {way.__name__}, the retry and the balance are {found}")
    c.kill_all()
verdict(not wrong, "; ".join(wrong) or "every way leads on")
