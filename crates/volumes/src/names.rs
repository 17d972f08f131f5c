//! The names of a continuous backup's files, which say all that is needed to plan a restore or an expiry.
//!
//! ```text
//! index/volume-ID-AFTER[-PREVIOUS]      a volume has begun
//! index/summary-ID-SPAN                 what a closed volume has, so that its folder need not be listed
//! index/attempt-ID                      a base has begun
//! index/base-ID-VOLUME-SLOT-NEXT-BYTES  a base is whole; only this one has contents that count
//! index/split-PARENT-CHILD-BUCKET-CUT
//! log/ID/SPAN-HASH-LENGTH               a segment of a volume
//! parts/ID/sSHARD-HASH-LENGTH           a part that this base was the first to have
//! ```

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use storage::PartId;
use types::{BucketId, Grid, ShardId, Slot, Split, UnixTime};

/// The folder of all files but segments and parts.
pub const INDEX: &str = "index";

/// Names a volume or a base. Whatever was begun later has a greater one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id {
    /// Each start of a follower has its own.
    pub run: u32,
    /// It rises within a run.
    pub number: u32,
    /// Whose log or checkpoint it has.
    pub shard: ShardId,
}

impl Id {
    /// Where the segments of this volume are.
    pub fn log_folder(self) -> String {
        format!("log/{self}")
    }

    /// Where the parts are that this base was the first to have.
    pub fn parts_folder(self) -> String {
        format!("parts/{self}")
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "s{}.{}.{}", self.shard.0, self.run, self.number)
    }
}

/// Consecutive entries of one shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// The slot of the entry before them.
    pub after: Slot,
    /// That of the last of them.
    pub last: Slot,
    /// With them, the log has the records of all results up to this slot.
    pub whole: Slot,
    /// What the wall clocks said about then.
    pub whole_at: UnixTime,
    /// The least that the wall clocks said in any of them.
    pub earliest: UnixTime,
    /// The most.
    pub latest: UnixTime,
    /// The size of their files.
    pub bytes: u64,
}

impl Span {
    /// This span, and the `next`.
    pub fn join(self, next: Self) -> Self {
        Self {
            after: self.after,
            earliest: self.earliest.min(next.earliest),
            latest: self.latest.max(next.latest),
            bytes: self.bytes.saturating_add(next.bytes),
            ..next
        }
    }

    /// Whether it has the entry that follows the one in `slot`.
    pub fn goes_on_from(&self, slot: Slot) -> bool {
        (self.after..self.last).contains(&slot)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { after, last, whole, whole_at, earliest, latest, bytes } = self;
        write!(f, "{}-{}-{}-{}-{}-{}-{bytes}", after.0, last.0, whole.0, whole_at.0, earliest.0, latest.0)
    }
}

/// One file of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    /// The volume that it is part of.
    pub volume: Id,
    /// Its entries.
    pub span: Span,
    /// Its hash and length.
    pub contents: PartId,
}

/// Where a volume begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Opening {
    /// The volume.
    pub id: Id,
    /// The slot of the entry before its first.
    pub after: Slot,
    /// The volume that has that entry.
    pub previous: Option<Id>,
}

/// A checkpoint that lies on the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Base {
    /// It also names the folder of its parts.
    pub id: Id,
    /// The volume that has the next entry.
    pub volume: Id,
    /// That of the checkpoint's last entry.
    pub slot: Slot,
    /// The slot of that entry, which is the first moment that it offers.
    pub next: Slot,
    /// The size of all its parts.
    pub bytes: u64,
}

/// A file of the index or of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    /// A volume has begun.
    Volume(Opening),
    /// What a closed volume has.
    Summary(Id, Span),
    /// A base has begun.
    Attempt(Id),
    /// A base is whole.
    Base(Base),
    /// A shard has been split.
    Split(Split),
    /// Some entries.
    Segment(Segment),
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Volume(Opening { id, after, previous }) => {
                write!(f, "{INDEX}/volume-{id}-{}", after.0)?;
                previous.map_or(Ok(()), |previous| write!(f, "-{previous}"))
            }
            Self::Summary(id, span) => write!(f, "{INDEX}/summary-{id}-{span}"),
            Self::Attempt(id) => write!(f, "{INDEX}/attempt-{id}"),
            Self::Base(Base { id, volume, slot, next, bytes }) => {
                write!(f, "{INDEX}/base-{id}-{volume}-{}-{}-{bytes}", slot.0, next.0)
            }
            Self::Split(Split { parent, child, first_bucket, cut }) => {
                write!(f, "{INDEX}/split-{}-{}-{}-{}", parent.0, child.0, first_bucket.0, cut.0)
            }
            Self::Segment(Segment { volume, span, contents }) => {
                write!(f, "{}/{span}-{contents}", volume.log_folder())
            }
        }
    }
}

impl Name {
    /// `None` for a file that some other tool has left.
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = Fields(text);
        let name = match fields.until('/') {
            "log" => Self::Segment(Segment {
                volume: Fields(fields.until('/')).id()?,
                span: fields.span()?,
                contents: PartId::from_name(fields.0)?,
            }),
            INDEX => match fields.until('-') {
                "volume" => {
                    Self::Volume(Opening { id: fields.id()?, after: fields.slot()?, previous: fields.id() })
                }
                "summary" => Self::Summary(fields.id()?, fields.span()?),
                "attempt" => Self::Attempt(fields.id()?),
                "base" => Self::Base(Base {
                    id: fields.id()?,
                    volume: fields.id()?,
                    slot: fields.slot()?,
                    next: fields.slot()?,
                    bytes: fields.number('-')?,
                }),
                "split" => Self::Split(Split {
                    parent: fields.shard('-')?,
                    child: fields.shard('-')?,
                    first_bucket: BucketId(fields.number('-')?),
                    cut: fields.slot()?,
                }),
                _ => return None,
            },
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }
}

/// What is left of a name.
struct Fields<'a>(&'a str);

impl<'a> Fields<'a> {
    fn until(&mut self, separator: char) -> &'a str {
        let field;
        (field, self.0) = self.0.split_once(separator).unwrap_or((self.0, ""));
        field
    }

    fn number<T: FromStr>(&mut self, separator: char) -> Option<T> {
        self.until(separator).parse().ok()
    }

    fn slot(&mut self) -> Option<Slot> {
        self.number('-').map(Slot).filter(|slot| slot.0 < Slot::NEVER.0 / 2)
    }

    fn shard(&mut self, separator: char) -> Option<ShardId> {
        self.number(separator).map(ShardId).filter(|shard| shard.index() < Grid::MAX_SHARDS)
    }

    fn id(&mut self) -> Option<Id> {
        self.0 = self.0.strip_prefix('s')?;
        Some(Id { shard: self.shard('.')?, run: self.number('.')?, number: self.number('-')? })
    }

    fn span(&mut self) -> Option<Span> {
        let span = Span {
            after: self.slot()?,
            last: self.slot()?,
            whole: self.slot()?,
            whole_at: UnixTime(self.number('-')?),
            earliest: UnixTime(self.number('-')?),
            latest: UnixTime(self.number('-')?),
            bytes: self.number('-')?,
        };
        (span.after < span.last && span.whole <= span.last).then_some(span)
    }
}
