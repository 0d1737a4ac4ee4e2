//! Finds the files that a location stands for, and opens each as a stream of its uncompressed bytes.
//!
//! Reading blocks, so it must be done off the async threads.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use flate2::bufread::MultiGzDecoder;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::runtime::Handle;
use walkdir::WalkDir;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::layouts::{self, PartitionValues, TABLE_LOGS, check_not_table_log};
use super::records::FilePlace;

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
const ZSTD_MAGIC: &[u8] = &[0x28, 0xb5, 0x2f, 0xfd];
/// How much of an object one request fetches. One long request would time out whenever the engine slows the load down.
const RANGE_BYTES: u64 = 8 << 20;
const BUFFER_BYTES: usize = 1 << 20;

/// One file to load.
#[derive(Clone)]
pub(super) enum LoadInput {
    /// A copy of standard input or of a pipe, which could be read only once, with its name and a hash of its bytes.
    Stream {
        name: String,
        copy: Arc<File>,
        digest: u64,
    },
    File(PathBuf),
    Object {
        store: Arc<AmazonS3>,
        bucket: String,
        object: ObjectMeta,
    },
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
/// their names. Names that begin with a dot or an underscore are left out, as Spark's `_SUCCESS` must be. Fails if
/// the folder holds a table that has a log of its files, or is a part of one.
pub(super) async fn list(location: &Path) -> Result<Vec<LoadInput>> {
    // A partition column's name may begin with an underscore too.
    let is_data = |name: &str| !name.starts_with('.') && (!name.starts_with('_') || name.contains('='));
    let inputs = match location.to_str() {
        Some("-") => vec![LoadInput::copy_of("standard input".into(), io::stdin())?],
        Some(url) if let Some(path) = url.strip_prefix("s3://") => {
            let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
            let store = Arc::new(AmazonS3Builder::from_env().with_bucket_name(bucket).build()?);
            let key = object_store::path::Path::parse(key)?;
            let mut objects: Vec<ObjectMeta> = store.list(Some(&key)).try_collect().await?;
            let names = objects.iter().flat_map(|it| it.location.parts());
            names.into_iter().try_for_each(|name| check_not_table_log(name.as_ref()))?;
            if !objects.is_empty() {
                check_prefixes_above(&store, key.as_ref()).await?;
            }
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
            if location.is_dir() {
                check_folders_above(&location.canonicalize()?)?;
            }
            let mut files = Vec::new();
            let mut entries = WalkDir::new(location).follow_links(true).sort_by_file_name().into_iter();
            while let Some(entry) = entries.next().transpose()? {
                let name = entry.file_name().to_string_lossy();
                if entry.depth() > 0 {
                    check_not_table_log(&name)?;
                }
                match (entry.file_type().is_dir(), entry.depth() == 0 || is_data(&name)) {
                    (false, true) if !entry.path().is_file() => {
                        files.push(LoadInput::copy_of(entry.path().display().to_string(), File::open(entry.path())?)?);
                    }
                    (false, true) => files.push(LoadInput::File(entry.into_path())),
                    (true, false) => entries.skip_current_dir(),
                    _ => {}
                }
            }
            // A file that links lead to in several ways is one file.
            let location = |file: &LoadInput| file.location().ok().flatten().ok_or_else(|| file.to_string());
            files.into_iter().unique_by(location).collect()
        }
    };
    ensure!(!inputs.is_empty(), "it holds no files");
    Ok(inputs)
}

/// Fails if `folder` is a partition of a table that has a log of its files, or is the `data` of an Iceberg table.
fn check_folders_above(folder: &Path) -> Result<()> {
    let is_part = |folder: &&Path| folder.file_name().is_some_and(|name| is_part_of_table(&name.to_string_lossy()));
    for table in folder.ancestors().take_while(is_part).filter_map(Path::parent) {
        let logs = TABLE_LOGS.into_iter().map(|(log, _)| log).filter(|log| table.join(log).exists());
        logs.into_iter().try_for_each(check_not_table_log)?;
        for entry in table.join("metadata").read_dir().into_iter().flatten() {
            check_not_table_log(&entry?.file_name().to_string_lossy())?;
        }
    }
    Ok(())
}

/// The same for a folder in a bucket. What the user may not list is taken to be absent.
async fn check_prefixes_above(store: &AmazonS3, mut key: &str) -> Result<()> {
    loop {
        let (table, name) = key.rsplit_once('/').unwrap_or(("", key));
        if !is_part_of_table(name) {
            return Ok(());
        }
        for log in TABLE_LOGS.into_iter().map(|(log, _)| log).chain(["metadata"]) {
            let mut objects = store.list(Some(&object_store::path::Path::parse(format!("{table}/{log}"))?));
            while let Some(Ok(object)) = objects.next().await {
                object.location.parts().try_for_each(|name| check_not_table_log(name.as_ref()))?;
            }
        }
        key = table;
    }
}

/// Returns how many bytes there were.
fn copy_and_hash(mut from: impl BufRead, mut to: impl Write, hasher: &mut Xxh3) -> io::Result<u64> {
    let mut copied_bytes = 0;
    while let bytes @ [_, ..] = from.fill_buf()? {
        hasher.update(bytes);
        to.write_all(bytes)?;
        let length_bytes = bytes.len();
        from.consume(length_bytes);
        copied_bytes += length_bytes as u64;
    }
    Ok(copied_bytes)
}

fn real_path(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.into())
}

