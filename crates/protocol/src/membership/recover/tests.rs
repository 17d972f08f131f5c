use types::{ArbiterReply, ClusterId, Grid, HashKey, Incarnation, NodeId, Point, Settings, Tuning};

use super::*;
use crate::{Config, Names, Node, Now};

const GRID: Grid = Grid::new(3, 1);
const SHARD: ShardId = ShardId(0);

fn configuration(epoch: u64) -> Configuration {
    Configuration {
        epoch: Epoch(epoch),
        ..Configuration::genesis(ClusterId(7), SHARD, Settings::default(), HashKey::new([1; 16]))
    }
}

fn set(nodes: &[u8]) -> ReplicaSet {
    nodes.iter().map(|&node| ReplicaId(node)).collect()
}

fn testimony(epoch: u64, standing: Standing) -> Testimony {
    Testimony {
        configuration: Some(configuration(epoch)),
        has_read_arbiter: false,
        standing,
        stuck: None,
        is_behind_witness: false,
        asked_in_vain: ReplicaSet::EMPTY,
        host: None,
        log_from: None,
    }
}

fn restarted(epoch: u64, slot: u64) -> Testimony {
    let durable = Point { slot: Slot(slot), ..Point::default() };
    testimony(epoch, Standing::Joining { durable, ready: false, trusted: true })
}

fn waiting_for(nodes: &[u8], testimony: Testimony) -> Testimony {
    Testimony {
        stuck: Some(Stuck::Missing { shard: SHARD, missing: Names::all(SHARD, set(nodes)) }),
        ..testimony
    }
}

fn from_the_first_nodes<const N: usize>(testimonies: [Testimony; N]) -> Testimonies {
    (0..).map(ReplicaId).zip(testimonies).collect()
}

#[test]
fn a_configuration_that_was_salvaged_from_a_damaged_folder_vouches_for_nothing() {
    let salvaged = testimony(4, Standing::Empty);
    let heard = from_the_first_nodes([restarted(4, 9), salvaged.clone()]);
    let refusal = RebuildRefusal::Unheard { nodes: set(&[1]), newest: Epoch(4) };
    assert_eq!(rebuild_configuration(set(&[0, 1]), ReplicaSet::EMPTY, &heard), Err(refusal));
    assert_eq!(rebuild_configuration(set(&[0, 1]), set(&[1]), &heard), Ok(&configuration(4)));
    assert!(Testimony { has_read_arbiter: true, ..salvaged }.vouched_configuration().is_ok());
}

#[test]
fn a_blank_recruit_vouches_only_if_its_standbys_folder_has_lasted() {
    let (recruit, nobody) = (ReplicaId(64), ReplicaSet::EMPTY);
    let blank = Testimony { configuration: None, ..testimony(0, Standing::Empty) };
    let replacing = Configuration { recruits: [(1, recruit)].into(), ..configuration(4) };
    let splitting = types::Splitting { child: ShardId(1), recruits: replacing.recruits.clone() };
    let splitting = Configuration { splitting: Some(splitting), ..configuration(4) };
    let decide = |own: &Testimony, standby: &Testimony| {
        let own = Testimonies::from([(recruit, own.clone())]);
        let mut all =
            from_the_first_nodes([Testimony { configuration: Some(replacing.clone()), ..restarted(4, 9) }]);
        all.insert(recruit.as_witness(), standby.clone());
        let is_settled = settle_split(&splitting, nobody, &all, &own).is_ok();
        all.extend(own);
        [is_settled, rebuild_configuration(set(&[0, 64]), nobody, &all).is_ok()]
    };
    assert_eq!(decide(&blank, &restarted(3, 9)), [true; 2]);
    assert_eq!(decide(&blank, &blank), [false; 2]);
    assert_eq!(decide(&testimony(3, Standing::Empty), &restarted(3, 9)), [false; 2]);
    assert_eq!(decide(&Testimony { standing: Standing::Damaged, ..blank }, &restarted(3, 9)), [false; 2]);
}

#[test]
fn a_member_that_the_operator_does_not_know_of_must_vouch_too() {
    let wider = Configuration { members: [(ReplicaId(2), Incarnation(1))].into(), ..configuration(5) };
    let heard =
        from_the_first_nodes([restarted(4, 9), Testimony { configuration: Some(wider), ..restarted(5, 9) }]);
    let refusal = RebuildRefusal::Unheard { nodes: set(&[2]), newest: Epoch(5) };
    assert_eq!(rebuild_configuration(set(&[0, 1]), ReplicaSet::EMPTY, &heard), Err(refusal));
}

#[test]
fn nobody_chooses_between_two_configurations_of_one_epoch() {
    let other = Configuration { first_slot: Slot(3), ..configuration(4) };
    let heard =
        from_the_first_nodes([restarted(4, 9), Testimony { configuration: Some(other), ..restarted(4, 9) }]);
    assert_eq!(
        rebuild_configuration(set(&[0, 1]), ReplicaSet::EMPTY, &heard),
        Err(RebuildRefusal::Forked(Epoch(4)))
    );
}

#[test]
fn a_loss_is_accepted_only_behind_the_longest_log_of_the_newest_epoch() {
    let decide = |second| {
        let heard = from_the_first_nodes([waiting_for(&[2], restarted(4, 9)), second]);
        accept_loss(SHARD, GRID.replica_ids(), &heard).map(|(consent, _)| consent.keep_through)
    };
    assert_eq!(decide(restarted(4, 12)), Ok(Slot(12)));
    assert_eq!(decide(restarted(3, 12)), Err(LossRefusal::NotReady(set(&[1]))));
    assert_eq!(decide(testimony(4, Standing::Recovering)), Err(LossRefusal::NotReady(set(&[1]))));
    assert_eq!(decide(testimony(4, Standing::Open)), Err(LossRefusal::NotLost(set(&[1]))));
}

#[test]
fn a_reply_that_was_on_its_way_when_the_node_testified_is_discarded() {
    let config = Config {
        cluster: ClusterId(7),
        grid: GRID,
        me: NodeId(0),
        place: types::Place::default(),
        own_site: types::NodeSet::EMPTY,
        has_room: true,
        settings: Settings::default(),
        tuning: Tuning::default(),
        receive_buffer_bytes: 64 << 10,
        least_loan_bytes: crate::Loan::WORTHWHILE_BYTES,
        seed: 1,
    };
    let mut now = Now::default();
    let mut node = Node::new(config, types::MemberId { shard: ShardId(0), replica: ReplicaId(0) }, now);
    let mut run_until_it_asks = |node: &mut Node| {
        while !std::iter::from_fn(|| node.poll_action()).any(|it| matches!(it, crate::Action::Arbiter(..))) {
            now.monotonic = now.monotonic + Settings::default().slot();
            node.advance(now, || true);
        }
        now
    };
    let reply = |epoch| ArbiterReply::Current {
        configuration: configuration(epoch),
        clocks: vec![],
        version_in_use: Default::default(),
        mark: None,
    };

    let now = run_until_it_asks(&mut node);
    assert_eq!(node.testify().configuration, None);
    node.handle_arbiter(now, reply(5));
    assert_eq!(node.configuration(), None, "that reply may be the old arbiter's");

    let now = run_until_it_asks(&mut node);
    node.handle_arbiter(now, reply(4));
    assert_eq!(node.configuration(), Some(&configuration(4)));
}
