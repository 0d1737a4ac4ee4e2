//! Saves and loads checkpoint parts that hold a hand-written view or hand-made pages. The crate's own tests cover the
//! checkpoints of a running replica.

use std::collections::HashSet;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use deltaflow_dataflow::{Command, Engine, EngineReport, Install, MemoryBudget, RowStore, Shape, TraceId};
use deltaflow_ir::{Graph, Node};
use deltaflow_model::{Chunk, DiskSpace, Field, Op, Table, TableId, Type};
use deltaflow_state::{Page, PageBlock, Run, StateImage};
use futures::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;

use super::manifest::{CheckpointManifest, MANIFEST};
use super::*;
use crate::feed::tests::{RandomView, count, counters, gain_many_rows, spill_through};
use crate::feed::{Feed, ViewFeed};

const REPLICA: Incarnation = Incarnation { nonce: 1, processes: 1, threads: 1 };

struct Bench {
    directory: TempDir,
    folder: Arc<CheckpointFolder>,
    ledger: CheckpointLedger,
    view: Arc<ViewFeed>,
    _feed: Feed,
}

impl Bench {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let (feed, mut views) = counters(1);
        let folder = CheckpointFolder::new(directory.path().join("checkpoints"));
        Self { directory, folder, ledger: CheckpointLedger::default(), view: views.remove(0), _feed: feed }
    }

    fn run_and_save(&mut self) -> io::Result<PartId> {
        count(&self.view, 10);
        self.save()
    }

    fn save(&mut self) -> io::Result<PartId> {
        let id = part(self.view.complete().unwrap().0, REPLICA, 0);
        let views = vec![(self.view.id(), self.view.history().unwrap())];
        let head = CheckpointHead {
            place: Default::default(),
            pool: 0,
            build: Default::default(),
            position: Position::default(),
            views,
            messages: Default::default(),
        };
        self.ledger.save(&self.folder, id, CheckpointPart { workers: Vec::new(), head: Some(head) }).map(|()| id)
    }

    async fn load(&self, id: PartId) -> io::Result<History> {
        let loading = PartLoader::begin(&self.folder, id, None).await?;
        Ok(loading.finish(MemoryBudget::unbounded()).await?.0.head.unwrap().views.remove(0).1)
    }

    /// Loads a part that [`save_pages`](Self::save_pages) wrote, and continues from it as a restarted replica would.
    async fn load_run(
        &mut self,
        id: PartId,
        download: Option<Download>,
        memory: &Arc<MemoryBudget>,
    ) -> io::Result<Arc<Run>> {
        let (part, ledger) = PartLoader::begin(&self.folder, id, download).await?.finish(memory.clone()).await?;
        self.ledger = ledger;
        Ok(part.workers[0].traces[0].1.clone().into_runs().remove(0))
    }

    /// Copies a part from `sender`, and returns its run and the bytes that were sent.
    async fn fetch(&mut self, sender: &Self, id: PartId) -> io::Result<(Arc<Run>, u64)> {
        let held = self.folder.held_extents().await;
        let pieces: Vec<_> = sender.folder.upload(id, held.clone()).await?.try_collect().await?;
        let sent_bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
        let download = Download { pieces: stream::iter(pieces).map(Ok).boxed(), held };
        Ok((self.load_run(id, Some(download), &MemoryBudget::unbounded()).await?, sent_bytes))
    }

    fn save_pages(&mut self, time: u64, trace: TraceId, pages: &[Arc<Page>]) -> PartId {
        let mut run = Run::new(&MemoryBudget::unbounded());
        let id = part(time, REPLICA, 0);
        pages.iter().for_each(|page| run.push_page(page.clone()));
        let workers = vec![WorkerState {
            traces: vec![(trace, StateImage::from(vec![Arc::new(run)]))],
            ..WorkerState::default()
        }];
        self.ledger.save(&self.folder, id, CheckpointPart { workers, head: None }).unwrap();
        id
    }

    fn data_bytes(&self) -> u64 {
        self.folder.data_file_bytes().values().sum()
    }

    fn path(&self) -> PathBuf {
        self.directory.path().join("checkpoints")
    }

    fn files(&self) -> HashSet<PathBuf> {
        fs::read_dir(self.path()).unwrap().map(|entry| entry.unwrap().path()).collect()
    }
}

