//! Where a backup is kept: a folder, or a prefix in an S3 bucket. Either is a flat set of named files.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, iter};

use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;

use crate::backup::BackupError;

/// Where one backup is kept. Its methods block, and may be called from several threads at once.
#[derive(Clone, Debug)]
pub struct Place {
    name: String,
    kind: Kind,
}

#[derive(Clone, Debug)]
enum Kind {
    /// object_store has folders too, but does not make their files private.
    Folder(PathBuf),
    Bucket(Arc<Bucket>),
}

#[derive(Debug)]
struct Bucket {
    store: AmazonS3,
    prefix: Key,
    runtime: Runtime,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

impl Place {
    /// A folder's path, or `s3://BUCKET/PREFIX` with the endpoint and keys in the usual `AWS_` variables.
    pub fn at(name: &str) -> Result<Self, BackupError> {
        let kind = match name.split_once("://") {
            None => Kind::Folder(name.into()),
            Some(("s3", rest)) => Kind::Bucket(Arc::new(Bucket::at(rest).map_err(failed_bucket(name))?)),
            Some(_) => return Err(BackupError::UnknownScheme(name.into())),
        };
        Ok(Self { name: name.into(), kind })
    }

    /// Makes it if need be, and fails unless it is empty.
    pub(crate) fn claim(&self) -> Result<(), BackupError> {
        let is_empty = self.either(
            |folder| {
                DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
                Ok(fs::read_dir(folder)?.next().is_none())
            },
            async |bucket| {
                let found = bucket.store.list_with_delimiter(Some(&bucket.prefix)).await?;
                Ok(found.objects.is_empty() && found.common_prefixes.is_empty())
            },
        )?;
        if is_empty { Ok(()) } else { Err(BackupError::NotEmpty(self.name.clone())) }
    }

    /// The contents are durable on return, and the name after [`Self::sync_names`].
    pub(crate) fn write(&self, name: &str, bytes: &Bytes) -> Result<(), BackupError> {
        self.either(
            |folder| {
                let mut file =
                    File::options().write(true).create_new(true).mode(0o600).open(folder.join(name))?;
                file.write_all(bytes)?;
                file.sync_all()
            },
            async |bucket| bucket.store.put(&bucket.key(name), bytes.clone().into()).await.map(drop),
        )
    }

    pub(crate) fn sync_names(&self) -> Result<(), BackupError> {
        let sync = |folder: &Path| File::open(folder)?.sync_all();
        self.either(|folder| sync(folder).and_then(|()| sync(&folder.join(".."))), async |_| Ok(()))
    }

    /// `None` if there is no such file.
    pub(crate) fn read(&self, name: &str) -> Result<Option<Bytes>, BackupError> {
        self.either(
            |folder| match fs::read(folder.join(name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                read => Ok(Some(read?.into())),
            },
            async |bucket| match bucket.store.get(&bucket.key(name)).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found?.bytes().await.map(Some),
            },
        )
    }

    pub(crate) fn remove(&self, name: &str) -> Result<(), BackupError> {
        self.either(
            |folder| fs::remove_file(folder.join(name)),
            async |bucket| bucket.store.delete(&bucket.key(name)).await,
        )
    }

    fn either<T>(
        &self,
        in_folder: impl FnOnce(&Path) -> io::Result<T>,
        in_bucket: impl AsyncFnOnce(&Bucket) -> object_store::Result<T>,
    ) -> Result<T, BackupError> {
        match &self.kind {
            Kind::Folder(folder) => {
                in_folder(folder).map_err(|error| BackupError::Folder(folder.clone(), error))
            }
            Kind::Bucket(bucket) => bucket
                .runtime
                .block_on(in_bucket(bucket))
                .map_err(|error| failed_bucket(&self.name)(error.into())),
        }
    }
}

type AnyError = Box<dyn std::error::Error>;

impl Bucket {
    /// The callers' threads do the hashing and the copying. These only drive the sockets.
    const THREADS: usize = 2;

    fn at(bucket_and_prefix: &str) -> Result<Self, AnyError> {
        let (bucket, prefix) = bucket_and_prefix.split_once('/').unwrap_or((bucket_and_prefix, ""));
        Ok(Self {
            store: AmazonS3Builder::from_env().with_bucket_name(bucket).build()?,
            prefix: Key::parse(prefix)?,
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(Self::THREADS)
                .enable_all()
                .build()?,
        })
    }

    fn key(&self, name: &str) -> Key {
        self.prefix.clone().join(name)
    }
}

/// The innermost cause is the one that an operator can act on. It may be lines of the server's XML.
fn failed_bucket(name: &str) -> impl FnOnce(AnyError) -> BackupError {
    move |error| {
        let cause = iter::successors(Some(&*error), |error| error.source()).last().unwrap_or(&*error);
        BackupError::Bucket(name.into(), cause.to_string().split_whitespace().collect::<Vec<_>>().join(" "))
    }
}
