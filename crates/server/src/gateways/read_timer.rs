//! When a busy I/O thread reads its sockets: as late as still gets the requests to the core in time for their slot.

use std::ops::Range;
use std::time::Duration;

use types::Moment;

/// The lead shrinks by this part of a slot after a read that ends in time.
const STEPS_IN_A_SLOT: u32 = 1_000;
/// It grows by so many steps after one that does not, and so settles where one read in twenty is late.
const STEPS_WHEN_LATE: u32 = 19;
/// After a long read the answers get as long, but at most so many slots: the thread may only have been paused.
const MOST_SLOTS_FOR_ANSWERS: u32 = 16;

#[derive(Debug)]
pub struct ReadTimer {
    slot: Duration,
    /// How long before the core's intake a read begins. It covers waking up as well as reading.
    lead: Duration,
    last_input: Option<Moment>,
    /// The intake that the next read is for, while the thread is busy.
    aim: Option<Moment>,
}

impl ReadTimer {
    pub fn new(slot: Duration) -> Self {
        Self { slot, lead: slot / 8, last_input: None, aim: None }
    }

    /// When to read next. With `None`, input is so rare that the thread should wait for it instead.
    pub fn due(&self) -> Option<Moment> {
        self.aim.map(|aim| Moment(0) + (aim - (Moment(0) + self.lead)))
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.due().is_some_and(|due| due <= now)
    }

    /// Plans the read after one that took this `span`. The core takes requests at `intake`, and whole slots from it.
    pub fn note_read(&mut self, span: Range<Moment>, had_input: bool, intake: Moment) {
        let served = self.aim.filter(|_| self.is_due(span.start));
        if let Some(aim) = served {
            let step = self.slot / STEPS_IN_A_SLOT;
            let lead = if span.end > aim { self.lead + step * STEPS_WHEN_LATE } else { self.lead - step };
            self.lead = lead.clamp(step, self.slot / 3);
        } else if self.aim.is_some() {
            return;
        }
        let follows_input = self.last_input.is_some_and(|last| span.start - last < self.slot);
        self.last_input = had_input.then_some(span.start).or(self.last_input);
        self.aim = (had_input && (served.is_some() || follows_input)).then(|| {
            // The core's times move a little, which must not make one intake look like the next.
            let next = served.map_or(span.end, |aim| aim + self.slot / 2);
            // A flood may not take all of the time from the answers.
            let overrun = (span.end - span.start).saturating_sub(self.slot);
            let earliest = next.max(span.end + self.lead + overrun.min(self.slot * MOST_SLOTS_FOR_ANSWERS));
            let slot = self.slot.as_nanos() as u64;
            earliest + Duration::from_nanos((intake.0 % slot + slot - earliest.0 % slot) % slot)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLOT: Duration = Duration::from_millis(1);
    const INTAKE: Moment = at(750);

    const fn at(micros: u64) -> Moment {
        Moment(micros * 1_000)
    }

    fn busy() -> ReadTimer {
        let mut timer = ReadTimer::new(SLOT);
        timer.note_read(at(5_000)..at(5_010), true, INTAKE);
        timer.note_read(at(5_100)..at(5_110), true, INTAKE);
        timer
    }

    #[test]
    fn rare_input_is_waited_for_and_frequent_input_is_read_before_each_intake() {
        let mut timer = ReadTimer::new(SLOT);
        for start in [0, 2_000, 4_000] {
            timer.note_read(at(start)..at(start + 10), true, INTAKE);
            assert_eq!(timer.due(), None);
        }
        let mut timer = busy();
        assert_eq!(timer.due(), Some(at(5_625)));
        timer.note_read(at(5_630)..at(5_640), true, at(760));
        assert_eq!(timer.due(), Some(at(6_636)));
        timer.note_read(at(6_640)..at(6_650), false, INTAKE);
        assert_eq!(timer.due(), None);
    }

    #[test]
    fn a_pause_in_the_middle_of_a_read_is_not_followed_by_another() {
        let mut timer = busy();
        timer.note_read(at(5_630)..at(6_000_000), true, INTAKE);
        assert!(timer.is_due(at(6_020_000)), "{timer:?}");
    }

    #[test]
    fn reads_begin_just_early_enough_for_nearly_all_to_end_in_time() {
        let mut timer = busy();
        for micros in [250, 40] {
            let (takes, mut late) = (Duration::from_micros(micros), 0);
            for _ in 0..1_000 {
                let (start, aim) = (timer.due().unwrap(), timer.aim.unwrap());
                late += u32::from(start + takes > aim);
                timer.note_read(start..start + takes, true, INTAKE);
            }
            assert!(late < 60 && timer.lead.abs_diff(takes) < SLOT / 50, "{late} late, {timer:?}");
        }
    }
}
