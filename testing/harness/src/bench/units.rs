//! Figures, rounded for reading.

use std::fmt;

/// A count or a rate, such as `3.00M`.
pub(crate) struct Count(pub f64);

/// A size in powers of ten, such as `15.2 GB`.
pub(crate) struct Bytes(pub f64);

/// A span of time, from seconds.
pub(crate) struct Seconds(pub f64);

fn scaled(value: f64) -> (String, &'static str) {
    let prefixes = [(1e9, "G"), (1e6, "M"), (1e3, "k")];
    let Some((unit, prefix)) = prefixes.into_iter().find(|&(unit, _)| value >= unit) else {
        return (format!("{value:.0}"), "");
    };
    let decimals = 2_usize.saturating_sub((value / unit).log10() as usize);
    (format!("{:.decimals$}", value / unit), prefix)
}

impl fmt::Display for Count {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (digits, prefix) = scaled(self.0);
        write!(f, "{digits}{prefix}")
    }
}

impl fmt::Display for Bytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (digits, prefix) = scaled(self.0);
        write!(f, "{digits} {prefix}B")
    }
}

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0 < 1.0 { write!(f, "{:.0} ms", self.0 * 1e3) } else { write!(f, "{:.1} s", self.0) }
    }
}

/// `part / whole`, or 0 if there is no whole.
pub(crate) fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}
