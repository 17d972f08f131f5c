//! `cargo xtask dependencies`: what we allow ourselves to build on.
//!
//! These are the licence, ban and source checks of cargo-deny, which would take longer to install on a fresh
//! machine than all our own code takes to build.

use anyhow::{Context, ensure};
use serde::Deserialize;

use crate::cargo;

/// Licences that ask for no more than a notice.
const LICENCES: &[&str] =
    &["Apache-2.0", "BSD-2-Clause", "BSD-3-Clause", "BSL-1.0", "ISC", "MIT", "MIT-0", "Unicode-3.0", "Zlib"];

const REGISTRY: &str = "registry+https://github.com/rust-lang/crates.io-index";

/// There is one implementation of TLS and of cryptography, so that there is one to keep patched.
const BANNED: &[&str] = &["boring-sys", "native-tls", "openssl-sys", "ring"];
const ONLY_ONE_VERSION: &[&str] = &["aws-lc-rs", "aws-lc-sys", "rustls", "rustls-webpki"];

#[derive(Deserialize)]
struct Metadata {
    packages: Vec<Package>,
    workspace_members: Vec<String>,
}

#[derive(Deserialize)]
struct Package {
    id: String,
    name: String,
    version: String,
    license: Option<String>,
    source: Option<String>,
}

pub fn run() -> anyhow::Result<()> {
    let packages = built_packages()?;
    let breaches = breaches(&packages);
    ensure!(
        breaches.is_empty(),
        "replace these, or change the policy in {}:\n{}",
        file!(),
        breaches.join("\n")
    );
    println!("All {} dependencies keep to the policy.", packages.len());
    Ok(())
}

/// The metadata also lists optional packages that no feature turns on. The tree has only what is built.
fn built_packages() -> anyhow::Result<Vec<Package>> {
    let metadata: Metadata =
        serde_json::from_str(&output("metadata --format-version 1 --filter-platform host-tuple")?)?;
    let tree = output("tree --workspace --prefix none --format {p}")?;
    let is_built = |package: &Package| {
        let wanted = [package.name.clone(), format!("v{}", package.version)];
        tree.lines().any(|line| line.split(' ').take(2).eq(&wanted))
    };
    let is_ours = |package: &Package| metadata.workspace_members.contains(&package.id);
    Ok(metadata.packages.into_iter().filter(|package| is_built(package) && !is_ours(package)).collect())
}

fn output(words: &str) -> anyhow::Result<String> {
    let output = cargo().args(words.split(' ')).arg("--locked").output().context("cannot start cargo")?;
    ensure!(output.status.success(), "`cargo {words}` failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn breaches(packages: &[Package]) -> Vec<String> {
    let breach = |Package { name, version, license, source, .. }: &Package| {
        let versions = packages.iter().filter(|other| other.name == *name).count();
        let what = if !license.as_deref().is_some_and(is_allowed) {
            format!("has the licence {license:?}")
        } else if source.as_deref() != Some(REGISTRY) {
            format!("comes from {source:?}")
        } else if BANNED.contains(&name.as_str()) {
            "is banned".to_owned()
        } else if versions > 1 && ONLY_ONE_VERSION.contains(&name.as_str()) {
            format!("is one of {versions} versions")
        } else {
            return None;
        };
        Some(format!("  {name} {version} {what}"))
    };
    packages.iter().filter_map(breach).collect()
}

fn is_allowed(licence: &str) -> bool {
    spdx::Expression::parse_mode(licence, spdx::ParseMode::LAX).is_ok_and(|expression| {
        expression.evaluate(|term| term.license.id().is_some_and(|id| LICENCES.contains(&id.name)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn package(name: &str, license: &str, source: &str) -> Package {
        let (license, source) = (Some(license.into()), Some(source.into()));
        Package { id: String::new(), name: name.into(), version: "1.0.0".into(), license, source }
    }

    #[test]
    fn each_kind_of_breach_is_found() {
        assert!(breaches(&[package("rustls", "MIT OR GPL-3.0-only", REGISTRY)]).is_empty());
        for packages in [
            vec![package("a", "MIT AND GPL-3.0-only", REGISTRY)],
            vec![package("a", "ask the author", REGISTRY)],
            vec![package("a", "MIT", "git+https://example.com/a")],
            vec![package("openssl-sys", "MIT", REGISTRY)],
            vec![package("rustls", "MIT", REGISTRY), package("rustls", "MIT", REGISTRY)],
        ] {
            assert_eq!(breaches(&packages).len(), packages.len());
        }
    }
}
