# How can a shard be safe against wrong wall clocks without stopping for them?

**Answer.** It takes the date out of the slot. No wall clock steers or limits slots. Wall time is logged as input, and the ledger follows a gap only once the clocks have held to it for half its size.
Decided on 2027-01-10. It stands from version 17 on, and replaces [the earlier Rule 5](ledger-time.md).

## The problem, and how we knew

Ledger time was a function of the slot. So one number had to advance every millisecond, agree across shards within 0.5 ms, and be the right date for ever. A shard that doubted the date could only stop, and one that was ahead had to part from the others or stay wrong.

A false leap during a restart looks exactly like an outage. Each fix therefore traded a stall for an early expiry, or the reverse. At `68c2bb2c` the rule had 1,770 lines and a dozen thresholds, and seven bugs were open:

- [Every process restarts during a leap](../bugs/short-leap-of-every-wall-clock.md), and held money is spent.
- [Holds expire early after a step back](../bugs/holds-expire-early-after-a-step-back.md), which was the price of fixing [shards that part](../bugs/shards-part-as-they-hurry-back.md). So were [steps back that add up](../bugs/steps-back-add-up.md).
- [A start with old clocks](../bugs/cluster-starts-with-old-clocks.md), [a paused standby](../bugs/suspended-standby-denies-a-true-outage.md) and [corrected voters](../bugs/voters-deny-their-own-correction.md) each stopped a shard for five minutes.

Reading the rule for its cause showed two more. A leap of eight days that lasted six minutes stopped the shard for eight days with no restart at all, and a step back of 30 s stopped it too.

## The options

| Option | Verdict |
| --- | --- |
| Do nothing, or gather more evidence about leaps | No evidence separates the two cases, so another fix would move the bug. |
| Trust the time servers, as Spanner does | One bad server is the fault that we want to survive. |
| A hybrid clock that only moves forward, as in CockroachDB | It has our dilemma: a leap is either refused or kept for good. |
| Tighter agreement between clocks, as in Huygens and Sundial | We have agreement. It says nothing about the date. |
| Versions that are no dates, as in FoundationDB, with timestamps as logged input, as in TigerBeetle | Chosen. Doubt then costs no service, so the ledger can afford to wait for days. |

A prototype of about 150 lines passed all nine cases, where `68c2bb2c` failed each with four seeds. It also failed 2 of 160 storms, because an ID was admitted by wall clocks that were ahead, and 6 of 16 seeds of `second-clock`, because a lone survivor served on. It had no upgrade, and did not vouch for outages.

## What we built

[The protocol](../../docs/internals/protocol.md#time) has the rule. [The calendar](calendar.md) has the ledger's half. These are the choices in the rest.

**Half the size.** With a fixed wait, a leap that outlasts the wait does unbounded harm. With a wait in proportion, ledger time gets ahead by at most twice as long as the clocks have been wrong, and nobody needs to know how long an outage was.

**Machines vouch for an outage.** Otherwise every outage of over 5 s would leave ledger time behind, and outages are far commoner than leaps. Each process counts how long its wall clock has kept pace with the time that it saw pass (`types/src/steadiness.rs`). We first meant to allow a tolerance in proportion to that count. After 100 days, even 0.1% would have let a leap of two hours through. So the tolerance is a fixed 0.5 s, and leaks by an eighth of the time for slewing. A pause of over a second ends the count, since a process cannot tell it from a jump of both clocks. Voters therefore read their clocks four times a second.

**Every machine counts.** The old majority had only one voter, because voters are heard too seldom to steer by. Nothing is steered now, so two wrong replicas no longer outvote three right voters. A reading is carried forward by the time for which the process ran, not by its monotonic clock. Otherwise one jump would have moved every reading by the 5 s that the old limit allowed, and the steady voters would have vouched for that.

**Sequencers log how long they ran.** In the prototype, jumps of under 5 s counted as time, and added up. We considered a counter for each epoch whose rise is logged, but two sequencers' counters drift apart, and the one behind would log nothing. Each frame now says for how long its slot clock has run unbroken, which needs no common origin.

**A second clock is still needed.** The prototype let a lone survivor serve without one. Its wall time then stands still, and after a minute every new ID is `invalid`. We kept the stall after 5 s, which is an honest `unavailable`. We kept the doubt after a suspension for the same reason, although we had expected to delete it.

**A pause makes a member a listener.** Members that are far apart meet at the later clock, so one monotonic jump could move every shard, and break their order until all had heard. But a jump looks like a pause, after which a member already listens for 50 ms and is followed by nobody. It now steps back meanwhile, and ignores readings from before. With one shard the slots do jump, which only wastes them.

**A cold start guesses late.** The first node adds the time that the wall clocks say has passed. If they were set back, that would reuse slots in which another shard had answered. Idle shards log every 4 s, so with several shards the guess is at least 5 s beyond the log. Leaving that to the first node [was wrong](../bugs/cold-start-without-a-guess.md), and now every replica guesses.

**Followers tell their pacers.** Pacers do not ask the shards below them, so a member's router puts its slot clock into each question. A router on its own is not believed, and no jump goes beyond the year 2408.

## The upgrade

Until finalizing, the slot is still the date, and `clock/dated` keeps all of the old protection. A shard's calendar begins at the slot of its first entry under version 17, so that one entry is still held to the old limit. Finalizing is refused while a shard's clocks are in dispute. Once version 16 is no longer spoken, that module can go, with `types/src/time_count.rs`, the `VoterClock`, the model `leaps.rs`, and the `--unfinalized` half of the scenarios.

## What went wrong on the way

- We let any fresh reading of a voter end the doubt after a suspension. With three replicas the old readings were still half, and an entry got a wall time from 70 s before. The scenario `rule-5-suspension-misdates-nothing` found it.
- Members that an accepted loss had given up logged an idle entry in the last second of their lease, and so forked their logs with no request at all. Five scenarios of Rules 20 and 21 found it. A member now logs no idle entry once half of its lease is gone.
- [Two members chased each other's slot clocks](../bugs/slot-clocks-chase-each-other.md), by an old error in timing their path that the wall clocks had kept in check.
- We first stated the bound on a lead by how long the clocks had been *ahead*. But time for which they were behind counts toward the same wait, so the bound goes by how long they have been wrong. The model `calendars.rs` checks that for every order of three steps, jumps and outages on three machines.
- We expected ledger time to stay within 250 ms when one of four clocks is set back. It lags by 0.5 s, as the majority then needs a voter that the last call did not wait for.

## The price

- After an outage of G that most machines shared, ledger time is G behind for G/2. Holds and daily caps wait, unless an operator runs `recover accept-time`.
- A small leap is believed sooner, and one right clock no longer forbids it. One of 60 s is followed after 30 s.
- An idle shard writes an entry every 4 s. Each entry has 30 bytes more, and each frame 38.
- Slots drift from Unix milliseconds, and jump at cold starts.

What remains impossible is to refuse a leap that outlasts half its size, or to keep one order between shards that do not hear each other.
