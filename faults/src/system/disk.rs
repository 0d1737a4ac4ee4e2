//! What can be done to a node's folder.

use std::fs::{self, File};
use std::io;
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
    run(Command::new("cp").args(["--archive", "--sparse=always", "--no-target-directory"]).args([from, to]))
}

pub(crate) fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(folder).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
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
    fs::write(file, bytes)?;
    Ok(place)
}

/// A small file system of its own, mounted over a folder and holding a copy of it. Needs root.
pub(crate) struct SmallDisk {
    folder: PathBuf,
}

impl SmallDisk {
    pub(crate) fn mount(folder: &Path, scratch: &Path) -> Result<Self> {
        let used: u64 = files(folder).iter().flat_map(fs::metadata).map(|file| file.len() + 4096).sum();
        copy(folder, scratch)?;
        let size = format!("size={}", 2 * used + (64 << 20));
        run(Command::new("mount").args(["-t", "tmpfs", "-o", &size, "tmpfs"]).arg(folder))?;
        let disk = Self { folder: folder.to_owned() };
        copy(scratch, folder)?;
        Ok(disk)
    }

    pub(crate) fn fill(&self) -> Result<()> {
        let mut ballast = File::options().create(true).append(true).open(self.ballast())?;
        match io::copy(&mut io::repeat(0), &mut ballast) {
            Err(error) if error.kind() != io::ErrorKind::StorageFull => Err(error.into()),
            _ => Ok(()),
        }
    }

    pub(crate) fn make_room(&self) -> Result<()> {
        Ok(fs::remove_file(self.ballast())?)
    }

    /// Leaves the folder holding what the small disk did.
    pub(crate) fn unmount(self, scratch: &Path) -> Result<()> {
        let folder = self.folder.clone();
        copy(&folder, scratch)?;
        drop(self);
        copy(scratch, &folder)
    }

    fn ballast(&self) -> PathBuf {
        self.folder.join("ballast")
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        if let Err(error) = run(Command::new("umount").arg("--lazy").arg(&self.folder)) {
            eprintln!("{error}");
        }
    }
}
