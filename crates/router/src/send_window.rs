//! When gateways may send.
//!
//! A message costs the router a hundred times what a request does. A quiet router lets gateways send at once. A
//! busy one gives each a send window in every period, so that requests are batched into fewer messages. The period is the
//! shortest that keeps the router within its budget of messages, since every request waits half of it on average.
//!
//! A period that is too long costs a millisecond or two, while one that is too short overloads the router. So a surge gets a
//! period that is sure to be enough at once, and only a long lull shortens it.

use std::time::Duration;

use types::Moment;

/// The periods to choose from.
const PERIODS_MICROS: [u64; 13] =
    [0, 250, 500, 750, 1_000, 1_500, 2_000, 2_500, 3_000, 4_000, 5_000, 6_000, 8_000];
/// How long traffic is watched before the period is chosen again: several periods, so a change has told.
const WINDOW: Duration = Duration::from_millis(25);
/// A period shortens only if this many windows in a row allow it. A pause looks like a lull, and the flood that
/// follows it is the worst time to end the send windows. Each change also costs a write to every gateway's stream.
const WINDOWS_TO_SHORTEN: u32 = 40;
/// How long traffic is watched for a surge.
const GLANCE: Duration = Duration::from_millis(1);
/// A surge is well over the budget at this many glances in a row. What a short pause has left is read in fewer.
const GLANCES_OF_A_SURGE: u32 = 3;

/// The bounds within which a router chooses its period.
#[derive(Clone, Copy, Debug)]
pub struct SendWindows {
    /// The messages in a second that it aims to stay under.
    pub budget_per_s: u64,
    /// The longest period, however many messages that lets in.
    pub longest: Duration,
}

impl Default for SendWindows {
    /// A longer period would use up too much of the 10 ms that a request may take.
    fn default() -> Self {
        Self { budget_per_s: 50_000, longest: Duration::from_millis(4) }
    }
}

/// Running totals of what gateways have sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub messages: u64,
    pub requests: u64,
    /// Those that are open now.
    pub connections: u64,
}

/// Turns running totals into rates.
#[derive(Debug, Default)]
struct Meter {
    since: Moment,
    before: Traffic,
}

impl Meter {
    /// The messages and the requests in a second since the last reading, if that is at least `span` ago.
    fn read(&mut self, now: Moment, total: Traffic, span: Duration) -> Option<(u64, u64)> {
        let elapsed = Some(now - self.since).filter(|&elapsed| elapsed >= span)?;
        let Self { before, .. } = std::mem::replace(self, Self { since: now, before: total });
        let per_s = |count: u64| count * 1_000_000 / elapsed.as_micros() as u64;
        Some((per_s(total.messages - before.messages), per_s(total.requests - before.requests)))
    }
}

/// Chooses the router's period.
#[derive(Debug, Default)]
pub struct Pacer {
    send_windows: SendWindows,
    /// Which of the periods is in force.
    step: usize,
    window: Meter,
    glance: Meter,
    surging_glances: u32,
    lull: Lull,
}

/// The windows in a row that have allowed a shorter period.
#[derive(Debug, Default)]
struct Lull {
    windows: u32,
    /// The longest that any of them chose.
    step: usize,
}

impl Pacer {
    pub fn new(send_windows: SendWindows) -> Self {
        Self { send_windows, ..Self::default() }
    }

    /// The period from `now` on, given the totals so far.
    pub fn period(&mut self, now: Moment, total: Traffic) -> Duration {
        if let Some((messages, requests)) = self.window.read(now, total, WINDOW) {
            self.move_to(self.choose(messages, requests).min(self.enough_for(total.connections)));
        }
        if let Some((messages, _)) = self.glance.read(now, total, GLANCE) {
            let is_surging = messages > self.send_windows.budget_per_s / 2 * 3;
            self.surging_glances = if is_surging { self.surging_glances.saturating_add(1) } else { 0 };
            let enough = self.enough_for(total.connections);
            if self.surging_glances >= GLANCES_OF_A_SURGE && enough > self.step {
                self.move_to(enough);
            }
        }
        Duration::from_micros(if self.step >= 9 { types::trial::get(4, 4000) } else { PERIODS_MICROS[self.step] })
    }

    /// The shortest period that keeps to the budget even if every connection uses every send window, or else the longest.
    fn enough_for(&self, connections: u64) -> usize {
        let SendWindows { budget_per_s, longest } = self.send_windows;
        let last = PERIODS_MICROS.partition_point(|&period| Duration::from_micros(period) <= longest) - 1;
        (1..last).find(|&step| connections * 1_000_000 / PERIODS_MICROS[step] <= budget_per_s).unwrap_or(last)
    }

    fn move_to(&mut self, chosen: usize) {
        let (windows, step) = (self.lull.windows + 1, self.lull.step.max(chosen));
        if chosen < self.step && windows < WINDOWS_TO_SHORTEN {
            self.lull = Lull { windows, step };
        } else {
            (self.step, self.lull) = (step, Lull::default());
        }
    }

