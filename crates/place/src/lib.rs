//! Where a backup or an archive is kept: a folder, or a prefix in an S3 bucket. Either is a set of named files, which
//! appear whole or not at all. A name may contain slashes.

mod bucket;
mod calls;
mod faults;
mod folder;
mod second_try;
mod transport;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io, thread};

use bytes::Bytes;

use bucket::Bucket;
use calls::{Calls, Progress, SMALL_STEP};
pub use faults::Faults;
use folder::Folder;
use second_try::SecondTries;

const CLAIM: &str = "claim";
/// [`Place::at`] refuses this name.
const IN_MEMORY: &str = "memory://";
/// A read that the disk fails is made again after each of these.
const PAUSES_AFTER_A_BAD_READ: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];

/// Why a place could not be used.
#[derive(Debug, thiserror::Error)]
pub enum PlaceError {
    /// It is neither a folder nor a bucket.
    #[error("cannot keep files at {0}; give a folder, or s3://BUCKET/PREFIX with both slashes")]
    UnknownScheme(String),
    /// A file of a folder could not be used.
    #[error("cannot use {0}: {1}")]
    Folder(PathBuf, io::Error),
    /// The disk keeps failing one file, and reads others. So this is damage like a wrong bit, and no outage.
    #[error("cannot read {name} in {folder}, although other files there can be read: {cause}")]
    Unreadable {
        /// The place.
        folder: PathBuf,
        /// The file's name within it.
        name: String,
        /// What the disk said.
        cause: io::Error,
    },
    /// A call to S3 failed, even after its retries.
    #[error(
        "cannot {action} {place}: {cause}; check the bucket, AWS_ENDPOINT and AWS_REGION, and that the keys may do that"
    )]
    Bucket {
        /// The bucket and prefix.
        place: String,
        /// What was tried, such as "delete from".
        action: &'static str,
        /// What the store said.
        cause: String,
    },
    /// Two writers could both believe that they had made one file.
    #[error(
        "{0} overwrote a file despite If-None-Match; use a store that has conditional writes, as S3 does"
    )]
    NoConditionalWrites(String),
    /// It is for one writer at a time.
    #[error("another process writes to {0}; stop one of the two")]
    Contended(String),
}

impl PlaceError {
    /// The name of the file, if the trouble is damage to that alone.
    pub fn unreadable_file(&self) -> Option<&str> {
        if let Self::Unreadable { name, .. } = self { Some(name) } else { None }
    }

    /// Whether a folder's disk has no room.
    pub fn is_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Folder(_, error) if matches!(error.kind(), StorageFull | QuotaExceeded))
    }
}

type Result<T, E = PlaceError> = std::result::Result<T, E>;

/// What came of [`Place::create`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Creation {
    /// The file has these very bytes, durably. An earlier try, or another writer, may have put them there.
    Made,
    /// A file with other bytes has the name, and was left as it is.
    Taken,
}

/// Tells a file from any that has had its name before, or will.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(String);

/// The last bytes of a file.
#[derive(Debug)]
pub struct Tail {
    /// As many as were asked for, or the whole file.
    pub bytes: Bytes,
    /// Which file they came from.
    pub version: Version,
}

/// A folder or a prefix. Its methods block, and may be called from several threads at once.
#[derive(Clone, Debug)]
pub struct Place {
    name: String,
    kind: Kind,
    calls: Arc<Calls>,
    second_tries: Option<Arc<SecondTries>>,
    faults: Option<Arc<dyn Faults>>,
}

#[derive(Clone, Debug)]
enum Kind {
    /// object_store has folders too, but does not make their files private.
    Folder(Folder),
    Bucket(Arc<Bucket>),
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

/// A file was not read, as it has more bytes than its reader allows.
#[derive(Clone, Copy, Debug)]
pub struct TooLong;

impl Place {
    /// A folder's path, or `s3://BUCKET/PREFIX` with the endpoint and keys in the usual `AWS_` variables.
    pub fn at(name: &str) -> Result<Self> {
        let kind = match name.split_once("://") {
            None if !name.split('/').any(is_scheme) => Kind::Folder(Folder::at(name)),
            Some(("s3", rest)) => {
                Kind::Bucket(Arc::new(Bucket::at(rest).map_err(bucket::failed(name, "use"))?))
            }
            _ => return Err(PlaceError::UnknownScheme(name.into())),
        };
        Ok(Self::of(name, kind))
    }

