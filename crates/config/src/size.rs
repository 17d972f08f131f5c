//! Sizes as people write them.

use std::fmt;

use bytesize::{ByteSize, GIB, KIB, MIB};
use serde::{Deserialize, Serialize, Serializer};

/// A number of bytes. It is read from `4096`, `"2 GiB"` or `"1.5 GB"`, and written without rounding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(from = "ByteSize")]
pub struct Size(pub u64);

impl From<ByteSize> for Size {
    fn from(size: ByteSize) -> Self {
        Self(size.0)
    }
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let units = [(GIB, "GiB"), (MIB, "MiB"), (KIB, "KiB")];
        let whole = units.into_iter().find(|&(unit, _)| self.0 >= unit && self.0.is_multiple_of(unit));
        let (unit, name) = whole.unwrap_or((1, "B"));
        write!(f, "{} {name}", self.0 / unit)
    }
}

impl Serialize for Size {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
