//! Ledger time and the memory for IDs, whatever the clocks do. `journal/decisions/calendar.md` has what each part of the rule is for.

mod world;

use std::time::Duration;

use clockwork_ledger::Gap;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::{Clocks, Instruction, Kind, Outcome, RequestId, RulesVersion, Settings, UnixTime};

use self::world::{ACCOUNT, DAY, Phase, Seen, What, World, play};
use crate::resharding::reshard;
use crate::support::{Ask, START_MILLIS, Shard};

const LEAP: i64 = 8 * DAY;
const HOURS: i64 = 3_600;

fn phase(lasts: i64, what: What) -> Phase {
    Phase { lasts, what, ..Phase::default() }
}

fn calm(lasts: i64) -> Phase {
    phase(lasts, What::Busy)
}

/// Only the cluster's clocks are wrong.
fn wrong(lasts: i64, error: i64) -> Phase {
    Phase { error, ..calm(lasts) }
}

fn wrong_everywhere(lasts: i64, error: i64) -> Phase {
    Phase { gateways_error: error, ..wrong(lasts, error) }
}

#[test]
fn a_leap_that_ends_before_half_its_size_leaves_no_trace() {
    let restart = Phase { error: LEAP, ..phase(0, What::Dark) };
    let seen = play(&[calm(300), wrong(1, LEAP), restart, wrong(HOURS, LEAP), calm(300)], 0);
    assert_eq!(seen, Seen::default());
    assert_eq!(
        play(&[calm(300), wrong(29, 60), calm(100), wrong(1_200, -HOURS), calm(100)], 0),
        Seen::default()
    );
}

#[test]
fn clocks_that_were_accepted_behind_must_still_wait_to_be_believed_ahead() {
    let accepted = Phase { error: -DAY, ..phase(1, What::Accept) };
    assert_eq!(play(&[calm(10), accepted, wrong(100, HOURS), calm(100)], 0).early, 0);
}

#[test]
fn a_leap_that_outlasts_half_its_size_is_believed() {
    assert_eq!(play(&[calm(300), wrong(30, 60), calm(300)], 0).early, 60);
}

#[test]
fn a_true_outage_at_the_peak_refuses_and_misdates_nothing() {
    for (outage, after) in [(200, What::Busy), (2 * HOURS, What::Busy), (HOURS, What::Advices)] {
        let seen = play(&[calm(300), phase(outage, What::Dark), phase(outage / 2 + 300, after)], 0);
        assert_eq!(Seen { with_hole: 0, ..seen }, Seen { late: outage + 1, ..Seen::default() });
        assert_eq!(seen.with_hole > 0, outage > 200);
    }
}

#[test]
fn records_are_settled_by_their_true_time_although_the_clocks_err_within_a_gap() {
    let (before, outage) = ([calm(100), phase(HOURS, What::Dark)], calm(HOURS / 2 + 100));
    for error in [2, LEAP] {
        assert!(play(&[&before[..], &[wrong(HOURS / 2, error), outage]].concat(), 0).misdated <= 1);
    }
}

#[test]
fn records_are_settled_by_their_true_time_whichever_way_a_leap_and_an_outage_meet() {
    let (outage, leap) = (phase(HOURS, What::Dark), wrong(100, LEAP));
    let (restart, failover) = (phase(0, What::Dark), Phase { error: LEAP, ..phase(0, What::Down) });
    let stories: [&[Phase]; 7] = [
        &[leap, outage],
        &[leap, outage, leap],
        &[leap, failover, leap, outage],
        &[outage, leap],
        &[outage, calm(100), leap, restart],
        &[outage, calm(100), restart, leap],
        &[outage, calm(100), outage],
    ];
    for story in stories {
        let seen = play(&[&[calm(10)], story, &[calm(10), phase(10, What::Accept)]].concat(), 0);
        assert!(seen.misdated <= 2, "{story:?}: {seen:?}");
    }
}

#[test]
fn an_outage_that_most_machines_ran_through_makes_nothing_late() {
    assert_eq!(play(&[calm(300), phase(LEAP, What::Down), calm(300)], 0), Seen::default());
}

#[test]
fn an_operator_closes_a_gap_at_once_also_after_a_restore() {
    for what in [What::Busy, What::Restore] {
        let mut world = World::new(0);
        [calm(300), phase(HOURS, What::Dark), calm(600)].into_iter().for_each(|it| world.go_through(it));
        let open = Gap {
            wall_ahead_nanos: (HOURS + 1) * 1_000_000_000,
            closes_in: Duration::from_millis(1_201_500),
        };
        assert_eq!(world.calendar().gap(), Some(open));
        [phase(1, what), phase(1, What::Accept)].into_iter().for_each(|it| world.go_through(it));
        assert_eq!(world.calendar().gap(), None);
        world.go_through(calm(300));
        assert_eq!(world.finish().misdated, 0);
    }
}

