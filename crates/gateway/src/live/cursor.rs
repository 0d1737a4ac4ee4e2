//! One subscriber's position in the answer of a live query.
//!
//! Invariant: a time is declared complete only if the answer was maintained at that time. If its lease lapses, or its live
//! query is dropped, the next step leads from the last declared answer straight to the one at which it is maintained again.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{LiveQuery, View};
use deltaflow_cluster::ChangeSet;
use deltaflow_log::Position;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Layout, Result, Value};
use itertools::Itertools;
use tokio::time::Instant;

use super::answer_log::{AnswerChange, AnswerLog, AnswerPart, RowError, sum};
use super::router::{LiveAnswer, LiveRouter, oversized};
use super::{QueryText, value_bytes};
use crate::Gateway;
use crate::access::{Principal, as_seen_in_query, signed_token_expired};
use crate::budget::Allowance;
use crate::follow::{PIECE_BYTES, answer_id, have_same_columns, start_again};
use crate::offload::{QUICK_ROWS, offload_if};

/// How often an answer that does not change is declared complete. Each line is a write to a socket, so 20,000
/// subscribers could not have one for every tick.
const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);
/// The most that the values of a subscription's parameters may take. Every row of its answer carries them in the view.
const MAX_VALUE_BYTES: usize = 4 << 10;
/// What is said of an error to a subscriber who may see nothing but the rows of its answer.
const CONCEALED_ERROR: &str = "a row breaks the query";

/// What a subscriber asks for.
pub(crate) struct LiveRequest {
    pub(crate) text: QueryText,
    /// The result of binding `text`.
    pub(crate) query: Arc<LiveQuery>,
    pub(crate) values: Vec<Value>,
    /// When the subscriber's signed token expires, if it has one. It then sees no later time, and no error's message.
    pub(crate) expires_at: Option<CommitTime>,
    /// The latest time at which that token may have been signed.
    pub(crate) signed_at: Option<CommitTime>,
}

/// A subscription to a query with values for its parameters, from which [`Self::next`] steps forward.
pub(crate) struct LiveCursor {
    gateway: Gateway,
    caller: Principal,
    text: QueryText,
    values: Vec<Value>,
    expires_at: Option<CommitTime>,
    source: LiveSource,
    /// The last time that was declared complete.
    position: CommitTime,
    /// The last time that has been looked at. It is later than `position` while the answer is not maintained.
    examined: CommitTime,
    heartbeat_at: Instant,
    /// The charge for the last step, if that was large.
    room: Option<Allowance>,
}

/// Where a subscriber's answer comes from.
struct LiveSource {
    /// The query as this subscriber wrote it. Its columns may have other names than those of the router's.
    view: Arc<View>,
    router: Arc<LiveRouter>,
    answer: Arc<LiveAnswer>,
    answer_id: u64,
}

/// The changes of an answer at each time at which it changed, and the time up to which that is all.
pub(crate) struct LiveStep {
    pub(crate) changes: Vec<(CommitTime, ChangeSet)>,
    pub(crate) complete: CommitTime,
}

impl LiveCursor {
    /// Subscribes to a query that was bound at `head`. Unless it resumes `after` a time, it also returns the whole answer
    /// at `head` or later.
    pub(crate) async fn open(
        gateway: &Gateway,
        caller: &Principal,
        head: &Position,
        LiveRequest { text, query, values, expires_at, .. }: LiveRequest,
        after: Option<CommitTime>,
    ) -> Result<(Self, Option<LiveStep>)> {
        if values.len() != query.parameters().len() {
            return Err(Error::new(Code::UndefinedParameter, "the query has a parameter that was given no value"));
        }
        if values.iter().map(value_bytes).sum::<usize>() > MAX_VALUE_BYTES {
            let message = format!("the parameters of a subscription may take at most {} kB", MAX_VALUE_BYTES >> 10);
            return Err(Error::new(Code::TooLarge, message));
        }
        let (source, position) = match after {
            Some(after) => (LiveSource::resume(gateway, head, &query, &values, after).await?, after),
            None => LiveSource::open(gateway, caller, head.clone(), &text, query, &values, false).await?,
        };
        let mut cursor = Self {
            gateway: gateway.clone(),
            caller: caller.clone(),
            text,
            values,
            expires_at,
            source,
            position,
            examined: position,
            heartbeat_at: Instant::now(),
            room: None,
        };
        if after.is_some() {
            return Ok((cursor, None));
        }
        let content = cursor.read(None, position)?;
        let content = cursor.step(vec![(position, content)], position).await?;
        Ok((cursor, Some(content)))
    }

    /// The query's columns, and the tables and views that it names.
    pub(crate) fn view(&self) -> &Arc<View> {
        &self.source.view
    }

    /// What names the answer in a position.
    pub(crate) fn answer_id(&self) -> u64 {
        self.source.answer_id
    }

    /// The last time that was declared complete.
    pub(crate) fn position(&self) -> CommitTime {
        self.position
    }

