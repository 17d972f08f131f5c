//! A run's time line as SVG: throughput, latencies and each node's states, over one axis, crossed by the faults.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use load::Figures;
use protocol::State;

use super::escape;
use crate::rig::{Sighting, Timeline};

const WIDTH: f64 = 1_100.0;
const LEFT: f64 = 60.0;
const RIGHT: f64 = WIDTH - 10.0;
const PANEL: f64 = 130.0;
const THROUGHPUT_TOP: f64 = 70.0;
const LATENCY_TOP: f64 = THROUGHPUT_TOP + PANEL + 40.0;
const NODES_TOP: f64 = LATENCY_TOP + PANEL + 40.0;
const ROW: f64 = 20.0;
/// Latencies are drawn from 10^-1 to 10^4 ms.
const DECADES: std::ops::RangeInclusive<i32> = -1..=4;

pub(super) struct Chart<'a> {
    timeline: &'a Timeline,
    bottom: f64,
}

impl<'a> Chart<'a> {
    pub fn new(timeline: &'a Timeline) -> Self {
        Self { timeline, bottom: NODES_TOP + ROW * timeline.nodes.len() as f64 }
    }

    fn x(&self, at: Duration) -> f64 {
        LEFT + (RIGHT - LEFT) * at.div_duration_f64(self.timeline.length).min(1.0)
    }

    fn time_axis(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let seconds = self.timeline.length.as_secs();
        for second in (0..=seconds).step_by(seconds as usize / 20 + 1) {
            let (x, bottom) = (self.x(Duration::from_secs(second)), self.bottom);
            writeln!(f, "<line class='grid' x1='{x:.1}' x2='{x:.1}' y1='{THROUGHPUT_TOP}' y2='{bottom}'/>")?;
            writeln!(f, "<text x='{x:.1}' y='{}' text-anchor='middle'>{second} s</text>", bottom + 14.0)?;
        }
        Ok(())
    }

    fn throughput(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let missed =
            |figures: &Figures| (figures.refused + figures.unknown) as f64 / load::TICK.as_secs_f64();
        let highest =
            self.timeline.ticks.iter().map(|(_, it)| it.answered_per_s.max(missed(it))).fold(1.0, f64::max);
        let step = 10f64.powf(highest.log10().floor());
        let top = (highest / step).ceil() * step;
        let y = |rate: f64| THROUGHPUT_TOP + PANEL * (1.0 - rate / top);
        title(
            f,
            THROUGHPUT_TOP,
            "Requests a second",
            &[("decided", "decided"), ("missed", "refused or unknown")],
        )?;
        [0.0, top / 2.0, top].into_iter().try_for_each(|rate| level(f, y(rate), rate))?;
        self.curve(f, "missed", |figures| (missed(figures) > 0.0).then(|| y(missed(figures))))?;
        self.curve(f, "decided", |figures| Some(y(figures.answered_per_s)))
    }

    fn latencies(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (least, most) = (f64::from(*DECADES.start()), f64::from(*DECADES.end()));
        let y =
            |millis: f64| LATENCY_TOP + PANEL * (most - millis.log10().clamp(least, most)) / (most - least);
        let point = |millis: f64| (millis > 0.0 && millis < load::MISSED_MS).then(|| y(millis));
        title(
            f,
            LATENCY_TOP,
            "Wait in ms, by when the request was due",
            &[("median", "p50"), ("tail", "p99")],
        )?;
        DECADES.map(|decade| 10f64.powi(decade)).try_for_each(|millis| level(f, y(millis), millis))?;
        self.curve(f, "tail", |figures| point(figures.p99_ms))?;
        self.curve(f, "median", |figures| point(figures.p50_ms))
    }

    /// Joins the ticks that have a value. The line breaks where one has none, and between two loads.
    fn curve(&self, f: &mut Formatter<'_>, class: &str, y: impl Fn(&Figures) -> Option<f64>) -> fmt::Result {
        write!(f, "<path class='{class}' d='")?;
        let mut joins_at = None;
        for (at, figures) in &self.timeline.ticks {
            let Some(y) = y(figures) else { continue };
            let verb = if joins_at == Some(*at) { 'L' } else { 'M' };
            write!(f, "{verb}{:.1} {y:.1}h0", self.x(*at + load::TICK / 2))?;
            joins_at = Some(*at + load::TICK);
        }
        writeln!(f, "'/>")
    }

