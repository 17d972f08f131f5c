# A revoked node could write any shard's configuration

Severity: security. Status: fixed.

**How it showed.** With the files of a revoked node, an older configuration of another shard was put into etcd, and that shard forked. With spares, the built-in arbiter too let a node swap any shard of its pool.

**Cause.** All nodes and operators shared one client certificate, and etcd knows no roles.

**Fix.** A guard has each member's port (`etcd/guard/`). Callers show it their own certificates, which it checks for every request, and it passes on only transactions that stay within a shard in which the
caller has a part (`part.rs`). The built-in arbiter applies the same test.

**What was rejected.** etcd's `--client-crl-file` is checked only at a handshake, and knows no shards. Its users and roles do not work with certificates through the JSON gateway.

**Test.** `a_node_changes_only_its_own_shard_and_nothing_once_it_is_revoked`, and those in `part.rs` and `transaction.rs`.

**Cost.** One more process for each member, and one more hop on loopback for each call. An etcd that somebody else runs has no guard, so who may write to it is its operator's to decide. A spare has a part
in every shard that it stands by for.
