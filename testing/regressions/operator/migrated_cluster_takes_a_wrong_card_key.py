"""After a migration, a wrong card key links a blocked card again without its block, and the right key is then refused (CARD-2, CARD-5).

Steps: link and block a card with release 0.1, and migrate. Link that card with another key file, as one from a test system.
Expected: the link is refused, and the right key still shows the blocked card.
Came: exit code 0. Under the wrong key the card is not blocked, and the right key gets `wrong_card_key`.
The control first links that card again with the right key, which gives the ledger that key's fingerprint.
"""

import subprocess

import clockwork
from _common import CONTROL, small, verdict
from lib import give_up, new_id
from stored import migrate, old_program, stored

BLOCKED, MIGRATOR = "4111111111111111", globals().get("MIGRATOR")


def card(c, key, *words):
    command = [c.bin, "card", *words, "--card-key", f"{c.dir}/{key}.key", "--cluster", c.file, "--deadline-ms", "20000"]
    run = subprocess.run(command, input=BLOCKED, capture_output=True, text=True, timeout=90, check=False)
    print(*words, "with the", key, "key:", run.returncode, " ".join((run.stdout + run.stderr).split()))
    return run


def recipe(old):
    old.up(0).ask(16, new_id(), 1, 1000, bytes(8))
    for name in "right", "wrong":
        old.cli("card", "new-key", f"{old.dir}/{name}.key", check=True)
    if card(old, "right", "link", "--account", "1").returncode or card(old, "right", "block").returncode:
        give_up("the card was not linked and blocked")
    if MIGRATOR:
        old.kill_all()
        old.bin = old_program(MIGRATOR)
        migrate(old, "--currency", 978)


c, _ = stored("0.1", recipe, small, name=f"cards_migrated_by_{MIGRATOR}" if MIGRATOR else "", spares=1, crash_after=1000)
if FINALIZER := globals().get("FINALIZER"):
    program, c.bin = c.bin, FINALIZER
    migrate(c).up(0).cli("upgrade", "--finalize", check=True)
    c.kill_all()
    c.bin = program
else:
    migrate(c, *([] if MIGRATOR else ["--currency", 978]))
c.up(0).ask(3, 0, 1)
if CONTROL and "card_exists" not in card(c, "right", "link", "--account", "1").stdout:
    give_up("the right key did not find the card")
with clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder="issuer"), clockwork.Options(timeout=20)) as client:
    try:
        client.link_card(clockwork.CardKey(c.dir + "/wrong.key").card_id(BLOCKED), clockwork.new_id(), 1)
        verdict(True, "Python has linked the card with a wrong key")
    except clockwork.Refused as refusal:
        if refusal.outcome != clockwork.Outcome.WRONG_CARD_KEY:
            raise
linked = card(c, "wrong", "link", "--account", "1").returncode
card(c, "wrong", "show")
is_known = "is blocked" in card(c, "right", "show").stdout
verdict(linked == 0 or not is_known, f"the link with a wrong key exits {linked}; the right key shows the block: {is_known}")
