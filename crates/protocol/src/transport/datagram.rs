//! What a shard's replicas send each other in every slot.
//!
//! A frame is one or more datagrams. Each may carry a piece of the sender's [link](crate::transport::link) to the
//! receiver, and the last carries a [`Heartbeat`]. A heartbeat states the sender's whole situation afresh, so nothing
//! in it ever needs retransmission: the next one replaces it.
//!
//! On the wire: `version u8 | postcard(Header) | the fields that version 17 added | piece | xxh3 of all that, u64`. Fields have no names here, as every slot has
//! many headers. So any change of a header or of what the pieces carry takes a new [`Version`], whose number comes first.

use serde::{Deserialize, Serialize};
use types::{
    ClusterId, Digest, Epoch, Fingerprint, Incarnation, Malformed, Moment, Place, Point, Reader, ReplicaId,
    ReplicaSet, ShardId, Slot, UnixTime, Version, Versions,
};

pub use crate::membership::path_health::Verdict;
use crate::transport::link::LinkState;
use crate::transport::session::{SessionHeader, SessionHeartbeat};
use crate::{Cause, Unhealthy};

/// A datagram needs no later version than this, unless it has something of one.
const FIRST_OF_THIS_LAYOUT: Version = Version(14);

/// The most that a datagram without a heartbeat needs besides its piece.
pub const PIECE_OVERHEAD: usize = 72;
/// The most that a datagram with a heartbeat needs besides its piece.
pub const HEARTBEAT_OVERHEAD: usize = 544;

/// The start of every datagram.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Header {
    /// From a replica or a witness to another of its shard.
    Frame(FrameHeader),
    /// From a router to a replica.
    ToReplica(SessionHeader),
    /// From a replica to a router.
    ToRouter(SessionHeader),
}

/// The start of a datagram between two replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FrameHeader {
    /// The sender's cluster.
    pub cluster: ClusterId,
    /// The shard that it is about. Either process may serve several.
    pub shard: ShardId,
    /// Who the sender is to that shard.
    pub from: ReplicaId,
    /// Who the receiver is.
    pub to: ReplicaId,
    /// The sender's incarnation.
    pub incarnation: Incarnation,
    /// The newest epoch that the sender knows. The piece and the heartbeat count in that epoch alone.
    pub epoch: Epoch,
    /// Counts the datagrams to this receiver, from 1.
    pub number: u64,
    /// Where the piece belongs in the link's stream.
    pub offset: u64,
    /// Present in the last datagram of a frame.
    pub heartbeat: Option<Heartbeat>,
}

/// The sender's situation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// What it tells all its peers.
    pub report: Report,
    /// Its clocks.
    pub clocks: Clocks,
    /// Its end of the link, if both are members of an open epoch.
    pub link: Option<LinkState>,
    /// The number of the newest heartbeat that it has from the receiver.
    pub newest_heartbeat: u64,
    /// Whether the piece is mere padding, which tests the path.
    pub is_padded: bool,
    /// What it makes of the path from the receiver.
    pub verdict: Verdict,
    /// For how long its wall clock has been [steady](types::Steadiness). It follows the header, since version 17.
    #[serde(skip)]
    pub steady_seconds: u32,
    /// The pace that a witness asks for, in slots, or zero. It follows those seconds.
    #[serde(skip)]
    pub pace: u8,
}

/// Some of an epoch's members, by their ranks, as a heartbeat has no room for another [`ReplicaSet`]. Only the first 16 can be in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SomeMembers(u16);

impl SomeMembers {
    /// Those of the `members` that are among `nodes`.
    pub fn of(members: ReplicaSet, nodes: ReplicaSet) -> Self {
        Self(members.iter().zip(0..u16::BITS).map(|(it, rank)| u16::from(nodes.contains(it)) << rank).sum())
    }

    /// Who they are, given the same `members`.
    pub fn among(self, members: ReplicaSet) -> ReplicaSet {
        members
            .iter()
            .zip(0..u16::BITS)
            .filter(|(_, rank)| self.0 >> rank & 1 == 1)
            .map(|(it, _)| it)
            .collect()
    }
}

