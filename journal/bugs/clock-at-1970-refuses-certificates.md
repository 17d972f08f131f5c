# One clock at 1970 kept the cluster from starting

Severity: stall. Status: fixed.

**How it showed.** After a power cut, the arbiter's machine or a replica's started at 1970 and refused every certificate.

**Cause.** A certificate's start and end were both checked by the local clock.

**Fix.** The start is no longer checked. A clock that is before the start of the process's own certificate, or over 20 years past its end, is
replaced by that start (`tls/src/clock.rs`). Nothing changes for expiry where the clock is right, nor for revocation anywhere.

**Test.** The tests of `tls/src/verifier.rs`.

**Cost.** A certificate that an authority has dated in the future works at once. A machine with such a wrong clock takes a certificate that has expired
since its own began.

**What remains.** A clock that is past the end of the certificates by less than 20 years still refuses them all. It cannot be told from a right
clock in a cluster that nobody has renewed, and guessing would let expired keys in.
