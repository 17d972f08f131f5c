//! What a request may say besides what it asks for: its currency, a reference, and who made it.
//!
//! A request that says any of this has [`Kind::ANNOTATED`] added to its kind, and its payload begins with
//! `present u8 | [currency u16] | [category u16] | [retrieval number] | [merchant] | [on behalf of] | [author] | [card u128] | [merchant's name]`.
//! `present` has a bit for each of the first six, from the lowest, then one for a blocked card, and one for a retry only. The bits for the last
//! two are in the currency. A text is its length in one byte and its UTF-8.
//! A request that says none of it is as short as ever.

use std::fmt;

use crate::{CardId, Event, Kind, Malformed, Reader, Request};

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
/// Only the currency is part of a request's identity: a retry gets the first answer, whatever else it carries.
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
    /// The merchant's name as a cardholder should see it, in any script.
    pub merchant_name: &'a str,
    /// The card that paid. The ledger takes the sender's word for it.
    pub card: Option<CardId>,
    /// Whom the author says that it speaks for. An edge names its own caller's certificate here.
    pub on_behalf_of: &'a str,
    /// The name in the sender's certificate. The router writes it, over whatever the sender has put here. An edge puts its
    /// caller's name here, by which the router divides the edge's share of the memory for IDs.
    pub author: &'a str,
    /// Whether it was made with a blocked card, and so is to be declined where a freeze would decline it. The ledger does
    /// that, and not the sender, so that the retry of a payment from before the block still gets its first answer.
    pub is_card_blocked: bool,
    /// Whether it is to be refused as `overloaded`, unless it has been decided before. A router adds this while the sender is beyond
    /// its share of the memory for IDs. Such a request changes nothing, so the feed never has this.
    pub is_retry_only: bool,
    /// Whether a card network's message was marked as a repeat. Nothing heeds it, but an earlier release wrote it to the feed.
    pub is_repeat: bool,
    /// Whether it is the clearing row of a hold. An event is then refused unless its account has had that hold. A posting stands for
    /// the row of a hold from before the upgrade, which has no record that could take the row. The feed does not have this.
    pub is_row: bool,
    /// Whether a person has seen that nothing has posted that row, so that its hold need not be open and uncaptured. Nor has the feed this.
    pub is_vouched: bool,
    /// An event that may be approved in part is declined unless it gets at least this much. Nor has the feed this.
    pub least_part: u64,
}

