use types::{ArbiterReply, ArbiterRequest, HashKey, Incarnation, Point, ReplicaId, Slot};

use super::*;
use crate::membership::peers::Peers;
use crate::transport::datagram::Report;

/// A member of an open epoch of two, which has never heard the other.
struct Scene {
    cx: Context,
    machine: Reconfiguration,
    configuration: Configuration,
    own: Report,
    arbiter: ArbiterClient,
}

impl Scene {
    fn new() -> Self {
        let cx = Context::example();
        let configuration = Configuration {
            epoch: Epoch(5),
            members: [(cx.me(), cx.incarnation), (ReplicaId(1), Incarnation(1))].into(),
            first_slot: Slot(1),
            ..Configuration::genesis(cx.config.cluster, cx.shard(), cx.config.settings, HashKey::new([1; 16]))
        };
        let own = Report { standing: Standing::Open, hears: ReplicaSet::only(cx.me()), ..Report::default() };
        Self {
            cx,
            machine: Reconfiguration::default(),
            configuration,
            own,
            arbiter: ArbiterClient::default(),
        }
    }

    fn step_after(&mut self, wait: Duration) -> &'static str {
        self.cx.awake = self.cx.awake + wait;
        let situation = Situation {
            evidence: Evidence {
                configuration: &self.configuration,
                peers: &Peers::default(),
                own: &self.own,
            },
            arbiter: &self.arbiter,
            has_member_peer: false,
            has_handed_over: false,
            has_closed_ahead: false,
            has_backlog: false,
        };
        match self.machine.advance(&mut self.cx, situation) {
            None => "nothing",
            Some(Step::Read(_) | Step::Prepare(_)) => "read",
            Some(Step::Seal(_)) => "seal",
            Some(Step::Swap(_)) => "swap",
        }
    }

    fn step(&mut self) -> &'static str {
        self.step_after(Duration::ZERO)
    }

    fn call_arbiter(&mut self, has_replied: bool) {
        let (now, configuration) = (self.cx.now, self.configuration.clone());
        let current = ArbiterReply::Current {
            configuration,
            clocks: vec![],
            version_in_use: Default::default(),
            mark: None,
        };
        let reply = if has_replied { current } else { ArbiterReply::Unreachable };
        self.arbiter.ask(&mut self.cx, ArbiterRequest::Read(self.configuration.shard));
        self.arbiter.handle_reply(&mut self.cx, now, Some(&self.configuration), reply);
        self.machine.handle_no_change(has_replied);
    }
}

#[test]
fn a_member_seals_for_a_silent_peer_only_once_the_arbiter_has_replied() {
    let mut scene = Scene::new();
    assert_eq!(scene.step(), "read");
    scene.call_arbiter(false);
    assert_eq!(scene.step_after(Duration::from_secs(60)), "read");
    scene.call_arbiter(true);
    assert_eq!(scene.step(), "seal");
}

#[test]
fn trouble_counts_only_once_it_has_lasted() {
    let mut scene = Scene::new();
    // The peer is not yet given up, but has not begun the epoch.
    scene.own.hears = scene.cx.replicas();
    assert_eq!(scene.step(), "nothing");
    scene.call_arbiter(true);
    assert_eq!(scene.step_after(scene.cx.timing.settle / 2), "nothing");
    assert_eq!(scene.step_after(scene.cx.timing.settle / 2), "read");
    scene.call_arbiter(true);
    assert_eq!(scene.step(), "seal");
}

#[test]
fn no_epoch_ends_while_replicas_disagree() {
    let mut scene = Scene::new();
    scene.step();
    scene.call_arbiter(true);
    scene.own.has_diverged = true;
    assert_eq!(scene.step(), "nothing");
}

#[test]
fn a_sealed_member_swaps_once_and_again_only_after_a_lost_swap_is_settled() {
    let mut scene = Scene::new();
    scene.own.standing = Standing::Sealed { durable: Point::default() };
    scene.call_arbiter(true);
    assert_eq!([scene.step(), scene.step()], ["swap", "nothing"]);
    scene.call_arbiter(false);
    assert_eq!(scene.step(), "read");
    scene.call_arbiter(true);
    assert_eq!(scene.step(), "swap");
}

#[test]
fn a_cold_start_is_stuck_until_the_operator_accepts_the_loss() {
    let mut scene = Scene::new();
    scene.own.standing = Standing::Joining { durable: Point::default(), ready: false, trusted: true };
    scene.call_arbiter(true);
    assert_eq!(scene.step_after(Duration::from_secs(60)), "read");
    assert!(matches!(scene.machine.stuck(), Some(Stuck::Missing { .. })));
    scene.machine.accept_loss(Consent {
        shard: scene.cx.shard(),
        epoch: Epoch(5),
        keep_through: Slot(0),
        awaits_members: false,
    });
    assert_eq!((scene.step(), scene.machine.stuck()), ("swap", None));
}
