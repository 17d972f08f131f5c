//! Many datagrams in one system call, and one port for many threads. Frames and gateways' datagrams both use it.
//!
//! `sendmmsg` and `recvmmsg` save calls. Between nodes the kernel's work for each packet matters too: at an MTU of 1,500
//! a busy frame is dozens of datagrams. So with *offload*, a **run** of equally long datagrams for one address crosses the
//! kernel as one packet, which is cut up as late as possible (GSO) and joined again on arrival (GRO).

#![allow(unsafe_code)]

use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::{fmt, io, iter, mem, ptr};

use datagram::MAX_DATAGRAM_BYTES;
use libc::{iovec, mmsghdr, sock_filter, sock_fprog, socklen_t};
use socket2::{Domain, SockAddr, Socket, Type};

/// The most datagrams in one call.
const BATCH: usize = 64;

/// The most bytes that one datagram, or one run, can hold.
pub const MAX_RUN_BYTES: usize = 65_507;
/// The most datagrams that every kernel with GSO takes in one run.
const MAX_RUN_DATAGRAMS: usize = 64;

/// Enough for what a thread's gateways send while its node is paused.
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

/// Lets `socket` receive runs, which needs [`Arrivals`] of 64 KiB. Returns whether it can also send them.
pub fn enable_offload(socket: &UdpSocket) -> bool {
    _ = set_option(socket, libc::SOL_UDP, libc::UDP_GRO, &1);
    set_option(socket, libc::SOL_UDP, libc::UDP_SEGMENT, &0).is_ok()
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

/// The control message that says how long the datagrams of a run are, laid out as `CMSG_SPACE` would.
#[derive(Clone, Copy)]
#[repr(C)]
struct RunControl<T> {
    header: libc::cmsghdr,
    datagram_bytes: T,
}

impl<T> RunControl<T> {
    fn new(kind: libc::c_int, datagram_bytes: T) -> Self {
        // SAFETY: it consists of integers, for which zero is valid.
        let mut header: libc::cmsghdr = unsafe { mem::zeroed() };
        header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<T>()) as _;
        (header.cmsg_level, header.cmsg_type) = (libc::SOL_UDP, kind);
        Self { header, datagram_bytes }
    }

    fn attach_to(&mut self, header: &mut mmsghdr) {
        header.msg_hdr.msg_control = ptr::from_mut(self).cast();
        header.msg_hdr.msg_controllen = size_of::<Self>() as _;
    }
}

/// Buffers for one call: `N` datagrams or runs of up to `BYTES` each. A longer one is cut short, and so fails to decrypt.
pub struct Arrivals<const N: usize = BATCH, const BYTES: usize = MAX_DATAGRAM_BYTES> {
    buffers: Box<[u8]>,
    senders: [RawAddress; N],
    controls: [RunControl<libc::c_int>; N],
    /// For each buffer, how much of it is filled, and how long its datagrams are.
    lengths: [(usize, usize); N],
    count: usize,
}

impl<const N: usize, const BYTES: usize> Default for Arrivals<N, BYTES> {
    fn default() -> Self {
        Self {
            // Not zeros, so that the pages are touched now and not in the first busy slot.
            buffers: vec![1; N * BYTES].into(),
            // SAFETY: an address consists of integers, for which zero is valid.
            senders: unsafe { mem::zeroed() },
            controls: [RunControl::new(0, 0); N],
            lengths: [(0, 0); N],
            count: 0,
        }
    }
}

impl<const N: usize, const BYTES: usize> fmt::Debug for Arrivals<N, BYTES> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Arrivals").field("count", &self.count).finish_non_exhaustive()
    }
}

