//! Many datagrams in one system call, and one port for many threads.

#![allow(unsafe_code)]

use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::{fmt, io, mem, ptr};

use datagram::MAX_DATAGRAM_BYTES;
use libc::{iovec, mmsghdr, sock_filter, sock_fprog, socklen_t};
use socket2::{Domain, SockAddr, Socket, Type};

/// The most datagrams in one call.
const BATCH: usize = 64;

/// Room for what a thread's gateways send while its node is paused.
const WANTED_BUFFER_BYTES: libc::c_int = 16 << 20;

/// Binds `count` non-blocking sockets to one address. A datagram goes to the one that its first byte names.
pub fn bind_steered(address: SocketAddr, count: usize) -> io::Result<Vec<UdpSocket>> {
    let bind = |_| {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        // Only a privileged process may pass the system's limit. Any other gets as much as the limit allows.
        for [forced, limited] in
            [[libc::SO_RCVBUFFORCE, libc::SO_RCVBUF], [libc::SO_SNDBUFFORCE, libc::SO_SNDBUF]]
        {
            set_option(&socket, libc::SOL_SOCKET, forced, &WANTED_BUFFER_BYTES)
                .or_else(|_| set_option(&socket, libc::SOL_SOCKET, limited, &WANTED_BUFFER_BYTES))?;
        }
        // A datagram that may not be cut into fragments needs no ID from a table that all cores share.
        set_option(&socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, &libc::IP_PMTUDISC_DO)?;
        socket.bind(&address.into())?;
        Ok(UdpSocket::from(socket))
    };
    let sockets = (0..count).map(bind).collect::<io::Result<Vec<_>>>()?;
    if let [first, _, ..] = &sockets[..] {
        let mut steps = [libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, libc::BPF_RET | libc::BPF_A]
            .map(|code| sock_filter { code: code as u16, jt: 0, jf: 0, k: 0 });
        let program = sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        set_option(first, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)?;
    }
    Ok(sockets)
}

fn set_option<T>(socket: &impl AsRawFd, level: libc::c_int, name: libc::c_int, value: &T) -> io::Result<()> {
    let (value, size) = (ptr::from_ref(value).cast(), size_of::<T>() as socklen_t);
    // SAFETY: the kernel only reads the value, which has the size given, and checks any pointer in it.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, size) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Large enough for an address of either family.
type RawAddress = libc::sockaddr_in6;

fn header_for(piece: *mut iovec, address: *mut libc::c_void, address_bytes: socklen_t) -> mmsghdr {
    // SAFETY: it consists of integers and raw pointers, for which zero is valid.
    let mut header: mmsghdr = unsafe { mem::zeroed() };
    (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (piece, 1);
    (header.msg_hdr.msg_name, header.msg_hdr.msg_namelen) = (address, address_bytes);
    header
}

/// Room for the datagrams of one call. A longer datagram than ours is cut short, and so fails to open.
pub struct Arrivals<const N: usize = BATCH> {
    rooms: Box<[[u8; MAX_DATAGRAM_BYTES]; N]>,
    senders: [RawAddress; N],
    lengths: [usize; N],
    count: usize,
}

impl<const N: usize> Default for Arrivals<N> {
    fn default() -> Self {
        // SAFETY: an address consists of integers, for which zero is valid.
        let senders = unsafe { mem::zeroed() };
        Self { rooms: Box::new([[0; MAX_DATAGRAM_BYTES]; N]), senders, lengths: [0; N], count: 0 }
    }
}

impl<const N: usize> fmt::Debug for Arrivals<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Arrivals").field("count", &self.count).finish_non_exhaustive()
    }
}

