//! Somebody on the path between two nodes, who passes every frame on and also abuses it.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use config::{Draft, Override};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::Harness;

const KEPT_DATAGRAMS: usize = 200;
/// An envelope begins with its key's number, and then its counter.
pub(super) const COUNTER: std::ops::Range<usize> = 8..16;

/// Dropping it cuts the link.
pub struct Wiretap {
    socket: UdpSocket,
    receiver: SocketAddr,
    findings: Mutex<Findings>,
}

#[derive(Default)]
pub struct Findings {
    /// How many datagrams the sender has sent.
    pub passed_on: u64,
    /// Whether one showed the cluster's ID, which each has in its header.
    pub saw_plaintext: bool,
    kept: Vec<Vec<u8>>,
}

impl Harness {
    /// Starts `from` with a cluster file that sends its frames for `to` through a wiretap.
    pub fn start_tapped(&mut self, from: &str, to: &str) -> Result<Arc<Wiretap>> {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        socket.set_read_timeout(Some(Duration::from_millis(100)))?;
        let detour = Override::new(&format!("nodes.{to}.frames"), socket.local_addr()?);
        let receiver = self.cluster().node(self.node(to)).frames.resolve()?;
        let wiretap = Arc::new(Wiretap { socket, receiver, findings: Mutex::default() });
        let (running, plaintext, seed) =
            (Arc::downgrade(&wiretap), postcard::to_stdvec(&self.cluster().id)?, self.seed);
        thread::spawn(move || Wiretap::run(&running, &plaintext, seed));

        let tapped = self.local.file().with_file_name("tapped.toml");
        Draft::read(&self.local.file())?.with(&[detour]).write(&tapped)?;
        self.note(format_args!("start {from}"));
        self.start_process_from(self.process(from), &tapped)?;
        self.status(from)?;
        self.note_fault(format_args!(
            "frames from {from} to {to} are altered, forged, replayed and reflected"
        ));
        Ok(wiretap)
    }
}

impl Wiretap {
    pub fn findings(&self) -> MutexGuard<'_, Findings> {
        self.findings.lock().expect("nothing panics while it holds the findings")
    }

    /// Sends the first datagrams that it ever saw once more.
    pub fn replay_the_oldest(&self) -> io::Result<()> {
        self.findings()
            .kept
            .iter()
            .try_for_each(|datagram| self.socket.send_to(datagram, self.receiver).map(drop))
    }

    fn run(running: &Weak<Self>, plaintext: &[u8], seed: u64) -> io::Result<()> {
        let (mut buffer, mut random) = (vec![0; 1 << 16], Xoshiro256PlusPlus::seed_from_u64(seed));
        while let Some(wiretap) = running.upgrade() {
            let Ok((length, sender)) = wiretap.socket.recv_from(&mut buffer) else { continue };
            let genuine = &buffer[..length];
            wiretap.note(genuine, plaintext);
            // The false ones go first, so that they would take the genuine one's place if they were believed.
            for datagram in [&altered(genuine, &mut random), &forged(genuine, &mut random), genuine, genuine]
            {
                wiretap.socket.send_to(datagram, wiretap.receiver)?;
            }
            wiretap.socket.send_to(genuine, sender)?;
        }
        Ok(())
    }

    fn note(&self, datagram: &[u8], plaintext: &[u8]) {
        let mut findings = self.findings();
        findings.passed_on += 1;
        findings.saw_plaintext |= datagram.windows(plaintext.len()).any(|window| window == plaintext);
        if findings.kept.len() < KEPT_DATAGRAMS {
            findings.kept.push(datagram.to_vec());
        }
    }
}

/// With any one bit flipped.
pub(super) fn altered(genuine: &[u8], random: &mut impl Rng) -> Vec<u8> {
    let mut datagram = genuine.to_vec();
    datagram[random.random_range(0..genuine.len())] ^= 1 << random.random_range(0..8);
    datagram
}

/// The right key's number, a counter that would leave all real ones behind, and noise.
pub(super) fn forged(genuine: &[u8], random: &mut impl Rng) -> Vec<u8> {
    let mut datagram = genuine.to_vec();
    datagram[COUNTER].fill(0xff);
    random.fill(&mut datagram[COUNTER.end..]);
    datagram
}
