//! What every process of a replica does: it runs its share of the engine, and saves its part of each checkpoint.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{Command, Engine, EngineReport, Inbox, Shape, WorkerState};
use deltaflow_log::Position;
use deltaflow_model::{Code, CommitTime, Error, ViewId};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::mpsc;

use crate::Host;
use crate::checkpoint::{
    CheckpointFolder, CheckpointHead, CheckpointId, CheckpointLedger, CheckpointPart, Incarnation, PartId,
};
use crate::stats::SharedHealth;
use crate::threads::blocking;

pub(crate) const STATS_EVERY: Duration = Duration::from_secs(1);
/// A partial checkpoint is given up after this long, since one of its views must have begun to lag too.
pub(super) const PARTIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a leader that is starting looks whether its members have loaded a partial checkpoint.
const MEMBERS_POLLED_EVERY: Duration = Duration::from_millis(20);

/// One process's share of a replica's engine.
pub(crate) struct Process {
    /// The engine is `None` only while the process is being dropped.
    engine: Option<Engine>,
    failure: mpsc::Receiver<String>,
    pub(super) health: SharedHealth,
}

/// What has become of a process's part of a checkpoint. The checkpoint has the greatest outcome of its parts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PartOutcome {
    Saved,
    /// The process's disk did not take the part.
    Failed,
    /// Something that the part must hold was dropped or had failed before it reached the checkpoint's time.
    Abandoned,
}

/// One worker's answer to a checkpoint that it has not abandoned.
struct HandedIn {
    worker: usize,
    state: WorkerState,
    /// The time of the earlier checkpoint that is to be kept.
    fallback: CommitTime,
}

/// Collects the worker threads' states for each checkpoint, and saves them as this process's part.
pub(crate) struct Saver {
    /// Each worker's state at a checkpoint, or `None` from a worker that has abandoned the checkpoint.
    states: mpsc::Receiver<(CommitTime, Option<HandedIn>)>,
    /// Ends the process, as a failure of its engine does.
    fail: mpsc::WeakSender<String>,
    /// The fallback of the checkpoint that was last collected.
    fallback: CommitTime,
    partial_states: PartialStates,
    ledger: Arc<Mutex<CheckpointLedger>>,
    folder: Arc<CheckpointFolder>,
    incarnation: Incarnation,
    process: usize,
    health: SharedHealth,
    pub(super) every: Duration,
    /// The CPU time that the last save took.
    pub(super) cost: Duration,
}

/// Collects and saves partial checkpoints, while the [`Saver`] waits for a whole one.
pub(crate) struct PartialSaver {
    states: PartialStates,
    ledger: Arc<Mutex<CheckpointLedger>>,
    folder: Arc<CheckpointFolder>,
    incarnation: Incarnation,
    process: usize,
    is_from_checkpoint: bool,
    /// The tick at which the last partial checkpoint was begun, or `None` if that was cancelled before its tick was known.
    begun_at: Option<CommitTime>,
}

/// Where the workers hand in their states for a partial checkpoint. States that nobody waits for are dropped.
type PartialStates = Arc<Mutex<Option<mpsc::UnboundedSender<(CommitTime, usize, WorkerState)>>>>;