impl<const N: usize, const BYTES: usize> Arrivals<N, BYTES> {
    /// Replaces the last batch with what waits at `socket`. Returns whether more may be waiting.
    pub fn receive(&mut self, socket: &impl AsFd) -> bool {
        let mut buffers = self.buffers.chunks_exact_mut(BYTES);
        let mut pieces = [(); N].map(|()| iovec {
            iov_base: buffers.next().expect("there are N buffers").as_mut_ptr().cast(),
            iov_len: BYTES,
        });
        let mut places = pieces.iter_mut().zip(&mut self.senders).zip(&mut self.controls);
        let mut headers = [(); N].map(|()| {
            let ((piece, sender), control) = places.next().expect("there are as many of each");
            let mut header =
                header_for(piece, ptr::from_mut(sender).cast(), size_of::<RawAddress>() as socklen_t);
            control.attach_to(&mut header);
            header
        });
        let socket = socket.as_fd().as_raw_fd();
        // SAFETY: each header points to a buffer, an address and a control message of the sizes given, which outlive the
        // call.
        let count = unsafe {
            libc::recvmmsg(socket, headers.as_mut_ptr(), N as _, libc::MSG_DONTWAIT, ptr::null_mut())
        };
        // A refusal reports on an earlier send, and comes ahead of the datagrams that wait.
        let was_refused = count < 0 && io::Error::last_os_error().kind() == io::ErrorKind::ConnectionRefused;
        self.count = count.max(0) as usize;
        for ((header, control), lengths) in
            headers[..self.count].iter().zip(&self.controls).zip(&mut self.lengths)
        {
            let is_run = header.msg_hdr.msg_controllen > 0 && control.header.cmsg_type == libc::UDP_GRO;
            let filled = header.msg_len as usize;
            *lengths = (filled, if is_run { control.datagram_bytes.max(1) as usize } else { filled });
        }
        self.count == N || was_refused
    }

    /// Whether the last call brought nothing.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The datagrams of the batch, each with its sender.
    #[inline]
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        let runs = self.buffers.chunks_exact_mut(BYTES).zip(&self.lengths).zip(&self.senders[..self.count]);
        runs.flat_map(|((buffer, &(filled, datagram_bytes)), sender)| {
            let (sender, mut rest) = (address_of(sender), Some(&mut buffer[..filled]));
            // Unlike `chunks_mut`, this yields an empty datagram too.
            iter::from_fn(move || {
                let run = rest.take()?;
                let (datagram, more) = run.split_at_mut(datagram_bytes.min(run.len()));
                rest = (!more.is_empty()).then_some(more);
                Some((sender, datagram))
            })
        })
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

/// Datagrams that wait to leave in one call. By default, each is a packet of its own.
#[derive(Debug, Default)]
pub struct Departures {
    bytes: Vec<u8>,
    runs: Vec<Run>,
    has_offload: bool,
}

/// Datagrams that lie back to back, and leave as one packet. All but the last are `datagram_bytes` long.
#[derive(Debug)]
struct Run {
    to: SockAddr,
    range: Range<usize>,
    datagram_bytes: usize,
}

impl Run {
    fn can_take(&self, to: &SockAddr, length: usize) -> bool {
        (1..=self.datagram_bytes).contains(&length)
            && self.range.len().is_multiple_of(self.datagram_bytes)
            && self.range.len() + length <= MAX_RUN_BYTES.min(self.datagram_bytes * MAX_RUN_DATAGRAMS)
            && self.to == *to
    }

    #[inline]
    fn has_several(&self) -> bool {
        self.range.len() > self.datagram_bytes
    }

    #[inline]
    fn datagrams(&self) -> usize {
        if self.has_several() { self.range.len().div_ceil(self.datagram_bytes) } else { 1 }
    }

    fn split(&self) -> Vec<Self> {
        let starts = self.range.clone().step_by(self.datagram_bytes);
        let ranges = starts.map(|start| start..self.range.end.min(start + self.datagram_bytes));
        ranges.map(|range| Self { to: self.to.clone(), range, ..*self }).collect()
    }
}

/// What became of the datagrams of one [`Departures::send`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Sent {
    /// How many the kernel took.
    pub datagrams: usize,
    /// Their bytes.
    pub bytes: usize,
    /// How many it refused. They count as lost on the way.
    pub refused: usize,
}

impl Departures {
    /// Joins datagrams into runs if `has_offload`, which [`enable_offload`] tells.
    pub fn new(has_offload: bool) -> Self {
        Self { has_offload, ..Self::default() }
    }

