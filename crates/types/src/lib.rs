//! The words of Clockwork, and how gateways and nodes write them down.
//!
//! This crate holds data and its encodings. It makes no decisions and does no I/O. Every integer is
//! little-endian.

mod annotations;
mod answer;
mod budgets;
pub mod cache;
mod card;
mod codec;
mod configuration;
mod entry;
mod event;
mod exception;
mod facts;
pub mod fault_injection;
pub mod feed;
pub mod gateway;
mod grid;
mod hash_key;
pub mod histogram;
mod id_room;
mod instruction;
mod kind;
mod late;
mod lineage;
mod machine_time;
pub mod packed;
mod patience;
pub mod planted;
mod profile_key;
mod request;
mod resolving;
mod retry;
mod row_name;
mod rules;
mod scope;
mod sets;
mod settings;
mod shard_map;
mod slot_mark;
mod statement;
mod steadiness;
pub mod tagged;
mod time;
mod top_senders;
mod transfer;
mod upgrade_state;
mod version;

pub use annotations::{Annotations, Currency, EncodedAnnotations};
pub use answer::{Answer, Class, Outcome, Position, Posting, Results};
pub use budgets::Budgets;
pub use card::{CardId, CardRequest, LinkedCard};
pub use codec::{Malformed, Reader};
pub use configuration::{
    ArbiterReply, ArbiterRequest, ClosedStretch, Configuration, Ended, Fingerprint, Loss, Splitting,
};
pub use entry::{Clocks, Decided, Digest, Entry, Point, RulesVersion};
pub use event::{Applied, Event, EventClass, Part, Step};
pub use exception::{Choice, Exception, ExceptionKey, Resolution};
pub use facts::{Capture, Fact, Facts, Plain};
pub use grid::{ClusterId, EntryPoints, Grid, Incarnation, MemberId, NodeId, Place, ReplicaId, ShardId};
pub use hash_key::{HashKey, HashUse};
pub use id_room::IdRoom;
pub use instruction::{Instruction, NO_CAP, SECONDS_IN_A_DAY};
pub use kind::Kind;
pub use late::{Approval, Late, LateStep, Unwrapped};
pub use lineage::{Branch, Lineage, Origin};
pub use machine_time::{BrokenCount, MachineTime, VoterCount};
pub use patience::Patience;
pub use profile_key::ProfileKey;
pub use request::{AccountId, Request, RequestId, Requests, Ticket};
pub use resolving::{FenceState, Resolving, ResolvingMode};
pub use retry::FirstAttempt;
pub use row_name::RowName;
pub use scope::Scope;
pub use sets::{NodeSet, ReplicaSet, ShardSet, node_list};
pub use settings::{Settings, Tuning};
pub use shard_map::{AccountHash, BucketId, Buckets, FirstMap, ShardMap, Split};
pub use slot_mark::SlotMark;
pub use statement::{OpenHold, Statement};
pub use steadiness::Steadiness;
pub use time::{Epoch, Moment, Schedule, Slot, UnixTime};
pub use top_senders::{SenderKey, TopSenders};
pub use transfer::{Debt, Errand, Settled, Transfer};
pub use upgrade_state::UpgradeState;
pub use version::{Admission, Version, VersionState, Versions, WrongRelease};
