//! A disk of a node's own, whose power can be cut: ext4 on a loop device, mounted over the node's folder.
//!
//! Invariant: a cut keeps what the node has synced, and only as much else as the kernel had chosen to write. All this
//! happens below the system calls, so it reaches etcd as well.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::ioctl::{Setter, ioctl, opcode};

use super::{disk, run};

const CAPACITY_BYTES: u64 = 8 << 30;
/// These options turn off the ext4 features that hide a missing sync, and keep the image small.
const MOUNT_OPTIONS: &str = "loop,noauto_da_alloc,commit=600,nobarrier,discard,noinit_itable";

pub(crate) struct Drive {
    image: PathBuf,
    folder: PathBuf,
}

impl Drive {
    /// Moves the folder of a stopped node onto a new drive, whose image lies beside it.
    pub(super) fn install(folder: &Path) -> Result<Self> {
        let drive = Self { image: folder.with_extension("ext4"), folder: folder.to_owned() };
        File::create(&drive.image)?.set_len(CAPACITY_BYTES)?;
        let options = ["-q", "-m", "0", "-J", "size=16", "-E", "lazy_journal_init=1", "-d"];
        run(Command::new("mkfs.ext4").args(options).args([folder, &drive.image]))?;
        disk::empty(folder)?;
        drive.mount()?;
        fs::remove_dir(folder.join("lost+found"))?;
        Ok(drive)
    }

    /// From now on nothing reaches the image, and every call on the folder fails.
    pub(crate) fn cut_power(&self) -> Result<()> {
        const SHUTDOWN: rustix::ioctl::Opcode = opcode::read::<u32>(b'X', 125);
        const WITHOUT_FLUSHING: u32 = 2;
        #[expect(unsafe_code, reason = "EXT4_IOC_SHUTDOWN has no safe wrapper")]
        // SAFETY: that call reads one `u32`, and writes nothing.
        unsafe {
            ioctl(File::open(&self.folder)?, Setter::<SHUTDOWN, u32>::new(WITHOUT_FLUSHING))?;
        }
        Ok(())
    }

    /// Other nodes' namespaces keep the dead file system mounted, so we leave it its image and go on with a copy.
    pub(crate) fn restore_power(&self) -> Result<()> {
        self.unmount()?;
        let dead = self.image.with_extension("dead");
        fs::rename(&self.image, &dead)?;
        run(Command::new("cp").arg("--sparse=always").args([&dead, &self.image]))?;
        fs::remove_file(dead)?;
        self.mount()
    }

    /// Every write hangs meanwhile.
    pub(crate) fn while_frozen<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        run(Command::new("fsfreeze").arg("--freeze").arg(&self.folder))?;
        let outcome = work();
        run(Command::new("fsfreeze").arg("--unfreeze").arg(&self.folder))?;
        outcome
    }

    pub(crate) fn fill(&self) -> Result<()> {
        let ballast = File::options().create(true).append(true).open(self.ballast())?;
        match fallocate(ballast, FallocateFlags::empty(), 0, CAPACITY_BYTES) {
            Err(rustix::io::Errno::NOSPC) => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    pub(crate) fn make_room(&self) -> Result<()> {
        fs::remove_file(self.ballast())?;
        disk::sync_if_drive(&self.folder)
    }

    fn ballast(&self) -> PathBuf {
        self.folder.join("ballast")
    }

    fn mount(&self) -> Result<()> {
        run(Command::new("mount").args(["-o", MOUNT_OPTIONS]).args([&self.image, &self.folder]))
    }

    fn unmount(&self) -> Result<()> {
        run(Command::new("umount").arg("--lazy").arg(&self.folder))
    }
}

impl Drop for Drive {
    fn drop(&mut self) {
        if let Err(error) = self.unmount() {
            eprintln!("{error}");
        }
    }
}
