//! The operations on a node's folder that the disk faults use.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use fastrand::Rng;
use walkdir::WalkDir;

use super::run;

pub(crate) fn empty(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder)?;
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

/// Makes `to` hold what `from` does, and nothing else.
pub(crate) fn copy(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    // etcd's log is mostly room that it has yet to use.
    run(Command::new("cp").args(["--archive", "--sparse=always", "--no-target-directory"]).args([from, to]))?;
    sync_if_drive(to)
}

pub(crate) fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}

/// The size of the log's segments, tables and snapshots under a node's folder.
pub(crate) fn log_bytes(folder: &Path) -> u64 {
    let is_of_log = |file: &PathBuf| {
        let mut parts = file.strip_prefix(folder).into_iter().flatten();
        parts.any(|part| part == "segments" || part == "tables" || part == "snapshots")
    };
    // A file may be deleted between being listed and being measured.
    files(folder).into_iter().filter(is_of_log).flat_map(fs::metadata).map(|file| file.len()).sum()
}

#[derive(Clone, Copy)]
pub(crate) enum Damage {
    FlipBit,
    Truncate,
}

/// Damages the part of a file that is in use, and says where.
pub(crate) fn damage(file: &Path, how: Damage, rng: &mut Rng) -> Result<usize> {
    let mut bytes = fs::read(file)?;
    let Some(last_used) = bytes.iter().rposition(|&byte| byte != 0) else { return Ok(0) };
    // Half the time near the end, where damage is easily mistaken for a write that never finished.
    let place = rng.usize(if rng.clone().bool() { 0 } else { last_used.saturating_sub(300) }..=last_used);
    match how {
        Damage::FlipBit => bytes[place] ^= 1 << rng.u8(..8),
        Damage::Truncate => bytes.truncate(place),
    }
    overwrite(file, &bytes)?;
    Ok(place)
}

/// Overwrites a byte in every 20 KB or so of a file, which stays the same file to whoever has it open.
pub(crate) fn damage_in_place(file: &Path, rng: &mut Rng) -> Result<()> {
    let file = File::options().write(true).open(file)?;
    let len = file.metadata()?.len();
    for _ in 0..len.div_ceil(20_000) {
        file.write_all_at(&[rng.u8(..)], rng.u64(..len))?;
    }
    Ok(file.sync_all()?)
}

pub(crate) fn overwrite(file: &Path, bytes: &[u8]) -> Result<()> {
    fs::write(file, bytes)?;
    Ok(File::open(file)?.sync_all()?)
}

/// A later power cut must not undo what the suite itself has written, or it would harm a second disk unawares.
pub(super) fn sync_if_drive(folder: &Path) -> Result<()> {
    if fs::metadata(folder)?.dev() != fs::metadata(folder.join(".."))?.dev() {
        rustix::fs::syncfs(File::open(folder)?)?;
    }
    Ok(())
}