    /// A bucket in this process's memory, for a test.
    pub fn in_memory() -> Self {
        Self::of(IN_MEMORY, Kind::Bucket(Arc::new(Bucket::in_memory())))
    }

    /// Whether it answers at once, so that threads would only slow its reader down.
    pub fn is_in_memory(&self) -> bool {
        self.name == IN_MEMORY
    }

    fn of(name: &str, kind: Kind) -> Self {
        Self { name: name.into(), kind, calls: Arc::default(), second_tries: None, faults: None }
    }

    /// The same place, for a caller that cannot wait for a call which hangs. A bucket gets a slow call again, beside the first.
    #[must_use]
    pub fn with_second_tries(self) -> Self {
        Self { second_tries: Some(Arc::default()), ..self }
    }

    /// The same place, for a test that has its calls fail.
    #[must_use]
    pub fn with_faults(self, faults: Arc<dyn Faults>) -> Self {
        Self { faults: Some(faults), ..self }
    }

    /// Its name for a process in any working folder.
    pub fn full_name(&self) -> String {
        match &self.kind {
            Kind::Folder(Folder { path, .. }) => {
                std::path::absolute(path).as_ref().unwrap_or(path).display().to_string()
            }
            Kind::Bucket(_) => self.name.clone(),
        }
    }

    /// Whether `name` is another spelling of this place.
    pub fn is_called(&self, name: &str) -> bool {
        let real = |path: &Path| path.canonicalize().ok();
        match &self.kind {
            Kind::Folder(Folder { path, .. }) => {
                real(path).is_some_and(|path| Some(path) == real(name.as_ref()))
            }
            Kind::Bucket(_) => self.name.trim_end_matches('/') == name.trim_end_matches('/'),
        }
    }

    /// Whether it has nothing in it, or does not exist.
    pub fn is_empty(&self) -> Result<bool> {
        self.either("list", 0, Folder::is_empty, Bucket::is_empty)
    }

    /// A writer calls this first. It makes the folder, and clears away what killed writers had begun. Later writes fail if the folder
    /// has been moved or unmounted.
    pub fn begin_writing(&self) -> Result<()> {
        self.either("use", 0, Folder::begin_writing, async |_| Ok(()))
    }

    /// Whether it is a folder, where another disk can be mounted.
    pub fn is_folder(&self) -> bool {
        matches!(self.kind, Kind::Folder(_))
    }

    /// Whether its path leads to another folder than the one that this writer began in, or to none.
    pub fn has_moved(&self) -> Result<bool> {
        self.either("use", 0, Folder::has_moved, async |_| Ok(false))
    }

    /// Lets writes go on where its path leads now. The caller has recognized its files there, as after a disk was mounted again.
    pub fn settle_again(&self) -> Result<()> {
        self.either("use", 0, Folder::settle, async |_| Ok(()))
    }

    /// Fails unless [`create`](Self::create) leaves a taken name alone, which some stores do not. It tries that on a file of its own under `prefix`.
    pub fn expect_conditional_writes(&self, prefix: &str) -> Result<()> {
        let name = probe_under(prefix);
        let creations = [self.create(&name, &"first".into())?, self.create(&name, &"again".into())?];
        self.remove(&name)?;
        match creations {
            [Creation::Made, Creation::Taken] => Ok(()),
            _ => Err(PlaceError::NoConditionalWrites(self.name.clone())),
        }
    }

    /// Takes a place that was found empty for this one writer, for good. It leaves a small file, which only one of any number of writers can create.
    pub fn claim(&self) -> Result<()> {
        self.begin_writing()?;
        self.create_alone(CLAIM, &format!("{:032x}\n", rand::random::<u128>()).into())
    }

    /// Makes a file unless its name is taken, atomically for all hosts and mounts. It is safe to repeat. The file has been
    /// read back when this returns.
    pub fn create(&self, name: &str, bytes: &Bytes) -> Result<Creation> {
        self.either(
            "write to",
            bytes.len() as u64,
            |folder| folder.create(name, bytes),
            async |bucket| bucket.create(name, bytes).await,
        )
    }

