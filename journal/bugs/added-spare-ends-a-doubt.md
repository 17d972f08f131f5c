# A spare that was not yet eligible helped to end a doubt

Severity: lost data. Status: fixed.

**How it showed.** [The model](../decisions/model-check.md) found it, and the simulator confirmed it. A cluster has no spare. One replica is cut off with a first spare that no epoch has listed, and the other goes on with a second.
The first two then catch an old arbiter up, without knowing of the second spare.

**Cause.** A process becomes eligible if the *eligible* ones that do not know of it are too few to end a doubt. But [the doubt](too-few-end-a-doubt.md) counted all that vouched.

**Fix.** It counts only those that are eligible (Rule 21).

**Test.** The scenario `rule-21-added-spare-does-not-know-of-the-next`.

**Cost.** While a replica is silent, a spare that is added during a doubt does not help to end it.
