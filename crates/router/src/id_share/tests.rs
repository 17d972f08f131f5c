//! Floods beside honest senders, in a model of one shard's memory.

use std::collections::BTreeMap;
use std::time::Duration;

use types::{AccountId, ClusterId, Grid, Kind, Moment, NodeId, Request, RequestId};

use super::*;
use crate::SendWindows;
use crate::holder::Holders;

const CAPACITY: u64 = 100_000;
/// As many as the default `id_memory` has.
const PAGES: usize = 341;
const WINDOW_S: u64 = 120;
const ROUTERS: u64 = 16;

fn config() -> RouterConfig {
    RouterConfig {
        cluster: ClusterId(7),
        grid: Grid::new(2, 1),
        me: NodeId(0),
        threads: 1,
        in_flight_limit: 1_000,
        slot: Duration::from_millis(1),
        retry_window: Duration::from_secs(WINDOW_S),
        send_windows: SendWindows::default(),
    }
}

/// Some load that one holder sends through one router.
#[derive(Clone, Copy, Default)]
struct Sender {
    /// Those with the same number are counted together.
    holder: usize,
    /// Numbers with the same identity are one holder at different routers. Without one, each is another holder.
    identity: Option<&'static str>,
    caller: &'static str,
    from_second: u64,
    per_second: u64,
    /// Whether its IDs take twice as much as a payment's.
    is_large: bool,
    /// How far its IDs are ahead.
    lead_s: u64,
    /// Whether the shard keeps them longer, as they share pages with IDs that are as far ahead as those pages allow.
    is_pinned: bool,
    /// When the shard is split. The model then follows the child.
    split_at_second: Option<u64>,
}

impl Sender {
    fn life_s(&self, window_s: u64) -> u64 {
        let pinned_s = ledger::Streams::new(window_s * 1_000, PAGES)
            .furthest_beside(self.lead_s * 1_000)
            .div_ceil(1_000);
        window_s + if self.is_pinned { pinned_s } else { self.lead_s }
    }

    fn footprint(&self, second: u64, config: &RouterConfig) -> Footprint {
        let (kind, amount) =
            if self.is_large { (Kind::INCREASE_HOLD, 1 << 62) } else { (Kind::AUTHORIZE, 1) };
        let millis = 1 + second * 1_000;
        let id = RequestId::new(millis + self.lead_s * 1_000, 1);
        Footprint::of(&Request { kind, id, account: AccountId(1), amount, payload: &[] }, millis, config)
    }
}

fn flood(holder: usize, from_second: u64) -> Sender {
    Sender { holder, from_second, per_second: CAPACITY, ..Sender::default() }
}

fn steady(per_second: u64) -> Sender {
    Sender { per_second, ..Sender::default() }
}

/// How many IDs the last of the senders gets in. In each second they take their turns in order.
fn admitted(senders: &[Sender], seconds: u64) -> u64 {
    admitted_through(ROUTERS, senders, seconds)
}

fn admitted_through(routers: u64, senders: &[Sender], seconds: u64) -> u64 {
    admitted_despite(TopSenders::default(), WINDOW_S, routers, senders, seconds)
}

/// One more router tells the replicas this `lie`.
fn admitted_despite(lie: TopSenders, window_s: u64, routers: u64, senders: &[Sender], seconds: u64) -> u64 {
    let config = RouterConfig { retry_window: Duration::from_secs(window_s), ..config() };
    let (mut kept, mut total) = (BTreeMap::new(), 0);
    let mut free = CAPACITY;
    let key = |number: usize| {
        let identity = senders.iter().find(|it| it.holder == number).and_then(|it| it.identity);
        SenderKey::of_holder(identity.unwrap_or(&number.to_string()))
    };
    let mut shard = ShardId(0);
    let holders: Vec<_> = (0..=ROUTERS as usize).map(|number| SentIds::new(key(number), &config)).collect();
    // A short window has as many turns as a long one, or a single turn would take much of the memory.
    let turns = WINDOW_S / window_s;
    for turn in 0..seconds * turns {
        free += kept.remove(&turn).unwrap_or(0);
        let second = turn / turns;
        let period = Period::at(Moment(0) + Duration::from_secs(turn) / turns as u32, &config);
        if senders.iter().any(|it| it.split_at_second == Some(second)) {
            shard = ShardId(1);
            holders.iter().for_each(|it| it.inherit(ShardId(0), shard));
        }
        // The routers hear of each other a turn late.
        let top =
            TopSenders::sum(holders.iter().map(|it| it.top_senders(shard, period)).chain([lie])).rounded(0);
        for (place, sender) in (1..).zip(senders).filter(|(_, it)| second >= it.from_second) {
            let (footprint, size) = (sender.footprint(second, &config), 1 + u64::from(sender.is_large));
            let claim = Claim { shard, period, caller: sender.caller, footprint };
            let sent = &holders[sender.holder];
            let life_s = sender.life_s(window_s);
            for _ in 0..sender.per_second / turns {
                let room = IdRoom::new(CAPACITY * IdRoom::BYTES_FOR_AN_ID, free * IdRoom::PARTS / CAPACITY);
                let share = room.map_or(Share::Own, |room| {
                    sent.share(claim, &Crowd { room, senders: top }, 0, routers, &config)
                });
                if free < size || share == Share::Beyond {
                    break;
                }
                sent.count(0, claim, share);
                *kept.entry(turn + life_s * turns).or_default() += size;
                free -= size;
                total += u64::from(place == senders.len());
            }
        }
    }
    total
}

