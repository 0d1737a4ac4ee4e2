//! Turns a subscription into bytes, for either protocol.
//!
//! Invariant: nothing is queued for a subscriber. Its connection asks for the next piece of output when it has sent the
//! last, so a slow subscriber costs a position and one piece, and delays nobody else. Each change is encoded by the
//! first subscriber to reach it, and copied by the others. See `journal/subscribers-pull.md`. A view's initial content
//! or a large update is too long for one piece, so subscribers share its sorted runs instead, and each encodes them as it
//! sends them.

mod encoding;
mod json_nulls;
mod lag_tracker;
mod long_line;
mod memory;
mod new_views;
mod replaced_views;
mod resuming;
mod rights_watch;
mod succession;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deltaflow_catalog::View;
use deltaflow_cluster::{Advance, ChangeSet, Content, FeedSubscription, RowStore, Update, ViewFeed, unreadable};
use deltaflow_log::{Position, Watermark};
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Diff, Error, Result, ResumePoint, ViewId};
use futures::FutureExt;
use tokio::sync::watch;

pub(crate) use self::encoding::{CompleteLine, LineEncoding, PIECE_BYTES, SharedAs};
use self::lag_tracker::{LagTracker, too_slow};
use self::long_line::LongLine;
pub(crate) use self::memory::{ReaderAccount, ReaderRoom};
use self::new_views::NewViews;
pub(crate) use self::new_views::suspended_views;
pub(crate) use self::replaced_views::ReplacedViews;
pub(crate) use self::resuming::answer_id;
use self::resuming::time_in;
use self::rights_watch::{FollowedViews, RightsWatch};
use self::succession::{check_name, feeds_of, successors};
pub(crate) use self::succession::{have_same_columns, start_again};
use crate::Gateway;
use crate::access::Principal;
use crate::live::{LiveCursor, LiveRequest, LiveStep};
use crate::offload::{QUICK_ROWS, offload_if};

/// An update that is larger than this when unpacked is sent in pieces. A smaller one is encoded once for all subscribers.
const LARGE_UPDATE_BYTES: usize = 2 << 20;
/// A generous estimate of a line's size without its values, so that its buffer seldom has to grow.
const LINE_BYTES: usize = 128;
/// A generous estimate of one encoded value's size.
const VALUE_BYTES: usize = 16;
/// How often a subscription with no views is told the log's time as `complete`.
const IDLE_COMPLETE_INTERVAL: Duration = Duration::from_millis(50);
/// How long a subscription waits for the log to reach the time that its views have reached. It is longer than a
/// failover of the sequencer takes.
const LOG_MAY_TRAIL: Duration = Duration::from_secs(5);

/// Produces the output of one subscription, a piece at a time.
pub(crate) struct ViewFollower {
    gateway: Gateway,
    caller: Principal,
    access_changes: watch::Receiver<()>,
    encoding: Arc<dyn LineEncoding>,
    views: Vec<Arc<View>>,
    /// The id under which each view was first created, by which its replacement is recognised.
    origins: Vec<ViewId>,
    /// Whether the subscriber asked for all views, and not for these by name.
    is_all: bool,
    /// The views that were left out of those, until the subscriber has been told.
    suspended: Vec<String>,
    skipped: BTreeMap<String, Diff>,
    history_id: u64,
    /// The version of the catalog in which the views' names were last checked.
    names_checked_in: u64,
    new_views: NewViews,
    feeds: Vec<Arc<ViewFeed>>,
    /// The subscription to the feeds, or `None` if there are no views.
    subscription: Option<FeedSubscription>,
    /// The position in a query's answer, if that is what is followed. It is then the only view, and there are no feeds.
    live: Option<Box<LiveCursor>>,
    watermark: Watermark,
    /// The lines of the current step that have yet to be sent. They cover a few seconds at most, and their rows are
    /// shared with the feed.
    due: VecDeque<Line>,
    /// The line that is partly sent. Its rest comes before the lines in `due`.
    unfinished: Option<LongLine>,
    /// The error that ends the subscription, once the line that it interrupted has been closed.
    ending: Option<Error>,
    /// The complete time that the subscriber will have reached once `due` has been sent.
    position: CommitTime,
    lag_tracker: LagTracker,
    account: ReaderAccount,
    /// The room for the piece that is being made, and for the rest of its last line.
    room: ReaderRoom,
}