const NUMBERS: usize = 2;
/// Set in the currency, which may then be 0 for none, since `present` has no bit to spare.
const IS_REPEAT: u16 = 1 << 11;
/// Likewise.
const IS_ROW: u16 = 1 << 10;
const IS_VOUCHED: u16 = 1 << 12;
const HAS_CARD: u16 = 1 << 13;
const HAS_MERCHANT_NAME: u16 = 1 << 14;
const HAS_LEAST_PART: u16 = 1 << 15;
const CARD_IS_BLOCKED: u8 = 1 << (NUMBERS + MOST_TEXT_BYTES.len());
const RETRY_ONLY: u8 = CARD_IS_BLOCKED << 1;
const WRONG: Malformed = Malformed("a request's annotations make no sense");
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
    /// Enough for the 40 characters of field 43 in any script that is in common use.
    pub const MAX_MERCHANT_NAME_BYTES: usize = 120;
    /// The longest encoding without a [description](Self::has_description).
    pub const MAX_BYTES: usize = 1
        + NUMBERS * size_of::<u16>()
        + MOST_TEXT_BYTES.len()
        + Self::MAX_RETRIEVAL_NUMBER_BYTES
        + Self::MAX_MERCHANT_BYTES
        + 2 * Self::MAX_NAME_BYTES;

    fn texts(&self) -> [&'a str; 4] {
        [self.retrieval_number, self.merchant, self.on_behalf_of, self.author]
    }

    /// Any `name` as a merchant's name may be: its words with single spaces between them, as far as they fit.
    pub fn fitted_name(name: &str) -> String {
        let words = name.split(|it: char| it.is_whitespace() || it.is_control()).filter(|it| !it.is_empty());
        let name = Vec::from_iter(words.take(Self::MAX_MERCHANT_NAME_BYTES)).join(" ");
        name[..name.floor_char_boundary(Self::MAX_MERCHANT_NAME_BYTES)].trim_end().into()
    }

    /// Whether they say nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether they name the card or the merchant for a cardholder, as those of the first rules cannot.
    #[inline]
    pub fn has_description(&self) -> bool {
        self.card.is_some() || !self.merchant_name.is_empty()
    }

    /// Whether every text is printable and short enough. All but the merchant's name must be ASCII.
    #[inline]
    pub fn is_valid(&self) -> bool {
        let fits = |(text, most): (&str, usize)| {
            text.len() <= most && text.bytes().all(|byte| (b' '..=b'~').contains(&byte))
        };
        self.texts().into_iter().zip(MOST_TEXT_BYTES).all(fits)
            && self.merchant_name.len() <= Self::MAX_MERCHANT_NAME_BYTES
            && !self.merchant_name.contains(char::is_control)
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
        let flags = (IS_REPEAT * u16::from(self.is_repeat))
            | (IS_ROW * u16::from(self.is_row))
            | (IS_VOUCHED * u16::from(self.is_vouched))
            | (HAS_LEAST_PART * u16::from(self.least_part > 0))
            | (HAS_CARD * u16::from(self.card.is_some()))
            | (HAS_MERCHANT_NAME * u16::from(!self.merchant_name.is_empty()));
        let currency = self.currency.map_or(0, Currency::code) | flags;
        if currency != 0 {
            out[start] |= 1;
            out.extend(currency.to_le_bytes());
        }
        if let Some(category) = self.category {
            out[start] |= 1 << 1;
            out.extend(category.to_le_bytes());
        }
        for (bit, text) in (NUMBERS..).zip(self.texts()).filter(|(_, text)| !text.is_empty()) {
            out[start] |= 1 << bit;
            put_text(text, out);
        }
        self.card.inspect(|card| out.extend(card.0.to_le_bytes()));
        if !self.merchant_name.is_empty() {
            put_text(self.merchant_name, out);
        }
        if self.least_part > 0 {
            out.extend(self.least_part.to_le_bytes());
        }
    }

    /// Takes what `encode` wrote.
    #[inline(always)]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let present = reader.u8()?;
        let code = (present & 1 == 1).then(|| reader.u16()).transpose()?;
        let flags = code.unwrap_or(0)
            & (IS_REPEAT | IS_ROW | IS_VOUCHED | HAS_CARD | HAS_MERCHANT_NAME | HAS_LEAST_PART);
        let code = code.map(|code| code & !flags).filter(|&code| code != 0 || flags == 0);
        let currency = code.map(|code| Currency::new(code).ok_or(WRONG)).transpose()?;
        let category = (present >> 1 & 1 == 1).then(|| reader.u16()).transpose()?;
        let mut texts = [""; MOST_TEXT_BYTES.len()];
        for (_, text) in (NUMBERS..).zip(&mut texts).filter(|(bit, _)| present >> bit & 1 == 1) {
            *text = take_text(reader)?;
        }
        let card = (flags & HAS_CARD != 0).then(|| reader.u128().map(CardId)).transpose()?;
        let merchant_name = if flags & HAS_MERCHANT_NAME == 0 { "" } else { take_text(reader)? };
        // Earlier releases refuse the bit, so it may not stand for nothing.
        let least_part = match (flags & HAS_LEAST_PART != 0).then(|| reader.u64()).transpose()? {
            Some(0) => return Err(WRONG),
            least => least.unwrap_or(0),
        };
        let [retrieval_number, merchant, on_behalf_of, author] = texts;
        let (is_card_blocked, is_retry_only) = (present & CARD_IS_BLOCKED != 0, present & RETRY_ONLY != 0);
        let annotations = Self {
            currency,
            category,
            retrieval_number,
            merchant,
            merchant_name,
            card,
            on_behalf_of,
            author,
            is_card_blocked,
            is_retry_only,
            is_repeat: flags & IS_REPEAT != 0,
            is_row: flags & IS_ROW != 0,
            is_vouched: flags & IS_VOUCHED != 0,
            least_part,
        };
        if annotations.is_valid() { Ok(annotations) } else { Err(WRONG) }
    }
}

fn put_text(text: &str, out: &mut Vec<u8>) {
    out.push(text.len() as u8);
    out.extend(text.as_bytes());
}

