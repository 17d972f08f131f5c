# One voter's suspicion changed the quorum

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** Independent tests of membership, a review of the design, and a staging of known bugs, all on real processes.

**How it showed.** The scripts are in `testing/regressions`.

| Script | What happened |
| --- | --- |
| `membership/one_cut_link_stops_shards_after_a_minute.py` | One site's voters dropped another's, although a third site heard both. The shards that served from the dropped site lost their leases. |
| `review/dying_machine_takes_the_quorum_along.py` | A machine lost one link, dropped the sound voter behind it, and died. Two of three voters ran, with no quorum. |
| `membership/returned_voter_is_dropped_again_after_wait.py` | A voter returned, and was then dropped for the silence of its former life. |
| `known/unreachable_voter_keeps_its_seat.py` | A voter that could only call out named itself after each drop, so another's restart ended the quorum. |
| `membership/replaced_voter_comes_back_into_the_records.py` | A replaced voter took its seat back once its successor had been dropped. |

**Cause.** A steward took seats and gave them up on its own evidence alone. It dropped whom it missed, by a list of voters' numbers from before the survey, and it took any seat that was vacant.
No answer was at risk, as every record was still chosen by a quorum of the one before.

**Fix.** Rule V8, in `register/src/attendance.rs`.

- A steward tells its own voter how many surveys each life has missed, and replies to surveys pass that on. A life is dropped only if a majority has reported in one survey, each of them has missed it throughout, and all of
  them miss every voter that has not reported.
- The drop applies only to a record with the very seats that the survey judged.
- A voter takes a seat that the record does not have at its address only while a voter of that record surveys it. Any surveyor would not do: two removed voters of one site would invite each other.
- A seated steward names any voter that it finds restarted or back. Behind a cut link that voter has no quorum of its own.

**A wrong guess.** The first fix judged a survey at its end, and added two misses to each report for its age. The dying machine's script still failed: a pause of 2 s counted as the whole 3 s. A survey is now judged as its replies come, by
the counts that they have.

**Options that were not taken.**

- Never dropping would be simplest. But three machines with one dead could then never outlast a restart.
- Demanding the word of literally every voter that stays fails with two dead of five and f = 2: a record keeps four seats, so one of the dead stays.
- Seated voters could hand out seats, which needs no list of surveyors. A voter of this release beside only older ones would then never get back in.

**Cost.** Two optional fields in the voters' messages, which older releases skip, so there is no new version. An older voter reports no misses, which is a veto, and itself drops by the old rule until it is upgraded.
A dropped voter needs up to 2 s to get back, where it needed up to 1 s. A voter's restart begins its count anew, and so delays the drop of another. An added voter joins only once another voter has the new cluster file.

**Tests.** `crates/register/tests/runs/seats.rs` runs the real stewards under every set of one-way cuts among three and four voters, and every set of two-way cuts among five. It demands that no voter is dropped which a remaining one reaches,
that the records settle during the cut, and that all are named after it. Seven of its tests were seen to fail before the fix. The model has the new call beside swaps, reads and old disks (`Reseat` in `cargo xtask model --only " voters, "`).
