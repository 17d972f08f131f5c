//! How far apart the ends of two branches come, with the real steering on jittery links. The simulator is too slow for minutes of that.

use std::time::Duration;

use types::{Digest, Incarnation, Moment, Tuning, UnixTime};

use crate::Now;
use crate::clock::slot_clock::{Pacers, SlotClock};
use crate::clock::{PACERS, PeerClock, difference, shifted};
use crate::transport::datagram::Clocks;

const NOON: UnixTime = UnixTime(1_800_000_000_000_000_000);
const STEP: Duration = Duration::from_millis(10);
const STEPS_BETWEEN_PINGS: usize = 10;
const LEAST_DELAY_NANOS: f64 = 250e3;

struct Machine {
    clock: SlotClock,
    wall_error: i64,
    crystal_ppm: f64,
    pacers: Vec<(usize, PeerClock)>,
}

impl Machine {
    fn now(&self, nanos: f64) -> Now {
        let monotonic = Moment((nanos * (1.0 + self.crystal_ppm / 1e6)) as u64);
        Now { monotonic, wall: shifted(NOON, nanos as i64 + self.wall_error), ..Now::default() }
    }

    fn time(&self, nanos: f64) -> UnixTime {
        self.clock.time(self.now(nanos).monotonic)
    }
}

/// The greatest skew in a minute, in microseconds. One branch's wall clocks are 20 ms ahead, and the other's as far behind.
fn greatest_skew(depth: usize, mean_jitter_micros: f64) -> u64 {
    let mut state = Digest::default();
    let mut uniform = || {
        state = state.then(&[1]);
        state.0 as f64 / u64::MAX as f64
    };
    let mut machines = Vec::from_iter((0..PACERS * (1 + 2 * depth)).map(|index| {
        let (group, mut clock) = (index / PACERS, SlotClock::default());
        clock.set(Moment(0), NOON);
        let pacers = (0..PACERS).map(|it| (group.saturating_sub(2) * PACERS + it, PeerClock::UNKNOWN));
        let crystal_ppm = if group == 0 { 0.0 } else { 100.0 * uniform() - 50.0 };
        Machine {
            clock,
            wall_error: [20_000_000, -20_000_000][group % 2],
            crystal_ppm,
            pacers: pacers.collect(),
        }
    }));
    let mut delay = || LEAST_DELAY_NANOS - uniform().ln() * mean_jitter_micros * 1e3;
    let mut greatest = 0;
    for step in 1..6_000 {
        let nanos = (STEP * step as u32).as_nanos() as f64;
        for index in PACERS..machines.len() {
            let (now, turn) = (machines[index].now(nanos), (step + index) % STEPS_BETWEEN_PINGS);
            for place in (0..PACERS).filter(|_| turn == 0) {
                // A pacer reports the quickest of the last few questions.
                let (there, back) = ([(); 3].map(|()| delay()).into_iter().fold(f64::MAX, f64::min), delay());
                let pacer = &machines[machines[index].pacers[place].0];
                let (Now { monotonic, wall, .. }, time) =
                    (pacer.now(nanos - back), shifted(pacer.time(nanos), -back as i64));
                let lag = difference(monotonic.0, machines[index].now(nanos - back - there).monotonic.0);
                let lag = Some((Incarnation(0), lag));
                let clocks =
                    Clocks { monotonic, wall, steered: Some(time), reading: time, steady_lag: None, lag };
                let heard = &mut machines[index].pacers[place].1;
                if step % 30 < STEPS_BETWEEN_PINGS {
                    heard.forget_old_delays();
                }
                if step > 80 {
                    heard.trust_delay();
                }
                heard.handle_reading(Incarnation(0), now, &clocks);
            }
            let Machine { clock, pacers, .. } = &mut machines[index];
            let all = Vec::from_iter(
                pacers.iter().filter_map(|(_, it)| Some(it.slot_clock()?.estimate(now.monotonic))),
            );
            clock.steer(
                now.monotonic,
                STEP,
                Pacers { all: &all, others: &[], is_follower: true, is_followed: true },
            );
        }
        let times = || machines.iter().map(|it| it.time(nanos).0);
        greatest = greatest.max(times().max().unwrap() - times().min().unwrap());
    }
    greatest / 1_000
}

#[test]
fn three_steps_stay_within_the_skew_bound() {
    for jitter in [20.0, 300.0, 1_000.0] {
        let skew = greatest_skew(3, jitter);
        assert!(skew < Tuning::default().skew_bound_micros.into(), "{skew} µs with a jitter of {jitter} µs");
    }
}
