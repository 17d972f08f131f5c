//! One connection: messages are read as fast as there is space for their responses, which leave as they are ready.

use std::io;
use std::pin::pin;
use std::time::Duration;

use client::{Decision, FoundCard, Outcome, Reply};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::task::JoinSet;
use tokio::time::timeout;
use types::{
    AccountId, Annotations, CardId, Currency, EncodedAnnotations, Event, EventClass, Exception, Kind,
    LinkedCard,
};

use super::{Deed, Draft, Ending, Handling, Message, Task, receive};
use crate::caller::Caller;
use crate::closing::Closing;
use crate::share::Charge;
use crate::{Order, Stream, exceptions};

/// With this many responses owed, the connection is not read until one has left.
const MAX_IN_FLIGHT: usize = 1_024;
/// About what a response takes in memory, besides the fields that it repeats.
const RESPONSE_BYTES: usize = 1_024;
/// What a connection keeps of its buffers for later messages.
const KEPT_BYTES: usize = 16 << 10;
/// How long the rest of a message may take after its length. A wrong length would otherwise wait for ever.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a caller gets to take its last responses and hang up.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// A blocked card's payment that takes new money has one of these only if it repeats one from before the block.
const GIVEN_ONLY_BEFORE_A_BLOCK: [Outcome; 6] = [
    Outcome::OK,
    Outcome::FROZEN,
    Outcome::IN_ARREARS,
    Outcome::OVER_PAYMENT_CAP,
    Outcome::OVER_DAILY_CAP,
    Outcome::INSUFFICIENT_FUNDS,
];

/// Serves a connection until it ends. What has been read by then is still answered.
pub(crate) async fn converse(stream: Stream, caller: Caller, closing: &Closing) {
    let (input, output) = tokio::io::split(stream);
    let (responses, ready) = channel(MAX_IN_FLIGHT);
    // In a set, the writer ends too if this is dropped.
    let mut writer = JoinSet::new();
    writer.spawn(write_responses(ready, output));
    let mut input = BufReader::new(input);
    _ = read_requests(&mut input, responses, &caller, closing).await;
    _ = writer.join_next().await;
    // Closing a socket with input unread resets it, which can destroy the responses that are still on their way.
    _ = timeout(CLOSE_TIMEOUT, tokio::io::copy(&mut input, &mut tokio::io::sink())).await;
}

async fn read_requests(
    mut input: impl AsyncRead + Unpin,
    responses: Sender<(Message, Charge)>,
    caller: &Caller,
    closing: &Closing,
) -> io::Result<()> {
    let (mut bytes, mut is_closing) = (Vec::new(), pin!(closing.announced()));
    while let Ok(permit) = responses.clone().reserve_owned().await {
        let length = tokio::select! {
            biased;
            () = &mut is_closing => break,
            length = input.read_u16() => length?,
        };
        let Some(charge) = caller.share().reserve(RESPONSE_BYTES + usize::from(length)).await else { break };
        let respond = move |response| _ = permit.send((response, charge));
        bytes.resize(length.into(), 0);
        if !matches!(timeout(MESSAGE_TIMEOUT, input.read_exact(&mut bytes)).await, Ok(Ok(_))) {
            caller.report_unreadable("a message is shorter than its length says");
            break;
        }
        match receive(&bytes) {
            Handling::Ask(task, draft) => {
                let caller = caller.clone();
                tokio::spawn(async move {
                    let ending = decide(task, &draft, &caller).await;
                    respond(draft.complete(&ending));
                });
            }
            Handling::Respond(response) => respond(response),
            Handling::Object(response) => {
                caller.count_malformed();
                respond(response);
            }
            Handling::Ignore => {}
            Handling::HangUp => {
                caller.report_unreadable("a message does not begin with four ASCII digits");
                break;
            }
        }
        bytes.clear();
        bytes.shrink_to(KEPT_BYTES);
    }
    Ok(())
}

/// Release 0.3 took no least part. So the repeat of a message that it decided may get less than the merchant's minor unit.
async fn decide(mut task: Task, draft: &Draft, caller: &Caller) -> Ending {
    let ending = perform(&task, caller).await;
    if !draft.approves_nothing(&ending) {
        return ending;
    }
    task.annotations = EncodedAnnotations::new(&Annotations { least_part: 0, ..task.annotations.get() });
    decline_after_all(task, caller).await
}

