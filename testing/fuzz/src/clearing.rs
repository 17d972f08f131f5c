//! Events, exceptions, postings, refunds, linked cards, annotations and late requests: through the ledger, its checkpoints and its feed.

use std::time::Duration;

use arbitrary::Arbitrary;
use types::{
    AccountId, Annotations, Applied, Approval, Branch, Capture, Choice, Currency, Entry, Epoch, Event,
    EventClass, Exception, ExceptionKey, Fact, Facts, Kind, Late, Lineage, LinkedCard, Outcome, Point,
    Posting, ReplicaId, Request, RequestId, Requests, Resolution, Resolving, ResolvingMode, RulesVersion,
    Statement, Step,
};

use crate::cluster::START;
use crate::edit::{Edge, Edit, edited};
use crate::{feed, ledgers};

/// Each gets an entry of its own, whose checkpoint takes a while.
const MOST_COMMANDS: usize = 24;
/// So many requests fill the idempotency table, which makes earlier IDs too old.
const FLOOD: u128 = 200;

#[derive(Arbitrary, Debug)]
pub struct Purchases {
    commands: Vec<Command>,
    checkpoint_parts: Vec<(u8, Vec<Edit>)>,
    feed: Vec<Edit>,
}

#[derive(Arbitrary, Debug)]
struct Command {
    millis_later: u8,
    follows_flood: bool,
    kind: u8,
    account: bool,
    /// Which earlier command's ID it takes, if any, and whose hold it names.
    id: Option<u8>,
    hold: Option<u8>,
    amount: Edge,
    /// It takes the place of the kind, unless that is an exception's.
    event: Option<AnyEvent>,
    annotations: Option<(u8, bool)>,
    late: Option<ArchiveWord>,
    payload_edit: Option<Edit>,
}

