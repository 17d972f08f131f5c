//! Requests of every kind for a few accounts, under IDs that they often share, with few amounts. Some are damaged, and some late.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use types::feed::{Block, Change};
use types::{
    AccountId, Annotations, CardId, CardRequest, Choice, Currency, Event, EventClass, Exception,
    ExceptionKey, Instruction, Kind, LateStep, Outcome, Reader, Request, RequestId, Resolution, RulesVersion,
    Step, UnixTime,
};

use crate::replay::{EARLIER_HOLDS, Ledgers, START_MILLIS};
use crate::sweeps::{divides_releases, sweeps};

const RANDOM_ENTRIES: usize = 1_200;
const IN_AN_ENTRY: usize = 12;
const HOUR_MILLIS: u64 = 3_600_000;

struct Maker {
    rng: Xoshiro256PlusPlus,
    ledgers: Ledgers,
    feed: Vec<Change>,
    millis: u64,
    /// The newest account. Each is used for a while, from just before its opening.
    account: u64,
    ids: Vec<(AccountId, RequestId)>,
    sent: Vec<Vec<u8>>,
    /// These come last, so that the releases agree on all before them.
    divisive: Vec<u8>,
    corpus: Vec<u8>,
}

pub fn corpus() -> Vec<u8> {
    let (feed, sent, divisive, corpus) = Default::default();
    let (rng, ledgers) = (Xoshiro256PlusPlus::seed_from_u64(1), Ledgers::new(RulesVersion(7)));
    let ids = (1..=EARLIER_HOLDS).map(|it| (AccountId(1), RequestId::new(START_MILLIS - 1, it))).collect();
    let mut maker =
        Maker { rng, ledgers, feed, millis: START_MILLIS, account: 1, ids, sent, divisive, corpus };
    for number in 0..RANDOM_ENTRIES {
        maker.account += u64::from(number % 40 == 39);
        let mut requests = if number % 40 == 2 { maker.opening() } else { Vec::new() };
        requests.extend((0..IN_AN_ENTRY).map(|_| maker.request()));
        maker.millis += match maker.rng.random_range(0..200) {
            0 => 8 * 24 * HOUR_MILLIS,
            1..4 => 9 * HOUR_MILLIS,
            4..12 => 150,
            _ => 0,
        };
        maker.append(&requests);
    }
    maker.account += 4 - maker.account % 4 + 1;
    let opening = maker.opening();
    maker.append(&opening[..1]);
    for some in sweeps().chunks(4 * IN_AN_ENTRY) {
        let account = AccountId(maker.account);
        let requests = Vec::from_iter(some.iter().map(|&(kind, amount, ref payload)| {
            encoded(Request { kind: Kind(kind), id: maker.fresh_id(), account, amount, payload })
        }));
        maker.append(&requests);
        maker.millis += 50;
    }
    let last = std::mem::take(&mut maker.divisive);
    maker.push_entry(&last);
    maker.corpus
}

fn encoded(request: Request) -> Vec<u8> {
    let mut bytes = Vec::new();
    request.encode(&mut bytes);
    bytes
}

fn decoded(bytes: &[u8]) -> Request<'_> {
    Request::decode(&mut Reader::new(bytes)).expect("it was encoded here")
}

impl Maker {
    fn append(&mut self, requests: &[Vec<u8>]) {
        let (divisive, others): (Vec<_>, Vec<_>) =
            requests.iter().cloned().partition(|it| divides_releases(&decoded(it)));
        self.divisive.extend(divisive.concat());
        self.push_entry(&others.concat());
    }

    fn push_entry(&mut self, commands: &[u8]) {
        self.corpus.extend(
            [&self.millis.to_le_bytes()[..], &(commands.len() as u32).to_le_bytes(), commands].concat(),
        );
        self.ledgers.apply(self.millis, commands);
        let block = Block::take(&mut self.ledgers.block.clone().into());
        block.and_then(|block| block.decode(&mut self.feed)).expect("the ledger has written it");
        self.millis += 15;
    }

    fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.rng).expect("there are some")
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.rng.random_ratio(1, count)
    }

    /// Mostly among the last few of so many.
    fn recent(&mut self, count: usize) -> usize {
        let reach = self.pick(&[3, 3, 8, 20, 90]).min(count);
        count - 1 - self.rng.random_range(0..reach)
    }

    fn fresh_id(&mut self) -> RequestId {
        let offset = if self.one_in(8) { self.pick(&[-5_000, -300, -95, -95, 40, 60_001]) } else { 0 };
        RequestId::new(self.millis.wrapping_add_signed(offset), self.rng.random::<u16>().into())
    }

    fn amount(&mut self) -> u64 {
        if self.one_in(60) {
            self.pick(&[0, 1, 5_000, u64::MAX >> 1, u64::MAX])
        } else {
            self.pick(&[10, 20, 20, 30, 60])
        }
    }

    fn opening(&mut self) -> Vec<Vec<u8>> {
        let (account, id) = (AccountId(self.account), RequestId::new(self.millis, 1 << 20));
        let open = Request {
            kind: Kind::OPEN,
            id,
            account,
            amount: self.pick(&[300, 50_000, 50_000]),
            payload: &[0; 8],
        };
        let currency = Currency::new(if account.0 % 8 == 0 { 0 } else { 978 });
        let cap = Instruction::SetDailyCap { cap: Some(self.pick(&[400, 5_000])), day_starts: 0 };
        vec![
            encoded(open.annotate(&Annotations { currency, ..Annotations::default() }, &mut Vec::new())),
            encoded(cap.request(account, RequestId(id.0 + 1), &mut [0; _])),
        ]
    }

    fn request(&mut self) -> Vec<u8> {
        let plain = if self.sent.is_empty() || !self.one_in(5) {
            self.new_request()
        } else {
            let earlier = self.recent(self.sent.len() / 4 + 1) * 4;
            self.sent[earlier.min(self.sent.len() - 1)].clone()
        };
        self.sent.push(plain.clone());
        let annotations = Annotations {
            currency: Currency::new(if self.one_in(5) { self.pick(&[0, 0, 0, 840, 392]) } else { 978 }),
            author: self.pick(&["", "a", "b"]),
            merchant: if self.one_in(20) { "CAFE" } else { "" },
            is_card_blocked: self.one_in(40),
            is_retry_only: self.one_in(60),
            is_row: self.one_in(10),
            is_vouched: self.one_in(5),
            least_part: 0,
            ..Annotations::default()
        };
        let [first, second] = &mut [Vec::new(), Vec::new()];
        let mut request =
            if self.one_in(8) { decoded(&plain) } else { decoded(&plain).annotate(&annotations, first) };
        if !self.one_in(4) {
            request = self.with_archives_word(request, second);
        }
        let mut bytes = encoded(request);
        if self.one_in(25) && !request.payload.is_empty() {
            let at = self.rng.random_range(Request::HEAD_BYTES..bytes.len());
            bytes[at] ^= 1 << self.rng.random_range(0..8);
        }
        bytes
    }

    /// If the first ledger may need that.
    fn with_archives_word<'a>(&mut self, request: Request<'a>, buffer: &'a mut Vec<u8>) -> Request<'a> {
        let through = UnixTime((self.millis - self.pick(&[0, 0, 0, 20, 70, 500])) * 1_000_000);
        let is_read = |it: &&Change| it.account == request.account && it.time < through;
        let (changes, ledger) =
            (Vec::from_iter(self.feed.iter().filter(is_read).cloned()), &self.ledgers.all[0]);
        let oldest = LateStep::also_needs(&request, &changes).map_or(request.id, |hold| hold.min(request.id));
        match LateStep::of(&request, &changes, through, ledger.lineage().newest().expect("it has begun")) {
            LateStep::Send(late) if oldest.millis() < ledger.stats().horizon_millis => {
                late.wrap(request, buffer)
            }
            _ => request,
        }
    }

    fn new_request(&mut self) -> Vec<u8> {
        let (dice, fresh, amount) = (self.rng.random_range(0..100), self.fresh_id(), self.amount());
        let begins = matches!(dice, 0..12 | 44..58) && !self.one_in(5);
        if begins {
            let account = self.account.saturating_sub(self.pick(&[0, 0, 1])).max(1);
            self.ids.push((AccountId(account), fresh));
        }
        let earlier = if begins { self.ids.len() - 1 } else { self.recent(self.ids.len()) };
        let (account, id) = self.ids[earlier];
        let plain = |kind| encoded(Request { kind, id, account, amount, payload: &[] });
        let lifetime_millis = self.pick(&[60, 400, 400, 600_000_000]);
        let (id, instruction) = match dice {
            0..44 => return encoded(self.event(begins).request(account, id, &mut [0; _])),
            44..47 => return plain(Kind::AUTHORIZE),
            47..49 => return plain(Kind::AUTHORIZE_UP_TO),
            49..55 => (
                id,
                Instruction::PlaceHold {
                    amount: amount.saturating_mul(3),
                    lifetime_millis,
                    up_to: dice == 49,
                },
            ),
            55 => (id, Instruction::ForceHold { amount, lifetime_millis }),
            56..58 => (id, Instruction::AuthorizeRefund { amount, lifetime_millis }),
            58..63 => return plain(Kind::REVERSE),
            63..68 => return plain(Kind::REVERSE_PART),
            68..72 => {
                return plain(self.pick(&[Kind::CREDIT, Kind::READ_FULL_STATEMENT, Kind::READ_SUMMARY]));
            }
            72..75 => return self.about_no_account(account, id, fresh),
            75..78 => (fresh, self.control()),
            _ => {
                if self.one_in(3) {
                    self.ids.push((account, fresh));
                }
                (fresh, self.about_hold(id, amount))
            }
        };
        encoded(instruction.request(account, id, &mut [0; _]))
    }

    fn event(&mut self, is_first: bool) -> Event {
        use EventClass::{Advice, Request, Reversal, Row};
        let class = self.pick(
            &[Request, Request, Request, Advice, Advice, Reversal, Reversal, Row, Row, Row]
                [..if is_first { 4 } else { 10 }],
        );
        let code =
            self.pick(if class == Row { &[100, 100, 101, 101, 102] } else { &[1, 1, 2, 101, 101, 102] });
        let amount =
            self.amount().cast_signed() / if class == Advice && code == 2 { self.pick(&[1, -2]) } else { 1 };
        let is_for_nothing = self.one_in(if class == Reversal { 2 } else { 20 });
        let event = Event::new(
            Step::from_code(code).expect("it is a step"),
            class,
            if is_for_nothing { 0 } else { amount },
        );
        let (fee, digest) =
            (self.pick(&[0, 0, 0, 0, 3, -3]), self.pick(&[0, 0, 1, 1 << 24, 1 << 25, 1 << 25 | 1]));
        let (fee, digest) = if class == Reversal { (0, 0) } else { (fee, digest) };
        let (is_refund, up_to) = (self.one_in(12), class == Request && fee == 0 && self.one_in(4));
        Event { is_refund, fee, digest, up_to, ..event }.ending_hold_unless(self.one_in(2))
    }

    fn about_hold(&mut self, hold: RequestId, amount: u64) -> Instruction {
        self.pick(&[
            Instruction::Capture(hold, amount),
            Instruction::Capture(hold, amount),
            Instruction::Capture(hold, amount),
            Instruction::Post { amount, hold: Some(hold), is_final: true },
            Instruction::Post { amount, hold: Some(hold), is_final: false },
            Instruction::Post { amount, hold: None, is_final: true },
            Instruction::PostRefund { amount, pending: Some(hold) },
            Instruction::IncreaseHold(hold, amount),
            Instruction::Release(hold, amount),
            Instruction::ReduceHold(hold, amount),
            Instruction::CloseHold(hold),
        ])
    }

    fn control(&mut self) -> Instruction {
        let euros = Instruction::SetCurrency(Currency::new(978).expect("it is a currency"));
        if self.one_in(8) {
            return self.pick(&[
                Instruction::Freeze,
                Instruction::CloseAccount,
                Instruction::SetPaymentCap(Some(50)),
            ]);
        }
        self.pick(&[
            Instruction::Unfreeze,
            Instruction::Verify,
            Instruction::SetPaymentCap(None),
            Instruction::SetLimit(-200),
            Instruction::SetLimit(100),
            Instruction::SetDailyCap { cap: None, day_starts: 0 },
            Instruction::SetDailyCap { cap: Some(900), day_starts: 3_600 },
            euros,
        ])
    }

    fn about_no_account(&mut self, account: AccountId, id: RequestId, fresh: RequestId) -> Vec<u8> {
        let (buffer, key) = (&mut Vec::new(), self.rng.random_range(1_000..1_012));
        let choice = self.pick(&[
            Choice::Dismiss,
            Choice::New(id),
            Choice::Earlier(id),
            Choice::Purchase(id, Step::P01),
        ]);
        let asked = self.pick(&[
            CardRequest::Link(account),
            CardRequest::Block,
            CardRequest::Unblock,
            CardRequest::Read,
        ]);
        let resolution = Resolution { key: ExceptionKey(key), choice };
        match self.rng.random_range(0..3) {
            0 => encoded(Exception::new(self.event(false), Outcome::TOO_OLD).request(account, id, buffer)),
            1 => encoded(resolution.request(self.pick(&[None, Some(account)]), fresh, buffer)),
            _ => encoded(asked.request(CardId(u128::from(key) + 10), fresh, &mut [0; _])),
        }
    }
}
