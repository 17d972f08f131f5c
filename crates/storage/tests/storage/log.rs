//! The log on a healthy disk.

use std::sync::Arc;

use storage::inspect::{self, Event, Standing, Verify};
use storage::{Done, Job};
use types::{Decided, Digest, Entry, Epoch, Point, Slot};

use crate::rig::{LOG_BYTES, Rig, configuration, entry_after, intact, recover, recovery, snapshot};

#[test]
fn recovery_applies_what_is_marked_committed_and_returns_the_rest() {
    let (disk, mut rig) = Rig::new();
    let first = rig.write(3);
    let second = rig.append(1, 3);
    rig.state.log.append_configuration(&configuration(2));
    rig.sync().unwrap();
    rig.state.log.note_committed(second.point.slot);
    assert!(rig.state.log.poll_batch().is_none(), "a mark alone causes no write");

    let found = intact(recover(&disk));
    assert_eq!(found.ledger.state_digest(), rig.state.ledger.state_digest());
    assert_eq!((found.ledger.applied(), found.log.synced()), (first.point, second.point));
    assert_eq!(found.tail, [second]);
    assert_eq!((found.configuration, found.born_in), (configuration(2), Epoch(1)));
}

#[test]
fn a_mark_does_not_cover_entries_appended_after_it() {
    let (disk, mut rig) = Rig::new();
    rig.state.log.note_committed(Slot(100));
    let entry = rig.append(1, 1);
    rig.sync().unwrap();
    assert_eq!(intact(recover(&disk)).tail, [entry]);
}

#[test]
fn a_trim_voids_entries_that_are_synced_in_flight_or_pending() {
    let (disk, mut rig) = Rig::new();
    let kept = rig.append(1, 1);
    rig.append(1, 1);
    rig.sync().unwrap();
    rig.append(1, 1);
    let in_flight = rig.state.log.poll_batch().unwrap();
    rig.append(1, 1);

    rig.trim(kept.point);
    let replacement = rig.append(2, 1);
    let Done::Synced(synced) = rig.store.run(Job::Append(in_flight)).unwrap() else { unreachable!() };
    rig.state.log.handle_synced(synced);
    assert_eq!(rig.state.log.synced(), kept.point);
    assert_eq!(rig.read(Slot(0), usize::MAX).unwrap(), std::slice::from_ref(&kept));

    rig.sync().unwrap();
    let live = [kept, replacement];
    assert_eq!(rig.read(Slot(0), usize::MAX).unwrap(), live);
    assert_eq!(intact(recover(&disk)).tail, live);
}

fn pledge_for(entry: &Entry) -> Decided {
    Decided { slot: entry.point.slot, digest: Digest(entry.epoch.0) }
}

#[test]
fn a_pledge_counts_once_its_batch_is_synced_and_until_its_entry_is_trimmed() {
    let (disk, mut rig) = Rig::new();
    let on_disk = || intact(recover(&disk)).log.pledges_after(Slot(0)).collect::<Vec<_>>();
    let (kept, voided) = (rig.append(1, 1), rig.append(1, 1));
    rig.state.log.append_pledges([pledge_for(&kept)]);
    rig.sync().unwrap();
    rig.state.log.append_pledges([pledge_for(&voided)]);
    assert!(rig.state.log.poll_batch().is_none(), "a pledge alone causes no ordinary write");
    let in_flight = rig.state.log.poll_pledges().unwrap();
    assert_eq!((rig.state.log.pledged(), on_disk()), (kept.point.slot, vec![pledge_for(&kept)]));

    rig.trim(kept.point);
    let replacement = rig.append(2, 1);
    let Done::Synced(synced) = rig.store.run(Job::Append(in_flight)).unwrap() else { unreachable!() };
    rig.state.log.handle_synced(synced);
    assert_eq!(on_disk(), [&kept, &voided].map(pledge_for));
    assert_eq!(rig.state.log.pledged(), kept.point.slot, "the new entry has the voided one's slot");

    rig.state.log.append_pledges([pledge_for(&replacement)]);
    rig.sync().unwrap();
    assert_eq!(rig.state.log.pledged(), replacement.point.slot);
    assert_eq!(on_disk(), [&kept, &replacement].map(pledge_for));
}

#[test]
fn replay_may_start_among_entries_that_are_voided_later() {
    let (disk, mut rig) = Rig::new();
    (0..3).for_each(|_| drop(rig.append(1, 1)));
    rig.sync().unwrap();
    rig.trim(Point::default());
    let checkpointed = rig.append(2, 1);
    let after = rig.append(2, 1);
    rig.commit(checkpointed.point.slot);
    rig.sync().unwrap();

    let (checkpoint, parts) = snapshot(&mut rig.state.ledger, &rig.state.checkpoint);
    parts.into_iter().for_each(|part| drop(rig.store.run(Job::WritePart(part)).unwrap()));
    let replay_from = rig.state.replay_from;
    rig.store
        .run(Job::Publish {
            checkpoint,
            replay_from,
            configuration: configuration(2),
            born_in: Epoch(1),
            on_every_replica: None,
        })
        .unwrap();
    assert_eq!(intact(recover(&disk)).tail, [after]);
}

