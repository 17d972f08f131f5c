"""After a loss is accepted on two shards, a bookmark's error names only the first, and a reader that follows it keeps the other's lost payment (FEED-6).

Steps: one replica set is away. A reader takes a payment of each shard, and the other replica set is then destroyed. The loss is accepted for
both shards in one command, as in the runbook. The reader goes on `--after` its bookmark, and does as the error says.
Expected: "The error says what to undo", so the reader's sums are the ledger's afterward.
Came: it names shard 0 alone. `--from` checks nothing, so the reader keeps shard 1's payment, with exit code 0. A reader that was running all along is told the same.
Control: only shard 0 loses its replica.
"""

import re
import signal

from small_ledger import CALM, CONTROL, Ledger, give_up, need, say, verdict, words

c = Ledger(shards=2, **CALM | {"crash_after": 200}).up(0)
accounts = {c.open(account, 10_000)[1][1] >> 32: account for account in range(1, 12)}
shards = [0] if CONTROL else [0, 1]
c.whole()
for shard in shards:
    c.kill(f"r1s{shard}")
for account in accounts.values():
    c.pay(account, 700) or give_up("a payment was not decided")
records = c.feed()
running = c.launch("reader", ["feed", "--cluster", c.file, "--from", "start", "--patience-seconds", 5], "reader.log")
need("the reader did not get the payments", lambda: running.output.read_text().count('"amount":700,') == len(accounts))
running.process.send_signal(signal.SIGSTOP)

for name in [f"r0s{shard}" for shard in shards] + c.spares:
    c.procs[name].kill()
for name in [f"r0s{shard}" for shard in shards] + c.spares:
    c.destroy(name)
for name in [f"r{replica}s{shard}" for replica in (1, 0) for shard in shards] + c.spares:
    c.start(name)
numbers = ",".join(map(str, shards))
need("the shards did not wait", lambda: f"add --shard {numbers} " in words(c.cli("recover", "accept-loss")), 60)
need("the loss was not accepted", lambda: c.accept_loss(numbers).returncode == 0, 60)
c.whole()

running.process.send_signal(signal.SIGCONT)
need("the running reader did not end", lambda: running.process.poll() is not None, 60)
ending = running.output.read_text().splitlines()[-1]
named = [int(shard) for shard in re.findall(r"shard (\d+) has lost its changes", ending)]
say("the running reader ended with:", ending)

last, run = records[-1], c.run("feed", "--after", records[-1]["bookmark"], "--until-now")
told = re.findall(r"shard (\d+) (?:may have given up|has lost its) changes after slot (\d+)", words(run))
if not told:
    verdict("compare" in words(run), "the error names no shard")
for shard, kept in told:
    records = [it for it in records if int(it["place"]) >> 32 != int(shard) or int(it["slot"]) <= int(kept)]
records += [it for it in c.feed(last["slot"]) if (it["slot"], it["place"]) not in {(had["slot"], had["place"]) for had in records}]
sums = [sum(it["posted_change"] for it in records if int(it["account"]) == account) for account in accounts.values()]
balances = [c.balance(account) for account in accounts.values()]
verdict(
    sums == balances and (named == shards or "compare" in ending),
    f"the reader's changes sum to {sums}, and the accounts have {balances}; the running reader was told of the shards {named}",
)