    /// If every gateway uses every send window, messages are inversely proportional to the period. Otherwise they
    /// change by less. So scaling gives a floor for longer periods and a ceiling for shorter ones.
    fn choose(&self, messages: u64, requests: u64) -> usize {
        let scaled = |step: usize| (messages * PERIODS_MICROS[self.step]).checked_div(PERIODS_MICROS[step]);
        let (budget_per_s, last) = (self.send_windows.budget_per_s, PERIODS_MICROS.len() - 1);
        if messages > budget_per_s {
            (self.step + 1..last).find(|&step| scaled(step) <= Some(budget_per_s)).unwrap_or(last)
        } else {
            // A shorter period is tried only if it is sure to leave a margin, so that the choice does not flap.
            let ceiling = |step| scaled(step).map_or(requests, |scaled| scaled.min(requests));
            (0..self.step).find(|&step| ceiling(step) <= budget_per_s / 50 * 49).unwrap_or(self.step)
        }
    }
}

/// Where in each period a connection's send window lies, in 65,536ths.
#[derive(Clone, Copy, Debug)]
pub struct Phase(u16);

impl Phase {
    /// Steps of the golden ratio spread any number of connections evenly, without moving the earlier ones.
    pub fn of_connection(ordinal: u64) -> Self {
        Self((ordinal.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16)
    }

    /// The time from `now` to the next send window.
    pub fn next_send_window_in(self, now: Moment, period: Duration) -> Duration {
        let period = period.as_nanos() as u64;
        let Some(into_period) = now.0.checked_rem(period) else { return Duration::ZERO };
        let send_window = (period * u64::from(self.0)) >> 16;
        Duration::from_nanos((send_window + period - into_period) % period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A router whose gateways all send at random times, at the same rate.
    #[derive(Default)]
    struct Router {
        pacer: Pacer,
        now: Moment,
        total: Traffic,
    }

    impl Router {
        /// The period in microseconds after each of 50 windows.
        fn run(&mut self, gateways: f64, requests_per_s: f64) -> Vec<u128> {
            self.total.connections = 2 * gateways as u64;
            let window = |_| {
                let period = self.pacer.period(self.now, self.total).as_secs_f64();
                let send_windows_used = 1.0 - (-requests_per_s / gateways * period).exp();
                let messages_per_s =
                    if period > 0.0 { gateways * send_windows_used / period } else { requests_per_s };
                self.total.messages += (messages_per_s * WINDOW.as_secs_f64()) as u64;
                self.total.requests += (requests_per_s * WINDOW.as_secs_f64()) as u64;
                self.now = self.now + WINDOW;
                self.pacer.period(self.now, self.total).as_micros()
            };
            (0..50).map(window).collect()
        }
    }

    #[test]
    fn a_quiet_router_has_no_send_windows() {
        assert_eq!(Router::default().run(2_000.0, 40_000.0), [0; 50]);
    }

    #[test]
    fn a_busy_router_soon_settles_on_the_shortest_period_within_its_budget() {
        assert_eq!(Router::default().run(4.0, 1e6)[4..], [250; 46]);
        assert_eq!(Router::default().run(90.0, 4e5)[4..], [2_000; 46]);
    }

    #[test]
    fn the_period_is_capped_however_many_gateways_there_are() {
        assert_eq!(Router::default().run(2_000.0, 3e6)[4..], [4_000; 46]);
    }

    #[test]
    fn a_larger_budget_shortens_the_period_and_a_higher_cap_lengthens_it() {
        let settled = |budget_per_s, longest| {
            let pacer = Pacer::new(SendWindows { budget_per_s, longest: Duration::from_millis(longest) });
            Router { pacer, ..Router::default() }.run(500.0, 3e6)[19]
        };
        assert_eq!([settled(260_000, 4), settled(50_000, 7), settled(50_000, 0)], [2_000, 6_000, 0]);
    }

    #[test]
    fn send_windows_shorten_and_end_as_traffic_falls() {
        let mut router = Router::default();
        router.run(2_000.0, 3e6);
        assert_eq!(router.run(40.0, 1e6), [&[4_000; 39][..], &[1_000; 11]].concat());
        assert_eq!(router.run(2_000.0, 10_000.0), [&[1_000; 39][..], &[0; 11]].concat());
    }

    #[test]
    fn a_surge_gets_send_windows_within_milliseconds_but_what_a_pause_has_left_does_not() {
        let mut router = Router::default();
        router.run(2_000.0, 10_000.0);
        let mut after = |messages: [u64; 4]| {
            messages.map(|count| {
                (router.now, router.total.messages) = (router.now + GLANCE, router.total.messages + count);
                router.pacer.period(router.now, router.total).as_micros()
            })
        };
        assert_eq!(after([200, 100, 10, 10]), [0; 4]);
        assert_eq!(after([900; 4]), [0, 0, 4_000, 4_000]);
    }

    #[test]
    fn a_pause_of_the_node_does_not_end_the_send_windows() {
        let mut router = Router::default();
        let before = router.run(2_000.0, 3e6)[19];
        router.now = router.now + 10 * WINDOW;
        assert_eq!(router.pacer.period(router.now, router.total).as_micros(), before);
    }

    #[test]
    fn send_windows_are_spread_evenly_over_the_period_and_keep_their_place_in_it() {
        let period = Duration::from_millis(4);
        let mut in_each_millisecond = [0; 4];
        for phase in (0..400).map(Phase::of_connection) {
            let send_window_after =
                |now: Moment| (now + phase.next_send_window_in(now, period)).0 % 4_000_000;
            assert_eq!(send_window_after(Moment(0)), send_window_after(Moment(987_654_321)));
            in_each_millisecond[send_window_after(Moment(0)) as usize / 1_000_000] += 1;
        }
        assert!(
            in_each_millisecond.iter().all(|count| (98..=102).contains(count)),
            "{in_each_millisecond:?}"
        );
    }
}