/// What a replica tells the others of its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    /// Its part in the epoch.
    pub standing: Standing,
    /// The nodes whose frames reach it, itself included.
    pub hears: ReplicaSet,
    /// The members that it has not heard for the last few slots, whether or not it has given them up.
    pub misses: SomeMembers,
    /// Why it should be left out.
    pub unhealthy: Option<Unhealthy>,
    /// What made it seal the epoch, if it has.
    pub cause: Option<Cause>,
    /// Whether its epoch is ending, and it has no sign that any router hears it.
    pub may_be_unreachable: bool,
    /// Whether it has been asked to leave.
    pub is_draining: bool,
    /// Whether it knows the shard's replicas to disagree.
    pub has_diverged: bool,
    /// How many times the sequencers should halve their frames to its shard. A witness leaves that to the replicas, and gives
    /// the [share of its log](Self::share_of_log_used) here, in 255ths. Release 0.5 gives 0 for a witness, and reads only replicas'.
    pub throttle: u8,
    /// The node that should keep its checkpoint and log for this one.
    pub source: Option<ReplicaId>,
    /// Its latest checkpoint's slot, and the digest of the whole state there.
    pub checkpoint: Option<Point>,
    /// Where it runs.
    pub place: Place,
    /// That of its newest configuration.
    pub configuration: Option<Fingerprint>,
    /// The last slot that it has heard a peer call committed in this epoch.
    pub heard_committed: Slot,
    /// Whether it is a witness whose process has a replica of this shard.
    pub has_place: bool,
    /// What its cluster file gives for `min_copies`.
    pub min_copies: u8,
    /// How many replica sets that file has.
    pub replica_sets: u8,
    /// The last entry that it knows to be committed.
    pub committed: Point,
    /// The slot after which it can give others every entry. For a witness that is its base.
    pub log_from: Slot,
    /// An entry that a witness knows every listed replica to have, and has skipped to for that reason.
    pub on_every_replica: Option<Point>,
    /// Whether it calls the standbys, because the next epoch may need a witness.
    pub needs_copies: bool,
    /// Whether it is a witness that nobody has called, and so sends few heartbeats and fetches nothing.
    pub is_resting: bool,
    /// Whether it is a witness that will need its base moved.
    pub is_half_full: bool,
    /// Whether it is a replica whose log has no space, and gets none before more of its entries are committed.
    pub awaits_commit_for_space: bool,
    /// The slot after which a replica's feed has no gap that it has space for, once it has looked.
    pub feed_whole_after: Option<Slot>,
    /// Whether it is a witness whose process could be a replica of this shard.
    pub can_replace: bool,
    /// Whether it is a replica that wants a recruit for its own place, so that it can leave without taking a copy away.
    pub wants_successor: bool,
    /// Whether it is a replica that only witnesses link to another, and that requests have long had no way to.
    pub is_cut_off: bool,
    /// The newest version that it knows to be in use. Its process can no longer go back to a program that lacks that.
    pub version: Version,
}

impl Report {
    /// The share of its log that a witness has used while it keeps that for a retired replica.
    pub fn share_of_log_used(&self) -> f64 {
        f64::from(self.throttle) / f64::from(u8::MAX)
    }

    /// Sets that share, which is from 0 to 1.
    pub fn set_share_of_log_used(&mut self, share: f64) {
        self.throttle = (share * f64::from(u8::MAX)) as u8;
    }
}

/// A node's part in an epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Standing {
    /// It is reading its disk, and cannot yet say what is there.
    #[default]
    Recovering,
    /// No member, and its disk has nothing that can be used.
    Empty,
    /// No member, but with a log that it has trimmed by every cut so far.
    Joining {
        /// The last entry on its disk.
        durable: Point,
        /// Whether it keeps up with a source.
        ready: bool,
        /// Whether this is the disk that it had when the epoch began, as far as it can tell (Rule 10).
        trusted: bool,
    },
    /// A member that closes and confirms slots.
    Open,
    /// A member that has stopped, and waits for its seal to reach the disk.
    Sealing,
    /// A member that will confirm nothing more in this epoch.
    Sealed {
        /// The last entry on its disk.
        durable: Point,
    },
    /// As `Empty`, but it has found its own folder, and that is damaged. Before version 16 such a node says `Empty`.
    Damaged,
}

