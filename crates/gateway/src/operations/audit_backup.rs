//! Copies the audit log to the continuous backup as it grows, and back from there for a restored engine.
//!
//! Each copy is a file of JSON lines, `audit/TIME-GATEWAY-FILE.CHECKSUM.jsonl`, with what one local file has gained.
//!
//! Invariant: every record that the local files still have is copied at least once, across outages and restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_log::{BackupSettings, BlobName, BlobStore};
use deltaflow_model::{Code, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{audit_files, wall_clock_ms};
use crate::Gateway;
use crate::offload::offload;

const FOLDER: &str = "audit";
const EXTENSION: &str = "jsonl";
/// The local file that says how much of the others has been copied.
const CURSOR_FILE: &str = ".copied";
const COPY_EVERY: Duration = Duration::from_millis(250);
const RETRY_AFTER: Duration = Duration::from_secs(1);
const PRUNE_EVERY: Duration = Duration::from_hours(1);
const COPIES_AT_ONCE: usize = 16;

/// How much of each local file a place has. A file is known by its inode, which it keeps when it is rotated.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct AuditCursor {
    place: String,
    copied_bytes: BTreeMap<u64, u64>,
}

impl Gateway {
    /// Copies this gateway's audit log to the continuous backup, if there is one, until the future is dropped.
    pub(crate) async fn keep_backing_up_audit_log(&self) -> Infallible {
        let Some(settings) = self.backup.get() else { return std::future::pending().await };
        let mut warned_at = None::<Instant>;
        loop {
            let Err(error) = self.back_up_audit_log(settings).await;
            if warned_at.is_none_or(|at| at.elapsed() > 60 * RETRY_AFTER) {
                warned_at = Some(Instant::now());
                tracing::warn!("cannot copy the audit log to {} yet: {error}", settings.name);
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn back_up_audit_log(&self, settings: &BackupSettings) -> Result<Infallible> {
        // Until the log has been shipped there, the place may turn out to be another engine's.
        self.writer.positions().wait_for(|head| head.backup.as_ref().is_some_and(|it| it.has_begun())).await.ok();
        let place = (settings.open)().await?;
        let saved =
            fs::read(self.audit.folder.join(CURSOR_FILE)).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let fresh = AuditCursor { place: settings.name.clone(), ..AuditCursor::default() };
        let mut cursor = saved.filter(|saved: &AuditCursor| saved.place == settings.name).unwrap_or(fresh);
        let mut pruned_at = None::<Instant>;
        loop {
            let folder = self.audit.folder.clone();
            let mut next = cursor.clone();
            let (gained, next) =
                offload(move || read_gained(&folder, &mut next).map(|gained| (gained, next))).await.map_err(failed)?;
            for (file, lines) in gained {
                let path = format!("{FOLDER}/{}-{}-{file}", wall_clock_ms(), self.name.replace('-', "_"));
                place.put(&BlobName::new(&path, EXTENSION, &lines), lines.into()).await?;
            }
            if std::mem::replace(&mut cursor, next) != cursor {
                let text = serde_json::to_vec(&cursor).expect("a cursor is plain data");
                let path = self.audit.folder.join(CURSOR_FILE);
                // Without it, a restart only copies some records again.
                offload(move || fs::write(path, text)).await.ok();
            }
            if pruned_at.is_none_or(|at| at.elapsed() > PRUNE_EVERY.min(settings.keep)) {
                pruned_at = Some(Instant::now());
                let oldest = wall_clock_ms().saturating_sub(settings.keep.as_millis() as u64);
                let mut copies = place.list(FOLDER).await?;
                copies.retain(|copy| parse_name(copy).is_some_and(|(time, _)| time < oldest));
                if !copies.is_empty()
                    && let Err(error) = place.delete(&copies).await
                {
                    tracing::warn!("cannot prune the audit log in {}: {error}", settings.name);
                }
            }
            sleep(COPY_EVERY).await;
        }
    }
}

/// Gives the gateway whose folder is `data` the audit log that the continuous backup in a `place` has of all gateways, unless it has
/// one already.
pub async fn restore_audit_log(place: impl Future<Output = Result<Arc<dyn BlobStore>>>, data: &Path) -> Result<()> {
    let folder = data.join(audit_files::FOLDER);
    if folder.exists() {
        return Ok(());
    }
    let place = place.await?;
    let mut copies =
        Vec::from_iter(place.list(FOLDER).await?.into_iter().filter_map(|it| Some((parse_name(&it)?, it))));
    copies.sort();
    let read = async |((_, file), copy): ((u64, String), BlobName)| Ok::<_, Error>((file, place.get(&copy).await?));
    let mut copies = stream::iter(copies).map(read).buffered(COPIES_AT_ONCE);
    let mut seen = BTreeSet::new();
    while let Some((file, lines)) = copies.try_next().await? {
        let lines = lines.iter().flat_map(|lines| lines.split_inclusive(|&byte| byte == b'\n'));
        let unseen = Vec::from_iter(lines.filter(|line| seen.insert(deltaflow_ir::digest(line)))).concat();
        let folder = folder.clone();
        offload(move || audit_files::append_unsynced(&folder, &file, &unseen)).await.map_err(failed)?;
    }
    Ok(())
}

/// The whole lines that each file in `folder` has beyond the `cursor`, which is moved past them.
fn read_gained(folder: &Path, cursor: &mut AuditCursor) -> io::Result<Vec<(String, Vec<u8>)>> {
    let before = std::mem::take(&mut cursor.copied_bytes);
    let mut names = Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|file| file.file_name()));
    // A previous file goes before the current one.
    names.sort_by(|this, that| that.cmp(this));
    let mut gained = Vec::new();
    for name in names.iter().filter_map(|name| name.to_str()).filter(|name| name.ends_with(EXTENSION)) {
        let mut file = File::open(folder.join(name))?;
        let metadata = file.metadata()?;
        // A new file may have been given the inode of one that was rotated away.
        let start = before.get(&metadata.ino()).copied().filter(|&copied| copied <= metadata.len()).unwrap_or(0);
        let mut lines = Vec::new();
        file.seek(SeekFrom::Start(start))?;
        file.read_to_end(&mut lines)?;
        lines.truncate(lines.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1));
        cursor.copied_bytes.insert(metadata.ino(), start + lines.len() as u64);
        let stem = name.split('.').next().unwrap_or_default();
        if !lines.is_empty() && stem.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-') {
            gained.push((stem.to_owned(), lines));
        }
    }
    Ok(gained)
}

/// The time at which a copy was made, and the local file that it is of.
fn parse_name(copy: &BlobName) -> Option<(u64, String)> {
    let stem = copy.as_str().rsplit('/').next()?.split('.').next()?;
    let [time, _gateway, file] = Vec::from_iter(stem.splitn(3, '-'))[..] else { return None };
    Some((time.parse().ok()?, file.into()))
}

fn failed(error: io::Error) -> Error {
    Error::new(Code::Unavailable, format!("the audit log's files: {error}"))
}
