//! Who must have vouched before a restarted arbiter is believed.

use types::{ClusterId, Epoch, HashKey, Incarnation, NodeId, Place, Settings, ShardId};

use super::*;
use crate::eligibility::Headcount;
use crate::transport::datagram::Report;

const DOUBT: Doubt = Doubt([1; 8]);
const SPARE: u8 = 192;

/// Every replica is a member of epoch 5, and none of those that are heard is open in it.
struct Scene {
    newest: Configuration,
    grid: Grid,
    heard: BTreeMap<ReplicaId, Heard>,
}

impl Scene {
    fn new(replicas: u8, spares: u16) -> Self {
        let grid = Grid { spares, ..Grid::new(replicas, 2) };
        let settings = Settings { min_copies: replicas, ..Settings::default() };
        let first = Configuration::genesis(ClusterId(7), ShardId(0), settings, HashKey::new([1; 16]));
        let newest = Configuration {
            epoch: Epoch(5),
            members: grid.replica_ids().iter().map(|it| (it, Incarnation(1))).collect(),
            lineage: vec![first.fingerprint()],
            ..first
        };
        Self { newest, grid, heard: BTreeMap::new() }
    }

    fn hearing(mut self, nodes: &[u8], remembers: bool) -> Self {
        for &node in nodes {
            let report = Report {
                vouch: Some(Vouch { doubt: DOUBT, remembers, misses_standby: false, has_slept: false }),
                configuration: Some(self.newest.fingerprint()),
                place: Place::of_its_own(NodeId(node.into())),
                ..Report::default()
            };
            self.heard
                .insert(ReplicaId(node), Heard { incarnation: Incarnation(1), epoch: Epoch(5), report });
        }
        self
    }

    fn running(self, nodes: &[u8]) -> Self {
        self.hearing(nodes, true)
    }

    fn restarted(self, nodes: &[u8]) -> Self {
        self.hearing(nodes, false)
    }

    fn with(mut self, node: u8, change: impl FnOnce(&mut Report)) -> Self {
        change(&mut self.heard.get_mut(&ReplicaId(node)).unwrap().report);
        self
    }

    fn is_enough(&self) -> bool {
        let Self { newest, grid, heard } = self;
        Inquiry { newest, doubt: DOUBT, grid: *grid, heard, arbiters: &[], is_arbiter_empty: false }
            .judge()
            .is_ok()
    }
}

#[test]
fn a_silent_replica_is_awaited_only_if_it_could_have_found_a_witness() {
    assert!(Scene::new(2, 1).running(&[0, SPARE]).is_enough());
    assert!(!Scene::new(2, 2).running(&[0, SPARE]).is_enough());
    assert!(Scene::new(2, 2).running(&[0, 1]).is_enough());
    assert!(Scene::new(3, 2).running(&[0, 1, SPARE]).is_enough());
    assert!(!Scene::new(3, 2).running(&[0, SPARE]).is_enough());
}

#[test]
fn a_process_that_has_restarted_may_have_gone_back_with_the_arbiter() {
    assert!(!Scene::new(2, 1).running(&[0]).restarted(&[SPARE]).is_enough());
    assert!(Scene::new(2, 1).restarted(&[0, 1]).is_enough());
    let beside = |report: &mut Report| report.place.is_with_arbiter = true;
    assert!(!Scene::new(2, 1).restarted(&[0, 1]).with(0, beside).is_enough());
    assert!(Scene::new(2, 1).restarted(&[0, 1, SPARE]).with(0, beside).is_enough());
    // With three replicas, one disk may fail besides the arbiter's.
    assert!(!Scene::new(3, 2).restarted(&[0, 1, 2]).is_enough());
    assert!(Scene::new(3, 2).restarted(&[0, 1, 2, SPARE]).is_enough());
}

#[test]
fn members_that_are_all_still_open_need_nobody_else() {
    let open = |report: &mut Report| report.standing = Standing::Open;
    let mut scene = Scene::new(2, 2).running(&[0, SPARE]).with(0, open).with(SPARE, open);
    assert!(!scene.is_enough());
    scene.newest.members = [0, SPARE].map(|it| (ReplicaId(it), Incarnation(1))).into();
    assert!(scene.running(&[0, SPARE]).with(0, open).with(SPARE, open).is_enough());
}

#[test]
fn a_word_counts_only_for_this_doubt_and_this_history() {
    let earlier = |report: &mut Report| {
        report.vouch =
            Some(Vouch { doubt: Doubt([0; 8]), remembers: true, misses_standby: false, has_slept: false })
    };
    assert!(!Scene::new(2, 1).running(&[0, SPARE]).with(SPARE, earlier).is_enough());
    let other = Scene::new(3, 0).newest.fingerprint();
    assert!(
        !Scene::new(2, 1).running(&[0, SPARE]).with(SPARE, |it| it.configuration = Some(other)).is_enough()
    );
}

#[test]
fn a_node_of_another_shard_must_be_heard_too_once_it_is_announced() {
    let mut scene = Scene::new(2, 1);
    let stranger = scene.grid.replica_id(scene.grid.find("r1s1").unwrap(), ShardId(0)).unwrap();
    scene.newest.announced = ReplicaSet::only(stranger);
    scene = scene.running(&[0, SPARE]);
    assert!(!scene.is_enough());
    assert!(scene.running(&[stranger.as_witness().0]).is_enough());
}

#[test]
fn a_spare_is_awaited_that_only_another_nodes_file_has() {
    let headcount = Headcount::of(Scene::new(2, 2).grid);
    let has_later_file = |report: &mut Report| report.headcount = headcount;
    assert!(!Scene::new(2, 1).running(&[0, SPARE]).with(SPARE, has_later_file).is_enough());
    assert!(Scene::new(2, 1).running(&[0, 1]).with(0, has_later_file).is_enough());
}

#[test]
fn a_restarted_spare_is_not_believed_even_about_a_replica_that_was_left_out() {
    let mut scene = Scene::new(2, 1);
    scene.newest.members = [0, SPARE].map(|it| (ReplicaId(it), Incarnation(1))).into();
    let scene = scene.restarted(&[0, SPARE]);
    assert!(!scene.is_enough());
    assert!(scene.restarted(&[1]).is_enough());
}

#[test]
fn a_process_vouches_only_with_both_its_replica_and_its_witness() {
    const WITNESS_BESIDE_REPLICA: u8 = 128;
    let scene = || Scene::new(2, 1).running(&[0, SPARE]);
    assert!(!scene().with(SPARE, |it| it.has_place = true).is_enough());
    let scene = scene().with(0, |it| it.has_witness = true);
    assert!(!scene.is_enough());
    assert!(scene.running(&[WITNESS_BESIDE_REPLICA]).is_enough());
}

#[test]
fn a_blank_replica_may_have_known_of_a_lower_min_copies() {
    let blank = |report: &mut Report| report.configuration = None;
    let scene = Scene::new(3, 1).running(&[0, 2]).restarted(&[1]).with(1, blank);
    assert!(!scene.is_enough());
    assert!(scene.running(&[SPARE]).is_enough());
}
