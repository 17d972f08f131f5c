//! Pages of the idempotency table whose files rest on the log.

use storage::inspect::{self, Verify};
use storage::{Done, Job, MemoryDisk, PartId, Recovery, StoreError};

use crate::crashes::{restart, stop_at_every_step};
use crate::rig::{Rig, recover};

fn checkpoint_resting(rig: &mut Rig) -> Result<(), StoreError> {
    rig.checkpoint_with(|state, part| match state.ledger.span_of(part.key) {
        Some(page) => Job::WritePage { read: state.log.plan_read_of(page.slots).unwrap(), part },
        None => Job::WritePart(part),
    })
}

/// A log in which one slot has had two entries, of which the first was trimmed.
fn logged() -> (MemoryDisk, Rig) {
    let (disk, mut rig) = Rig::new();
    let kept = rig.write(100).point;
    rig.append(1, 3);
    rig.sync().unwrap();
    rig.trim(kept);
    rig.write(100);
    (disk, rig)
}

/// The same behind a checkpoint and a restart, with its one page.
fn resting() -> (MemoryDisk, Rig, PartId) {
    let (disk, mut rig) = logged();
    checkpoint_resting(&mut rig).unwrap();
    disk.crash();
    let restarted = Rig::restart(disk.clone());
    assert_eq!(restarted.state.ledger.state_digest(), rig.state.ledger.state_digest());
    let [(_, id)] = restarted.state.resting[..] else { panic!("one page rests on the log") };
    (disk, restarted, id)
}

fn read(rig: &Rig, id: PartId) -> Option<PartId> {
    let Ok(Done::PartRead { bytes, .. }) = rig.store.run(Job::ReadPart { reader: 0, id }) else { panic!() };
    bytes.map(|bytes| PartId::of(&bytes))
}

fn damage(disk: &MemoryDisk) -> Vec<String> {
    inspect::disk(disk.clone(), Verify::Everything, |_, _| {}).unwrap().damage
}

#[test]
fn a_resting_page_is_short_on_the_disk_and_whole_to_every_reader() {
    let (disk, rig, id) = resting();
    assert!(disk.bytes_used_by(&format!("parts/{id}")) < id.bytes());
    assert_eq!(read(&rig, id), Some(id));
    assert_eq!(damage(&disk), [""; 0]);
}

#[test]
fn the_ring_stops_short_of_a_resting_page_until_that_is_whole() {
    let (disk, mut rig, id) = resting();
    let fill =
        |rig: &mut Rig| std::iter::from_fn(|| rig.state.log.has_space_for(100).then(|| rig.write(1))).count();
    assert!(fill(&mut rig) > 0);
    assert!(matches!(rig.store.run(Job::MakeWhole(id)), Ok(Done::MadeWhole { intact: true, .. })));
    disk.crash();
    let mut rig = Rig::restart(disk);
    assert!(rig.state.resting.is_empty() && fill(&mut rig) > 0);
    assert_eq!(read(&rig, id), Some(id));
}

#[test]
fn corruption_under_a_resting_page_or_in_its_file_is_found() {
    for is_in_log in [true, false] {
        let (disk, rig, id) = resting();
        disk.corrupt(&if is_in_log { "log".into() } else { format!("parts/{id}") }, 200..201, |byte| !byte);
        assert_eq!(read(&rig, id), None);
        assert!(matches!(rig.store.run(Job::MakeWhole(id)), Ok(Done::MadeWhole { intact: false, .. })));
        assert_eq!(damage(&disk).len(), 1);
        assert!(matches!(recover(&disk), Recovery::Damaged { .. }));
    }
}

#[test]
fn no_power_cut_loses_a_page_as_it_comes_to_rest_or_is_made_whole() {
    let (disk, rig) = logged();
    let end = Some(rig.state.log.end());
    let (stopped, finished) = stop_at_every_step(&disk, |disk| {
        let mut rig = restart(disk)?;
        checkpoint_resting(&mut rig)?;
        rig.store.run(Job::MakeWhole(*rig.state.checkpoint.parts.last().unwrap())).map(drop)
    });
    assert_eq!((stopped, finished), ([end].into(), [end].into()));
}
