//! Gives each batch its stamp, by appending ticks.
//!
//! Invariant: a new tick is later than every tick before it, even after a restart or a change of leader. There is no
//! election. Every sequencer receives the same notices and follows the same log. The one that wrote the last tick
//! writes the next, the others step in when that is overdue, and the tick store's compare-and-swap settles any race. The
//! sequencer that compacts the log need not lead, and slips in a tick of its own when it must.
//!
//! `journal/every-answer-is-a-tick.md` has the reasons and the figures.

mod definition_turn;
pub(crate) mod proposer;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Catalog;
use deltaflow_model::{Code, Error, Result};
use futures::future::{BoxFuture, Fuse, FusedFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::{SetOnce, mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use self::proposer::Proposer;
use crate::compaction::continuous::BackupTasks;
use crate::compaction::{Compactor, SnapshotOffer};
use crate::entry::TickEntry;
use crate::ledger::Ledger;
use crate::link::{Message, OpenQuestion};
use crate::segment::Header;
use crate::tasks::{Task, spawn, unique_id};
use crate::{Appended, BackupSettings, Clock, Log, SequencerLink, TickIndex, TickPolicy};

/// How many ticks' headers are fetched at once while catching up.
const PREFETCH_TICKS: usize = 16;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Appends ticks, or stands by to take over. While it holds the compaction lease, it also compacts and trims the log.
/// It stops when dropped.
pub struct Sequencer {
    log: Log,
    link: SequencerLink,
    followed: watch::Receiver<Option<TickIndex>>,
    failure: Arc<SetOnce<Error>>,
    _shell: Task,
}

impl Sequencer {
    /// Starts a sequencer with the default [`TickPolicy`] and no limit on its memory. Among standbys, the one with the lowest
    /// `rank` (from 0) takes over first.
    pub fn start(log: Log, clock: Arc<dyn Clock>, rank: u32) -> Self {
        Self::configured(TickPolicy::default(), usize::MAX, log, clock, rank)
    }

    /// Starts a sequencer that ticks by this `policy`. All the sequencers of a log should have the same, or
    /// those with shorter ticks keep taking over. It refuses new producers once it remembers as many as suit a process
    /// with a memory budget of `budget_bytes`.
    pub fn configured(policy: TickPolicy, budget_bytes: usize, log: Log, clock: Arc<dyn Clock>, rank: u32) -> Self {
        Self::with_backup(policy, budget_bytes, log, clock, rank, None)
    }

    /// Like [`configured`](Self::configured), for a log that may have a continuous `backup`. All its sequencers should be told so.
    pub fn with_backup(
        policy: TickPolicy,
        budget_bytes: usize,
        log: Log,
        clock: Arc<dyn Clock>,
        rank: u32,
        backup: Option<BackupSettings>,
    ) -> Self {
        let (link, messages, questions) = SequencerLink::local();
        let failure = Arc::new(SetOnce::new());
        let (progress, followed) = watch::channel(None);
        let mut shell = SequencerShell {
            log: log.clone(),
            clock,
            rank,
            policy,
            budget_bytes,
            messages,
            questions,
            progress,
            compaction_failure: watch::Sender::new(None),
            backup: backup.map(|settings| BackupTasks::new(log.clone(), link.clone(), settings)),
        };
        let report = failure.clone();
        let shell = spawn(async move {
            loop {
                match shell.run().await {
                    Err(error) if error.code == Code::HistoryGone => {
                        tracing::info!("the sequencer starts over: {error}")
                    }
                    Err(error) => break drop(report.set(error)),
                }
            }
        });
        Self { log, link, followed, failure, _shell: shell }
    }

    /// A link to this sequencer alone. [`SequencerLink::serve`] opens it to other processes.
    pub fn link(&self) -> SequencerLink {
        self.link.clone()
    }

    /// Succeeds once the sequencer has followed a tick that came after this call began, and so could write the next.
    pub async fn catch_up(&self) -> Result<()> {
        let head = self.log.ticks.head().await?;
        let mut followed = self.followed.clone();
        let outcome = timeout(CATCH_UP_TIMEOUT, followed.wait_for(|&followed| followed >= Some(head))).await;
        let behind = |_| Error::new(Code::Unavailable, format!("the sequencer has yet to follow tick {head}"));
        outcome.map(drop).map_err(behind)
    }

    /// Resolves if the log is damaged or unwritable for good. The process should then exit.
    pub async fn failed(&self) -> Error {
        self.failure.wait().await.clone()
    }
}

/// Performs the I/O and the waiting for the [`Proposer`].
struct SequencerShell {
    log: Log,
    clock: Arc<dyn Clock>,
    rank: u32,
    policy: TickPolicy,
    budget_bytes: usize,
    messages: mpsc::Receiver<Message>,
    questions: mpsc::Receiver<OpenQuestion>,
    /// The last tick followed.
    progress: watch::Sender<Option<TickIndex>>,
    /// How this sequencer's last compaction failed, unless that was a passing fault.
    compaction_failure: watch::Sender<Option<deltaflow_model::Code>>,
    backup: Option<BackupTasks>,
}

impl SequencerShell {
    async fn run(&mut self) -> Result<Infallible> {
        let ledger = recover(&self.log).await?;
        if ledger.position.next == 1 {
            self.log.claim_blobs().await?;
        }
        self.clock.resume_after(ledger.position.time.saturating_add(ledger.position.catalog.clock_delay()));
        let mut last_tick = ledger.position.time;
        let mut followed_at = Instant::now();
        let mut entries = self.log.entries(ledger.position.next).ready_chunks(PREFETCH_TICKS);
        let mut proposer = Proposer::new(unique_id(), self.rank, self.policy, ledger, Instant::now())
            .within(self.budget_bytes)
            .reporting(self.backup.as_ref().map(BackupTasks::reporter));
        let mut appending: Fuse<BoxFuture<'static, Result<Appended>>> = Fuse::terminated();
        let mut compactor = None;
        loop {
            tokio::select! {
                biased;
                outcome = &mut appending => check(outcome)?,
                Some(entries) = entries.next() => {
                    let was_leading = proposer.is_leading();
                    let entries = entries.into_iter().collect::<Result<Vec<_>>>()?;
                    last_tick = entries.last().map_or(last_tick, |entry| entry.time);
                    followed_at = Instant::now();
                    self.follow(&mut proposer, &entries).await?;
                    if entries.last().is_some_and(|entry| entry.index == 0) {
                        self.log.claim_blobs().await?;
                    }
                    appending = Fuse::terminated();
                    match (was_leading, proposer.is_leading()) {
                        (false, true) => tracing::info!("this sequencer now leads"),
                        (true, false) => tracing::info!("another sequencer now leads"),
                        _ => {}
                    }
                    self.update_compactor(&mut compactor, &proposer);
                    if let Some(backup) = &mut self.backup {
                        backup.update(proposer.position(), proposer.is_leading(), proposer.grant());
                    }
                }
                () = sleep_until(proposer.due(Instant::now())), if appending.is_terminated() => {
                    proposer.awaited_ticks().min().inspect(|&time| self.clock.note_awaited(time));
                    let delay = proposer.position().catalog.clock_delay();
                    let time = self.clock.tick_time(last_tick.saturating_add(delay), followed_at.elapsed());
                    let time = time.map(|time| time.saturating_sub(delay));
                    if let Some(entry) = proposer.propose(time, Instant::now()) {
                        let ticks = self.log.ticks.clone();
                        let tick = entry.encode();
                        appending = async move { ticks.append(entry.index, tick).await }.boxed().fuse();
                    }
                }
                Some(message) = self.messages.recv() => proposer.receive(message, Instant::now()),
                (epoch, offer) = next_offer(&mut compactor) => match offer {
                    Some(offer) => proposer.offer(offer),
                    None => {
                        proposer.release_lease(epoch);
                        compactor = None;
                    }
                },
                Some((question, reply)) = self.questions.recv() => {
                    if let Some(loads) = proposer.answer(question) {
                        reply.send(loads).ok();
                    }
                }
            }
        }
    }

    /// Applies ticks that were read from the log. Their headers are fetched together, or a standby would never catch up
    /// when the stores take a whole tick to answer.
    async fn follow(&mut self, proposer: &mut Proposer, entries: &[TickEntry]) -> Result<()> {
        // Unread notices may carry the headers for these ticks, which saves fetching their segments.
        for _ in 0..self.messages.len() {
            if let Ok(message) = self.messages.try_recv() {
                proposer.receive(message, Instant::now());
            }
        }
        proposer.expect_shards(self.log.ticks.remote_shards());
        let log = &self.log;
        let known = &*proposer;
        let header = async |segment, index| match known.header(segment) {
            Some(header) => Ok(header.clone()),
            None => log.header(segment, index).await,
        };
        let headers = entries.iter().map(|entry| try_join_all(entry.segments().map(|blob| header(blob, entry.index))));
        for (entry, headers) in entries.iter().zip(try_join_all(headers.collect::<Vec<_>>()).await?) {
            proposer.apply(entry, &headers, Instant::now());
            self.progress.send_replace(Some(entry.index));
        }
        Ok(())
    }

    /// Runs a compactor for as long as this sequencer holds one lease, whether or not it leads meanwhile.
    fn update_compactor(&self, compactor: &mut Option<Compactor>, proposer: &Proposer) {
        let Some(grant) = proposer.grant() else {
            *compactor = None;
            return;
        };
        let status = proposer.status(Instant::now());
        match compactor {
            Some(compactor) if compactor.epoch() == grant.epoch => compactor.update(status),
            _ => *compactor = Some(Compactor::start(self.log.clone(), grant, status, self.compaction_failure.clone())),
        }
    }
}

/// Rebuilds the ledger at the head of the log, from the last snapshot and the headers of the segments admitted since.
pub(crate) async fn recover(log: &Log) -> Result<Ledger> {
    log.check_no_foreign_blobs().await?;
    let (_, mut ledger) = log.last_snapshot().await?;
    let compacted = ledger.position.catalog.clone();
    let behind = log.head().await?.saturating_sub(ledger.position.next);
    let with_headers = |entry: Result<TickEntry>| async move {
        let entry = entry?;
        let headers: Vec<Arc<Header>> =
            try_join_all(entry.segments().map(|blob| log.header(blob, entry.index))).await?;
        Ok::<_, Error>((entry, headers))
    };
    let mut ticks = log.entries(ledger.position.next).take(behind as usize).map(with_headers).buffered(PREFETCH_TICKS);
    while let Some((entry, headers)) = ticks.try_next().await? {
        ledger.apply(&entry, &headers);
    }
    check_purges_are_repeatable(&compacted, &ledger.position.catalog).map(|()| ledger)
}

/// Fails unless this release can apply the purges that lie between the catalog of a snapshot and a `later` one.
pub(crate) fn check_purges_are_repeatable(compacted: &Catalog, later: &Catalog) -> Result<()> {
    // The log holds a purge's condition and not its rows, so only the release that made it knows which those are.
    if let Some(purge) = later.purges_since(compacted).find(|purge| !purge.is_repeatable()) {
        let message = format!(
            "an earlier release was stopped before it had finished a PURGE of \"{}\", and this one might remove other rows. \
             Run the earlier release until `deltaflow backup` has succeeded, and then upgrade",
            purge.table.name
        );
        return Err(Error::new(Code::NotSupported, message));
    }
    Ok(())
}

/// The compactor's epoch with its next snapshot, or with `None` once it has stopped. Waits for ever if there is no
/// compactor.
async fn next_offer(compactor: &mut Option<Compactor>) -> (u64, Option<SnapshotOffer>) {
    match compactor {
        Some(compactor) => (compactor.epoch(), compactor.offer().await),
        None => std::future::pending().await,
    }
}

/// Fails if an append's error is permanent. Whether the append won is learned by reading the log.
fn check(outcome: Result<Appended>) -> Result<()> {
    match outcome {
        Err(error) if matches!(error.code, Code::Damaged | Code::UnknownVersion) => return Err(error),
        Err(error) => tracing::debug!("cannot append a tick: {error}"),
        Ok(_) => {}
    }
    Ok(())
}
