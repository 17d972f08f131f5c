//! A message's bytes: `type (4 digits) | one or two bitmaps | the fields that those name, in order`.

use std::fmt;
use std::ops::Range;

use super::field::{Field, Shape};

/// The first bit says that there is a second bitmap.
const SECOND_BITMAP: u128 = 1 << 127;

/// Enough for most messages together with what their responses add.
const USUAL_FIELDS: usize = 24;
const USUAL_BYTES: usize = 320;

/// The message type indicator, such as 0100. Its digits are the version, the class, the function and the origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MessageType(pub u16);

impl MessageType {
    /// The same for a message and for its repeat.
    pub(super) fn without_repeat(self) -> Self {
        Self(self.0 - self.0 % 2)
    }

    pub(super) fn is_reversal(self) -> bool {
        self.0 / 100 == 4
    }

    /// Whether it is an 0120 or an 0220, or the response to one.
    pub(super) fn is_payment_advice(self) -> bool {
        matches!(self.0 / 10, 12 | 13 | 22 | 23)
    }

    /// The type of its response, unless it is a response itself.
    pub(super) fn response(self) -> Option<Self> {
        (self.0 / 10).is_multiple_of(2).then(|| Self(self.without_repeat().0 + 10))
    }
}

/// How bitmaps and other binary fields are written. Both are called ASCII.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Bits {
    Hexadecimal,
    Raw,
}

/// What is wrong with a message. It never quotes the message, and its text fits field 44.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// A bitmap is cut short, or has a bad digit.
    #[error("bad bitmap")]
    Bitmap,
    /// A field that is needed is not there.
    #[error("{0}: missing")]
    Missing(Field),
    /// The message ends inside a field.
    #[error("{0}: cut short")]
    CutShort(Field),
    /// The count before a field is no number, or is too large.
    #[error("{0}: bad length")]
    Length(Field),
    /// A numeric field holds something else.
    #[error("{0}: not digits")]
    NotDigits(Field),
    /// Field 62 has something else than a purchase's ID and a step.
    #[error("field 62: bad ID or step")]
    NoLifeCycle,
    /// The bitmap and the length disagree.
    #[error("bytes after last field")]
    Surplus,
}

/// One message, in either direction.
#[derive(Clone, Eq)]
pub struct Message {
    /// What it is for.
    pub message_type: MessageType,
    bits: Bits,
    /// In order, each with its place in `values`. An allocation for each would take a quarter of the listener's time.
    fields: Vec<(Field, Range<usize>)>,
    values: Vec<u8>,
}

impl PartialEq for Message {
    fn eq(&self, other: &Self) -> bool {
        (self.message_type, self.bits) == (other.message_type, other.bits) && self.fields().eq(other.fields())
    }
}

impl Message {
    /// A message with no fields yet.
    pub fn new(message_type: MessageType) -> Self {
        let (fields, values) = (Vec::with_capacity(USUAL_FIELDS), Vec::with_capacity(USUAL_BYTES));
        Self { message_type, bits: Bits::Hexadecimal, fields, values }
    }

    /// Reads as far as it can, since a response to a flawed message should still repeat its trace number. It
    /// gives `None` if there is not even a type.
    pub fn decode(mut bytes: &[u8]) -> Option<(Self, Result<(), Flaw>)> {
        let mut message = Self::new(MessageType(number(bytes.split_off(..4)?)? as u16));
        // A raw bitmap would need two or more of every eight fields, up to the last, to pass for digits.
        if !bytes.iter().take(8).all(u8::is_ascii_hexdigit) {
            message.bits = Bits::Raw;
        }
        let soundness = message.read_fields(bytes);
        Some((message, soundness))
    }

    fn read_fields(&mut self, mut bytes: &[u8]) -> Result<(), Flaw> {
        let mut present = u128::from(self.bits.read_bitmap(&mut bytes).ok_or(Flaw::Bitmap)?) << 64;
        if present & SECOND_BITMAP != 0 {
            present |= u128::from(self.bits.read_bitmap(&mut bytes).ok_or(Flaw::Bitmap)?);
        }
        for field in (2..=128).map(Field).filter(|field| present & field.bit() != 0) {
            let length = match field.shape() {
                Shape::Fixed(length) => length,
                Shape::Bits => self.bits.length(),
                Shape::Counted { digits, most } => {
                    let count = number(bytes.split_off(..digits).ok_or(Flaw::CutShort(field))?);
                    count.filter(|&count| count <= most as u64).ok_or(Flaw::Length(field))? as usize
                }
            };
            self.insert(field, bytes.split_off(..length).ok_or(Flaw::CutShort(field))?);
        }
        if bytes.is_empty() { Ok(()) } else { Err(Flaw::Surplus) }
    }

