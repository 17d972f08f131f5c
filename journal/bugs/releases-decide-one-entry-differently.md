# Releases 0.2 and 0.3 decided one entry differently

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that sent random requests to a shard with a replica of each release, and a review of the design.

**How it showed.** Before an upgrade was finalized, 0.3 approved a payment that had the bit for a merchant's name and a name of length 0. Release 0.2 called it `invalid`.

- After the nodes went back to 0.2, the debit was gone.
- If a newer router passed it to replicas of 0.2, they refused it, and 0.3 debited it when it replayed their log.
- With a replica of each release, the shard stopped. So it did for an exception with the reason 71.

**Cause.** An entry named its rules, but validity was whatever the newest parsers took. The ledger looked at the name's text and not at its bit. An exception was valid if its reason had a name, and 0.3 named 71.
Routers admitted by the newest rules, and passed on the sender's own bytes. No test compared a release's decisions with an earlier one's on odd input.

**The missing rule.** Released rules never change, and nothing is logged on which two supported releases differ.

**Fix.** Validity is asked only under some version of the rules, whose kinds and reasons `types/src/rules.rs` lists by number. A router writes every request's annotations anew, which drops an empty text. It then admits the result
by the version in use, and refuses the reason 71 under rules 7. Until it has learned that version, it answers `unavailable` to what only a newer one has. `upgrade --finalize` waits for the routers too.
The card and the merchant's name stay valid from rules 8 on, as logs may have them, and nothing more is built on them.

| Option | Why not |
| --- | --- |
| Make the empty name invalid in the ledger under rules 7 | A replay would lose what 0.3 has approved. |
| Refuse the empty name at the router | The payment is sound, and without the name both releases approve it. |
| Admit by the newest rules, and let old replicas refuse | Each new kind would rest on every older program refusing it alike. |

**What cannot be mended.** A log that a router of 0.3 has fed to replicas of 0.2 can have those bytes under rules 7 with either outcome, and nothing in it says which was answered. This release replays them as 0.3 does.

**Cost.** A router allocates and encodes once for each request that has annotations. Finalizing can take 2 s longer. A plain authorization pays nothing.

**Test.** `testing/released-rules` has 1,304 entries, with the results of ledgers built from 4366ac31 and 33a85660. The two differ on just these two kinds of request, so the corpus showed no third.
`crates/ledger/tests/released_rules.rs` replays it, and the tests of `rules.rs` cover admission. On real processes: `clients/going_back_loses_an_approved_payment.py`,
`clients/one_request_makes_old_and_new_replicas_disagree.py` and `review/refused_payment_is_debited_by_an_upgrade.py` in `testing/regressions`.