impl<const N: usize> Arrivals<N> {
    /// Replaces the last batch with what waits at `socket`. Returns whether more may be waiting.
    pub fn receive(&mut self, socket: &impl AsFd) -> bool {
        let mut pieces = self
            .rooms
            .each_mut()
            .map(|room| iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() });
        let mut places = pieces.iter_mut().zip(&mut self.senders);
        let mut headers = [(); N].map(|()| {
            let (piece, sender) = places.next().expect("there are as many of each");
            header_for(piece, ptr::from_mut(sender).cast(), size_of::<RawAddress>() as socklen_t)
        });
        let socket = socket.as_fd().as_raw_fd();
        // SAFETY: each header points to a room and an address of the sizes given, which outlive the call.
        let count = unsafe {
            libc::recvmmsg(socket, headers.as_mut_ptr(), N as _, libc::MSG_DONTWAIT, ptr::null_mut())
        };
        // A refusal is news of an earlier send, and comes ahead of the datagrams that wait.
        let was_refused = count < 0 && io::Error::last_os_error().kind() == io::ErrorKind::ConnectionRefused;
        self.count = count.max(0) as usize;
        self.lengths = headers.map(|header| header.msg_len as usize);
        self.count == N || was_refused
    }

    /// The datagrams of the batch, each with its sender.
    #[inline]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        let filled = self.rooms.iter_mut().zip(&self.lengths).map(|(room, &length)| &mut room[..length]);
        self.senders[..self.count].iter().map(address_of).zip(filled)
    }
}

#[inline]
fn address_of(raw: &RawAddress) -> SocketAddr {
    let port = u16::from_be(raw.sin6_port);
    if i32::from(raw.sin6_family) == libc::AF_INET {
        // An IPv4 address lies where the other kind has its flow label.
        SocketAddr::from((raw.sin6_flowinfo.to_ne_bytes(), port))
    } else {
        std::net::SocketAddrV6::new(raw.sin6_addr.s6_addr.into(), port, 0, raw.sin6_scope_id).into()
    }
}

/// Datagrams that wait to leave in one call.
#[derive(Debug, Default)]
pub struct Departures {
    bytes: Vec<u8>,
    /// For each, where it goes and where in `bytes` it ends.
    labels: Vec<(SockAddr, usize)>,
}

impl Departures {
    /// Adds the datagram that `write` appends, if it returns true.
    #[inline]
    pub fn push(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>) -> bool) {
        if write(&mut self.bytes) {
            self.labels.push((to.into(), self.bytes.len()));
        }
    }

    /// Whether waiting for more would save no call.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.labels.len() >= BATCH / 2
    }

    /// Sends them all, and returns how many the kernel took. The others count as lost on the way.
    pub fn send(&mut self, socket: &impl AsFd) -> usize {
        let (mut start, mut taken) = (0, 0);
        for labels in self.labels.chunks(BATCH) {
            let mut pieces = [iovec { iov_base: ptr::null_mut(), iov_len: 0 }; BATCH];
            let mut headers = [header_for(ptr::null_mut(), ptr::null_mut(), 0); BATCH];
            for (((to, end), piece), header) in labels.iter().zip(&mut pieces).zip(&mut headers) {
                let datagram = &self.bytes[mem::replace(&mut start, *end)..*end];
                *piece = iovec { iov_base: datagram.as_ptr().cast_mut().cast(), iov_len: datagram.len() };
                *header = header_for(piece, to.as_ptr().cast_mut().cast(), to.len());
            }
            let mut unsent = &mut headers[..labels.len()];
            while !unsent.is_empty() {
                let (socket, count) = (socket.as_fd().as_raw_fd(), unsent.len() as _);
                // SAFETY: each header points to a datagram and an address of the sizes given, which outlive the
                // call, and which the kernel only reads.
                let sent = unsafe { libc::sendmmsg(socket, unsent.as_mut_ptr(), count, libc::MSG_DONTWAIT) };
                taken += sent.max(0) as usize;
                unsent = &mut unsent[sent.max(1) as usize..];
            }
        }
        self.bytes.clear();
        self.labels.clear();
        taken
    }
}
