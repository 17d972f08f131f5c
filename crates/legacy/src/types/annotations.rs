//! What a request may say besides what it asks for: its currency, a reference, and who made it.
//!
//! A request that says any of this has [`Kind::ANNOTATED`] added to its kind, and its payload begins with
//! `present u8 | [currency u16] | [category u16] | [retrieval number] | [merchant] | [on behalf of] | [author]`.
//! `present` has a bit for each of those, from the lowest, then one for a blocked card, and one for a retry only. A text is its length in one byte
//! and its ASCII. A currency with its top bit set is followed by a [`Checked`], and one with the next bit set by a [`Pricing`]. The three bits below those
//! are flags of a card network's posting. With any of the five, the currency may be 0 for none.
//! A request that says none of it is as short as ever.

use std::fmt;

use crate::types::{Checked, Kind, Malformed, Reader, Request};

/// A currency, by its number in ISO 4217.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Currency(u16);

impl Currency {
    /// `None` unless the code is from 1 to 999.
    pub fn new(code: u16) -> Option<Self> {
        (1..=999).contains(&code).then_some(Self(code))
    }

    /// Such as 978 for the euro.
    pub fn code(self) -> u16 {
        self.0
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:03}", self.0)
    }
}

/// An empty text is one that is not given. The ledger passes them to the feed.
///
/// Annotations are no part of a request's identity: a retry gets the first answer, whatever it carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Annotations<'a> {
    /// The amount's currency. An opening gives it to the account.
    pub currency: Option<Currency>,
    /// The merchant category code.
    pub category: Option<u16>,
    /// The retrieval reference number, by which an acquirer names a purchase.
    pub retrieval_number: &'a str,
    /// The merchant's ID.
    pub merchant: &'a str,
    /// Whom the author says that it speaks for. An edge names its own caller's certificate here.
    pub on_behalf_of: &'a str,
    /// The name in the sender's certificate. The router writes it, over whatever the sender has put here. An edge puts its
    /// caller's name here, by which the router divides the edge's share of the memory for IDs.
    pub author: &'a str,
    /// Whether it was made with a blocked card, and so is to be declined where a freeze would decline it. The ledger does
    /// that, and not the sender, so that the retry of a payment from before the block still gets its first answer.
    pub is_card_blocked: bool,
    /// How far the sender of a posting has searched history. It is not in the feed.
    pub checked: Option<Checked>,
    /// Whether it is to be refused as `overloaded`, unless it has been decided before. A router adds this while the sender is beyond
    /// its share of the memory for IDs. Such a request changes nothing, so the feed never has this.
    pub is_retry_only: bool,
    /// What a card network's message about a hold says of its amount. It is not in the feed.
    pub pricing: Option<Pricing>,
    /// Whether a card network's posting says that it was authorized before, and so is no offline sale. It is not in the feed.
    pub is_preauthorized: bool,
    /// Whether the sender of such a posting has an archive, in which to look for its row. One that has looked, and found that
    /// the archive began within half a year, no longer says so. It is not in the feed.
    pub has_archive: bool,
    /// Whether a card network's message is marked as a repeat, and so may have another time than its row or its reversal gives.
    /// In a `find_original` it says that the message is no advice, and so has the amount of any earlier copy.
    pub is_repeat: bool,
}

/// `fee u64 | replaced u64`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pricing {
    /// The part of the amount that is a fee. A hold keeps it through a `reduce_hold` whose pricing has none.
    pub fee: u64,
    /// The total that a `reduce_hold` replaces, with that fee. It may count an increase that is yet to come.
    pub replaced: u64,
}

impl Pricing {
    fn encode(self, out: &mut Vec<u8>) {
        out.extend([self.fee, self.replaced].map(u64::to_le_bytes).as_flattened());
    }

    fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { fee: reader.u64()?, replaced: reader.u64()? })
    }
}

const NUMBERS: usize = 2;
/// Set in the currency, since `present` has no bit to spare.
const IS_CHECKED: u16 = 1 << 15;
const IS_PRICED: u16 = 1 << 14;
const IS_PREAUTHORIZED: u16 = 1 << 13;
const HAS_ARCHIVE: u16 = 1 << 12;
const IS_REPEAT: u16 = 1 << 11;
const FLAGS: u16 = IS_REPEAT | IS_CHECKED | IS_PRICED | IS_PREAUTHORIZED | HAS_ARCHIVE;
const CARD_IS_BLOCKED: u8 = 1 << (NUMBERS + MOST_TEXT_BYTES.len());
const RETRY_ONLY: u8 = CARD_IS_BLOCKED << 1;
/// A currency of zero.
const NOT_VALID: [u8; 3] = [1, 0, 0];
/// How long each text may be, in the order of [`Annotations::texts`].
const MOST_TEXT_BYTES: [usize; 4] = [
    Annotations::MAX_RETRIEVAL_NUMBER_BYTES,
    Annotations::MAX_MERCHANT_BYTES,
    Annotations::MAX_NAME_BYTES,
    Annotations::MAX_NAME_BYTES,
];

impl<'a> Annotations<'a> {
    /// The length of field 37 in ISO 8583.
    pub const MAX_RETRIEVAL_NUMBER_BYTES: usize = 12;
    /// The length of field 42.
    pub const MAX_MERCHANT_BYTES: usize = 15;
    /// The longest name that a certificate can have.
    pub const MAX_NAME_BYTES: usize = 63;
    /// The longest encoding without a [`Checked`] or a [`Pricing`], which only short requests have.
    pub const MAX_BYTES: usize = 1
        + NUMBERS * size_of::<u16>()
        + MOST_TEXT_BYTES.len()
        + Self::MAX_RETRIEVAL_NUMBER_BYTES
        + Self::MAX_MERCHANT_BYTES
        + 2 * Self::MAX_NAME_BYTES;

