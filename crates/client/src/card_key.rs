//! The secret that keeps card numbers out of the ledger.
//!
//! A plain hash would not do. Once its issuer's prefix is known, a card number has about nine free digits, and trying
//! them all takes minutes.
//!
//! The ledger has no numbers, so it cannot move its cards to another key. A change of key therefore adds a line to the
//! file. New cards are linked under the last line, and every card keeps the one ID, link and block that it has.
//!
//! Under a wrong key every card would look unknown, and could be linked again without its block. So the ledger has a
//! fingerprint of each key in use, and a file must have all of those before it may call a card unknown. A fingerprint is
//! stored as the link of a card with a fixed ID, since a link is written once and is part of every backup.
//!
//! Release 0.1 left no fingerprint of its cards' key. So unless a ledger without one is known to have no such cards, its first
//! fingerprint must be that of a file which has found a card.

use std::path::Path;
use std::{fmt, fs, io};

use aws_lc_rs::hmac;
use types::{AccountId, CardId, LinkedCard, Outcome, UpgradeState};

use crate::{Client, Reply};

const KEY_BYTES: usize = 32;
/// Finding a card takes a read for each.
const MOST_KEYS: usize = 16;
/// The card whose link is the first fingerprint. The others follow it.
const FIRST_FINGERPRINT: u128 = 0x63617264_206b6579_c10cc4ad_4e9f1a00;
const FINGERPRINTED: &[u8] = b"clockwork card key";

/// Turns a card's number into the [`CardId`] by which the ledger knows it. Its file has a line of 64 hexadecimal digits for
/// each key, oldest first.
#[derive(Clone)]
pub struct CardKey(Vec<hmac::Key>);

/// How a key's file compares with the fingerprints in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyFit {
    /// Both have the same keys.
    Exact,
    /// The file has all of the ledger's keys, and more.
    Ahead,
    /// The file lacks some of the ledger's keys. The cards that it finds are right, but it may miss others.
    Outdated,
    /// The file has none of the ledger's keys.
    Wrong,
    /// The ledger may have cards from release 0.1, and no fingerprint. Only a card that the file finds can show that it is right.
    Unproven,
}

/// What a card's number leads to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FoundCard {
    /// The ID under which it is linked, or else the one under which it would be.
    pub id: CardId,
    /// `None` if it is not linked.
    pub link: Option<LinkedCard>,
}

impl FoundCard {
    /// From what was read under each of a number's [IDs](CardKey::card_ids).
    ///
    /// Two links that cross a change of key can both succeed. The oldest then stands for the card, as every file finds that one. A block
    /// on any counts, and so does a disagreement about the account, since only a person can tell who should pay.
    pub fn among(reads: impl IntoIterator<Item = Self>) -> Self {
        let either = |older: Self, newer: Self| match (older.link, newer.link) {
            (None, _) => newer,
            (Some(_), None) => older,
            (Some(old), Some(new)) if old.account != new.account => {
                Self { link: Some(LinkedCard { is_blocked: true, ..old }), ..older }
            }
            (Some(old), Some(new)) => {
                if new.is_blocked && !old.is_blocked {
                    newer
                } else {
                    older
                }
            }
        };
        reads.into_iter().reduce(either).expect("a file has at least one key")
    }
}

impl KeyFit {
    /// Whether a card that the file does not find has not been linked.
    pub fn finds_every_card(self) -> bool {
        matches!(self, Self::Exact | Self::Ahead)
    }

    /// What the file has `found`, if that can be believed.
    pub fn vouch_for(self, found: FoundCard) -> Result<FoundCard, Outcome> {
        let is_true = self.finds_every_card() || (found.link.is_some() && self != Self::Wrong);
        is_true.then_some(found).ok_or(Outcome::WRONG_CARD_KEY)
    }
}

