//! Calling the Rust client's methods, by the names that `Client.java` gives them.

use client::{AccountId, Annotations, Client, Currency, Event, Kind, Pending, Request, RequestId};
use types::{EncodedAnnotations, Malformed};

use crate::arguments::Arguments;
use crate::reply::{Detail, Ending};
use crate::{CARD_KEYS, Thrown, cards, task};

/// Sends the call, and later gives its ending to `done`. After an error nothing has been sent.
pub fn start(
    client: &Client,
    it: &mut Arguments,
    done: impl FnOnce(Ending) + Send + 'static,
) -> Result<(), Thrown> {
    let (timeout, annotations) = (it.duration()?, it.optional(annotations)?);
    let client = client.with_timeout(timeout);
    let client = annotations.as_ref().map(|it| client.with_annotations(&it.get())).unwrap_or(client);
    let method = it.text()?;
    if let Some(key) = it.optional(Arguments::signed)? {
        let key = CARD_KEYS.get(key).expect("Java keeps a key until its call has been sent");
        let work = cards::call(client, annotations.unwrap_or_default(), key, method, it)?;
        task::spawn(async move { done(work.await) });
    } else if method == "authorize" {
        // The main job does without a future and a task, which are three more allocations for another thread to free.
        let (account, id) = names(it)?;
        let request = Request { kind: Kind::AUTHORIZE, id, account, amount: it.number()?, payload: &[] };
        client.submit(request, move |reply| done(Ending { reply, detail: Detail::Amount, card: None }));
    } else {
        let detail = match method {
            "readProfile" => Detail::Profile,
            "readSummary" | "readStatement" => Detail::Statement,
            "event" => Detail::Applied,
            _ => Detail::Amount,
        };
        let pending = of_account(&client, method, it)?;
        task::spawn(async move { done(Ending { reply: pending.await, detail, card: None }) });
    }
    Ok(())
}

fn of_account(client: &Client, method: &str, it: &mut Arguments) -> Result<Pending, Malformed> {
    let (account, id) = names(it)?;
    Ok(match method {
        "authorizeUpTo" => client.authorize_up_to(account, id, it.number()?),
        "reverse" => client.reverse(account, id),
        "reversePart" => client.reverse_part(account, id, it.number()?),
        "verify" => client.verify(account, id),
        "placeHold" => client.place_hold(account, id, it.number()?, it.duration()?),
        "placeHoldUpTo" => client.place_hold_up_to(account, id, it.number()?, it.duration()?),
        "increaseHold" => client.increase_hold(account, id, it.id()?, it.number()?),
        "capture" => client.capture(account, id, it.id()?, it.number()?),
        "release" => client.release(account, id, it.id()?, it.number()?),
        "reduceHold" => client.reduce_hold(account, id, it.id()?, it.number()?),
        "closeHold" => client.close_hold(account, id, it.id()?),
        "forceHold" => client.force_hold(account, id, it.number()?, it.duration()?),
        "post" => client.post(account, id, it.number()?, it.optional(Arguments::id)?),
        "postPart" => client.post_part(account, id, it.number()?, it.id()?),
        "authorizeRefund" => client.authorize_refund(account, id, it.number()?, it.duration()?),
        "postRefund" => client.post_refund(account, id, it.number()?, it.optional(Arguments::id)?),
        "event" => {
            let (event, text) = event(it)?;
            client.send(event.request_digesting(&text, account, id, &mut Vec::new()))
        }
        "open" => client.open(account, id, it.signed()?, it.signed()?, it.bytes()?),
        "credit" => client.credit(account, id, it.number()?),
        "transfer" => client.transfer(account, id, it.account()?, it.number()?),
        "setCurrency" => client.set_currency(
            account,
            id,
            Currency::new(it.number()?).ok_or(Malformed("no such currency"))?,
        ),
        "closeAccount" => client.close_account(account, id),
        "freeze" => client.freeze(account, id),
        "unfreeze" => client.unfreeze(account, id),
        "setPaymentCap" => client.set_payment_cap(account, id, it.optional(Arguments::number)?),
        "setDailyCap" => client.set_daily_cap(account, id, it.optional(Arguments::number)?, it.number()?),
        "setLimit" => client.set_limit(account, id, it.signed()?),
        "writeProfile" => client.write_profile(account, id, it.bytes()?),
        "balance" => client.balance(account),
        "readSummary" => client.read_summary(account),
        "readStatement" => client.read_statement(account),
        "readProfile" => client.read_profile(account),
        _ => return Err(Malformed("the Rust client has no such method")),
    })
}

fn names(it: &mut Arguments) -> Result<(AccountId, RequestId), Malformed> {
    Ok((it.account()?, it.optional(Arguments::id)?.unwrap_or_default()))
}

fn annotations(it: &mut Arguments) -> Result<EncodedAnnotations, Malformed> {
    Ok(EncodedAnnotations::new(&Annotations {
        currency: Currency::new(it.number()?),
        retrieval_number: it.text()?,
        merchant: it.text()?,
        merchant_name: &Annotations::fitted_name(it.text()?),
        category: it.optional(Arguments::number)?,
        is_card_blocked: it.flag()?,
        ..Annotations::default()
    }))
}

/// With the text of its digest.
fn event(it: &mut Arguments) -> Result<(Event, String), Malformed> {
    let event = Event::new(it.text()?.parse()?, it.text()?.parse()?, it.signed()?);
    let event = Event { fee: it.signed()?, is_refund: it.flag()?, up_to: it.flag()?, ..event };
    let text = it.text()?.to_owned();
    let event = event.digesting(&text).ending_hold_unless(it.flag()?);
    event.check().map(|()| (event, text)).map_err(Malformed)
}