    /// How many rows the views behind the answer skip at `time`.
    pub(crate) fn skipped_rows(&self, time: CommitTime) -> deltaflow_model::Diff {
        let id = self.source.view.resolution.may_lack_rows.then_some(self.source.router.query.view.id);
        id.and_then(|id| self.gateway.replicas.view_if_heard(id)).map_or(0, |feed| feed.skipped_rows(time))
    }

    /// Waits until the answer changes or a heartbeat is due, and steps to a later complete time.
    pub(crate) async fn next(&mut self) -> Result<LiveStep> {
        self.room = None;
        loop {
            let answer = self.source.answer.clone();
            let changed = answer.changed.notified();
            if answer.log.lock().between(Some(self.examined), CommitTime::END).is_empty() {
                tokio::time::timeout_at(self.heartbeat_at, changed).await.ok();
            }
            self.examined = match self.source.router.reach(self.examined.next()).await {
                Err(ending) if ending.code == Code::UndefinedTable => return Box::pin(self.move_on()).await,
                complete => complete?,
            };

            // Suppose that the answer changes at 5 and 9, and is not maintained from 6 until 8. Then the changes at 6 and
            // 8, which take all its rows away and put them back, are added up and given the time 8.
            let mut is_maintained = true;
            let mut pending = Vec::new();
            let mut declared = Vec::new();
            let changes = self.read(Some(self.position), self.examined)?;
            for (time, changes) in &changes.into_iter().chunk_by(|change| change.time) {
                for change in changes {
                    if change.part == AnswerPart::Maintained {
                        is_maintained = change.diff > 0;
                    }
                    pending.push(change);
                }
                if is_maintained {
                    declared.push((time, std::mem::take(&mut pending)));
                }
            }
            let last_declared = declared.last().map(|&(time, _)| time);
            if let Some(complete) = if is_maintained { Some(self.examined) } else { last_declared } {
                return self.step(declared, complete).await;
            }
            self.heartbeat_at = Instant::now() + HEARTBEAT_EVERY;
        }
    }

    /// Binds the query again because its live query has been dropped, and steps from the old answer to the new one.
    async fn move_on(&mut self) -> Result<LiveStep> {
        let before = self.read(None, self.position)?;
        let head = self.gateway.writer.head().await?;
        let query = self.gateway.bind_live(&self.caller, &head, &self.text).await?;
        check_parameters(&query, &self.source.router.query)?;
        let (source, time) =
            LiveSource::open(&self.gateway, &self.caller, head, &self.text, query, &self.values, true).await?;
        let has_same_columns = have_same_columns(&self.source.view.fields, &source.view.fields);
        if !has_same_columns || source.view.dependencies != self.source.view.dependencies {
            return Err(start_again("what the query reads has been replaced by something different".into()));
        }
        assert!(time > self.position, "a live query begins after the one that it follows has ended");
        self.source = source;
        self.examined = time;
        let mut difference = self.read(None, time)?;
        difference.extend(before.into_iter().map(|change| AnswerChange { diff: -change.diff, ..change }));
        self.step(vec![(time, difference)], time).await
    }

    /// The answer's changes in order of time, as [`AnswerLog::between`] gives them, with the shared errors that it has.
    fn read(&self, after: Option<CommitTime>, through: CommitTime) -> Result<Vec<AnswerChange>> {
        let mut changes = Vec::new();
        for log in [&self.source.answer.log, &self.source.router.shared_errors] {
            let log = log.lock();
            check_readable(&log, after.unwrap_or(through))?;
            changes.extend(log.between(after, through).iter().filter_map(|change| self.as_seen(change)));
        }
        changes.sort_by_key(|change| change.time);
        Ok(changes)
    }

    /// The change as this subscriber may see it, or `None` if it is an error of other answers.
    fn as_seen(&self, change: &AnswerChange) -> Option<AnswerChange> {
        let AnswerPart::Error(error) = &change.part else { return Some(change.clone()) };
        error.parameters.iter().all(|(at, value)| self.values[*at] == *value).then(|| {
            // A message may quote a value from a row or a column that is not in the answer.
            let message = match self.caller.limited() {
                _ if self.expires_at.is_some() => CONCEALED_ERROR,
                Some(_) => as_seen_in_query(self.view(), &error.message),
                None => &error.message,
            };
            let error = RowError { message: message.into(), parameters: Vec::new() };
            AnswerChange { part: AnswerPart::Error(Arc::new(error)), ..*change }
        })
    }

    /// Adds up the changes of each time, and moves the position to `complete`.
    async fn step(&mut self, changes: Vec<(CommitTime, Vec<AnswerChange>)>, complete: CommitTime) -> Result<LiveStep> {
        if self.expires_at.is_some_and(|expires_at| complete >= expires_at) {
            return Err(signed_token_expired());
        }
        let all = || changes.iter().flat_map(|(_, changes)| changes);
        let bytes = all().map(AnswerChange::bytes).sum();
        if bytes > PIECE_BYTES {
            self.room = Some(self.gateway.room_for_answer(&self.caller, bytes)?);
        }
        let view = self.source.view.clone();
        let is_long = all().count() > QUICK_ROWS || bytes > PIECE_BYTES;
        let add_up = move || changes.iter().map(|(time, changes)| (*time, change_set(&view, changes))).collect();
        let changes = offload_if(is_long, add_up).await;
        self.position = complete;
        self.heartbeat_at = Instant::now() + HEARTBEAT_EVERY;
        Ok(LiveStep { changes, complete })
    }
}

