//! A prefix in an S3 bucket.
//!
//! S3 has many errors that pass, with a status of 200, 400, 409, 500 or 503, or as a reply that breaks off. So no list of them is kept.
//! Every call here is safe to repeat, and is repeated after any error that is not known to last.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{iter, panic, thread};

use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::{ready, try_join_all};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::memory::InMemory;
use object_store::path::Path as Key;
use object_store::{
    Error, GetOptions, GetRange, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, Result, RetryConfig,
};
use tokio::runtime::{Builder, Handle, Runtime};

use crate::calls::Progress;
use crate::second_try::SecondTries;
use crate::transport::Connector;
use crate::{Creation, PlaceError, Tail, TooLong, Version};

/// The callers' threads do the hashing and the copying. These only drive the sockets.
const THREADS: usize = 2;

/// With the pauses below, a bucket that refuses at once is given up after about ten seconds.
const MOST_TRIES: u32 = 12;
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// No third try begins later than this. It ends a call to a bucket that hangs.
const LONGEST_CALL: Duration = Duration::from_secs(180);

type AnyError = Box<dyn std::error::Error>;

#[derive(Debug)]
pub struct Bucket {
    /// With the settings that it was made from.
    store: Mutex<(Arc<dyn ObjectStore>, AmazonS3Builder)>,
    connector: Connector,
    prefix: Key,
    /// Each bucket has its own, since a process that has forked would have a shared one without its threads. It is only
    /// taken when the bucket is dropped.
    runtime: Option<Runtime>,
}

impl Drop for Bucket {
    /// The usual drop waits for the threads, which a task of another runtime must not do.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Bucket {
    pub fn at(bucket_and_prefix: &str) -> Result<Self, AnyError> {
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        let (no_retries, connector) =
            (RetryConfig { max_retries: 0, ..RetryConfig::default() }, Connector::default());
        // Not every store has the call that deletes many objects, and files are removed one at a time anyway.
        let settings = AmazonS3Builder::from_env().with_disable_bulk_delete(true).with_retry(no_retries);
        let settings = settings.with_http_connector(connector.clone()).with_bucket_name(bucket);
        Ok(Self {
            store: Mutex::new((Arc::new(settings.clone().build()?), settings)),
            connector,
            prefix: Key::parse(prefix)?,
            runtime: Some(Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?),
        })
    }

    pub fn in_memory() -> Self {
        Self {
            store: Mutex::new((Arc::new(InMemory::new()), AmazonS3Builder::new())),
            connector: Connector::default(),
            prefix: Key::default(),
            runtime: Some(Builder::new_current_thread().enable_time().build().expect("it needs no I/O")),
        }
    }

    /// The environment names one region for all places. A bucket that is elsewhere says where, and is asked there from then on.
    fn store(&self) -> Arc<dyn ObjectStore> {
        let (store, settings) = &mut *self.store.lock().unwrap();
        if let Some(region) = self.connector.take_region()
            && settings.get_config_value(&AmazonS3ConfigKey::Region).as_ref() != Some(&region)
        {
            *settings = settings.clone().with_region(region);
            settings.clone().build().into_iter().for_each(|moved| *store = Arc::new(moved));
        }
        store.clone()
    }

    /// Makes `call` until it succeeds, fails for good, or has been tried for long enough. `second_tries` come with the bytes that it writes.
    pub fn persist<T: Send>(
        &self,
        call: impl AsyncFn(&Self) -> Result<T> + Send,
        second_tries: Option<(&SecondTries, u64)>,
    ) -> Result<T> {
        let persist = move || {
            self.persist_here(async || match second_tries {
                Some((second_tries, written)) => second_tries.race(written, async || call(self).await).await,
                None => call(self).await,
            })
        };
        if Handle::try_current().is_err() {
            return persist();
        }
        // A thread that drives another runtime may not enter this one.
        let progress = Progress::of_this_thread();
        thread::scope(|scope| scope.spawn(|| Progress::during(progress, persist)).join())
            .unwrap_or_else(|it| panic::resume_unwind(it))
    }

    fn persist_here<T>(&self, call: impl AsyncFn() -> Result<T>) -> Result<T> {
        let runtime = self.runtime.as_ref().expect("it is there until the drop");
        let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
        for tries in 1..MOST_TRIES {
            match runtime.block_on(call()) {
                Err(error) if may_pass(&error) && (tries == 1 || began.elapsed() < LONGEST_CALL) => {}
                ended => return ended,
            }
            thread::sleep(pause.mul_f64(rand::random_range(0.5..1.5)));
            pause = LONGEST_PAUSE.min(pause * 2);
        }
        runtime.block_on(call())
    }

    fn key(&self, name: &str) -> Key {
        name.split('/').fold(self.prefix.clone(), Key::join)
    }