#[test]
fn a_holder_that_is_alone_gets_nine_tenths() {
    let rate = CAPACITY * 9 / 10 / WINDOW_S;
    assert_eq!(admitted(&[steady(rate)], 1_000), rate * 1_000);
}

#[test]
fn so_does_one_with_large_ids_from_the_future() {
    let rate = CAPACITY * 9 / 10 / 2 / (WINDOW_S + 60);
    assert_eq!(admitted(&[Sender { is_large: true, lead_s: 60, ..steady(rate) }], 1_000), rate * 1_000);
}

#[test]
fn a_flood_takes_nothing_from_a_busy_holder_that_sends_less() {
    let rate = CAPACITY / 4 / WINDOW_S;
    assert_eq!(admitted(&[flood(1, 200), steady(rate)], 1_000), rate * 1_000);
}

#[test]
fn nor_does_it_in_the_child_of_a_split() {
    for (part, second) in [50, 10, 4].into_iter().flat_map(|part| [210, 300, 319, 400].map(|it| (part, it))) {
        let rate = CAPACITY / part / WINDOW_S;
        let senders = [flood(1, 200), steady(rate)].map(|it| Sender { split_at_second: Some(second), ..it });
        assert_eq!(admitted(&senders, 700), rate * 700, "with 1/{part}, and a split at {second} s");
    }
}

#[test]
fn nor_does_a_flood_of_large_ids_or_of_ids_from_the_future() {
    let rate = CAPACITY / 4 / WINDOW_S;
    for (is_large, lead_s) in [(true, 0), (false, 60), (true, 60)] {
        let flood = Sender { is_large, lead_s, ..flood(1, 200) };
        assert_eq!(admitted(&[flood, steady(rate)], 1_000), rate * 1_000, "{is_large}, {lead_s}");
    }
}

#[test]
fn nor_does_it_where_routers_are_few() {
    let rate = CAPACITY / 4 / WINDOW_S;
    assert_eq!(admitted_through(3, &[flood(1, 200), steady(rate)], 1_000), rate * 1_000);
}

#[test]
fn nor_does_one_through_an_edge_from_its_other_callers() {
    let rate = CAPACITY / 4 / WINDOW_S;
    let senders = [Sender { caller: "greedy", ..flood(0, 200) }, Sender { caller: "modest", ..steady(rate) }];
    assert_eq!(admitted(&senders, 1_000), rate * 1_000);
}

#[test]
fn a_flood_takes_nothing_from_a_holder_that_needs_almost_half() {
    let rate = CAPACITY * 2 / 5 / WINDOW_S;
    for from_second in (200..260).step_by(7) {
        for (is_large, lead_s) in [(false, 0), (true, 0), (false, 4), (false, 60)] {
            let flood = Sender { is_large, lead_s, ..flood(1, from_second) };
            assert_eq!(
                admitted(&[flood, steady(rate)], 1_000),
                rate * 1_000,
                "{from_second}, {is_large}, {lead_s}"
            );
        }
    }
}

/// How many IDs a steady holder misses beside a `flood`, if it needs so many hundredths of the memory.
fn missed_of(hundredths: u64, lead_s: u64, window_s: u64, flood: Sender) -> u64 {
    let turns = WINDOW_S / window_s;
    let rate = CAPACITY * hundredths / 100 / (window_s + lead_s) / turns * turns;
    let (senders, seconds) = ([flood, Sender { lead_s, ..steady(rate) }], 200 + 3 * (window_s + 60));
    rate * seconds - admitted_despite(TopSenders::default(), window_s, ROUTERS, &senders, seconds)
}