    fn texts(&self) -> [&'a str; 4] {
        [self.retrieval_number, self.merchant, self.on_behalf_of, self.author]
    }

    /// Whether they say nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether every text is printable ASCII, and short enough.
    pub fn is_valid(&self) -> bool {
        let fits = |(text, most): (&str, usize)| {
            text.len() <= most && text.bytes().all(|byte| (b' '..=b'~').contains(&byte))
        };
        self.texts().into_iter().zip(MOST_TEXT_BYTES).all(fits)
    }

    /// Appends them to `out`. Those that are not valid are written so that they do not decode.
    pub fn encode(&self, out: &mut Vec<u8>) {
        if !self.is_valid() {
            return out.extend(NOT_VALID);
        }
        let start = out.len();
        out.push(
            CARD_IS_BLOCKED * u8::from(self.is_card_blocked) + RETRY_ONLY * u8::from(self.is_retry_only),
        );
        let currency = self.currency.map_or(0, Currency::code)
            | self.checked.map_or(0, |_| IS_CHECKED)
            | self.pricing.map_or(0, |_| IS_PRICED)
            | (IS_PREAUTHORIZED * u16::from(self.is_preauthorized))
            | (HAS_ARCHIVE * u16::from(self.has_archive))
            | (IS_REPEAT * u16::from(self.is_repeat));
        if currency != 0 {
            out[start] |= 1;
            out.extend(currency.to_le_bytes());
            self.checked.into_iter().for_each(|checked| checked.encode(out));
            self.pricing.into_iter().for_each(|pricing| pricing.encode(out));
        }
        if let Some(category) = self.category {
            out[start] |= 1 << 1;
            out.extend(category.to_le_bytes());
        }
        for (bit, text) in (NUMBERS..).zip(self.texts()).filter(|(_, text)| !text.is_empty()) {
            out[start] |= 1 << bit;
            out.push(text.len() as u8);
            out.extend(text.as_bytes());
        }
    }

    /// Takes what `encode` wrote.
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        const WRONG: Malformed = Malformed("a request's annotations make no sense");
        let present = reader.u8()?;
        let code = (present & 1 == 1).then(|| reader.u16()).transpose()?;
        let checked =
            code.filter(|code| code & IS_CHECKED != 0).map(|_| Checked::decode(reader)).transpose()?;
        let pricing =
            code.filter(|code| code & IS_PRICED != 0).map(|_| Pricing::decode(reader)).transpose()?;
        let flags = code.unwrap_or(0) & FLAGS;
        let code = code.map(|code| code & !FLAGS).filter(|&code| code != 0 || flags == 0);
        let currency = code.map(|code| Currency::new(code).ok_or(WRONG)).transpose()?;
        let category = (present >> 1 & 1 == 1).then(|| reader.u16()).transpose()?;
        let mut texts = [""; MOST_TEXT_BYTES.len()];
        for (_, text) in (NUMBERS..).zip(&mut texts).filter(|(bit, _)| present >> bit & 1 == 1) {
            let length = reader.u8()?;
            *text = str::from_utf8(reader.bytes(length.into())?).or(Err(WRONG))?;
        }
        let [retrieval_number, merchant, on_behalf_of, author] = texts;
        let (is_card_blocked, is_retry_only) = (present & CARD_IS_BLOCKED != 0, present & RETRY_ONLY != 0);
        let annotations = Self {
            currency,
            category,
            retrieval_number,
            merchant,
            on_behalf_of,
            author,
            is_card_blocked,
            checked,
            is_retry_only,
            pricing,
            is_preauthorized: flags & IS_PREAUTHORIZED != 0,
            is_repeat: flags & IS_REPEAT != 0,
            has_archive: flags & HAS_ARCHIVE != 0,
        };
        if annotations.is_valid() { Ok(annotations) } else { Err(WRONG) }
    }
}

/// Annotations that own their bytes. Empty ones take no memory of their own.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct EncodedAnnotations(Box<[u8]>);

impl EncodedAnnotations {
    /// Keeps `annotations`, valid or not.
    pub fn new(annotations: &Annotations) -> Self {
        let mut bytes = Vec::new();
        if !annotations.is_empty() {
            annotations.encode(&mut bytes);
        }
        Self(bytes.into())
    }

    /// What they say, which is nothing if they are not valid.
    pub fn get(&self) -> Annotations<'_> {
        if self.0.is_empty() {
            return Annotations::default();
        }
        Annotations::decode(&mut Reader::new(&self.0)).unwrap_or_default()
    }

    /// Their encoding, or no bytes if they are empty.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for EncodedAnnotations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

impl<'a> Request<'a> {
    /// The request without its annotations, and those. `None` if they are malformed.
    pub fn split(self) -> Option<(Self, Annotations<'a>)> {
        if self.kind.0 & Kind::ANNOTATED == 0 {
            return Some((self, Annotations::default()));
        }
        let mut reader = Reader::new(self.payload);
        let annotations = Annotations::decode(&mut reader).ok()?;
        Some((
            Self { kind: Kind(self.kind.0 & !Kind::ANNOTATED), payload: reader.rest(), ..self },
            annotations,
        ))
    }
}
