//! Bytes that no part of Clockwork would send.

use std::io::Write;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use config::Address;
use net::Connection;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use server::{PEER_TERMS, PeerCall, PeerReply};

use super::Harness;

const LENGTHS: [usize; 12] = [0, 1, 3, 4, 8, 17, 40, 64, 200, 1_400, 9_000, 60_000];

impl Harness {
    /// Sends random bytes, zeros and ones to every port of every process.
    pub fn send_garbage_everywhere(&mut self) -> Result<()> {
        self.note_fault("send garbage to every port");
        let (cluster, stranger) = (self.cluster(), UdpSocket::bind("127.0.0.1:0")?);
        for node in &cluster.nodes {
            self.send_datagrams(&stranger, node.frames.resolve()?)?;
            for address in [&node.gateways, &node.transfer, &node.admin, &node.metrics] {
                self.send_streams(address)?;
            }
        }
        cluster.voters.iter().try_for_each(|voter| self.send_streams(&voter.address))
    }

    /// Sends such datagrams from the address of a dead node, plain and then encrypted under a key that its
    /// certificate obtains, so that they get as far as the decoder.
    pub fn send_garbage_as(&mut self, dead: &str, to: &str) -> Result<()> {
        self.note_fault(format_args!("send garbage to {to} in the name of {dead}"));
        let (cluster, node) = (self.cluster().clone(), self.node(to));
        let socket = UdpSocket::bind(cluster.node(self.node(dead)).frames.resolve()?)?;
        let frames = cluster.node(node).frames.resolve()?;
        self.send_datagrams(&socket, frames)?;

        let credentials = cluster.credentials_of(&cluster.identity_of(self.node(dead)))?;
        let transfer = cluster.node(node).transfer.resolve()?;
        let mut connection =
            Connection::dial(transfer, &cluster.identity_of(node), PEER_TERMS, &credentials)?;
        connection.call::<PeerReply>(&PeerCall::FrameKeys)?;
        let mut encryptor = connection.session().take_frame_keys().expect("the session is new").encryptor;
        for bytes in self.garbage() {
            let mut envelope = Vec::new();
            ensure!(encryptor.encrypt(&bytes, &mut envelope), "a new key encrypts nothing");
            socket.send_to(&envelope, frames)?;
        }
        self.wait(
            "the garbage reaches the decoder",
            |harness| Ok(harness.report(to)?.datagrams.malformed > 0),
        )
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