    /// Adds the datagram that `write` appends, if it returns true. Returns the same.
    #[inline]
    pub fn push(&mut self, to: SocketAddr, write: impl FnOnce(&mut Vec<u8>) -> bool) -> bool {
        let start = self.bytes.len();
        let is_written = write(&mut self.bytes);
        if is_written {
            let (to, range) = (SockAddr::from(to), start..self.bytes.len());
            match self.runs.last_mut() {
                Some(run) if self.has_offload && run.can_take(&to, range.len()) => run.range.end = range.end,
                _ => self.runs.push(Run { to, datagram_bytes: range.len(), range }),
            }
        }
        is_written
    }

    /// Whether nothing waits.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// Whether waiting for more would save little, and hold up those that are ready.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.runs.len() >= types::trial::get(6, BATCH as u64 / 4) as usize
    }

    /// Whether `length` more bytes would exceed what one run can hold.
    #[inline]
    pub fn would_exceed_a_run(&self, length: usize) -> bool {
        self.bytes.len() + length > MAX_RUN_BYTES
    }

    /// Sends them all.
    pub fn send(&mut self, socket: &impl AsFd) -> Sent {
        let mut sent = Sent::default();
        self.send_runs(socket.as_fd().as_raw_fd(), &self.runs, &mut sent);
        self.bytes.clear();
        self.runs.clear();
        sent
    }

    fn send_runs(&self, socket: RawFd, runs: &[Run], sent: &mut Sent) {
        for runs in runs.chunks(BATCH) {
            let mut pieces = [iovec { iov_base: ptr::null_mut(), iov_len: 0 }; BATCH];
            let mut controls = [RunControl::new(libc::UDP_SEGMENT, 0u16); BATCH];
            let mut headers = [header_for(ptr::null_mut(), ptr::null_mut(), 0); BATCH];
            for (((run, piece), control), header) in
                runs.iter().zip(&mut pieces).zip(&mut controls).zip(&mut headers)
            {
                let bytes = &self.bytes[run.range.clone()];
                *piece = iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
                *header = header_for(piece, run.to.as_ptr().cast_mut().cast(), run.to.len());
                if run.has_several() {
                    control.datagram_bytes = run.datagram_bytes as u16;
                    control.attach_to(header);
                }
            }
            let mut next = 0;
            while next < runs.len() {
                let unsent = &mut headers[next..runs.len()];
                // SAFETY: each header points to bytes, an address and perhaps a control message of the sizes given, which
                // outlive the call, and which the kernel only reads.
                let taken = unsafe {
                    libc::sendmmsg(socket, unsent.as_mut_ptr(), unsent.len() as _, libc::MSG_DONTWAIT)
                };
                for run in &runs[next..][..taken.max(0) as usize] {
                    sent.datagrams += run.datagrams();
                    sent.bytes += run.range.len();
                }
                if taken <= 0 && runs[next].has_several() {
                    // Some devices refuse a run, and take its datagrams one by one.
                    self.send_runs(socket, &runs[next].split(), sent);
                } else if taken <= 0 {
                    sent.refused += 1;
                }
                next += taken.max(1) as usize;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Wakeup;

    #[test]
    fn a_run_that_the_kernel_refuses_leaves_as_single_datagrams() {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        // The kernel takes no run from a socket that sends without checksums.
        set_option(&sender, libc::SOL_SOCKET, libc::SO_NO_CHECK, &1).unwrap();
        let mut departures = Departures::new(enable_offload(&sender));
        let datagrams = [vec![1; 100], vec![2; 100], vec![3; 40], vec![], vec![4; 7]];
        for datagram in &datagrams {
            departures.push(receiver.local_addr().unwrap(), |out| {
                out.extend(datagram);
                true
            });
        }
        let sent = departures.send(&sender);
        assert_eq!((sent.datagrams, sent.bytes, sent.refused), (5, 247, 0));

        let (mut arrivals, mut received) = (<Arrivals>::default(), Vec::new());
        while received.len() < datagrams.len() {
            Wakeup::new().unwrap().wait(Some(receiver.as_fd()), Duration::MAX);
            arrivals.receive(&receiver);
            received.extend(arrivals.iter_mut().map(|(_, datagram)| datagram.to_vec()));
        }
        assert_eq!(received, datagrams);
    }
}