impl CardKey {
    /// What to do about [`Outcome::WRONG_CARD_KEY`].
    pub const ADVICE: &str = "this file lacks a key under which the cluster's cards are linked; use the current \
                              copy of the cluster's card key, and change it only with `clockwork card change-key`. \
                              If the cluster comes from release 0.1 or its upgrade is not finalized, first \
                              prove the key with `clockwork card link` of a card that is linked already, or \
                              if it has no cards run `clockwork card trust-key`";

    /// The card that a migration links, and blocks if there are others. Releases before 0.4 left no such mark.
    #[doc(hidden)]
    pub const DEMAND_FOR_PROOF: CardId = CardId(FIRST_FINGERPRINT - 1);

    /// Writes a new key to a file that only its owner can read. It never replaces a file, since every card would be lost.
    pub fn create(path: &Path) -> io::Result<()> {
        durable::create(path, new_line().as_bytes(), 0o600)
    }

    /// Adds a new key to the file, which keeps its owner and its mode.
    pub fn change(path: &Path) -> io::Result<Self> {
        // Two changes at once would each write the file without the other's key.
        let _lock = durable::lock(path)?;
        let text = format!("{}\n{}", fs::read_to_string(path)?.trim_end(), new_line());
        let changed = Self::parse(&text)?;
        durable::replace(path, text.as_bytes(), 0o600)?;
        Ok(changed)
    }

    /// Reads a key's file, and syncs it: the ledger asks for ever for a key that has once been used, so no power cut may take it.
    pub fn load(path: &Path) -> io::Result<Self> {
        Self::parse(&durable::read(path)?)
    }

    /// The key in the file, if that is now another.
    pub fn reload(&self, path: &Path) -> io::Result<Option<Self>> {
        let has_changed = path.is_file() && Self::parse(&fs::read_to_string(path)?)? != *self;
        has_changed.then(|| Self::load(path)).transpose()
    }

    fn parse(text: &str) -> io::Result<Self> {
        let key = |line| {
            let mut bytes = [0; KEY_BYTES];
            hex::decode_to_slice(line, &mut bytes).ok().map(|()| hmac::Key::new(hmac::HMAC_SHA256, &bytes))
        };
        match text.split_ascii_whitespace().map(key).collect::<Option<Vec<_>>>() {
            Some(keys) if keys.len() > MOST_KEYS => {
                Err(io::Error::other(format!("a file may have at most {MOST_KEYS} card keys")))
            }
            Some(keys) if !keys.is_empty() => Ok(Self(keys)),
            _ => Err(io::Error::other("a card key is 64 hexadecimal digits, from `clockwork card new-key`")),
        }
    }

    /// The number's ID under each key, oldest first: the first half of the HMAC-SHA-256 of its decimal digits.
    pub fn card_ids(&self, number: u64) -> impl Iterator<Item = CardId> {
        let digits = number.to_string();
        self.0.iter().map(move |key| CardId(u128::from_be_bytes(tag(key, digits.as_bytes()))))
    }

    /// Reads the number's link. The reply of `read` is that of a `read_card`. Unless the file is known to
    /// [find every card](KeyFit::finds_every_card), a card without a link may yet have one.
    pub async fn find<R: Future<Output = Reply>>(
        &self,
        number: u64,
        read: impl Fn(CardId) -> R,
    ) -> Result<FoundCard, Outcome> {
        self.read_links(number, read).await.map(FoundCard::among)
    }

    /// The same, with what each of the number's IDs leads to by itself.
    pub async fn read_links<R: Future<Output = Reply>>(
        &self,
        number: u64,
        read: impl Fn(CardId) -> R,
    ) -> Result<Vec<FoundCard>, Outcome> {
        read_all(self.card_ids(number), read).await
    }

    /// Whether the ledger has the fingerprint of any key.
    pub async fn is_in_use(client: &Client) -> Result<bool, Outcome> {
        Ok(!Self(Vec::new()).read_fingerprints(client).await?.0.is_empty())
    }

