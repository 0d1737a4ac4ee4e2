//! A witness's ledger on disk: a sequence of entries, each a length and an envelope.
//!
//! A torn or damaged entry ends the file. The entries after it are lost, as with an old disk, and are recovered from
//! the other witnesses in the same way.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use deltaflow_wire::{Format, FormatError};

use super::ledger::{LedgerEntry, TickLedger};

pub(crate) const FORMAT: Format = Format::tagged("witness ledger");
const FILE_NAME: &str = "ledger";
/// The extra entries that a file may have before it is rewritten, so that a short ledger is not rewritten constantly.
const SLACK_ENTRIES: u64 = 1000;

pub(super) struct LedgerFile {
    folder: PathBuf,
    file: File,
    entries: usize,
    written_bytes: u64,
}

impl LedgerFile {
    /// Reads the ledger in `folder`, or starts an empty one, and rewrites the file without any damaged tail.
    pub(super) fn open(folder: &Path) -> io::Result<(Self, TickLedger)> {
        fs::create_dir_all(folder)?;
        File::open(folder.join(".."))?.sync_all()?;
        let ledger = match fs::read(folder.join(FILE_NAME)) {
            Ok(bytes) => replay(&bytes).map_err(io::Error::other)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => TickLedger::default(),
            Err(error) => return Err(error),
        };
        Ok((Self::create(folder, &ledger.entries())?, ledger))
    }

    /// Whether most of the file's entries are obsolete, so that it is worth rewriting.
    pub(super) fn is_mostly_trimmed(&self, ledger: &TickLedger) -> bool {
        self.entries as u64 > 2 * (ledger.head() - ledger.first()) + SLACK_ENTRIES
    }

    pub(super) fn folder(&self) -> &Path {
        &self.folder
    }

    /// Whether the folder surely lacks what has been written, as when its disk has been swapped or rolled back.
    pub(super) fn is_replaced(&self) -> bool {
        match fs::metadata(self.folder.join(FILE_NAME)) {
            Ok(found) => found.len() != self.written_bytes,
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    /// Appends `entries` and syncs them. After an error the file must not be used again.
    pub(super) fn append(&mut self, entries: &[LedgerEntry]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for sealed in entries.iter().map(|entry| FORMAT.encode(entry)) {
            bytes.extend((sealed.len() as u32).to_le_bytes());
            bytes.extend_from_slice(&sealed);
        }
        self.entries += entries.len();
        self.written_bytes += bytes.len() as u64;
        self.file.write_all(&bytes)?;
        self.file.sync_data()
    }

    /// Atomically replaces the whole file with `entries`.
    pub(super) fn rewrite(&mut self, entries: &[LedgerEntry]) -> io::Result<()> {
        *self = Self::create(&self.folder, entries)?;
        Ok(())
    }

    fn create(folder: &Path, entries: &[LedgerEntry]) -> io::Result<Self> {
        let draft = folder.join(FILE_NAME).with_extension("draft");
        let mut created = Self { folder: folder.into(), file: File::create(&draft)?, entries: 0, written_bytes: 0 };
        created.append(entries)?;
        fs::rename(draft, folder.join(FILE_NAME))?;
        File::open(folder)?.sync_all()?;
        Ok(created)
    }
}

/// The ledger in `folder`, if there is one that can be read. This changes nothing, so its witness may be running.
pub(super) fn peek(folder: &Path) -> Option<TickLedger> {
    replay(&fs::read(folder.join(FILE_NAME)).ok()?).ok()
}

/// Rebuilds a ledger from a file's bytes, up to the first damaged entry. It fails only on another kind or version of
/// file.
pub(crate) fn replay(mut bytes: &[u8]) -> Result<TickLedger, FormatError> {
    let mut ledger = TickLedger::default();
    while let Some((length, rest)) = bytes.split_first_chunk()
        && let Some((sealed, rest)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    {
        match FORMAT.decode(sealed) {
            Ok(entry) if ledger.can_take(&entry) => ledger.apply(entry),
            Ok(_) | Err(FormatError::Damaged) => break,
            Err(foreign) => return Err(foreign),
        }
        bytes = rest;
    }
    if !bytes.is_empty() {
        tracing::warn!("the ledger's last {} bytes are torn or damaged; its peers will supply them", bytes.len());
    }
    Ok(ledger)
}