/// A line that has yet to be encoded. A view is given by its index in the subscription.
enum Line {
    Content(usize),
    Update(usize, Arc<Update>),
    /// A query's changes at one time, or its whole answer.
    Live {
        time: CommitTime,
        changes: Box<ChangeSet>,
        is_content: bool,
    },
    Complete(CommitTime),
}

impl ViewFollower {
    /// Begins with the views' content at `head` or later, or else with their changes later than `after`.
    pub(crate) async fn open(
        gateway: &Gateway,
        caller: &Principal,
        head: &Position,
        views: Vec<Arc<View>>,
        is_all: bool,
        after: Option<ResumePoint>,
        encoding: Arc<dyn LineEncoding>,
    ) -> Result<Self> {
        let history_id = head.history_id();
        let after = after.map(|after| time_in(history_id, after, head)).transpose()?;
        let account = gateway.reader_account(caller);
        account.admit_subscriber()?;
        let access_changes = gateway.access_changes();
        let rights = gateway.rights(caller)?;
        rights.check_views(&views)?;
        let encoding = if caller.limited().is_some() { Arc::new(encoding::WithoutValues(encoding)) } else { encoding };
        if let Some(after) = after.filter(|_| is_all) {
            // The views were chosen by rights that may be later than `head`.
            gateway.writer.latest().check_no_view_lost(rights.limits().and(caller.role_name()), after)?;
        }
        let suspended = if is_all { suspended_views(&head.catalog, &rights) } else { Vec::new() };
        let origins: Vec<ViewId> = views.iter().map(|view| head.catalog.origin(view.id)).collect();
        let names_checked_in = head.catalog.version();
        let mut head = head.clone();
        let mut views = views;
        // A view may be replaced while we subscribe. In that case, try again with its replacement.
        let (feeds, subscription, missed) = loop {
            if let Some(after) = after {
                views.iter().try_for_each(|view| head.check_view_had_name(&view.name, after))?;
            }
            let subscription = gateway.replicas.while_live(async {
                let feeds = feeds_of(gateway, &views, &head).await?;
                let mut missed = VecDeque::new();
                let subscription = match after {
                    _ if feeds.is_empty() => None,
                    Some(after) => match FeedSubscription::resume(feeds.clone(), after).await {
                        Err(gone) if gone.code == Code::HistoryGone => {
                            let across = gateway.resume_across_replacement(caller, &head, &views, &feeds, after);
                            let (subscription, [former, crossing]) = Box::pin(across).await?.ok_or(gone)?;
                            if former.complete > after {
                                queue_step(&mut missed, former);
                            }
                            queue_as_one_time(&mut missed, crossing);
                            Some(subscription)
                        }
                        resumed => Some(resumed?),
                    },
                    None => Some(FeedSubscription::open(feeds.clone(), head.time).await?),
                };
                Ok((feeds, subscription, missed))
            });
            let watch =
                RightsWatch::new(gateway, caller, access_changes.clone(), FollowedViews::views(&views, &origins));
            match watch.guard(subscription.map(Ok)).await? {
                Ok(opened) => break opened,
                Err(ending) => (head, views) = successors(gateway, &views, &origins, ending).await?,
            }
        };
        let position = subscription.as_ref().map_or(head.time, FeedSubscription::position);
        let opening = (0..views.len()).map(Line::Content).chain([Line::Complete(position)]);
        let watermark = watermark_after(gateway, &head, &views, after).await?;
        gateway.counters.subscribers.fetch_add(1, Relaxed);
        Ok(Self {
            gateway: gateway.clone(),
            caller: caller.clone(),
            access_changes,
            encoding,
            watermark,
            due: if after.is_none() { opening.collect() } else { missed },
            unfinished: None,
            ending: None,
            position,
            views,
            origins,
            is_all,
            suspended,
            skipped: BTreeMap::new(),
            history_id,
            names_checked_in,
            new_views: NewViews::default(),
            feeds,
            subscription,
            live: None,
            lag_tracker: LagTracker::default(),
            account,
            room: ReaderRoom::default(),
        })
    }

