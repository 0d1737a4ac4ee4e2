//! Decides when the next tick is due and what is in it. It uses no socket, disk or clock.
//!
//! Invariant: a proposal changes nothing. State moves only when a tick is read back from the log, whoever wrote it. So
//! a lost swap, an append in doubt and a leader that wakes from a pause all need no handling: in each case the proposal
//! may still become a tick, and is correct if it does, since it can only be appended directly after the ticks from
//! which it was decided.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::CommitTime;
use tokio::time::Instant;

use super::definition_turn::DefinitionTurn;
use crate::compaction::continuous::BackupReporter;
use crate::compaction::{LeaseGrant, SequencerStatus, SnapshotOffer};
use crate::compaction_lease::CompactionCandidate;
use crate::entry::{Admission, MAX_TICK_BYTES, PASSED_OVER_BYTES, PassedOver, Stamp, TickEntry};
use crate::flow_control::admission::{AdmissionBudget, AdmissionControl};
use crate::flow_control::pace::TickPolicy;
use crate::flow_control::tick_weight_within;
use crate::ledger::{ConflictTracker, Ledger, Receipts, RememberedLoad};
use crate::link::{LoadsQuestion, Message};
use crate::segment::{BatchHeader, Header, Notice, SegmentPayload};
use crate::{BlobName, ConnectorRecord};

/// The interval before a tick that makes a catalog change or ends a table lease. With the usual interval, a client that
/// creates views one by one would be slow, and other writers would wait longer for the lease.
const PROMPT: Duration = Duration::from_millis(2);
/// A standby steps in when a tick is this late, plus a little for each rank so that two seldom race.
const OVERDUE: Duration = Duration::from_millis(60);
const OVERDUE_PER_RANK: Duration = Duration::from_millis(20);
/// A standby also steps in when the leader has left a live segment waiting for a tick plus this long, since the leader
/// may not be receiving that writer's notices.
const OVERLOOKED: Duration = Duration::from_millis(350);
/// A tick may have a time that is this far behind the clock, to give a transaction the stamp that it waits for. That
/// allows for a slow append of the tick before. Any backoff of the ticks is added.
const MAX_BACKDATING: Duration = Duration::from_millis(250);
/// How many notices may await admission. Further ones are dropped, and their writers repeat them.
const MAX_WAITING: usize = 4096;

/// The sequencer's state machine.
pub(crate) struct Proposer {
    id: u64,
    rank: u32,
    /// The process's memory budget, which limits the size of ticks and the producers that the log remembers.
    budget_bytes: usize,
    ledger: Ledger,
    admission: AdmissionControl,
    /// The notices of segments that await admission, in order of arrival.
    waiting: Vec<Notice>,
    definition_turn: DefinitionTurn,
    /// A finished snapshot, waiting to be published.
    offer: Option<SnapshotOffer>,
    candidate: CompactionCandidate,
    /// Whether this sequencer wrote the last tick, apart from those that were written for the sake of compaction.
    leading: bool,
    /// When this sequencer last proposed a tick, or read one from another sequencer.
    quiet_since: Instant,
    /// The latest time that the last proposal could have had, and when it was made.
    last_clock: (CommitTime, Instant),
    /// When the latest segment was announced, if any has been since the last proposal.
    announced_at: Option<Instant>,
    /// Whether this sequencer has already proposed the next tick.
    proposed: bool,
    /// The first live segment that the leader's ticks have left waiting, and when a tick first did so.
    overlooked: Option<(BlobName, Instant)>,
    backup: Option<BackupReporter>,
}

impl Proposer {
    pub(crate) fn new(id: u64, rank: u32, policy: TickPolicy, ledger: Ledger, now: Instant) -> Self {
        let admission = AdmissionControl::new(policy, now);
        Self {
            id,
            rank,
            budget_bytes: usize::MAX,
            last_clock: (ledger.position.time, now),
            ledger,
            admission,
            waiting: Vec::new(),
            definition_turn: DefinitionTurn::default(),
            offer: None,
            candidate: CompactionCandidate::new(id),
            leading: false,
            quiet_since: now,
            announced_at: None,
            proposed: false,
            overlooked: None,
            backup: None,
        }
    }

