//! The few things that we read from a certificate ourselves. Whether to believe it is for rustls to say.

use std::fmt;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use x509_parser::extensions::GeneralName;

use crate::Identity;

/// Tells one certificate of an authority from its others.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Serial(pub(crate) Vec<u8>);

impl Serial {
    /// 126 random bits, in a positive number with no leading zero, which DER leaves as it is.
    pub(crate) fn random() -> Self {
        Self((rand::random::<u128>() >> 2 | 1 << 126).to_be_bytes().into())
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// What a holder's certificate says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certificate {
    /// Who holds it.
    pub identity: Identity,
    /// The host names and IP addresses by which an edge's callers know it.
    pub hosts: Vec<String>,
    /// The number by which it is revoked.
    pub serial: Serial,
    /// When it stops being valid.
    pub expires: SystemTime,
    /// The encoded name of whoever signed it.
    pub(crate) signer: Vec<u8>,
}

impl Certificate {
    /// `None` unless it names exactly one identity.
    pub(crate) fn parse(der: &[u8]) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(der).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let mut identities = names.iter().filter_map(|name| match name {
            GeneralName::DNSName(name) => Identity::from_dns_name(name),
            _ => None,
        });
        let (Some(identity), None) = (identities.next(), identities.next()) else { return None };
        let expires = Duration::from_secs(parsed.validity().not_after.timestamp().try_into().ok()?);
        Some(Self {
            identity,
            hosts: names.iter().filter_map(host).collect(),
            serial: Serial(parsed.raw_serial().into()),
            expires: SystemTime::UNIX_EPOCH + expires,
            signer: parsed.issuer().as_raw().into(),
        })
    }
}

fn host(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) if Identity::from_dns_name(name).is_none() => Some(name.into()),
        GeneralName::IPAddress(bytes) => {
            let old = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(old.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    }
}