    /// The same, for a writer that expects no other.
    pub fn create_alone(&self, name: &str, bytes: &Bytes) -> Result<()> {
        match self.create(name, bytes)? {
            Creation::Made => Ok(()),
            Creation::Taken => Err(PlaceError::Contended(self.name.clone())),
        }
    }

    /// Makes or replaces a file, durably.
    pub fn write(&self, name: &str, bytes: &Bytes) -> Result<()> {
        if let Some(reply) = self.intercepted(name, Some(bytes)) {
            return reply;
        }
        self.either(
            "write to",
            bytes.len() as u64,
            |folder| folder.write(name, bytes),
            async |bucket| bucket.write(name, bytes).await,
        )
    }

    /// `None` if there is no such file.
    pub fn read(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(self.read_tail(name, None)?.map(|tail| tail.bytes))
    }

    /// A whole file, unless it has more than the `most` bytes. `None` if there is no such file.
    ///
    /// It asks for no range, since some servers refuse one that is longer than the file.
    pub fn read_within(&self, name: &str, most: u64) -> Result<Option<Result<Bytes, TooLong>>> {
        let mut found = self.reading(
            name,
            |folder| folder.read_within(name, most),
            async |bucket| bucket.read_within(name, most).await,
        )?;
        self.faults.iter().for_each(|faults| faults.misread(name, &mut found));
        Ok(found)
    }

    /// The last `length` bytes of a file, or else all of it. `None` if there is no such file.
    pub fn read_tail(&self, name: &str, length: Option<u64>) -> Result<Option<Tail>> {
        self.reading(
            name,
            |folder| folder.read_tail(name, length),
            async |bucket| bucket.read_tail(name, length).await,
        )
    }

    /// Parts of a file, which a bucket fetches all at once. `None` if the file is gone or has been replaced.
    pub fn read_ranges(
        &self,
        name: &str,
        version: &Version,
        ranges: &[Range<u64>],
    ) -> Result<Option<Vec<Bytes>>> {
        self.reading(
            name,
            |folder| folder.read_ranges(name, version, ranges),
            async |bucket| bucket.read_ranges(name, version, ranges).await,
        )
    }

    /// The names of all files at any depth under `prefix`, in order.
    pub fn list(&self, prefix: &str) -> Result<Vec<String>> {
        self.list_after(prefix, None)
    }

    /// Those of them that sort after the name `after`. A bucket sends only these.
    pub fn list_after(&self, prefix: &str, after: Option<&str>) -> Result<Vec<String>> {
        let mut names = self.either(
            "list",
            0,
            |folder| folder.list(prefix),
            async |bucket| bucket.list(prefix, after).await,
        )?;
        names.retain(|name| Some(name.as_str()) > after);
        names.sort();
        self.faults.iter().for_each(|faults| faults.omit(&mut names));
        Ok(names)
    }

    /// As [`list`](Self::list), for a caller that acts for good on what is absent. One reply that leaves a file out does not hide it.
    pub fn list_twice(&self, prefix: &str) -> Result<Vec<String>> {
        Ok(BTreeSet::from_iter([self.list(prefix)?, self.list(prefix)?].concat()).into_iter().collect())
    }

    /// Removes a file, if there is one.
    pub fn remove(&self, name: &str) -> Result<()> {
        if let Some(reply) = self.intercepted(name, None) {
            return reply;
        }
        self.either("delete from", 0, |folder| folder.remove(name), async |bucket| bucket.remove(name).await)
    }

    /// Removes what is left of a `prefix` in which nothing more will be written, unless it still has a file. A bucket has nothing left.
    pub fn remove_empty_folder(&self, prefix: &str) -> Result<()> {
        self.either("delete from", 0, |folder| folder.remove_empty_folder(prefix), async |_| Ok(()))
    }

    /// For how long some call that began `since` then has hung, or zero. A call that only has a slow link or many bytes does not hang.
    pub fn longest_hang(&self, since: Instant) -> Duration {
        self.calls.longest_hang(since, Instant::now())
    }