    /// The cards that the changes of key link, in their order.
    #[doc(hidden)]
    pub fn cards_of_changes() -> impl Iterator<Item = CardId> {
        (1..MOST_KEYS).map(fingerprint_card)
    }

    /// Compares the file with the ledger.
    pub async fn fit(&self, client: &Client) -> Result<KeyFit, Outcome> {
        let (known, _) = self.read_fingerprints(client).await?;
        Ok(if awaits_proof(&known, client).await? { KeyFit::Unproven } else { self.fit_with(&known) })
    }

    /// Whether the file has every key of the ledger's that `other` has.
    pub async fn covers(&self, other: &Self, client: &Client) -> Result<bool, Outcome> {
        let (known, _) = other.read_fingerprints(client).await?;
        Ok(other
            .fingerprints()
            .filter(|it| known.contains(it))
            .all(|it| self.fingerprints().any(|own| own == it)))
    }

    /// Puts the file's fingerprints in the ledger, as must be done before a card is linked. It needs an issuer's role.
    pub async fn register(&self, client: &Client) -> Result<(), Outcome> {
        self.add_fingerprints(client, false).await
    }

    /// The same for a file that has found one of this ledger's cards, and so is not [unproven](KeyFit::Unproven).
    pub async fn register_proven(&self, client: &Client) -> Result<(), Outcome> {
        self.add_fingerprints(client, true).await
    }

    /// The same before this number is linked. If it has been before, that proves the file.
    pub async fn register_for(&self, number: u64, client: &Client) -> Result<(), Outcome> {
        match self.register(client).await {
            Err(Outcome::WRONG_CARD_KEY)
                if self.find(number, |card| client.read_card(card)).await?.link.is_some() =>
            {
                self.register_proven(client).await
            }
            registered => registered,
        }
    }

    async fn add_fingerprints(&self, client: &Client, is_proven: bool) -> Result<(), Outcome> {
        loop {
            let (known, vacancy) = self.read_fingerprints(client).await?;
            if !self.fit_with(&known).finds_every_card()
                || (!is_proven && awaits_proof(&known, client).await?)
            {
                return Err(Outcome::WRONG_CARD_KEY);
            }
            let Some(new) = self.fingerprints().find(|it| !known.contains(it)) else { return Ok(()) };
            // Whoever took the place first, the next reading shows it.
            let linked = client.link_card(vacancy, client.new_id(), new).await;
            match linked.outcome() {
                Outcome::OK | Outcome::CARD_EXISTS => {}
                Outcome::UNKNOWN => return Err(Outcome::UNAVAILABLE),
                other => return Err(other),
            }
        }
    }

    fn fingerprints(&self) -> impl Iterator<Item = AccountId> {
        self.0.iter().map(|key| AccountId(u64::from_be_bytes(tag(key, FINGERPRINTED))))
    }

    /// One more than the file has is enough to show that it lacks some. It also gives the first free place, which is between the
    /// others if a shard has lost one.
    async fn read_fingerprints(&self, client: &Client) -> Result<(Vec<AccountId>, CardId), Outcome> {
        let reads = read_all((0..=self.0.len()).map(fingerprint_card), |card| client.read_card(card)).await?;
        let vacancy = fingerprint_card(reads.iter().take_while(|found| found.link.is_some()).count());
        Ok((reads.into_iter().filter_map(|found| Some(found.link?.account)).collect(), vacancy))
    }

    fn fit_with(&self, known: &[AccountId]) -> KeyFit {
        let own = Vec::from_iter(self.fingerprints());
        match known.iter().filter(|it| own.contains(it)).count() {
            0 if !known.is_empty() => KeyFit::Wrong,
            shared if shared < known.len() => KeyFit::Outdated,
            _ if own.iter().all(|it| known.contains(it)) => KeyFit::Exact,
            _ => KeyFit::Ahead,
        }
    }
}

