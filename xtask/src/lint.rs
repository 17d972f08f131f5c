//! `cargo xtask lint`: ruff and mypy on the Python that `ruff.toml` and `mypy.ini` name. The tests check the Python package's types.

use crate::python::Python;
use crate::{finish, root};

pub fn run() -> anyhow::Result<()> {
    let python = Python::obtain()?;
    for words in [&["ruff", "check", "--no-cache"][..], &["mypy"]] {
        finish(python.command()?.arg("-m").args(words).current_dir(root()))?;
    }
    Ok(())
}
