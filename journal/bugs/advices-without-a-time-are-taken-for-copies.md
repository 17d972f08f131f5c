# A second advice without an ID or a time of sending was never listed

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of ISO 8583.

**How it showed.** A terminal sent equal fares on two days, with one trace number and without fields 7 and 62. Once a person had posted the first, the second got `94`, and left no record.

**Cause.** An exception named its message only by fields 7, 11, 32, 41 and 42 and its amount.

**Fix.** Without an ID and field 7, its note also has a digest of fields 12, 13, 37, 38 and 90. Other exceptions keep their keys, so a repeat still meets a choice from before the upgrade.
At first the digest stood beside a time of zeros, which made a reversal's note too long to record. An independent reading found that, and `the_longest_name_of_a_message_leaves_room_in_its_note_for_any_objection` checks it.

**Tests.** `advices_without_an_id_or_a_time_of_sending_are_told_apart_by_their_details`, and `clearing/second_advice_without_an_id_is_never_listed.py`.

**Cost.** Such a message that is repeated across the upgrade is listed twice. Two that agree in all those fields still look like a message and its repeat.