impl PartialEq for CardKey {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprints().eq(other.fingerprints())
    }
}

impl fmt::Debug for CardKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("CardKey")
    }
}

/// A ledger with a fingerprint is not asked. One without a migration's mark must say that it was never migrated.
async fn awaits_proof(known: &[AccountId], client: &Client) -> Result<bool, Outcome> {
    if !known.is_empty() {
        return Ok(false);
    }
    let read = client.send(UpgradeState::request(CardKey::DEMAND_FOR_PROOF, &mut [0; _]));
    let decision = read.await.of_a_read()?;
    let may_be_migrated = UpgradeState::from_balance(decision.balance) != UpgradeState::NeverMigrated;
    Ok(decision.card().map_or(may_be_migrated, |mark| mark.is_blocked))
}

fn new_line() -> String {
    hex::encode(rand::random::<[u8; KEY_BYTES]>()) + "\n"
}

fn tag<const BYTES: usize>(key: &hmac::Key, text: &[u8]) -> [u8; BYTES] {
    *hmac::sign(key, text).as_ref().first_chunk().expect("the tag has 32 bytes")
}

fn fingerprint_card(index: usize) -> CardId {
    CardId(FIRST_FINGERPRINT + index as u128)
}

/// Sends all the reads at once.
async fn read_all<R: Future<Output = Reply>>(
    cards: impl Iterator<Item = CardId>,
    read: impl Fn(CardId) -> R,
) -> Result<Vec<FoundCard>, Outcome> {
    let mut found = Vec::new();
    for (id, reply) in Vec::from_iter(cards.map(|card| (card, read(card)))) {
        found.push(FoundCard { id, link: reply.await.of_a_read()?.card() });
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file(keys: &[u8]) -> CardKey {
        CardKey::parse(&String::from_iter(keys.iter().map(|&key| hex::encode([key; KEY_BYTES]) + "\r\n")))
            .unwrap()
    }

    #[test]
    fn a_file_finds_every_card_only_if_it_has_every_key_of_the_ledger() {
        let ledger = Vec::from_iter(file(&[1, 2]).fingerprints());
        let fits =
            [&[1, 2][..], &[2, 1], &[1, 2, 3], &[1], &[2, 3], &[3]].map(|it| file(it).fit_with(&ledger));
        use KeyFit::*;
        assert_eq!(fits, [Exact, Exact, Ahead, Outdated, Outdated, Wrong]);
        assert_eq!(file(&[3]).fit_with(&[]), Ahead);
    }

    #[test]
    fn changes_at_the_same_time_each_leave_their_key_in_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("card.key");
        CardKey::create(path).unwrap();
        std::thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| CardKey::change(path).unwrap())));
        assert_eq!(CardKey::load(path).unwrap().0.len(), 9);
    }

    #[test]
    fn of_two_links_the_older_stands_and_is_blocked_if_they_lead_to_different_accounts() {
        let read = |id, account, is_blocked| FoundCard {
            id: CardId(id),
            link: Some(LinkedCard { account: AccountId(account), is_blocked }),
        };
        assert_eq!(FoundCard::among([read(1, 7, false), read(2, 7, false)]), read(1, 7, false));
        assert_eq!(FoundCard::among([read(1, 7, false), read(2, 8, false)]), read(1, 7, true));
    }

    #[test]
    fn a_block_under_any_key_counts_and_an_unknown_card_has_its_newest_id() {
        let read = |id, blocked: Option<bool>| FoundCard {
            id: CardId(id),
            link: blocked.map(|is_blocked| LinkedCard { account: AccountId(7), is_blocked }),
        };
        let chosen = |first, second| FoundCard::among([read(1, first), read(2, second)]).id.0;
        assert_eq!(
            [chosen(Some(true), Some(false)), chosen(Some(false), None), chosen(None, None)],
            [1, 1, 2]
        );
    }
}
