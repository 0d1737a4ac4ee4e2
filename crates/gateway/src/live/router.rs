//! Divides the changes of one live query among the answers for its parameter values, and keeps their leases.
//!
//! Invariant: a time is declared complete only once all its changes are in the answers' logs. A change costs one lookup,
//! and wakes only the subscribers of its own answer.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use deltaflow_catalog::LiveQuery;
use deltaflow_cluster::{ChangeSet, FeedSubscription, Update, unreadable};
use deltaflow_ir::{Operator, Relation};
use deltaflow_log::Writer;
use deltaflow_model::containment::contain;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, Value, ValueRef};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::answer_log::{AnswerChange, AnswerLog, AnswerPart, RowError};
use super::value_bytes;
use crate::Gateway;
use crate::offload::{QUICK_ROWS, offload_if};

/// The most that one answer may take with its recent changes. Each subscriber that opens it makes a copy, so a larger
/// one belongs in a materialized view, whose subscribers share its runs.
const MAX_ANSWER_BYTES: usize = 16 << 20;
/// The history that is left to an answer which changes too fast to keep a minute. Its subscribers may lag by this much.
const SHORT_HISTORY: Duration = Duration::from_secs(5);
/// The memory that an answer takes besides its changes and its parameter values.
const ANSWER_BYTES: usize = size_of::<LiveAnswer>() + 128;
/// The answers of all live queries may take this fraction of the process's memory budget.
const BUDGET_FRACTION: usize = 4;
/// How often, in commit time, old changes are added up and unwanted answers are forgotten. It is a pass over all answers.
const SWEEP_EVERY: Duration = Duration::from_secs(5);
/// A third of a lease. A subscriber may rely on a lease of this age, and that is renewed within as long again.
const RENEW_EVERY: Duration = Duration::from_secs(LiveQuery::LEASE.as_secs() / 3);
/// The most leases in one write, which then has at most 16 MiB of parameter values.
const LEASES_PER_WRITE: usize = 4096;
/// How long a live query that was stopped for its cost stays stopped, so that its subscribers cannot keep restarting it.
const STOPPED_FOR: Duration = Duration::from_secs(60);
const RENEWAL_RETRY: Duration = Duration::from_millis(250);

/// A gateway's index of one live query's view, by parameter values.
pub(super) struct LiveRouter {
    pub(super) query: Arc<LiveQuery>,
    answers: Mutex<HashMap<Vec<Value>, Arc<LiveAnswer>>>,
    /// The errors that cannot be traced to one set of parameter values.
    pub(super) shared_errors: Mutex<AnswerLog>,
    /// The latest complete time, if there is one yet, or the reason why the router has stopped.
    progress: watch::Sender<Result<Option<CommitTime>>>,
    pub(super) bytes: AtomicUsize,
    /// Whether no answer has been maintained, for any gateway, at any time that a subscriber could resume from.
    pub(super) is_unused: AtomicBool,
    /// If the router has stopped, when the query may be tried again.
    pub(super) restarts_at: Mutex<Option<Instant>>,
}

/// The answer for one set of parameter values. Its lease is renewed for as long as a subscriber holds it.
#[derive(Default)]
pub(super) struct LiveAnswer {
    pub(super) log: Mutex<AnswerLog>,
    pub(super) changed: Notify,
    /// The commit time of the last lease that this gateway wrote.
    leased_at: AtomicU64,
}

/// What routing some changes has done.
#[derive(Default)]
struct Routed {
    /// The answers that changed and that have subscribers here.
    touched: Vec<Arc<LiveAnswer>>,
    /// The net change in the number of answers that are maintained.
    maintained: i64,
}

impl LiveRouter {
    pub(super) fn new(query: Arc<LiveQuery>) -> Self {
        Self {
            query,
            answers: Mutex::default(),
            shared_errors: Mutex::default(),
            progress: watch::Sender::new(Ok(None)),
            bytes: AtomicUsize::new(0),
            is_unused: AtomicBool::new(false),
            restarts_at: Mutex::default(),
        }
    }

    /// The answer for these parameter values, which is empty if they have never had a lease.
    pub(super) fn answer(&self, values: &[Value]) -> Arc<LiveAnswer> {
        let mut answers = self.answers.lock();
        if let Some(answer) = answers.get(values) {
            return answer.clone();
        }
        self.bytes.fetch_add(overhead_bytes(values), Relaxed);
        answers.entry(values.to_vec()).or_default().clone()
    }

    /// Waits until the answers are complete at `time` or later, and says at which time. Fails if the router has stopped.
    pub(super) async fn reach(&self, time: CommitTime) -> Result<CommitTime> {
        let mut progress = self.progress.subscribe();
        let reached = progress.wait_for(|progress| !matches!(progress, Ok(complete) if *complete < Some(time))).await;
        reached.expect("we hold the sender").clone().map(|complete| complete.unwrap_or(time))
    }

