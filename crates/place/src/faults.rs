//! What a test may do to the calls of a place.

use std::fmt::Debug;
use std::io;

use bytes::Bytes;

use crate::TooLong;

/// It is asked about every call, on the caller's thread. So it can also hold that up, as a freeze would.
pub trait Faults: Debug + Send + Sync {
    /// Whether the call fails here. This is asked before its effect, and again after it.
    fn fails(&self) -> bool;

    /// Takes out of a listing the `names` that the store leaves out.
    fn omit(&self, names: &mut Vec<String>);

    /// The reply to a write of these `bytes`, or else to a removal, if the call is not to reach the store. The test may make it later.
    fn intercept(&self, _name: &str, _bytes: Option<&Bytes>) -> Option<io::Result<()>> {
        None
    }

    /// Changes what the read of a whole file has `found`.
    fn misread(&self, _name: &str, _found: &mut Option<Result<Bytes, TooLong>>) {}
}
