# Silence or emptiness was taken for an answer

**Cause.** A process that did not reply counted as stopped or as content. An empty folder counted as a disk that had nothing, and a missing file as an empty one. But the process may be out of reach, and the disk may only be unmounted. A check over no replies also passes.

**What holds now.** Only evidence decides, as Rule 1 says of slots. A cold start waits for the folder that each member had, time ends no copy (Rules 10 and 18), and a command names whoever did not answer.

## The bugs

- [A `revoked.pem` that was cut off between two lists looked whole](../bugs/cut-off-revocation-list-looks-whole.md)
- [A cold start did not wait for a standby that was still reading its disk](../bugs/cold-start-outruns-a-slow-disk.md)
- [A lone survivor with an old disk undid payments](../bugs/lone-survivor-with-an-old-disk.md)
- [A long pause and one lost disk lost acknowledged payments](../bugs/time-ends-a-copy.md)
- [A member that was being cut off said that no spare had room](../bugs/cut-off-member-says-that-no-spare-has-room.md)
- [A node on an empty folder let its shard go on from an older disk](../bugs/empty-folder-lets-a-cold-start-go-on.md)
- [A restarted witness made a replica say that no spare had room](../bugs/restarted-witness-passes-for-a-member.md)
- [A restored cluster began a second archive in an empty mount point](../bugs/restored-cluster-begins-a-second-archive.md)
- [A revocation list that a failed copy had emptied let every revoked holder in again](../bugs/emptied-list-readmits-revoked-holders.md)
- [A split overlooked a router that was down](../bugs/split-overlooks-a-router-that-is-down.md)
- [After a replacement, a cold start did not wait for the only standby](../bugs/cold-start-overlooks-a-replaced-node.md)
- [An accepted loss forked a replica that was only out of reach](../bugs/accepted-loss-forks.md)
- [An archiver or a backup went on in another folder than it had begun in](../bugs/writer-goes-on-in-another-folder.md)
- [An archiver without its disk began a second archive, and the nodes dropped what the first lacked](../bugs/empty-mount-point-begins-a-second-archive.md)
- [An edge without a card key took silence to mean that the ledger had none](../bugs/keyless-edge-takes-silence-for-no-key.md)
- [An old disk beside an empty one was believed](../bugs/old-disk-beside-an-empty-one.md)
- [Five losses beyond f that no process can see](../bugs/losses-that-no-process-can-see.md)
- [Giving up one folder released a healthy replica's copy too](../bugs/loss-of-a-folder-drops-an-unheard-member.md)
- [Taking out a loss struck a missing file from the archive](../bugs/archive-forgets-a-missing-file.md)
- [The doctor advised on links that it had not measured](../bugs/doctor-advises-on-unmeasured-links.md)
- [The follower forgets an archive that is away](../bugs/follower-forgets-an-archive-that-is-away.md)
- [`accept-loss` did not name a stopped spare that had the missing log](../bugs/accept-loss-hides-a-silent-holder.md)
- [`archive expire` failed for good once a published file had been taken away](../bugs/expire-fails-without-a-published-file.md)
- [`drain` believed a replica that was cut off itself](../bugs/drain-believes-a-cut-off-replica.md)
- [`drain` said "Drained" of a router that it had not reached](../bugs/drain-says-drained-of-a-router-that-serves.md)
- [`drain` said "Drained" when it had reached no replica](../bugs/drain-believes-that-nobody-hears.md)
- [`move` took a retired replica's disk away without a word](../bugs/move-is-silent-about-a-retired-disk.md)
- [`recover accept-time` reported success while a shard was down](../bugs/accept-time-overlooks-a-shard.md)
- [`status` said that no archiver ran while two did, and two alerts overlooked the archive](../bugs/untrue-words-about-the-archive.md)
