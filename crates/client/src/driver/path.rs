//! The keys and the socket for one connection's datagrams.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use datagram::GatewayEnd;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use net::udp::Arrivals;
use tls::GatewayKeys;
use types::Malformed;
use types::gateway::MAX_MESSAGE_BYTES;

/// Nearly always one datagram waits. Space for a few shows that in the same call.
const DATAGRAMS_AT_ONCE: usize = 4;

/// The memory that all of a driver's sockets share.
#[derive(Debug)]
pub struct Buffers {
    pub stream: Vec<u8>,
    arrivals: Arrivals<DATAGRAMS_AT_ONCE>,
    encrypted: Vec<u8>,
}

impl Default for Buffers {
    fn default() -> Self {
        Self { stream: vec![0; 2 * MAX_MESSAGE_BYTES], arrivals: Arrivals::default(), encrypted: Vec::new() }
    }
}

#[derive(Debug)]
pub struct Path {
    socket: UdpSocket,
    pub keys: GatewayKeys,
}

impl Path {
    pub fn open(node: SocketAddr, keys: GatewayKeys, registry: &Registry, token: Token) -> io::Result<Self> {
        let anywhere =
            if node.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let mut socket = UdpSocket::bind(SocketAddr::new(anywhere, 0))?;
        socket.connect(node)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { socket, keys })
    }

    /// Passes on the answers in the datagrams that have arrived. Any that are not the node's are dropped.
    pub fn receive(
        &mut self,
        end: &mut GatewayEnd,
        buffers: &mut Buffers,
        received: &mut impl FnMut(&[u8]),
    ) -> Result<(), Malformed> {
        loop {
            let has_more = buffers.arrivals.receive(&self.socket);
            for (_, datagram) in buffers.arrivals.iter_mut() {
                if let Ok(decrypted) = self.keys.decrypt(datagram) {
                    end.handle_datagram(decrypted.note, received)?;
                }
            }
            if !has_more {
                return Ok(());
            }
        }
    }

    /// Sends one note. A failure to send is one more loss.
    #[inline]
    pub fn send(&mut self, pieces: &[&[u8]], buffers: &mut Buffers) {
        net::trace::add(9, 1);
buffers.encrypted.clear();
        if self.keys.encrypt(pieces, &mut buffers.encrypted) {
            _ = self.socket.send(&buffers.encrypted);
        }
    }
}
