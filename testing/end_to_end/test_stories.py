"""The purchase model's stories, through a real edge with pyiso8583 and through `clear`, checked against their own books.

Each run of a story has an account and a card of its own. All runs take their first step together, then their second, and so on.
"""

import random
from dataclasses import dataclass, field

import pytest
from launcher.processes import SEED
from processes import Cluster, eventually
from stories import REQUESTS, Story, purchases, refunds

from clients import PASSING_CODES, Curl, Line, leaving, life_cycle, message, new_key

OPENING = 1_000
# The idempotency table has space for about 45,000 requests, so that traffic soon pushes out what is older than the window.
FORGETFUL = "--shards 1 --set id_memory=2MiB --set retry_window_millis=1000 --set enforce_retry_window=false"
LOAD = "load --accounts 100 --opening-balance 1000000000 --limit 0 --gateways 2 --rate 10000 --seconds 600"
FIRST_ACCOUNT = 1_001


@dataclass
class Run:
    story: Story
    # Indexes of the story's messages. One may be missing, or come several times.
    deliveries: list[int]
    answers: dict = field(default_factory=dict)

    def begin(self, account):
        self.account, self.card, self.id = account, str(4 * 10**15 + account), life_cycle()

    def message(self, index):
        sent = self.story.sent[index]
        is_repeat = index in self.answers
        kind, fields = sent.kind[:3] + str(int(is_repeat)), {"f11": f"{index:06}", "f62": self.id + sent.step}
        fields["f3"] = "200000" if self.story.is_refund else "000000"
        if sent.kind == "0420":
            stands = 30 + sent.amount if sent.amount < 0 else sent.amount
            return message(kind, self.card, 30, f95=leaving(stands) if stands else None, **fields)
        if sent.kind in REQUESTS:
            return message(kind, self.card, sent.amount, f60="PARTIAL" if sent.heard else None, **fields)
        more = None if sent.ends_hold else "PARTIAL"
        return message(kind, self.card, sent.amount or 30, f39="00" if sent.amount else "05", f60=more, **fields)

    def row(self, index):
        sent = self.story.sent[index]
        kind = "refund" if self.story.is_refund else "purchase" if sent.ends_hold else "partial"
        return f"{self.card},{sent.amount},978,{kind},{self.id},{sent.step},74{self.account:019}{index:02}\n"

    def note(self, index, response):
        sent, answer = self.story.sent[index], tuple(map(response.get, ("39", "4", "38", "63")))
        assert self.answers.setdefault(index, answer) == answer, (self, response)
        rows = {self.story.sent[each].step for each in self.answers if self.story.sent[each].kind == "row"}
        if sent.heard is not None:
            assert (int(response["4"]) if response["39"] in ("00", "10") else 0) == sent.heard, (self, response)
        elif sent.kind not in REQUESTS and response["39"] != "00":
            assert (sent.kind, response["39"]) in {("0420", "25"), ("0420", "94" if sent.step in rows else "")}, (self, response)

    def check(self, statement):
        story, arrived = self.story, set(self.answers)
        available, posted, pending = (int(statement[name]) for name in ("available", "posted", "pending_refunds"))
        paid, held = (posted - OPENING, pending) if story.is_refund else (OPENING - posted, posted - available)
        assert paid in story.sums() and held == posted - available + pending, (self, statement)
        if story.last_words() <= arrived:
            assert paid == story.paid, (self, statement)
        if story.known_to_the_network() <= arrived:
            assert held == story.held(), (self, statement)
        if any(story.sent[index].ends_hold for index in arrived):
            assert held == 0, (self, statement)


