//! The archive while ledger time is not the wall clocks'.

use serde_json::{Value, json};
use types::feed::BlockHeader;
use types::{Epoch, Point};

use super::*;

const HOUR: Duration = Duration::from_secs(3_600);

impl Rig {
    /// Commits a slot of each shard, in which the wall clocks and the IDs are so far `ahead`. Returns the first one's time.
    fn add_ahead(&mut self, ahead: Duration, newest_id_millis: u64) -> UnixTime {
        let mut steps = SHARDS.map(|shard| self.step(shard, 20));
        for Step { changes, tracks: [_, track], clock_gaps, .. } in &mut steps {
            let (time, wall, point) = (track.time, track.time + ahead, Point::default());
            let newest_id_millis = Some(newest_id_millis);
            let head = BlockHeader {
                after: point,
                point,
                epoch: Epoch(1),
                time,
                wall,
                newest_id_millis,
                branch_first: point,
            };
            track.clock_gap = clock_gaps.note(&head, track.clock_gap);
            changes.iter_mut().for_each(|change| change.wall = wall);
            self.expected.extend(changes.clone());
        }
        let first = steps.iter().map(|step| step.tracks[1].time).min().unwrap();
        self.work().add(stage(&self.work(), steps)).unwrap();
        self.slots = [self.slots[0].max(self.slots[1]); 2];
        first
    }

    fn published_coverage(&self) -> Value {
        self.work().publish_all().unwrap();
        self.told_to_queries()
    }
}

fn finalized() -> Rig {
    let rig = Rig::new(1_000, 60_000);
    rig.edit(|manifest| _ = manifest.take_up_wall());
    rig
}

#[test]
fn a_finalized_archive_keeps_each_card_and_the_longest_name() {
    let (mut rig, name) = (finalized(), "é".repeat(Annotations::MAX_MERCHANT_NAME_BYTES / 2));
    let mut steps = SHARDS.map(|shard| rig.step(shard, 600));
    for (index, change) in steps.iter_mut().flat_map(|step| &mut step.changes).enumerate() {
        let card = [None, Some(0), Some(u128::MAX - index as u128)][index % 3].map(types::CardId);
        let merchant_name = ["", &name][index % 2];
        change.annotations =
            EncodedAnnotations::new(&Annotations { card, merchant_name, ..change.annotations() });
        rig.expected.push(change.clone());
    }
    rig.work().add(stage(&rig.work(), steps)).unwrap();
    rig.check_closed();
}

#[test]
fn no_day_closes_while_a_gap_is_open_and_records_keep_their_wall_time() {
    let mut rig = finalized();
    rig.add_ahead(Duration::ZERO, 0);
    let opened = rig.add_ahead(HOUR, 0).0 / 1_000;
    rig.slots = rig.slots.map(|slot| slot + 20_000);
    rig.add_ahead(HOUR, 0);
    assert_eq!(rig.published_coverage()["complete_before_micros"], json!(opened));
    let beside = |rig: &Rig| {
        let later = UnixTime(opened * 1_000) + HOUR;
        rig.archive().read(|view| Ok(view.earliest_beside(later).0 / 1_000)).unwrap()
    };
    assert_eq!(beside(&rig), opened);
    rig.slots = rig.slots.map(|slot| slot + HOUR.as_millis() as u64);
    rig.add_ahead(Duration::ZERO, 0);
    let end = rig.add_ahead(Duration::ZERO, 0).0 / 1_000;
    let told = rig.published_coverage();
    assert_eq!(
        (&told["complete_before_micros"], &told["clock_gaps"][0]["first_micros"]),
        (&json!(end), &json!(opened))
    );
    assert_eq!(told["clock_gaps"][0]["jump_micros"].as_u64().unwrap() / 1_000_000, HOUR.as_secs());
    assert_eq!(beside(&rig), opened);
    rig.check_closed();
}

#[test]
fn its_silence_means_nothing_for_an_id_that_may_have_been_decided_long_before_its_time_and_has_expired() {
    let (mut rig, newest) = (finalized(), FIRST_SLOT + HOUR.as_millis() as u64);
    rig.add_ahead(HOUR, newest);
    // Release 0.5 does not note which early IDs it lets expire.
    let horizon = rig.add_ahead(Duration::ZERO, newest);
    rig.edit(|manifest| manifest.horizon = horizon);
    let coverage = rig.archive().read(|view| view.coverage()).unwrap();
    assert_eq!(
        [newest, newest + 1].map(|it| coverage.begins_too_late_for(RequestId::new(it, 0))),
        [true, false]
    );
    assert_eq!(rig.published_coverage()["newest_missed_id_millis"], json!(newest));
}

#[test]
fn an_expiry_casts_doubt_only_on_the_early_ids_that_it_has_taken() {
    let (mut rig, day) = (finalized(), 24 * HOUR.as_millis() as u64);
    let leaps = [200, 30].map(|days| FIRST_SLOT + days * day);
    for leap in leaps {
        let mut step = rig.step(SHARDS[0], 20);
        step.changes.iter_mut().for_each(|change| change.id = RequestId::new(leap, change.id.0 as u64 as _));
        rig.work().add(stage(&rig.work(), [step])).unwrap();
        rig.add_ahead(Duration::ZERO, leaps[0]);
        rig.slots = rig.slots.map(|slot| slot + day);
        let horizon = rig.add_ahead(Duration::ZERO, leaps[0]);
        expire(rig.place(), horizon, rig.limits).unwrap();
    }
    let (coverage, now) = (rig.archive().read(|view| view.coverage()).unwrap(), rig.slots[0]);
    let is_in_doubt = |millis| coverage.begins_too_late_for(RequestId::new(millis, 0));
    assert_eq!([now, leaps[0], leaps[1]].map(is_in_doubt), [true; 3]);
    assert_eq!([now + day, leaps[1] + 1, leaps[0] - 1].map(is_in_doubt), [false; 3]);
    assert_eq!(rig.published_coverage()["missed_id_millis"][2], json!([leaps[0], leaps[0]]));
}

#[test]
fn no_file_has_the_new_column_until_the_cluster_is_finalized() {
    let has_column =
        |rig: Rig| rig.work().encode([&crate::table::blank()]).windows(4).any(|name| name == b"wall");
    assert_eq!([Rig::new(1_000, 60_000), finalized()].map(has_column), [false, true]);
}

#[test]
fn no_day_closes_while_only_the_shard_with_the_later_slot_is_behind() {
    let mut rig = finalized();
    rig.add_ahead(Duration::ZERO, 0);
    let (opened, behind) = (rig.add_ahead(HOUR, 0), rig.writer.head().tracks[1]);
    rig.edit(|manifest| {
        let closed = Track { time: behind.time + 2 * HOUR, clock_gap: None, ..behind };
        manifest.tracks = vec![closed, Track { slot: behind.slot.next(), ..behind }];
    });
    assert_eq!(rig.archive().read(|view| view.coverage()).unwrap().through.time, behind.time);
    assert!(
        (opened.0..=behind.time.0)
            .contains(&(rig.published_coverage()["complete_before_micros"].as_u64().unwrap() * 1_000))
    );
}
