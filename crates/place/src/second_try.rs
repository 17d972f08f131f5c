//! Making a slow call to a bucket again, beside the first. Every call is safe to repeat, and the try that ends first counts.
//!
//! On a slow link every large call is slow, and second tries would only take its room. So those get one at a time, and none for a while
//! after a first try has won, which shows that it did not hang.

use std::pin::pin;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::{Either, select};
use tokio::time::{Instant, sleep, sleep_until};

const PATIENCE: Duration = Duration::from_millis(1_500);
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// A write of at most this size always gets its second try.
const SMALL_WRITE: u64 = 128 << 10;
/// After a needless second try, the next waits for this many times as long as that one ran.
const RESTRAINT: u32 = 8;

#[derive(Debug)]
pub struct SecondTries {
    /// When the next large one may begin. `None` while one is under way.
    next: Mutex<Option<Instant>>,
}

impl Default for SecondTries {
    fn default() -> Self {
        Self { next: Mutex::new(Some(Instant::now())) }
    }
}

impl SecondTries {
    /// Makes a `call` that has `written` so many bytes when it ends.
    pub async fn race<T>(&self, written: u64, call: impl AsyncFn() -> T) -> T {
        let (due, is_small) = (Instant::now() + PATIENCE, (1..=SMALL_WRITE).contains(&written));
        let mut first = pin!(call());
        let turn = pin!(async {
            sleep_until(due).await;
            while !is_small && self.next.lock().unwrap().take_if(|it| *it <= Instant::now()).is_none() {
                sleep(BETWEEN_LOOKS).await;
            }
        });
        if let Either::Left((ended, _)) = select(&mut first, turn).await {
            return ended;
        }
        let began = Instant::now();
        let (ended, wasted) = match select(first, pin!(call())).await {
            Either::Left((ended, _)) => (ended, began.elapsed()),
            Either::Right((ended, _)) => (ended, Duration::ZERO),
        };
        if !is_small {
            *self.next.lock().unwrap() = Some(Instant::now() + wasted * RESTRAINT);
        }
        ended
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many tries a call gets whose tries take so many `millis`, and how long it takes.
    async fn race(second_tries: &SecondTries, written: u64, millis: [u64; 2]) -> (usize, u128) {
        let (tries, began) = (Cell::new(0), Instant::now());
        let call = async || sleep(Duration::from_millis(millis[tries.replace(tries.get() + 1)])).await;
        second_tries.race(written, call).await;
        (tries.get(), began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_hangs_is_overtaken_and_a_slow_link_is_spared() {
        let second_tries = &SecondTries::default();
        assert_eq!(race(second_tries, 4 << 20, [1_000, 0]).await, (1, 1_000));
        for written in [0, 100, 4 << 20] {
            assert_eq!(race(second_tries, written, [600_000, 100]).await, (2, 1_600));
        }
        assert_eq!(race(second_tries, 4 << 20, [5_000, 5_000]).await, (2, 5_000));
        assert_eq!(race(second_tries, 4 << 20, [5_000, 5_000]).await, (1, 5_000));
        assert_eq!(race(second_tries, 100, [600_000, 100]).await, (2, 1_600));
    }
}