    /// Appends the message to `out`, after its length in two big-endian bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend([0; 2]);
        write_digits(self.message_type.0.into(), 4, out);
        let present = self.fields.iter().fold(0, |present, (field, _)| present | field.bit());
        if present as u64 == 0 {
            self.bits.write(&present.to_be_bytes()[..8], out);
        } else {
            self.bits.write(&(present | SECOND_BITMAP).to_be_bytes(), out);
        }
        for (field, value) in self.fields() {
            if let Shape::Counted { digits, .. } = field.shape() {
                write_digits(value.len(), digits as u32, out);
            }
            out.extend_from_slice(value);
        }
        let length = u16::try_from(out.len() - start - 2).expect("all fields at their longest take 38 kB");
        out[start..start + 2].copy_from_slice(&length.to_be_bytes());
    }

    /// The field, if it is there.
    pub fn get(&self, field: Field) -> Option<&[u8]> {
        self.index_of(field).ok().map(|index| &self.values[self.fields[index].1.clone()])
    }

    fn index_of(&self, field: Field) -> Result<usize, usize> {
        self.fields.binary_search_by_key(&field, |&(field, _)| field)
    }

    /// The fields that are there, in order.
    pub(super) fn fields(&self) -> impl Iterator<Item = (Field, &[u8])> {
        self.fields.iter().map(|(field, place)| (*field, &self.values[place.clone()]))
    }

    /// Adds or replaces a field. The value must have the field's shape.
    pub fn set(&mut self, field: Field, value: impl AsRef<[u8]>) {
        let value = value.as_ref();
        let fits = match field.shape() {
            Shape::Fixed(length) => value.len() == length,
            Shape::Counted { most, .. } => value.len() <= most,
            Shape::Bits => value.len() == self.bits.length(),
        };
        assert!(fits, "{field} cannot hold {} bytes", value.len());
        self.insert(field, value);
    }

    fn insert(&mut self, field: Field, value: &[u8]) {
        let place = self.values.len()..self.values.len() + value.len();
        self.values.extend_from_slice(value);
        match self.index_of(field) {
            Ok(index) => self.fields[index].1 = place,
            Err(index) => self.fields.insert(index, (field, place)),
        }
    }

    /// The value of a numeric field that must be there.
    pub fn number(&self, field: Field) -> Result<u64, Flaw> {
        number(self.get(field).ok_or(Flaw::Missing(field))?).ok_or(Flaw::NotDigits(field))
    }

    /// The beginning of its response, written as it was. A response has none.
    pub(super) fn into_response(mut self) -> Option<Self> {
        self.message_type = self.message_type.response()?;
        self.fields.retain(|(field, _)| field.is_echoed());
        Some(self)
    }
}

/// It leaves out the values, so that no panic or log can show a card's number.
impl fmt::Debug for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Message")
            .field(&self.message_type)
            .field(&Vec::from_iter(self.fields().map(|(field, _)| field)))
            .finish()
    }
}

impl Bits {
    /// How many bytes 64 bits take.
    fn length(self) -> usize {
        match self {
            Self::Hexadecimal => 16,
            Self::Raw => 8,
        }
    }

    fn read_bitmap(self, bytes: &mut &[u8]) -> Option<u64> {
        let (written, mut bitmap) = (bytes.split_off(..self.length())?, [0; 8]);
        match self {
            Self::Hexadecimal => hex::decode_to_slice(written, &mut bitmap).ok()?,
            Self::Raw => bitmap.copy_from_slice(written),
        }
        Some(u64::from_be_bytes(bitmap))
    }

    fn write(self, bitmaps: &[u8], out: &mut Vec<u8>) {
        match self {
            Self::Hexadecimal => out.extend(hex::encode_upper(bitmaps).bytes()),
            Self::Raw => out.extend(bitmaps),
        }
    }
}

/// The value of one or more digits and nothing else, if it has 64 bits.
pub(super) fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok().filter(|text| !text.starts_with('+'))?.parse().ok()
}

fn write_digits(value: usize, digits: u32, out: &mut Vec<u8>) {
    out.extend((0..digits).rev().map(|place| b'0' + (value / 10_usize.pow(place) % 10) as u8));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_kinds_of_bitmap_are_read_and_written_back() {
        for bytes in [
            &b"0800822000000000000004000000000000001231235959000007301"[..],
            b"0800\0\x20\0\0\0\0\0\x00000007",
        ] {
            let (message, soundness) = Message::decode(bytes).unwrap();
            assert_eq!((soundness, message.number(Field::TRACE)), (Ok(()), Ok(7)));
            let mut written = Vec::new();
            message.encode(&mut written);
            assert_eq!(written, [&[0, bytes.len() as u8], bytes].concat());
        }
    }

    #[test]
    fn a_flaw_names_its_field() {
        let flaw = |bytes: &[u8]| Message::decode(bytes).unwrap().1.unwrap_err();
        assert_eq!(flaw(b"010040000000"), Flaw::Bitmap);
        assert_eq!(flaw(b"0100400000000000000004123"), Flaw::CutShort(Field::CARD));
        assert_eq!(flaw(b"01004000000000000000+1"), Flaw::Length(Field::CARD));
        assert_eq!(flaw(b"0100400000000000000020"), Flaw::Length(Field::CARD));
        assert_eq!(flaw(b"010040000000000000000112"), Flaw::Surplus);
    }
}