    /// Begins with a query's answer at `head` or later, or else with its changes later than `after`.
    pub(crate) async fn open_query(
        gateway: &Gateway,
        caller: &Principal,
        head: &Position,
        request: LiveRequest,
        after: Option<ResumePoint>,
        encoding: Arc<dyn LineEncoding>,
    ) -> Result<Self> {
        let history_id = head.history_id();
        let is_bare = after.is_some_and(|after| after.answer.is_none());
        let answer = answer_id(history_id, &request.query, &request.values);
        let after = after.map(|after| time_in(answer, after, head)).transpose()?;
        let account = gateway.reader_account(caller);
        account.admit_subscriber()?;
        if let Some(time) = after.filter(|_| is_bare) {
            gateway.check_only_answer(caller, head, &request, time).await?;
        }
        let mut access_changes = gateway.access_changes();
        access_changes.mark_changed();
        let followed = FollowedViews::Query(request.query.view.clone());
        let watch = RightsWatch::new(gateway, caller, access_changes.clone(), followed);
        let (cursor, content) = watch.guard(Box::pin(LiveCursor::open(gateway, caller, head, request, after))).await?;
        let views = vec![cursor.view().clone()];
        let watermark = watermark_after(gateway, head, &views, after).await?;
        gateway.counters.subscribers.fetch_add(1, Relaxed);
        let mut follower = Self {
            gateway: gateway.clone(),
            caller: caller.clone(),
            access_changes,
            encoding,
            watermark,
            due: VecDeque::new(),
            unfinished: None,
            ending: None,
            position: cursor.position(),
            views,
            origins: Vec::new(),
            is_all: false,
            suspended: Vec::new(),
            skipped: BTreeMap::new(),
            history_id,
            names_checked_in: 0,
            new_views: NewViews::default(),
            feeds: Vec::new(),
            subscription: None,
            live: Some(Box::new(cursor)),
            lag_tracker: LagTracker::default(),
            account,
            room: ReaderRoom::default(),
        };
        content.into_iter().for_each(|content| follower.queue_live(content, true));
        Ok(follower)
    }

    /// The views that are followed. For a query, this is one view with the query's columns.
    pub(crate) fn views(&self) -> &[Arc<View>] {
        &self.views
    }

    fn queue_live(&mut self, LiveStep { changes, complete }: LiveStep, is_content: bool) {
        let line = |(time, changes)| Line::Live { time, changes: Box::new(changes), is_content };
        self.due.extend(changes.into_iter().map(line).chain([Line::Complete(complete)]));
        self.position = complete;
    }

    /// Waits for the next piece to send. An error ends the subscription, and the caller must also end it if it cancels
    /// this call.
    pub(crate) async fn next(&mut self) -> Result<Bytes> {
        if let Some(error) = self.ending.take() {
            return Err(error);
        }
        self.next_piece().await.or_else(|error| match self.unfinished.take() {
            Some(line) => {
                self.ending = Some(error);
                Ok(line.cut_short())
            }
            None => Err(error),
        })
    }

    async fn next_piece(&mut self) -> Result<Bytes> {
        self.account.wait_for_turn().await;
        if self.due.is_empty() && self.unfinished.is_none() {
            let followed = match &self.live {
                Some(cursor) => FollowedViews::Query(cursor.view().clone()),
                None => FollowedViews::views(&self.views, &self.origins),
            };
            let watch = RightsWatch::new(&self.gateway, &self.caller, self.access_changes.clone(), followed);
            watch.guard(self.step()).await?;
        }
        // Check the caller's rights and the views' names again before each piece, if they may have changed.
        if matches!(self.caller, Principal::Holder(_)) || self.subscription.is_some() {
            self.wait_for_log().await?;
        }
        if self.access_changes.has_changed().unwrap_or(true) {
            self.access_changes.mark_unchanged();
            let rights = self.gateway.rights(&self.caller)?;
            match &self.live {
                Some(cursor) => rights.check_live_query(cursor.view())?,
                None => rights.check_views(&self.views_as_now_named())?,
            }
        }
        self.check_names()?;
        if self.is_all {
            let catalog = self.gateway.writer.catalog_at(self.position);
            self.new_views.check(&catalog, &self.origins, || self.gateway.rights(&self.caller))?;
        }
        let piece = match self.unfinished.take() {
            // The rest of a line gets a piece to itself, so that an error in a later line cannot discard it.
            Some(rest) => self.write_some(rest).await?,
            None => self.write_due().await?,
        };
        self.gateway.counters.subscription_bytes.fetch_add(piece.len() as u64, Relaxed);
        let piece = self.account.counted(piece);
        if self.unfinished.is_none() {
            self.room = ReaderRoom::default();
        }
        Ok(piece)
    }

