//! The search for the row of a completion.

use types::{Instruction, RowId};

use super::*;
use crate::NoRow;

const ACCOUNT: AccountId = AccountId(1);
const NUMBER: &str = "700512345678";

/// The ID of an ISO 8583 message.
fn message(second: u64, name: u128) -> RequestId {
    RequestId::new(FIRST_SLOT + second * 1_000, name)
}

struct Card {
    rig: Rig,
    branch: Branch,
    rows: u32,
}

impl Card {
    fn new() -> Self {
        let branch = Branch { first: Point { slot: Slot(1), digest: Digest(1) }, through: Slot(0) };
        Self { rig: Rig::new(1, 60_000), branch, rows: 0 }
    }

    fn hold(&mut self, id: RequestId, retrieval_number: &str) -> Change {
        let annotations =
            EncodedAnnotations::new(&Annotations { retrieval_number, ..Annotations::default() });
        let any =
            self.rig.change(Progress { slot: Slot(FIRST_SLOT), time: UnixTime(FIRST_SLOT * 1_000_000) }, 0);
        let change = Change { posted_change: 0, available_change: 0, arrears_change: 0, hold: None, ..any };
        Change { account: ACCOUNT, id, kind: Kind::PLACE_HOLD, outcome: Outcome::OK, annotations, ..change }
    }

    /// A row of 1,000.
    fn row(&mut self, hold: RequestId) -> Change {
        self.rows += 1;
        let id = RowId::new(0, 0, self.rows).at(FIRST_SLOT);
        Change { kind: Kind::POST, hold: Some(hold), posted_change: -1_000, ..self.hold(id, "") }
    }

    /// Writes them as one run.
    fn add(&mut self, mut changes: Vec<Change>) {
        self.rig.slot += 1_000;
        let (slot, time) = (Slot(self.rig.slot), UnixTime(self.rig.slot * 1_000_000));
        for (index, change) in (0..).zip(&mut changes) {
            (change.position, change.time) =
                (Position::new(slot, ShardId(0), ReplicaId(0), index).into(), time);
        }
        self.branch.through = slot;
        let (writer, batcher) = self.rig.writer.as_mut().unwrap();
        let batches = batcher.add(&changes, Progress { slot, time });
        batches.into_iter().chain([batcher.flush()]).for_each(|batch| writer.write(batch).unwrap());
        writer.manifest.lineages = vec![Lineage::from_iter([self.branch]); 2];
        writer.commit().unwrap();
    }

    /// About an 0220 of 1,000, whose fields an 0100 would have under `id_in_rows`.
    fn check(
        &self,
        id_in_rows: RequestId,
        hold: Option<RequestId>,
        annotations: Annotations,
    ) -> Result<NoRow, Outcome> {
        let (id, post) =
            (RequestId(id_in_rows.0 + 1), Instruction::Post { amount: 1_000, hold, is_final: true });
        let (payload, buffer) = (&mut [0; 16], &mut Vec::new());
        let completion = post.request(ACCOUNT, id, payload).annotate(&annotations, buffer);
        let archive = Archive::at(self.rig.place());
        archive.check_completion(&completion, Some(id_in_rows), &lineage_with(self.branch)).unwrap()
    }
}

fn repeat() -> Annotations<'static> {
    Annotations { is_repeat: true, ..Annotations::default() }
}

#[test]
fn a_sale_is_declined_for_its_own_row_and_for_no_other_of_its_second_or_its_amount() {
    let mut card = Card::new();
    let row = card.row(message(100, 10));
    card.add(vec![row]);
    for (second, annotations) in
        [(100, Annotations::default()), (110, Annotations::default()), (9_000, repeat())]
    {
        assert_eq!(card.check(message(second, 10), None, annotations), Err(Outcome::POSTED_OTHERWISE));
        assert!(card.check(message(second, 20), None, annotations).is_ok(), "another sale, at {second} s");
    }
}

#[test]
fn an_archive_says_whether_it_began_within_the_half_year_before_a_repeat() {
    let mut card = Card::new();
    for (since_millis, is_young) in
        [(0, false), (FIRST_SLOT - 200 * DAY_MILLIS, false), (FIRST_SLOT - 30 * DAY_MILLIS, true)]
    {
        card.rig.writer().manifest.gapless_since = Some(UnixTime(since_millis * 1_000_000));
        let row = card.row(message(0, 10));
        card.add(vec![row]);
        assert_eq!(card.check(message(100, 20), None, repeat()).unwrap().is_young, is_young);
    }
}

#[test]
fn the_row_of_a_completion_is_found_among_more_changes_than_are_kept_in_memory() {
    let mut card = Card::new();
    let (hold, increment, lost) = (message(0, 10), message(1, 20), message(2, 30));
    let increase = Change { kind: Kind::INCREASE_HOLD, hold: Some(hold), ..card.hold(increment, "") };
    let purchases = vec![card.hold(hold, NUMBER), increase, card.row(hold), card.row(lost)];
    card.add(purchases);
    for run in 1..=263 {
        let others = (0..1_000).map(|index| card.row(message(0, run << 32 | index))).collect();
        card.add(others);
    }
    let numbered = Annotations { retrieval_number: NUMBER, ..Annotations::default() };
    let outcomes = [
        card.check(message(300, 40), Some(increment), Annotations::default()),
        card.check(message(300, 40), None, numbered),
        card.check(message(300, 30), None, repeat()),
        card.check(message(300, 40), None, repeat()),
    ];
    let expected =
        [Outcome::ALREADY_POSTED, Outcome::POSTED_OTHERWISE, Outcome::POSTED_OTHERWISE, Outcome::OK];
    assert_eq!(outcomes.map(|it| it.err().unwrap_or(Outcome::OK)), expected);
}

#[test]
fn the_row_of_a_completion_is_found_although_the_first_release_gave_it_an_id_like_any_other() {
    let (mut card, id) = (Card::new(), RequestId::new(FIRST_SLOT + 1, 7));
    let (cleared, captured) = (message(100, 10), message(100, 20));
    let capture = Change { id: RequestId(id.0 + 1), kind: Kind::CAPTURE, ..card.row(captured) };
    let changes = vec![Change { id, ..card.row(cleared) }, capture];
    card.add(changes);
    assert_eq!(
        card.check(message(300, 40), Some(cleared), Annotations::default()),
        Err(Outcome::ALREADY_POSTED)
    );
    assert_eq!(card.check(cleared, None, Annotations::default()), Err(Outcome::POSTED_OTHERWISE));
    assert!(card.check(message(300, 40), Some(captured), Annotations::default()).is_ok());
}

/// It is expected to fail. journal/bugs/postings-from-before-an-upgrade-are-not-known.md says why.
#[test]
#[should_panic = "the row is missed"]
fn the_row_of_a_completion_is_found_although_the_first_release_gave_it_an_id_with_a_whole_second() {
    let (mut card, cleared) = (Card::new(), message(100, 10));
    let row = Change { id: message(200, 7), ..card.row(cleared) };
    card.add(vec![row]);
    assert!(
        card.check(message(300, 40), Some(cleared), Annotations::default()).is_err(),
        "the row is missed"
    );
}
