# How `clockwork bench` measures

The tool shares its machine with what it measures, so each choice was about staying out of the figures. All were
reasoned, except where a number is given; those come from small runs on a machine with a load average of 40 to 75.

- **One unbroken load.** Warming, the steps of `--rates` and the three parts of an overload could each have been a run
  of the load tool. But a run ends by reading its accounts back, which is many seconds of other traffic, and the end of
  an overload is the very moment of interest. So the generator changes its rate without a gap, the load keeps a
  histogram for each 100 ms, and spans are cut from those afterwards. The price: a step that overloads the cluster
  spills into the next, so rates should rise.
- **The history goes to memory.** At peak it grows by 288 MB a second, which the nodes' syncs would feel on their disk.
  It is a file with no name in `/dev/shm`, so a crash leaves nothing. One thread touches new memory at only about
  0.5 GB/s on virtual machines, so eight touch it before the load.
- **Cores come from `/proc`, by process id.** A restarted node counts from zero, so a span sums the growth of each
  process. A killed one loses what it used after its last sample, a second at most.
- **Replay is timed by its commands.** From outside, loading a checkpoint and replaying the log were one stage, so the
  node now counts the commands that it has replayed. The rate runs from the first to the last of them, as the stage
  also puts the folder in order. Two runs gave 0.73 million a second for a shard (the whole stage, a log of mostly
  openings, four clusters at once) and 4.9 million (commands alone, authorizations, one cluster). Too much differs
  between them to say which difference mattered.
- **Catching up is given in bytes.** The first version divided them by the size of an authorization, and reported 1.44
  million commands a second for a log that was mostly openings with profiles.
- **Fairness is max-min.** Gateways differ ninefold in rate, so equal shares of refusals would punish the modest ones
  for the greedy, and an index of equal throughput would call a cluster with no overload unfair.
- **A wiped replica is proved by the load's own ending.** The others are killed just before the load stops, so the final
  reads, the audit and the profiles can come from nowhere else. No second way of verifying was needed.