#[test]
fn nor_from_one_whose_clock_is_fast() {
    for (window_s, lead_s) in [(120, 2), (120, 4), (120, 60), (30, 1), (30, 20), (10, 1), (10, 60)] {
        for from_second in [200, 204] {
            assert_eq!(missed_of(40, lead_s, window_s, flood(1, from_second)), 0, "{window_s}, {lead_s}");
        }
    }
}

#[test]
fn nor_where_the_retry_window_is_short() {
    assert_eq!([10, 30].map(|window_s| missed_of(40, 0, window_s, flood(1, 200))), [0, 0]);
}

#[test]
fn nor_does_a_flood_whose_ids_are_kept_longer_than_they_say() {
    for (window_s, lead_s) in [(120, 0), (120, 4), (30, 0), (10, 0)] {
        let flood = Sender { lead_s: 4, is_pinned: true, ..flood(1, 200) };
        assert_eq!(missed_of(40, lead_s, window_s, flood), 0, "{window_s}, {lead_s}");
    }
}

#[test]
fn nor_does_such_a_flood_that_keeps_a_pace() {
    for (window_s, lead_s) in [(120, 4), (120, 20), (30, 1), (30, 4), (30, 30), (10, 1), (10, 4), (10, 30)] {
        for tenths in 5..=10 {
            let flood = Sender { lead_s, is_pinned: true, ..flood(1, 200) };
            let flood = Sender { per_second: CAPACITY * tenths / 10 / flood.life_s(window_s), ..flood };
            // Beside so short a window, the lives in one stream differ by a seventh.
            let hundredths = if window_s == 10 { 35 } else { 40 };
            assert_eq!(missed_of(hundredths, 0, window_s, flood), 0, "{window_s}, {lead_s}, {tenths}");
        }
    }
}

/// See `journal/bugs/routers-key-gets-holders-refused.md`.
#[test]
#[should_panic = "it is displaced"]
fn a_router_that_lies_takes_nothing_from_a_holder_at_another_router() {
    let rate = CAPACITY / 50 / WINDOW_S;
    let lie = [(SenderKey::of_holder("modest"), u64::MAX)].into_iter().collect();
    let senders = [flood(1, 200), Sender { identity: Some("modest"), ..steady(rate) }];
    assert_eq!(admitted_despite(lie, WINDOW_S, ROUTERS, &senders, 1_000), rate * 1_000, "it is displaced");
}

#[test]
fn a_flood_through_every_router_leaves_the_reserve_to_a_newcomer() {
    for (holder, callers) in [(ROUTERS as usize, ["", ""]), (0, ["greedy", "modest"])] {
        let floods =
            (0..ROUTERS).map(|router| Sender { caller: callers[0], ..flood(router as usize, router) });
        let newcomer = Sender { holder, caller: callers[1], from_second: 110, ..steady(1) };
        assert_eq!(admitted(&floods.chain([newcomer]).collect::<Vec<_>>(), 120), 10);
    }
}

/// Floods that turn to one router after another, and so come to each with no past.
fn roaming(caller: &'static str) -> impl Iterator<Item = Sender> {
    (0..ROUTERS).map(move |router| Sender { caller, ..flood(router as usize, 200 + router) })
}

#[test]
fn a_flood_that_roams_among_routers_takes_nothing_from_a_holder_that_keeps_its_pace() {
    let rate = CAPACITY / 50 / WINDOW_S;
    for (holder, [greedy, modest]) in [(ROUTERS as usize, ["", ""]), (3, ["greedy", "modest"])] {
        let senders: Vec<_> =
            roaming(greedy).chain([Sender { holder, caller: modest, ..steady(rate) }]).collect();
        assert_eq!(admitted(&senders, 1_000), rate * 1_000);
    }
}

fn of_one_key(sender: Sender) -> Sender {
    Sender { identity: Some("rogue"), ..sender }
}

#[test]
fn a_flood_that_roams_among_routers_takes_nothing_from_a_holder_that_has_just_begun() {
    let rate = CAPACITY / 50 / WINDOW_S;
    let newcomer = Sender { holder: ROUTERS as usize, from_second: 190, ..steady(rate) };
    let senders: Vec<_> = roaming("").map(of_one_key).chain([newcomer]).collect();
    assert_eq!(admitted(&senders, 300), rate * 110, "it is starved");
    assert_eq!(admitted(&senders, 1_000), rate * 810);
}

#[test]
fn nor_from_one_that_sends_much() {
    let rate = CAPACITY / 4 / WINDOW_S;
    let large = Sender { holder: ROUTERS as usize, ..steady(rate) };
    let senders: Vec<_> = roaming("").map(of_one_key).chain([large]).collect();
    assert_eq!(admitted(&senders, 1_000), rate * 1_000);
}