    /// Limits ticks, and the producers that are remembered, to what fits a process with this memory budget.
    pub(crate) fn within(mut self, budget_bytes: usize) -> Self {
        self.admission.pace.fit_to(budget_bytes);
        Self { budget_bytes, ..self }
    }

    /// Has each tick state the progress of a continuous `backup`, if there is one.
    pub(crate) fn reporting(self, backup: Option<BackupReporter>) -> Self {
        Self { backup, ..self }
    }

    /// The position after the last tick.
    pub(crate) fn position(&self) -> &crate::Position {
        &self.ledger.position
    }

    /// Records a replica's progress report or a writer's notice.
    pub(crate) fn receive(&mut self, message: Message, now: Instant) {
        match message {
            Message::Loads(_) => {}
            Message::Progress(report) => self.admission.receive(report, now),
            Message::Written(notice) => {
                let name = &notice.segment;
                let is_new = self.header(name).is_none() && !self.ledger.dedup.admitted.contains_key(name);
                if is_new && self.waiting.len() < MAX_WAITING {
                    self.waiting.push(notice);
                    self.announced_at = Some(now);
                }
            }
        }
    }

    /// Answers a question, unless this sequencer has yet to follow some of the ticks that it is about.
    pub(crate) fn answer(&self, LoadsQuestion { table, before }: LoadsQuestion) -> Option<Vec<RememberedLoad>> {
        (self.ledger.position.next >= before).then(|| self.ledger.dedup.receipts.loads_into(table))
    }

    /// Takes a finished snapshot, for a tick to publish.
    pub(crate) fn offer(&mut self, offer: SnapshotOffer) {
        self.offer = Some(offer);
    }

    /// The lease under which this sequencer may compact, if it holds one.
    pub(crate) fn grant(&self) -> Option<LeaseGrant> {
        let Ledger { compaction_lease, compaction, .. } = &self.ledger;
        self.candidate
            .holds(*compaction_lease)
            .then_some(LeaseGrant { epoch: compaction_lease.epoch, generation: compaction.generation })
    }

    /// Gives up the lease of this `epoch`, under which compaction has failed.
    pub(crate) fn release_lease(&mut self, epoch: u64) {
        self.candidate.release(epoch);
    }

    /// The offer, if it was written under the present lease and builds on the last snapshot that was published.
    fn publishable(&self) -> Option<&SnapshotOffer> {
        let Ledger { compaction_lease, compaction, .. } = &self.ledger;
        let offer = self.offer.as_ref().filter(|offer| offer.epoch == compaction_lease.epoch);
        offer.filter(|offer| offer.compaction.generation == compaction.generation + 1)
    }

    /// Whether this sequencer has a snapshot to publish or a lease to renew or to take, which only a tick of its own can do.
    fn needs_tick_for_compaction(&self) -> bool {
        let Ledger { compaction_lease, position, .. } = &self.ledger;
        let must_renew = self.candidate.holds(*compaction_lease) && compaction_lease.needs_renewal(position.time);
        must_renew || self.publishable().is_some() || self.candidate.is_left_to_us(*compaction_lease, position.time)
    }