    /// Whether an answer was maintained at `time`, other than that for the values `except`.
    pub(super) fn had_other_answer_at(&self, time: CommitTime, except: &[Value]) -> bool {
        let answers = self.answers.lock();
        answers.iter().any(|(values, answer)| values != except && answer.log.lock().is_maintained_at(time))
    }

    /// Fails if the router has stopped.
    pub(super) fn check_running(&self) -> Result<()> {
        self.progress.borrow().clone().map(drop)
    }

    /// Makes sure that `values` have a lease that lasts until the next renewal. `now` is a recent commit time.
    pub(super) async fn lease(&self, writer: &Writer, values: &[Value], now: CommitTime) -> Result<()> {
        let answer = self.answer(values);
        if now.since(CommitTime(answer.leased_at.load(Relaxed))) < RENEW_EVERY {
            return Ok(());
        }
        self.write_leases(writer, &[(values.to_vec(), answer)], now).await
    }

    /// Routes changes and renews leases until the live query ends. `listed_at` is a time at which the catalog had it.
    pub(super) async fn run(self: Arc<Self>, gateway: Gateway, listed_at: CommitTime) {
        let Err(reason) = tokio::select! {
            stopped = self.follow(&gateway, listed_at) => stopped,
            never = self.keep_renewing(&gateway.writer) => Ok(never),
            never = self.watch_for_abandonment(&gateway) => Ok(never),
        };
        // Subscribers keep their own answers, from which they can move to the live query that takes over.
        *self.answers.lock() = HashMap::new();
        self.bytes.store(0, Relaxed);
        // The feed's history has a gap if this node was cut off for long. That is no fault of the query's.
        let is_out_of_touch = matches!(reason.code, Code::HistoryGone | Code::Unavailable);
        let reason = if is_out_of_touch { out_of_touch() } else { reason };
        *self.restarts_at.lock() = Some(Instant::now() + if is_out_of_touch { Duration::ZERO } else { STOPPED_FOR });
        self.progress.send_modify(|progress| *progress = Err(reason));
    }

    async fn follow(self: &Arc<Self>, gateway: &Gateway, listed_at: CommitTime) -> Result<Infallible> {
        let feed = gateway.replicas.view(self.query.view.id, listed_at).await?;

        // Start from the earliest time that the feed has, so that subscribers of other gateways can resume here.
        let (mut subscription, content) = loop {
            let subscription = FeedSubscription::from_earliest(feed.clone()).await?;
            match feed.read_as_of(subscription.position()).await {
                Err(error) if error.code == Code::HistoryGone => {}
                content => break (subscription, content?),
            }
        };
        let mut complete = content.time;
        let content = ChangeSet { rows: content.rows, errors: content.errors };
        let mut routed = self.distribute(gateway, true, std::iter::once((complete, content))).await?;

        let mut maintained = 0;
        let mut last_used = complete;
        let mut last_sweep = complete;
        loop {
            let was_used = maintained > 0 || routed.maintained != 0;
            maintained += routed.maintained;
            if was_used {
                last_used = complete;
            }
            self.progress.send_modify(|progress| *progress = Ok(Some(complete)));
            routed.touched.iter().for_each(|answer| answer.changed.notify_waiters());

            let horizon = feed.readable_from()?;
            self.is_unused.store(last_used < horizon && maintained == 0, Relaxed);
            if complete.since(last_sweep) >= SWEEP_EVERY {
                last_sweep = complete;
                let router = self.clone();
                offload_if(self.bytes.load(Relaxed) > MAX_ANSWER_BYTES / 16, move || router.sweep(horizon, complete))
                    .await;
            }

            let advance = subscription.next().await?;
            complete = advance.complete;
            let updates = || advance.updates.iter().map(|(_, update)| update);
            let is_long =
                updates().any(|it| it.has_runs()) || updates().map(|it| it.weight()).sum::<usize>() > QUICK_ROWS;
            let unpack = |(_, update): (usize, Arc<Update>)| (update.time(), update.changes());
            routed = self.distribute(gateway, is_long, advance.updates.into_iter().map(unpack)).await?;
        }
    }