/// How many IDs a newcomer misses that begins just before these floods, at a rate that would fill a hundredth.
fn missed_beside(floods: impl IntoIterator<Item = Sender>, caller: &'static str) -> u64 {
    let rate = CAPACITY / 100 / WINDOW_S;
    let newcomer = Sender { holder: ROUTERS as usize, from_second: 190, caller, ..steady(rate) };
    rate * 810 - admitted(&floods.into_iter().chain([newcomer]).collect::<Vec<_>>(), 1_000)
}

#[test]
fn nor_does_a_caller_that_roams_among_edges() {
    assert_eq!(["", "modest"].map(|caller| missed_beside(roaming("greedy"), caller)), [0, 0]);
}

#[test]
fn nor_does_a_flood_that_has_kept_a_pace_at_other_routers() {
    let paced = (1..ROUTERS as usize).map(|holder| Sender { holder, ..steady(CAPACITY / 40 / WINDOW_S) });
    assert_eq!(missed_beside([flood(0, 200)].into_iter().chain(paced).map(of_one_key), ""), 0);
}

#[test]
fn nor_does_one_that_makes_up_callers_or_borrows_the_name_of_one() {
    let name = |number: usize| &*number.to_string().leak();
    let made_up = (0..500).map(|it| Sender { caller: name(it), ..flood(it % ROUTERS as usize, 205) });
    let floods =
        [Sender { caller: "modest", ..flood(0, 200) }].into_iter().chain(roaming("").skip(1)).chain(made_up);
    assert_eq!(missed_beside(floods.map(of_one_key), "modest"), 0);
}

#[test]
fn floods_that_keep_their_pace_still_give_way_to_a_newcomer() {
    let (rate, holder) = (CAPACITY / 50 / WINDOW_S, ROUTERS as usize);
    let paced = (0..holder).map(|holder| Sender { holder, ..steady(CAPACITY / ROUTERS / WINDOW_S) });
    let senders: Vec<_> = paced.chain([Sender { holder, from_second: 500, ..steady(rate) }]).collect();
    assert_eq!(admitted(&senders, 1_000) - admitted(&senders, 800), rate * 200);
}

#[test]
fn a_holder_that_makes_up_callers_cannot_take_the_reserve() {
    let made_up = (0..500).map(|number| Sender { caller: number.to_string().leak(), ..flood(1, 0) });
    assert_eq!(admitted(&made_up.chain([steady(1)]).collect::<Vec<_>>(), 30), 30);
}

#[test]
fn a_holder_that_connects_again_is_known_for_as_long_as_its_ids_may_be_kept() {
    let (holders, config) = (Holders::default(), config());
    let sent_by = |(name, seconds): (&str, u64)| {
        let now = Moment(0) + Duration::from_secs(seconds);
        let (holder, period) = (holders.enter(name.into(), name, now, &config), Period::at(now, &config));
        let footprint = Sender { lead_s: 60, ..steady(1) }.footprint(seconds, &config);
        holder.sent_ids.count(0, Claim { shard: ShardId(0), period, caller: "", footprint }, Share::Own);
        holder.sent_ids.to(ShardId(0), period)
    };
    assert_eq!([("a", 179), ("b", 180), ("c", 180), ("a", 359), ("a", 720)].map(sent_by), [1, 1, 1, 2, 1]);
}

#[test]
fn a_router_gives_a_child_its_parents_counts_when_it_hears_of_the_split() {
    let (config, [parent, child]) = (config(), [0, 1].map(ShardId));
    let shared = crate::shared::Shared::new(config, crate::ConnectionLimits::default());
    let map = types::ShardMap::new(types::HashKey::NONE, 1);
    shared.beat(Moment(0), Duration::ZERO, Some(map.clone()));
    let (holder, period) =
        (shared.holders.enter("a".into(), "a", Moment(0), &config), Period::at(Moment(0), &config));
    let footprint = steady(1).footprint(0, &config);
    holder.sent_ids.count(0, Claim { shard: parent, period, caller: "till", footprint }, Share::Own);
    let first_bucket = map.buckets_of(parent).unwrap().middle().unwrap();
    let split = types::Split { parent, child, first_bucket, cut: types::Slot(7) };
    shared.beat(Moment(0), Duration::ZERO, Some(map.with([split])));
    assert_eq!(holder.sent_ids.to(child, period), 1);
    assert_eq!(shared.holders.top_senders(child, period), shared.holders.top_senders(parent, period));
}