class Network:
    def __init__(self, cluster, chance):
        self.cluster, self.chance, self.curl, self.line = cluster, chance, Curl(cluster.http), Line(cluster.iso8583)

    def batch(self, requests):
        def decided(part):
            answers = self.curl.call("POST", "/v1/batch", {"requests": part}).body["answers"]
            return all(each["class"] == "decided" for each in answers) and answers

        parts = [requests[start : start + 1_000] for start in range(0, len(requests), 1_000)]
        return [answer for part in parts for answer in eventually("a batch", lambda part=part: decided(part))]

    def set_caps(self, caps):
        self.batch([{"kind": "set_payment_cap", "account": it, "id": new_key(), "cap": cap} for it, cap in caps.items()])

    def open(self, runs):
        for account, run in enumerate(runs, FIRST_ACCOUNT):
            run.begin(account)
        opening = {"kind": "open", "balance": OPENING, "currency": 978}
        self.batch([opening | {"account": run.account, "id": new_key()} for run in runs])
        (self.cluster.folder / "cards.csv").write_text("card,account\n" + "".join(f"{it.card},{it.account}\n" for it in runs))
        self.cluster.run("card import cards.csv")

    def send(self, deliveries):
        waiting = {run.card: (run, index) for run, index in deliveries}

        def try_some():
            some = list(waiting.values())[:500]
            self.line.send(*(run.message(index) for run, index in some))
            for response in [self.line.receive() for _ in some]:
                if response["39"] not in PASSING_CODES:
                    run, index = waiting.pop(response["2"])
                    run.note(index, response)
            return not waiting

        eventually("every message to be answered", try_some)

    def clear(self, deliveries):
        header = "card,amount,currency,type,life_cycle,step,reference\n"
        (self.cluster.folder / "day.csv").write_text(header + "".join(run.row(index) for run, index in deliveries))
        ran = self.cluster.run("clear day.csv --numbers-are-not-rounded", check=False)
        assert ran.returncode == 0, ran.stdout + ran.stderr
        for run, index in deliveries:
            run.answers[index] = None

    def controls(self, messages):
        """Caps that have a request answered as its story says, or by chance if the network never heard the answer."""
        for run, index in messages:
            sent = run.story.sent[index]
            allowed = self.chance.choice([0, sent.amount]) if sent.heard is None else sent.heard
            if sent.kind in REQUESTS and allowed < sent.amount:
                yield run.account, allowed

    def wait_until_forgotten(self):
        """The command line has no archive. Once its request is forgotten, so is every earlier one."""
        probe = f"verify --account {FIRST_ACCOUNT} --id {life_cycle()}"
        eventually("the ledger to forget", lambda: self.cluster.request(probe)["outcome"] == "too_old")

    def play(self, runs, forgets=False):
        self.open(runs)
        for turn in range(max(len(run.deliveries) for run in runs)):
            if forgets and turn in (1, 3, 5):
                self.wait_until_forgotten()
            due = [(run, run.deliveries[turn]) for run in runs if turn < len(run.deliveries)]
            rows = [(run, index) for run, index in due if run.story.sent[index].kind == "row"]
            messages = [(run, index) for run, index in due if run.story.sent[index].kind != "row"]
            self.set_caps(caps := dict(self.controls(messages)))
            self.send(messages)
            self.set_caps(dict.fromkeys(caps))
            if rows:
                self.clear(rows)
            for (run, _), read in zip(due, self.batch([{"kind": "read", "account": run.account} for run, _ in due])):
                run.check(read["statement"])


def with_losses_and_repeats(story, chance):
    """A random order, in which a fifth of what nothing waits for is lost, and two deliveries come again."""
    kept = [index for index, each in enumerate(story.sent) if each.heard is not None or chance.random() > 0.2] or [0]
    deliveries = []
    while left := [index for index in kept if index not in deliveries and story.may_arrive(index, deliveries)]:
        deliveries.append(chance.choice(left))
    for _ in range(2):
        first = chance.randrange(len(deliveries))
        deliveries.insert(chance.randint(first + 1, len(deliveries)), deliveries[first])
    return deliveries


@pytest.fixture
def chance():
    return random.Random(SEED)


def keyed_cluster(folder, options="--shards 2"):
    return Cluster(folder, crash_after=5000, options=f"--archive --set card_key=card.key {options}")


def playable():
    """No control declines a 0200 that its hold covers."""

    def is_declined_sale(sent):
        return (sent.kind, sent.heard) == ("0200", 0)

    return [story for story in purchases() + refunds() if not (story.authorized and any(map(is_declined_sale, story.sent)))]


def test_the_stories_are_the_models():
    assert len(purchases()) == 882


def test_every_order_of_the_short_stories_leaves_the_networks_books(tmp_path, chance):
    stories = [story for story in playable() if len(story.sent) <= 4]
    with keyed_cluster(tmp_path) as cluster:
        Network(cluster, chance).play([Run(story, [*order]) for story in stories for order in story.orders()])


def test_every_story_leaves_the_networks_books_through_losses_and_repeats(tmp_path, chance):
    with keyed_cluster(tmp_path) as cluster:
        Network(cluster, chance).play([Run(story, with_losses_and_repeats(story, chance)) for story in playable()])


def test_the_same_holds_although_the_ledger_forgets_the_ids_between_messages(tmp_path, chance):
    runs = [Run(story, with_losses_and_repeats(story, chance)) for story in playable()]
    with keyed_cluster(tmp_path, FORGETFUL) as cluster:
        cluster.start(LOAD)
        Network(cluster, chance).play(runs, forgets=True)
