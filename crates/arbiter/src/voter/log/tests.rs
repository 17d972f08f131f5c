use register::Ballot;
use tempfile::TempDir;

use super::frames::BLOCK_BYTES;
use super::receipt::{HALF_BYTES, Receipt};
use super::*;
use crate::timing::RECEIPT_LIFETIME;

const CLUSTER: ClusterId = ClusterId(7);

fn open(folder: &TempDir) -> Log {
    Log::open(folder.path(), CLUSTER, VoterId(0), 1).unwrap()
}

fn promise(log: &mut Log, counter: u64) -> io::Result<()> {
    let promised = Ballot { counter, ..Ballot::default() };
    log.append(vec![ChainState { chain: Chain::Cluster, record: None, promised, accepted: None, mark: None }])
}

/// Its disk, and the last promise on it.
fn reopened(folder: &TempDir) -> (DiskId, Option<u64>) {
    let log = open(folder);
    (log.disk, log.states().next().map(|it| it.promised.counter))
}

/// A log in its second turn, with a snapshot and three more frames of one block each. Also returns that file.
fn written() -> (TempDir, DiskId, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    promise(&mut open(&folder), 1).unwrap();
    let mut log = open(&folder);
    (2..=4).for_each(|counter| promise(&mut log, counter).unwrap());
    let file = folder.path().join(FILES[log.file]);
    (folder, log.disk, file)
}

fn spoil_block(file: &Path, block: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[block * BLOCK_BYTES + 30] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[test]
fn the_last_write_outlives_many_turns_and_the_files_do_not_grow() {
    let (folder, disk, file) = written();
    let (mut log, size) = (open(&folder), fs::metadata(&file).unwrap().len());
    (5..=500).for_each(|counter| promise(&mut log, counter).unwrap());
    assert!(log.turn > 5);
    drop(log);
    assert_eq!((reopened(&folder), fs::metadata(file).unwrap().len()), ((disk, Some(500)), size));
}

#[test]
fn a_torn_write_loses_only_itself() {
    let (folder, disk, file) = written();
    spoil_block(&file, 3);
    assert_eq!(reopened(&folder), (disk, Some(3)));
    // That start began a turn in the other file, and its snapshot is torn too.
    spoil_block(&folder.path().join(FILES[0]), 0);
    assert_eq!(reopened(&folder), (disk, Some(3)));
}

#[test]
fn damage_before_the_last_write_or_a_lost_file_makes_the_disk_blank() {
    for block in [Some(0), Some(1), Some(2), None] {
        let (folder, disk, file) = written();
        block.map_or_else(|| fs::remove_file(&file).unwrap(), |block| spoil_block(&file, block));
        let (other, promised) = reopened(&folder);
        assert!(other != disk && promised.is_none(), "{block:?}");
        assert!(folder.path().join("log-0.damaged").exists());
        assert_eq!(reopened(&folder), (other, None));
    }
}

#[test]
fn a_folder_serves_one_cluster_one_voter_one_format_and_one_process() {
    let (folder, _, file) = written();
    let open_as = |cluster, voter| Log::open(folder.path(), cluster, VoterId(voter), 1);
    assert!(matches!(open_as(ClusterId(8), 0), Err(ArbiterError::OtherCluster(_, CLUSTER))));
    assert!(matches!(open_as(CLUSTER, 1), Err(ArbiterError::OtherVoter(_, VoterId(0)))));
    let first = open(&folder);
    assert!(matches!(open_as(CLUSTER, 0), Err(ArbiterError::InUse(_))));
    let _as_after_a_fork = first._lock.0.try_clone().unwrap();
    drop(first);

    let later = encode(9, &BTreeMap::from([("format", 99)]));
    fs::write(&file, &later).unwrap();
    assert!(matches!(open_as(CLUSTER, 0), Err(ArbiterError::OtherFormat(_, 99))));
    assert_eq!(fs::read(file).unwrap(), later);
}

#[test]
fn a_life_is_the_heir_of_the_last_even_after_a_write_that_failed() {
    let (folder, ..) = written();
    let mut log = open(&folder);
    let life = log.life().incarnation;
    promise(&mut log, 5).unwrap();
    log.break_disk();
    promise(&mut log, 6).unwrap_err();
    drop(log);
    assert_eq!(open(&folder).forebears().last(), Some(&life));
}

#[test]
fn a_log_that_has_lost_a_synced_write_makes_no_heir() {
    let (folder, _, file) = written();
    spoil_block(&file, 3);
    assert_eq!(open(&folder).forebears(), []);
}

#[test]
fn copies_that_are_put_back_make_no_heir_even_with_a_copy_of_the_receipt() {
    for copied in [2, 3, 4] {
        let (folder, ..) = written();
        let mut log = open(&folder);
        let [first, second] = FILES.map(|name| folder.path().join(name));
        let paths = [first, second, log.receipts.text_path.clone(), log.receipts.stamp_path.clone()];
        let copies = paths.map(|path| (fs::read(&path).unwrap(), path));
        promise(&mut log, 5).unwrap();
        drop(log);
        copies[..copied].iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        assert_eq!(open(&folder).forebears(), []);
    }
}

#[test]
fn a_stamp_that_was_kept_by_a_link_makes_no_heir() {
    let (folder, ..) = written();
    let mut log = open(&folder);
    let (stamp, link) = (log.receipts.stamp_path.clone(), log.receipts.stamp_path.with_extension("link"));
    fs::hard_link(&stamp, &link).unwrap();
    let paths = [folder.path().join(FILES[0]), folder.path().join(FILES[1]), log.receipts.text_path.clone()];
    let copies = paths.map(|path| (fs::read(&path).unwrap(), path));
    promise(&mut log, 5).unwrap();
    drop(log);
    copies.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::rename(link, stamp).unwrap();
    assert_eq!(open(&folder).forebears(), []);
}

#[test]
fn a_copy_of_a_running_voters_folder_makes_no_heir() {
    let ((folder, ..), copy) = (written(), tempfile::tempdir().unwrap());
    let _running = open(&folder);
    FILES.iter().for_each(|name| _ = fs::copy(folder.path().join(name), copy.path().join(name)).unwrap());
    assert_eq!(open(&copy).forebears(), []);
}

#[test]
fn a_receipt_that_is_old_or_from_another_boot_makes_no_heir() {
    let is_heir = |change: fn(&mut Receipt)| {
        let (folder, ..) = written();
        let path = open(&folder).receipts.text_path;
        let mut receipt = decode_half::<Receipt>(&fs::read(&path).unwrap()[HALF_BYTES..]).unwrap();
        change(&mut receipt);
        fs::write(path, encode_half(&receipt).unwrap()).unwrap();
        !open(&folder).forebears().is_empty()
    };
    assert!(is_heir(|_| {}));
    assert!(!is_heir(|it| it.boot.clear()));
    assert!(!is_heir(|it| it.made_at.0 -= RECEIPT_LIFETIME.as_nanos() as u64));
}

impl Log {
    /// Every later write fails, as on a disk that has broken.
    pub(crate) fn break_disk(&mut self) {
        self.files = [(); 2].map(|()| File::open("/dev/null").unwrap());
    }
}