fn partitions_above(path: &Path) -> Result<PartitionValues> {
    let mut folders = Vec::new();
    for folder in path.parent().into_iter().flatten().map(|folder| folder.to_string_lossy()) {
        if folder == ".." { drop(folders.pop()) } else { folders.push(folder) }
    }
    layouts::partition_values(folders.iter().map(|folder| &**folder))
}

fn is_part_of_table(folder: &str) -> bool {
    folder.contains('=') || folder == "data"
}

impl LoadInput {
    fn copy_of(name: String, stream: impl Read) -> Result<Self> {
        let copy = tempfile::tempfile()?;
        let mut hasher = Xxh3::new();
        copy_and_hash(BufReader::with_capacity(BUFFER_BYTES, stream), &copy, &mut hasher)
            .context("it cannot be copied to a temporary file in TMPDIR")?;
        Ok(Self::Stream { name, copy: copy.into(), digest: hasher.digest() })
    }

    /// The values that the folders above the input give to partition columns, on its path and where links lead.
    pub(super) fn partition_values(&self) -> Result<PartitionValues> {
        Ok(self.real_partitions()?.into_iter().chain(self.written_partitions()?).collect())
    }

    /// The values in the path as it was given.
    fn written_partitions(&self) -> Result<PartitionValues> {
        match self {
            Self::Stream { .. } => Ok(PartitionValues::new()),
            Self::File(path) => partitions_above(&std::path::absolute(path)?),
            Self::Object { object, .. } => partitions_above(Path::new(object.location.as_ref())),
        }
    }

    fn real_partitions(&self) -> Result<PartitionValues> {
        if let Self::File(path) = self { partitions_above(&real_path(path)) } else { self.written_partitions() }
    }

    /// Where the input really is, and when it was written. A stream has neither.
    fn whereabouts(&self) -> Result<Option<(String, u128)>> {
        Ok(match self {
            Self::File(path) => {
                let written = path.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
                Some((real_path(path).display().to_string(), written.as_nanos()))
            }
            Self::Object { object, .. } => Some((self.to_string(), object.last_modified.timestamp() as u128)),
            Self::Stream { .. } => None,
        })
    }

    /// A hash of where the input is. A link that puts a file into another partition changes that.
    fn location(&self) -> Result<Option<u64>> {
        let Some((path, _)) = self.whereabouts()? else { return Ok(None) };
        Ok(Some(xxh3_64(&serde_json::to_vec(&(path, self.partition_values()?))?)))
    }

    /// The input's place. This reads a local file, since some tools give every file the same time. For each of the `lengths`
    /// that such a file has, it also returns the hash of so many first bytes.
    pub(super) fn place(&self, lengths: &BTreeSet<u64>) -> Result<(Option<FilePlace>, BTreeMap<u64, u64>)> {
        let mut beginnings = BTreeMap::new();
        let Some((location, (_, written))) = self.location()?.zip(self.whereabouts()?) else {
            return Ok((None, beginnings));
        };
        let mut version = Xxh3::new();
        let mut length_bytes = 0;
        match self {
            Self::File(path) => {
                let mut file = BufReader::with_capacity(BUFFER_BYTES, File::open(path)?);
                for &end in lengths.iter().chain([&u64::MAX]) {
                    length_bytes += copy_and_hash(file.by_ref().take(end - length_bytes), io::sink(), &mut version)?;
                    if length_bytes < end {
                        break;
                    }
                    beginnings.insert(end, version.digest());
                }
            }
            Self::Object { object, .. } => {
                version.update(object.e_tag.as_ref().unwrap_or(&written.to_string()).as_bytes())
            }
            Self::Stream { .. } => {}
        }
        Ok((
            Some(FilePlace { location, version: version.digest(), written: written as u64, length_bytes, turn: 0 }),
            beginnings,
        ))
    }

    /// A hash of the input's bytes, if it is a stream.
    pub(super) fn stream_digest(&self) -> Option<u64> {
        if let Self::Stream { digest, .. } = self { Some(*digest) } else { None }
    }

    /// Opens the input. Whether it is compressed, by gzip or by zstd, is seen from its first bytes.
    pub(super) fn open(&self) -> Result<OpenInput> {
        let (raw, length_bytes): (Box<dyn Read + Send>, u64) = match self {
            Self::Stream { copy, .. } => {
                copy.clone().rewind()?;
                (Box::new(copy.clone()), copy.metadata()?.len())
            }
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
            file = if let Self::File(path) = self { Some(path.clone()) } else { None };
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
            Self::Stream { name, .. } => f.write_str(name),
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
