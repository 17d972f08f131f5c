//! The methods of `clockwork.Native`, the part of the Java client that is not Java.
//!
//! Batching, deadlines, failover and retries are the Rust client's. Names, checks of arguments, futures and exceptions are in
//! `java/clockwork`. This joins the two, under one rule: **the gateway's thread never enters the JVM.** If it waited for a garbage
//! collection or for a caller's code, it would miss its nodes' pings.
//!
//! Arguments and replies cross as bytes, since each call back into the JVM costs about as much as a whole request.

// The JVM finds these functions by their names. Nothing else here is unsafe.
#![allow(unsafe_code)]

mod arguments;
mod call;
mod cards;
mod connect;
mod handles;
mod reply;
mod task;

use client::{CardKey, Client};
use crossbeam_channel::{Receiver, Sender};
use jni::errors::ThrowRuntimeExAndDefault;
use jni::objects::{JByteArray, JClass};
use jni::strings::JNIString;
use jni::{Env, EnvUnowned, jni_str};
use types::Malformed;

use crate::arguments::Arguments;
use crate::handles::Handles;
use crate::reply::{Ending, Ticket};

/// Bounds the array that one `take` makes.
const MOST_REPLIES_AT_ONCE: usize = 1_024;

/// Each open gateway. Java lets no more than `max_outstanding` replies wait in its channel.
static GATEWAYS: Handles<(Client, Sender<(Ticket, Ending)>)> = Handles::new();
/// Under the gateways' numbers. One outlives its gateway, until the last reply has been taken.
static REPLIES: Handles<Receiver<(Ticket, Ending)>> = Handles::new();
static CARD_KEYS: Handles<CardKey> = Handles::new();

/// What a method throws.
#[derive(Debug, thiserror::Error)]
enum Thrown {
    #[error("{0}")]
    IllegalArgument(&'static str),
    #[error("the client is closed")]
    Closed,
    #[error("{0}")]
    Io(String),
    #[error(transparent)]
    Jvm(#[from] jni::errors::Error),
}

impl From<Malformed> for Thrown {
    fn from(Malformed(advice): Malformed) -> Self {
        Self::IllegalArgument(advice)
    }
}

fn method<'local, T: Default + 'local>(
    mut env: EnvUnowned<'local>,
    body: impl FnOnce(&mut Env<'local>) -> Result<T, Thrown>,
) -> T {
    let throwing = |env: &mut Env<'local>| {
        body(env).or_else(|thrown| {
            let class = match thrown {
                Thrown::IllegalArgument(_) => jni_str!("java/lang/IllegalArgumentException"),
                Thrown::Closed => jni_str!("java/lang/IllegalStateException"),
                Thrown::Io(_) => jni_str!("java/io/IOException"),
                Thrown::Jvm(error) => return Err(error),
            };
            env.throw_new(class, JNIString::new(thrown.to_string())).map(|()| T::default())
        })
    };
    env.with_env(throwing).resolve::<ThrowRuntimeExAndDefault>()
}

#[unsafe(no_mangle)]
extern "system" fn Java_clockwork_Native_connect(env: EnvUnowned, _: JClass, arguments: JByteArray) -> i64 {
    method(env, |env| {
        let client = connect::connect(&mut Arguments::new(&env.convert_byte_array(&arguments)?))?;
        let (sender, receiver) = crossbeam_channel::unbounded();
        let gateway = handles::new_number();
        GATEWAYS.insert(gateway, (client, sender));
        REPLIES.insert(gateway, receiver);
        Ok(gateway)
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_clockwork_Native_send(
    env: EnvUnowned,
    _: JClass,
    gateway: i64,
    ticket: Ticket,
    call: JByteArray,
) {
    method(env, |env| {
        let call = env.convert_byte_array(&call)?;
        let (client, replies) = GATEWAYS.get(gateway).ok_or(Thrown::Closed)?;
        call::start(&client, &mut Arguments::new(&call), move |ending| _ = replies.send((ticket, ending)))
    });
}

#[unsafe(no_mangle)]
extern "system" fn Java_clockwork_Native_take<'local>(
    env: EnvUnowned<'local>,
    _: JClass,
    gateway: i64,
) -> JByteArray<'local> {
    method(env, |env| {
        let replies = REPLIES.get(gateway).ok_or(Thrown::Closed)?;
        let mut bytes = Vec::new();
        match replies.recv() {
            Ok(first) => {
                for (ticket, ending) in
                    [first].into_iter().chain(replies.try_iter()).take(MOST_REPLIES_AT_ONCE)
                {
                    ending.encode(ticket, &mut bytes);
                }
            }
            Err(_) => REPLIES.remove(gateway),
        }
        Ok(env.byte_array_from_slice(&bytes)?)
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_clockwork_Native_close(_: EnvUnowned, _: JClass, gateway: i64) {
    GATEWAYS.remove(gateway);
}

#[unsafe(no_mangle)]
extern "system" fn Java_clockwork_Native_loadCardKey(
    env: EnvUnowned,
    _: JClass,
    arguments: JByteArray,
) -> i64 {
    method(env, |env| {
        let arguments = env.convert_byte_array(&arguments)?;
        let path = Arguments::new(&arguments).text()?;
        let unusable = |error| Thrown::Io(format!("cannot use the card key in {path}: {error}"));
        let number = handles::new_number();
        CARD_KEYS.insert(number, CardKey::load(path.as_ref()).map_err(unusable)?);
        Ok(number)
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_clockwork_Native_dropCardKey(_: EnvUnowned, _: JClass, key: i64) {
    CARD_KEYS.remove(key);
}

#[unsafe(no_mangle)]
extern "system" fn Java_clockwork_Native_random(_: EnvUnowned, _: JClass) -> i64 {
    rand::random()
}
