//! The columns, each with the part of a change that it holds. `docs/operating/archive.md` lists them.

use std::io::Write;
use std::ops::Deref;

use client::feed::{Change, FeedPosition};
use types::feed::Detail;
use types::{
    AccountId, Annotations, CardId, Currency, EncodedAnnotations, Event, Kind, Outcome, Reader, RequestId,
    Slot, UnixTime,
};

pub struct Column {
    pub name: &'static str,
    /// In Parquet's schema language, with `_` for the name.
    pub declaration: &'static str,
    pub field: Field,
}

impl Column {
    pub fn is_optional(&self) -> bool {
        self.declaration.starts_with("optional")
    }
}

/// A change whose annotations have been decoded, as many columns need them.
pub struct Row<'a> {
    change: &'a Change,
    annotations: Annotations<'a>,
}

impl<'a> Row<'a> {
    pub fn new(change: &'a Change) -> Self {
        Self { change, annotations: change.annotations() }
    }
}

impl Deref for Row<'_> {
    type Target = Change;

    fn deref(&self) -> &Change {
        self.change
    }
}

/// How to get a column's value from a change, and how to put it back.
pub enum Field {
    Number(fn(&Row) -> i64, fn(&mut Change, i64)),
    /// It is null where it is zero.
    Rare(fn(&Row) -> u64, fn(&mut Change, u64)),
    /// An account that a change need not name, and that says nothing which another column does not.
    Account(fn(&Row) -> Option<AccountId>),
    /// A small number that a request need not have.
    Code(fn(&Row) -> Option<u16>, fn(&mut Change, u16)),
    /// One of a few words.
    Name(fn(&Row) -> &'static str, fn(&mut Change, &str) -> Option<()>),
    /// It is null where it is empty.
    Text(for<'a> fn(&'a Row) -> &'a str, fn(&mut Change, &str)),
    /// Plain bytes, since Spark refuses a file with a column of Parquet's type for UUIDs.
    Id(fn(&Row) -> Option<RequestId>, fn(&mut Change, RequestId)),
    /// Up to 255 bytes, which are appended to a buffer. It is null where there are none.
    Bytes(fn(&Row, &mut Vec<u8>), fn(&mut Change, &[u8]) -> Option<()>),
}

const fn number(name: &'static str, get: fn(&Row) -> i64, set: fn(&mut Change, i64)) -> Column {
    Column { name, declaration: "required int64 _", field: Field::Number(get, set) }
}

/// The column of the annotation with this name.
macro_rules! text {
    ($name:ident) => {
        Column {
            name: stringify!($name),
            declaration: "optional binary _ (STRING)",
            field: Field::Text(
                |it| it.annotations.$name,
                |it, $name| {
                    it.annotations = EncodedAnnotations::new(&Annotations { $name, ..it.annotations() })
                },
            ),
        }
    };
}

pub const ACCOUNT: usize = 0;
pub const SLOT: usize = 1;
pub const PLACE: usize = 2;
pub const TIME: usize = 3;
pub const ID: usize = 4;
pub const WALL: usize = 26;

/// Some columns that tell one change from all others.
pub struct Key {
    pub(super) columns: &'static [usize],
    pub of: fn(&Change) -> [u64; 3],
}

/// No column is in both.
pub const KEYS: [Key; 2] = [
    Key { columns: &[SLOT, ID], of: |it| [it.position.slot.0, (it.id.0 >> 64) as u64, it.id.0 as u64] },
    Key {
        columns: &[ACCOUNT, PLACE, TIME],
        of: |it| [it.account.0, it.position.place.cast_unsigned(), it.time.0 / 1_000],
    },
];

pub const COLUMNS: &[Column] = &[
    Column {
        declaration: "required int64 _ (INTEGER(64, false))",
        ..number("account", |it| it.account.0.cast_signed(), |it, n| it.account.0 = n.cast_unsigned())
    },
    number("slot", |it| it.position.slot.0.cast_signed(), |it, n| it.position.slot.0 = n.cast_unsigned()),
    number("place", |it| it.position.place, |it, n| it.position.place = n),
    Column {
        declaration: "required int64 _ (TIMESTAMP(MICROS, true))",
        ..number(
            "time",
            |it| (it.time.0 / 1_000).cast_signed(),
            |it, n| [it.time, it.wall] = [UnixTime(n.cast_unsigned().wrapping_mul(1_000)); 2],
        )
    },
    Column {
        name: "id",
        declaration: "required fixed_len_byte_array(16) _",
        field: Field::Id(|it| Some(it.id), |it, id| it.id = id),
    },
    Column {
        name: "kind",
        declaration: "required binary _ (STRING)",
        field: Field::Name(|it| it.kind_name(), set_kind),
    },
    Column {
        name: "outcome",
        declaration: "required binary _ (STRING)",
        field: Field::Name(|it| it.outcome_name(), set_outcome),
    },
    number("amount", |it| it.amount, |it, n| it.amount = n),
    number("available_change", |it| it.available_change, |it, n| it.available_change = n),
    number("posted_change", |it| it.posted_change, |it, n| it.posted_change = n),
    number("arrears_change", |it| it.arrears_change, |it, n| it.arrears_change = n),
    number("balance", |it| it.balance, |it, n| it.balance = n),
    Column {
        name: "hold",
        declaration: "optional fixed_len_byte_array(16) _",
        field: Field::Id(|it| it.named_hold(), |it, id| it.hold = Some(id)),
    },
    Column {
        name: "currency",
        declaration: "optional int32 _",
        field: Field::Code(|it| it.annotations.currency.map(Currency::code), set_currency),
    },
    Column {
        name: "category",
        declaration: "optional int32 _",
        field: Field::Code(|it| it.annotations.category, set_category),
    },
    text!(retrieval_number),
    text!(merchant),
    text!(author),
    text!(on_behalf_of),
    Column {
        name: "terms",
        declaration: "optional int64 _",
        field: Field::Rare(|it| it.terms, |it, n| it.terms = n),
    },
    Column {
        name: "cap_day",
        declaration: "optional int64 _",
        field: Field::Rare(|it| it.cap_day, |it, n| it.cap_day = n),
    },
    Column {
        name: "repeat",
        declaration: "optional int64 _",
        field: Field::Rare(|it| it.annotations.is_repeat.into(), set_repeat),
    },
    // These three are for queries, and say nothing that `detail` does not.
    Column {
        name: "step",
        declaration: "optional binary _ (STRING)",
        field: Field::Bytes(|it, out| _ = event_of(it).map(|it| write!(out, "{}", it.step)), |_, _| Some(())),
    },
    Column {
        name: "class",
        declaration: "optional binary _ (STRING)",
        field: Field::Text(|it| event_of(it).map_or("", |it| it.class.name()), |_, _| {}),
    },
    Column {
        name: "digest",
        declaration: "optional int64 _",
        field: Field::Rare(|it| event_of(it).map_or(0, |it| it.digest), |_, _| {}),
    },
    Column {
        name: "detail",
        declaration: "optional binary _",
        field: Field::Bytes(|it, out| it.detail.iter().for_each(|detail| detail.encode(out)), set_detail),
    },
    // It is null where it is the time, and so takes no space then.
    Column {
        name: "wall",
        declaration: "optional int64 _ (TIMESTAMP(MICROS, true))",
        field: Field::Rare(
            |it| if it.wall == it.time { 0 } else { it.wall.0 / 1_000 },
            |it, n| it.wall.0 = n.wrapping_mul(1_000),
        ),
    },
    Column {
        name: "counterparty",
        declaration: "optional int64 _ (INTEGER(64, false))",
        field: Field::Account(|it| it.counterparty()),
    },
    text!(merchant_name),
    Column {
        name: "card",
        declaration: "optional fixed_len_byte_array(16) _",
        field: Field::Id(|it| it.annotations.card.map(|card| RequestId(card.0)), set_card),
    },
];
/// The runs of formats 2, 3, 4, and 5 and 6 have only so many of them, and early runs of format 7 lack the last two or three.
pub const EARLIER_COLUMNS: [usize; 6] = [19, 21, 22, WALL, WALL + 1, WALL + 2];

fn event_of(change: &Change) -> Option<Event> {
    match change.detail.as_deref()? {
        Detail::Event { event, .. } => Some(*event),
        Detail::Exception(exception) => Some(exception.event),
        Detail::Resolution(_) | Detail::Resolved(_) | Detail::Transfer { .. } => None,
    }
}

fn set_detail(change: &mut Change, bytes: &[u8]) -> Option<()> {
    change.detail = Some(Box::new(Detail::decode(&mut Reader::new(bytes)).ok()?));
    Some(())
}

fn set_card(change: &mut Change, RequestId(card): RequestId) {
    change.annotations =
        EncodedAnnotations::new(&Annotations { card: Some(CardId(card)), ..change.annotations() });
}

fn set_repeat(change: &mut Change, flag: u64) {
    change.annotations =
        EncodedAnnotations::new(&Annotations { is_repeat: flag != 0, ..change.annotations() });
}

fn set_currency(change: &mut Change, code: u16) {
    let currency = Currency::new(code);
    change.annotations = EncodedAnnotations::new(&Annotations { currency, ..change.annotations() });
}

fn set_category(change: &mut Change, code: u16) {
    change.annotations =
        EncodedAnnotations::new(&Annotations { category: Some(code), ..change.annotations() });
}

fn set_kind(change: &mut Change, name: &str) -> Option<()> {
    (1..=u8::MAX).find_map(|code| {
        change.kind = Kind(code);
        (change.kind_name() == name).then_some(())
    })
}

fn set_outcome(change: &mut Change, name: &str) -> Option<()> {
    change.outcome = (0..=u8::MAX).map(Outcome).find(|outcome| outcome.name() == Some(name))?;
    Some(())
}

/// A change for columns to be read into.
pub fn blank() -> Change {
    Change {
        position: FeedPosition::start_of(Slot(0)),
        time: UnixTime(0),
        wall: UnixTime(0),
        account: AccountId(0),
        id: RequestId(0),
        kind: Kind(0),
        outcome: Outcome::UNKNOWN,
        amount: 0,
        available_change: 0,
        posted_change: 0,
        arrears_change: 0,
        balance: 0,
        hold: None,
        terms: 0,
        cap_day: 0,
        detail: None,
        annotations: EncodedAnnotations::default(),
    }
}

#[cfg(test)]
mod tests {
    use types::{Exception, RulesVersion};

    use super::*;

    /// An exception's reason becomes its outcome, and is its sender's choice.
    #[test]
    fn the_outcome_of_every_valid_exception_is_read_back() {
        let is_valid = |&reason: &Outcome| {
            let exception = Exception::new(Event::of_plain(Kind::AUTHORIZE, 1).unwrap(), reason);
            exception
                .request(AccountId(1), RequestId(1), &mut Vec::new())
                .is_valid_under(RulesVersion::CURRENT)
        };
        assert!(is_valid(&Outcome::UNKNOWN));
        for outcome in (0..=u8::MAX).map(Outcome).filter(is_valid) {
            let mut read = Change { outcome: Outcome::OK, ..blank() };
            assert_eq!(set_outcome(&mut read, Change { outcome, ..blank() }.outcome_name()), Some(()));
            assert_eq!(read.outcome, outcome);
        }
    }
}