/// An archive may say anything.
#[derive(Arbitrary, Debug)]
struct ArchiveWord {
    lag_millis: i8,
    is_reversed: bool,
    approval: Option<(u8, Edge)>,
    cap_day: u8,
    leaving: Edge,
    /// Each with what was approved and counted.
    events: Vec<(AnyEvent, Edge, Edge)>,
    captures: Vec<Edge>,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
struct AnyEvent {
    step: u8,
    class: u8,
    amount: Edge,
    fee: Option<Edge>,
    /// Whether it is a refund's, is final, may be approved in part, and has another digest.
    flags: [bool; 4],
}

impl AnyEvent {
    fn event(self) -> Event {
        let [is_refund, is_final, up_to, has_digest] = self.flags;
        let step = Step::from_code([1, 2, 100, 101, 102][usize::from(self.step % 5)]).expect("it is a step");
        let (class, amount) =
            (EventClass::ALL[usize::from(self.class % 4)], self.amount.value().cast_signed());
        let fee = self.fee.map_or(0, |fee| fee.value().cast_signed());
        Event { step, class, is_refund, amount, fee, is_final, up_to, digest: has_digest.into() }
    }
}

impl ArchiveWord {
    fn facts(&self) -> Facts {
        let mut facts = Facts::default();
        facts.given_back = self.leaving.value();
        for &(event, approved, counted) in &self.events {
            let (approved, counted) = (approved.value(), counted.value().cast_signed());
            facts.add(Fact {
                event: event.event(),
                approved,
                former_digest: approved,
                cap_day: self.cap_day.into(),
                counted,
            });
        }
        self.captures
            .iter()
            .for_each(|it| facts.add_capture(Capture { amount: it.value(), is_refund: false }));
        facts
    }
}

impl Command {
    fn encode(&self, now_millis: u64, branch: Branch, ids: &mut Vec<RequestId>, out: &mut Vec<u8>) {
        let earlier = |which: Option<u8>| ids.get(usize::from(which?) % ids.len().max(1)).copied();
        let (kind, hold) = (Kind(self.kind % 60), earlier(self.hold));
        let id = earlier(self.id).unwrap_or(RequestId::new(now_millis, ids.len() as u128));
        ids.push(id);
        let payload: Vec<u8> = match (kind.0, hold) {
            _ if kind.opens_hold() || kind == Kind::SET_DAILY_CAP => 300_u32.to_le_bytes().into(),
            (16 | 30..=32 | 45, _) => u64::from(hold.is_some()).to_le_bytes().into(),
            (_, hold) => hold.map_or(Vec::new(), |hold| hold.0.to_le_bytes().into()),
        };
        let ([first, second, third, own], fixed) = (&mut [const { Vec::new() }; 4], &mut [0; Event::BYTES]);
        let (account, amount) = (AccountId(self.account.into()), self.amount.value());
        let choice = hold.map_or(Choice::Dismiss, Choice::New);
        let mut request = match (self.event.map(AnyEvent::event), kind) {
            (Some(event), Kind::EXCEPTION) => {
                Exception::new(event, Outcome::UNKNOWN_CARD).request(account, id, own)
            }
            (Some(event), Kind::RESOLVE_EVENT) => {
                let choices =
                    [Choice::Dismiss, Choice::New(id), Choice::Earlier(id), Choice::Purchase(id, Step::P01)];
                let resolution =
                    Resolution { key: ExceptionKey(amount), choice: choices[usize::from(self.kind / 60)] };
                let exception = Exception::new(event, Outcome::TOO_OLD);
                Resolving::new(ResolvingMode::Vouch, resolution, hold.unwrap_or(id), &exception)
                    .request(account, id, own)
            }
            (Some(event), _) => event.request(account, id, fixed),
            (None, Kind::RESOLVE) => Resolution { key: ExceptionKey(amount), choice }.request(
                (self.kind >= 120).then_some(account),
                id,
                own,
            ),
            (None, _) => Request { kind, id, account, amount, payload: &payload },
        };
        if let Some((currency, is_card_blocked)) = self.annotations {
            let (currency, merchant) = (Currency::new((currency % 3).into()), "CAFE");
            request = request.annotate(
                &Annotations { currency, merchant, is_card_blocked, ..Annotations::default() },
                first,
            );
        }
        if let Some(word @ &ArchiveWord { lag_millis, is_reversed, approval, cap_day, leaving, .. }) =
            self.late.as_ref()
        {
            let complete_before_millis = now_millis.wrapping_add_signed(-i64::from(lag_millis));
            let approval = approval.map(|(kind, amount)| Approval {
                kind: Kind(kind),
                amount: amount.value(),
                hold: hold.unwrap_or_default(),
            });
            let (cap_day, leaving) = (cap_day.into(), leaving.value());
            let record = Some((hold.unwrap_or(id), word.facts()));
            let unpaid_through = types::Slot(if is_reversed { 0 } else { leaving });
            request = Late {
                complete_before_millis,
                branch,
                is_reversed,
                approval,
                cap_day,
                leaving,
                unpaid_through,
                record,
            }
            .wrap(request, second);
        }
        let payload = edited(request.payload, self.payload_edit.as_slice());
        Request { payload: &payload, ..request }.sent_by("bank", third).encode(out);
    }
}

/// Account 0 is opened first, with a currency.
fn log(commands: &[Command]) -> Vec<Entry> {
    let (mut end, mut time, mut ids) = (Point::default(), START, Vec::new());
    let mut branch = Branch::default();
    let entry = |command: &Command| {
        time = time + Duration::from_millis(command.millis_later.into());
        let (mut frame, mut body) = (Vec::new(), Vec::new());
        let open = Request {
            kind: Kind::OPEN,
            id: RequestId(0),
            account: AccountId(0),
            amount: 100,
            payload: &[0; 8],
        };
        let buffer = &mut Vec::new();
        let open =
            open.annotate(&Annotations { currency: Currency::new(1), ..Annotations::default() }, buffer);
        let count = if command.follows_flood { FLOOD } else { ids.is_empty().into() };
        (0..count).for_each(|number| {
            Request { id: RequestId::new(time.millis(), 1 << 32 | number), ..open }.encode(&mut frame)
        });
        command.encode(time.millis(), branch, &mut ids, &mut frame);
        Entry::push_frame(&mut body, ReplicaId(0), &frame);
        let entry = Entry::new(end.digest, Epoch(1), end.slot.next(), time, body.into());
        if end == Point::default() {
            branch.first = entry.point;
        }
        end = entry.point;
        entry
    };
    commands.iter().take(MOST_COMMANDS).map(entry).collect()
}

pub fn purchases(purchases: Purchases) {
    let log = log(&purchases.commands);
    ledgers::demand_agreement(log.iter().cloned());
    ledgers::load_forged(log.iter().cloned(), &[], &purchases.checkpoint_parts);
    feed::read_forged(log.into_iter(), true, &purchases.feed);
}

/// Any bytes, as the payload of an answer, and as requests to which a router adds their author.
pub fn payloads(input: &[u8]) {
    _ = (
        Applied::decode(input),
        Statement::decode(input),
        Posting::decode(input),
        LinkedCard::decode(input),
        Lineage::decode(input),
    );
    let longest = "n".repeat(Annotations::MAX_NAME_BYTES);
    for request in Requests::new(input).filter(|request| request.is_valid_under(RulesVersion::CURRENT)) {
        let buffer = &mut Vec::new();
        let passed_on = request.sent_by(&longest, buffer);
        if request.kind.is_errand() {
            assert!(!passed_on.is_admissible_under(RulesVersion::CURRENT), "only nodes send {passed_on:?}");
            continue;
        }
        assert!(passed_on.is_valid_under(RulesVersion::CURRENT), "{passed_on:?}");
        if passed_on.is_admissible_under(RulesVersion::CURRENT) {
            assert!(passed_on.cost() <= Request::MAX_COST, "{passed_on:?}");
            passed_on.for_retry_only(&mut Vec::new()).encode(&mut Vec::new());
        }
        let [sent, got] = [request, passed_on].map(|request| request.unwrapped().expect("it is valid"));
        assert_eq!((sent.request, &sent.late), (got.request, &got.late));
        let author = if request.kind.records_author() { &longest } else { "" };
        assert_eq!(got.annotations, Annotations { author, ..sent.annotations });
    }
}
