# Idle strangers closed the port of a member of etcd

Severity: security. Status: fixed.

**How it showed.** Under `ulimit -n 1024`, about 520 connections that each sent half a hello put the member out of reach for as long as they stayed open.

**Cause.** The guard kept up to 1,024 unproven connections whatever its limit, and each takes three descriptors.

**Fix.** It keeps one for every 16 descriptors. The soft limit is raised for etcd too, which has the other end of each.

**Test.** `strangers_keep_only_a_part_of_a_low_limit_on_descriptors`, and `security/strangers_use_up_the_guards_descriptors.py`.

**Cost.** Under a low limit, a flood pushes out handshakes and `etcdctl` sooner.
