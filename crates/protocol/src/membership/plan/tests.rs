//! Changes of epoch told as scenes: who reported what, and what must come of it.

use types::{ClusterId, Digest, HashKey, Incarnation, Loss, Settings, ShardId, Slot};

use super::*;

const NAMED: Incarnation = Incarnation(1);
const RESTARTED: Incarnation = Incarnation(2);

fn at(slot: u64) -> Point {
    Point { slot: Slot(slot), digest: Digest(slot) }
}

fn sealed(slot: u64) -> Option<Standing> {
    Some(Standing::Sealed { durable: at(slot) })
}

fn restarted(slot: u64) -> Option<Standing> {
    Some(Standing::Joining { durable: at(slot), ready: false, trusted: true })
}

fn caught_up(slot: u64) -> Option<Standing> {
    Some(Standing::Joining { durable: at(slot), ready: true, trusted: true })
}

fn consent(keep_through: u64) -> Consent {
    Consent { shard: ShardId(0), epoch: Epoch(5), keep_through: Slot(keep_through), awaits_members: false }
}

/// Epoch 5 began after slot 100. Everyone who is heard hears everyone.
struct Scene {
    configuration: Configuration,
    heard: Vec<Option<Heard>>,
    loss_accepted: Option<Consent>,
}

impl Scene {
    fn new(members: &[u8], standings: &[Option<Standing>]) -> Self {
        let configuration = Configuration {
            epoch: Epoch(5),
            members: members.iter().map(|&node| (ReplicaId(node), NAMED)).collect(),
            outside_replicas: (0..standings.len() as u8)
                .filter(|it| !members.contains(it))
                .map(ReplicaId)
                .collect(),
            first_slot: Slot(101),
            ended: vec![Ended { epoch: Epoch(4), cut: at(100), loss: None }],
            ..Configuration::genesis(ClusterId(7), ShardId(0), Settings::default(), HashKey::new([1; 16]))
        };
        let hears = (0..standings.len() as u8).map(ReplicaId).collect();
        let word = |standing: Standing| Heard {
            incarnation: if standing.is_member() { NAMED } else { RESTARTED },
            epoch: configuration.epoch,
            report: Report { standing, hears, ..Report::default() },
        };
        let mut heard: Vec<_> = standings.iter().map(|standing| standing.map(word)).collect();
        for (machine, heard) in (0..).zip(&mut heard) {
            heard.iter_mut().for_each(|heard| heard.report.place.machine = machine);
        }
        Self { configuration, heard, loss_accepted: None }
    }

    fn heard(&mut self, node: usize) -> &mut Heard {
        self.heard[node].as_mut().unwrap()
    }

    fn plan(&self) -> Result<Plan, Stuck> {
        let heard = (0..).map(ReplicaId).zip(&self.heard).filter_map(|(node, heard)| Some((node, (*heard)?)));
        plan(View {
            spans_sites: false,
            configuration: &self.configuration,
            sets: self.heard.len() as u8,
            heard: &heard.collect(),
            shunned: ReplicaSet::EMPTY,
            overdue: ReplicaSet::EMPTY,
            lost: ReplicaSet::EMPTY,
            loss_accepted: self.loss_accepted,
            split_order: None,
            stranded: ReplicaSet::EMPTY,
        })
    }

    /// The next members, and the cut.
    fn outcome(&self) -> (Vec<u8>, u64) {
        let configuration = self.plan().unwrap().configuration;
        (configuration.members.keys().map(|node| node.0).collect(), configuration.last_cut().slot.0)
    }
}

#[test]
fn the_cut_is_the_shortest_sealed_log_and_the_slots_after_it_are_used_again() {
    let scene = Scene::new(&[0, 1, 2], &[sealed(110), sealed(108), None]);
    assert_eq!(scene.outcome(), (vec![0, 1], 108));
    assert_eq!(scene.plan().unwrap().configuration.first_slot, Slot(109));
}