impl CheckpointFolder {
    /// Overwrites the bodies of all pages, and leaves sound whatever loading reads. Returns `false` if the folder has
    /// no part, or one that lacks a file.
    pub(crate) fn damage_every_page(&self) -> bool {
        let parts = self.names().filter_map(|name| PartId::from_name(&name));
        let Ok(parts) = parts.map(|part| self.open(part)).collect::<io::Result<Vec<_>>>() else { return false };
        for (file, extent) in parts.iter().flat_map(|part| &part.extents) {
            file.handle.write_all_at(&vec![7; extent.body_bytes], extent.envelope().end).unwrap();
        }
        !parts.is_empty()
    }
}

fn part(time: u64, by: Incarnation, process: usize) -> PartId {
    PartId { checkpoint: CheckpointId { time: CommitTime(time), by }, process }
}

fn bytes(files: impl IntoIterator<Item: AsRef<Path>>) -> u64 {
    files.into_iter().map(|file| fs::metadata(file).unwrap().len()).sum()
}

fn times(history: &History) -> Vec<CommitTime> {
    history.updates.iter().map(|update| update.time()).collect()
}

#[tokio::test]
async fn each_checkpoint_writes_only_what_is_new_and_the_folder_levels_off() {
    let mut bench = Bench::new();
    bench.run_and_save().unwrap();
    let first_bytes = bytes(bench.files());
    for _ in 0..30 {
        let before = bench.files();
        let id = bench.run_and_save().unwrap();
        assert_eq!(times(&bench.load(id).await.unwrap()), times(&bench.view.history().unwrap()));
        assert!(bytes(bench.files().difference(&before)) < 2 * first_bytes);
        assert!(bytes(bench.files()) < 10 * first_bytes);
        assert_eq!(bench.folder.parts().await.len(), 2);
    }
}

#[tokio::test]
async fn a_history_is_loaded_as_it_was_although_some_of_its_updates_have_spilled_since_an_earlier_checkpoint() {
    let checksums = |history: History| {
        Vec::from_iter(history.updates.iter().map(|update| (update.time(), update.changes().rows.checksum())))
    };
    // Two checkpoints write three updates each. The spill then ends at each of those in turn.
    let mut wrong = Vec::new();
    for last_spilled in 0..6 {
        let mut bench = Bench::new();
        for _ in 0..2 {
            (0..3).for_each(|_| gain_many_rows(&bench.view));
            bench.save().unwrap();
        }
        spill_through(&bench.view, times(&bench.view.history().unwrap())[last_spilled]);
        assert!(bench.view.history().unwrap().updates[last_spilled].has_runs());
        gain_many_rows(&bench.view);
        let id = bench.save().unwrap();
        let is_same = checksums(bench.load(id).await.unwrap()) == checksums(bench.view.history().unwrap());
        wrong.extend((!is_same).then_some(last_spilled));
    }
    assert_eq!(wrong, [0; 0]);
}

#[tokio::test]
async fn a_history_is_loaded_as_it_was_whatever_happens_to_it_between_saves_and_restarts() {
    // Few seeds besides the last notice if a piece is reused for a group that begins at another time.
    for seed in [0, 1, 2, 67] {
        let mut bench = Bench::new();
        let budget_bytes = [1 << 20, 1 << 30][seed as usize % 2];
        let memory = MemoryBudget::new(budget_bytes, bench.directory.path().into());
        let mut random = RandomView::new(seed, &RowStore::new(&memory));
        let start = random.view.readable_from().unwrap();
        for round in 0..25 {
            (0..=random.below(16)).for_each(|_| random.step());
            bench.view = random.view.clone();
            let id = bench.save().unwrap();
            let loading = PartLoader::begin(&bench.folder, id, None).await.unwrap();
            let (part, ledger) = loading.finish(memory.clone()).await.unwrap();
            let history = part.head.unwrap().views.remove(0).1;
            random.assert_matches(&history, &format!("seed {seed}, round {round}"));
            if random.below(4) == 0 {
                random.restore(history);
                bench.ledger = ledger;
            }
        }
        assert!(random.view.readable_from().unwrap() > start, "seed {seed} trims nothing");
    }
}

