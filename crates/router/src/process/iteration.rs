//! The loop around a process, which the server and the simulator both run.

use protocol::{Action, Now};
use types::{MemberId, Moment, NodeId};

use super::Process;

/// What surrounds a [`Process`]: threads and sockets, or a simulated world. Any step may end the iteration.
pub trait Driver: Sized {
    /// Why an iteration ends early.
    type Stop;

    /// The process whose turn it is.
    fn process(&mut self) -> &mut Process;

    /// Hands the process all that waits. Returns the clocks as they were after the last request (Rule 14).
    fn take_inputs(&mut self) -> Result<Now, Self::Stop>;

    /// Makes what the process asks between two steps of its work: whether it may take another.
    fn time_for_work(&mut self, now: Now) -> impl FnMut() -> bool + use<Self>;

    /// The process has decided, and has yet to act.
    fn has_advanced(&mut self) -> Result<(), Self::Stop> {
        Ok(())
    }

    /// Carries out one action of a member.
    fn perform(&mut self, member: MemberId, action: Action) -> Result<(), Self::Stop>;

    /// Follows the last action. Returns the clocks that the datagrams are to carry.
    fn begin_sending(&mut self) -> Result<Now, Self::Stop>;

    /// Sends one datagram.
    fn send(&mut self, now: Now, to: NodeId, datagram: &[u8]) -> Result<(), Self::Stop>;

    /// Follows the last datagram, and passes the verdicts on.
    fn answer(&mut self) -> Result<(), Self::Stop>;

    /// Takes one iteration, and returns when the process needs the next. `datagram` is only a buffer.
    fn iterate(&mut self, datagram: &mut Vec<u8>) -> Result<Moment, Self::Stop> {
        let now = self.take_inputs()?;
        let has_time = self.time_for_work(now);
        let deadline = self.process().advance(now, has_time);
        self.has_advanced()?;
        self.give_outputs(datagram)?;
        Ok(deadline)
    }

    /// The second half of an iteration. A driver that has stopped in it, as for a pause, goes on from here.
    fn give_outputs(&mut self, datagram: &mut Vec<u8>) -> Result<(), Self::Stop> {
        while let Some((member, action)) = self.process().poll_action() {
            self.perform(member, action)?;
        }
        let now = self.begin_sending()?;
        while let Some(to) = self.process().poll_datagram(now, datagram) {
            self.send(now, to, datagram)?;
        }
        self.answer()
    }
}