    fn nodes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        title(f, NODES_TOP, "Nodes, and the epochs that they serve in", &[])?;
        for (state, x) in ["serving", "joining", "sealed", "silent"].into_iter().zip((400..).step_by(80)) {
            writeln!(f, "<rect class='{state}' x='{x}' y='{}' width='10' height='10'/>", NODES_TOP - 17.0)?;
            writeln!(f, "<text x='{}' y='{}'>{state}</text>", x + 14, NODES_TOP - 8.0)?;
        }
        for (row, (name, sightings)) in self.timeline.nodes.iter().enumerate() {
            let top = NODES_TOP + ROW * row as f64;
            writeln!(f, "<text x='{}' y='{}' text-anchor='end'>{name}</text>", LEFT - 6.0, top + 13.0)?;
            let ends = sightings.iter().skip(1).map(|next| next.at).chain([self.timeline.length]);
            sightings.iter().zip(ends).try_for_each(|(sighting, end)| self.band(f, top, sighting, end))?;
        }
        Ok(())
    }

    fn band(&self, f: &mut Formatter<'_>, top: f64, sighting: &Sighting, end: Duration) -> fmt::Result {
        let (x, height) = (self.x(sighting.at), ROW - 3.0);
        let (width, state) = (self.x(end) - x, sighting.seen.map_or("silent", |(state, _)| state.name()));
        writeln!(f, "<rect class='{state}' x='{x:.1}' y='{top}' width='{width:.1}' height='{height}'/>")?;
        if let Some((State::Serving, epoch)) = sighting.seen {
            writeln!(f, "<line class='epoch' x1='{x:.1}' x2='{x:.1}' y1='{top}' y2='{}'/>", top + height)?;
            if width > 16.0 {
                writeln!(f, "<text class='epoch' x='{:.1}' y='{}'>{epoch}</text>", x + 3.0, top + 12.0)?;
            }
        }
        Ok(())
    }

    /// Each fault has its number in the list of steps. Neighbours take turns in three rows, so as not to overlap.
    fn faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let faults = (1..).zip(&self.timeline.steps).filter(|(_, step)| step.is_fault);
        for ((number, step), y) in faults.zip([12.0, 24.0, 36.0].into_iter().cycle()) {
            let (x, what) = (self.x(step.at), escape(&step.what));
            writeln!(
                f,
                "<line class='fault' x1='{x:.1}' x2='{x:.1}' y1='{}' y2='{}'/>",
                y + 3.0,
                self.bottom
            )?;
            writeln!(
                f,
                "<text class='fault' x='{x:.1}' y='{y}' text-anchor='middle'>{number}<title>{what}</title></text>"
            )?;
        }
        Ok(())
    }
}

impl Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "<svg viewBox='0 0 {WIDTH} {}' role='img'>", self.bottom + 24.0)?;
        self.time_axis(f)?;
        self.throughput(f)?;
        self.latencies(f)?;
        self.nodes(f)?;
        self.faults(f)?;
        writeln!(f, "</svg>")
    }
}

/// A panel's heading, with the class and the name of each of its curves.
fn title(f: &mut Formatter<'_>, top: f64, text: &str, curves: &[(&str, &str)]) -> fmt::Result {
    write!(f, "<text class='title' x='{LEFT}' y='{}'>{text}", top - 8.0)?;
    curves.iter().try_for_each(|(class, name)| write!(f, "<tspan class='{class}' dx='16'>{name}</tspan>"))?;
    writeln!(f, "</text>")
}

fn level(f: &mut Formatter<'_>, y: f64, value: f64) -> fmt::Result {
    writeln!(f, "<line class='grid' x1='{LEFT}' x2='{RIGHT}' y1='{y:.1}' y2='{y:.1}'/>")?;
    writeln!(f, "<text x='{}' y='{:.1}' text-anchor='end'>{value}</text>", LEFT - 6.0, y + 4.0)
}
