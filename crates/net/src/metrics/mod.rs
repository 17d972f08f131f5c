//! Histograms of durations, and metrics written for Prometheus.

mod exposition;

pub use exposition::Exposition;
pub use types::histogram::{Histogram, Resolution, SharedHistogram};
