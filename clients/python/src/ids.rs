//! Fresh request IDs.

use std::time::{SystemTime, UNIX_EPOCH};

use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use rand::TryRngCore;
use rand::rngs::OsRng;

/// A UUIDv7. Its random bits come from the kernel each time, as a forked child would repeat those of a generator.
#[pyfunction]
pub fn new_id() -> PyResult<u128> {
    const VERSION_AND_VARIANT: u128 = 7 << 76 | 0b10 << 62;
    const RANDOM_BITS: u128 = 0xfff << 64 | ((1 << 62) - 1);
    let mut random = [0; 16];
    OsRng.try_fill_bytes(&mut random).map_err(|error| PyOSError::new_err(error.to_string()))?;
    let millis = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
    Ok(millis << 80 | VERSION_AND_VARIANT | u128::from_le_bytes(random) & RANDOM_BITS)
}