#[inline(always)]
fn take_text<'a>(reader: &mut Reader<'a>) -> Result<&'a str, Malformed> {
    let length = reader.u8()?;
    str::from_utf8(reader.bytes(length.into())?).or(Err(WRONG))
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

    /// Takes from `reader` what [`as_bytes`](Self::as_bytes) gave, which must not have been empty.
    pub fn decode(reader: &mut Reader) -> Result<Self, Malformed> {
        let bytes = reader.rest();
        Annotations::decode(reader)?;
        Ok(Self(bytes[..bytes.len() - reader.rest().len()].into()))
    }

    /// What they say, which is nothing if they are not valid.
    #[inline]
    pub fn get(&self) -> Annotations<'_> {
        if self.0.is_empty() {
            return Annotations::default();
        }
        Annotations::decode(&mut Reader::new(&self.0)).unwrap_or_default()
    }

    /// Their encoding, or no bytes if they are empty.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// As [`Request::annotate`].
    pub fn apply<'a>(&self, request: Request<'a>, buffer: &'a mut Vec<u8>) -> Request<'a> {
        request.with_prefix(self.0.is_empty(), |out| out.extend(self.as_bytes()), buffer)
    }
}

impl fmt::Debug for EncodedAnnotations {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

impl<'a> Request<'a> {
    /// The same request with these annotations in place of its own, unless they are empty or it is a read. Its payload
    /// is then kept in `buffer`.
    pub fn annotate(self, annotations: &Annotations, buffer: &'a mut Vec<u8>) -> Self {
        self.with_prefix(annotations.is_empty(), |out| annotations.encode(out), buffer)
    }

    fn with_prefix(self, is_empty: bool, write: impl FnOnce(&mut Vec<u8>), buffer: &'a mut Vec<u8>) -> Self {
        let Some((plain, _)) = self.split().filter(|_| !is_empty && !self.kind.is_read()) else {
            return self;
        };
        buffer.clear();
        buffer.reserve(Annotations::MAX_BYTES + plain.payload.len());
        write(buffer);
        buffer.extend(plain.payload);
        Self { kind: Kind(plain.kind.0 | Kind::ANNOTATED), payload: buffer, ..plain }
    }

    /// The request without its annotations, and those. `None` if they are malformed.
    #[inline(always)]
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

    /// The request as a router passes it on. It names `sender` as its author if its kind
    /// [records one](Kind::records_author), and otherwise nobody. An invalid request stays invalid.
    ///
    /// Its annotations are written anew, so a log has only the one encoding on which all releases agree.
    #[inline(always)]
    pub fn sent_by(self, sender: &str, buffer: &'a mut Vec<u8>) -> Self {
        if self.kind == Kind::AUTHORIZE { self } else { self.sent_by_in_general(sender, buffer) }
    }

    /// Whom its sender has named as the author, before a router replaces that.
    #[inline]
    pub fn claimed_author(self) -> &'a str {
        self.split().map_or("", |(_, annotations)| annotations.author)
    }

    /// The kind for which its sender needs permission. An event or an exception that [needs an issuer](Event::needs_an_issuer)
    /// counts as late.
    #[inline(always)]
    pub fn kind_to_permit(self) -> Kind {
        let needs_an_issuer = matches!(self.kind.base(), Kind::EVENT | Kind::EXCEPTION)
            && self.split().is_some_and(|(plain, _)| {
                Event::parse(&plain).is_some_and(|it| it.needs_an_issuer())
                    || crate::Exception::parse(&plain).is_some_and(|it| it.needs_an_issuer())
            });
        if needs_an_issuer { Kind(self.kind.0 | Kind::LATE) } else { self.kind }
    }

    /// Whether a ledger keeps its ID, if it is decided.
    #[inline]
    pub fn takes_id_memory(&self) -> bool {
        self.kind == Kind::AUTHORIZE
            || !(self.kind.is_read() || self.kind.is_for_nodes() || self.kind.base() == Kind::EXCEPTION)
    }

    /// The same request, [for a retry only](Annotations::is_retry_only). That adds one to its [cost](Self::cost) at most.
    pub fn for_retry_only(self, buffer: &'a mut Vec<u8>) -> Self {
        let Some((plain, own)) = self.split() else { return self };
        plain.annotate(&Annotations { is_retry_only: true, ..own }, buffer)
    }

