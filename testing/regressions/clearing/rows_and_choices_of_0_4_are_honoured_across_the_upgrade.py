"""What release 0.4 has posted, listed or dismissed is not posted again, before or after the upgrade is finalized (CLEAR-1, CLEAR-2, CLEAR-9, MIG-1).

Steps: release 0.4 posts three rows, of which one lacks its step and one its reference too. It lists a fourth without either, and dismisses a fifth on an
unknown card. The cluster is migrated, and the new edge gets the dismissed row by its card. After finalizing, the
file is run again with the missing columns, as the changelog says. In a second round release 0.5 migrates, so the row comes under its rules.
Expected: the dismissed row goes to a person. So does each row that has gained a column. Only one whose earlier
version shows no reference can be posted, and the listed row is posted once.
"""

from lib import give_up, key
from purchases._common import verdict
from stored import migrate, previous_program, stored
from upgrading._stored_books import StoredBooks

CARD = "4111111111111111"
HEAD = "account,hold,amount,type,step,reference\n"


def recipe(old):
    purchase = key()
    old.serve().open(1)
    old.ok("POST", "/v1/cards", {"number": "5555555555554444", "account": "1"})
    whole, stepless, bare, listed = holds = [old.hold(1, 1000) for _ in range(4)]
    old.ok("POST", f"1/holds/{listed}/captures", {"amount": "30"}, capture := key())
    first = old.clear(f"{HEAD}1,{whole},100,partial,P02,74\n1,{stepless},100,partial,,74\n1,{bare},100,partial,,\n1,{listed},100,partial,,\n")[1]
    first += old.clear(f"card,life_cycle,amount,currency,step,reference\n{CARD},{purchase},700,978,P01,74\n")[1]
    exception, on_the_card = (it["key"] for it in old.exceptions())
    if first != ["matched"] * 3 + ["may_be_captured", "unknown_card"] or old.resolve(on_the_card, "--dismiss"):
        give_up("the work of release 0.4")
    old.ok("POST", "1/reversals", {"id": capture})
    old.cli("archive", "--until-now", check=True)
    return purchase, holds, exception


def migrate_at_once(c):
    migrate(c).serve()


def go_through_0_5(c):
    program, c.bin = c.bin, previous_program()
    migrate(c).serve().cli("upgrade", "--finalize", check=True)
    c.stop()
    c.bin = program
    # Finalizing waits while ledger time lags. This fails if it does not.
    c.serve().cli("recover", "accept-time", "--clocks-are-right")


def observe(upgrade):
    c, (purchase, holds, exception) = stored("0.4", recipe, StoredBooks, at_its_time=True)
    _, stepless, _, listed = holds
    upgrade(c)
    c.files = 2

    card = c.ok("POST", "/v1/cards", {"number": CARD, "account": "1"})["card"]
    row = {"step": "P01", "class": "row", "amount": "700", "currency": 978, "digest": "74"}
    seen = {"dismissed": (c.call("POST", f"/v1/cards/{card}/purchases/{purchase}/events", row)["outcome"], c.exceptions()[-1]["dismissed_before"])}
    c.cli("upgrade", "--finalize", check=True)
    seen["stored exception"] = c.resolve(exception, "--purchase", listed, "--step", "P02"), c.resolve(exception, "--dismiss")
    seen["with columns"] = c.clear(HEAD + "".join(f"1,{it},100,partial,P02,74\n" for it in holds)), c.paid(1)
    keys = {it["life_cycle"]: it["key"] for it in c.exceptions()}
    seen["choices"] = [c.resolve(keys[it], "--purchase", it, "--step", "P02") for it in (stepless, listed)], c.paid(1)
    c.stop()
    return seen


rounds = [observe(migrate_at_once), observe(go_through_0_5)]
expected = {
    "dismissed": ("id_conflict", True),
    "stored exception": (1, 0),
    "with columns": ((1, ["done_before"] + ["id_conflict"] * 3), 300),
    "choices": ([1, 0], 400),
}
verdict(rounds == [expected] * 2, f"it came to {rounds}")