    /// Fails if the subscriber would get another view if it resumed from a time that is yet to be sent.
    fn check_names(&mut self) -> Result<()> {
        let catalog = self.gateway.writer.positions().borrow().catalog.clone();
        if std::mem::replace(&mut self.names_checked_in, catalog.version()) == catalog.version() {
            return Ok(());
        }
        let mut views = self.views.iter().zip(&self.origins);
        views.try_for_each(|(view, &origin)| check_name(&catalog, &view.name, origin, self.is_all))
    }

    /// The views as the latest catalog has them. Grants go by name, and follow a view that is renamed.
    fn views_as_now_named(&self) -> Vec<Arc<View>> {
        let catalog = self.gateway.writer.latest().catalog;
        let views = self.views.iter().zip(&self.origins);
        views.map(|(view, &origin)| catalog.successor(&view.name, origin).unwrap_or(view).clone()).collect()
    }

    /// Writes lines that are due until they fill a piece. The last of them may be left unfinished.
    async fn write_due(&mut self) -> Result<Bytes> {
        let mut lines = Vec::with_capacity(self.due.len());
        let mut bytes = 0;
        while bytes < PIECE_BYTES
            && self.unfinished.is_none()
            && let Some(line) = self.due.pop_front()
        {
            // Only an empty piece waits for room, so that a subscriber holds nothing uncounted while it waits.
            let needed_bytes = self.room_needed(&line);
            match self.account.try_reserve(needed_bytes) {
                Some(room) => self.room.add(room),
                None if lines.is_empty() => self.room = self.account.reserve(needed_bytes).await?,
                None => {
                    self.due.push_front(line);
                    break;
                }
            }
            let line = match line {
                Line::Content(view) => self.content(view).await?,
                Line::Update(view, update) if update.is_larger_than(LARGE_UPDATE_BYTES) => {
                    self.large_update(view, update).await?
                }
                Line::Update(view, update) => self.update(view, update).await?,
                Line::Live { time, changes, is_content } => self.begin_long_line(0, time, *changes, is_content).await?,
                Line::Complete(time) => self.complete(time).await?,
            };
            bytes += line.len();
            lines.push(line);
        }
        Ok(lines.concat().into())
    }

    /// The memory that it takes to send a `line`, besides what is shared with the feed.
    fn room_needed(&self, line: &Line) -> usize {
        // A line's text is about twice the size of its values, and is copied once into its piece.
        let in_pieces = |stream_bytes: usize| stream_bytes + 4 * stream_bytes.min(PIECE_BYTES / 2);
        match line {
            Line::Content(view) => in_pieces(self.feeds[*view].reading_bytes()),
            Line::Update(_, update) if update.is_larger_than(LARGE_UPDATE_BYTES) => in_pieces(update.reading_bytes()),
            Line::Update(_, update) => 4 * update.reading_bytes().max(update.min_value_bytes()),
            Line::Live { changes, .. } => in_pieces(changes.rows.stream_bytes()),
            Line::Complete(_) => 0,
        }
    }

    /// Waits until this gateway has read the log up to the subscription's position. Changes come from workers but
    /// revocations and new names come from the log, so a gateway that has lost only the log must stop sending.
    async fn wait_for_log(&mut self) -> Result<()> {
        let mut log = self.gateway.writer.positions();
        let position = self.position;
        if log.borrow().time < position {
            let known = tokio::time::timeout(LOG_MAY_TRAIL, log.wait_for(|known| known.time >= position));
            if !known.await.is_ok_and(|known| known.is_ok()) {
                return Err(Error::new(
                    Code::Unavailable,
                    "this node cannot reach the log, to check the subscription's rights and views",
                )
                .with_hint("Resume at another node, after the last time that was complete."));
            }
            self.access_changes.mark_changed();
        }
        Ok(())
    }

