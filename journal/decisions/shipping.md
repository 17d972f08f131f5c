# Units, and the runbook's disasters

## Under a real systemd

The tests check the units with `systemd-analyze` and run their command lines, which does not show that a node survives its own sandbox. So
we booted systemd 252 in a container of bare Debian, and followed docs/operating/deploy.md and each disaster as written, most under checked load.
Expiry itself, and `accept-loss`, were left to the tests. Every check passed. What it found:

- A draining edge warned that it "cannot accept", and to raise `ulimit -n`: its lobby took the shut listener for a failure.
- A node whose disk is really full does not stay down. Its log is allocated beforehand, so it starts again and serves until its next
  checkpoint. The injected fault had not shown that.
- Stopping both copies at once makes both wait the 5 s until they are killed, since neither may drain.

The container could not raise `LimitNICE` or `LimitNOFILE`, set the socket limits, or limit swap, so those lines are only checked for
their syntax. The doctor noticed the first and the third.

## Copies that disagree

The advice had been to stop and compare. We flipped one bit of a balance in a running node, through `/proc/PID/mem`, to see what that
would lead to.

- `inspect --commands`, the comparison that was advised, cannot show it, because the logs are equal.
- If the account is used before a checkpoint, both disks are right, and restarting is enough.
- Once a checkpoint has the value, a restart raises the alarm again. Setting the wrong folder aside is enough, and needs no `accept-loss`:
  a cold start already goes on from the other copy when one is blank.
- The alarm is kept by every node that has heard it, so all shards must be restarted.

What lacked was a way to see *which* folder is wrong, so `inspect --accounts` now replays a folder and lists it. `diff` then showed the one line
among 943,718. We did not build a command that evicts the wrong copy of a running cluster (reasoned only): it would spare the other
shards a restart, but would be a way around Rule 4 that the model does not cover.

One drill showed a limit by accident. The right copy's disk filled just after the flip, so the wrong one served alone and wrote a checkpoint.
The other came back by replaying its own log, and both served with different states, as they had no checkpoint at the same slot to compare.
A request for that account, or their next checkpoint, would have raised the alarm. A lone copy is checked by nobody.

## The edge's drain

Closing a socket that has unread input resets it, which can destroy responses that the switch has not read yet. So after its last response an
ISO 8583 connection discards input for up to a second. Messages that it had not begun to read get no response, which was simpler than refusing
them, and a switch must already repeat what a broken line leaves open.

One certificate gets three quarters of the connections, as at a node. A smaller share would not fit the one busy caller that most edges have.

## Tools for the tests

`cargo xtask test` unpacks Debian's curl, Python, pip and `systemd-analyze` when they are missing. We ran it with those hidden, and ran the
unpacked curl and Python in the bare container too.

## The completions in zsh and fish

The tests run only bash's, as each further shell is one more package for every test run. The others were tried once by hand, in zsh 5.9
through a terminal and in fish 3.6 with `complete -C`: commands, nested commands, options, their values and file names all complete. Fish
offers files where `completions` wants a shell's name.