#[test]
fn small_jumps_of_the_slots_and_the_wall_clocks_together_do_not_add_up() {
    let jumps = (1..100).map(|count| Phase { error: 3 * count, ..phase(1, What::Jump(3)) });
    assert_eq!(
        play(&Vec::from_iter([calm(100)].into_iter().chain(jumps).chain([calm(100)])), 0),
        Seen::default()
    );
}

#[test]
fn gateways_that_leap_at_the_peak_leave_a_hole_only_where_their_ids_were() {
    const FAR: i64 = 4 * HOURS;
    let leaps = [wrong_everywhere(300, FAR), calm(300), wrong_everywhere(300, FAR / 2), calm(300)];
    let mut world = World::new(0);
    [calm(300)].into_iter().chain(leaps).for_each(|it| world.go_through(it));
    let start = START_MILLIS as i64 / 1_000;
    let holes = Vec::from_iter(
        world.shard.ledger.holes().iter().map(|it| [it.start, it.end].map(|it| it as i64 / 1_000 - start)),
    );
    let leaps = [FAR / 2 + 900, FAR + 300].map(|first| first - 10..first + 310);
    assert!(
        holes.len() == 2 && holes.iter().zip(leaps).all(|(hole, ids)| hole.iter().all(|it| ids.contains(it))),
        "{holes:?}"
    );
    [phase(1, What::Split), phase(1, What::Restore), phase(FAR - 1_500, What::Idle), calm(1_200)]
        .into_iter()
        .for_each(|it| world.go_through(it));
    assert!((200..320).contains(&world.finish().refused));
}

#[test]
fn blocks_still_name_the_newest_id_once_all_its_pages_are_gone() {
    let mut world = World::new(0);
    [wrong_everywhere(10, LEAP), wrong_everywhere(10, DAY), calm(1)]
        .into_iter()
        .for_each(|it| world.go_through(it));
    let flood = (1..10_000).map(|it| Ask::new(Kind::CREDIT, ACCOUNT, RequestId::new(START_MILLIS, it), 1));
    world.log(&Vec::from_iter(flood));
    assert!(world.shard.ledger.holes().last().unwrap().end > START_MILLIS + (LEAP as u64 + 10) * 1_000);
}

#[test]
fn many_leaps_leave_few_holes() {
    let mut world = World::new(0);
    world.go_through(calm(200));
    (1..40).for_each(|count| world.go_through(wrong_everywhere(60, count * DAY)));
    assert_eq!(world.shard.ledger.holes().len(), 17);
}

#[test]
fn a_payment_from_a_leap_can_be_retried_and_reversed_after_it() {
    let mut world = World::new(0);
    world.go_through(wrong(1, LEAP));
    let [id, other] = [1, 2].map(|it| RequestId::new(START_MILLIS + LEAP as u64 * 1_000, it));
    let payment = [Ask::new(Kind::AUTHORIZE, ACCOUNT, id, 7)];
    let first = world.log(&payment);
    world.go_through(calm(1));
    assert_eq!((first[0].outcome, world.log(&payment)), (Outcome::OK, first));
    let reversals = [id, other].map(|id| Ask::new(Kind::REVERSE, ACCOUNT, id, 0));
    assert_eq!(
        Vec::from_iter(world.log(&reversals).iter().map(|it| it.outcome)),
        [Outcome::OK, Outcome::INVALID]
    );
}

fn running_at(wall_millis: u64) -> Option<Clocks> {
    Some(Clocks {
        ran: Duration::MAX,
        is_accepted: false,
        ..Clocks::accepted(UnixTime(wall_millis * 1_000_000))
    })
}

#[test]
fn an_entry_that_enforces_the_window_refuses_every_older_id_whether_or_not_it_is_known() {
    let mut shard = Shard::new(Settings::default());
    shard.open(ACCOUNT, 10, 0, &[]);
    let (known, unknown) = (shard.new_id(), shard.new_id());
    shard.send(Kind::AUTHORIZE, ACCOUNT, known, 1);
    let mut send_both = |later, enforces_window| {
        shard.now_millis += later;
        shard.clocks =
            Some(Clocks { enforces_window, ..Clocks::accepted(UnixTime(shard.now_millis * 1_000_000)) });
        [known, unknown].map(|id| shard.send(Kind::AUTHORIZE, ACCOUNT, id, 1).0)
    };
    assert_eq!(send_both(Settings::default().retry_window_millis + 1_000, true), [Outcome::TOO_OLD; 2]);
    assert_eq!(send_both(1, false), [Outcome::OK; 2]);
}

