//! The time at which a peer's certificate is judged.
//!
//! One machine's clock may be wrong by any amount, and that must not keep the cluster from starting. So the clock is
//! asked only whether a certificate has *ended*. Its start tells nothing that the authority's signature does not: a
//! certificate that seems to start in the future shows that our clock is behind. Revocations do not depend on time.

use std::time::{Duration, SystemTime};

use rustls::pki_types::{CertificateDer, UnixTime};
use x509_parser::certificate::X509Certificate;

/// No process runs for this long after its own certificate has ended, so a clock that says so is wrong. A clock that
/// is less far ahead cannot be told from a certificate that nobody has renewed, and is believed.
const INCREDIBLY_LATE: Duration = Duration::from_secs(20 * 365 * 24 * 60 * 60);

/// When a certificate starts and ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Validity {
    start: SystemTime,
    pub end: SystemTime,
}

impl Validity {
    pub(crate) fn of(certificate: &[u8]) -> Option<Self> {
        x509_parser::parse_x509_certificate(certificate).ok().map(|(_, parsed)| Self::of_parsed(&parsed))
    }

    pub(crate) fn of_parsed(parsed: &X509Certificate<'_>) -> Self {
        let [start, end] = [parsed.validity().not_before, parsed.validity().not_after]
            .map(|time| SystemTime::UNIX_EPOCH + Duration::from_secs(time.timestamp().max(0) as u64));
        Self { start, end }
    }

    /// The time, as well as the holder of this certificate can tell it from what its `clock` says.
    pub(crate) fn correct(self, clock: SystemTime) -> SystemTime {
        if clock > self.end + INCREDIBLY_LATE { self.start } else { clock.max(self.start) }
    }

    /// The time at which the holder of this certificate judges `chain`. The chain can only make it later.
    pub(crate) fn time_for<'a>(
        self,
        chain: impl Iterator<Item = &'a CertificateDer<'a>>,
        clock: UnixTime,
    ) -> UnixTime {
        let now = self.correct(system_time(clock));
        let starts = chain.filter_map(|certificate| Self::of(certificate)).map(|validity| validity.start);
        unix_time(starts.fold(now, SystemTime::max))
    }
}

/// Certificates count whole seconds.
pub(crate) fn unix_time(time: SystemTime) -> UnixTime {
    UnixTime::since_unix_epoch(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

pub(crate) fn system_time(time: UnixTime) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(time.as_secs())
}
