//! Finds the files that a location stands for, and opens each as a stream of its uncompressed bytes.
//!
//! Reading blocks, so it must be done off the async threads.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use flate2::bufread::MultiGzDecoder;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::runtime::Handle;
use walkdir::WalkDir;

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const ZSTD_MAGIC: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
/// How much of an object one request fetches. One long request would time out whenever the engine slows the load down.
const RANGE_BYTES: u64 = 8 << 20;

/// One file to load.
#[derive(Clone)]
pub(super) enum LoadInput {
    Stdin,
    File(PathBuf),
    Object { store: Arc<AmazonS3>, bucket: String, object: ObjectMeta },
}

/// An input that is being read.
pub(super) struct OpenInput {
    /// The input's bytes, after any decompression.
    pub bytes: Box<dyn BufRead + Send>,
    /// The first of those bytes, which are still to be read from `bytes` too.
    pub magic: Vec<u8>,
    /// The file itself, if it is on this machine and not compressed, so that it can be read in any order.
    pub file: Option<PathBuf>,
    pub progress: InputProgress,
}

/// How much of an input has been read, before decompression.
#[derive(Clone)]
pub(super) struct InputProgress {
    read_bytes: Arc<AtomicU64>,
    /// The input's length, or zero if it is unknown.
    length_bytes: u64,
}

/// Lists what `location` stands for: standard input for `-`, or a file, or the files under a folder in the order of
/// their names. Names that begin with a dot or an underscore are left out, as Spark's `_SUCCESS` must be.
pub(super) async fn list(location: &Path) -> Result<Vec<LoadInput>> {
    let is_data = |name: &str| !name.starts_with(['.', '_']);
    let inputs = match location.to_str() {
        Some("-") => vec![LoadInput::Stdin],
        Some(url) if let Some(path) = url.strip_prefix("s3://") => {
            let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
            let store = Arc::new(AmazonS3Builder::from_env().with_bucket_name(bucket).build()?);
            let key = object_store::path::Path::parse(key)?;
            let mut objects: Vec<ObjectMeta> = store.list(Some(&key)).try_collect().await?;
            objects.retain(|it| {
                it.size > 0
                    && it.location.prefix_match(&key).is_some_and(|mut parts| parts.all(|part| is_data(part.as_ref())))
            });
            objects.sort_by(|left, right| left.location.cmp(&right.location));
            if objects.is_empty() && !key.as_ref().is_empty() {
                objects.push(store.head(&key).await?);
            }
            let input = |object| LoadInput::Object { store: store.clone(), bucket: bucket.into(), object };
            objects.into_iter().map(input).collect()
        }
        _ => {
            let entries = WalkDir::new(location).follow_links(true).sort_by_file_name().into_iter();
            let entries =
                entries.filter_entry(|entry| entry.depth() == 0 || is_data(&entry.file_name().to_string_lossy()));
            let files = entries.filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.file_type().is_dir()));
            files.map(|entry| Ok(LoadInput::File(entry?.into_path()))).collect::<Result<_>>()?
        }
    };
    ensure!(!inputs.is_empty(), "it holds no files");
    Ok(inputs)
}

impl LoadInput {
    /// Opens the input. Whether it is compressed, by gzip or by zstd, is seen from its first bytes.
    pub(super) fn open(&self) -> Result<OpenInput> {
        let (raw, length_bytes): (Box<dyn Read + Send>, u64) = match self {
            Self::Stdin => (Box::new(io::stdin()), 0),
            Self::File(path) => (Box::new(File::open(path)?), path.metadata()?.len()),
            Self::Object { store, object, .. } => {
                let reader =
                    ObjectReader { store: store.clone(), object: object.clone(), offset: 0, fetched: Bytes::new() };
                (Box::new(reader), object.size)
            }
        };
        let progress = InputProgress { read_bytes: Arc::default(), length_bytes };
        let (magic, raw) = peek(CountingReader { inner: raw, read_bytes: progress.read_bytes.clone() })?;
        let mut file = None;
        let plain: Box<dyn Read + Send> = if magic.starts_with(GZIP_MAGIC) {
            Box::new(MultiGzDecoder::new(raw))
        } else if magic.starts_with(ZSTD_MAGIC) {
            Box::new(zstd::Decoder::with_buffer(raw)?)
        } else {
            file = if let Self::File(path) = self { Some(path.clone()).filter(|path| path.is_file()) } else { None };
            Box::new(raw)
        };
        let (magic, bytes) = peek(plain).context("it cannot be decompressed")?;
        Ok(OpenInput { bytes: Box::new(bytes), magic, file, progress })
    }

    /// The extension of the input's name, before any that stands for compression.
    pub(super) fn extension(&self) -> Option<String> {
        let name = self.to_string().to_ascii_lowercase();
        let name = name.trim_end_matches(".gz").trim_end_matches(".zst");
        Some(Path::new(name).extension()?.to_str()?.into())
    }
}

impl fmt::Display for LoadInput {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stdin => f.write_str("standard input"),
            Self::File(path) => path.display().fmt(f),
            Self::Object { bucket, object, .. } => write!(f, "s3://{bucket}/{}", object.location),
        }
    }
}

impl InputProgress {
    /// The fraction of the input that has been read, from 0 to 1. It stays 0 if the input's length is unknown.
    pub(super) fn fraction(&self) -> f64 {
        if self.length_bytes == 0 { 0.0 } else { self.read_bytes.load(Relaxed) as f64 / self.length_bytes as f64 }
    }
}

/// Returns the first four bytes of `reader`, and a reader of all its bytes.
fn peek(mut reader: impl Read + Send) -> io::Result<(Vec<u8>, impl BufRead + Send)> {
    let mut magic = Vec::new();
    reader.by_ref().take(4).read_to_end(&mut magic)?;
    Ok((magic.clone(), BufReader::new(Read::chain(Cursor::new(magic), reader))))
}

struct CountingReader {
    inner: Box<dyn Read + Send>,
    read_bytes: Arc<AtomicU64>,
}

impl Read for CountingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.inner.read(buffer).inspect(|&count| _ = self.read_bytes.fetch_add(count as u64, Relaxed))
    }
}

/// Reads an object a range at a time, and fails if the object is replaced meanwhile.
struct ObjectReader {
    store: Arc<AmazonS3>,
    object: ObjectMeta,
    /// Where the next range begins.
    offset: u64,
    fetched: Bytes,
}

impl Read for ObjectReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.fetched.is_empty() && self.offset < self.object.size {
            let end = self.object.size.min(self.offset + RANGE_BYTES);
            let options = GetOptions {
                range: Some((self.offset..end).into()),
                if_match: self.object.e_tag.clone(),
                ..GetOptions::default()
            };
            let fetch = async { self.store.get_opts(&self.object.location, options).await?.bytes().await };
            self.fetched = Handle::current().block_on(fetch)?;
            self.offset = end;
        }
        (&mut self.fetched).reader().read(buffer)
    }
}