impl Process {
    /// Starts the engine. `publish` receives the reports on views and tables, which only the first process gets.
    pub(crate) fn start(
        host: &Host,
        incarnation: Incarnation,
        shape: Shape,
        restored: Vec<WorkerState>,
        ledger: CheckpointLedger,
        health: &SharedHealth,
        publish: impl Fn(EngineReport) + Send + Sync + 'static,
    ) -> (Self, Saver) {
        let (fail, failure) = mpsc::channel(1);
        // This channel never fills, since a checkpoint starts only when every process has finished the last.
        let (hand_in, states) = mpsc::channel(shape.threads);
        let folder = host.folder.clone();
        let process = shape.process;
        let every = host.checkpoint_every;
        // A fifth of the interval is a second. The ticks between two slices then leave a backfill idle for about a fifth
        // of the time, which is slack for a slower replica.
        let shape = Shape { slice_work: every / 5, ..shape };
        let fail_saver = fail.downgrade();
        let partial_states = PartialStates::default();
        let hand_in_partial = partial_states.clone();
        let engine = Engine::start(shape, restored, move |report| match report {
            EngineReport::Failed(reason) => drop(fail.try_send(reason)),
            EngineReport::Checkpoint { time, worker, state, fallback } => {
                drop(hand_in.try_send((time, Some(HandedIn { worker, state, fallback }))))
            }
            EngineReport::CheckpointAbandoned { time } => drop(hand_in.try_send((time, None))),
            EngineReport::PartialCheckpoint { time, worker, state } => {
                hand_in_partial.lock().as_ref().inspect(|states| drop(states.send((time, worker, state))));
            }
            report => publish(report),
        });
        health.lock().memory = Some(host.memory.clone());
        health.lock().sketches = Some(engine.table_sketches());
        health.lock().snapshots = Some(engine.table_snapshots());
        let ledger = Arc::new(Mutex::new(ledger));
        let saver = Saver {
            states,
            fail: fail_saver,
            fallback: CommitTime::default(),
            partial_states,
            ledger,
            folder,
            incarnation,
            process,
            health: health.clone(),
            every,
            cost: Duration::ZERO,
        };
        (Self { engine: Some(engine), failure, health: health.clone() }, saver)
    }

    /// Runs a process other than the first, until the engine fails.
    pub(crate) async fn assist(mut self, mut saver: Saver, outcomes: mpsc::Sender<PartOutcome>) -> Error {
        let saving = async {
            loop {
                let outcome = match saver.collect().await {
                    (time, Some(workers)) => saver.save(time, workers, None).await,
                    (_, None) => PartOutcome::Abandoned,
                };
                outcomes.send(outcome).await.ok();
            }
        };
        let mut saving = std::pin::pin!(saving);
        let mut stats = tokio::time::interval(STATS_EVERY);
        loop {
            tokio::select! {
                biased;
                error = self.failed() => return error,
                never = &mut saving => return never,
                _ = stats.tick() => self.note_stats(),
            }
        }
    }

    /// Gives a process other than the first its `states` from a partial checkpoint, which the first may come to install.
    pub(crate) fn stage(&self, states: Vec<WorkerState>) {
        self.engine.as_ref().expect("the engine runs until dropped").stage(states);
    }

    /// Waits to hear whether all the other processes have loaded their parts of this partial `checkpoint`.
    pub(super) async fn members_have(&mut self, checkpoint: CheckpointId) -> bool {
        while self.health.lock().members_partial.len() + 1 < checkpoint.by.processes {
            tokio::time::sleep(MEMBERS_POLLED_EVERY).await;
        }
        self.health.lock().members_partial.iter().all(|&loaded| loaded == Some(checkpoint))
    }

    pub(super) fn send(&mut self, command: Command) {
        self.engine.as_mut().expect("the engine runs until dropped").send(command);
    }

    pub(super) fn inbox(&self) -> Inbox {
        self.engine.as_ref().expect("the engine runs until dropped").inbox()
    }

    /// For each view, the time before which this shard has sent all that other shards need for it.
    pub(super) fn sent_before(&self) -> BTreeMap<ViewId, CommitTime> {
        self.engine.as_ref().expect("the engine runs until dropped").sent_before()
    }

    pub(super) fn note_stats(&self) {
        let stats = self.engine.as_ref().expect("the engine runs until dropped").stats();
        self.health.lock().workers = stats;
    }

    /// Resolves when the engine fails. It is safe to cancel.
    pub(super) async fn failed(&mut self) -> Error {
        let reason = self.failure.recv().await.unwrap_or_else(|| "its workers have gone".into());
        Error::new(Code::Unavailable, format!("the dataflow has stopped: {reason}"))
    }
}

