# A lost reply to the manifest's write ended the archiver

Severity: false report. Status: fixed.

**How it showed.** It said that another process wrote to the archive, although none did.

**Cause.** The client's retry of a conditional write met the write itself.

**Fix.** After a refusal it reads the object, and compares.

**Test.** `test_a_lost_reply_to_the_manifests_write_is_not_taken_for_another_writer`.

**Cost.** One read after each refusal.