impl LiveSource {
    fn new(gateway: &Gateway, head: &Position, bound: &LiveQuery, values: &[Value]) -> Option<Self> {
        let router = gateway.live_router(head.catalog.live_query_like(bound)?, head.time);
        let answer_id = answer_id(head.history_id(), bound, values);
        Some(Self { view: bound.view.clone(), answer: router.answer(values), router, answer_id })
    }

    /// Has the answer maintained, and returns a complete time at which it is, no earlier than `head`. A subscription that
    /// `is_under_way` waits for as long as no replica has caught up, as after a purge.
    async fn open(
        gateway: &Gateway,
        caller: &Principal,
        mut head: Position,
        text: &QueryText,
        mut query: Arc<LiveQuery>,
        values: &[Value],
        is_under_way: bool,
    ) -> Result<(Self, CommitTime)> {
        let first = query.clone();
        loop {
            match Self::new(gateway, &head, &query, values) {
                None => {
                    if !is_under_way {
                        gateway.check_room_for_checkpoint(&query.role, &head.catalog).await?;
                    }
                    gateway.create_live(query, &head, &gateway.rights(caller)?).await?
                }
                Some(source) => {
                    let maintained = source.maintained(gateway, values, head.time);
                    let outcome =
                        if is_under_way { maintained.await } else { gateway.replicas.while_live(maintained).await };
                    match outcome {
                        Err(error) if error.code == Code::UndefinedTable => {}
                        time => return time.map(|time| (source, time)),
                    }
                }
            }
            // The live query has just been created or dropped, so start again from the catalog that says so.
            head = gateway.writer.head().await?;
            query = gateway.bind_live(caller, &head, text).await?;
            check_parameters(&query, &first)?;
        }
    }

    async fn maintained(&self, gateway: &Gateway, values: &[Value], at_least: CommitTime) -> Result<CommitTime> {
        self.router.check_running()?;
        self.router.lease(&gateway.writer, values, at_least).await?;
        let mut complete = self.router.reach(at_least).await?;
        while !self.answer.log.lock().is_maintained_at(complete) {
            complete = self.router.reach(complete.next()).await?;
        }
        Ok(complete)
    }

    /// Fails with `HistoryGone` unless the answer was maintained at `after`, and its changes since then are known.
    async fn resume(
        gateway: &Gateway,
        head: &Position,
        query: &LiveQuery,
        values: &[Value],
        after: CommitTime,
    ) -> Result<Self> {
        let source = Self::new(gateway, head, query, values).ok_or_else(|| unknown_at(after))?;
        let unless_dropped = |error: Error| if error.code == Code::UndefinedTable { unknown_at(after) } else { error };
        gateway.replicas.while_live(source.router.reach(after)).await.map_err(unless_dropped)?;
        check_readable(&source.router.shared_errors.lock(), after)?;
        {
            let log = source.answer.log.lock();
            check_readable(&log, after)?;
            if !log.is_maintained_at(after) {
                return Err(unknown_at(after));
            }
        }
        source.router.lease(&gateway.writer, values, head.time).await.map_err(unless_dropped)?;
        Ok(source)
    }
}

/// Fails unless the values that were parsed for the query `earlier` fit the same text as it is bound `now`.
fn check_parameters(now: &LiveQuery, earlier: &LiveQuery) -> Result<()> {
    if now.parameters().eq(earlier.parameters()) {
        return Ok(());
    }
    Err(start_again("the types of the query's parameters have changed".into()))
}

fn check_readable(log: &AnswerLog, time: CommitTime) -> Result<()> {
    match log.is_oversized() {
        true => Err(oversized()),
        false if time < log.since() => Err(unknown_at(time)),
        false => Ok(()),
    }
}

/// The one error for every time that cannot be resumed from, so that it tells nothing about other subscribers.
fn unknown_at(time: CommitTime) -> Error {
    Error::new(Code::HistoryGone, format!("the answer at time {time} is no longer known, or never was"))
        .with_hint("Start again from the query's present answer.")
}

fn change_set(view: &View, changes: &[AnswerChange]) -> ChangeSet {
    let mut rows = Vec::new();
    let mut errors = Vec::new();
    for (part, diff) in sum(changes) {
        match part {
            AnswerPart::Maintained => {}
            AnswerPart::Row(row) => {
                rows.push((postcard::from_bytes::<Vec<Value>>(&row).expect("the router serialized it"), diff));
            }
            AnswerPart::Error(error) => errors.push((diff, Error::new(Code::InvalidText, &error.message))),
        }
    }
    rows.sort_unstable();
    let layouts: Vec<Layout> = view.fields.iter().map(|field| field.ty.layout()).collect();
    ChangeSet { rows: Chunk::from_rows(&layouts, rows).into(), errors }
}
