use types::{Answer, Ended, HashKey, Incarnation, Point};

use super::*;

const ME: ReplicaId = ReplicaId(0);
const PEER: ReplicaId = ReplicaId(1);
const ROUTERS: [Origin; 2] = [Origin::Local, Origin::Remote(NodeId(1), SessionId(1))];

/// The sequencer of one of two members. Each batch is one command of one byte, which is also its attempt's number.
struct Scene {
    cx: Context,
    sequencer: Sequencer,
}

impl Scene {
    fn new() -> Self {
        let cx = Context::example();
        Self { sequencer: Sequencer::new(&cx), cx }
    }

    /// A frame has space for four such batches.
    fn accept(&mut self, router: usize, attempt: u8, clock: u64) {
        let cost = frame_cost(&self.cx.config.settings) / 4;
        let batch =
            Batch { attempt: attempt.into(), commands: vec![attempt].into(), count: 1, cost, refused: 0 };
        self.sequencer.accept(ROUTERS[router], batch, Slot(clock), usize::MAX);
    }

    fn frame(&mut self, slot: u64) -> Vec<u8> {
        self.sequencer.frame(Slot(slot), self.cx.replicas(), 0).unwrap_or_default()
    }

    fn confirm(&mut self, from: ReplicaId, slot: u64) {
        let mut results = Vec::new();
        (0..4).for_each(|_| {
            Answer::undecided(Outcome::TOO_OLD).encode_result(Position::default(), &mut results)
        });
        if from == ME {
            self.sequencer.keep_results(self.sequencer.epoch, Slot(slot), results.into());
        }
        self.sequencer.handle_results(from, Slot(slot), Digest(1)).unwrap();
    }

    /// The attempts that are answered once the clock, less the skew bound, shows `slot`.
    fn release(&mut self, slot: u64) -> Vec<u64> {
        self.sequencer.release_before(&mut self.cx, Slot(slot));
        std::iter::from_fn(|| self.sequencer.poll_reply()).map(|(_, attempt, _)| attempt).collect()
    }

    fn change_epoch(&mut self) {
        self.begin_epoch(self.cx.replicas(), 0);
    }

    fn begin_epoch(&mut self, members: ReplicaSet, cut: u64) -> bool {
        let (config, epoch) = (&self.cx.config, self.sequencer.epoch);
        let configuration = Configuration {
            epoch: epoch.next(),
            members: members.iter().map(|it| (it, Incarnation(1))).collect(),
            ended: vec![Ended { epoch, cut: Point { slot: Slot(cut), ..Point::default() }, loss: None }],
            ..Configuration::genesis(config.cluster, self.cx.shard(), config.settings, HashKey::new([1; 16]))
        };
        self.sequencer.begin_epoch(&mut self.cx, &configuration)
    }
}

#[test]
fn routers_take_turns_so_that_a_backlog_delays_no_other() {
    let mut scene = Scene::new();
    (1..=6).for_each(|attempt| scene.accept(0, attempt, 0));
    assert_eq!(scene.frame(1), [1, 2, 3, 4]);
    (11..=13).for_each(|attempt| scene.accept(1, attempt, 0));
    assert_eq!(scene.frame(2), [11, 5, 12, 6]);
}

#[test]
fn a_command_goes_into_no_slot_before_the_one_in_which_it_arrived() {
    let mut scene = Scene::new();
    scene.accept(0, 1, 7);
    scene.accept(1, 2, 6);
    scene.sequencer.note_clock(Slot(7));
    assert_eq!([5, 6, 7].map(|slot| scene.frame(slot)), [vec![], vec![2], vec![1]]);

    // Nor in a later epoch, which may use earlier slots again.
    scene.change_epoch();
    assert_eq!([5, 6, 7].map(|slot| scene.frame(slot)), [vec![], vec![2], vec![1]]);
}