    /// Writes and removes a file under `prefix`, if only that can show whether a large call hangs. It takes about a second at most.
    pub fn probe(&self, prefix: &str) -> Result<()> {
        let Some(length) = self.calls.next_probe(Instant::now()) else { return Ok(()) };
        // Zeros might be compressed on their way.
        let mut bytes = vec![0; length as usize];
        rand::fill(&mut bytes[..]);
        let name = probe_under(prefix);
        self.write(&name, &bytes.into())?;
        self.remove(&name)
    }

    fn intercepted(&self, name: &str, bytes: Option<&Bytes>) -> Option<Result<()>> {
        let reply = self.faults.as_ref()?.intercept(name, bytes)?;
        Some(reply.map_err(|error| PlaceError::Folder(name.into(), error)))
    }

    /// Reads the file `name`. This alone tells damage from an outage.
    fn reading<T: Send>(
        &self,
        name: &str,
        in_folder: impl Fn(&Folder) -> io::Result<T>,
        in_bucket: impl AsyncFn(&Bucket) -> object_store::Result<T> + Send,
    ) -> Result<T> {
        let in_folder = |folder: &Folder| {
            for pause in PAUSES_AFTER_A_BAD_READ {
                match in_folder(folder) {
                    Err(error) if folder::is_of_the_medium(&error) => thread::sleep(pause),
                    read => return read,
                }
            }
            in_folder(folder)
        };
        self.either("read from", 0, in_folder, in_bucket).map_err(|error| match (error, &self.kind) {
            (PlaceError::Folder(path, cause), Kind::Folder(folder)) => {
                match folder::is_of_the_medium(&cause) && folder.reads_other_than(name) {
                    true => PlaceError::Unreadable { folder: path, name: name.into(), cause },
                    false => PlaceError::Folder(path.join(name.trim_start_matches('/')), cause),
                }
            }
            (other, _) => other,
        })
    }

    fn either<T: Send>(
        &self,
        action: &'static str,
        written: u64,
        in_folder: impl FnOnce(&Folder) -> io::Result<T>,
        in_bucket: impl AsyncFn(&Bucket) -> object_store::Result<T> + Send,
    ) -> Result<T> {
        let pass = || match self.faults.as_ref().is_some_and(|faults| faults.fails()) {
            true => Err(bucket::failed(&self.name, action)("a test fails it".into())),
            false => Ok(()),
        };
        pass()?;
        let call = self.calls.begin(if written > 0 { written } else { SMALL_STEP }, Instant::now());
        let done = Progress::during(Some(Progress(Arc::clone(&self.calls), call)), || match &self.kind {
            Kind::Folder(folder) => {
                in_folder(folder).map_err(|error| PlaceError::Folder(folder.path.clone(), error))
            }
            Kind::Bucket(bucket) => {
                let second_tries = self.second_tries.as_deref().map(|it| (it, written));
                let done = bucket.persist(in_bucket, second_tries);
                done.map_err(|error| bucket::failed(&self.name, action)(error.into()))
            }
        });
        self.calls.end(call, if done.is_ok() { written } else { 0 }, Instant::now());
        pass().and(done)
    }
}

fn probe_under(prefix: &str) -> String {
    format!("{prefix}/probe-{:032x}", rand::random::<u128>())
}

/// Whether a `part` of a path is what a path library leaves of a URL's beginning. Such files must not stay on this host unawares.
fn is_scheme(part: &str) -> bool {
    part.split_once(':').is_some_and(|(scheme, rest)| rest.is_empty() || scheme.eq_ignore_ascii_case("s3"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistyped_bucket_is_no_folder() {
        for name in
            ["s3:/bank/monday", "S3:/bank", "s3:bank/monday", "/home/me/s3:/bank", "gs:/bank", "gs://bank"]
        {
            assert!(matches!(Place::at(name), Err(PlaceError::UnknownScheme(_))), "{name}");
        }
        for name in ["s3/bank", "/backups/2027-01-05T09:30:00Z", "09:30"] {
            assert!(matches!(Place::at(name).unwrap().kind, Kind::Folder(_)), "{name}");
        }
    }
}
