//! The log in a real folder, which is restarted, torn, damaged and filled.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use bytes::Bytes;
use deltaflow_model::Code;
use tempfile::{TempDir, tempdir};
use tokio::time::sleep;

use super::*;
use crate::local::{CopyingClock, copy_after_outage, expire_outage_copies};
use crate::{Appended, PlainTables, Receipt, ScriptedClock};

/// Stopped tasks let go of the folder when the runtime next gets to them.
pub(super) async fn reopen(folder: &Path) -> Result<Log> {
    sleep(Duration::from_millis(1)).await;
    Log::open(folder)
}

/// A folder that holds three acknowledged batches, and their receipts.
async fn three_batches() -> (TempDir, Vec<Receipt>) {
    let folder = tempdir().unwrap();
    let mut receipts = Vec::new();
    let server = Server::start(Log::open(folder.path()).unwrap(), RuntimeClock::from(START));
    server.create(scans()).await;
    for id in 0..3 {
        receipts.push(server.writer.submit(numbered(id, rows([(id, START)]))).await.unwrap());
    }
    (folder, receipts)
}

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let mut paths: Vec<PathBuf> = paths.filter(|path| path.extension().is_some_and(|its| its == extension)).collect();
    paths.sort();
    paths
}

fn tick_file(folder: &Path) -> PathBuf {
    files(&folder.join("ticks"), "ticks").remove(0)
}

fn used_bytes(content: &[u8]) -> usize {
    content.iter().rposition(|&byte| byte != 0).unwrap() + 1
}