    /// Waits until the views advance, and queues the lines of that step in `due`.
    async fn step(&mut self) -> Result<()> {
        debug_assert!(self.due.is_empty(), "the previous step must have been sent");
        if let Some(cursor) = &mut self.live {
            let before = cursor.view().clone();
            let step = cursor.next().await?;
            if !Arc::ptr_eq(&before, cursor.view()) {
                self.watermark.set_views(&self.gateway.writer.latest().catalog, &[cursor.view().clone()]);
            }
            self.queue_live(step, false);
            return Ok(());
        }
        let available = self.feeds.iter().filter_map(|feed| feed.complete()).min().unwrap_or_default();
        if !self.lag_tracker.keeps_up(available.since(self.position), Instant::now()) {
            self.gateway.counters.subscribers_dropped.fetch_add(1, Relaxed);
            return Err(too_slow(self.position));
        }
        if let Some(subscription) = &mut self.subscription {
            let advance = match subscription.next().await {
                Ok(advance) => advance,
                Err(ending) => return Box::pin(self.hand_over(ending)).await,
            };
            self.position = advance.complete;
            queue_step(&mut self.due, advance);
        } else {
            tokio::time::sleep(IDLE_COMPLETE_INTERVAL).await;
            self.position = self.position.max(self.gateway.writer.latest().time);
            self.due.push_back(Line::Complete(self.position));
        }
        Ok(())
    }

    /// Handles the error that ended the feeds. If it ended them only because views were replaced, this switches to the
    /// new views and queues one step that leads from the old contents to the new. Otherwise it returns the error.
    async fn hand_over(&mut self, mut ending: Error) -> Result<()> {
        let subscription = self.subscription.as_mut().expect("only a view can end");
        subscription.keep_history();
        loop {
            let head;
            (head, self.views) = successors(&self.gateway, &self.views, &self.origins, ending).await?;
            self.watermark.set_views(&head.catalog, &self.views);
            let step = async {
                self.feeds = feeds_of(&self.gateway, &self.views, &head).await?;
                let widths = self.views.iter().map(|view| view.fields.len());
                subscription.hand_over(self.feeds.iter().cloned().zip(widths).collect(), head.time).await
            };
            // After a purge no replica has caught up until every view has been computed, so this wait has no limit.
            match step.await {
                Ok(advance) => {
                    self.position = advance.complete;
                    queue_as_one_time(&mut self.due, advance);
                    return Ok(());
                }
                Err(error) => ending = error,
            }
        }
    }

    /// Starts the line with a view's initial content. Even an empty view gets one.
    async fn content(&mut self, view: usize) -> Result<Bytes> {
        let Content { time, rows, errors } = self.feeds[view].read_as_of(self.position).await?;
        self.begin_long_line(view, time, ChangeSet { rows, errors }, true).await
    }

    async fn large_update(&mut self, view: usize, update: Arc<Update>) -> Result<Bytes> {
        self.begin_long_line(view, update.time(), update.changes(), false).await
    }

    async fn begin_long_line(
        &mut self,
        view: usize,
        time: CommitTime,
        mut changes: ChangeSet,
        is_content: bool,
    ) -> Result<Bytes> {
        if let Some(subscription) = self.subscription.as_mut().filter(|_| changes.rows.is_large()) {
            subscription.keep_history();
        }
        if let Some(store) = self.store_for_nulls(view) {
            let view = self.views[view].clone();
            let is_slow = changes.rows.is_large() || changes.rows.len() > QUICK_ROWS;
            let merge = move || json_nulls::merged(&changes, &view.fields, &store).unwrap_or(changes);
            changes = offload_if(is_slow, || contain(merge)).await.map_err(unreadable)?;
        }
        self.write_some(LongLine::new(self.views[view].clone(), time, self.encoding.clone(), changes, is_content)).await
    }

    /// Where to add up the view's rows, if this encoding may write two different ones alike.
    fn store_for_nulls(&self, view: usize) -> Option<RowStore> {
        let holds_json = self.views[view].fields.iter().any(|field| json_nulls::holds_json(field.ty));
        (holds_json && self.encoding.conflates_nulls()).then(|| self.gateway.replicas.row_store().clone())
    }

    /// Writes the next piece of `line`, and keeps the rest for later.
    async fn write_some(&mut self, mut line: LongLine) -> Result<Bytes> {
        let (piece, line) = offload_if(line.is_slow, move || (line.next_piece(), line)).await;
        if piece.as_ref().is_ok_and(|&(_, is_last)| is_last) {
            self.lag_tracker.note_long_line(line.created_at.elapsed());
        } else if line.has_begun() {
            self.unfinished = Some(line);
        }
        piece.map(|(piece, _)| piece)
    }

