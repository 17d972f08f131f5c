//! Reading what `Arguments.java` has written.

use std::time::Duration;

use client::{AccountId, RequestId};
use types::{Malformed, Reader};

type Taken<T> = Result<T, Malformed>;

pub struct Arguments<'a>(Reader<'a>);

impl<'a> Arguments<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(Reader::new(bytes))
    }

    pub fn signed(&mut self) -> Taken<i64> {
        self.0.i64()
    }

    pub fn number<T: TryFrom<i64>>(&mut self) -> Taken<T> {
        self.signed()?.try_into().or(Err(Malformed("a number is out of range")))
    }

    pub fn flag(&mut self) -> Taken<bool> {
        Ok(self.0.u8()? != 0)
    }

    pub fn account(&mut self) -> Taken<AccountId> {
        self.0.u64().map(AccountId)
    }

    pub fn id(&mut self) -> Taken<RequestId> {
        self.0.u128().map(RequestId)
    }

    pub fn duration(&mut self) -> Taken<Duration> {
        self.number().map(Duration::from_nanos)
    }

    pub fn bytes(&mut self) -> Taken<&'a [u8]> {
        self.0.sized()
    }

    pub fn text(&mut self) -> Taken<&'a str> {
        str::from_utf8(self.bytes()?).or(Err(Malformed("a text is not UTF-8")))
    }

    pub fn optional<T>(&mut self, take: impl FnOnce(&mut Self) -> Taken<T>) -> Taken<Option<T>> {
        self.flag()?.then(|| take(self)).transpose()
    }
}