    /// When to call [`propose`](Self::propose), if nothing happens first.
    pub(crate) fn due(&self, now: Instant) -> Instant {
        let position = &self.ledger.position;
        let policy = self.admission.pace.policy();
        let backoff = self.admission.tick_backoff();
        let is_overlooked =
            self.overlooked.as_ref().is_some_and(|(_, since)| now - *since >= policy.usual() + OVERLOOKED);
        let is_urgent = |Notice { header, .. }: &Notice| {
            let conflicts = &self.ledger.conflicts;
            (header.change().is_some() || conflicts.is_awaited(header, position.time.next()))
                && !conflicts.holds_back(header, position.time.next())
                && !self.definition_turn.holds_back(header, position.time.next())
        };
        let wait = if !self.proposed && (is_overlooked || !self.leading && self.needs_tick_for_compaction()) {
            PROMPT
        } else if !self.leading {
            policy.idle() + OVERDUE + OVERDUE_PER_RANK * self.rank
        } else if !self.proposed
            && (self.ledger.unfinished.is_some() || self.admissible(position.time.next()).any(is_urgent))
        {
            PROMPT
        } else if backoff.is_zero() {
            self.interval()
        } else {
            // The backoff counts from the usual interval, so that ticks are no further apart for having been long.
            self.interval().saturating_sub(backoff).max(policy.usual())
        };
        let (clock, read_at) = self.last_clock;
        let awaited = self.awaited_ticks().min().filter(|_| self.leading && !self.proposed);
        let for_stamp = awaited.map(|time| (read_at + time.since(clock)).max(self.quiet_since + PROMPT));
        for_stamp.into_iter().fold(self.quiet_since + wait, Ord::min) + backoff
    }

    /// The interval before the leader's next tick, if nothing is urgent and the replicas keep up.
    ///
    /// Only a new segment brings a tick forward, so one that is held back causes no flood of ticks. While a backlog waits,
    /// each tick may be the one that finds room in its window.
    fn interval(&self) -> Duration {
        let policy = self.admission.pace.policy();
        let has_backlog = || self.waiting.iter().any(|notice| notice.header.is_backlog());
        match self.announced_at {
            _ if self.waiting.is_empty() => policy.idle(),
            Some(at) if !self.proposed && !has_backlog() => {
                let next = self.ledger.position.next;
                self.admission.interval_for_live_rows(next, at - self.quiet_since, self.budget_bytes)
            }
            _ => policy.usual(),
        }
    }

    /// The times to come at which waiting segments need a tick.
    pub(crate) fn awaited_ticks(&self) -> impl Iterator<Item = CommitTime> {
        let last = self.ledger.position.time;
        self.admissible(last.next()).filter_map(|notice| notice.header.awaited_tick()).filter(move |&time| time > last)
    }

    /// Proposes the next tick. Returns `None` if the `clock` has no time to give.
    pub(crate) fn propose(&mut self, clock: Option<CommitTime>, now: Instant) -> Option<TickEntry> {
        self.quiet_since = now;
        self.proposed = true;
        self.announced_at = None;
        let Ledger { position, compaction, compaction_lease, .. } = &self.ledger;
        if let Some(unfinished) = &self.ledger.unfinished {
            return Some(self.finish(unfinished, now));
        }
        let latest = clock?.max(position.time.next());
        self.last_clock = (latest, now);
        let earliest = latest.saturating_sub(MAX_BACKDATING + self.admission.tick_backoff());
        let time = self.awaited_ticks().filter(|&time| time >= earliest).fold(latest, Ord::min);

        let budget = self.admission.budget(position.next, &self.ledger.compaction_lag, now);
        let backup = self.backup.as_ref().map(|backup| Arc::new(backup.progress_after(position, time)));
        let awaits_backup = backup.as_ref().is_some_and(|backup| backup.holds_input);
        let budget = if awaits_backup { AdmissionBudget::default() } else { budget };
        let may_run_ahead = budget.backlog_weight > 0 && time == latest && latest > position.time.next();
        let import_span = self.next_import(time).filter(|_| may_run_ahead).map_or(Duration::ZERO, |(_, span)| span);
        let time = time.max(position.time.saturating_add(import_span));
        let throttled = budget.live_weight == 0;
        // A change whose guard has a conflict goes with the rows, where it is passed over, so that its writer is told.
        let mut conflicts = self.ledger.conflicts.clone();
        let goes_with_rows =
            |header: &Header| header.change().is_none() || conflicts.is_outdated(header, &position.catalog, time);
        let mut rows: Vec<&Notice> = self.admissible(time).filter(|notice| goes_with_rows(&notice.header)).collect();
        // A tick takes one import, since the steps of two could neither share milliseconds nor all end at their stamp.
        let import = self.next_import(time).filter(|(_, span)| *span <= time.since(position.time));
        rows.retain(|it| it.header.import().is_none() || import.is_some_and(|(segment, _)| *segment == it.segment));
        // No budget holds back the rows that end a table lease, or those that come with definitions.
        let may_pass = |header: &Header| !awaits_backup || header.tables().is_empty();
        rows.retain(|notice| may_pass(&notice.header));
        rows.sort_by_key(|notice| precedence(&notice.header));
        // Workers purge a table before the rows of that tick, and the compactor after them. Where that matters, rows wait.
        let change = self.choose_change(time, &conflicts).and_then(|segment| self.header(&segment)?.change());
        if change.is_some_and(|change| change.purges().any(|purge| purge.needs_its_turn())) {
            rows.clear();
        }

        // Admit rows within the budget, and then choose a catalog change that can follow them.
        let mut connector_records = Vec::new();
        Some(TickEntry {
            index: position.next,
            time,
            author: self.id,
            admitted: self.admit(&rows, time, budget, &mut conflicts, &mut connector_records),
            connector_records,
            change: self.choose_change(time, &conflicts).filter(|it| self.header(it).is_some_and(|it| may_pass(it))),
            throttled,
            shards_at_work: self.admission.shards_at_work(position.next, now),
            compaction: self.publishable().map_or(compaction, |offer| &offer.compaction).clone(),
            compaction_lease: self.candidate.propose(*compaction_lease, time),
            names_log: position.next > 0 && position.history_id() == 0,
            backup,
        })
    }

