//! One slot of one shard's log.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Epoch, Malformed, Reader, ReplicaId, Scope, Slot, UnixTime};

/// A fingerprint by which replicas compare what they have. It guards against faults, not against forgery.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// The digest of everything so far, followed by `bytes`.
    #[must_use]
    #[inline]
    pub fn then(self, bytes: &[u8]) -> Self {
        Self(xxh3_64_with_seed(bytes, self.0))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The end of a log: its last entry's slot, and the running digest there. The default is the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Point {
    /// The slot of the last entry.
    pub slot: Slot,
    /// Covers every entry up to and including that slot.
    pub digest: Digest,
}

/// What a ledger made of one entry's commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decided {
    /// The entry's slot.
    pub slot: Slot,
    /// Covers the log up to that entry, and then all its results.
    pub digest: Digest,
}

impl Decided {
    /// The length of the encoding.
    pub const BYTES: usize = 16;

    /// Each as `slot u64 | digest u64`.
    pub fn encode(all: impl IntoIterator<Item = Self>) -> Vec<u8> {
        all.into_iter().flat_map(|it| [it.slot.0, it.digest.0]).flat_map(u64::to_le_bytes).collect()
    }

    /// The reverse of that.
    pub fn decode(bytes: &[u8]) -> impl Iterator<Item = Self> {
        let mut reader = Reader::new(bytes);
        std::iter::from_fn(move || {
            Some(Self { slot: Slot(reader.u64().ok()?), digest: Digest(reader.u64().ok()?) })
        })
    }
}

/// What the machines' clocks said as an entry was made. The ledger computes its time from this (Rule 5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Clocks {
    /// What most wall clocks showed.
    pub wall: UnixTime,
    /// For how long the slots have advanced with no jump or pause. No more than this has surely passed since the entry before.
    pub ran: Duration,
    /// For how long most machines' wall clocks have agreed with their monotonic clocks. One that is short of `wall` counts as zero.
    pub vouched: Duration,
    /// Whether an operator has said that `wall` is right.
    pub is_accepted: bool,
    /// Whether the entry refuses every ID that is older than the retry window, as a cluster for development does. Since version 18.
    pub enforces_window: bool,
}

impl Clocks {
    /// Entries that are further apart show an outage or a jump of the slots, and count as no time.
    pub const LONGEST_STEP: Duration = Duration::from_secs(5);
    /// The length of the encoding.
    pub const BYTES: usize = 25;
    /// What it adds to an entry's body.
    pub const PIECE_BYTES: usize = Entry::FRAME_OVERHEAD + Self::BYTES;

    /// Clocks that show `wall`, and are to be believed.
    pub fn accepted(wall: UnixTime) -> Self {
        Self { wall, ran: Duration::ZERO, vouched: Duration::ZERO, is_accepted: true, enforces_window: false }
    }

    /// `wall u64 | ran u64 | vouched u64 | flags u8`, in nanoseconds. The lowest bit says that it is accepted, and the next enforces the window.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let nanos = |span: Duration| u64::try_from(span.as_nanos()).unwrap_or(u64::MAX);
        let words = [self.wall.0, nanos(self.ran), nanos(self.vouched)].map(u64::to_le_bytes);
        let mut bytes = [u8::from(self.is_accepted) | u8::from(self.enforces_window) << 1; Self::BYTES];
        bytes[..size_of_val(&words)].copy_from_slice(words.as_flattened());
        bytes
    }

    /// Reads those bytes.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let (wall, ran, vouched, flags) = (reader.u64()?, reader.u64()?, reader.u64()?, reader.u8()?);
        Ok(Self {
            wall: UnixTime(wall),
            ran: Duration::from_nanos(ran),
            vouched: Duration::from_nanos(vouched),
            is_accepted: flags & 1 != 0,
            enforces_window: flags & 2 != 0,
        })
    }
}

/// Which rules decide an entry's commands.
///
/// Replicas of two builds must never decide one entry differently. So the version is a part of each entry, and new rules begin
/// at a position in the log. A program that meets a version that it does not know stops before it applies anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RulesVersion(pub u16);

impl RulesVersion {
    /// The first that a log names. Logs under the six before it did not name theirs.
    pub const FIRST: Self = Self(7);
    /// The first under which a ledger has a range of buckets.
    pub const SPLITS: Self = Self(8);
    /// The first after those of release 0.3, whose wrong decisions it mends.
    pub const CHECKED: Self = Self(9);
    /// The first after those of release 0.4.
    pub const RELEASE_0_5: Self = Self(10);
    /// The first after those of release 0.5.
    pub const RELEASE_0_6: Self = Self(11);
    /// The newest that this program knows, and that of a new cluster.
    pub const CURRENT: Self = Self::RELEASE_0_6;

    /// Whether this program can decide an entry by these rules.
    pub fn is_known(self) -> bool {
        (Self::FIRST..=Self::CURRENT).contains(&self)
    }
}

