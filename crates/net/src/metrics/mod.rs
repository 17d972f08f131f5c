//! Histograms of durations, and metrics written for Prometheus.

mod exposition;
mod histogram;

pub use exposition::Exposition;
pub use histogram::{Histogram, Resolution, SharedHistogram};
