//! The certificate folder, and reading and replacing its files.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::pem::PemObject;
use zeroize::Zeroizing;

use crate::TrustError;

/// Where one cluster's certificates are kept. Every file is PEM.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// The certificates of the authorities that are trusted.
    pub fn authorities(&self) -> PathBuf {
        self.0.join("authorities.pem")
    }

    /// Their revocation lists. It may not be missing, so that a lost file readmits nobody.
    pub fn revoked(&self) -> PathBuf {
        self.0.join("revoked.pem")
    }

    /// A holder's certificate and private key. They share a file so that one rename replaces both.
    pub fn holder(&self, name: &str) -> PathBuf {
        self.0.join("holders").join(format!("{name}.pem"))
    }

    /// The built-in authority's own files, which no running process needs.
    pub fn authority(&self) -> PathBuf {
        self.0.join("authority")
    }
}

/// Who may read a file.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Readers {
    Owner = 0o600,
    Anyone = 0o644,
}

/// A file as it was when it was read.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct PemFile {
    path: PathBuf,
    text: Zeroizing<Vec<u8>>,
}

impl PemFile {
    pub(crate) fn read(path: &Path) -> Result<Self, TrustError> {
        let text = fs::read(path).map_err(|error| TrustError::Read(path.into(), error))?;
        Ok(Self { path: path.into(), text: text.into() })
    }

    /// Every section of one kind. The parser's own error is left out, because it may quote a line of a key.
    pub(crate) fn all<T: PemObject>(&self) -> Result<Vec<T>, TrustError> {
        let sections: Vec<_> = T::pem_slice_iter(&self.text)
            .collect::<Result<_, _>>()
            .map_err(|_| self.unusable("its PEM is damaged"))?;
        // The parser skips whatever it does not know, and would take a list in another format for an empty one.
        if sections.is_empty() && !self.is_blank() {
            return Err(self.unusable("a PEM section is missing"));
        }
        Ok(sections)
    }

    /// The same, for a file that must hold nothing else. The parser would pass over another kind of section, one whose first
    /// line is damaged, or one that begins on the last line of the one before.
    pub(crate) fn nothing_but<T: PemObject>(&self, kind: &str) -> Result<Vec<T>, TrustError> {
        let sections = self.all()?;
        let count = |boundary| str::from_utf8(&self.text).map(|text| text.matches(boundary).count());
        if ["-----BEGIN", "-----END"].into_iter().all(|it| count(it) == Ok(sections.len())) {
            Ok(sections)
        } else {
            Err(self.unusable(format!("a part of it is no {kind} in PEM that begins on a line of its own")))
        }
    }

    pub(crate) fn is_blank(&self) -> bool {
        self.text.trim_ascii().is_empty()
    }

    pub(crate) fn has_line(&self, line: &str) -> bool {
        self.lines().any(|it| it == line)
    }

    pub(crate) fn lines(&self) -> impl Iterator<Item = &str> {
        self.text.split(|&byte| byte == b'\n').filter_map(|it| str::from_utf8(it.trim_ascii()).ok())
    }

    pub(crate) fn unusable(&self, why: impl ToString) -> TrustError {
        TrustError::Unusable(self.path.clone(), why.to_string())
    }
}

/// One section of a PEM file.
pub(crate) fn section(label: &str, der: &[u8]) -> String {
    pem::encode_config(&Pem::new(label, der), EncodeConfig::new().set_line_ending(LineEnding::LF))
}

/// Replaces a file in one step, so that a process that watches it never sees half.
pub(crate) fn replace(path: &Path, text: &str, readers: Readers) -> Result<(), TrustError> {
    durable::create_folder(durable::folder_of(path), 0o777)
        .and_then(|()| durable::replace(path, text.as_bytes(), readers as u32))
        .map_err(|error| TrustError::Write(path.into(), error))
}

/// Only a warning: secret stores and copying tools set modes that their users cannot always choose.
pub(crate) fn warn_unless_private(path: &Path) {
    if fs::metadata(path).is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
        tracing::warn!("others can read the private key in {}; run `chmod 600` on it", path.display());
    }
}
