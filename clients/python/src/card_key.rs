//! Reading a card key's file.

use std::path::PathBuf;

use pyo3::prelude::*;

/// Its text, once no power cut can take that back. The ledger asks for ever for a key that has once been used.
#[pyfunction]
pub fn read_card_key(python: Python<'_>, path: PathBuf) -> PyResult<String> {
    python.detach(|| durable::read(&path)).map_err(|error| {
        std::io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())).into()
    })
}