#[tokio::test]
async fn a_history_is_loaded_as_it_was_although_updates_are_bundled_between_saves_and_restarts() {
    for seed in 0..2 {
        let mut bench = Bench::new();
        let memory = MemoryBudget::new([1 << 20, 1 << 30][seed as usize], bench.directory.path().into());
        let mut random = RandomView::new(seed, &RowStore::new(&memory));
        let mut bundled_rounds = 0;
        for round in 0..12 {
            (0..=random.below(60)).for_each(|_| random.step());
            bundled_rounds += usize::from(random.bundle());
            let case = format!("seed {seed}, round {round}");
            random.assert_matches(&random.view.history().unwrap(), &case);
            bench.view = random.view.clone();
            let id = bench.save().unwrap();
            let loading = PartLoader::begin(&bench.folder, id, None).await.unwrap();
            let (part, ledger) = loading.finish(memory.clone()).await.unwrap();
            let history = part.head.unwrap().views.remove(0).1;
            random.assert_matches(&history, &case);
            if random.below(4) == 0 {
                random.restore(history);
                bench.ledger = ledger;
            }
        }
        assert!(bundled_rounds > 3, "seed {seed} had bundles in {bundled_rounds} rounds");
    }
}

/// Builds the pages of a table of many serial numbers, each beside a random number.
fn pages() -> (TraceId, Vec<Arc<Page>>) {
    pages_keyed_by(0)
}

/// The same, with the serial number (0) or the random number (1) as the key.
fn pages_keyed_by(column: usize) -> (TraceId, Vec<Arc<Page>>) {
    const ROWS: usize = 4_000_000;
    let table = Table {
        key: vec![column],
        ..Table::new(TableId(1), "", vec![Field { name: String::new(), ty: Type::Int8, nullable: false }; 2])
    };
    let (sender, reports) = std::sync::mpsc::channel();
    let mut graph = Graph::default();
    let tables = vec![graph.add(Node::Table(table))];
    let rows = Vec::from_iter(0..ROWS as i64);
    let mut engine = Engine::start(Shape::alone(1), Vec::new(), move |report| drop(sender.send(report)));
    engine.send(Command::Tick { time: CommitTime(1), batches: Vec::new() });
    engine.send(Install { graph, tables, ..Install::default() }.into());
    let noise = Vec::from_iter(rows.iter().map(|row| row.wrapping_mul(0x5851_f42d_4c95_7f2d)));
    let batches = vec![(TableId(1), Op::Upsert, Chunk::new(vec![rows.into(), noise.into()], vec![1; ROWS]))];
    engine.send(Command::Tick { time: CommitTime(2), batches });
    engine.send(Command::Checkpoint { views: Vec::new(), fallback: CommitTime::default() });
    let state =
        reports.iter().find_map(|it| if let EngineReport::Checkpoint { state, .. } = it { Some(state) } else { None });
    let (trace, image) = state.unwrap().traces.remove(0);
    let runs = image.into_runs();
    (trace, runs.iter().flat_map(|run| run.pages()).cloned().collect())
}

fn encoded(pages: &[Arc<Page>]) -> Vec<u8> {
    let PageBlock { headers, bodies } = PageBlock::new(pages).unwrap();
    [postcard::to_stdvec(&headers).unwrap(), bodies].concat()
}

#[tokio::test]
async fn a_run_that_takes_over_most_of_anothers_pages_is_mostly_not_written_again() {
    let mut bench = Bench::new();
    let (trace, mut pages) = pages();
    let mut first_bytes = None;
    fs::create_dir(bench.path()).unwrap();
    for (time, left_out) in [(1, 0), (2, 100), (3, 0), (4, 300)] {
        pages.remove(left_out);
        let before = bench.files();
        let id = bench.save_pages(time, trace, &pages);
        let written = bytes(bench.files().difference(&before));
        assert!(time == 1 || written < first_bytes.unwrap() / 5, "{written} bytes of {first_bytes:?}");
        first_bytes.get_or_insert(written);

        let loading = PartLoader::begin(&bench.folder, id, None).await.unwrap();
        let (loaded, ledger) = loading.finish(MemoryBudget::unbounded()).await.unwrap();
        let loaded = loaded.workers[0].traces[0].1.clone().into_runs()[0].pages().to_vec();
        assert!(encoded(&loaded) == encoded(&pages));
        if time == 2 {
            pages = loaded;
            bench.ledger = ledger;
        }
    }
}