impl Standing {
    /// Whether it has read its disk, and found nothing that can be used.
    pub fn has_nothing(self) -> bool {
        matches!(self, Self::Empty | Self::Damaged)
    }

    /// Whether a member of the epoch that began at `cut` has restarted on another folder than it had then: a blank one, one
    /// that has been filled since, or an older one. Its own may only be unmounted (Rule 10).
    pub fn has_other_folder(self, cut: Point) -> bool {
        match self {
            Self::Joining { durable, trusted, .. } => !trusted || durable.slot < cut.slot,
            other => other == Self::Empty,
        }
    }

    /// Whether the node speaks as a member.
    pub fn is_member(self) -> bool {
        matches!(self, Self::Open | Self::Sealing | Self::Sealed { .. })
    }

    /// The end of its log, if a proposal may rely on it.
    pub fn durable(self) -> Option<Point> {
        match self {
            Self::Sealed { durable } | Self::Joining { durable, .. } => Some(durable),
            _ => None,
        }
    }
}

/// The sender's clocks, read as the datagram left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clocks {
    /// Its monotonic clock.
    pub monotonic: Moment,
    /// Its wall clock.
    pub wall: UnixTime,
    /// Its slot clock as steered, once that rests on more than its own machine's word.
    pub steered: Option<UnixTime>,
    /// Its slot clock as the schedule sees it, behind the clock layer.
    pub reading: UnixTime,
    /// Only slots that told the date had a use for this. It keeps its place in the layout, and is neither sent nor read.
    pub steady_lag: Option<u8>,
    /// Over recent frames from this incarnation of the receiver, the least of (arrival by the sender's
    /// monotonic clock minus departure by the receiver's). The two directions add up to the round trip.
    pub lag: Option<(Incarnation, i64)>,
}

impl Header {
    /// The version in which it is written.
    pub fn version(&self) -> Version {
        match self {
            Self::Frame(FrameHeader { heartbeat: Some(heartbeat), .. }) => heartbeat.report.version,
            Self::ToRouter(SessionHeader {
                heartbeat: Some(SessionHeartbeat { ledger_time: Some(_), .. }),
                ..
            }) => Version::RELEASE_0_5,
            _ => FIRST_OF_THIS_LAYOUT,
        }
    }

    /// Replaces `out` with the whole datagram.
    pub fn encode(&self, piece: [&[u8]; 2], out: &mut Vec<u8>) {
        out.clear();
        out.push(self.version().0 as u8);
        postcard::to_io(self, &mut *out).expect("a header always serializes");
        match self {
            _ if self.version() < Version::RELEASE_0_5 => {}
            Self::Frame(FrameHeader { heartbeat: Some(it), .. }) => {
                out.extend(it.steady_seconds.to_le_bytes());
                out.push(it.pace);
            }
            Self::ToRouter(SessionHeader { heartbeat: Some(it), .. }) => {
                out.extend(it.ledger_time.iter().flat_map(|it| it.0.to_le_bytes()));
                out.extend(it.view.map(|it| it.commit_millis));
            }
            _ => {}
        }
        out.extend_from_slice(piece[0]);
        out.extend_from_slice(piece[1]);
        let checksum = Digest::default().then(out);
        out.extend_from_slice(&checksum.0.to_le_bytes());
    }

    /// Replaces `out` with a datagram of exactly `size` bytes, whose piece is padding.
    pub fn encode_padded(&self, size: usize, out: &mut Vec<u8>) {
        self.encode([&[], &[]], out);
        self.encode([&vec![0; size - out.len()], &[]], out);
    }

