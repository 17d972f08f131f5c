# A voter judged by its own view alone

**Cause.** Each voter's steward gave and took seats by its own cluster file and by whom it could reach. One voter with an old file or a broken link could then change the quorum, or block a change.

**What holds now.** [Rule V8](../../docs/operating/voters.md#the-rules) demands the word of most voters, in one survey.

## The bugs

- [A voter that could not call out vetoed every drop](../bugs/voter-that-cannot-call-out-vetoes-drops.md)
- [One old cluster file gave a removed or replaced voter a seat](../bugs/one-old-cluster-file-seats-a-voter.md)
- [One voter's suspicion changed the quorum](../bugs/one-voters-suspicion-changes-the-quorum.md)
- [Voters refused a replica after the first `spares add`](../bugs/voters-keep-the-grid-of-their-start.md)
- [With three voters, a restart beside a dead machine ends the quorum](../bugs/voter-restarts-beside-a-dead-machine.md)
- [`voter remove` stopped a voter, and then refused to remove it](../bugs/voter-remove-stops-a-voter-and-refuses.md)
