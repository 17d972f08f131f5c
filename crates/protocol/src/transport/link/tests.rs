use proptest::prelude::*;

use super::*;

struct Datagram {
    number: u64,
    offset: u64,
    piece: Vec<u8>,
    state: Option<LinkState>,
}

/// One end of a link, and what it has been given.
struct End {
    link: Link,
    number: u64,
    retransmissions: usize,
    commands: Vec<(Slot, Vec<u8>)>,
    closed: Slot,
}

impl End {
    fn new() -> Self {
        Self {
            link: Link::new(Link::window(0, 1), 3),
            number: 0,
            retransmissions: 0,
            commands: Vec::new(),
            closed: Slot(0),
        }
    }

    fn frame(&mut self, slot: Slot, commands: &[u8]) -> Vec<Datagram> {
        if !commands.is_empty() {
            self.link.send(Message::Commands(slot, commands));
        }
        self.link.close(slot);
        let mut frame: Vec<Datagram> = Vec::new();
        while frame.last().is_none_or(|datagram| datagram.state.is_none()) {
            self.number += 1;
            let piece = self.link.next_piece(self.number, 1000);
            self.retransmissions += usize::from(piece.is_retransmission);
            let state = (!self.link.has_more_to_send()).then(|| self.link.state());
            let bytes = self.link.bytes_of(&piece).concat();
            frame.push(Datagram { number: self.number, offset: piece.range.start, piece: bytes, state });
        }
        frame
    }

    fn receive(&mut self, datagram: &Datagram) {
        self.link.handle_piece(datagram.offset, &datagram.piece).unwrap();
        if let Some(state) = &datagram.state {
            self.link.handle_state(datagram.number, state).unwrap();
        }
        let keep = |message: Message<'_>| match message {
            Message::Commands(slot, commands) => self.commands.push((slot, commands.to_vec())),
            other => panic!("{other:?} was never sent"),
        };
        self.closed = self.link.deliver(keep).unwrap();
    }

    fn receive_all(&mut self, frame: Vec<Datagram>) {
        frame.iter().for_each(|datagram| self.receive(datagram));
    }
}

#[test]
fn lost_empty_frames_need_no_repair() {
    let (mut sequencer, mut replica) = (End::new(), End::new());
    (1..=3).for_each(|slot| drop(sequencer.frame(Slot(slot), &[])));
    replica.receive_all(sequencer.frame(Slot(4), &[]));
    assert_eq!((replica.closed, replica.link.state().gaps), (Slot(4), vec![]));
}

#[test]
fn a_slot_whose_commands_were_lost_stays_open_until_one_repair_arrives() {
    let (mut sequencer, mut replica) = (End::new(), End::new());
    drop(sequencer.frame(Slot(1), b"lost"));
    replica.receive_all(sequencer.frame(Slot(2), &[]));
    assert_eq!(replica.closed, Slot(0));

    // The replica asks twice before the retransmission reaches it.
    sequencer.receive_all(replica.frame(Slot(2), &[]));
    let retransmit = sequencer.frame(Slot(3), &[]);
    sequencer.receive_all(replica.frame(Slot(3), &[]));
    drop(sequencer.frame(Slot(4), &[]));
    replica.receive_all(retransmit);
    assert_eq!((replica.closed, sequencer.retransmissions), (Slot(3), 1));
    assert_eq!(replica.commands, [(Slot(1), b"lost".to_vec())]);
}

proptest! {
    /// Each fate is the delays, in slots, of one datagram's deliveries: none is a loss, two a duplicate.
    #[test]
    fn a_slot_is_closed_only_with_all_its_commands_whatever_the_network_does(
        sizes in prop::collection::vec(prop_oneof![Just(0usize), 1..100usize, 1..30_000usize], 1..30),
        fates in prop::collection::vec(prop::collection::vec(0..6u64, 0..3), 0..600),
    ) {
        let commands = |slot: u64| sizes.get(slot as usize - 1).map_or(vec![], |&size| vec![slot as u8; size]);
        let (mut ends, mut fates) = ([End::new(), End::new()], fates.into_iter());
        let mut network = Vec::new();
        for slot in 1..500 {
            for (from, end) in ends.iter_mut().enumerate() {
                for datagram in end.frame(Slot(slot), &commands(slot)) {
                    let datagram = std::rc::Rc::new(datagram);
                    let delays = fates.next().unwrap_or(vec![0]);
                    network.extend(delays.iter().map(|delay| (slot + delay, 1 - from, datagram.clone())));
                }
            }
            for (_, to, datagram) in network.extract_if(.., |(due, ..)| *due <= slot) {
                let end = &mut ends[to];
                end.receive(&datagram);
                let expected = sizes.iter().take(end.closed.0 as usize).filter(|&&size| size > 0).count();
                prop_assert_eq!(end.commands.len(), expected);
            }
        }
        for end in &ends {
            prop_assert_eq!(end.closed, Slot(499));
            prop_assert!(end.commands.iter().all(|(slot, bytes)| *bytes == commands(slot.0)));
        }
    }
}
