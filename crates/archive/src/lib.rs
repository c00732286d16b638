//! A folder, an S3 bucket or any other [`ObjectStore`] as the archive of a node's old blocks.
//!
//! This is a crate of its own so that a ledger which keeps everything on its local disk does not
//! build an HTTP client. Give the result of [`open`] to `kestrel_node::History`.
//!
//! ```
//! # let folder = tempfile::tempdir()?;
//! # let location = folder.path().to_str().unwrap();
//! let archive = kestrel_archive::open(location)?; // or "s3://bucket/prefix"
//! archive.put("a/name", "some bytes".into())?;
//! assert_eq!(archive.get("a/name", 1000)?, Some("some bytes".into()));
//! # Ok::<(), std::io::Error>(())
//! ```

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use kestrel_store::Archive;
pub use object_store;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::{Builder, Runtime};

/// A call to a remote store that takes longer than this fails.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The node tries a failed move again by itself, and a client that reads should hear of an outage
/// soon. So a request to S3 is repeated only a few times.
const S3_RETRIES: usize = 2;

/// Opens the archive at `location`, which is `s3://BUCKET/PREFIX` or the path of a folder.
///
/// S3's credentials, region and endpoint come from the usual `AWS_` environment variables, or from
/// the machine's role. Nothing is contacted yet, so a node can start while its archive is down.
pub fn open(location: &str) -> io::Result<Arc<dyn Archive>> {
    match location.split_once("://") {
        None => folder(location),
        Some(("s3", path)) => {
            let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
            s3(AmazonS3Builder::from_env().with_bucket_name(bucket), prefix)
        }
        Some(_) => Err(io::Error::other("an archive is a folder, or s3://BUCKET/PREFIX")),
    }
}

/// An archive in a folder. The folder is never created: while it is absent, as it is when its file
/// system is not mounted, the archive counts as down.
pub fn folder(path: impl AsRef<std::path::Path>) -> io::Result<Arc<dyn Archive>> {
    Ok(Arc::new(Folder { path: std::path::absolute(path)? }))
}

/// An archive under `prefix` in an S3 bucket.
pub fn s3(bucket: AmazonS3Builder, prefix: &str) -> io::Result<Arc<dyn Archive>> {
    // This fails only if the process has already chosen its cryptography, which is as good.
    #[allow(deprecated, reason = "the gRPC API uses ring too, and rustls needs a single default")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig { max_retries: S3_RETRIES, ..RetryConfig::default() };
    let bucket = bucket.with_retry(retry).build().map_err(io::Error::other)?;
    from_store(Arc::new(PrefixStore::new(bucket, prefix)))
}

/// An archive in any object store whose writes are durable once they have succeeded.
pub fn from_store(store: Arc<dyn ObjectStore>) -> io::Result<Arc<dyn Archive>> {
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("kestrel-objects").enable_all().build()?;
    Ok(Arc::new(Remote { store, runtime: Some(runtime) }))
}

#[derive(Debug)]
struct Remote {
    store: Arc<dyn ObjectStore>,
    /// Runs the asynchronous calls for the node's plain threads. It is `None` only during the drop.
    runtime: Option<Runtime>,
}

impl Remote {
    fn wait<T>(&self, call: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let runtime = self.runtime.as_ref().expect("the archive has not been dropped");
        runtime.block_on(async { tokio::time::timeout(CALL_TIMEOUT, call).await })?
    }
}

impl Archive for Remote {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        self.wait(put(&*self.store, name, object))
    }

    fn get(&self, name: &str, max_bytes: u64) -> io::Result<Option<Bytes>> {
        self.wait(get(&*self.store, name, max_bytes))
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        // Dropping a runtime waits for its threads, which panics inside the embedder's own runtime.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Outside a runtime, `object_store` does a folder's I/O on the calling thread. A runtime would use
/// a pool of threads, for each of which the allocator would come to keep a few blocks' memory.
#[derive(Debug)]
struct Folder {
    path: PathBuf,
}

impl Folder {
    /// Fails if the folder is absent.
    fn store(&self) -> io::Result<LocalFileSystem> {
        Ok(LocalFileSystem::new_with_prefix(&self.path).map_err(io::Error::other)?.with_fsync(true))
    }
}

impl Archive for Folder {
    fn put(&self, name: &str, object: Bytes) -> io::Result<()> {
        pollster::block_on(put(&self.store()?, name, object))
    }

    fn get(&self, name: &str, max_bytes: u64) -> io::Result<Option<Bytes>> {
        let object = pollster::block_on(get(&self.store()?, name, max_bytes))?;
        if object.is_some() {
            // The node that wrote the object may have been killed before it synced the name.
            let file = self.path.join(name);
            let mut dirs = file.ancestors().skip(1).take_while(|dir| dir.starts_with(&self.path));
            dirs.try_for_each(|dir| File::open(dir)?.sync_all())?;
        }
        Ok(object)
    }
}

async fn put(store: &dyn ObjectStore, name: &str, object: Bytes) -> io::Result<()> {
    store.put(&Path::from(name), object.into()).await.map(drop).map_err(io::Error::other)
}

async fn get(store: &dyn ObjectStore, name: &str, max_bytes: u64) -> io::Result<Option<Bytes>> {
    let object = match store.get(&Path::from(name)).await {
        Ok(found) if found.meta.size <= max_bytes => found.bytes().await.map(Some),
        Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error),
    };
    object.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_replaces_objects_and_has_none_that_is_absent_or_too_long() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let archive = folder(dir.path())?;
        assert_eq!(archive.get("a/b", 10)?, None);
        archive.put("a/b", "first".into())?;
        archive.put("a/b", "second".into())?;
        assert_eq!(archive.get("a/b", 6)?, Some("second".into()));
        assert_eq!(archive.get("a/b", 5)?, None);
        Ok(())
    }

    #[test]
    fn a_folder_that_is_absent_is_down_and_is_never_created() -> io::Result<()> {
        let dir = tempfile::tempdir()?;
        let path = dir.path().join("unmounted");
        let archive = folder(&path)?;
        assert!(archive.put("a/b", "bytes".into()).is_err() && archive.get("a/b", 10).is_err());
        assert!(!path.exists());
        std::fs::create_dir(&path)?;
        archive.put("a/b", "bytes".into())
    }

    #[test]
    fn an_unknown_scheme_is_not_taken_for_a_folder() {
        assert!(open("gs://bucket/prefix").is_err());
    }
}
