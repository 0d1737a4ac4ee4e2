//! Keeps the audit log in files of JSON lines, and repeats each record in the process's own log.
//!
//! Invariant: each kind of record has files of its own, so that a flood of refusals cannot push out a definition. So have
//! the definitions and actions of each limited role, which thus cannot push out anyone else's.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use deltaflow_sql::AuditKind;
use tokio::sync::oneshot;

use super::audit::{AuditEvent, AuditRecord};

/// The folder of these files, within a gateway's.
pub(super) const FOLDER: &str = "audit";
/// A file of this size replaces the previous one, and a new file is begun. It holds about 200,000 logins.
const ROTATE_AT_BYTES: u64 = 32 << 20;
/// How much of a file's end is read at first for each record that is asked for. Most records are shorter.
const READ_BYTES_PER_RECORD: u64 = 1 << 10;

/// What follows the kind in the names of limited roles' files.
const OF_ROLES: &str = "-of-roles";

/// A handle to the thread that owns the files. The thread ends once this is dropped and all records are written.
pub(super) struct AuditFiles(mpsc::Sender<AuditFileJob>);

/// Resolves once a record, and every earlier one, has been written.
pub(super) type AuditWrite = oneshot::Receiver<()>;

/// A request for the latest `limit` records of each of these `kinds` that have the text `containing`, in any case.
pub(super) struct AuditSearch {
    pub kinds: Vec<AuditKind>,
    pub containing: String,
    pub limit: usize,
}

enum AuditFileJob {
    /// The sender is dropped once the record has been synced, or cannot be.
    Append(AuditRecord, oneshot::Sender<()>),
    Read {
        search: AuditSearch,
        reply: oneshot::Sender<Vec<AuditRecord>>,
    },
}

impl AuditFiles {
    pub(super) fn start(folder: PathBuf) -> Self {
        let (jobs, queue) = mpsc::channel();
        let thread = std::thread::Builder::new().name("audit".into());
        thread.spawn(move || serve(&folder, &queue)).expect("the system lets a new process start a few threads");
        Self(jobs)
    }

    pub(super) fn append(&self, record: AuditRecord) -> AuditWrite {
        let (done, write) = oneshot::channel();
        self.0.send(AuditFileJob::Append(record, done)).ok();
        write
    }

    /// Reads the records that `search` finds, after all that have been appended so far are written.
    pub(super) async fn read(&self, search: AuditSearch) -> Vec<AuditRecord> {
        let (reply, records) = oneshot::channel();
        self.0.send(AuditFileJob::Read { search, reply }).ok();
        records.await.unwrap_or_default()
    }
}

/// Carries out all jobs that have queued up together, so that their records share one sync.
fn serve(folder: &Path, queue: &mpsc::Receiver<AuditFileJob>) {
    while let Ok(first) = queue.recv() {
        let mut lines = BTreeMap::<String, Vec<u8>>::new();
        let mut reads = Vec::new();
        let mut waiting = Vec::new();
        for job in [first].into_iter().chain(queue.try_iter()) {
            match job {
                AuditFileJob::Append(record, done) => {
                    waiting.push(done);
                    let AuditEvent { kind, token, address, outcome, detail, flooding_role, .. } = &record.event;
                    tracing::info!(target: "audit", token, address, outcome, count = record.count, detail, "{kind}");
                    let text = lines.entry(file_name(kind, flooding_role.as_deref())).or_default();
                    serde_json::to_writer(&mut *text, &record).expect("a record is plain data");
                    text.push(b'\n');
                }
                AuditFileJob::Read { search, reply } => reads.push((search, reply)),
            }
        }
        for (kind, text) in lines {
            if let Err(error) = append(folder, &kind, &text) {
                tracing::warn!("cannot write the audit log in {}: {error}", folder.display());
            }
        }
        drop(waiting);
        for (AuditSearch { kinds, containing, limit }, reply) in reads {
            let lowercase = containing.to_lowercase();
            reply.send(kinds.iter().flat_map(|kind| search(folder, kind.name(), &lowercase, limit)).collect()).ok();
        }
    }
}

/// The name of the files for the records of this `kind`, or for those that a limited `role` causes. A role may have any name.
fn file_name(kind: &str, role: Option<&str>) -> String {
    role.map_or(kind.into(), |role| format!("{kind}{OF_ROLES}-{:032x}", deltaflow_ir::digest(role.as_bytes())))
}

/// The latest records of one `kind` that contain `lowercase`: up to `limit` of administrators, and as many of limited roles.
fn search(folder: &Path, kind: &str, lowercase: &str, limit: usize) -> Vec<AuditRecord> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    let names =
        BTreeSet::from_iter(files.filter_map(|file| Some(file.file_name().to_str()?.split_once('.')?.0.to_owned())));
    let mut of_roles = Vec::new();
    for name in names.iter().filter(|name| name.starts_with(&format!("{kind}{OF_ROLES}"))) {
        of_roles.extend(latest(folder, name, lowercase, limit));
        of_roles.sort_by_key(|record| Reverse(record.time_ms));
        of_roles.truncate(limit);
    }
    latest(folder, kind, lowercase, limit).into_iter().chain(of_roles).collect()
}

