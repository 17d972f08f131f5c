# Answers rested on entries that too few machines had

Severity: lost data. Status: fixed.

The simulator's seeds 250 (with spares) and 700711 failed the check of copies. An epoch with too few members answers nothing, but it still commits entries. In one case a later epoch answered although only two of three machines had those. In the other a sound retired replica was released because it lacked them.

**Cause.** A gap was only where a retired replica's chain ended. One witness made a chain whole, on whichever machine it was. And whatever an epoch had committed was taken for answered.

**Fix.** After an epoch that answers nothing, a witness is named only if it reaches back to where the log is on fewer machines than the state before it. Such an epoch's entries release no replica.

**Tests.** The scenario `rule-18-thin-stretch`, and `what_an_epoch_commits_without_answering_releases_no_replica`.

**Cost.** If no log reaches back that far any more, the shard waits for a replica instead of a witness.
