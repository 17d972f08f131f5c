//! The `[edges.NAME]` tables. An edge needs none to run. They only tell `status` and the status page where to look.

use serde::Deserialize;

use crate::Address;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EdgeTable {
    pub metrics: Address,
}

/// An edge that operators want to see.
#[derive(Clone, Debug, PartialEq)]
pub struct EdgeConfig {
    /// Any name, such as `edge0`.
    pub name: String,
    /// Where its `--metrics` are reached.
    pub metrics: Address,
}
