# One harness for real clusters

Chaos runs, two benchmarks, the comparison with other systems and the command-line tests each had their own code to make a folder,
start a cluster, wait, and notice a crash. They now share one type, `Harness`, grown from the one that chaos had. The audit keeps its
own, because it must share no code with what it checks.

## The problem

An outside review counted six harnesses, and four types called `Trial`. All but the audit's already started their processes through
`LocalCluster`, but each added its own waiting loop and its own idea of a crash. A fault that was written for chaos could not be used in
a benchmark or in the test of a command.

## Options

| Option | Verdict |
| --- | --- |
| A small shared core, which chaos wraps with its faults and checks | Two types with half the methods each, and the faults stay out of other tests' reach. Not built. |
| One type with every fault, wait and check; chaos keeps only its scenarios and its report | **Chosen.** |
| Let `dev` and `demo` use it too | They are the product, and must build without the test rigs. They stay on `LocalCluster`, and the harness is behind the feature `rigs`. |

| User | What it still has of its own |
| --- | --- |
| `chaos` | The scenarios, their setups, and the report. |
| `bench` | Sampling, and the sizing and check of a history that may not fit in memory. |
| `testing/baselines` | The servers of etcd and PostgreSQL. |
| The command-line tests | Running a command and asserting on its output. Their load goes through `clockwork load` and `clockwork check`, which are under test. |
| `testing/end_to_end` | Nothing: it runs `clockwork dev`, as a user would. |

Only the harness may signal or start a process, so it always knows whether one that has ended was meant to. No check changed. A
benchmark now reports a crashed node as chaos does, with the last six lines of its log in place of one.