/// Finds the card's account, and makes the task's request on it.
async fn perform(task: &Task, caller: &Caller) -> Ending {
    if let Deed::Report(_) = task.deed {
        caller.count_malformed();
    }
    let (id, card) = match find_card(task, caller).await {
        Ok(FoundCard { id, link: Some(card) }) => (caller.cards().map(|_| id), card),
        Ok(FoundCard { id, link: None }) => return refuse_unknown_card(task, id, caller).await.into(),
        Err(refusal) => return Reply::Refused(refusal).into(),
    };
    let order = task.order(id, card, || caller.client().new_id());
    if let Deed::Report(exception) = &task.deed {
        return exceptions::record(caller, &order, exception.reason).await.into();
    }
    let currency = match read_currency(task, card.account, caller).await {
        Ok(currency) => currency,
        Err(refusal) => return Reply::Refused(refusal).into(),
    };
    let ending = match exceptions::send(caller, order).await {
        (_, Reply::Decided(decision)) if card.is_blocked => for_blocked_card(&task.deed, decision),
        (_, reply) => reply.into(),
    };
    Ending { currency, ..ending }
}

/// Takes back a partial approval of less than the merchant's minor unit, which no merchant would clear or reverse. Until that is
/// decided, the request is in doubt.
///
/// It uses the advice of a decline, so that the network's advice of an approval becomes an exception. A reversal would void that unseen.
async fn decline_after_all(task: Task, caller: &Caller) -> Ending {
    let Deed::Apply(request) = task.deed else { unreachable!("only an event is approved in part") };
    let deed =
        Deed::Apply(Event { digest: request.digest, ..Event::new(request.step, EventClass::Advice, 0) });
    let mut ending = perform(&Task { deed, ..task }, caller).await;
    match &mut ending.reply {
        Reply::Decided(decision) => decision.outcome = Outcome::INSUFFICIENT_FUNDS,
        Reply::Refused(Outcome::ID_CONFLICT | Outcome::RESOLVED) => {}
        undecided => *undecided = Reply::Unknown,
    }
    ending
}

/// The currency in which the balance must be shown, if the task gives the ledger none to compare with the account's.
///
/// It is read first, so that nothing can fail between a decision and its whole response.
async fn read_currency(
    task: &Task,
    account: AccountId,
    caller: &Caller,
) -> Result<Option<Currency>, Outcome> {
    if task.annotations.get().currency.is_some() || task.deed == Deed::Inquire {
        return Ok(None);
    }
    match caller.send(Order::read(Kind::READ_FULL_SUMMARY, account).request()).await {
        Reply::Decided(read) => Ok(read.statement().and_then(|statement| statement.currency)),
        Reply::Refused(refusal) => Err(refusal),
        // The task has not been sent, so it is not in doubt.
        Reply::Unknown => Err(Outcome::UNAVAILABLE),
    }
}

/// Without a card key, which only a test may lack, the card's number is the account's.
async fn find_card(task: &Task, caller: &Caller) -> Result<FoundCard, Outcome> {
    if let Some((cards, number)) = caller.cards().zip(task.card) {
        return cards.find(caller, number).await;
    } else if task.card.is_some() {
        caller.may_do_without_key().await?;
    }
    let link = task.card.map(|number| LinkedCard { account: AccountId(number), is_blocked: false });
    Ok(FoundCard { id: CardId(0), link })
}

async fn refuse_unknown_card(task: &Task, card: CardId, caller: &Caller) -> Reply {
    let Some(exception) = task.exception_without_account() else {
        return Reply::Refused(Outcome::UNKNOWN_CARD);
    };
    let exception = Exception { card: task.card.map(|_| card), ..exception };
    let order = Order::exception(card.key(), task.purchase, &exception).annotated(&task.annotations.get());
    exceptions::record(caller, &order, exception.reason).await
}

/// Whoever has a blocked card may have stolen it, and learns no balance that it had not been told before the block.
fn for_blocked_card(deed: &Deed, decision: Decision) -> Ending {
    // The ledger never declines a read.
    let outcome = if *deed == Deed::Inquire { Outcome::CARD_BLOCKED } else { decision.outcome };
    let is_payment = matches!(
        deed,
        Deed::Verify(_) | Deed::Apply(Event { class: EventClass::Request, is_refund: false, .. })
    );
    // What a hold covers is approved after the block too, and so may be new.
    let is_covered = decision.applied().is_some_and(|it| it.held_change <= it.posted_change);
    let hides_balance = is_covered || !(is_payment && GIVEN_ONLY_BEFORE_A_BLOCK.contains(&outcome));
    Ending { hides_balance, ..Reply::Decided(Decision { outcome, ..decision }).into() }
}

async fn write_responses(
    mut ready: Receiver<(Message, Charge)>,
    mut output: impl AsyncWrite + Unpin,
) -> io::Result<()> {
    let (mut responses, mut bytes) = (Vec::new(), Vec::new());
    while ready.recv_many(&mut responses, MAX_IN_FLIGHT).await > 0 {
        responses.iter().for_each(|(response, _)| response.encode(&mut bytes));
        output.write_all(&bytes).await?;
        output.flush().await?;
        responses.clear();
        bytes.clear();
        bytes.shrink_to(KEPT_BYTES);
    }
    output.shutdown().await
}
