//! Choosing among the sources of one log or checkpoint. Joiners and backups both go by this.
//!
//! A source that fails, or is slower than the log, is left for the best of the others. A source's *speed* is how much of the log's
//! time it brings in a second. One that has not been tried counts as the best, one that has failed as the worst, and none is ever ruled out.

use std::collections::BTreeMap;
use std::time::Duration;

/// A source has this long to gain on its log.
const TIME_TO_GAIN: Duration = Duration::from_secs(10);
/// Another source must have been this many times as fast, or the reader would go to and fro between equals.
const WORTH_A_CHANGE: f64 = 1.25;

/// What each source did when it was last behind.
#[derive(Debug)]
pub struct Ranking<S> {
    /// Those that were slower than the log.
    slow: BTreeMap<S, f64>,
    /// The source that is behind, since when, and the log's time that it had reached then.
    trial: Option<(S, Duration, Duration)>,
}

impl<S> Default for Ranking<S> {
    fn default() -> Self {
        Self { slow: BTreeMap::new(), trial: None }
    }
}

impl<S: Clone + Ord> Ranking<S> {
    fn speed(&self, source: &S) -> f64 {
        self.slow.get(source).copied().unwrap_or(f64::INFINITY)
    }

    /// The first of the fastest.
    pub(crate) fn best(&self, sources: impl IntoIterator<Item = S>) -> Option<S> {
        sources.into_iter().min_by(|one, other| self.speed(other).total_cmp(&self.speed(one)))
    }

    /// The one of the `others` that is worth leaving a source of this `speed` for, if any.
    pub(crate) fn better_than(&self, speed: f64, others: impl IntoIterator<Item = S>) -> Option<S> {
        self.best(others).filter(|best| self.speed(best) > speed * WORTH_A_CHANGE)
    }

    pub(crate) fn note_failure(&mut self, source: S) {
        self.slow.insert(source, 0.0);
        self.trial = None;
    }

    /// Notes that `source` has brought all of its log.
    pub fn note_level(&mut self, source: &S) {
        self.slow.remove(source);
        self.trial = None;
    }

    /// Notes that by `now` it has brought the log only up to the time `reached`. Returns the one of the `others` to turn to, if any.
    pub fn note_behind(
        &mut self,
        source: &S,
        now: Duration,
        reached: Duration,
        others: impl IntoIterator<Item = S>,
    ) -> Option<S> {
        self.trial.take_if(|(tried, ..)| tried != source);
        let &mut (_, since, from) = self.trial.get_or_insert((source.clone(), now, reached));
        let lasted = Some(now - since).filter(|&it| it >= TIME_TO_GAIN)?;
        let speed = reached.saturating_sub(from).div_duration_f64(lasted);
        self.trial = Some((source.clone(), now, reached));
        if speed >= 1.0 {
            self.slow.remove(source);
            return None;
        }
        self.slow.insert(source.clone(), speed);
        self.better_than(speed, others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sources that a reader uses in ten minutes, if it begins far behind with the first, and each brings the log at its `speed`.
    fn sources_used(speeds: &[f64]) -> Vec<usize> {
        let (mut policy, mut used, mut reached) = (Ranking::default(), vec![0], Duration::ZERO);
        for now in (0..600).map(Duration::from_secs) {
            let source = *used.last().unwrap();
            reached += Duration::from_secs_f64(speeds[source]);
            used.extend(policy.note_behind(
                &source,
                now,
                reached,
                (0..speeds.len()).filter(|&it| it != source),
            ));
        }
        used
    }

    #[test]
    fn a_source_that_gains_is_kept_although_another_is_faster() {
        assert_eq!(sources_used(&[1.1, 9.0]), [0]);
    }

    #[test]
    fn slow_sources_are_tried_once_each_on_the_way_to_a_sound_one() {
        assert_eq!(sources_used(&[0.7, 0.7, 3.0]), [0, 1, 2]);
    }

    #[test]
    fn if_all_are_slow_the_reader_settles_on_the_best() {
        assert_eq!(sources_used(&[0.2, 0.8, 0.5]), [0, 1, 2, 1]);
        assert_eq!(sources_used(&[0.5, 0.55, 0.5]), [0, 1, 2]);
    }
}