#[test]
fn a_joiner_never_lowers_a_cut() {
    let scene = Scene::new(&[0], &[sealed(110), caught_up(109), caught_up(110)]);
    assert_eq!(scene.outcome(), (vec![0, 2], 110));
    assert_eq!(scene.plan().unwrap().fetching, ReplicaSet::only(ReplicaId(1)));
}

#[test]
fn a_joiner_cannot_take_over_from_a_silent_survivor() {
    let scene = Scene::new(&[0], &[None, caught_up(900)]);
    assert!(matches!(scene.plan(), Err(Stuck::Missing { .. })));
}

#[test]
fn a_report_from_another_epoch_counts_for_nothing() {
    let mut scene = Scene::new(&[0], &[sealed(110), caught_up(110)]);
    scene.heard(1).epoch = Epoch(4);
    assert_eq!(scene.outcome(), (vec![0], 110));
}

#[test]
fn a_cold_start_waits_for_every_replica_and_takes_the_longest_log() {
    let waiting = Scene::new(&[0, 1], &[restarted(110), Some(Standing::Recovering)]);
    assert!(matches!(waiting.plan(), Err(Stuck::Missing { .. })));
    assert_eq!(Scene::new(&[0, 1], &[restarted(110), restarted(112)]).outcome(), (vec![1], 112));
    assert_eq!(Scene::new(&[0, 1], &[restarted(110), Some(Standing::Damaged)]).outcome(), (vec![0], 110));
}

#[test]
fn a_cold_start_does_without_a_members_own_folder_only_by_the_operators_leave() {
    let refilled = Standing::Joining { durable: at(105), ready: false, trusted: false };
    for other in [Some(Standing::Empty), Some(refilled), restarted(99)] {
        let mut scene = Scene::new(&[0, 1], &[restarted(110), other]);
        let missing = Names::all(ShardId(0), ReplicaSet::only(ReplicaId(1)));
        assert_eq!(scene.plan(), Err(Stuck::Missing { shard: ShardId(0), missing }));
        scene.loss_accepted = Some(consent(110));
        assert_eq!(scene.outcome(), (vec![0], 110));
        assert_eq!(scene.plan().unwrap().configuration.ended[1].loss, Some(Loss::Risked));
    }
}

#[test]
fn the_leave_to_do_without_a_folder_is_none_to_do_without_a_member() {
    for third in [None, Some(Standing::Recovering)] {
        let mut scene = Scene::new(&[0, 1, 2], &[restarted(110), Some(Standing::Empty), third]);
        scene.loss_accepted = Some(Consent { awaits_members: true, ..consent(110) });
        let missing = Names::all(ShardId(0), ReplicaSet::only(ReplicaId(2)));
        assert_eq!(scene.plan(), Err(Stuck::Missing { shard: ShardId(0), missing }));
        scene.loss_accepted = Some(consent(110));
        assert_eq!(scene.outcome(), (vec![0], 110));
    }
}

#[test]
fn a_folder_that_turns_up_after_the_operators_leave_costs_no_other_copy() {
    let mut scene = Scene::new(&[0, 1], &[restarted(110), restarted(110)]);
    scene.loss_accepted = Some(consent(110));
    assert_eq!(scene.plan().unwrap().configuration.ended[1].loss, Some(Loss::Risked));
}

#[test]
fn an_unlisted_folder_counts_once_every_members_host_runs_a_blank_node() {
    let mut scene = Scene::new(&[0, 1], &[Some(Standing::Empty), Some(Standing::Empty), restarted(60)]);
    scene.loss_accepted = Some(consent(60));
    scene.configuration.outside_replicas = ReplicaSet::EMPTY;
    scene.configuration.places = [0, 1].map(|it| (ReplicaId(it), Place::default())).into();
    assert_eq!(scene.outcome(), (vec![2], 60));
    scene.heard(1).report.place.host = 9;
    assert_eq!(scene.plan(), Err(Stuck::NoGoodDisk { shard: ShardId(0) }));
}

