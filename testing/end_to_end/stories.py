"""The stories of the purchase model: what a card network did, with its own books, which are kept without the ledger's rules."""

from dataclasses import dataclass, replace

REQUESTS = "0100", "0200"


@dataclass(frozen=True)
class Sent:
    """A message or a row. A reversal's amount is what is to stand, and that of a hold's partial reversal is below 0."""

    kind: str
    step: str
    amount: int
    # What we approved, if that answer reached the network. Later messages wait for it.
    heard: int | None = None
    ends_hold: bool = False


@dataclass(frozen=True)
class Story:
    sent: tuple[Sent, ...] = ()
    authorized: int = 0
    paid: int = 0
    is_refund: bool = False

    def then(self, kind, step, amount, authorizes=0, **more):
        sent, paid = Sent(kind, step, amount, **more), amount * (kind == "row")
        return Story((*self.sent, sent), self.authorized + authorizes, self.paid + paid)

    def ending(self, kind, step, amount):
        return self.then(kind, step, amount, ends_hold=True)

    def held(self):
        return 0 if any(each.ends_hold for each in self.sent) else max(0, self.authorized - self.paid)

    def may_arrive(self, index, arrived):
        return all(earlier in arrived for earlier in range(index) if self.sent[earlier].heard is not None)

    def orders(self, arrived=()):
        """Every order in which its messages and rows can arrive."""
        if len(arrived) == len(self.sent):
            yield arrived
        for index in range(len(self.sent)):
            if index not in arrived and self.may_arrive(index, arrived):
                yield from self.orders((*arrived, index))

    def sums(self):
        """What may be posted at any time: for each payment, nothing or an amount that somebody has named for it."""
        sums = {0}
        for step in {each.step for each in self.sent if each.step[0] == "P"}:
            sums |= {sum + each.amount for sum in sums for each in self.sent if each.step == step}
        return sums

    def last_words(self):
        return set({each.step: index for index, each in enumerate(self.sent) if each.step[0] == "P"}.values())

    def known_to_the_network(self):
        return {index for index, each in enumerate(self.sent) if each.kind not in REQUESTS or each.heard is not None}


def holds():
    """How a purchase may begin. The increment has the hold's own amount."""
    yield Story()
    asked = Story().then("0100", "A01", 30)
    for first in (
        *(Story().then("0100", "A01", 30, amount, heard=amount) for amount in (30, 25)),
        *(asked.then("0120", "A01", amount, amount) for amount in (30, 29)),
    ):
        more = first.then("0100", "A02", 30)
        for story in (
            first,
            *(first.then("0100", "A02", 30, amount, heard=amount) for amount in (30, 0)),
            *(more.then("0120", "A02", amount, amount) for amount in (30, 0)),
            more.then("0420", "A02", 0),
        ):
            yield story
            yield story.then("0420", "A03", -4, -4)


def endings(story):
    if story.authorized:
        cancelled = story.ending("0420", "A01", 0)
        yield from (story, cancelled, cancelled.ending("row", "P01", 20))
    advice, shipment = story.ending("0220", "P01", 20), story.then("0220", "P01", 9)
    sale, sold = story.then("0200", "P01", 20), story.then("0200", "P01", 20, heard=20)
    yield from (story.ending("row", "P01", amount) for amount in (20, 70))
    yield from (advice.ending("row", "P01", amount) for amount in (20, 23))
    yield advice.then("0420", "P01", 0)
    yield advice.then("0420", "P01", 0).ending("row", "P01", 20)
    yield story.then("0200", "P01", 20, heard=0)
    yield sold.ending("row", "P01", 20)
    yield sold.then("0420", "P01", 13).then("0420", "P01", 11).ending("row", "P01", 11)
    yield sale.then("0420", "P01", 0)
    yield sale.then("0220", "P01", 0)
    yield sale.ending("0220", "P01", 17).ending("row", "P01", 17)
    yield sale.then("0420", "P01", 0).then("0200", "P02", 20, heard=20).ending("row", "P02", 20)
    yield shipment.then("row", "P01", 9)
    yield shipment.ending("0220", "P02", 9).then("row", "P01", 9).ending("row", "P02", 9)


def purchases():
    asked = Story().then("0100", "A01", 30)
    refused = Story().then("0100", "A01", 30, heard=0), asked.ending("0120", "A01", 0), asked.ending("0420", "A01", 0)
    return [*refused, *(story for begun in holds() for story in endings(begun))]


def refunds():
    """No control declines a refund or approves it in part, and a refund's row is always final."""

    def is_possible(sent):
        return sent.heard in (None, sent.amount) and (sent.kind != "row" or sent.ends_hold)

    return [replace(story, is_refund=True) for story in purchases() if all(map(is_possible, story.sent))]