    pub async fn is_empty(&self) -> Result<bool> {
        Ok(!self.store().list(Some(&self.prefix)).try_any(|object| ready(is_file(&object))).await?)
    }

    pub async fn write(&self, name: &str, bytes: &Bytes) -> Result<()> {
        self.store().put(&self.key(name), bytes.clone().into()).await.map(drop)
    }

    /// No reply to the write is believed. What is read back decides.
    pub async fn create(&self, name: &str, bytes: &Bytes) -> Result<Creation> {
        let key = self.key(name);
        let refusal = match self.store().put_opts(&key, bytes.clone().into(), PutMode::Create.into()).await {
            Ok(_) => None,
            Err(error @ (Error::Precondition { .. } | Error::AlreadyExists { .. })) => Some(error),
            Err(error) => return Err(error),
        };
        let not_stored = || Error::Generic { store: "S3", source: "it did not keep what was written".into() };
        match self.read_within(name, bytes.len() as u64).await? {
            Some(Ok(found)) if found == *bytes => Ok(Creation::Made),
            Some(_) => Ok(Creation::Taken),
            // Status 409 means that the call met another, and did nothing.
            None => Err(refusal.unwrap_or_else(not_stored)),
        }
    }

    pub async fn read_within(&self, name: &str, most: u64) -> Result<Option<Result<Bytes, TooLong>>> {
        let found = self.store().get_opts(&self.key(name), GetOptions::new()).await;
        let Some(found) = if_found(found)? else { return Ok(None) };
        Ok(Some(if found.meta.size > most { Err(TooLong) } else { Ok(found.bytes().await?) }))
    }

    pub async fn read_tail(&self, name: &str, length: Option<u64>) -> Result<Option<Tail>> {
        let options = GetOptions::new().with_range(length.map(GetRange::Suffix));
        let key = &self.key(name);
        let found = self.store().get_opts(key, options).await;
        // An empty object satisfies no range. The library has no error of its own for that.
        if found.as_ref().is_err_and(|error| error.to_string().to_lowercase().contains("range"))
            && let Ok(ObjectMeta { size: 0, e_tag, .. }) = self.store().head(key).await
        {
            return Ok(Some(Tail { bytes: Bytes::new(), version: Version(e_tag.unwrap_or_default()) }));
        }
        let Some(found) = if_found(found)? else { return Ok(None) };
        let version = Version(found.meta.e_tag.clone().unwrap_or_default());
        Ok(Some(Tail { bytes: found.bytes().await?, version }))
    }

    pub async fn read_ranges(
        &self,
        name: &str,
        version: &Version,
        ranges: &[Range<u64>],
    ) -> Result<Option<Vec<Bytes>>> {
        let key = &self.key(name);
        let read = async |range: &Range<u64>| {
            let options = GetOptions::new().with_range(Some(range.clone())).with_if_match(Some(&version.0));
            self.store().get_opts(key, options).await?.bytes().await
        };
        match try_join_all(ranges.iter().map(read)).await {
            Err(Error::Precondition { .. }) => Ok(None),
            read => if_found(read),
        }
    }

    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<String>> {
        let prefix = self.key(prefix);
        let objects = match after {
            Some(after) => self.store().list_with_offset(Some(&prefix), &self.key(after)),
            None => self.store().list(Some(&prefix)),
        };
        let objects: Vec<_> = objects.try_collect().await?;
        let keys = objects
            .iter()
            .filter(|it| is_file(it))
            .filter_map(|object| object.location.prefix_match(&self.prefix));
        Ok(keys.map(|parts| Key::from_iter(parts).to_string()).collect())
    }

    pub async fn remove(&self, name: &str) -> Result<()> {
        if_found(self.store().delete(&self.key(name)).await).map(drop)
    }
}

/// Other tools mark a folder with an empty object, whose final slash the library drops. No file of ours is empty.
fn is_file(object: &ObjectMeta) -> bool {
    object.size > 0
}

fn may_pass(error: &Error) -> bool {
    matches!(error, Error::Generic { .. } | Error::AlreadyExists { .. } | Error::Precondition { .. })
}

/// `None` if the object is missing.
fn if_found<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        // S3 tells of a missing bucket with the same status as of a missing object.
        Err(error) if error.to_string().contains("NoSuchBucket") => Err(error),
        Err(Error::NotFound { .. }) => Ok(None),
        other => other.map(Some),
    }
}

/// The innermost cause is the one that an operator can act on. It may be lines of the server's XML.
pub fn failed(name: &str, action: &'static str) -> impl FnOnce(AnyError) -> PlaceError {
    move |error| {
        let cause = iter::successors(Some(&*error), |error| error.source()).last().unwrap_or(&*error);
        let cause = cause.to_string().split_whitespace().collect::<Vec<_>>().join(" ");
        PlaceError::Bucket { place: name.into(), action, cause }
    }
}
