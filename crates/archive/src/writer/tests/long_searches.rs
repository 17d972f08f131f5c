//! An archive without patience reads one batch of runs in each try, as a large one does in the edge's 3 s.

use types::RowId;

use super::*;
use crate::NoRow;

const TRIES: u64 = 40;

struct Large {
    rig: Rig,
    branch: Branch,
    hurried: Archive,
}

impl Large {
    /// It has 300 runs, an hour apart, of which the oldest has the change that `first` makes.
    fn new(first: impl FnOnce(Change) -> Change) -> Self {
        let rig = Rig::new(1, 60_000);
        let branch = Branch { first: Point { slot: Slot(1), digest: Digest(1) }, through: Slot(0) };
        let mut large = Self { hurried: Archive::at(rig.place()).with_patience(Duration::ZERO), rig, branch };
        large.add(0, first);
        (1..300).for_each(|hour| large.add(hour, |it| it));
        large
    }

    fn add(&mut self, hour: u64, make: impl FnOnce(Change) -> Change) {
        let slot = FIRST_SLOT + hour * DAY_MILLIS / 24;
        let progress = Progress { slot: Slot(slot), time: UnixTime(slot * 1_000_000) };
        let change = make(Change { account: AccountId(1), ..self.rig.change(progress, 0) });
        self.branch.through = progress.slot;
        let (writer, batcher) = self.rig.writer.as_mut().unwrap();
        let batches = batcher.add(&[change], progress);
        batches.into_iter().chain([batcher.flush()]).for_each(|batch| writer.write(batch).unwrap());
        self.commit();
    }

    fn commit(&mut self) {
        self.rig.writer().manifest.lineages = vec![Lineage::from_iter([self.branch]); 2];
        self.rig.writer().commit().unwrap();
    }

    /// Each try has a new time.
    fn finds_namesake(&self, name: u128, first_day: u64) -> bool {
        let word = until_done(|tried| search(&self.hurried, self.branch, first_day + tried, name));
        word.is_ambiguous
    }

    fn check_sale(&self) -> Result<Result<NoRow, Outcome>> {
        let (id, account) = (RequestId::new(FIRST_SLOT + 30 * DAY_MILLIS, 9), AccountId(1));
        let sale = Request { kind: Kind::AUTHORIZE, id, account, amount: 1_000, payload: &[] };
        let (annotations, mut buffer) =
            (Annotations { is_repeat: true, ..Annotations::default() }, Vec::new());
        self.hurried.check_completion(
            &sale.annotate(&annotations, &mut buffer),
            None,
            &lineage_with(self.branch),
        )
    }
}

fn until_done<T>(try_once: impl Fn(u64) -> Result<T>) -> T {
    let done = (0..TRIES).map(try_once).find(|it| !matches!(it, Err(ArchiveError::TooSlow)));
    done.expect("it is refused every time").unwrap()
}

fn named(name: u128) -> impl FnOnce(Change) -> Change {
    move |change| Change { id: RequestId::new(change.id.millis() / 1_000 * 1_000, name), ..change }
}

/// The row of a sale that never came.
fn row(change: Change) -> Change {
    let (id, hold) = (RowId::new(0, 0, 0).at(change.id.millis()), Some(RequestId::new(FIRST_SLOT, 8)));
    Change { id, hold, kind: Kind::POST, outcome: Outcome::OK, posted_change: -1_000, ..change }
}

#[test]
fn the_search_for_a_repeats_original_ends_after_some_tries_and_misses_nothing_that_came_between_them() {
    let mut large = Large::new(named(1_007));
    assert_eq!([large.finds_namesake(1_007, 30), large.finds_namesake(1_008, 30)], [true, false]);
    large.add(300, named(1_008));
    let patient = Archive::at(large.rig.place());
    assert!(search(&patient, large.branch, 30, 1_008).unwrap().is_ambiguous);
    large.hurried = large.hurried.with_patience(Duration::MAX);
    assert!(large.finds_namesake(1_008, 30));
}

#[test]
fn the_search_for_a_sales_row_ends_after_some_tries_and_finds_the_oldest() {
    let large = Large::new(row);
    assert!(matches!(large.check_sale(), Err(ArchiveError::TooSlow)));
    assert_eq!(until_done(|_| large.check_sale()), Err(Outcome::POSTED_OTHERWISE));
}

#[test]
fn a_page_that_is_slow_ends_early_and_the_search_goes_on_from_there() {
    let mut large = Large::new(row);
    large.hurried.time_for_a_page = Duration::ZERO;
    let query = crate::Query::new(None, None, None, Some(1_000)).unwrap();
    let page = large.hurried.transactions(AccountId(1), &query).unwrap();
    assert!(page.changes.len() <= crate::lookup::THREADS && page.next.is_some());
    assert_eq!(until_done(|_| large.check_sale()), Err(Outcome::POSTED_OTHERWISE));
}

#[test]
fn a_search_whose_deadline_has_passed_fails_and_takes_nothing_for_read() {
    let mut large = Large::new(row);
    let grace = std::mem::take(&mut large.hurried.grace);
    for _ in 0..TRIES {
        assert!(matches!(large.check_sale(), Err(ArchiveError::TooSlow)));
        assert!(matches!(search(&large.hurried, large.branch, 30, 1_007), Err(ArchiveError::TooSlow)));
    }
    large.hurried.grace = grace;
    assert_eq!(until_done(|_| large.check_sale()), Err(Outcome::POSTED_OTHERWISE));
}

#[test]
fn a_row_that_comes_between_two_tries_is_found_unless_the_shard_has_lost_it_since() {
    let mut large = Large::new(|it| it);
    assert!(until_done(|_| large.check_sale()).is_ok());
    large.add(300, row);
    assert_eq!(until_done(|_| large.check_sale()), Err(Outcome::POSTED_OTHERWISE));
    large.branch.first.digest = Digest(2);
    large.commit();
    assert!(matches!(large.check_sale(), Err(ArchiveError::TooSlow)), "it must begin again");
}

/// See journal/bugs/iso-first-tries-on-a-large-archive.md.
#[test]
#[should_panic = "it is refused"]
fn the_first_try_of_a_sale_needs_no_long_search() {
    assert!(Large::new(|it| it).check_sale().is_ok(), "it is refused");
}
