//! Numbers from a peer or the arbiter that would overflow a node's arithmetic.

use storage::{Done, Recovery};
use types::planted::{Bug, plant};
use types::{
    ArbiterReply, ClusterId, Configuration, Grid, HashKey, MachineTime, Moment, NodeId, Point, Settings,
    Slot, Tuning, UnixTime,
};

use super::Node;

mod hostile_routers;
use crate::transport::datagram::{Header, Standing};
use crate::{Action, Config, Fatal, Now};

const CLUSTER: ClusterId = ClusterId(7);
const NOW: Now = Now {
    monotonic: Moment(0),
    wall: UnixTime(1 << 60),
    slot_clock_error: 0,
    slept: std::time::Duration::ZERO,
};

/// One of two nodes, which has found its disk empty and has asked the arbiter for the configuration.
fn started(me: NodeId) -> Node {
    started_with(me, Tuning::default())
}

fn started_with(me: NodeId, tuning: Tuning) -> Node {
    let config = Config {
        cluster: CLUSTER,
        grid: Grid::new(2, 1),
        me,
        place: types::Place::default(),
        own_site: types::NodeSet::EMPTY,
        has_room: true,
        settings: Settings::default(),
        tuning,
        receive_buffer_bytes: 1 << 20,
        least_loan_bytes: crate::Loan::WORTHWHILE_BYTES,
        seed: me.0.into(),
    };
    let mut node = Node::new(config, Grid::new(2, 1).home_member(me).unwrap(), NOW);
    node.handle_disk(NOW, Done::Recovered(Recovery::Blank));
    node.advance(NOW, || true);
    node
}

#[test]
fn a_configuration_that_the_node_cannot_follow_stops_it_with_a_message() {
    let genesis =
        Configuration::genesis(CLUSTER, types::ShardId(0), Settings::default(), HashKey::new([7; 16]));
    let (epoch, version) = (genesis.epoch, types::Version(u16::MAX));
    let too_old = types::WrongRelease::TooOld { speaks: types::Versions::CURRENT, in_use: version };
    for (configuration, why) in [
        (
            Configuration { first_slot: Slot(u64::MAX - 1), ..genesis.clone() },
            Fatal::ImplausibleConfiguration { epoch },
        ),
        (Configuration { version, ..genesis }, Fatal::WrongRelease(too_old)),
    ] {
        let mut node = started(NodeId(0));
        let clocks = vec![MachineTime::fresh(9, NOW.wall)];
        node.handle_arbiter(
            NOW,
            ArbiterReply::Current { configuration, clocks, version_in_use: Default::default(), mark: None },
        );
        let mut actions = std::iter::from_fn(|| node.poll_action());
        assert!(actions.any(|action| matches!(action, Action::Stop(fatal) if fatal == why)));
    }
}

#[test]
fn rule_7_a_peer_with_another_configuration_of_the_same_epoch_is_not_heard() {
    let is_heard = |keys: [u8; 2]| {
        let [mut receiver, mut sender] = [0, 1].map(|me| {
            let (mut node, key) = (started(NodeId(me)), HashKey::new([keys[usize::from(me)]; 16]));
            let configuration = Configuration::genesis(CLUSTER, types::ShardId(0), Settings::default(), key);
            let clocks = vec![MachineTime::fresh(9, NOW.wall)];
            node.handle_arbiter(
                NOW,
                ArbiterReply::Current {
                    configuration,
                    clocks,
                    version_in_use: Default::default(),
                    mark: None,
                },
            );
            node.advance(NOW, || true);
            node
        });
        let mut datagram = Vec::new();
        sender.poll_datagram(NOW, &mut datagram).expect("a heartbeat is due");
        let Ok((Header::Frame(header), _)) = Header::decode(&datagram) else { panic!("it is a frame") };
        receiver.handle_frame(NOW, NodeId(1), header, &[]).unwrap();
        receiver.peers.heard(sender.id()).is_some()
    };
    assert_eq!([is_heard([7, 7]), is_heard([7, 8])], [true, false]);
    plant(Some(Bug::CompareOnlyEpochs));
    assert!(is_heard([7, 8]));
}

#[test]
fn a_report_of_a_slot_that_no_cluster_reaches_is_malformed() {
    let (mut receiver, mut datagram) = (started(NodeId(0)), Vec::new());
    started(NodeId(1)).poll_datagram(NOW, &mut datagram).expect("a heartbeat is due");
    let Ok((Header::Frame(mut header), _)) = Header::decode(&datagram) else { panic!("it is a frame") };
    for (slot, is_accepted) in [(Slot(1), true), (Slot(u64::MAX), false)] {
        let durable = Point { slot, ..Point::default() };
        header.heartbeat.as_mut().unwrap().report.standing = Standing::Sealed { durable };
        assert_eq!(receiver.handle_frame(NOW, NodeId(1), header.clone(), &[]).is_ok(), is_accepted);
    }
}