#[test]
fn a_command_that_arrived_while_the_clock_had_jumped_ahead_does_not_wait_for_that_time() {
    let mut scene = Scene::new();
    scene.accept(0, 1, 1_000_000);
    scene.sequencer.note_clock(Slot(7));
    scene.accept(0, 2, 7);
    assert_eq!([6, 7].map(|slot| scene.frame(slot)), [vec![], vec![1, 2]]);
}

#[test]
fn an_answer_waits_for_every_member_and_for_the_clock_to_pass_its_slot() {
    let mut scene = Scene::new();
    scene.accept(0, 1, 7);
    scene.frame(7);
    scene.confirm(ME, 7);
    scene.sequencer.handle_checked(Slot(7));
    assert!(scene.release(100).is_empty());
    scene.confirm(PEER, 7);
    assert!(scene.release(7).is_empty());
    assert_eq!(scene.release(8), [1]);
    assert!(scene.sequencer.is_idle());
}

#[test]
fn each_epoch_that_ends_while_resending_halves_what_is_in_flight_and_answers_raise_it() {
    let mut scene = Scene::new();
    (1..=4).for_each(|attempt| scene.accept(0, attempt, 0));
    for resent in [&[1, 2, 3, 4][..], &[1, 2, 3, 4], &[1, 2]] {
        assert_eq!([1, 2].map(|slot| scene.frame(slot)), [resent, &[]]);
        scene.change_epoch();
    }
    assert_eq!([1, 2].map(|slot| scene.frame(slot)), [vec![1], vec![]]);
    [ME, PEER].into_iter().for_each(|member| scene.confirm(member, 1));
    assert_eq!(scene.release(3), [], "its results have yet to be checked");
    scene.sequencer.handle_checked(Slot(1));
    assert_eq!(scene.release(3), [1]);
    assert_eq!(scene.frame(3), [2, 3]);
}

#[test]
fn a_survivor_answers_what_has_landed_once_its_new_epoch_commits_and_frames_only_the_rest_again() {
    let mut scene = Scene::new();
    for slot in 1..=2 {
        scene.accept(0, slot as u8, 0);
        scene.frame(slot);
        scene.confirm(ME, slot);
    }
    assert!(scene.begin_epoch(ReplicaSet::only(ME), 1));
    assert_eq!((scene.frame(3), scene.release(9)), (vec![2], vec![]));
    scene.sequencer.handle_commit(Slot(3));
    assert_eq!(scene.release(9), [], "its results have yet to be checked");
    scene.sequencer.handle_checked(Slot(1));
    assert_eq!(scene.release(9), [1]);
}

#[test]
fn what_has_landed_is_framed_again_if_another_replica_must_agree_on_its_results() {
    let mut scene = Scene::new();
    scene.accept(0, 1, 0);
    scene.frame(1);
    assert!(!scene.begin_epoch(scene.cx.replicas(), 1));
    assert_eq!(scene.frame(2), [1]);
}

#[test]
fn what_was_ever_framed_is_never_refused() {
    let mut scene = Scene::new();
    (1..=2).for_each(|attempt| scene.accept(0, attempt, attempt.into()));
    scene.frame(2);
    scene.change_epoch();
    scene.accept(0, 3, 2);
    assert_eq!(scene.frame(1), [1]);
    scene.sequencer.give_up();
    let replies: Vec<_> =
        std::iter::from_fn(|| scene.sequencer.poll_reply()).map(|(_, _, reply)| reply).collect();
    assert_eq!(replies, [Outcome::UNKNOWN, Outcome::UNKNOWN, Outcome::UNAVAILABLE].map(Reply::Undecided));
}

#[test]
fn a_wait_of_more_slots_than_can_be_counted_stays_at_the_most() {
    let mut scene = Scene::new();
    scene.accept(0, 1, 0);
    scene.frame(1);
    scene.confirm(ME, 1);
    scene.sequencer.frames[0].slots_waited = u32::MAX;
    assert_eq!(scene.sequencer.count_wait(), Some((Slot(1), ReplicaSet::only(PEER), u32::MAX)));
}