    /// Splits a datagram into its header and its piece.
    pub fn decode(datagram: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let (body, checksum) = datagram.split_last_chunk().ok_or(Malformed("a datagram is too short"))?;
        if Digest::default().then(body).0 != u64::from_le_bytes(*checksum) {
            return Err(Malformed("a datagram's checksum is wrong"));
        }
        let is_spoken =
            |byte: u8| (FIRST_OF_THIS_LAYOUT..=Versions::CURRENT.newest).contains(&Version(byte.into()));
        let Some((&version, rest)) = body.split_first().filter(|(version, _)| is_spoken(**version)) else {
            return Err(Malformed("a datagram is of a version that this program does not speak"));
        };
        let (mut header, rest) =
            postcard::take_from_bytes(rest).map_err(|_| Malformed("a datagram's header cannot be read"))?;
        let mut rest = Reader::new(rest);
        match &mut header {
            _ if Version(version.into()) < Version::RELEASE_0_5 => {}
            Self::Frame(FrameHeader { heartbeat: Some(it), .. }) => {
                (it.steady_seconds, it.pace) = (rest.u32()?, rest.u8()?)
            }
            Self::ToRouter(SessionHeader { heartbeat: Some(it), .. }) => {
                it.ledger_time = Some(UnixTime(rest.u64()?));
                if let Some(view) = &mut it.view {
                    view.commit_millis = rest.u8()?;
                }
            }
            _ => {}
        }
        Ok((header, rest.rest()))
    }
}

#[cfg(test)]
mod tests {
    use types::{Configuration, HashKey, Settings, ShardMap, TopSenders};

    use super::*;
    use crate::transport::MIN_DATAGRAM_BYTES;
    use crate::transport::session::{DialId, Padding, SessionId, ShardView, Wait};
    use crate::{Names, Reason};

    fn largest() -> FrameHeader {
        let (most, point) = (u64::MAX, Point { slot: Slot(u64::MAX), digest: Digest(u64::MAX) });
        let all: ReplicaSet = (0..=u8::MAX).map(ReplicaId).collect();
        let everybody = Names::all(ShardId(u16::MAX), all);
        let configuration =
            Configuration::genesis(ClusterId(1), ShardId(0), Settings::default(), HashKey::NONE);
        let report = Report {
            standing: Standing::Joining { durable: point, ready: true, trusted: true },
            hears: all,
            misses: SomeMembers(u16::MAX),
            unhealthy: Some(Unhealthy::Arbiter),
            cause: Some(Cause {
                seen_by: ReplicaId(63),
                reason: Reason::Unhealthy(everybody, Unhealthy::Arbiter),
            }),
            may_be_unreachable: true,
            is_draining: true,
            has_diverged: true,
            throttle: u8::MAX,
            source: Some(ReplicaId(63)),
            checkpoint: Some(point),
            place: Place { machine: u32::MAX, host: u32::MAX, zone: u16::MAX },
            configuration: Some(configuration.fingerprint()),
            heard_committed: point.slot,
            has_place: true,
            min_copies: u8::MAX,
            replica_sets: u8::MAX,
            committed: point,
            log_from: point.slot,
            needs_copies: true,
            is_resting: true,
            is_half_full: true,
            on_every_replica: None,
            awaits_commit_for_space: true,
            feed_whole_after: Some(point.slot),
            can_replace: true,
            wants_successor: true,
            is_cut_off: true,
            version: Version::CURRENT,
        };
        let (time, lag) = (UnixTime(most), Some((Incarnation(most), i64::MIN)));
        let clocks = Clocks {
            monotonic: Moment(most),
            wall: time,
            steered: Some(time),
            reading: time,
            steady_lag: Some(u8::MAX),
            lag,
        };
        FrameHeader {
            cluster: ClusterId(most),
            shard: ShardId(u16::MAX),
            from: ReplicaId(u8::MAX),
            to: ReplicaId(u8::MAX),
            incarnation: Incarnation(most),
            epoch: Epoch(most),
            number: most,
            offset: most,
            heartbeat: Some(Heartbeat {
                report,
                clocks,
                link: Some(LinkState::largest()),
                newest_heartbeat: most,
                is_padded: true,
                verdict: Verdict::Good,
                steady_seconds: u32::MAX,
                pace: u8::MAX,
            }),
        }
    }

