# With many shards, a lossy site is left late

Severity: stall. Status: open. Date: 2027-01-10.

**Who found it.** An independent test of a cluster in three sites, on real processes.

**How it showed.** Nine shards shared one spare, and one site lost a packet in twenty. They left it after 7 to 8 s, where about 2 s are promised. Release 0.4 took 2.2 s.

**Cause.** A path counts as good after four periods of 200 datagrams (`membership/path_health.rs`), and a site is called sick only beside a good path. A spare with many shards sends in every eighth slot, so those periods take 6.4 s.

**Proposed fix, untried.** Judge a path by time, or let a standby send in every slot while its path is being judged.

**Tests.** `network/lossy_site_is_left_late_with_many_shards.py` is expected to fail.