#[test]
fn the_calendar_begins_at_the_time_of_its_first_slot_and_no_image_has_it_before() {
    let mut shard = Shard { rules: RulesVersion::CHECKED, ..Shard::new(Settings::default()) };
    shard.open(ACCOUNT, 10, 0, &[]);
    let id = shard.new_id();
    shard.ask(&Ask::instruct(
        ACCOUNT,
        id,
        Instruction::PlaceHold { amount: 4, lifetime_millis: 2_000, up_to: false },
    ));
    shard.snapshot(4096);
    assert_eq!(shard.image.calendar(), None);
    (shard.ledger, shard.rules) = (shard.load().unwrap(), RulesVersion::RELEASE_0_5);
    let balances = [1, 2].map(|_| {
        shard.now_millis += 1_000;
        shard.clocks = running_at(shard.now_millis + LEAP as u64 * 1_000);
        shard.send_new(Kind::READ, ACCOUNT, 0).1
    });
    assert_eq!(balances, [6, 10]);
    assert_eq!(shard.ledger.calendar().unwrap().time.millis(), START_MILLIS + 2_000);
}

#[test]
fn a_restore_under_clocks_that_are_ahead_does_not_believe_them() {
    let restore = Phase { error: LEAP, ..phase(100, What::Restore) };
    assert_eq!(play(&[calm(100), wrong(10, LEAP), restore, calm(100)], 0).early, 0);
}

#[test]
fn a_restore_under_clocks_that_are_behind_does_not_set_time_back() {
    let mut old = [Shard { clocks: running_at(START_MILLIS + 9_000), ..Shard::new(Settings::default()) }];
    old[0].open(ACCOUNT, 0, 0, &[]);
    let mut new = reshard(0, Settings::default(), &mut old, |_| true).unwrap();
    let times = [0, 4_000, 8_000, 12_000, 16_000].map(|later| {
        (new.now_millis, new.clocks) = (START_MILLIS + later, running_at(START_MILLIS + later));
        new.send_new(Kind::READ, ACCOUNT, 0);
        new.ledger.calendar().unwrap().time.millis() - START_MILLIS
    });
    assert_eq!(times, [9_000, 13_000, 13_000, 13_000, 16_000]);
}

fn random_story(seed: u64) -> Vec<Phase> {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let size = |random: &mut Xoshiro256PlusPlus| {
        let digits = [2.0, 3.0, 7.0][random.random_range(0..3)];
        10f64.powf(random.random_range(0.0..digits)) as i64
    };
    let (mut story, are_clocks_right) = (vec![calm(150)], random.random_ratio(1, 5));
    for _ in 0..random.random_range(1..=6) {
        let rare = [What::Accept, What::Split, What::Restore, What::NewArchive, What::Jump(size(random))];
        let usual = [What::Busy, What::Busy, What::Advices, What::Idle, What::Down, What::Dark, What::Dark];
        let what = [&rare[..], &usual].concat()[random.random_range(0..rare.len() + usual.len())];
        let error = [0, size(random), size(random), -size(random)][random.random_range(0..4)]
            * i64::from(!are_clocks_right);
        let is_down = matches!(what, What::Down | What::Dark);
        let lasts = if is_down { size(random) } else { 10f64.powf(random.random_range(0.0..2.9)) as i64 };
        story.push(Phase { lasts, what, error, gateways_error: error * random.random_range(0..2) });
    }
    story.push(calm(500));
    story
}

/// `CLOCK_STORIES` asks for more of them.
#[test]
fn random_stories_keep_every_promise() {
    let count = std::env::var("CLOCK_STORIES").map_or(40, |it| it.parse().unwrap());
    let mut all = Vec::new();
    for (seed, story) in (0..count).map(|seed| (seed, random_story(seed))) {
        all.push(
            std::panic::catch_unwind(|| play(&story, seed))
                .unwrap_or_else(|_| panic!("seed {seed}: {story:?}")),
        );
        let is_sound = story.iter().all(|it| it.error == 0 && it.gateways_error == 0);
        let outages = story.iter().filter(|it| matches!(it.what, What::Down | What::Dark));
        let (seen, down_for) = (all[seed as usize], outages.map(|it| it.lasts).sum::<i64>());
        // After an outage of months, the story may end with its gap still open.
        let is_dated = seen.misdated <= 1 || down_for > 900;
        assert!(
            !is_sound || (seen.early == 0 && seen.late <= down_for + 5 && is_dated),
            "seed {seed}: {seen:?}"
        );
    }
    let count_of = |figure: fn(&Seen) -> i64| all.iter().filter(|it| figure(it) > 5).count();
    let counts = [
        count_of(|it| it.early),
        count_of(|it| it.late),
        count_of(|it| it.refused),
        count_of(|it| it.with_hole),
    ];
    println!(
        "of {count} stories, so many were early, were late, had refusals and had holes for over 5 s: {counts:?}"
    );
    assert!(counts.iter().all(|&it| it > 0));
}
