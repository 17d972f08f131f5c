"""While one shard of four is down, Java and Python refuse every payment by card, also on the healthy shards (FAULT-7, PY-5, JAVA-4).

Steps: cards are linked so that the card and its account are both on healthy shards. The shard that happens to store the key's fingerprint is killed.
Expected: those cards pay, as they do through an edge. cards.md says that a payment needs the shards of the card and of the account.
--control: a shard with no fingerprint is killed.
"""

import clockwork
from _card_issuer import WithCards, shard_of
from _java import java
from lib import give_up
from small_ledger import CONTROL, need, say, verdict

CARDS = 5
JAVA = """
import clockwork.*;
import java.nio.file.Path;
import java.util.concurrent.*;

class Main {
    static String end(CompletableFuture<Decision> call) {
        return call.handle((it, error) -> it != null ? it.outcome().toString()
                : error instanceof RefusedException refusal ? refusal.outcome().toString() : "unknown").join();
    }

    public static void main(String[] words) throws Exception {
        var key = CardKey.load(Path.of(words[0], "card.key"));
        try (var client = Client.connect(Endpoints.fromClusterFile(Path.of(words[0], "cluster.toml"), "issuer"))) {
            var input = new java.util.Scanner(System.in);
            while (input.hasNext()) {
                String verb = input.next(), number = input.next();
                System.out.println(end(verb.equals("pay") ? client.authorizeByCard(key, number, Ids.next(), 1) : client.blockCard(key, number, Ids.next())));
            }
        }
    }
}
"""

c = WithCards(shards=4).books()


needed = c.fingerprint_shards()
dead = min(set(range(4)) - needed) if CONTROL else min(needed)
account = next(n for n in range(1, 99) if shard_of(c.ok("PUT", str(n), {"balance": "1000"})) != dead)
cards = {}
for number in map(str, range(4111111111110000, 4111111111110099)):
    linked = c.ok("POST", "/v1/cards", {"number": number, "account": str(account)})
    if shard_of(linked) != dead and len(cards) < CARDS:
        cards[number] = linked["card"]

program = java(c, JAVA)
key = clockwork.CardKey(c.dir + "/card.key")
client = clockwork.Client.connect(clockwork.Endpoints.from_cluster_file(c.file))


def in_java(verb, number):
    print(verb, number, file=program.stdin, flush=True)
    return program.stdout.readline().strip()


def in_python(number):
    try:
        return str(client.authorize_by_card(key, number, clockwork.new_id(), 1).outcome)
    except clockwork.Refused as refusal:
        return str(refusal.outcome)
    except clockwork.Unknown:
        return "unknown"


def by_edge(number):
    found = c.call("POST", "/v1/card-lookups", {"number": number})
    return c.call("POST", f"/v1/cards/{found.get('card')}/authorizations", {"amount": "1"}).get("outcome")


def pay():
    return {"Java": [in_java("pay", it) for it in cards], "Python": list(map(in_python, cards)), "the edge": list(map(by_edge, cards))}


try:
    if any(outcomes != ["ok"] * CARDS for outcomes in pay().values()):
        give_up("the cards did not pay before the fault")
    for replica in (0, 1):
        c.kill(f"r{replica}s{dead}")
    need("no payment by account was approved", lambda: c.call("POST", f"{account}/authorizations", {"amount": "1"}).get("outcome") == "ok")
    say(f"shard {dead} is down; the fingerprints are on {sorted(needed)}")
    paid = pay()
    blocked = in_java("block", next(iter(cards)))
finally:
    program.kill()
say(paid, "and Java's block:", blocked)
if paid["the edge"] != ["ok"] * CARDS:
    give_up("the edge did not pay either")
counts = ", ".join(f"{name} {outcomes.count('ok')}" for name, outcomes in paid.items())
verdict(
    paid["Java"] == paid["Python"] == ["ok"] * CARDS and blocked == "ok",
    f"of {CARDS} cards on healthy shards, these paid: {counts}; Java's block of one was `{blocked}`",
)
