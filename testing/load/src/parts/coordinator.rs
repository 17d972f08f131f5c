//! What a part answers when another calls it. Every call is safe to repeat, and none does more than pass on data.

use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::buckets::Buckets;
use crate::clock::Clock;

/// A part that has not been heard from for this long is given up.
pub(super) const SILENCE: Duration = Duration::from_secs(90);
/// A call that waits for a round is answered after this long in any case.
const HOLD: Duration = Duration::from_secs(1);

/// What a part brings to a round: a value, or why it cannot go on.
pub(super) type Saying = Result<Bytes, String>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Call {
    /// To part 0. Answered with every part's saying, or with nothing while one is missing.
    Say {
        part: u32,
        round: u32,
        saying: Saying,
    },
    /// To part 0: this part is still at work.
    Pulse {
        part: u32,
    },
    /// To part 0: this part will not call again.
    Leave {
        part: u32,
    },
    Time,
    Records {
        bucket: u32,
        piece: usize,
    },
    Findings,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Nothing,
    Sayings(Vec<Saying>),
    /// Unix nanoseconds.
    Time(u64),
    Records {
        bytes: Bytes,
        has_more: bool,
    },
    Findings(Bytes),
    Refusal(String),
}

struct Attendance {
    /// When each part was last heard from, or `None` once it has left.
    heard: Vec<Option<Instant>>,
    rounds: BTreeMap<u32, Vec<Option<Saying>>>,
}

impl Attendance {
    fn is_gone(heard: Option<Instant>) -> bool {
        heard.is_none_or(|heard| heard.elapsed() > SILENCE)
    }

    /// A part that is gone gets a failure for its saying. That stands even if it comes back, so that all parts
    /// learn the same of every round, and take the same path.
    fn close(&mut self, round: u32) -> Option<Vec<Saying>> {
        let sayings = self.rounds.get_mut(&round)?;
        for (saying, _) in sayings.iter_mut().zip(&self.heard).filter(|(_, heard)| Self::is_gone(**heard)) {
            saying.get_or_insert_with(|| {
                Err(format!("it has left, or been silent for {} s", SILENCE.as_secs()))
            });
        }
        sayings.iter().all(Option::is_some).then(|| sayings.iter().flatten().cloned().collect())
    }
}

pub(super) struct Coordinator {
    clock: Clock,
    attendance: Mutex<Attendance>,
    changed: Condvar,
    pub history: OnceLock<Buckets>,
    pub findings: OnceLock<Bytes>,
}

impl Coordinator {
    pub fn new(parts: u32, clock: Clock) -> Self {
        let attendance =
            Attendance { heard: vec![Some(Instant::now()); parts as usize], rounds: BTreeMap::new() };
        let (changed, history, findings) = Default::default();
        Self { clock, attendance: Mutex::new(attendance), changed, history, findings }
    }

    pub fn answer(&self, call: Call) -> Reply {
        let answer = match call {
            Call::Say { part, round, saying } => self.say(part, round, saying),
            Call::Pulse { part } => self.note(part, Some(Instant::now())).map(|_| Reply::Nothing),
            Call::Leave { part } => self.note(part, None).map(|_| Reply::Nothing),
            Call::Time => Ok(Reply::Time(self.clock.now().0)),
            Call::Records { bucket, piece } => self.read(bucket, piece),
            Call::Findings => {
                self.findings.get().cloned().map(Reply::Findings).ok_or("it has no findings".into())
            }
        };
        answer.unwrap_or_else(Reply::Refusal)
    }

    /// Waits a little for the others to leave, so that none of them misses the last round.
    pub fn wait_until_alone(&self) {
        let has_other_parts = |it: &mut Attendance| !it.heard.iter().all(|&heard| Attendance::is_gone(heard));
        drop(self.changed.wait_timeout_while(self.attendance(), 10 * HOLD, has_other_parts));
    }

    fn attendance(&self) -> MutexGuard<'_, Attendance> {
        self.attendance.lock().expect("nothing panics while it holds the attendance")
    }

    fn note(&self, part: u32, time: Option<Instant>) -> Result<MutexGuard<'_, Attendance>, String> {
        let mut attendance = self.attendance();
        let count = attendance.heard.len();
        let heard =
            attendance.heard.get_mut(part as usize).ok_or(format!("its load has only {count} parts"))?;
        *heard = heard.and(time);
        if time.is_none() {
            self.changed.notify_all();
        }
        Ok(attendance)
    }

    fn say(&self, part: u32, round: u32, saying: Saying) -> Result<Reply, String> {
        let mut attendance = self.note(part, Some(Instant::now()))?;
        let count = attendance.heard.len();
        let has_left = attendance.heard[part as usize].is_none();
        let said = attendance.rounds.entry(round).or_insert_with(|| vec![None; count]);
        let first = said[part as usize].get_or_insert_with(|| saying.clone());
        if first.is_ok() && *first != saying {
            if has_left {
                // It has come early for the next load, and must keep asking until that load's part 0 has the port.
                drop(attendance);
                thread::sleep(HOLD);
                return Ok(Reply::Nothing);
            }
            return Err(format!("another process is part {part}; give each its own --part"));
        }
        if let Some(sayings) = attendance.close(round) {
            self.changed.notify_all();
            return Ok(Reply::Sayings(sayings));
        }
        let waited = self.changed.wait_timeout_while(attendance, HOLD, |it| it.close(round).is_none());
        let (mut attendance, _) = waited.expect("nothing panics while it holds the attendance");
        Ok(attendance.close(round).map_or(Reply::Nothing, Reply::Sayings))
    }

    fn read(&self, bucket: u32, piece: usize) -> Result<Reply, String> {
        let history = self.history.get().ok_or("its history is not finished")?;
        let (bytes, has_more) =
            history.read(bucket, piece).map_err(|error| format!("it cannot read its history: {error}"))?;
        Ok(Reply::Records { bytes: bytes.into(), has_more })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_process_for_a_part_is_refused_unless_the_first_has_left() {
        let coordinator = Coordinator::new(1, Clock::new());
        let arrive =
            |name| coordinator.answer(Call::Say { part: 0, round: 0, saying: Ok(Bytes::from_static(name)) });
        assert!(matches!(arrive(b"first"), Reply::Sayings(_)));
        assert!(matches!(arrive(b"second"), Reply::Refusal(_)));
        coordinator.answer(Call::Leave { part: 0 });
        assert!(matches!(arrive(b"second"), Reply::Nothing));
    }
}