    /// Appends `changes` to the logs of their answers. Fails if the answers outgrow the memory that they may have.
    async fn distribute(
        self: &Arc<Self>,
        gateway: &Gateway,
        is_long: bool,
        changes: impl Iterator<Item = (CommitTime, ChangeSet)> + Send + 'static,
    ) -> Result<Routed> {
        let room_bytes = self.room_bytes(gateway);
        // A query whose answers do not change must make way too, once another role claims its share.
        if self.bytes.load(Relaxed) > room_bytes {
            return Err(out_of_room(room_bytes));
        }
        let router = self.clone();
        let route = move || {
            let mut routed = Routed::default();
            for (time, ChangeSet { rows, errors }) in changes {
                for rows in rows.stream() {
                    router.distribute_rows(time, &rows, &mut routed);
                    if router.bytes.load(Relaxed) > room_bytes {
                        return Err(out_of_room(room_bytes));
                    }
                }
                for (diff, Error { message, .. }) in errors {
                    let part = AnswerPart::Error(Arc::new(RowError { message, parameters: Vec::new() }));
                    router.append(&mut router.shared_errors.lock(), AnswerChange { time, diff, part });
                }
            }
            Ok(routed)
        };
        offload_if(is_long, || contain(route)).await.map_err(unreadable)?
    }

    /// The memory that this router may have: what its role allows, within what all the others leave, or else within what
    /// its role's other queries leave of an equal share for each role.
    fn room_bytes(&self, gateway: &Gateway) -> usize {
        let budget_bytes = gateway.replicas.row_store().budget_bytes() / BUDGET_FRACTION;
        let mut others_bytes = HashMap::from([(&*self.query.role, 0)]);
        let routers = gateway.live_queries.routers.lock();
        for other in routers.values().filter(|other| other.query.view.id != self.query.view.id) {
            *others_bytes.entry(&other.query.role).or_default() += other.bytes.load(Relaxed);
        }
        let left_bytes = budget_bytes.saturating_sub(others_bytes.values().sum());
        let share_bytes = (budget_bytes / others_bytes.len()).saturating_sub(others_bytes[&*self.query.role]);
        let catalog = gateway.writer.latest().catalog;
        let allowed_bytes = catalog.access().roles().get(&self.query.role).map(|role| role.limits.query_bytes as usize);
        left_bytes.max(share_bytes).min(allowed_bytes.unwrap_or(usize::MAX))
    }

    fn distribute_rows(&self, time: CommitTime, rows: &Chunk, routed: &mut Routed) {
        let parameters = self.query.parameters().len();
        let kind_column = rows.width() - 2;
        let all_known = (1 << parameters) - 1;
        for (row, &diff) in rows.diffs().iter().enumerate() {
            let values = |columns: std::ops::Range<usize>| columns.map(|at| rows.column(at).get(row).to_value());
            let key = Vec::from_iter(values(0..parameters));
            let kind = rows.column(kind_column).words()[row];
            let part = match (kind, rows.column(kind_column + 1).get(row)) {
                (LiveQuery::MAINTAINED, _) => {
                    routed.maintained += diff;
                    AnswerPart::Maintained
                }
                (LiveQuery::ROW, _) => {
                    let row = postcard::to_stdvec(&Vec::from_iter(values(parameters..kind_column)));
                    AnswerPart::Row(row.expect("values are plain data").into())
                }
                (known, ValueRef::Bytes(message)) => {
                    let parameters = key.iter().cloned().enumerate().filter(|(at, _)| known & (1 << at) != 0).collect();
                    AnswerPart::Error(Arc::new(RowError {
                        message: String::from_utf8_lossy(message).into(),
                        parameters,
                    }))
                }
                _ => unreachable!("an error has a message"),
            };
            let change = AnswerChange { time, diff, part };
            if kind >= 0 && kind != all_known {
                self.append(&mut self.shared_errors.lock(), change);
                continue;
            }
            let answer = self.answer(&key);
            self.append(&mut answer.log.lock(), change);
            // A subscriber that comes later than this looks at the log before it waits.
            let has_subscribers = Arc::strong_count(&answer) > 2;
            if has_subscribers && routed.touched.last().is_none_or(|last| !Arc::ptr_eq(last, &answer)) {
                routed.touched.push(answer);
            }
        }
    }

    /// Appends a change to a log. If that makes the log too large, it loses its older history, and if need be its rows.
    fn append(&self, log: &mut AnswerLog, change: AnswerChange) {
        let before_bytes = log.bytes();
        let recent = change.time.saturating_sub(SHORT_HISTORY);
        log.push(change);
        if log.bytes() > MAX_ANSWER_BYTES && !log.is_oversized() {
            log.compact_through(recent);
            // Without this margin, a log near the limit would be compacted for every change.
            if log.bytes() > MAX_ANSWER_BYTES / 4 * 3 {
                log.discard_rows();
            }
        }
        self.bytes.fetch_add(log.bytes(), Relaxed);
        self.bytes.fetch_sub(before_bytes, Relaxed);
    }

