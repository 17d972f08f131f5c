"""Cards from release 0.1 admit only a key that has found one of them, and a cluster without cards takes any (CARD-5).

Steps: release 0.1 clears a file, which leaves notes that are stored as cards, some with the numbers of real accounts. It is backed up
before and after a card is linked and blocked. The cluster is migrated, and both backups are restored to more shards.
Expected: without the card, a new key links. With it, the commands, Python and an edge refuse a wrong key, and the right one serves.
Linking that card again proves the key, and so does an edge that finds it. `card trust-key` does without a proof, and so does unblocking the mark.
Came: every key was taken.
"""

import re
import shutil
import subprocess
from pathlib import Path

import clockwork
from _common import NEW, Small, small, until, verdict
from lib import give_up
from stored import migrate, stored

BLOCKED, FRESH, MARK = "4111111111111111", "5555555555554444", "63617264206b6579c10cc4ad4e9f19ff"
REFUSED, wrong = "wrong_card_key", []


def expect(what, found, expected):
    print(f"{what}: {found}")
    if found != expected:
        wrong.append(f"{what} gave {found}, not {expected}")


def card(number, name, *words):
    command = [c.bin, "card", *words, "--card-key", f"{top}/{name}.key", "--cluster", c.file, "--deadline-ms", "20000"]
    run = subprocess.run(command, input=number, capture_output=True, text=True, timeout=90, check=False)
    return re.search(r"outcome +(\w+)", run.stdout)[1]


def link(number, name):
    return card(number, name, "link", "--account", "1")


def in_python(call):
    try:
        return call().outcome.name.lower()
    except clockwork.Refused as refusal:
        return refusal.outcome.name.lower()


def at_edge(path, **more):
    return c.call("POST", f"/v1/{path}", {"number": BLOCKED, **more})["outcome"]


def connect():
    return clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file, holder="issuer"), clockwork.Options(timeout=20))


def start_edge(name):
    shutil.copy(f"{top}/{name}.key", c.dir + "/edge.key")
    c.start("edge0", "--card-key", c.dir + "/edge.key")
    if not until(lambda: "Serving ISO" in c.log("edge0"), 30):
        give_up("the edge did not start: " + c.log("edge0"))


def restored(backup, port):
    c.kill_all()
    new = Small(NEW, port, voters=1, shards=3, init=False, crash_after=1000)
    new.cli("restore", "--from", f"{top}/{backup}", "--name", ",".join(new.nodes), check=True)
    for name in new.voters + new.nodes:
        new.start(name)
    new.cli("restore", "--from", f"{top}/{backup}", "--configuration", check=True)
    return new if new.wait(seconds=60) else give_up("the restored cluster did not start")


def recipe(old):
    global c, top
    c, top = old.up(0), old.dir
    # The notes have the declined rows as bits, which is 2, and the end of the file's name, which is "sv".
    for account in 1, 2, int.from_bytes(b"sv", "little"):
        c.cli("open", "--account", account, "--balance", 1000, "--currency", 978, "--deadline-ms", 20000, check=True)
    Path(top, "monday.csv").write_text("account,amount,currency\n1,10,978\n999,10,978\n")
    c.cli("clear", top + "/monday.csv")
    if not {2, 30323} <= {it["amount"] for it in c.feed() if it["kind"] == "link_card"}:
        give_up("clearing left no notes that look like cards")
    c.cli("backup", "--to", top + "/without", check=True)
    for name in "right", "wrong":
        c.cli("card", "new-key", f"{top}/{name}.key", check=True)
    if (link(BLOCKED, "right"), card(BLOCKED, "right", "block")) != ("ok", "ok"):
        give_up("the card was not linked and blocked")
    c.cli("backup", "--to", top + "/with", check=True)


c, _ = stored("0.1", recipe, small, shards=2, crash_after=1000)
top = migrate(c).up(0).dir
expect("a wrong key's commands", [link(BLOCKED, "wrong"), card(BLOCKED, "wrong", "show"), card(BLOCKED, "wrong", "block")], [REFUSED] * 3)
Path(top, "cards.csv").write_text(f"card,account\n{BLOCKED},1\n")
for words in ["import", top + "/cards.csv"], ["change-key"]:
    expect(f"its {words[0]}", "prove the key" in c.cli("card", *words, "--card-key", top + "/wrong.key").stderr, True)
if wrong:
    verdict(True, "; ".join(wrong))
bad, good = (clockwork.CardKey(f"{top}/{name}.key").card_id(BLOCKED) for name in ("wrong", "right"))
with connect() as client:
    calls = (
        lambda: client.read_card(bad),
        lambda: client.block_card(bad, clockwork.new_id()),
        lambda: client.link_card(bad, clockwork.new_id(), 1),
        lambda: client.read_card(good),
    )
    expect("Python", [in_python(it) for it in calls], [REFUSED] * 3 + ["ok"])
expect("the right key, unproven", [card(BLOCKED, "right", "show"), link(FRESH, "right")], ["ok", REFUSED])
start_edge("wrong")
expect("a wrong key's edge", [at_edge("card-lookups"), at_edge("cards", account="1")], [REFUSED] * 2)
shutil.copy(top + "/right.key", c.dir + "/edge.key")
expect("the edge with its file corrected", at_edge("card-lookups"), "ok")
is_proven = until(lambda: at_edge("card-lookups") and card(FRESH, "right", "show") == "unknown_card", 20)
expect("links after that", [is_proven, link(FRESH, "wrong"), link(FRESH, "right")], [True, REFUSED, "ok"])

c = restored("with", 7100)
expect("links after a restore", [link(BLOCKED, "wrong"), link(BLOCKED, "right"), link(FRESH, "right")], [REFUSED, "card_exists", "ok"])
c = restored("with", 7400)
with connect() as client:
    again = in_python(lambda: client.link_card(good, clockwork.new_id(), 1))
expect("a proof from Python", [again, link(FRESH, "right")], ["card_exists", "ok"])
c = restored("with", 7200)
c.cli("card", "unblock", "--card", MARK, "--deadline-ms", 20000)
expect("a link without the mark", link(FRESH, "right"), "ok")
c = restored("with", 7500)
codes = [c.cli("card", "trust-key", "--card-key", f"{top}/{name}.key").returncode for name in ("right", "wrong")]
expect("two keys on trust", [*codes, link(FRESH, "wrong"), link(FRESH, "right")], [0, 1, REFUSED, "ok"])
c = restored("without", 7300)
expect("a new key where there were no cards", link(FRESH, "wrong"), "ok")
verdict(wrong, "; ".join(wrong) or "held")