#[tokio::test(start_paused = true)]
async fn restart_keeps_rows_and_receipts_and_never_goes_back_in_time() {
    let (folder, receipts) = three_batches().await;
    let an_hour_slow = RuntimeClock::from(START.saturating_sub(Duration::from_hours(1)));
    let server = Server::start(reopen(folder.path()).await.unwrap(), an_hour_slow);

    let resent = server.writer.submit(numbered(1, rows([(1, START)]))).await.unwrap();
    assert_eq!(resent, Receipt { duplicate: true, ..receipts[1].clone() });
    let fresh = server.writer.submit(numbered(3, rows([(3, START)]))).await.unwrap();
    assert!(fresh.time > receipts[2].time);
    assert_eq!(server.ids().await.unwrap(), [0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn snapshots_go_on_while_the_clock_is_set_back() {
    struct SetBack;
    impl Clock for SetBack {
        fn now(&self) -> Option<CommitTime> {
            Some(START.saturating_sub(Duration::from_hours(1)))
        }
        fn tick_time(&self, last_tick: CommitTime, waited: Duration) -> Option<CommitTime> {
            Some(crate::keep_pace(self.now()?, last_tick, waited))
        }
    }
    let (folder, _) = three_batches().await;
    let server = Server::start(reopen(folder.path()).await.unwrap(), Arc::new(SetBack));
    let snapshot = server.log.snapshot_through(server.writer.head().await.unwrap().time);
    tokio::time::timeout(Duration::from_secs(30), snapshot).await.expect("compaction goes on").unwrap();
}

#[test]
fn two_servers_cannot_share_a_folder() {
    let folder = tempdir().unwrap();
    let _first = Log::open(folder.path()).unwrap();
    assert!(Log::open(folder.path()).err().unwrap().message.contains("in use by another process"));
}

#[tokio::test]
async fn a_tick_torn_anywhere_is_dropped() {
    let folder = tempdir().unwrap();
    let count = folder.path().join("ticks/count");
    let log = Log::open(folder.path()).unwrap();
    log.ticks.append(0, "whole".into()).await.unwrap();
    let count_before = fs::read(&count).unwrap();
    let before = fs::read(tick_file(folder.path())).unwrap();
    log.ticks.append(1, "a longer one, to be torn".into()).await.unwrap();
    let after = fs::read(tick_file(folder.path())).unwrap();
    drop(log);

    for tear in used_bytes(&before)..used_bytes(&after) {
        fs::write(tick_file(folder.path()), [&after[..tear], &before[tear..]].concat()).unwrap();
        fs::write(&count, &count_before).unwrap();
        let log = Log::open(folder.path()).unwrap();
        assert_eq!(log.ticks.append(1, "anew".into()).await.unwrap(), Appended::Won);
        drop(log);
        assert_eq!(Log::open(folder.path()).unwrap().ticks.read(0).await.unwrap(), ["whole", "anew"]);
    }
}

#[tokio::test]
async fn an_acknowledged_tick_flipped_or_cut_anywhere_is_reported() {
    let folder = tempdir().unwrap();
    let log = Log::open(folder.path()).unwrap();
    for index in 0..3 {
        log.ticks.append(index, "tick".into()).await.unwrap();
    }
    drop(log);
    let path = tick_file(folder.path());
    let refusal = || Log::open(folder.path()).err().map(|error| error.code);
    let whole = fs::read(&path).unwrap();

    for at in 0..used_bytes(&whole) {
        let mut flipped = whole.clone();
        flipped[at] ^= 0x10;
        for content in [&flipped[..], &whole[..at]] {
            fs::write(&path, content).unwrap();
            assert_eq!(refusal(), Some(Code::Damaged), "at byte {at}");
        }
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(refusal(), Some(Code::Damaged));
}

#[tokio::test]
async fn a_bad_sector_among_the_ticks_is_reported_although_the_count_was_lost() {
    let folder = tempdir().unwrap();
    let log = Log::open(folder.path()).unwrap();
    for index in 0..20 {
        log.ticks.append(index, vec![7; 150].into()).await.unwrap();
    }
    drop(log);
    let path = tick_file(folder.path());
    let whole = fs::read(&path).unwrap();

    for (sector, filling) in (0..5).flat_map(|sector| [(sector, 0), (sector, 0xff)]) {
        let mut damaged = whole.clone();
        damaged[512 * sector..][..512].fill(filling);
        fs::write(&path, &damaged).unwrap();
        fs::write(folder.path().join("ticks/count"), []).unwrap();
        assert_eq!(Log::open(folder.path()).err().map(|error| error.code), Some(Code::Damaged), "in sector {sector}");
        assert!(fs::read(&path).unwrap() == damaged, "the later ticks were overwritten");
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_start_with_the_clock_ahead_expires_are_kept_in_a_copy_for_a_week() {
    let folder = tempdir().unwrap();
    let server = Server::start(Log::open(folder.path()).unwrap(), RuntimeClock::from(START));
    server.create(Table { retention: Some(Duration::from_hours(12)), ..scans() }).await;
    server.writer.submit(batch(rows([(1, START), (2, START)]))).await.unwrap();
    sleep(Duration::from_secs(15)).await;
    drop(server);
    drop(reopen(folder.path()).await.unwrap());
    let copies = folder.path().join("before-outage");
    copy_after_outage(folder.path(), START.saturating_add(Duration::from_mins(5))).await.unwrap();
    assert!(!copies.exists(), "an ordinary restart makes no copy");

    let tomorrow = START.saturating_add(Duration::from_hours(24));
    copy_after_outage(folder.path(), tomorrow).await.unwrap();
    let count = async |server: &Server| PlainTables::load(&mut server.log.base().await.unwrap()).await.unwrap().rows();
    let server = Server::start(reopen(folder.path()).await.unwrap(), RuntimeClock::from(tomorrow));
    sleep(Duration::from_secs(100)).await;
    assert_eq!(count(&server).await, 0);
    drop(server);

    let copy = copies.join(tomorrow.0.to_string());
    let server = Server::start(Log::open(&copy).unwrap(), RuntimeClock::from(START.saturating_add(LATENESS)));
    assert_eq!(server.ids().await.unwrap(), [1, 2]);
    drop(server);

    let next_week = ScriptedClock::new(tomorrow.saturating_add(Duration::from_hours(7 * 24 + 1)));
    expire_outage_copies(folder.path(), &next_week).await;
    assert!(!copy.exists());
}

#[tokio::test(start_paused = true)]
async fn rows_that_a_leap_of_a_running_servers_clock_expires_are_kept_in_a_copy() {
    let folder = tempdir().unwrap();
    let machine = Arc::new(ScriptedClock::new(START));
    let clock = Arc::new(CopyingClock::after_outage(folder.path(), machine.clone()).await.unwrap());
    let server = Server::start(Log::open(folder.path()).unwrap(), clock.clone());
    server.create(Table { retention: Some(Duration::from_hours(12)), ..scans() }).await;
    server.writer.submit(batch(rows([(1, START), (2, START)]))).await.unwrap();

    let tomorrow = START.saturating_add(Duration::from_hours(24));
    machine.set(tomorrow);
    sleep(Duration::from_secs(1)).await;
    assert!(server.writer.latest().time < tomorrow, "no tick is made until the copy is there");
    let mut positions = server.writer.positions();
    tokio::select! {
        never = clock.keep_copies(folder.path(), &server.log) => match never {},
        _ = positions.wait_for(|position| position.time >= tomorrow) => {}
    }

    let copy = folder.path().join("before-outage").join(tomorrow.0.to_string());
    let restored = Server::start(Log::open(&copy).unwrap(), RuntimeClock::from(START));
    assert!(restored.writer.head().await.unwrap().time < tomorrow);
    assert_eq!(restored.ids().await.unwrap(), [1, 2]);

    machine.set(START);
    assert_eq!(clock.tick_time(START, Duration::ZERO), Some(START));
    machine.set(tomorrow);
    assert_eq!(clock.tick_time(START, Duration::ZERO), None, "a second leap needs a copy of its own");
}

#[tokio::test]
async fn a_restart_follows_no_leap_that_the_uptime_denies_unless_the_operator_accepts_it() {
    use crate::{SteadyClock, SystemClock};
    const DAY: Duration = Duration::from_hours(24);
    let folder = tempdir().unwrap();
    // The machine's clock is a day ahead of what the last run took for the time.
    let before = Arc::new(SteadyClock::since_boot(SteadyClock::default().booted().unwrap().saturating_sub(DAY)));
    let server = Server::start(Log::open(folder.path()).unwrap(), before.clone());
    server.create(Table { retention: Some(Duration::from_hours(12)), ..scans() }).await;
    let record = folder.path().join("clock");
    let stopped = async {
        drop(server);
        while !record.exists() || Log::open(folder.path()).is_err() {
            sleep(crate::TICK).await;
        }
    };
    tokio::select! {
        never = before.keep_recording(folder.path()) => match never {},
        outcome = tokio::time::timeout(Duration::from_mins(2), stopped) => outcome.unwrap(),
    }

    let lag =
        async || SystemClock.now().unwrap().since(SteadyClock::resume(folder.path()).await.unwrap().now().unwrap());
    assert!(lag().await > DAY / 2);
    let text = fs::read_to_string(&record).unwrap();
    let (booted_ms, boot) = text.split_once(' ').unwrap();
    let all_but_minutes = CommitTime(booted_ms.parse().unwrap()).saturating_add(DAY - Duration::from_mins(9));
    fs::write(&record, format!("{} {boot}", all_but_minutes.0)).unwrap();
    assert!(lag().await > Duration::from_mins(1), "a short leap would expire rows too");
    fs::write(&record, text.replace(' ', " an-earlier-boot")).unwrap();
    assert!(lag().await < DAY / 2, "after a reboot the outage is believed");
    fs::remove_file(&record).unwrap();
    assert!(lag().await < DAY / 2);
}

#[tokio::test]
async fn a_damaged_last_tick_is_not_overwritten_while_the_count_cannot_be_read() {
    let folder = tempdir().unwrap();
    let log = Log::open(folder.path()).unwrap();
    log.ticks.append(0, "acknowledged".into()).await.unwrap();
    drop(log);
    let path = tick_file(folder.path());
    let mut damaged = fs::read(&path).unwrap();
    let last = used_bytes(&damaged) - 1;
    damaged[last] ^= 0x10;
    fs::write(&path, &damaged).unwrap();

    // Reading a folder fails with an error other than "not found", even for root.
    let count = folder.path().join("ticks/count");
    fs::remove_file(&count).unwrap();
    fs::create_dir(&count).unwrap();
    assert_eq!(Log::open(folder.path()).err().unwrap().code, Code::Unavailable);
    assert!(fs::read(&path).unwrap() == damaged, "the tick was overwritten");
}

#[tokio::test(start_paused = true)]
async fn losing_every_tick_is_reported() {
    let (folder, _) = three_batches().await;
    fs::remove_dir_all(folder.path().join("ticks")).unwrap();
    assert_eq!(reopen(folder.path()).await.err().unwrap().code, Code::Damaged);
}

#[tokio::test(start_paused = true)]
async fn a_flipped_cut_or_missing_segment_is_reported() {
    let harms: [fn(&Path, Vec<u8>); 3] = [
        |path, bytes| fs::write(path, bytes.iter().map(|byte| byte ^ 1).collect::<Vec<u8>>()).unwrap(),
        |path, bytes| fs::write(path, &bytes[..bytes.len() - 1]).unwrap(),
        |path, _| fs::remove_file(path).unwrap(),
    ];
    for harm in harms {
        let (folder, _) = three_batches().await;
        let segment = &files(&folder.path().join("segments"), "rows")[1];
        harm(segment, fs::read(segment).unwrap());
        let server = Server::start(reopen(folder.path()).await.unwrap(), RuntimeClock::from(START));
        assert_eq!(server.sequencer.failed().await.code, Code::Damaged);
        assert_eq!(server.ids().await.unwrap_err().code, Code::Damaged);
    }
}

#[tokio::test]
async fn trimming_deletes_whole_files_and_a_gap_between_them_is_reported() {
    let folder = tempdir().unwrap();
    let log = Log::open(folder.path()).unwrap();
    let large = Bytes::from(vec![7; 400_000]);
    for index in 0..10 {
        log.ticks.append(index, large.clone()).await.unwrap();
    }
    log.ticks.trim(5).await.unwrap();
    assert_eq!(log.ticks.read(4).await.unwrap_err().code, Code::HistoryGone);
    assert_eq!(log.ticks.append(4, large.clone()).await.unwrap(), Appended::Lost);
    drop(log);

    let kept = files(&folder.path().join("ticks"), "ticks");
    assert_eq!(kept.len(), 3);
    assert_eq!(Log::open(folder.path()).unwrap().ticks.read(5).await.unwrap().len(), 5);
    fs::remove_file(&kept[1]).unwrap();
    assert_eq!(Log::open(folder.path()).err().unwrap().code, Code::Damaged);
}

#[tokio::test(start_paused = true)]
async fn a_position_whose_segments_are_gone_is_refused_though_its_tick_is_still_on_disk() {
    let folder = tempdir().unwrap();
    let server = Server::start(Log::open(folder.path()).unwrap(), RuntimeClock::from(START));
    server.create(scans()).await;
    let position = server.writer.latest();
    assert!(server.log.contains(&position).await.unwrap());
    sleep(Duration::from_secs(100)).await;
    drop(server);
    // A log that has just been opened has every tick of its files again.
    let log = reopen(folder.path()).await.unwrap();
    assert!(log.ticks.read(position.next - 1).await.is_ok());
    assert_eq!(log.contains(&position).await.unwrap_err().code, Code::HistoryGone);
}

/// A real file system of 8 MiB, which only root can make.
struct SmallDisk(TempDir);

impl SmallDisk {
    fn mount() -> Option<Self> {
        let folder = tempdir().unwrap();
        let mount = Command::new("mount").args(["-t", "tmpfs", "-o", "size=8m", "tmpfs"]).arg(folder.path()).output();
        mount.is_ok_and(|mount| mount.status.success()).then(|| Self(folder))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(self.0.path()).status().ok();
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_refuses_input_loses_nothing_and_recovers() {
    let Some(disk) = SmallDisk::mount() else { return eprintln!("skipped: cannot mount a small disk") };
    let data = disk.0.path().join("data");
    let ballast = disk.0.path().join("ballast");
    let clock = RuntimeClock::from(START);
    let server = Server::start(Log::open(&data).unwrap(), clock.clone());
    let now = |id| numbered(id, rows([(id, clock.now().unwrap())]));
    server.create(scans()).await;
    server.writer.submit(now(1)).await.unwrap();

    fs::write(&ballast, vec![0; 8 << 20]).unwrap_err();
    assert_eq!(server.writer.submit(now(2)).await.unwrap_err().code, Code::DiskFull);
    assert_eq!(server.writer.check_input().await.unwrap_err().code, Code::DiskFull);
    let before = server.writer.head().await.unwrap().time;
    sleep(Duration::from_secs(1)).await;
    assert!(server.writer.head().await.unwrap().time > before, "ticks go on in the room that they had set aside");

    // Long enough to use up that room too, and then a restart with not a byte to spare.
    sleep(Duration::from_hours(1)).await;
    drop(server);
    let server = Server::start(reopen(&data).await.unwrap(), clock.clone());
    assert_eq!(server.writer.submit(now(2)).await.unwrap_err().code, Code::DiskFull);
    assert_eq!(server.ids().await.unwrap(), [1]);

    fs::remove_file(&ballast).unwrap();
    assert!(!server.writer.submit(now(2)).await.unwrap().duplicate);
    assert_eq!(server.ids().await.unwrap(), [1, 2]);
}

/// Writes rows that don't compress, until they are refused.
async fn fill(server: &Server) {
    let mut random = fastrand::Rng::with_seed(0);
    let refusal = loop {
        if let Err(error) = server.writer.submit(batch(rows((0..9_000).map(|_| (random.i64(..), START))))).await {
            break error;
        }
    };
    assert_eq!(refusal.code, Code::DiskFull);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_rows_have_filled_empties_as_they_expire() {
    let Some(disk) = SmallDisk::mount() else { return eprintln!("skipped: cannot mount a small disk") };
    let server = Server::start(Log::open(disk.0.path()).unwrap(), RuntimeClock::from(START));
    server.create(Table { lateness: None, retention: Some(Duration::from_secs(200)), ..scans() }).await;
    fill(&server).await;
    sleep(Duration::from_secs(100)).await;
    assert_eq!(server.log.blobs.list("segments").await.unwrap(), [], "there was room left to compact them");
    fill(&server).await;
    sleep(Duration::from_secs(200)).await;
    assert_eq!(server.log.blobs.list("tables").await.unwrap(), []);
    server.writer.submit(batch(rows([(1, START)]))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_disk_too_full_to_compact_on_is_cured_by_dropping_a_table() {
    let Some(disk) = SmallDisk::mount() else { return eprintln!("skipped: cannot mount a small disk") };
    let server = Server::start(Log::open(disk.0.path()).unwrap(), RuntimeClock::from(START));
    server.create(scans()).await;
    fill(&server).await;
    fs::write(disk.0.path().join("ballast"), vec![0; 3 << 20]).unwrap();
    sleep(Duration::from_secs(100)).await;
    assert_ne!(server.log.blobs.list("segments").await.unwrap(), []);

    server.edit(Edit::Drop("scans".into())).await;
    sleep(Duration::from_secs(100)).await;
    assert_eq!(server.log.blobs.list("segments").await.unwrap(), []);
}