impl fmt::Display for RulesVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Every sequencer's commands for one shard in one slot.
///
/// A slot with no commands has no entry, unless a reader (Rule 15) or the calendar (Rule 5) needs one. That entry's frames are empty.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The epoch in which the slot was closed.
    pub epoch: Epoch,
    /// The slot, and the log's running digest with this entry in it.
    pub point: Point,
    /// When the slot begins on the slot clock. That is its ledger time only if the entry has no [`Clocks`].
    #[serde(rename = "time")]
    pub slot_time: UnixTime,
    /// The rules that decide its commands.
    pub rules: RulesVersion,
    /// For each sequencer that had commands, lowest first: `sequencer u8 | length u32 | commands`. From rules 8 on, the entry's
    /// [`Scope`] follows in the same form, with 255 for the sequencer. Under rules 9 a [record](Self::recorded) may follow that, with 254.
    /// Under rules 10 its [`Clocks`] follow too, with 253.
    pub body: Bytes,
}

impl Entry {
    /// What a body needs for each sequencer besides its commands.
    pub const FRAME_OVERHEAD: usize = 5;
    /// It is a witness's number, and so no sequencer's.
    const SCOPE_MARK: ReplicaId = ReplicaId(u8::MAX);
    const RECORD_MARK: ReplicaId = ReplicaId(u8::MAX - 1);
    const CLOCKS_MARK: ReplicaId = ReplicaId(u8::MAX - 2);

    /// The entry that follows a log whose digest is `previous`, under the newest rules.
    pub fn new(previous: Digest, epoch: Epoch, slot: Slot, slot_time: UnixTime, body: Bytes) -> Self {
        Self::under(RulesVersion::CURRENT, previous, epoch, slot, slot_time, body)
    }

    /// The same under these `rules`, which in a running shard are its configuration's.
    pub fn under(
        rules: RulesVersion,
        previous: Digest,
        epoch: Epoch,
        slot: Slot,
        slot_time: UnixTime,
        body: Bytes,
    ) -> Self {
        let mut entry = Self { epoch, point: Point { slot, digest: previous }, slot_time, rules, body };
        entry.point.digest = entry.digest_after(previous);
        entry
    }

    /// Whether this entry is intact and is the very next one of the log that ends at `previous`.
    pub fn follows(&self, previous: Point) -> bool {
        self.point.slot > previous.slot && self.point.digest == self.digest_after(previous.digest)
    }

    fn digest_after(&self, previous: Digest) -> Digest {
        let head =
            [self.epoch.0, self.point.slot.0, self.slot_time.0, self.rules.0.into()].map(u64::to_le_bytes);
        previous.then(head.as_flattened()).then(&self.body)
    }

    /// How much nearer it brings the next checkpoint.
    pub fn counted_bytes(&self) -> u64 {
        self.body.len() as u64
    }

    /// Appends one sequencer's commands to a body that is being built.
    pub fn push_frame(body: &mut Vec<u8>, sequencer: ReplicaId, commands: &[u8]) {
        body.push(sequencer.0);
        body.extend_from_slice(&(commands.len() as u32).to_le_bytes());
        body.extend_from_slice(commands);
    }

    /// Ends a body that is being built with the [encoded](Decided::encode) digests of earlier entries' results.
    pub fn push_record(body: &mut Vec<u8>, digests: &[u8]) {
        Self::push_frame(body, Self::RECORD_MARK, digests);
    }

    /// What earlier entries' results were when they were answered, oldest first. Every replay must come to the same (Rule 4).
    pub fn recorded(&self) -> impl Iterator<Item = Decided> {
        self.pieces().filter(|(mark, _)| *mark == Self::RECORD_MARK).flat_map(|(_, it)| Decided::decode(it))
    }

    /// Follows the commands in a body that is being built.
    pub fn push_scope(body: &mut Vec<u8>, scope: &Scope) {
        Self::push_frame(body, Self::SCOPE_MARK, &scope.to_bytes());
    }

    /// Whose it is, unless its rules do not say.
    pub fn scope(&self) -> Option<Scope> {
        Scope::decode(self.pieces().find(|(mark, _)| *mark == Self::SCOPE_MARK)?.1).ok()
    }

    /// Follows the commands in a body that is being built.
    pub fn push_clocks(body: &mut Vec<u8>, clocks: &Clocks) {
        Self::push_frame(body, Self::CLOCKS_MARK, &clocks.to_bytes());
    }

    /// What the clocks said, unless its slot tells the time.
    pub fn clocks(&self) -> Option<Clocks> {
        let mut pieces = self.pieces().filter(|_| self.rules >= RulesVersion::RELEASE_0_5);
        Clocks::decode(&mut Reader::new(pieces.find(|(mark, _)| *mark == Self::CLOCKS_MARK)?.1)).ok()
    }

    /// Each sequencer's encoded commands, in order.
    pub fn frames(&self) -> impl Iterator<Item = (ReplicaId, &[u8])> {
        self.pieces().take_while(|(mark, _)| *mark < Self::CLOCKS_MARK)
    }

    fn pieces(&self) -> impl Iterator<Item = (ReplicaId, &[u8])> {
        let mut reader = Reader::new(&self.body);
        std::iter::from_fn(move || Some((ReplicaId(reader.u8().ok()?), reader.sized().ok()?)))
    }
}