fn append(folder: &Path, kind: &str, text: &[u8]) -> io::Result<()> {
    append_unsynced(folder, kind, text)?.sync_data()
}

pub(super) fn append_unsynced(folder: &Path, kind: &str, text: &[u8]) -> io::Result<File> {
    let [current, previous] = paths(folder, kind);
    match fs::metadata(&current) {
        Ok(file) if file.len() >= ROTATE_AT_BYTES => fs::rename(&current, previous)?,
        Ok(_) => {}
        // Only the last level is created, so that a data folder that has been removed does not come back.
        Err(_) => drop(fs::create_dir(folder)),
    }
    let mut file = File::options().create(true).append(true).read(true).open(current)?;
    // A crash or a full disk may have left half a line, which must not swallow the next.
    let mut last = [b'\n'];
    if file.seek(SeekFrom::End(-1)).is_ok() {
        file.read_exact(&mut last)?;
    }
    if last != [b'\n'] {
        file.write_all(b"\n")?;
    }
    file.write_all(text).map(|()| file)
}

/// The latest records of one kind that contain `lowercase`, newest first. Whatever is not a whole record is skipped.
fn latest(folder: &Path, kind: &str, lowercase: &str, limit: usize) -> Vec<AuditRecord> {
    // Searching a line is much quicker than parsing it, so only the lines that have the text anywhere are parsed.
    let quoted = serde_json::to_string(lowercase).expect("a text is plain data");
    let escaped = &quoted[1..quoted.len() - 1];
    let may_match = |line: &&[u8]| str::from_utf8(line).is_ok_and(|line| line.to_lowercase().contains(escaped));
    let mut records = Vec::new();
    for path in paths(folder, kind) {
        let wanted = limit - records.len();
        let mut tail_bytes = wanted as u64 * READ_BYTES_PER_RECORD;
        while let Ok((text, is_whole)) = tail(&path, tail_bytes) {
            let lines = text.rsplit(|&byte| byte == b'\n').filter(may_match);
            let parsed = lines.filter_map(|line| serde_json::from_slice(line).ok());
            let found: Vec<AuditRecord> =
                parsed.filter(|record: &AuditRecord| record.contains(lowercase)).take(wanted).collect();
            if is_whole || found.len() == wanted {
                records.extend(found);
                break;
            }
            tail_bytes *= 4;
        }
    }
    records
}

/// The last `bytes` of a file, and whether they are all of it.
fn tail(path: &Path, bytes: u64) -> io::Result<(Vec<u8>, bool)> {
    let mut file = File::open(path)?;
    let start = file.metadata()?.len().saturating_sub(bytes);
    file.seek(SeekFrom::Start(start))?;
    let mut text = Vec::new();
    file.read_to_end(&mut text)?;
    Ok((text, start == 0))
}

/// The current file of a kind of record, and the previous one.
fn paths(folder: &Path, kind: &str) -> [PathBuf; 2] {
    [folder.join(format!("{kind}.jsonl")), folder.join(format!("{kind}.previous.jsonl"))]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_roles_records_push_out_none_of_anothers() {
        let folder = tempfile::TempDir::new().unwrap();
        let record = |role| {
            let record = serde_json::json!({"time_ms": 1, "gateway": "g", "kind": "action", "outcome": "ok", "detail": role, "count": 1});
            append(folder.path(), &file_name("action", Some(role)), format!("{record}\n").as_bytes()).unwrap();
        };
        record("../quiet");
        for _ in 0..2 {
            record("noisy");
            let [current, _] = paths(folder.path(), &file_name("action", Some("noisy")));
            File::options().write(true).open(current).unwrap().set_len(ROTATE_AT_BYTES).unwrap();
        }
        record("noisy");
        assert_eq!(search(folder.path(), "action", "quiet", 10).len(), 1);
    }

    #[test]
    fn long_records_push_no_earlier_ones_out_of_a_listing() {
        let folder = tempfile::TempDir::new().unwrap();
        let line = |time_ms| {
            let record = serde_json::json!({"time_ms": time_ms, "gateway": "g", "kind": "definition", "outcome": "ok", "detail": "x".repeat(40_000), "count": 1});
            format!("{record}\n")
        };
        append(folder.path(), "definition", String::from_iter((0..300).map(line)).as_bytes()).unwrap();
        for (limit, listed) in [(1, 1), (10, 10), (10_000, 300)] {
            let times =
                Vec::from_iter(latest(folder.path(), "definition", "", limit).iter().map(|record| record.time_ms));
            assert_eq!(times, Vec::from_iter((300 - listed..300).rev()));
        }
    }
}
