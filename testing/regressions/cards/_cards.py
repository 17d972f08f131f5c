"""A small cluster with a card key, for the scripts in this folder."""

from small_ledger import CALM, Ledger


def with_cards(**sets):
    """A running cluster with an edge, an archiver and a card key."""
    c = Ledger(archive=True, **CALM | sets)
    c.cli("card", "new-key", c.dir + "/card.key", check=True)
    c.prepend('card_key = "card.key"\n')
    return c.books()