    /// The segment of the first import that a tick at `time` could admit, and how long after the last tick that must be. To leave
    /// it that long, a tick may run ahead of the clock.
    fn next_import(&self, time: CommitTime) -> Option<(&BlobName, Duration)> {
        let mut waiting =
            self.admissible(time).filter(|notice| !self.ledger.conflicts.holds_back(&notice.header, time));
        waiting.find_map(|notice| Some((&notice.segment, notice.header.import()?.span())))
    }

    /// The tick that admits the rows of a transaction whose definitions the last tick made. Its time is the next
    /// millisecond whatever the clock says, so that the rows are still in time after an outage of any length.
    fn finish(&self, unfinished: &Notice, now: Instant) -> TickEntry {
        let position = &self.ledger.position;
        TickEntry {
            index: position.next,
            time: position.time.next(),
            author: self.id,
            admitted: vec![Admission {
                segment: unfinished.segment.clone(),
                first_order: 0,
                passed_over: Vec::new(),
                import: None,
            }],
            connector_records: Vec::new(),
            change: None,
            throttled: false,
            shards_at_work: self.admission.shards_at_work(position.next, now),
            compaction: self.ledger.compaction.clone(),
            compaction_lease: self.ledger.compaction_lease,
            names_log: false,
            backup: position.backup.clone(),
        }
    }

    /// Applies a tick that was read from the log. `headers` has one header for each of its segments.
    pub(crate) fn apply(&mut self, entry: &TickEntry, headers: &[Arc<Header>], now: Instant) {
        let is_published = entry.compaction.generation > self.ledger.compaction.generation;
        let lease = self.ledger.compaction_lease;
        let is_renewal = entry.compaction_lease.extends(lease) && lease.needs_renewal(self.ledger.position.time);
        self.candidate.observe(lease, entry.compaction_lease, is_published);
        self.ledger.apply(entry, headers);
        self.admission.record(entry, headers, now);
        if self.proposed && entry.author == self.id {
            self.admission.pace.note_committed(entry.index, now - self.quiet_since);
        }
        let admitted = &self.ledger.dedup.admitted;
        self.waiting.retain(|notice| entry.time < notice.header.admit_by() && !admitted.contains_key(&notice.segment));
        let waiting = self.waiting.iter().map(|notice| &*notice.header);
        self.definition_turn.follow(&self.ledger.position, headers.iter().map(|header| &**header), waiting);
        // A tick that was written for compaction leaves the lead where it is. So a sequencer that compaction has made
        // late, or that cannot hear some writer, does not keep taking the lead back.
        if !is_published && !is_renewal {
            self.leading = entry.author == self.id;
        }
        self.proposed = false;
        if !self.leading {
            self.quiet_since = now;
        }
        // A standby notes the first segment that the leader should have admitted by now.
        let may_wait = |header: &Header| {
            header.is_backlog()
                || self.ledger.conflicts.holds_back(header, entry.time)
                || self.definition_turn.holds_back(header, entry.time)
        };
        let first_live = self.admissible(entry.time.next()).find(|notice| !may_wait(&notice.header));
        let segment = first_live.filter(|_| !self.leading && !entry.throttled).map(|notice| notice.segment.clone());
        let earlier = self.overlooked.take();
        self.overlooked =
            segment.map(|segment| earlier.filter(|(known, _)| *known == segment).unwrap_or((segment, now)));
    }

