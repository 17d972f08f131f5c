# Encryption

Anyone who could reach a port could move money or forge a frame. The fix had to spare the two things that we had
measured as scarce: the door, where a message and its answer cost 9 to 14 µs, nearly all in the kernel, and the core
thread, which must never wait.

Every figure here is from the shared 32-core machine at a load average of 40 to 90, where the same code ran up to
twice as slowly from one minute to the next. Only figures from one run should be compared.

## What it costs

`cargo run --release -p clockwork-tls --example cost`: both ends together, no sockets, nine runs each.

| | Best | Median | Worst |
| --- | --- | --- | --- |
| A handshake | 775 µs | 912 µs | 941 µs |
| A message of 240 bytes, on one session | 0.70 µs | 0.82 µs | 0.88 µs |
| The same, going round 2,000 sessions | 1.14 µs | 1.16 µs | 1.29 µs |
| 1 MiB on a stream | 710 µs | 716 µs | 872 µs |
| A datagram of 100 bytes | 0.21 µs | 0.23 µs | 0.28 µs |
| Of 1,440 bytes | 0.50 µs | 0.55 µs | 0.62 µs |
| Of 60,000 bytes | 12.4 µs | 12.7 µs | 13.4 µs |

Two earlier runs, with AES-256 in TLS, gave medians of 0.77 and 1.37 µs for the third row. A door receives one message
and sends one, so it pays that row once: about a tenth more than before. A record adds 22 bytes, and a datagram 32. The
number of system calls on the gateway path is unchanged, by construction. A restarted node had its keys and heard its
peer 16 to 24 ms after it was spawned (five runs), most of which passed before its metrics first answered.

## Gateways' streams

| Option | 240 bytes, 1 session | 2,000 sessions | |
| --- | --- | --- | --- |
| rustls, buffered | 0.89 to 0.94 µs | 0.85 to 0.94 µs | chosen |
| rustls, unbuffered | 0.73 to 0.75 µs | 0.63 to 0.85 µs | |
| Kernel TLS, or our own records under rustls's keys | | | reasoned about only |

Seven alternating runs each, with a throwaway program. I expected the unbuffered interface to work in place, but in 0.23
it too allocates and copies each record. It saves 0.2 µs, 2% of a door's cost, and has no exporter, so frames would have
needed a second kind of session. Kernel TLS needs a module that containers may lack, and records of our own are not a
standard library. rustls reads a socket 4 KiB at a time, so the caller reads instead, as it did before, and hands over the
bytes. `Session::send` counts bytes as sent only when their ciphertext has left, which let the door keep its rule for
gateways that do not read.

## Handshakes: three wrong guesses

I guessed 0.3 ms for a handshake, and a second for the load tool's 2,000 gateways. It took **14 to 19 s**.

1. rcgen's default key was P-384, not P-256 as I had assumed. A handshake took 1.4 ms, two thirds of it on that curve.
2. With P-256 it was still 7 s. One thread of the tool began 4,000 handshakes at once, could not end them within the
   client's 2 s, hung up on 2,400 to 2,900 and began again. Now the tool connects 100 gateways at a time, on a thread for
   every 500, and waits for the standbys too. A lobby also skips a caller who has already left. That gave 0.94, 0.98
   and 1.09 s. The same pile-up can happen to anybody who puts thousands of gateways on one `Driver`.
3. AWS-LC gathers CPU jitter for its first random number. `clockwork status` took 43 to 75 ms, and a node's restart
   would pay the same. With the kernel's entropy (and P-256) it takes 7 to 18 ms.

SHA-384 was a tenth of the profile, so AES-128 with SHA-256 now comes first. The gain was within the noise. Resumption would
skip the certificates, and with them the check for revocation, so it is off.

## Frames

All reasoned about, not measured:

| Option | Why not |
| --- | --- |
| Frames over TLS streams | One lost packet would hold up every later slot, and the loss bound would mean nothing. |
| DTLS, or QUIC datagrams | rustls has no DTLS. QUIC brings congestion control, timers and handshakes to the core thread. |
| One key for the cluster | Nonces would have to survive restarts and rolled-back disks, and a node could not be revoked. |
| One long session for each pair, with keys derived in turn | A dead stream has to be noticed, and later keys are no safer than the first. |
| **A handshake for each pair of keys** | Chosen. At most 1 ms in a minute, and no state between exchanges. |

A node asks for new keys when a peer is silent, not when a datagram comes under an unknown key, which a stranger could
send. Frames are sealed below the network layer, so its duplicates and delays reach the protocol as before. With keys that
wear out after 1 KiB, 50 changes lost no datagram (`worn_frame_keys`).

## Certificates

The identity is a DNS name, not a URI, because a client in any language then checks it with no verifier of its own.
Python's `ssl` and OpenSSL's `req` and `ca` worked at the first try. Files are compared four times a second, since signals
and inotify each miss some way of deploying them. Peers are checked again by that thread and flagged: doing it in a door
would stall it for a signature check on each of its connections.

cargo-deny took 3 min 45 s of CPU to install, even unoptimised, so `cargo xtask dependencies` makes its three checks instead.

## The cost to the whole system

`testing/harness/scripts/staircase` on a quiet 32-core machine, two replicas of one shard, 4 million accounts, 6 s a run, every answer checked.
The last commit without encryption (`1c13d60`) and `7ef30ea` ran alternately, three times each. The later one also applies
commands about 15% faster, which hides perhaps 0.2 cores of the cost at 3 million a second.

| Gateways | A second | Cores of both nodes: without | With | p99 in ms: without | With |
| --- | --- | --- | --- | --- | --- |
| 100 | 1 million | 3.2, 2.9, 2.9 | 3.1, 3.3, 3.2 | 7.7, 7.8, 8.1 | 7.1, 7.9, 7.5 |
| 100 | 3 million | 4.0, 3.9, 3.7 | 4.0, 4.3, 4.2 | 19, 23, 21 | 19, 22, 18 |
| 2,000 | 1 million | 6.2, 6.8, 6.8 | 7.7, 8.6, 7.7 | 11, 13, 13 | 17, 20, 16 |
| 2,000 | 3 million | 8.3, 8.6, 8.2 | 9.7, 9.8, 9.6 | 28, 30, 29 | 34, 40, 35 |

With few gateways encryption costs about 0.3 cores and no latency that we can see. With 2,000 it costs **1 to 1.5 cores, about
17%, and 4 to 7 ms of p99**. That is more than the tenth that the figures without sockets promised. We suspect that each session's
state has left the caches by its next turn, but have not shown it. The door threads were near their limit already, which would
explain why the tail grows by more than the work.