#[test]
fn an_empty_disk_or_one_short_of_the_last_cut_is_never_the_truth() {
    let scene = Scene::new(&[0, 1], &[restarted(99), Some(Standing::Empty)]);
    assert_eq!(scene.plan(), Err(Stuck::NoGoodDisk { shard: ShardId(0) }));
}

#[test]
fn an_accepted_loss_takes_the_earlier_cuts_back_too() {
    let mut scene = Scene::new(&[0], &[None, restarted(60)]);
    scene.loss_accepted = Some(consent(60));
    let configuration = scene.plan().unwrap().configuration;
    assert!(configuration.ended.iter().all(|ended| ended.cut == at(60)));
    assert_eq!(configuration.first_slot, scene.configuration.first_slot, "it never goes back with the cuts");
}

#[test]
fn a_folder_that_a_loss_gave_up_stays_forked_however_many_epochs_follow() {
    use crate::membership::trim::{Mark, trim};
    let mut scene = Scene::new(&[0], &[sealed(900), None]);
    let lost = |epoch, slot| Ended { epoch: Epoch(epoch), cut: at(slot), loss: Some(Loss::MembersStopped) };
    scene.configuration.ended = vec![lost(3, 50), lost(4, 100)];
    for _ in 0..2 * Configuration::ENDED_KEPT {
        scene.configuration = scene.plan().unwrap().configuration;
        scene.heard(0).epoch = scene.configuration.epoch;
        let stands = |(epoch, slot)| {
            let applied = Mark { epoch: Epoch(epoch), point: at(slot) };
            trim(&scene.configuration, ReplicaId(1), applied, Slot(slot), std::iter::empty()).is_ok()
        };
        assert_eq!([(3, 50), (3, 60), (4, 90), (4, 110)].map(stands), [true, false, true, false]);
    }
}

#[test]
fn a_loss_does_without_members_that_may_run_only_from_a_listed_folder() {
    let mut scene = Scene::new(&[0], &[Some(Standing::Empty), restarted(60)]);
    scene.loss_accepted = Some(consent(60));
    assert!(scene.plan().unwrap().configuration.needs_fence());
    scene.configuration.outside_replicas = ReplicaSet::EMPTY;
    assert_eq!(scene.plan(), Err(Stuck::NoGoodDisk { shard: ShardId(0) }));
    scene.heard(0).report.standing = restarted(20).unwrap();
    assert!(!scene.plan().unwrap().configuration.needs_fence(), "the member has stopped");
}

#[test]
fn an_epoch_needs_a_lease_only_while_a_replica_is_away() {
    let needs_lease =
        |other| Scene::new(&[0], &[sealed(110), other]).plan().unwrap().configuration.needs_lease();
    assert_eq!([None, caught_up(110)].map(needs_lease), [true, false]);
}

#[test]
fn the_first_accepted_loss_is_remembered_when_its_epoch_is_no_longer_listed() {
    let ended = |epoch, loss| Ended { epoch: Epoch(epoch), cut: at(80), loss };
    let mut scene = Scene::new(&[0], &[None, restarted(60)]);
    scene.loss_accepted = Some(consent(60));
    let mut first_old_loss = |before, dropped| {
        scene.configuration.first_old_loss = before;
        scene.configuration.ended = vec![ended(4, None); Configuration::ENDED_KEPT];
        scene.configuration.ended[0] = dropped;
        scene.plan().unwrap().configuration.first_old_loss.map(|it| (it.epoch, it.cut))
    };
    let loss = Some(Loss::MembersStopped);
    assert_eq!(first_old_loss(None, ended(3, None)), None);
    assert_eq!(first_old_loss(None, ended(3, loss)), Some((Epoch(3), at(60))));
    assert_eq!(first_old_loss(Some(ended(2, loss)), ended(3, loss)), Some((Epoch(2), at(60))));
}

