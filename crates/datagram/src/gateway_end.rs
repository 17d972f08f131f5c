//! The gateway's end of one connection, between whole messages above and the stream and datagrams below.

use std::time::Duration;

use types::gateway::{Inbox, Outbox};
use types::{Malformed, Moment};

use crate::{PathMonitor, Streamed, Way};

/// Decides which way each of a gateway's messages goes. It uses only the stream until it is told to [`accept_offer`].
///
/// A `datagram` argument is given a note in pieces, to encrypt and send. It need not succeed.
///
/// [`accept_offer`]: Self::accept_offer
#[derive(Debug, Default)]
pub struct GatewayEnd {
    path_monitor: Option<PathMonitor>,
    inbox: Inbox,
    outbox: Outbox,
}

impl GatewayEnd {
    /// Takes the next bytes of the stream, and shows `received` each message that is for the code above. Returns the number
    /// in the node's offer of datagrams, if that is among them.
    pub fn handle_bytes(
        &mut self,
        bytes: &[u8],
        received: &mut impl FnMut(&[u8]),
    ) -> Result<Option<u64>, Malformed> {
        let mut offered = None;
        self.inbox.receive_framed(bytes, |message| -> Result<(), Malformed> {
            match (Streamed::sort(message)?, &mut self.path_monitor) {
                (Streamed::Offer(number), _) => offered = Some(number),
                (Streamed::Note(note), Some(path_monitor)) => {
                    received(
                        path_monitor.handle_note(Way::Stream, note)?.map_or(&[], |payload| payload.whole()),
                    );
                }
                _ => received(message.whole()),
            }
            Ok(())
        })?;
        Ok(offered)
    }

    /// Begins to try datagrams, once the driver can send them.
    pub fn accept_offer(&mut self, now: Moment) {
        self.path_monitor = Some(PathMonitor::new(now));
    }

    /// Takes the contents of a datagram that is known to be the node's. One without answers is a sign of life all the same, so
    /// `received` is then shown no bytes.
    #[inline]
    pub fn handle_datagram(
        &mut self,
        note: &[u8],
        received: &mut impl FnMut(&[u8]),
    ) -> Result<(), Malformed> {
        if let Some(path_monitor) = &mut self.path_monitor {
            received(path_monitor.handle_note(Way::Datagram, note)?.map_or(&[], |payload| payload.whole()));
        }
        Ok(())
    }

    /// Starts to fetch the memory that [`send`](Self::send) will use.
    #[inline]
    pub fn prefetch(&self) {
        self.path_monitor.iter().for_each(PathMonitor::prefetch);
    }

    /// Sends whole `messages`, each by the way that suits it.
    #[inline]
    pub fn send(&mut self, messages: &[u8], datagram: impl FnMut(&[&[u8]])) {
        match &mut self.path_monitor {
            Some(path_monitor) => path_monitor.channel().send(messages, &mut self.outbox, datagram),
            None => self.outbox.push_framed(messages),
        }
    }

    /// Has the next datagram ask for a sign of life, and returns true, if datagrams are in use.
    pub fn ask_by_datagram(&mut self) -> bool {
        let channel = self.path_monitor.as_mut().map(PathMonitor::channel);
        channel.filter(|it| it.is_open()).map(|it| it.ask(Way::Datagram)).is_some()
    }

    /// Sends the questions, acknowledgments and retransmissions that are due, and returns when to come back. For when to
    /// call it, see [`PathMonitor::advance`].
    #[inline]
    pub fn advance(
        &mut self,
        now: Moment,
        awaits_answers: bool,
        period: Duration,
        datagram: impl FnMut(&[&[u8]]),
    ) -> Option<Moment> {
        let path_monitor = self.path_monitor.as_mut()?;
        let due = path_monitor.advance(now, awaits_answers, period);
        path_monitor.channel().send(&[], &mut self.outbox, datagram);
        due
    }

    /// What waits to be written to the stream.
    #[inline]
    pub fn outbox(&mut self) -> &mut Outbox {
        &mut self.outbox
    }
}
