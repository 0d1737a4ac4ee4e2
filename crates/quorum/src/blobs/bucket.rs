//! An S3 bucket in place of the stores. The bucket replicates its own data, so there is nothing to repair.
//!
//! Only plain reads and writes are used. A blob's name determines its bytes, so nothing depends on conditional writes,
//! which some servers silently ignore.

use std::iter;
use std::pin::pin;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::{BlobName, BlobStore};
use deltaflow_model::{Code, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig};

use crate::hedge::hedged;
use crate::unavailable;

/// How long a failed request is retried. It is short because callers also retry, and a gateway's client is waiting.
const RETRY_FOR: Duration = Duration::from_secs(5);
/// A request without an answer is sent again after this long, as Amazon advises. The first goes on meanwhile.
const RESEND_AFTER: Duration = Duration::from_secs(2);
/// A write also gets the time that its bytes take on a slow link.
const SLOW_BYTES_PER_S: f64 = 2e6;
const MAX_ATTEMPTS_AT_ONCE: usize = 3;

/// A blob store in one cluster's folder of an S3 bucket.
pub struct Bucket(PrefixStore<AmazonS3>);

impl Bucket {
    /// Opens `s3://BUCKET/PREFIX`. The usual `AWS_*` variables give the region, the credentials and any other endpoint.
    ///
    /// Each cluster has its own folder under the prefix, since it deletes whatever in that folder its log does not
    /// name.
    pub async fn open(url: &str, cluster_name: &str) -> Result<Self> {
        let invalid = |why: &str| Error::new(Code::InvalidArgument, format!("cannot use the bucket {url}: {why}"));
        let path = url.strip_prefix("s3://").ok_or_else(|| invalid("it is not of the form s3://BUCKET/PREFIX"))?;
        let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
        let retry = RetryConfig { retry_timeout: RETRY_FOR, ..RetryConfig::default() };
        let bucket = AmazonS3Builder::from_env().with_bucket_name(name).with_retry(retry).build();
        let bucket = bucket.map_err(|error| invalid(&error.to_string()))?;
        let bucket = PrefixStore::new(bucket, format!("{prefix}/{cluster_name}"));
        // Later failures are retried silently, so a wrong name or key must be reported now.
        bucket.list_with_delimiter(None).await.map_err(|error| invalid(&error.to_string()))?;
        Ok(Self(bucket))
    }

    /// Reads a blob once, and does not verify it.
    async fn read(&self, name: &BlobName) -> Result<Option<Bytes>> {
        let key = key(name);
        match first_answer(RESEND_AFTER, || self.0.get(&key)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => found.map_err(failed)?.bytes().await.map(Some).map_err(failed),
        }
    }

    /// The size with which the bucket lists a blob, if it does. A log that names a blob always has some files, so a folder
    /// that lists none is taken to be out of reach.
    async fn listed_bytes(&self, name: &BlobName) -> Result<Option<u64>> {
        let folder = name.as_str().rsplit_once('/').map(|(folder, _)| Path::from(folder));
        let objects: Vec<_> = self.0.list(folder.as_ref()).try_collect().await.map_err(failed)?;
        if objects.is_empty() && self.0.list(None).try_next().await.map_err(failed)?.is_none() {
            return Err(unavailable("the bucket lists none of the cluster's files"));
        }
        Ok(objects.iter().find(|object| object.location.as_ref() == name.as_str()).map(|object| object.size))
    }
}

#[async_trait]
impl BlobStore for Bucket {
    async fn put(&self, name: &BlobName, bytes: Bytes) -> Result<()> {
        let key = key(name);
        let hedge_after = RESEND_AFTER + Duration::from_secs_f64(bytes.len() as f64 / SLOW_BYTES_PER_S);
        first_answer(hedge_after, || self.0.put(&key, bytes.clone().into())).await.map(drop).map_err(failed)
    }

    async fn get(&self, name: &BlobName) -> Result<Option<Bytes>> {
        let first = self.read(name).await?;
        if first.as_ref().is_some_and(|bytes| name.verify(bytes).is_ok()) {
            return Ok(first);
        }
        // A proxy that has lost its route says that every file is missing, or sends a page of its own. So a loss is believed
        // only if a listing and a second read bear it out.
        let listed_bytes = self.listed_bytes(name).await?;
        match self.read(name).await? {
            Some(bytes) if listed_bytes == Some(bytes.len() as u64) => name.verify(&bytes).map(|()| Some(bytes)),
            None if listed_bytes.is_none() => Ok(None),
            _ => Err(unavailable(format!("the bucket does not return {name} as it lists it"))),
        }
    }

