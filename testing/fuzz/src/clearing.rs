//! Postings, refunds, linked cards, annotations and late requests: through the ledger, its checkpoints and its feed.

use std::time::Duration;

use arbitrary::Arbitrary;
use types::{
    AccountId, Annotations, Approval, Branch, Currency, Entry, Epoch, Kind, Late, Lineage, LinkedCard, Point,
    Posting, ReplicaId, Request, RequestId, Requests, Statement,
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
}

impl Command {
    fn encode(&self, now_millis: u64, branch: Branch, ids: &mut Vec<RequestId>, out: &mut Vec<u8>) {
        let earlier = |which: Option<u8>| ids.get(usize::from(which?) % ids.len().max(1)).copied();
        let (kind, hold) = (Kind(self.kind % 46), earlier(self.hold));
        let id = earlier(self.id).unwrap_or(RequestId::new(now_millis, ids.len() as u128));
        ids.push(id);
        let payload: Vec<u8> = match (kind.0, hold) {
            _ if kind.opens_hold() || kind == Kind::SET_DAILY_CAP => 300_u32.to_le_bytes().into(),
            (16 | 30..=32 | 45, _) => u64::from(hold.is_some()).to_le_bytes().into(),
            (_, hold) => hold.map_or(Vec::new(), |hold| hold.0.to_le_bytes().into()),
        };
        let [first, second, third] = &mut [const { Vec::new() }; 3];
        let (account, amount) = (AccountId(self.account.into()), self.amount.value());
        let mut request = Request { kind, id, account, amount, payload: &payload };
        if let Some((currency, is_card_blocked)) = self.annotations {
            let (currency, merchant) = (Currency::new((currency % 3).into()), "CAFE");
            request = request.annotate(
                &Annotations { currency, merchant, is_card_blocked, ..Annotations::default() },
                first,
            );
        }
        if let Some(ArchiveWord { lag_millis, is_reversed, approval, cap_day }) = self.late {
            let complete_before_millis = now_millis.wrapping_add_signed(-i64::from(lag_millis));
            let approval = approval.map(|(kind, amount)| Approval {
                kind: Kind(kind),
                amount: amount.value(),
                hold: hold.unwrap_or_default(),
            });
            let (branch, cap_day) = (Some(branch), cap_day.into());
            request = Late {
                is_ambiguous: false,
                is_young: false,
                is_vacated: false,
                complete_before_millis,
                is_reversed,
                approval,
                branch,
                cap_day,
                follow_ups: Default::default(),
            }
            .wrap(request, second);
        }
        let payload = edited(request.payload, self.payload_edit.as_slice());
        Request { payload: &payload, ..request }.sent_by("bank", third).encode(out);
    }
}

/// Account 0 is opened first.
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
    _ = (Statement::decode(input), Posting::decode(input), LinkedCard::decode(input), Lineage::decode(input));
    let longest = "n".repeat(Annotations::MAX_NAME_BYTES);
    for request in Requests::new(input).filter(|request| request.is_valid()) {
        let buffer = &mut Vec::new();
        let passed_on = request.sent_by(&longest, buffer);
        assert!(passed_on.is_valid() && passed_on.cost() <= Request::MAX_COST, "{passed_on:?}");
        let [sent, got] = [request, passed_on].map(|request| request.unwrapped().expect("it is valid"));
        assert_eq!((sent.request, sent.late), (got.request, got.late));
        let author = if request.kind.records_author() { &longest } else { "" };
        assert_eq!(got.annotations, Annotations { author, ..sent.annotations });
    }
}
