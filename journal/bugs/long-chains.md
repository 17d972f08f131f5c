# A made-up chain closed a port, and kept a revoked key paying

Severity: security. Status: fixed.

**How it showed.** A stranger's handshake of 15 KB took 7 s of a port's only handshake thread. A gateway that had padded its chain in the
same way still paid 45 s after its revocation, and no other revocation was read meanwhile.

**Cause.** The library tries up to 200,000 paths through the certificates that a peer sends. Open sessions were checked again once for each
distinct chain, which the peer chooses, by the thread that also reads the files. A handshake was judged by the files as they were when it began.

**Fix.** Both ends of every link, that to etcd too, refuse more than three intermediates unseen. Sessions are checked again once for each
certificate. Those that seem revoked or expired come first, and the files are read again after every 64 others. A handshake that outlasts a change
of the files is checked against the new ones. A session ends if 24 KiB come without any data.

**Test.** `tls/tests/tls/hostile.rs`.

**Cost.** An authority of your own can have at most three intermediates in a holder's file, where six were possible.