    /// A waiting segment's header, which saves fetching it.
    pub(crate) fn header(&self, segment: &BlobName) -> Option<&Arc<Header>> {
        self.waiting.iter().find(|notice| notice.segment == *segment).map(|notice| &notice.header)
    }

    /// Notes how many shards have workers in other processes, for which the log is kept while they are away.
    pub(crate) fn expect_shards(&mut self, remote_shards: usize) {
        self.admission.remote_shards = remote_shards;
    }

    pub(crate) fn is_leading(&self) -> bool {
        self.leading
    }

    /// What the compactor needs to know of the present.
    pub(crate) fn status(&self, now: Instant) -> SequencerStatus {
        SequencerStatus {
            head: self.ledger.position.clone(),
            pinned_from: self.admission.pinned_from(now),
            shards: self.admission.shards(),
            budget_bytes: self.budget_bytes,
        }
    }

    fn admissible(&self, time: CommitTime) -> impl Iterator<Item = &Notice> {
        self.waiting.iter().filter(move |notice| notice.header.is_admissible(time, &self.ledger.position.catalog))
    }

    /// Admits segments until the budget is spent, and numbers their batches. It passes over any batch that repeats an
    /// earlier one, even from the same tick. Duplicates use no budget, so a client that resends a backlog delays no
    /// other client. They do take room in the tick, so a segment waits unless the tick has room to pass over all its
    /// batches. The connector records that are applied are added to `placed`.
    ///
    /// For example, with a live budget of 100 and three segments that weigh 60 each, the first two are admitted, since
    /// some budget is left before each. The third waits for the next tick.
    fn admit(
        &self,
        notices: &[&Notice],
        time: CommitTime,
        mut budget: AdmissionBudget,
        conflicts: &mut ConflictTracker,
        placed: &mut Vec<Arc<ConnectorRecord>>,
    ) -> Vec<Admission> {
        let mut this_tick = Receipts::default();
        let mut next_order = 0;
        let mut room_bytes = MAX_TICK_BYTES;
        let running = self.ledger.position.running;
        // A small memory budget limits each precedence by itself. So the oldest segment of each is admitted however large it
        // is, and however many others go before it.
        let max_weight = tick_weight_within(self.budget_bytes).saturating_mul(self.admission.shards());
        let mut weights_by_precedence = BTreeMap::new();
        let admit = |&Notice { segment, header }: &&Notice| {
            let left = budget.left_for(header);
            let admitted_weight = weights_by_precedence.entry(precedence(header)).or_insert(0);
            // A script that would end an overload may be waiting for its mark.
            let is_full = (*left == 0 || *admitted_weight >= max_weight) && !header.is_one_mark();
            if conflicts.holds_back(header, time) || is_full && !conflicts.is_awaited(header, time) {
                return None;
            }
            room_bytes = room_bytes.checked_sub(header.max_tick_bytes())?;
            let first_order = next_order;
            let judged_at = header.judged_at;
            // The header does not say which batch is for which table, so the writer must check them all again.
            let is_redefined = header.guard().is_none() && conflicts.is_redefined(header);
            let is_outdated = conflicts.is_outdated(header, &self.ledger.position.catalog, time);
            let mut passed_over = Vec::new();
            for (place, batch) in (0..).zip(header.batches()) {
                next_order += 1;
                if is_outdated || is_redefined {
                    passed_over.push((place, if is_outdated { PassedOver::Outdated } else { PassedOver::JudgeAgain }));
                    continue;
                }
                match &batch.record {
                    Some(record) if self.is_next(record, placed) => placed.push(record.clone()),
                    Some(_) => passed_over.push((place, PassedOver::Overtaken)),
                    None => {}
                }
                let Some(origin) = &batch.origin else { continue };
                let stamp = Stamp { time, order: first_order + place, judged_at };
                let objection = |receipts: &Receipts| receipts.objection(origin, batch.detail.as_ref(), stamp, running);
                let receipts = &self.ledger.dedup.receipts;
                match objection(&this_tick).or_else(|| objection(receipts)) {
                    Some(PassedOver::Answered(_, first)) if first.run_bytes() > room_bytes => {
                        passed_over.push((place, PassedOver::JudgeAgain))
                    }
                    Some(reason) => {
                        if let PassedOver::Answered(_, first) = &reason {
                            room_bytes -= first.run_bytes();
                        }
                        passed_over.push((place, reason))
                    }
                    None if batch.weight > 0 && !receipts.has_room_for(batch, &this_tick, self.budget_bytes) => {
                        passed_over.push((place, PassedOver::NoRoom))
                    }
                    None if batch.weight == 0 && !receipts.has_room_for_refused(&this_tick, self.budget_bytes) => {
                        passed_over.push((place, PassedOver::JudgeAgain))
                    }
                    None => this_tick.record(batch, stamp, running),
                }
            }
            conflicts.record(header, !is_outdated, time);
            let has_no_record = |batch: &&BatchHeader| batch.record.is_none();
            let unlisted = header.batches().iter().filter(has_no_record).count().saturating_sub(passed_over.len());
            room_bytes += unlisted * PASSED_OVER_BYTES;
            let import = header.import().filter(|_| passed_over.is_empty()).cloned();
            let admission = Admission { segment: segment.clone(), first_order, passed_over, import };
            let weight = header.applied_weight(&admission);
            *left = left.saturating_sub(weight);
            *admitted_weight += weight;
            Some(admission)
        };
        notices.iter().filter_map(admit).collect()
    }