#[test]
fn a_node_that_does_not_hear_the_log_which_the_operator_was_shown_goes_on_waiting() {
    let mut scene = Scene::new(&[0, 1, 2], &[None, None, restarted(105)]);
    scene.loss_accepted = Some(consent(110));
    assert!(matches!(scene.plan(), Err(Stuck::Missing { .. })));
}

#[test]
fn a_node_that_sends_but_cannot_hear_is_the_one_left_out() {
    let mut scene = Scene::new(&[0, 1, 2], &[sealed(105), sealed(110), sealed(110)]);
    scene.heard(0).report.hears = ReplicaSet::only(ReplicaId(0));
    assert_eq!(scene.outcome(), (vec![1, 2], 110));
}

#[test]
fn an_unhealthy_node_is_kept_only_if_its_shard_has_no_other_replica() {
    for (second, members) in [(sealed(110), [1]), (None, [0])] {
        let mut scene = Scene::new(&[0, 1], &[sealed(110), second]);
        scene.heard(0).report.unhealthy = Some(Unhealthy::Clock);
        assert_eq!(scene.outcome().0, members);
    }
}

#[test]
fn nobody_chooses_between_logs_that_disagree() {
    let other = Some(Standing::Sealed { durable: Point { digest: Digest(666), ..at(110) } });
    let scene = Scene::new(&[0, 1], &[sealed(110), other]);
    assert_eq!(scene.plan(), Err(Stuck::Diverged { shard: ShardId(0) }));
}

#[test]
fn replicas_that_drain_at_once_leave_their_shard_its_min_copies() {
    for (min_copies, members) in [(1, vec![0]), (2, vec![0, 1]), (3, vec![0, 1, 2])] {
        let mut scene = Scene::new(&[0, 1, 2], &[sealed(110), sealed(110), sealed(110)]);
        scene.configuration.settings.min_copies = min_copies;
        (0..3).for_each(|node| scene.heard(node).report.is_draining = true);
        assert_eq!(scene.outcome().0, members);
    }
}

#[test]
fn a_draining_replica_stays_for_the_epoch_that_admits_its_successor() {
    let mut scene = Scene::new(&[1], &[caught_up(110), sealed(110)]);
    scene.heard(1).report.is_draining = true;
    assert_eq!(scene.outcome().0, [0, 1]);
}

#[test]
fn a_cold_start_waits_for_a_member_that_the_proposer_does_not_know() {
    let scene = Scene::new(&[0, 1, 2], &[restarted(110), restarted(110)]);
    let missing = Names::one(ShardId(0), ReplicaId(2));
    assert_eq!(scene.plan(), Err(Stuck::Missing { shard: ShardId(0), missing }));
}

mod witnesses;

#[test]
fn a_former_member_keeps_the_entries_with_which_it_was_counted_however_late_it_returns() {
    keeps_what_was_counted(true);
}

#[test]
fn so_does_a_replica_that_the_first_epoch_left_out() {
    keeps_what_was_counted(false);
}

fn keeps_what_was_counted(was_member: bool) {
    use crate::membership::trim::{Mark, trim};

    // r1 left at slot 50 and fetched up to slot 90. The shard is whole without it.
    let (away, left) = (ReplicaId(1), Ended { epoch: Epoch(2), cut: at(50), loss: None });
    let mut scene = Scene::new(&[0], &[sealed(110)]);
    scene.configuration.retired.insert(away, at(90));
    scene.configuration.retired_from.extend(was_member.then_some((away, left)));
    for _ in 0..2 * Configuration::ENDED_KEPT {
        scene.configuration = scene.plan().unwrap().configuration;
        scene.heard(0).epoch = scene.configuration.epoch;
    }
    assert!(scene.configuration.retired.is_empty());
    let mark = |slot| Mark { epoch: Epoch(if slot > 50 { 3 } else { 2 }), point: at(slot) };
    let trimmed =
        trim(&scene.configuration, away, mark(40), Slot(40), [50, 80, 90, 95].into_iter().map(mark));
    assert_eq!(trimmed.unwrap().keep, at(90));
}