impl Drop for Process {
    /// Drops the engine on another thread, since joining its workers and freeing their state would delay heartbeats.
    fn drop(&mut self) {
        let engine = self.engine.take();
        std::thread::spawn(move || drop(engine));
    }
}

impl Saver {
    pub(crate) fn for_partial_checkpoints(&self, is_from_checkpoint: bool) -> PartialSaver {
        let Self { partial_states, ledger, folder, incarnation, .. } = self;
        PartialSaver {
            states: partial_states.clone(),
            ledger: ledger.clone(),
            folder: folder.clone(),
            incarnation: *incarnation,
            process: self.process,
            is_from_checkpoint,
            begun_at: Some(CommitTime::default()),
        }
    }

    pub(super) fn other_processes(&self) -> usize {
        self.incarnation.processes - 1
    }

    /// Waits for all of this process's workers to answer a checkpoint. If any of them abandoned it, no states are
    /// returned.
    pub(super) async fn collect(&mut self) -> (CommitTime, Option<Vec<WorkerState>>) {
        let mut answers = Vec::new();
        while answers.len() < self.incarnation.threads {
            answers.push(self.states.recv().await.expect("the engine outlives its saver's work"));
        }
        let time = answers[0].0;
        assert!(answers.iter().all(|(at, _)| *at == time), "workers handed in states of different times");
        answers[0].1.as_ref().inspect(|answer| self.fallback = answer.fallback);
        let by_worker = |(_, answer): (_, Option<HandedIn>)| answer.map(|it| (it.worker, it.state));
        let states: Option<BTreeMap<_, _>> = answers.into_iter().map(by_worker).collect();
        (time, states.map(|states| states.into_values().collect()))
    }

    /// Saves this process's part. If that fails, the next restart will replay more of the
    /// log, and the worker no longer counts as caught up.
    pub(super) async fn save(
        &mut self,
        time: CommitTime,
        workers: Vec<WorkerState>,
        head: Option<CheckpointHead>,
    ) -> PartOutcome {
        let id = PartId { checkpoint: CheckpointId { time, by: self.incarnation }, process: self.process };
        let ledger = self.ledger.clone();
        let folder = self.folder.clone();
        let taken = Instant::now();
        let fallback = self.fallback;
        let save = move || {
            let mut ledger = ledger.lock();
            let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            let began = cpu_time();
            ledger.note_complete(fallback);
            (ledger.save(&folder, id, CheckpointPart { workers, head }), cpu_time().saturating_sub(began))
        };
        let (outcome, cost) = blocking(save).await;
        self.cost = cost;
        self.health.lock().checkpoint_failure = outcome.as_ref().err().map(ToString::to_string);
        match &outcome {
            Ok(()) => {
                tracing::debug!("saved {} in {:.0?}", id.checkpoint, taken.elapsed());
                self.health.lock().checkpoint_taken = Some(taken);
            }
            // The disk has lost a page that is nowhere else, so no later checkpoint could be saved either.
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                self.fail.upgrade().inspect(|fail| drop(fail.try_send(error.to_string())));
            }
            Err(error) => tracing::warn!("skipping {}: {error}", id.checkpoint),
        }
        if outcome.is_ok() { PartOutcome::Saved } else { PartOutcome::Failed }
    }
}

impl PartialSaver {
    /// Has `begin` start a partial checkpoint, and returns its position and the workers' states. It is safe to cancel.
    ///
    /// One that may be the second at its tick is given up. A late answer to the first, which may be of fewer views, would
    /// pass for an answer to it.
    pub(super) async fn collect(
        &mut self,
        begin: impl Future<Output = Option<Position>>,
    ) -> Option<(Position, Vec<WorkerState>)> {
        let (hand_in, mut answers) = mpsc::unbounded_channel();
        *self.states.lock() = Some(hand_in);
        let last_time = self.begun_at.take();
        let position = begin.await?;
        self.begun_at = Some(position.time);
        if last_time.is_none_or(|time| time == position.time) {
            return None;
        }
        let mut states = BTreeMap::new();
        while states.len() < self.incarnation.threads {
            let (time, worker, state) = answers.recv().await?;
            states.extend((time == position.time).then_some((worker, state)));
        }
        Some((position, states.into_values().collect()))
    }

