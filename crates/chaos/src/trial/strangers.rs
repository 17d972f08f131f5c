//! Bytes that no part of Clockwork would send.

use std::io::Write;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result};
use config::Address;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::Trial;

const LENGTHS: [usize; 12] = [0, 1, 3, 4, 8, 17, 40, 64, 200, 1_400, 9_000, 60_000];

impl Trial {
    /// Sends random bytes, zeros and ones to every port of every process.
    pub fn send_garbage_everywhere(&mut self) -> Result<()> {
        self.note_fault("send garbage to every port");
        let (cluster, stranger) = (self.local.cluster(), UdpSocket::bind("127.0.0.1:0")?);
        for node in &cluster.nodes {
            self.send_datagrams(&stranger, node.frames.resolve()?)?;
            for address in [&node.gateways, &node.transfer, &node.admin, &node.metrics] {
                self.send_streams(address)?;
            }
        }
        self.send_streams(&cluster.arbiter.address)
    }

    /// Sends such datagrams from the address of a dead node, so that they get as far as the decoder.
    pub fn send_garbage_as(&mut self, dead: &str, to: &str) -> Result<()> {
        self.note_fault(format_args!("send garbage to {to} from the address of {dead}"));
        let frames = |name| self.local.cluster().node(self.node(name)).frames.resolve();
        self.send_datagrams(&UdpSocket::bind(frames(dead)?)?, frames(to)?)
    }

    fn send_datagrams(&self, socket: &UdpSocket, to: SocketAddr) -> Result<()> {
        self.garbage().try_for_each(|bytes| socket.send_to(&bytes, to).map(drop)).map_err(Into::into)
    }

    fn send_streams(&self, address: &Address) -> Result<()> {
        for bytes in self.garbage() {
            let mut stream =
                TcpStream::connect(address.resolve()?).with_context(|| format!("{address} is closed"))?;
            stream.set_write_timeout(Some(Duration::from_secs(1)))?;
            // Hanging up on it halfway is a right answer.
            let _ = stream.write_all(&bytes);
        }
        Ok(())
    }

    fn garbage(&self) -> impl Iterator<Item = Vec<u8>> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        LENGTHS.into_iter().flat_map(move |length| {
            [vec![0; length], vec![0xff; length], (0..length).map(|_| random.random()).collect()]
        })
    }
}
