//! A host and a port, resolved when they are used and not before.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::str::FromStr;
use std::{fmt, io, iter};

use serde::Deserialize;

use crate::Mistake;

/// `host:port`, where the host is a name, an IPv4 address or an IPv6 address in brackets.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    host: String,
    port: u16,
}

impl Address {
    /// The address of `port` on `host`.
    pub fn new(host: &str, port: u16) -> Result<Self, Mistake> {
        let host = host.trim_start_matches('[').trim_end_matches(']');
        let is_name =
            !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
        if !host.parse::<IpAddr>().map_or(is_name, |ip| !ip.is_unspecified()) {
            return Err(Mistake(format!(
                "others cannot reach the host `{host}`; give its name or IP address"
            )));
        }
        if port == 0 {
            return Err(Mistake("others cannot find port 0; give a port from 1 to 65535".into()));
        }
        Ok(Self { host: host.to_ascii_lowercase(), port })
    }

    /// The host, without brackets.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// The port.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// Whether the host, as it is written, can only mean this machine.
    pub fn is_loopback(&self) -> bool {
        self.host.parse().map_or(self.host == "localhost", |ip: IpAddr| ip.is_loopback())
    }

    /// Whether the host is this machine. It may block.
    pub fn is_on_this_machine(&self) -> bool {
        self.resolve().is_ok_and(|address| UdpSocket::bind((address.ip(), 0)).is_ok())
    }

    /// Where to send. It may block.
    pub fn resolve(&self) -> io::Result<SocketAddr> {
        net::names::look_up(&self.to_string())
    }

    /// Where to listen. A machine often knows its own name as a loopback address that others cannot reach, or
    /// starts before its name is published, so a name other than `localhost` means every interface. For the
    /// same reason it does not tell whether peers will come by IPv4 or IPv6, so it means both where the machine allows that.
    pub fn listen_on(&self) -> io::Result<SocketAddr> {
        if self.host == "localhost" || self.host.parse::<IpAddr>().is_ok() {
            return self.resolve();
        }
        let is_ipv6 = net::host::has_dual_stack() || self.resolve().is_ok_and(|address| address.is_ipv6());
        let any: IpAddr = if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        Ok((any, self.port).into())
    }
}

impl ToSocketAddrs for Address {
    type Iter = iter::Once<SocketAddr>;

    fn to_socket_addrs(&self) -> io::Result<Self::Iter> {
        self.resolve().map(iter::once)
    }
}

impl FromStr for Address {
    type Err = Mistake;

    fn from_str(text: &str) -> Result<Self, Mistake> {
        let parts = text.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or_else(|| Mistake(format!("write `{text}` as host:port")))?;
        Self::new(host, port)
    }
}

impl TryFrom<String> for Address {
    type Error = Mistake;

    fn try_from(text: String) -> Result<Self, Mistake> {
        text.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_both_kinds_of_ip_address_are_read_and_written() {
        for text in ["ledger-3.example:7000", "10.0.0.1:1", "[::1]:65535"] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn an_address_that_nobody_could_dial_is_a_mistake() {
        for text in ["host", ":70", "host:0", "host:70000", "0.0.0.0:70", "two words:70"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_name_that_does_not_resolve_listens_for_both_kinds_of_address() {
        // No name server is asked about an empty label.
        let any = "late..invalid:70".parse::<Address>().unwrap().listen_on().unwrap();
        assert_eq!((any.ip().is_unspecified(), any.is_ipv6()), (true, net::host::has_dual_stack()));
    }

    #[test]
    fn a_loopback_address_listens_on_loopback_alone() {
        for text in ["127.0.0.1:70", "localhost:70"] {
            assert!(text.parse::<Address>().unwrap().listen_on().unwrap().ip().is_loopback());
        }
    }
}