    /// Saves the parts of a process other than the first. No two partial checkpoints are begun at one tick, so its parts go with
    /// those that the others have for the same time.
    pub(crate) async fn assist(self) -> Infallible {
        loop {
            let (time, workers) = self.overhear().await;
            self.save(time, workers, None).await;
        }
    }

    /// Waits until all the workers have handed in their states for one time.
    async fn overhear(&self) -> (CommitTime, Vec<WorkerState>) {
        let (hand_in, mut answers) = mpsc::unbounded_channel();
        *self.states.lock() = Some(hand_in);
        let mut latest = CommitTime::default();
        let mut states = BTreeMap::new();
        while states.len() < self.incarnation.threads {
            let Ok(Some((time, worker, state))) = tokio::time::timeout(PARTIAL_TIMEOUT, answers.recv()).await else {
                states.clear();
                continue;
            };
            if time > latest {
                latest = time;
                states.clear();
            }
            states.extend((time == latest).then_some((worker, state)));
        }
        (latest, states.into_values().collect())
    }

    /// Saves this process's part of a partial checkpoint. If that fails, a restart only takes longer.
    pub(super) async fn save(&self, time: CommitTime, workers: Vec<WorkerState>, head: Option<CheckpointHead>) {
        let id = PartId::partial(CheckpointId { time, by: self.incarnation }, self.process);
        let ledger = self.ledger.clone();
        let folder = self.folder.clone();
        let part = CheckpointPart { workers, head };
        let is_from_checkpoint = self.is_from_checkpoint;
        let save = move || {
            let mut ledger = ledger.lock();
            // A checkpoint of another shape is in no ledger, so a save would delete it, and the lagging views still need it.
            if is_from_checkpoint && ledger.is_empty() { Ok(()) } else { ledger.save(&folder, id, part) }
        };
        if let Err(error) = blocking(save).await {
            tracing::warn!("skipping {}, of the views that keep up: {error}", id.checkpoint);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_late_answer_to_one_partial_checkpoint_is_not_taken_for_an_answer_to_the_next() {
        let states = PartialStates::default();
        let mut saver = PartialSaver {
            states: states.clone(),
            ledger: Arc::default(),
            folder: CheckpointFolder::new("unused".into()),
            incarnation: Incarnation { nonce: 0, processes: 1, threads: 2 },
            process: 0,
            is_from_checkpoint: false,
            begun_at: Some(CommitTime::default()),
        };
        // Each answer is given as its time and its worker. A checkpoint that lacks one is cancelled, as by a timeout.
        let is_collected = |saver: &mut PartialSaver, time, answers: &[(u64, usize)]| {
            let begin = async {
                for &(time, worker) in answers {
                    states.lock().as_ref()?.send((CommitTime(time), worker, WorkerState::default())).ok()?;
                }
                Some(Position { time: CommitTime(time), ..Position::default() })
            };
            saver.collect(begin).now_or_never().flatten().is_some()
        };
        assert!(!is_collected(&mut saver, 10, &[(10, 0)]));
        assert!(!is_collected(&mut saver, 10, &[(10, 1), (10, 0)]), "the answer of worker 1 may be to the first");
        assert!(!is_collected(&mut saver, 20, &[(10, 1), (20, 0)]));
        assert!(is_collected(&mut saver, 30, &[(20, 1), (30, 0), (30, 1)]));

        // This one is cancelled just as the driver begins it, so its tick is never known.
        assert!(saver.collect(std::future::pending()).now_or_never().is_none());
        assert!(!is_collected(&mut saver, 40, &[(40, 0), (40, 1)]), "both answers may be to that one");
        assert!(is_collected(&mut saver, 50, &[(50, 0), (50, 1)]));
    }
}