#[test]
fn replay_may_start_beyond_the_last_batch_that_reached_the_disk() {
    let (disk, mut rig) = Rig::new();
    let lost = rig.append(1, 5);
    drop(rig.state.log.poll_batch());
    rig.commit(lost.point.slot);
    rig.checkpoint().unwrap();

    let mut rig = Rig::restart(disk.clone());
    assert_eq!(rig.state.log.end(), lost.point);
    let next = rig.write(1);
    assert_eq!(intact(recover(&disk)).ledger.applied(), next.point);
}

#[test]
fn the_ring_goes_round_for_ever_in_bounded_space() {
    let (disk, mut rig) = Rig::new();
    for round in 0..40 {
        let last = (0..3).map(|_| rig.write(50 + round * 3)).last().unwrap();
        rig = Rig::restart(disk.clone());
        assert_eq!(rig.state.ledger.applied(), last.point);
        assert!(rig.scrub_log());
        rig.checkpoint().unwrap();
        assert!(disk.bytes_used() < 2 * LOG_BYTES + 3 * rig.state.checkpoint.bytes());
    }
}

#[test]
fn a_log_too_full_for_entries_still_takes_a_seal_and_then_waits_for_space() {
    let (disk, mut rig) = Rig::new();
    while rig.state.log.has_space_for(100) {
        rig.write(1);
    }
    let mut seals = 0;
    while rig.state.log.fullness() < 1.0 {
        seals += 1;
        rig.state.log.append_seal(Epoch(seals));
        rig.sync().unwrap();
    }
    assert!(seals >= 3);
    rig.state.log.append_configuration(&configuration(9));
    assert!(rig.state.log.poll_batch().is_none());
    assert_eq!(intact(recover(&disk)).log.end(), rig.state.log.end());

    rig.checkpoint().unwrap();
    rig.sync().unwrap();
    assert_eq!(intact(recover(&disk)).configuration, configuration(9));
}

#[test]
fn reads_in_a_row_end_where_the_log_said_that_they_would() {
    let (_, mut rig) = Rig::new();
    let last = [1, 9, 2, 2, 30, 1, 200, 1, 1].map(|commands| rig.write(commands))[8].point.slot;
    for max_bytes in [1, 5_000, 9_000, 13_000] {
        let ends: Vec<Slot> = rig.state.log.ends_of_reads(Slot(0), max_bytes).collect();
        assert_eq!(ends.is_empty(), max_bytes == 1, "a batch that is too large for a read ends the row");
        for (after, &end) in std::iter::once(Slot(0)).chain(ends.clone()).zip(&ends) {
            assert_eq!(rig.read(after, max_bytes).unwrap().last().unwrap().point.slot, end);
            assert!(end < last, "the next append may lengthen the last read");
        }
    }
}

#[test]
fn a_read_that_the_ring_has_overtaken_returns_nothing() {
    let (_, mut rig) = Rig::new();
    rig.write(1);
    let read = rig.state.log.plan_read(Slot(0), 1).unwrap();
    let scrub = rig.state.log.plan_scrub(1).unwrap();
    for _ in 0..16 {
        rig.checkpoint().unwrap();
        rig.write(1);
    }
    assert_eq!(rig.state.log.position_after(Slot(0)), None);
    let done = rig.store.run(Job::ReadLog { reader: 3, read }).unwrap();
    assert!(matches!(done, Done::LogRead { reader: 3, entries: None }));
    assert!(matches!(rig.store.run(Job::ScrubLog(scrub)).unwrap(), Done::LogScrubbed { intact: true }));
}

#[test]
fn a_fresh_log_holds_nothing_of_the_one_before() {
    let (disk, mut rig) = Rig::new();
    rig.write(1);
    rig.store.run(Job::Clear { keep: Vec::new() }).unwrap();
    let job = Job::Install { checkpoint: Arc::clone(&rig.state.checkpoint), configuration: configuration(1) };
    assert_eq!(intact(recovery(rig.store.run(job).unwrap())).log.end(), Point::default());
    assert_eq!(intact(recover(&disk)).log.end(), Point::default());
}

#[test]
fn inspection_lists_live_entries_and_events_and_changes_nothing() {
    let (disk, mut rig) = Rig::new();
    let checkpointed = rig.write(9);
    rig.checkpoint().unwrap();
    let committed = rig.write(1);
    rig.append(1, 1);
    rig.state.log.append_seal(Epoch(1));
    rig.sync().unwrap();
    rig.trim(committed.point);
    rig.state.log.append_configuration(&configuration(2));
    rig.append(2, 1);
    rig.sync().unwrap();

    disk.fail_after(Some(0));
    let mut seen = Vec::new();
    let report =
        inspect::disk(disk, Verify::Everything, |entry, standing| seen.push((entry.clone(), standing)))
            .unwrap();
    let unconfirmed = entry_after(committed.point, 2, 1);
    let events =
        [Event::Seal(Epoch(1)), Event::Trim(committed.point), Event::Configuration(configuration(2))];
    assert_eq!(report.log.events, events);
    assert_eq!((report.log.committed, report.log.end), (committed.point, unconfirmed.point));
    assert_eq!(seen, [(committed, Standing::Committed), (unconfirmed, Standing::Unconfirmed)]);
    let checkpoint = report.checkpoint.unwrap();
    assert_eq!((checkpoint.applied, checkpoint.verified), (checkpointed.point, Some(true)));
    assert!(report.damage.is_empty());
}
