//! A prefix in an S3 bucket.

use std::iter;
use std::ops::Range;

use bytes::Bytes;
use futures_util::TryStreamExt;
use futures_util::future::try_join_all;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path as Key;
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, Result, UpdateVersion,
};
use tokio::runtime::{Builder, Runtime};

use crate::{PlaceError, Tail, TooLong, Version};

/// The callers' threads do the hashing and the copying. These only drive the sockets.
const THREADS: usize = 2;

/// Status 409 means that the call met another, and did nothing. The client does not try that one again.
const TRIES_AFTER_CONFLICT: u32 = 4;

type AnyError = Box<dyn std::error::Error>;

#[derive(Debug)]
pub struct Bucket {
    store: AmazonS3,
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
        Ok(Self {
            store: AmazonS3Builder::from_env().with_bucket_name(bucket).build()?,
            prefix: Key::parse(prefix)?,
            runtime: Some(Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()?),
        })
    }

    pub fn block_on<T>(&self, call: impl Future<Output = T>) -> T {
        self.runtime.as_ref().expect("it is there until the drop").block_on(call)
    }

    fn key(&self, name: &str) -> Key {
        name.split('/').fold(self.prefix.clone(), Key::join)
    }

    pub async fn is_empty(&self) -> Result<bool> {
        let found = self.store.list_with_delimiter(Some(&self.prefix)).await?;
        Ok(found.objects.is_empty() && found.common_prefixes.is_empty())
    }

    pub async fn write(&self, name: &str, bytes: &Bytes) -> Result<()> {
        self.store.put(&self.key(name), bytes.clone().into()).await.map(drop)
    }

    /// `None` if the object was not as expected.
    pub async fn swap(
        &self,
        name: &str,
        expected: Option<&Version>,
        bytes: &Bytes,
    ) -> Result<Option<Version>> {
        let update = |Version(tag): &Version| UpdateVersion { e_tag: Some(tag.clone()), version: None };
        let (key, mode) = (self.key(name), expected.map(update).map_or(PutMode::Create, PutMode::Update));
        let mut tries = 1;
        loop {
            let refusal = match self.store.put_opts(&key, bytes.clone().into(), mode.clone().into()).await {
                Ok(put) => return Ok(Some(Version(put.e_tag.unwrap_or_default()))),
                Err(
                    error @ (Error::NotFound { .. }
                    | Error::Precondition { .. }
                    | Error::AlreadyExists { .. }),
                ) => error,
                Err(error) => return Err(error),
            };
            match self.read_tail(name, None).await? {
                // The write was made and its reply was lost, so the client's own retry was refused.
                Some(found) if found.bytes == *bytes => return Ok(Some(found.version)),
                found if found.as_ref().map(|it| &it.version) != expected => return Ok(None),
                _ if tries == TRIES_AFTER_CONFLICT => return Err(refusal),
                _ => tries += 1,
            }
        }
    }

    pub async fn read_within(&self, name: &str, most: u64) -> Result<Option<Result<Bytes, TooLong>>> {
        let found = self.store.get_opts(&self.key(name), GetOptions::new()).await;
        let Some(found) = if_found(found)? else { return Ok(None) };
        Ok(Some(if found.meta.size > most { Err(TooLong) } else { Ok(found.bytes().await?) }))
    }

    pub async fn read_tail(&self, name: &str, length: Option<u64>) -> Result<Option<Tail>> {
        let options = GetOptions::new().with_range(length.map(GetRange::Suffix));
        let Some(found) = if_found(self.store.get_opts(&self.key(name), options).await)? else {
            return Ok(None);
        };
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
            self.store.get_opts(key, options).await?.bytes().await
        };
        match try_join_all(ranges.iter().map(read)).await {
            Err(Error::Precondition { .. }) => Ok(None),
            read => if_found(read),
        }
    }

    pub async fn list(&self, prefix: &str) -> Result<Vec<String>> {
        let objects: Vec<_> = self.store.list(Some(&self.key(prefix))).try_collect().await?;
        let keys = objects.iter().filter_map(|object| object.location.prefix_match(&self.prefix));
        Ok(keys.map(|parts| Key::from_iter(parts).to_string()).collect())
    }

    pub async fn rename(&self, from: &str, to: &str) -> Result<()> {
        let (from, to) = (self.key(from), self.key(to));
        despite_conflicts(|| self.store.rename(&from, &to)).await
    }

    pub async fn remove(&self, name: &str) -> Result<()> {
        let key = self.key(name);
        despite_conflicts(|| self.store.delete(&key)).await
    }
}

/// Makes a call that has nothing to do if its object is missing.
async fn despite_conflicts<F: Future<Output = Result<()>>>(call: impl Fn() -> F) -> Result<()> {
    for _ in 1..TRIES_AFTER_CONFLICT {
        match call().await {
            Err(Error::AlreadyExists { .. }) => {}
            ended => return if_found(ended).map(drop),
        }
    }
    if_found(call().await).map(drop)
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
pub fn failed(name: &str) -> impl FnOnce(AnyError) -> PlaceError {
    move |error| {
        let cause = iter::successors(Some(&*error), |error| error.source()).last().unwrap_or(&*error);
        PlaceError::Bucket(name.into(), cause.to_string().split_whitespace().collect::<Vec<_>>().join(" "))
    }
}