    /// Encodes a small update, or reuses the bytes that another subscriber has encoded for it.
    async fn update(&self, view: usize, update: Arc<Update>) -> Result<Bytes> {
        let store = self.store_for_nulls(view);
        let view = self.views[view].clone();
        let encoding = self.encoding.clone();
        let is_slow = update.weight() > QUICK_ROWS || update.has_runs();
        let write = move || {
            let encode = |changes: &ChangeSet| {
                let merged = store.as_ref().and_then(|store| json_nulls::merged(changes, &view.fields, store));
                let changes = merged.as_ref().unwrap_or(changes);
                let width = view.fields.len();
                let mut out = Vec::with_capacity(LINE_BYTES + changes.rows.len() * (width + 1) * VALUE_BYTES);
                encoding.changes(&view, update.time(), changes, &mut out);
                Bytes::from(out)
            };
            match encoding.key() {
                // Lines carry the name that the view had when the subscription began, and it may have been renamed since.
                Some(key) => {
                    let seed = 2 * key as u64 + u64::from(encoding.conceals_errors());
                    update.encoded(xxhash_rust::xxh3::xxh3_64_with_seed(view.name.as_bytes(), seed), encode)
                }
                None => encode(&update.changes()),
            }
        };
        offload_if(is_slow, || contain(write)).await.map_err(unreadable)
    }

    /// Whether a source of the views' rows is failing.
    pub(crate) fn is_stale(&self) -> bool {
        // A query's view is not in the catalog.
        let read = self.views.iter().flat_map(|view| &view.dependencies);
        !deltaflow_connectors::stale_among(&self.gateway.writer.latest(), read).is_empty()
    }

    /// The views that lacked rows at the last time that was declared complete, each with the number of those.
    pub(crate) fn skipped(&self) -> &BTreeMap<String, Diff> {
        &self.skipped
    }

    async fn complete(&mut self, time: CommitTime) -> Result<Bytes> {
        let lenient = self.views.iter().zip(&self.feeds).filter(|(view, _)| view.resolution.may_lack_rows);
        let of_query = self.live.as_ref().map(|cursor| (cursor.view(), cursor.skipped_rows(time)));
        let counts = lenient.map(|(view, feed)| (view, feed.skipped_rows(time))).chain(of_query);
        self.skipped = counts.filter(|(_, count)| *count > 0).map(|(view, count)| (view.name.clone(), count)).collect();
        let sealed = self.watermark.at(time).await?;
        let mut out = Vec::with_capacity(LINE_BYTES);
        let answer = self.live.as_ref().map_or(self.history_id, |cursor| cursor.answer_id());
        let position = ResumePoint { time, answer: Some(answer) };
        let is_stale = self.is_stale();
        self.encoding.complete(
            CompleteLine {
                position,
                sealed,
                is_stale,
                skipped: self.skipped.clone(),
                suspended: std::mem::take(&mut self.suspended),
            },
            &mut out,
        );
        Ok(out.into())
    }
}

/// Queues a step, and declares each time complete as soon as it is, so that a subscriber that is behind need not wait for
/// the whole step.
fn queue_step(due: &mut VecDeque<Line>, Advance { complete, updates }: Advance) {
    for (view, update) in updates {
        if let Some(Line::Update(_, last)) = due.back()
            && last.time() < update.time()
        {
            due.push_back(Line::Complete(last.time()));
        }
        due.push_back(Line::Update(view, update));
    }
    due.push_back(Line::Complete(complete));
}

/// Queues a step across a replacement, within which no time is complete.
fn queue_as_one_time(due: &mut VecDeque<Line>, Advance { complete, updates }: Advance) {
    due.extend(updates.into_iter().map(|(view, update)| Line::Update(view, update)).chain([Line::Complete(complete)]));
}

/// The watermark of `views`, which goes on from what a subscriber that resumes `after` a time was told then.
async fn watermark_after(
    gateway: &Gateway,
    head: &Position,
    views: &[Arc<View>],
    after: Option<CommitTime>,
) -> Result<Watermark> {
    let mut watermark = Watermark::new(&gateway.writer);
    watermark.set_views(&head.catalog, views);
    if let Some(after) = after {
        watermark.at(after).await?;
    }
    Ok(watermark)
}

impl Drop for ViewFollower {
    fn drop(&mut self) {
        self.gateway.counters.subscribers.fetch_sub(1, Relaxed);
    }
}
