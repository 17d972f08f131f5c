//! The node's end of its gateways' connections.
//!
//! The shipped router is made of threads. This one speaks the same messages, but refuses nothing by itself, so
//! the core sees every request, in every state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::ConnectionId;
use types::gateway::{Inbox, Outbox, Tag, ToGateway, ToNode};
use types::{Answer, Class, Malformed, NodeId, Ticket};

use super::World;
use super::gateways::GatewayEvent;
use super::host::{Input, Pid};
use crate::Trace;
use crate::checker::Checker;
use crate::failure::{Step, demand, fail};
use crate::probe::Probe;
use crate::workload::Ask;

/// One connection, as both of its ends can name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Line {
    pub gateway: u32,
    pub connection: ConnectionId,
}

#[derive(Default)]
pub struct Router {
    streams: BTreeMap<Line, (Inbox, Outbox)>,
    /// The lines with something to send.
    unflushed: BTreeSet<Line>,
    /// The unanswered tickets, and where each answer goes. A ticket is its attempt's number in the history.
    tickets: BTreeMap<usize, Option<(Line, Tag)>>,
    told_serving: bool,
}

impl Router {
    pub fn lines(&self) -> impl Iterator<Item = Line> {
        self.streams.keys().copied()
    }

    pub fn hang_up(&mut self, line: Line) {
        self.streams.remove(&line);
    }

    fn receive(&mut self, line: Line, bytes: &[u8]) -> Result<Vec<(Tag, Ask)>, Malformed> {
        let (inbox, outbox) = self.streams.entry(line).or_default();
        let mut asks = Vec::new();
        self.unflushed.insert(line);
        inbox.receive(bytes, |message| {
            match ToNode::decode(message)? {
                ToNode::Hello { .. } => {
                    ToGateway::Welcome(line.connection.node).encode(outbox);
                    ToGateway::Serving(self.told_serving).encode(outbox);
                }
                ToNode::Requests(requests) => {
                    asks.extend(requests.map(|(tag, request)| (tag, request.into())))
                }
                ToNode::Ping => ToGateway::Pong.encode(outbox),
            }
            Ok(())
        })?;
        Ok(asks)
    }

    /// Returns whether the ticket was unanswered.
    fn answer(&mut self, ticket: usize, answer: &Answer) -> bool {
        let Some(origin) = self.tickets.remove(&ticket) else { return false };
        if let Some((line, tag)) = origin
            && let Some((_, outbox)) = self.streams.get_mut(&line)
        {
            outbox.push(tag, answer);
            self.unflushed.insert(line);
        }
        true
    }

    fn flush(&mut self, serving: bool) -> Vec<(Line, Vec<u8>)> {
        if std::mem::replace(&mut self.told_serving, serving) != serving {
            self.streams.values_mut().for_each(|(_, outbox)| ToGateway::Serving(serving).encode(outbox));
            self.unflushed.extend(self.streams.keys());
        }
        let unsent = |line| {
            let (_, outbox) = self.streams.get_mut(&line)?;
            let bytes = outbox.unsent().to_vec();
            outbox.mark_sent(bytes.len());
            (!bytes.is_empty()).then_some((line, bytes))
        };
        std::mem::take(&mut self.unflushed).into_iter().filter_map(unsent).collect()
    }
}

impl World {
    /// Puts a read to `node` itself, past all gateways.
    pub fn examine(&mut self, node: NodeId) {
        if let Some(pid) = self.pid_of(node) {
            self.deliver(pid, Duration::ZERO, Input::Examination);
        }
    }

    /// Whether some node that runs has yet to answer a request.
    pub fn owes_answers(&self) -> bool {
        self.hosts.iter().flat_map(|host| &host.process).any(|process| !process.router.tickets.is_empty())
    }

    pub(super) fn receive_from_gateway(&mut self, pid: Pid, line: Line, bytes: &[u8]) -> Step {
        match self.running(pid).router.receive(line, bytes) {
            Ok(asks) => {
                asks.into_iter().for_each(|(tag, ask)| self.hand_to_core(pid, Some((line, tag)), ask))
            }
            Err(malformed) => fail!(Messages, "{line:?}: {malformed}"),
        }
        Ok(())
    }

    pub(super) fn hand_to_core(&mut self, pid: Pid, origin: Option<(Line, Tag)>, ask: Ask) {
        let gateway = origin.map_or(u32::MAX, |(line, _)| line.gateway);
        let ticket = self.checker.at_nodes.begin(self.now, gateway, ask.clone());
        let process = self.running(pid);
        process.router.tickets.insert(ticket, origin);
        process.core.handle_request(Ticket(ticket as u64), ask.request());
    }

    pub(super) fn give_answers(&mut self, pid: Pid, was_member: bool) -> Step {
        let node = pid.node;
        let process = self.hosts[node.index()].process.as_mut().expect("it is this process's iteration");
        let (mut tickets, mut verdict) = (Vec::new(), Ok(()));
        let (router, history, now) = (&mut process.router, &mut self.checker.at_nodes, self.now);
        let mut give = |ticket: usize, answer: Answer| {
            demand!(router.answer(ticket, &answer), AnsweredOnce, "{node:?} does not owe {answer:?}");
            demand!(
                was_member || answer.outcome.class() != Class::Decided,
                Membership,
                "{node:?} gave {answer:?}"
            );
            tickets.push(ticket);
            history.end(now, ticket, Some(node), answer).map(drop)
        };
        process.core.poll_answers(|ticket, answer| {
            if verdict.is_ok() {
                verdict = give(ticket.0 as usize, answer);
            }
        });
        verdict?;
        for (line, bytes) in process.router.flush(process.core.is_serving()) {
            self.fingerprint = self.fingerprint.then(&bytes);
            self.send_to_gateway(line.gateway, GatewayEvent::Bytes(line.connection, bytes));
        }
        tickets.into_iter().try_for_each(|ticket| self.note_answer(node, ticket))
    }

    fn note_answer(&mut self, node: NodeId, ticket: usize) -> Step {
        let attempt = &self.checker.at_nodes.attempts()[ticket];
        self.say_of(Trace::Answers, node, format_args!("{attempt}"));
        if let Some(probe) = Probe::of_outcome(attempt.outcome) {
            self.tally.reach(probe);
        }
        Checker::note_outcome(self.checker.expect, attempt)
    }
}
