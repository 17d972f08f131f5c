# A replaced replica that was stopped on purpose was taken to have erased its feed

Severity: lost data. Status: fixed.

**How it showed.** A tester of the operator's tools found it on real processes. r0s0 had lost its place, and kept its disk since the members were still fetching its older feed. It was stopped with SIGTERM.
With a `crash_after` of 400 or more, the members then no longer said that they were short, so nothing kept `move r0s0` from giving up the only copy of those changes. Readers were told that they were gone. No balance was affected.

**Cause.** A member took a replica's folder for erased if the replica was not alive while the witness of the same process had just been heard.
A replica that has drained is given up after at most 200 slots, when its witness's last word is still fresh.

**Fix.** The witness must also say that its process has no replica of the shard. Its reports already had that.

**Test.** The scenario `stopped-holder-of-the-feed-looks-erased`.

**Cost.** None.