    #[inline(never)]
    fn sent_by_in_general(self, sender: &str, buffer: &'a mut Vec<u8>) -> Self {
        let author = if self.kind.records_author() { sender } else { "" };
        match self.split().filter(|_| !self.kind.base().is_read()) {
            Some((plain, claimed)) => plain.annotate(&Annotations { author, ..claimed }, buffer),
            None => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_is_made_to_fit_and_no_character_is_cut() {
        let (long, cut) = (format!("A{}", "東".repeat(60)), format!("A{}", "東".repeat(39)));
        let (with_gap, before_gap) = (format!("{} B", "A".repeat(119)), "A".repeat(119));
        for (name, fitted) in [
            ("CAFÉ ÜNÏ         LONDON   GB  ", "CAFÉ ÜNÏ LONDON GB"),
            ("\0TWO\r\nLINES\u{1b}\u{85}", "TWO LINES"),
            (" \t", ""),
            (&long, &cut),
            (&with_gap, &before_gap),
        ] {
            assert_eq!(Annotations::fitted_name(name), fitted);
            assert!(Annotations { merchant_name: fitted, ..Annotations::default() }.is_valid());
        }
    }
    use crate::{AccountId, RequestId, RulesVersion};

    fn request(kind: Kind) -> Request<'static> {
        Request { kind, id: RequestId(7), account: AccountId(1), amount: 5, payload: &[] }
    }

    #[test]
    fn the_longest_annotations_come_back_and_one_byte_more_makes_the_request_invalid() {
        let name = "n".repeat(Annotations::MAX_NAME_BYTES);
        let longest = Annotations {
            currency: Currency::new(978),
            category: Some(5812),
            retrieval_number: "123456789012",
            merchant: "CAFE ON THE WAY",
            on_behalf_of: &name,
            author: &name,
            is_card_blocked: true,
            is_retry_only: true,
            is_repeat: true,
            is_row: true,
            is_vouched: true,
            ..Annotations::default()
        };
        let (plain, buffer) = (request(Kind::AUTHORIZE), &mut Vec::new());
        let annotated = plain.annotate(&longest, buffer);
        assert!(annotated.is_valid_under(RulesVersion::CURRENT));
        assert_eq!(annotated.payload.len(), Annotations::MAX_BYTES);
        assert_eq!(annotated.split(), Some((plain, longest)));
        for merchant in ["CAFE ON THE WAYS", "CAFÉ", "TWO\nLINES"] {
            assert!(
                !plain
                    .annotate(&Annotations { merchant, ..longest }, buffer)
                    .is_valid_under(RulesVersion::CURRENT),
                "{merchant}"
            );
        }
    }

    #[test]
    fn a_description_comes_back_in_any_script_and_is_invalid_under_the_first_rules() {
        let (plain, buffer, longest) = (request(Kind::AUTHORIZE), &mut Vec::new(), "寿".repeat(40));
        for (card, merchant_name) in [(Some(CardId(9)), ""), (None, "Café Ünï"), (Some(CardId(0)), &longest)]
        {
            let described = Annotations { card, merchant_name, ..Annotations::default() };
            let annotated = plain.annotate(&described, buffer);
            assert_eq!(annotated.split(), Some((plain, described)));
            assert!(annotated.is_valid_under(RulesVersion::CURRENT));
            assert!(!annotated.is_valid_under(RulesVersion::FIRST));
        }
        for merchant_name in ["TWO\nLINES", &format!("{longest}.")] {
            let described = Annotations { merchant_name, ..Annotations::default() };
            assert!(!plain.annotate(&described, buffer).is_valid_under(RulesVersion::CURRENT));
        }
    }

    #[test]
    fn a_sender_cannot_choose_the_author() {
        let claim = Annotations { author: "somebody-else", ..Annotations::default() };
        for (kind, author) in [(Kind::CREDIT, "bank"), (Kind::POST, "bank"), (Kind::AUTHORIZE, "")] {
            let [first, second] = &mut [Vec::new(), Vec::new()];
            for sent in [request(kind), request(kind).annotate(&claim, first)] {
                let (plain, annotations) = sent.sent_by("bank", second).split().unwrap();
                assert_eq!((plain, annotations.author), (request(kind), author));
            }
        }
    }
}
