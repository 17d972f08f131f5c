# `init` plans only for plain payments

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** Independent tests of the system's limits and of the manual's steps, on real processes.

**How it showed.**

- Under holds and their captures at 73% of the planned peak, nearly all requests were refused from 39 s into a retry window of 60 s.
- With one card for each of 1.5 million accounts, `card import` stopped at a million. All 3,000 authorizations were then `ledger_full`, with no hold open, and `status` exited with 0.
- `init` said that the archiver might be away for 39 s. At half of that rate, ISO 8583 payments were refused after 17 s.

**Cause.** The constants in `crates/clockwork/src/sizing.rs` are those of a plain payment. An ID is planned at 32 bytes, and takes 46 for a hold, 60 for an event and 106 for a capture. A record of the feed is planned at 25, and takes 129 to 144 for a card payment. Cards are not counted at all, and share the room for holds.

**Proposed fix, untried.** Derive each size from the encodings, in one place, with a test that measures them. Plan for card traffic unless told otherwise, count cards, and let nothing else take the holds' reserve. Existing clusters keep their sizes, so `status` must say what will not last.

**Tests.** `limits/cluster_sized_by_init_has_no_room_for_its_cards.py`, `limits/holds_and_captures_outgrow_the_planned_id_memory.py` and `limits/card_payments_fill_the_feed_sooner_than_init_says.py` are expected to fail.
