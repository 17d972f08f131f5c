//! Prometheus's text format, version 0.0.4.
//!
//! Client libraries keep the values themselves, while ours are counted where they arise and only need writing
//! down. Not OpenMetrics, because `promtool check metrics` cannot read that.

use std::fmt::Display;

use crate::metrics::{Histogram, Resolution};

/// A page of metrics. Every name is given the prefix `clockwork_`, and a counter's the suffix `_total`.
#[derive(Debug, Default)]
pub struct Exposition {
    text: String,
    /// The name of the metric that was described last.
    name: String,
}

impl Exposition {
    /// The media type of the page.
    pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

    /// A count that only grows while the process lives.
    pub fn counter(&mut self, name: &str, help: &str, count: u64) {
        self.counters(name, help).sample(&[], count);
    }

    /// A number that may go up and down.
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.gauges(name, help).sample(&[], value);
    }

    /// A gauge that is 1 or 0.
    pub fn flag(&mut self, name: &str, help: &str, is_set: bool) {
        self.gauge(name, help, u8::from(is_set));
    }

    /// Begins a counter with labels. Each [`sample`](Self::sample) that follows belongs to it.
    pub fn counters(&mut self, name: &str, help: &str) -> &mut Self {
        self.describe(&format!("{name}_total"), help, "counter")
    }

    /// Begins a gauge with labels. Each [`sample`](Self::sample) that follows belongs to it.
    pub fn gauges(&mut self, name: &str, help: &str) -> &mut Self {
        self.describe(name, help, "gauge")
    }

    /// One value of the metric that was begun last.
    pub fn sample(&mut self, labels: &[(&str, &str)], value: impl Display) -> &mut Self {
        self.line("", labels, value);
        self
    }

    /// Durations, in seconds.
    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram, resolution: Resolution) {
        self.histograms(name, help).distribution(&[], histogram, resolution);
    }

    /// Begins a histogram with labels. Each [`distribution`](Self::distribution) that follows belongs to it.
    pub fn histograms(&mut self, name: &str, help: &str) -> &mut Self {
        self.describe(name, help, "histogram")
    }

    /// The durations with these labels.
    pub fn distribution(&mut self, labels: &[(&str, &str)], histogram: &Histogram, resolution: Resolution) {
        for (bound, count) in histogram.cumulative(resolution) {
            let bound = if bound.is_finite() { bound.to_string() } else { "+Inf".to_owned() };
            self.line("_bucket", &[labels, &[("le", &bound)]].concat(), count);
        }
        self.line("_sum", labels, histogram.total().as_secs_f64());
        self.line("_count", labels, histogram.count());
    }

    /// What every kind of process says of its release, and of the version in use.
    pub fn versions(&mut self) {
        let (release, newest) = (types::Versions::release(), types::Versions::CURRENT.newest);
        self.gauges("version_newest", "The newest version that this program speaks")
            .sample(&[("release", release)], newest);
        if let Some(in_use) = crate::versions::in_use() {
            self.gauge(
                "version_in_use",
                "The version that the cluster uses, as far as this process knows",
                in_use,
            );
        }
    }

    /// The whole page.
    pub fn finish(self) -> String {
        self.text
    }

    fn describe(&mut self, name: &str, help: &str, kind: &str) -> &mut Self {
        self.name = format!("clockwork_{name}");
        self.text += &format!("# HELP {0} {help}.\n# TYPE {0} {kind}\n", self.name);
        self
    }

    fn line(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) {
        let escape = |text: &str| text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
        let pairs: Vec<_> =
            labels.iter().map(|(name, text)| format!("{name}=\"{}\"", escape(text))).collect();
        let labels = if pairs.is_empty() { String::new() } else { format!("{{{}}}", pairs.join(",")) };
        self.text += &format!("{}{suffix}{labels} {value}\n", self.name);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_cannot_break_out_of_its_quotes() {
        let mut page = Exposition::default();
        page.counters("seals", "Seals").sample(&[("by", "r0s0"), ("why", "a\"} 1\n\\")], 7);
        let lines = [
            "# HELP clockwork_seals_total Seals.",
            "# TYPE clockwork_seals_total counter",
            r#"clockwork_seals_total{by="r0s0",why="a\"} 1\n\\"} 7"#,
        ];
        assert_eq!(page.finish().lines().collect::<Vec<_>>(), lines);
    }
}
