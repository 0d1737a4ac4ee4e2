//! Takes over the few things that the code under test gets from the system: entropy, time, and syncs.
//!
//! A function defined here is linked in place of the C library's. That needs no seam in the product, and so there is
//! none to bypass: hash tables, unique ids and Tokio's own choices all follow the seed, and a missing sync is missed.
#![allow(unsafe_code)]

use std::cell::OnceCell;
use std::ffi::{c_int, c_uint};
use std::path::{Path, PathBuf};
use std::{fmt, fs, panic};

use tokio::runtime::Builder;
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;

/// In memory, which is fast, and never gives a new file the number of an old one.
const SCRATCH: &str = "/dev/shm";

type SyncHook = Box<dyn Fn(&Path)>;

thread_local! {
    static ON_SYNC: OnceCell<SyncHook> = const { OnceCell::new() };
    static BEGAN: OnceCell<Instant> = const { OnceCell::new() };
}

/// Runs `schedule` with a scratch folder and a clock that moves only when all are waiting. Once in a process.
pub(crate) fn run_alone<T: Send>(seed: u64, logs: bool, schedule: impl AsyncFnOnce(PathBuf) -> T + Send) -> T {
    let scratch = tempfile::tempdir_in(SCRATCH).expect("the simulation needs Linux");
    exit_on_panic(scratch.path().into());
    if logs {
        let timer: fn(&mut Writer<'_>) -> fmt::Result = |to| write!(to, "{:8.3}", elapsed().as_secs_f64());
        tracing_subscriber::fmt()
            .with_timer(timer)
            .with_target(false)
            .with_ansi(false)
            .with_writer(std::io::stderr)
            .init();
    }
    // A new thread has drawn no entropy yet.
    let run = || {
        fastrand::seed(seed);
        deltaflow_log::simulate_on_this_thread();
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async {
            elapsed();
            schedule(scratch.path().into()).await
        })
    };
    std::thread::scope(|threads| threads.spawn(run).join().unwrap())
}

/// Simulated time since the start.
pub(crate) fn elapsed() -> std::time::Duration {
    BEGAN.with(|began| began.get_or_init(Instant::now).elapsed())
}

/// From now on, a sync only calls `hook` with the path of the file or folder.
pub(crate) fn on_sync(hook: impl Fn(&Path) + 'static) {
    ON_SYNC.with(|replica| assert!(replica.set(Box::new(hook)).is_ok()));
}

/// The runtime would keep a task's panic to itself, where the real program would stop.
fn exit_on_panic(scratch: PathBuf) {
    panic::set_hook(Box::new(move |panic| {
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        eprintln!("{} [{place}, {:.3} s]", panic.payload_as_str().unwrap_or("a panic"), elapsed().as_secs_f64());
        fs::remove_dir_all(&scratch).ok();
        std::process::exit(1);
    }));
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{file}")).expect("what is synced is open");
    ON_SYNC.with(|hook| hook.get().map(|hook| hook(&path)));
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    fsync(file)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: c_uint) -> isize {
    // SAFETY: the caller lends us `length` bytes to write to.
    (0..length).for_each(|at| unsafe { buffer.add(at).write(fastrand::u8(..)) });
    length as isize
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::rc::Rc;

    use deltaflow_log::local::{Folder, create_folder};

    use super::*;

    #[test]
    fn names_that_a_killed_process_left_unsynced_are_synced_at_the_next_start() {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().canonicalize().unwrap();
        fs::create_dir_all(root.join("store/tables/7")).unwrap();
        let synced = Rc::new(RefCell::new(Vec::new()));
        let noted = synced.clone();
        on_sync(move |path| noted.borrow_mut().push(path.to_owned()));

        create_folder(&root.join("store")).unwrap();
        Folder::open(&root.join("store")).unwrap();
        for folder in ["", "store", "store/tables", "store/tables/7"] {
            assert!(synced.borrow().contains(&root.join(folder)), "{folder:?} was not synced");
        }
    }
}