    /// Adds up the changes until `horizon`, and forgets the answers that are then empty and have no subscriber.
    fn sweep(&self, horizon: CommitTime, complete: CommitTime) {
        let compact = |log: &mut AnswerLog| {
            let before_bytes = log.bytes();
            log.recover(complete);
            log.compact_through(horizon.min(complete));
            self.bytes.fetch_sub(before_bytes - log.bytes(), Relaxed);
        };
        // The map is not locked while the logs are compacted, since every new subscriber needs it.
        let answers = Vec::from_iter(self.answers.lock().values().cloned());
        answers.into_iter().for_each(|answer| compact(&mut answer.log.lock()));
        compact(&mut self.shared_errors.lock());
        let is_unwanted = |answer: &Arc<LiveAnswer>| Arc::strong_count(answer) == 1 && answer.log.lock().is_empty();
        for (values, _) in self.answers.lock().extract_if(|_, answer| is_unwanted(answer)) {
            self.bytes.fetch_sub(overhead_bytes(&values), Relaxed);
        }
    }

    async fn keep_renewing(&self, writer: &Writer) -> Infallible {
        let mut positions = writer.positions();
        let mut renewed_at = writer.latest().time;
        loop {
            let due = positions.wait_for(|position| position.time.since(renewed_at) >= RENEW_EVERY).await;
            let now = due.map(|position| position.time).expect("the writer follows the log while it is held");
            let is_held = |(_, answer): &(&Vec<Value>, &Arc<LiveAnswer>)| Arc::strong_count(answer) > 1;
            let held = Vec::from_iter(self.answers.lock().iter().filter(is_held).map(|(k, v)| (k.clone(), v.clone())));
            let renew = async {
                for leases in held.chunks(LEASES_PER_WRITE) {
                    self.write_leases(writer, leases, now).await?;
                }
                Ok::<_, Error>(())
            };
            match renew.await {
                Ok(()) => renewed_at = now,
                Err(_) => tokio::time::sleep(RENEWAL_RETRY).await,
            }
        }
    }

    /// Finds the query to be unused if it is far behind, or has no answer yet, and has no lease. Its own changes would
    /// show that only when it got that far, so the table of leases is read instead.
    async fn watch_for_abandonment(&self, gateway: &Gateway) -> Infallible {
        let mut positions = gateway.writer.positions();
        loop {
            let began = gateway.writer.latest().time;
            let due = positions.wait_for(|position| position.time.since(began) >= LiveQuery::LEASE).await;
            let now = due.map(|position| position.time).expect("the writer follows the log while it is held");
            // The lag is measured from before the wait, so that an outage of the log does not count.
            let complete = self.progress.borrow().clone().ok().flatten();
            if complete.is_none_or(|complete| began.since(complete) > LiveQuery::LEASE) {
                let any_lease = Relation::from(Operator::Table(self.query.leases.clone())).select([]).distinct();
                let answer = gateway.replicas.while_live(gateway.replicas.query(any_lease, now, None)).await;
                self.is_unused.store(answer.is_ok_and(|answer| answer.rows.is_empty()), Relaxed);
            }
        }
    }

    async fn write_leases(&self, writer: &Writer, of: &[(Vec<Value>, Arc<LiveAnswer>)], now: CommitTime) -> Result<()> {
        let table = &self.query.leases;
        let lease = |values: &Vec<Value>| [&values[..], &[now.as_event_time().0.into()]].concat();
        let rows = Chunk::from_rows(&table.layouts(), of.iter().map(|(values, _)| (lease(values), 1)));
        writer.transact(vec![(table.id, Op::Upsert, rows)]).await?;
        of.iter().for_each(|(_, answer)| answer.leased_at.store(now.0, Relaxed));
        Ok(())
    }
}

fn overhead_bytes(values: &[Value]) -> usize {
    ANSWER_BYTES + values.iter().map(value_bytes).sum::<usize>()
}

fn out_of_touch() -> Error {
    Error::new(Code::Unavailable, "this node has lost track of the query's changes")
        .with_hint("Resume at another node, after the last time that was complete.")
}

fn out_of_room(room_bytes: usize) -> Error {
    let message =
        format!("the answers to the subscription's query take more than {} MB on this node", room_bytes >> 20);
    Error::new(Code::Overloaded, message)
        .with_hint("Select fewer rows, or raise the role's MEMORY LIMIT or the node's --memory. Try again in a minute.")
}

/// The error for the subscribers of an answer whose rows have been discarded.
pub(super) fn oversized() -> Error {
    let message = format!("the answer and its latest changes take more than {} MB", MAX_ANSWER_BYTES >> 20);
    Error::new(Code::TooLarge, message).with_hint("Select fewer rows, or subscribe to a materialized view.")
}