    fn largest_of_a_session() -> SessionHeader {
        let (most, Heartbeat { report, clocks, .. }) = (u64::MAX, largest().heartbeat.unwrap());
        let shard_map = Some(ShardMap::new(HashKey::new([u8::MAX; 16]), u16::MAX).first());
        let top_senders = TopSenders::decode(&mut Reader::new(&[u8::MAX; 256])).ok();
        let view = Some(ShardView {
            sick: Some(ReplicaId(u8::MAX)),
            epoch: Epoch(most),
            members: report.hears.replicas(),
            replacements: (report.hears.filter(ReplicaId::is_home), report.hears.replicas()),
            is_member: true,
            is_serving: true,
            shard_map,
            id_room: Some(types::IdRoom { budget_bytes: most, free_parts: u8::MAX }),
            top_senders,
            commit_millis: u8::MAX,
        });
        let heartbeat = Some(SessionHeartbeat {
            link: LinkState::largest(),
            wait: Wait::Insistent,
            clocks,
            view,
            // Only a router gives these, and it has no view.
            top_senders: None,
            padding: Padding::Wanted,
            ledger_time: Some(UnixTime(most)),
        });
        SessionHeader {
            shard: ShardId(u16::MAX),
            dial: DialId(most),
            session: Some(SessionId(most)),
            number: most,
            offset: most,
            heartbeat,
        }
    }

    #[test]
    fn the_largest_headers_fit_their_allowances() {
        let size = |header: Header| {
            let mut out = Vec::new();
            header.encode([&[], &[]], &mut out);
            out.len()
        };
        // Only an open member has a link, and it has no cause to report, no source and no end of its log.
        let sealed = Heartbeat { link: None, ..largest().heartbeat.unwrap() };
        let report = Report { standing: Standing::Open, cause: None, source: None, ..sealed.report };
        let open = Heartbeat { report, link: Some(LinkState::largest()), ..sealed.clone() };
        // Only a replica has a checkpoint, and only a witness skips.
        let of_witness = |it: &Heartbeat| Heartbeat {
            report: Report { checkpoint: None, on_every_replica: it.report.checkpoint, ..it.report },
            ..it.clone()
        };
        for heartbeat in [of_witness(&open), of_witness(&sealed), open, sealed] {
            let bytes = size(Header::Frame(FrameHeader { heartbeat: Some(heartbeat), ..largest() }));
            assert!(bytes <= HEARTBEAT_OVERHEAD.min(MIN_DATAGRAM_BYTES), "{bytes}");
        }
        assert!(size(Header::ToRouter(largest_of_a_session())) <= HEARTBEAT_OVERHEAD);
        assert!(size(Header::Frame(FrameHeader { heartbeat: None, ..largest() })) <= PIECE_OVERHEAD);
        assert!(
            size(Header::ToRouter(SessionHeader { heartbeat: None, ..largest_of_a_session() }))
                <= PIECE_OVERHEAD
        );
    }

    #[test]
    fn what_version_17_added_is_written_only_under_it() {
        let again = |header: &Header| {
            let mut out = Vec::new();
            header.encode([b"piece", b""], &mut out);
            let (header, piece) = Header::decode(&out).unwrap();
            assert_eq!(piece, b"piece");
            (out[0], header)
        };
        let to_router = Header::ToRouter(largest_of_a_session());
        assert_eq!(again(&to_router), (17, to_router));
        let old = |added: u8| {
            let it = largest().heartbeat.unwrap();
            let heartbeat = Heartbeat {
                report: Report { version: Version::CHECKED, ..it.report },
                steady_seconds: added.into(),
                pace: added,
                ..it
            };
            Header::Frame(FrameHeader { heartbeat: Some(heartbeat), ..largest() })
        };
        assert_eq!(again(&old(7)), (16, old(0)));
    }

    #[test]
    fn any_flipped_bit_is_noticed() {
        let mut out = Vec::new();
        Header::Frame(largest()).encode([b"pie", b"ce"], &mut out);
        assert_eq!(Header::decode(&out), Ok((Header::Frame(largest()), &b"piece"[..])));
        for bit in 0..out.len() * 8 {
            let mut damaged = out.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Header::decode(&damaged).is_err());
        }
    }
}
