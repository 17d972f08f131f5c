//! What a test may do to the calls of a place.

use std::fmt::Debug;

/// It is asked about every call, on the caller's thread. So it can also hold that up, as a freeze would.
pub trait Faults: Debug + Send + Sync {
    /// Whether the call fails here. This is asked before its effect, and again after it.
    fn fails(&self) -> bool;

    /// Takes out of a listing the `names` that the store leaves out.
    fn omit(&self, names: &mut Vec<String>);
}