    /// Whether `record` is the next revision, given those that this tick has `placed` already.
    fn is_next(&self, record: &ConnectorRecord, placed: &[Arc<ConnectorRecord>]) -> bool {
        let position = &self.ledger.position;
        position.connector_records.would_take(record, &position.catalog)
            && placed.iter().all(|other| other.id != record.id)
    }

    /// Chooses the catalog change for a tick. Changes are never throttled, since dropping a view may be what ends an
    /// overload.
    ///
    /// A change that comes with rows is chosen only if the next tick can admit those, given the `conflicts` after this
    /// tick's own rows.
    fn choose_change(&self, time: CommitTime, conflicts: &ConflictTracker) -> Option<BlobName> {
        let catalog = &self.ledger.position.catalog;
        let rows_can_follow = |header: &Header| {
            time < header.admit_by()
                && !conflicts.holds_back(header, time)
                && !conflicts.is_outdated(header, catalog, time)
        };
        let is_ready = |header: &Header| {
            header.change().is_some()
                && !self.definition_turn.holds_back(header, time)
                && (!header.is_mixed() || rows_can_follow(header))
        };
        self.admissible(time).find(|notice| is_ready(&notice.header)).map(|notice| notice.segment.clone())
    }
}

/// The order of segments within a tick. Imports go first, since they begin before it. Guarded rows go before the rows that would conflict with them. A claim goes
/// last, so that the rows that the previous lease held back are admitted between the two leases.
fn precedence(header: &Header) -> u8 {
    match &header.payload {
        SegmentPayload::Import { .. } => 0,
        SegmentPayload::Guarded { guard, .. } | SegmentPayload::Mixed { guard, .. } => {
            1 + u8::from(guard.ends.is_none())
        }
        SegmentPayload::Batches { backlog, .. } => 3 + u8::from(*backlog),
        SegmentPayload::Claim(_) | SegmentPayload::Change(_) => 5,
    }
}