#[tokio::test]
async fn listed_runs_are_opened_from_their_directory_and_it_is_written_only_once() {
    let mut bench = Bench::new();
    let spill = TempDir::new().unwrap();
    let (trace, pages) = pages_keyed_by(1);
    // With so little memory, each run is listed as soon as it has been made.
    let memory = MemoryBudget::new(1 << 20, spill.path().into());
    let mut runs = Vec::new();
    for pages in pages.chunks(50).take(4) {
        let mut run = Run::new(&memory);
        pages.iter().for_each(|page| run.push_page(page.clone()));
        runs.push(Arc::new(run));
        Run::make_room_for_loading(&mut runs);
    }
    let ids = |runs: &[Arc<Run>]| Vec::from_iter(runs.iter().map(|run| run.membership().unwrap().id));
    let saved_ids = ids(&runs);

    let mut written = Vec::new();
    for id in [1, 2].map(|time| part(time, REPLICA, 0)) {
        let before = bench.data_bytes();
        let workers = vec![WorkerState { traces: vec![(trace, StateImage::from(runs))], ..WorkerState::default() }];
        bench.ledger.save(&bench.folder, id, CheckpointPart { workers, head: None }).unwrap();
        written.push(bench.data_bytes() - before);

        let loading = PartLoader::begin(&bench.folder, id, None).await.unwrap();
        let (mut loaded, ledger) = loading.finish(MemoryBudget::unbounded()).await.unwrap();
        bench.ledger = ledger;
        runs = loaded.workers.remove(0).traces.remove(0).1.into_runs();
        assert_eq!(ids(&runs), saved_ids);
    }
    assert!(written[0] > 0 && written[1] == 0, "{written:?}");
}

/// There is nowhere to spill to, so whatever leaves memory can only be in the checkpoint.
#[tokio::test]
async fn cold_pages_are_read_from_the_checkpoint_even_after_it_is_swept() {
    let mut bench = Bench::new();
    let (trace, pages) = pages();
    let saved = bench.save_pages(1, trace, &pages);
    let memory = MemoryBudget::new(100_000, "/no/such/folder".into());
    let run = bench.load_run(saved, None, &memory).await.unwrap();

    let expected = encoded(&pages);
    let few = run.pages()[..64].to_vec();
    drop(pages);
    for (time, pages) in [(2, &run.pages()[..1500]), (3, &run.pages()[..1500]), (4, &few), (5, &few)] {
        bench.save_pages(time, trace, pages);
        assert!(encoded(run.pages()) == expected);
    }
}

#[tokio::test]
async fn two_runs_that_begin_with_the_same_page_both_stay_in_the_older_checkpoint() {
    let mut bench = Bench::new();
    let (trace, pages) = pages();
    let runs = [pages[..200].to_vec(), [&pages[..1], &pages[200..400]].concat()].map(|pages| {
        let mut run = Run::new(&MemoryBudget::unbounded());
        pages.into_iter().for_each(|page| run.push_page(page));
        Arc::new(run)
    });
    let expected = encoded(runs[0].pages());
    drop(pages);
    let older = part(1, REPLICA, 0);
    let workers =
        vec![WorkerState { traces: vec![(trace, StateImage::from(Vec::from(runs)))], ..WorkerState::default() }];
    bench.ledger.save(&bench.folder, older, CheckpointPart { workers, head: None }).unwrap();
    bench.save_pages(2, trace, &[]);
    let run = bench.load_run(older, None, &MemoryBudget::unbounded()).await.unwrap();
    assert!(encoded(run.pages()) == expected);
}

