//! Which witness and which recruit a plan prefers. That the lists are safe is for the model to show.

use types::NodeId;
use types::planted::plant;

use super::*;

const SPARES: [ReplicaId; 3] = [ReplicaId(192), ReplicaId(193), ReplicaId(194)];

/// `r0s0` has sealed an epoch of two replicas at slot 110, does not hear the other, and hears three standbys at that slot.
struct Failover {
    configuration: Configuration,
    heard: BTreeMap<ReplicaId, Heard>,
    lost: ReplicaSet,
}

impl Failover {
    fn new() -> Self {
        let Scene { mut configuration, heard, .. } = Scene::new(&[0, 1], &[sealed(110), caught_up(110)]);
        configuration.settings.min_copies = 2;
        let hears = SPARES.into_iter().chain([ReplicaId(0)]).collect();
        let word = |id: ReplicaId| {
            let like = heard[usize::from(id.is_witness())].unwrap();
            let place = Place::of_its_own(NodeId(id.0.into()));
            let (committed, log_from) = (at(108), Slot(105));
            let can_replace = id.is_witness();
            let report = Report { hears, place, committed, log_from, can_replace, ..like.report };
            (id, Heard { report, ..like })
        };
        Self { configuration, heard: hears.iter().map(word).collect(), lost: ReplicaSet::EMPTY }
    }

    fn report(&mut self, node: ReplicaId) -> &mut Report {
        &mut self.heard.get_mut(&node).unwrap().report
    }

    fn next(&self) -> Result<Configuration, Stuck> {
        let Self { configuration, heard, lost } = self;
        let view = View { lost: *lost, ..View::calm(configuration, 2, heard) };
        plan(view).map(|plan| plan.configuration)
    }

    fn witness(&self) -> Option<ReplicaId> {
        self.next().ok()?.member_set().witnesses().iter().next()
    }
}

#[test]
fn an_evicted_replica_is_retired_with_what_was_committed_and_one_witness_stands_in() {
    let next = Failover::new().next().unwrap();
    assert_eq!(next.member_set(), [ReplicaId(0), SPARES[0]].into_iter().collect());
    assert_eq!(next.retired, [(ReplicaId(1), at(108))].into());
    assert_eq!(next.bases, [(SPARES[0], Slot(105))].into());
    assert!(next.recruits.is_empty());
}

#[test]
fn a_witness_is_best_in_another_zone() {
    let mut failover = Failover::new();
    failover.report(SPARES[0]).place.zone = 0;
    failover.report(SPARES[1]).place.zone = 0;
    assert_eq!(failover.witness(), Some(SPARES[2]));
    failover.report(SPARES[2]).place.machine = 0;
    assert_eq!(failover.witness(), Some(SPARES[0]));
    failover.report(SPARES[0]).is_resting = true;
    assert_eq!(failover.witness(), Some(SPARES[1]));
    failover.report(SPARES[1]).standing = caught_up(109).unwrap();
    assert_eq!(failover.next(), Err(Stuck::TooFewCopies { shard: ShardId(0) }));
}

#[test]
fn shards_that_fail_together_choose_different_spares() {
    let mut failover = Failover::new();
    failover.lost = ReplicaSet::only(ReplicaId(1));
    for (shard, spare) in (0..).zip(SPARES) {
        failover.configuration.shard = ShardId(shard);
        assert_eq!(failover.witness(), Some(spare));
        assert_eq!(failover.next().unwrap().recruits, [(1, spare.as_replica())].into());
    }
}

#[test]
fn a_lost_replica_is_released_and_a_recruit_that_another_shard_has_taken_is_passed_over() {
    let mut failover = Failover::new();
    failover.lost = ReplicaSet::only(ReplicaId(1));
    failover.configuration.recruits.insert(1, SPARES[2].as_replica());
    assert!(failover.next().unwrap().retired.is_empty());
    assert_eq!(failover.next().unwrap().recruits[&1], SPARES[2].as_replica());
    failover.report(SPARES[2]).can_replace = false;
    assert_eq!(failover.next().unwrap().recruits[&1], SPARES[0].as_replica());
}

#[test]
fn what_an_epoch_commits_without_answering_releases_no_replica() {
    let mut failover = Failover::new();
    failover.configuration.members.remove(&ReplicaId(1));
    failover.configuration.retired.insert(ReplicaId(1), at(100));
    assert_eq!(crate::membership::retirement::gap(&failover.configuration), Some(at(100)));
    assert_eq!(failover.witness(), None);
    failover.report(SPARES[1]).log_from = Slot(100);
    assert_eq!(failover.witness(), Some(SPARES[1]));
    assert_eq!(failover.next().unwrap().retired, [(ReplicaId(1), at(100))].into());
}

#[test]
fn rule_18_a_silent_retired_replica_stays_listed_when_a_witness_has_skipped_to_what_it_has() {
    let mut failover = Failover::new();
    failover.configuration.members = [ReplicaId(0), SPARES[0]].map(|it| (it, NAMED)).into();
    failover.configuration.retired.insert(ReplicaId(1), at(100));
    failover.configuration.bases.insert(SPARES[0], Slot(100));
    failover.heard.get_mut(&SPARES[0]).unwrap().incarnation = NAMED;
    failover.report(SPARES[0]).standing = sealed(110).unwrap();
    failover.report(SPARES[0]).on_every_replica = Some(at(105));
    assert_eq!(failover.next().unwrap().retired, [(ReplicaId(1), at(105))].into());
    plant(Some(Bug::IgnoreWhatReplicasHave));
    assert_eq!(failover.next().unwrap().retired, [].into());
}

#[test]
fn a_cold_start_does_without_every_full_witness_once_a_retired_node_has_failed() {
    let mut failover = Failover::new();
    let Configuration { settings, members, retired, bases, .. } = &mut failover.configuration;
    settings.min_copies = 3;
    *members = [ReplicaId(0), SPARES[0], SPARES[1]].map(|it| (it, RESTARTED)).into();
    *retired = [(ReplicaId(1), at(90)), (SPARES[2], at(100))].into();
    *bases = SPARES.map(|it| (it, Slot(90))).into();
    failover.report(ReplicaId(0)).standing = restarted(120).unwrap();
    for spare in SPARES {
        let report = failover.report(spare);
        (report.standing, report.unhealthy) = (restarted(110).unwrap(), Some(Unhealthy::Full));
    }
    assert!(matches!(failover.next(), Err(Stuck::TooFewCopies { .. })));
    failover.report(SPARES[2]).standing = Standing::Empty;
    assert_eq!(failover.next().unwrap().member_set(), ReplicaSet::only(ReplicaId(0)));
}
