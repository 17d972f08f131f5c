//! What the kernel gives a socket that carries frames, and knows of its routes.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use rustix::net::sockopt;

/// Enough for what the peers send at their peak while a node is paused.
pub const WANTED_BUFFER_BYTES: usize = 32 << 20;

/// Only a privileged process may pass the system's limit. Any other gets as much as the limit allows.
pub fn enlarge_buffers(socket: &UdpSocket) -> io::Result<()> {
    sockopt::set_socket_recv_buffer_size_force(socket, WANTED_BUFFER_BYTES)
        .or_else(|_| sockopt::set_socket_recv_buffer_size(socket, WANTED_BUFFER_BYTES))?;
    sockopt::set_socket_send_buffer_size_force(socket, WANTED_BUFFER_BYTES)
        .or_else(|_| sockopt::set_socket_send_buffer_size(socket, WANTED_BUFFER_BYTES))?;
    Ok(())
}

/// The largest packet that the kernel would send to `peer`. Connecting a UDP socket sends nothing, but makes it
/// choose a route.
pub fn route_mtu(peer: SocketAddr) -> io::Result<usize> {
    let any: IpAddr =
        if peer.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let probe = UdpSocket::bind((any, 0))?;
    probe.connect(peer)?;
    let mtu = if peer.is_ipv4() { sockopt::ip_mtu(&probe) } else { sockopt::ipv6_mtu(&probe) };
    Ok(mtu? as usize)
}

/// What the IP and UDP headers take of a packet to `peer`.
pub fn header_bytes(peer: SocketAddr) -> usize {
    if peer.is_ipv4() { 28 } else { 48 }
}

/// Whether a socket that listens on `::` is reached by IPv4 as well as by IPv6.
pub fn has_dual_stack() -> bool {
    UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok_and(|probe| sockopt::ipv6_v6only(&probe) == Ok(false))
}