    async fn list(&self, folder: &str) -> Result<Vec<BlobName>> {
        let objects: Vec<_> = self.0.list(Some(&folder.into())).try_collect().await.map_err(failed)?;
        Ok(objects.iter().filter_map(|object| object.location.as_ref().parse().ok()).collect())
    }

    async fn delete(&self, names: &[BlobName]) -> Result<()> {
        let keys: Vec<_> = names.iter().map(key).map(Ok).collect();
        self.0.delete_stream(stream::iter(keys).boxed()).map_ok(drop).try_collect().await.map_err(failed)
    }

    fn may_be_shared(&self) -> bool {
        true
    }
}

/// Makes a `request`, and again whenever none has been answered for as long as `hedge_after`.
async fn first_answer<F: Future>(hedge_after: Duration, request: impl FnMut() -> F) -> F::Output {
    let answers = hedged(iter::repeat_with(request).take(MAX_ATTEMPTS_AT_ONCE), hedge_after);
    pin!(answers).next().await.expect("a request was made")
}

fn key(name: &BlobName) -> Path {
    name.as_str().into()
}

fn failed(error: object_store::Error) -> Error {
    unavailable(format!("the bucket: {error}"))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    async fn bucket_and_its_server() -> (Bucket, TcpListener) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let bucket = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("test")
            .with_secret_access_key("test")
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_bucket_name("log");
        (Bucket(PrefixStore::new(bucket.build().unwrap(), "cluster")), listener)
    }

    /// Reads a blob from a server that gives this status and body for it, and lists these keys unless it has no bucket.
    async fn read_from(
        name: &BlobName,
        object: (u16, &'static str),
        keys: Option<&[&str]>,
    ) -> Result<Option<Bytes>, Code> {
        let entry = |key| {
            format!(
                "<Contents><Key>cluster/{key}</Key><Size>4</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            )
        };
        let listing = match keys {
            Some(keys) => {
                (200, format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(keys.iter().map(entry))))
            }
            None => (404, "<Error><Code>NoSuchBucket</Code></Error>".into()),
        };
        let (bucket, listener) = bucket_and_its_server().await;
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let mut socket = BufReader::new(socket);
                let mut request = String::new();
                while socket.read_line(&mut request).await.is_ok_and(|length| length > 2) {}
                let (status, body) = if request.contains("list-type") { (listing.0, &*listing.1) } else { object };
                let response =
                    format!("HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len());
                socket.write_all(response.as_bytes()).await.ok();
            }
        });
        bucket.get(name).await.map_err(|error| error.code)
    }

    #[tokio::test]
    async fn a_blob_is_missing_or_damaged_only_if_the_listing_bears_that_out() {
        let name = BlobName::new("segments/1", "test", b"rows");
        let listed = [name.as_str()];
        assert_eq!(read_from(&name, (404, ""), Some(&["segments/other"])).await, Ok(None));
        assert_eq!(read_from(&name, (200, "rose"), Some(&listed)).await, Err(Code::Damaged));
        for object in [(404, ""), (200, "<html>Try again later</html>")] {
            for keys in [None, Some(&[][..]), Some(&listed)] {
                assert_eq!(read_from(&name, object, keys).await, Err(Code::Unavailable), "{object:?} {keys:?}");
            }
        }
    }

    #[tokio::test]
    async fn a_write_that_gets_no_answer_is_sent_again() {
        let (bucket, listener) = bucket_and_its_server().await;
        tokio::spawn(async move {
            let _unanswered = listener.accept().await.unwrap();
            let mut second = BufReader::new(listener.accept().await.unwrap().0);
            second.read_until(0, &mut Vec::new()).await.unwrap();
            second.write_all(b"HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 0\r\n\r\n").await.unwrap();
            std::future::pending::<()>().await;
        });
        let bytes = Bytes::from_static(&[0]);
        bucket.put(&BlobName::new("tables/1", "test", &bytes), bytes).await.unwrap();
    }
}