#[tokio::test]
async fn pages_that_nobody_needs_are_punched_out_but_not_from_under_a_reader() {
    let mut bench = Bench::new();
    let (trace, mut pages) = pages();
    let first = bench.save_pages(1, trace, &pages);
    let expected = encoded(&pages);
    let whole_bytes = bench.data_bytes();
    let pieces = bench.folder.upload(first, Vec::new()).await.unwrap();
    pages.truncate(pages.len() / 5 * 3);
    (2..5).for_each(|time| _ = bench.save_pages(time, trace, &pages));
    let mut receiver = Bench::new();
    let download = Download { pieces, held: Vec::new() };
    let copy = receiver.load_run(first, Some(download), &MemoryBudget::unbounded()).await.unwrap();
    assert!(encoded(copy.pages()) == expected);

    // The reader drops its leases on another thread, so several saves may pass before the holes are punched.
    let is_punched = |time| {
        bench.save_pages(time, trace, &pages);
        bench.data_bytes() < whole_bytes / 4 * 3
    };
    assert!((5..1000).any(is_punched));
}

const FULL_DISK: DiskSpace = DiskSpace { total_bytes: 1 << 40, free_bytes: 255 << 20 };

#[tokio::test]
async fn a_full_disk_costs_a_part_that_a_restart_could_use_only_if_state_was_dropped() {
    for (is_loaded, is_dropped) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut bench = Bench::new();
        let (trace, pages) = pages();
        let id = bench.save_pages(1, trace, &pages);
        if is_loaded {
            bench.load_run(id, None, &MemoryBudget::unbounded()).await.unwrap();
        }
        drop(pages);
        let traces = HashSet::from_iter((!is_dropped).then_some(trace));
        let began = Instant::now();
        let is_given_up_after = |seconds| {
            bench.ledger.note_full_disk(FULL_DISK, &traces, began + Duration::from_secs(seconds));
            bench.ledger.is_empty()
        };
        assert_eq!([0, 100, 130].map(is_given_up_after), [is_dropped, is_dropped, true]);
    }
}

#[tokio::test]
async fn a_part_that_follows_one_that_was_given_up_is_whole_and_frees_what_had_died() {
    let mut bench = Bench::new();
    let (trace, mut pages) = pages();
    bench.save_pages(1, trace, &pages);
    let whole_bytes = bench.data_bytes();
    pages.truncate(pages.len() / 5);
    bench.ledger.note_full_disk(FULL_DISK, &HashSet::new(), Instant::now());
    let next = bench.save_pages(2, trace, &pages);
    assert!(bench.data_bytes() < whole_bytes / 2);
    let loaded = bench.load_run(next, None, &MemoryBudget::unbounded()).await.unwrap();
    assert!(encoded(loaded.pages()) == encoded(&pages));
}

#[tokio::test]
async fn loading_a_part_leaves_its_pages_and_their_indexes_on_disk() {
    let mut bench = Bench::new();
    let (trace, pages) = pages();
    let id = bench.save_pages(1, trace, &pages);
    let memory = MemoryBudget::unbounded();
    let run = bench.load_run(id, None, &memory).await.unwrap();
    assert!(memory.used_bytes() < run.bytes() / 20, "{} of {} bytes are in memory", memory.used_bytes(), run.bytes());
    assert!(encoded(run.pages()) == encoded(&pages));
}

#[tokio::test]
async fn a_fetched_part_is_a_checkpoint_of_the_same_size_and_is_not_fetched_twice() {
    let mut sender = Bench::new();
    let mut receiver = Bench::new();
    let (trace, pages) = pages();
    let first = sender.save_pages(1, trace, &pages[..1800]);
    let (run, first_bytes) = receiver.fetch(&sender, first).await.unwrap();
    assert!(encoded(run.pages()) == encoded(&pages[..1800]));
    assert_eq!(receiver.folder.parts().await, [first]);
    receiver.save_pages(2, trace, run.pages());
    assert!(receiver.data_bytes() < sender.data_bytes() / 10 * 11);

    let later = sender.save_pages(3, trace, &pages);
    let (run, later_bytes) = receiver.fetch(&sender, later).await.unwrap();
    assert!(encoded(run.pages()) == encoded(&pages));
    assert!(later_bytes < first_bytes / 5, "{later_bytes} bytes were sent after {first_bytes}");
}

#[tokio::test]
async fn a_page_found_damaged_after_loading_rules_out_its_checkpoint_until_it_is_fetched_again() {
    let mut sender = Bench::new();
    let mut receiver = Bench::new();
    let (trace, pages) = pages();
    let id = sender.save_pages(1, trace, &pages);
    let (run, _) = receiver.fetch(&sender, id).await.unwrap();
    assert!(receiver.folder.damage_every_page());
    assert!(PageBlock::new(run.pages()).is_err_and(|error| error.kind() == io::ErrorKind::InvalidData));
    assert!(receiver.load_run(id, None, &MemoryBudget::unbounded()).await.is_err());

    // The old pages still have the damaged file open, and must not delete the new copy of it.
    let (repaired, _) = receiver.fetch(&sender, id).await.unwrap();
    assert!(PageBlock::new(run.pages()).is_err());
    assert!(encoded(repaired.pages()) == encoded(&pages));
    assert!(receiver.load_run(id, None, &MemoryBudget::unbounded()).await.is_ok());
}

#[tokio::test]
async fn a_sender_that_finds_damage_passes_none_on_and_saves_the_pages_again() {
    let mut sender = Bench::new();
    let mut receiver = Bench::new();
    let (trace, pages) = pages();
    let damaged = sender.save_pages(1, trace, &pages);
    assert!(sender.folder.damage_every_page());
    assert!(receiver.fetch(&sender, damaged).await.is_err());

    let next = sender.save_pages(2, trace, &pages);
    let (run, _) = receiver.fetch(&sender, next).await.unwrap();
    assert!(encoded(run.pages()) == encoded(&pages));
}

#[tokio::test]
async fn a_file_that_is_altered_cut_short_or_missing_is_noticed() {
    let mut bench = Bench::new();
    let id = bench.run_and_save().unwrap();
    for file in bench.files() {
        let whole = fs::read(&file).unwrap();
        let mut altered = whole.clone();
        altered[whole.len() / 2] ^= 1;
        for damaged in [&altered[..], &whole[..whole.len() - 1], &[]] {
            fs::write(&file, damaged).unwrap();
            assert!(bench.load(id).await.is_err());
        }
        // A data file that was found damaged has been deleted already.
        fs::remove_file(&file).ok();
        assert!(!file.exists());
        assert!(bench.load(id).await.is_err());
        fs::write(&file, whole).unwrap();
    }
    assert!(bench.load(id).await.is_ok());
}

#[tokio::test]
async fn state_of_another_version_is_refused() {
    let mut bench = Bench::new();
    let id = bench.run_and_save().unwrap();
    let path = bench.path().join(id.name());
    let manifest: CheckpointManifest = MANIFEST.decode(&fs::read(&path).unwrap()).unwrap();
    fs::write(&path, MANIFEST.encode(&CheckpointManifest { state_version: manifest.state_version + 1, ..manifest }))
        .unwrap();
    assert!(bench.load(id).await.unwrap_err().to_string().contains("version"));
}

#[tokio::test]
async fn a_save_that_fails_costs_only_itself() {
    let mut bench = Bench::new();
    bench.run_and_save().unwrap();
    fs::remove_dir_all(bench.path()).unwrap();
    fs::write(bench.path(), "in the way").unwrap();
    assert!(bench.run_and_save().is_err());

    fs::remove_file(bench.path()).unwrap();
    let id = bench.run_and_save().unwrap();
    assert_eq!(times(&bench.load(id).await.unwrap()), times(&bench.view.history().unwrap()));
}

#[test]
fn the_choice_is_whole_of_one_incarnation_and_by_preference_of_the_right_shape_and_at_hand() {
    let [ours, replica, next] = [1, 2, 3].map(|nonce| Incarnation { nonce, processes: 2, threads: 1 });
    let held = [
        (0, part(10_000, ours, 0)),
        (1, part(10_000, ours, 1)),
        (0, part(20_000, ours, 0)),
        (2, part(20_000, replica, 0)),
        (3, part(20_000, replica, 1)),
        (0, part(90_000, REPLICA, 0)),
    ];
    let sources = |skipped: &[PartId]| {
        let skipped = skipped.iter().map(|part| part.checkpoint).collect();
        choose(next, &[0, 1], &held, &skipped).map(|choice| choice.sources)
    };
    assert_eq!(sources(&[]), Some(vec![0, 1]));
    assert_eq!(sources(&[held[0].1]), Some(vec![2, 3]));
    assert_eq!(sources(&[held[0].1, held[3].1]), Some(vec![0]));
    assert_eq!(sources(&[held[0].1, held[3].1, held[5].1]), None);
}
