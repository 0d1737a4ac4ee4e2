//! Remembers which sequences each producer has used, and the stamps of its recent batches.
//!
//! Invariant: a sequence that was applied is never reported free, until its producer has been idle for a week
//! of running time. The producers of [loaded files](super::loads) are remembered for longer.
//! Sequences are kept as ranges, so a producer that counts upwards costs the same after a billion batches as after a
//! hundred. Memory is bounded by refusing batches that would need more, and never by forgetting early.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{CommitTime, TableId};
use itertools::Itertools;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};

use super::loads::{self, LoadNote, RememberedLoad, load_of};
use super::receipt_list::{Kept, ReceiptList};
use crate::Position;
use crate::answer::ReceiptDetail;
use crate::entry::{PassedOver, Stamp};
use crate::lateness::ADMISSION_WINDOW;
use crate::segment::{BatchHeader, Origin};

/// A producer's latest receipts, up to this many, are kept whatever their age.
const LATEST_KEPT: usize = 64;
/// Every receipt is kept for at least this much running time, which is a minute and a little slack.
const RECENT_SECONDS: u64 = 65;
/// A producer that has sent nothing for this much running time is forgotten. An outage, or the age of a backup, does not
/// count, since the producer may be waiting to resend.
const IDLE_LIMIT: Duration = Duration::from_hours(7 * 24);

/// The part of a process's budget that is allowed for each producer, in each of the two rooms.
const BUDGET_BYTES_PER_PRODUCER: usize = 8 << 10;
/// There is room for this many producers under any budget.
const MIN_PRODUCERS: usize = 62_500;
/// One part in this many of the common room is kept for producers whose names have a slash.
const RESERVED_FRACTION: usize = 5;
/// This many gaps between ranges of sequences count as one producer, since they take as much memory.
const GAPS_PER_PRODUCER: usize = 64;
/// How much of the common room an [owner](owner_of) may take. It is enough for a client that takes a new name at each
/// start, and starts nine times a day.
const COMMON_ROOM_PER_OWNER: usize = 64 * GAPS_PER_PRODUCER;
/// Batches that are sent at once may arrive in any order, so a producer may always have this many ranges.
const FREE_RANGES: usize = 64;
/// A list of refused rows of up to this size counts as part of its receipt. Any batch of up to 252 rows has such a list.
const SHORT_LIST_BYTES: usize = 64;
/// Longer lists have a room of their own, of this much for each producer that there is room for.
const LIST_BYTES_PER_PRODUCER: usize = 1 << 10;

/// The rooms together could hold more than a process's budget, so all producers may take only this many sixteenths of it.
/// That is a little more than one full room takes.
const BUDGET_SIXTEENTHS: usize = 9;
/// They may also take only three quarters of what the budget has beyond this, which is for connections and the program.
const OTHER_BYTES: usize = 128 << 20;
/// A smaller budget than this is not kept, since the program itself takes much of it.
const MIN_ENFORCED_BUDGET_BYTES: usize = 256 << 20;
/// A producer counts as at least this, which it takes once it has all its latest receipts. So it can always get that far.
/// This size and the next two are for the two ledgers of a sequencer that compacts.
const RESERVED_BYTES: usize = 4 << 10;
/// The memory that a producer takes besides its name, its receipts and its further ranges.
const PRODUCER_BYTES: usize = 1_000;
/// The memory that each range of sequences takes beyond the [`FIRST_NODE_RANGES`].
const RANGE_BYTES: usize = 80;
/// This many ranges fit in the first node of a `BTreeMap`, which every producer has.
const FIRST_NODE_RANGES: usize = 11;
/// Each ledger has a producer's name, and has it again for its owner.
const NAME_COPIES: usize = 4;
/// The part of the budget that is allowed for each recent batch that applied nothing. One takes up to a tenth of that.
const BUDGET_BYTES_PER_REFUSED: usize = 8 << 10;
/// A dormant load counts as at least this, which covers the receipts of a small file and its entry among the loads.
const DORMANT_BYTES: usize = 2 << 10;
/// Dormant loads may take one part in this many of the budget, which leaves a third of the producers' memory or more.
const DORMANT_FRACTION: usize = 4;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Receipts {
    /// The room that the producers take. It follows from `producers`, so it is not saved.
    #[serde(skip)]
    taken: RoomTaken,
    /// The memory that the producers take or have reserved. It is not saved either.
    #[serde(skip)]
    bytes: usize,
    /// The room that long lists of refused rows take. Those that are forgotten count until the next [`Self::tidy`].
    #[serde(skip)]
    lists: OwnedBytes,
    /// The memory that dormant loads took at the last [`Self::tidy`].
    #[serde(skip)]
    dormant: OwnedBytes,
    /// The producers that have loaded each file, by its [name](load_of). It follows from `producers` too.
    #[serde(skip)]
    loads: HashMap<String, Vec<String>>,
    producers: HashMap<String, Producer>,
    /// Recent batches of which every row was refused, by producer and sequence, with the time by which they were
    /// judged.
    refused: HashMap<(String, i64), CommitTime>,
}

/// A part of a ledger's [`Receipts`], which is encoded as they are but without being copied first.
pub(crate) struct ReceiptSlice<'a> {
    /// The producers that have receipts in the span, in the order of their names.
    producers: Vec<(&'a String, &'a Producer)>,
    refused: &'a HashMap<(String, i64), CommitTime>,
    span: Range<CommitTime>,
}

/// The room that some producers take, counted in gaps.
#[derive(Default)]
struct RoomTaken {
    total: usize,
    /// The sum of what each owner takes, up to [`COMMON_ROOM_PER_OWNER`].
    common: usize,
    /// All that the owners who have reached that limit take.
    by_large_owners: usize,
    by_owner: HashMap<String, usize>,
}

/// An amount of memory, in all and by [owner](owner_of).
#[derive(Default)]
struct OwnedBytes {
    total: usize,
    by_owner: HashMap<String, usize>,
}

#[derive(Default, Serialize, Deserialize)]
struct Producer {
    /// The producer's first stamp, which distinguishes it from a forgotten producer of the same name.
    since: CommitTime,
    /// The first and last sequence of each range of applied sequences.
    applied: BTreeMap<i64, i64>,
    /// The receipts of a [slice](Receipts::slice), oldest first, as they are saved. A ledger has them in `kept` instead.
    recent: VecDeque<Kept>,
    /// The receipts that are still kept.
    #[serde(skip)]
    kept: ReceiptList,
    /// Whether this is a load that has been idle for over [`IDLE_LIMIT`]. It then takes no room among the producers, and
    /// no memory is reserved for further receipts.
    #[serde(skip)]
    is_dormant: bool,
    /// The latest note of a load. It is [saved apart](ReceiptSlice::notes).
    #[serde(skip)]
    note: Option<Arc<LoadNote>>,
}

impl Receipts {
    /// The reason not to apply a batch at this stamp, or `None` if it may be applied.
    pub(crate) fn objection(
        &self,
        origin: &Origin,
        detail: Option<&ReceiptDetail>,
        stamp: Stamp,
        running: Duration,
    ) -> Option<PassedOver> {
        let applied_by = |name: &String| {
            let producer = self.producers.get(name).filter(|it| it.is_remembered(name, stamp.time, running));
            producer.filter(|producer| producer.has_applied(origin.sequence))
        };
        if let Some(producer) = applied_by(&origin.producer) {
            let receipt = producer.kept.find(origin.sequence);
            return Some(receipt.map_or(PassedOver::AlreadyApplied, |kept| kept.compare(origin, detail)));
        }
        // Another token may have loaded this batch of a file. That is believed only if its receipt shows the same content
        // and the same table. The table's name is not enough, since the token may have sent it before a `TRUNCATE`.
        let loaders = load_of(&origin.producer).and_then(|load| self.loads.get(load));
        if let Some(producer) = loaders.into_iter().flatten().find_map(applied_by) {
            let receipt = producer.kept.find(origin.sequence).filter(|kept| kept.digest == origin.digest);
            return Some(receipt.map_or(PassedOver::SequenceConflict, |kept| kept.compare(origin, detail)));
        }
        if self.refused.is_empty() {
            return None;
        }
        let refused_at = self.refused.get(&(origin.producer.clone(), origin.sequence))?;
        (stamp.judged_at < *refused_at).then_some(PassedOver::JudgeAgain)
    }

    /// Whether one more batch that applied nothing can be remembered within a process's `budget_bytes`, besides the
    /// `earlier` ones of the same tick. If not, there will be room within seconds.
    pub(crate) fn has_room_for_refused(&self, earlier: &Self, budget_bytes: usize) -> bool {
        self.refused.len() + earlier.refused.len()
            < budget_bytes.max(MIN_ENFORCED_BUDGET_BYTES) / BUDGET_BYTES_PER_REFUSED
    }

    /// Whether a batch that has no [`objection`](Self::objection) can be remembered within a process's `budget_bytes`,
    /// besides the `earlier` ones of the same tick.
    pub(crate) fn has_room_for(&self, batch: &BatchHeader, earlier: &Self, budget_bytes: usize) -> bool {
        let Some(origin) = &batch.origin else { return true };
        let producers = MIN_PRODUCERS.max(budget_bytes / BUDGET_BYTES_PER_PRODUCER);
        let has_room_for_list = || {
            let owner = owner_of(&origin.producer);
            let own: usize = [self, earlier].iter().filter_map(|receipts| receipts.lists.by_owner.get(owner)).sum();
            own < (producers * LIST_BYTES_PER_PRODUCER).saturating_sub(self.lists.total + earlier.lists.total)
        };
        let has_memory = || {
            let limit_bytes = (budget_bytes / 16 * BUDGET_SIXTEENTHS).min((budget_bytes - OTHER_BYTES) / 4 * 3);
            self.has_memory_for(origin, batch.detail.as_ref(), earlier, limit_bytes)
        };
        let is_new_load = load_of(&origin.producer).is_some() && !self.producers.contains_key(&origin.producer);
        let has_room_for_load = || {
            let own = self.dormant.by_owner.get(loads::loader_of(&origin.producer)).unwrap_or(&0);
            own + self.dormant.total < budget_bytes.max(MIN_ENFORCED_BUDGET_BYTES) / DORMANT_FRACTION
        };
        (long_list_bytes(batch.detail.as_ref()) == 0 || has_room_for_list())
            && (!is_new_load || has_room_for_load())
            && self.has_room_for_sequence(origin, earlier, GAPS_PER_PRODUCER * producers)
            && (budget_bytes < MIN_ENFORCED_BUDGET_BYTES || has_memory())
    }

    /// Whether a batch fits, if all producers together may take `limit_bytes`. That of a known producer always does,
    /// unless the producer has outgrown what was reserved for it, and the batch has refused rows or leaves yet another gap.
    ///
    /// As memory fills, those who have most are refused first, and new producers before known ones.
    fn has_memory_for(
        &self,
        origin: &Origin,
        detail: Option<&ReceiptDetail>,
        earlier: &Self,
        limit_bytes: usize,
    ) -> bool {
        let known = [self, earlier].into_iter().find_map(|receipts| receipts.producers.get(&origin.producer));
        if let Some(producer) = known {
            let adds_range = producer.applied.len() >= FIRST_NODE_RANGES && !producer.adjoins(origin.sequence);
            let list_bytes = detail.map_or(0, |detail| detail.answer.run_bytes());
            if !adds_range && list_bytes == 0 || producer.used_bytes() + list_bytes < RESERVED_BYTES {
                return true;
            }
        }
        let owner = owner_of(&origin.producer);
        let own: usize = [self, earlier].iter().filter_map(|receipts| receipts.taken.by_owner.get(owner)).sum();
        let has_much = own >= COMMON_ROOM_PER_OWNER || long_list_bytes(detail) > 0;
        let sixteenth = limit_bytes / 16;
        let to_leave = match known {
            // So one large owner gets a third, and all of them together get half.
            None if has_much => {
                (4 * sixteenth).max((own + self.taken.by_large_owners) / GAPS_PER_PRODUCER * RESERVED_BYTES)
            }
            Some(_) if has_much => 3 * sixteenth,
            None if owner == origin.producer => 2 * sixteenth,
            None => sixteenth,
            Some(_) => 0,
        };
        limit_bytes.saturating_sub(self.bytes + earlier.bytes) > to_leave
    }

    /// Whether a sequence fits in this much `room`. One that follows on from its producer's others always does.
    ///
    /// An owner may take more only while it has less than is left. Beyond [`COMMON_ROOM_PER_OWNER`], it takes from a
    /// second room of the same size, so that it cannot keep out those who have few producers. For example, of room for
    /// 1,000 producers, one owner gets at most 500 and a second then gets 250, but 872 are left for everyone else.
    fn has_room_for_sequence(&self, origin: &Origin, earlier: &Self, room: usize) -> bool {
        let is_free = |producer: &Producer| producer.applied.len() < FREE_RANGES || producer.adjoins(origin.sequence);
        let owner = owner_of(&origin.producer);
        let own: usize = [self, earlier].iter().filter_map(|receipts| receipts.taken.by_owner.get(owner)).sum();
        let (taken, to_leave) = if own >= COMMON_ROOM_PER_OWNER {
            (self.taken.by_large_owners, own)
        } else {
            (self.taken.common, if owner == origin.producer { room / RESERVED_FRACTION } else { own })
        };
        room.saturating_sub(taken + earlier.taken.total) > to_leave
            || [self, earlier].iter().find_map(|receipts| receipts.producers.get(&origin.producer)).is_some_and(is_free)
    }

    /// Records a batch to which there was no [`objection`](Self::objection).
    pub(crate) fn record(&mut self, batch: &BatchHeader, stamp: Stamp, running: Duration) {
        let Some(Origin { producer: ref name, sequence, digest, ref note }) = batch.origin else { return };
        if batch.weight == 0 {
            self.refused.insert((name.clone(), sequence), stamp.judged_at);
            return;
        }
        let producer = match self.producers.get_mut(name) {
            Some(known) => known,
            None => {
                note_load(&mut self.loads, name);
                self.producers.entry(name.clone()).or_default()
            }
        };
        let room_before = producer.room();
        self.bytes -= producer.charged_bytes(name);
        producer.is_dormant = false;
        if !producer.is_remembered(name, stamp.time, running) {
            *producer = Producer { since: stamp.time, ..Producer::default() };
        }
        if producer.has_applied(sequence) {
            // The tick's author may have forgotten the producer: 0.1.0 counted outages as idle time, and 0.2.0 forgot loads.
            assert!(stamp.time.since(producer.since) > IDLE_LIMIT, "sequence {sequence} was applied twice");
            producer.kept = producer.kept.iter().filter(|kept| kept.sequence != sequence).collect();
        } else {
            producer.mark_applied(sequence);
        }
        self.taken.change(name, room_before, producer.room());
        producer.forget_old(running, LATEST_KEPT - 1);
        self.lists.add(name, long_list_bytes(batch.detail.as_ref()));
        if note.is_some() && load_of(name).is_some() {
            producer.note.clone_from(note);
        }
        let detail = batch.detail.clone();
        producer.kept.extend([Kept { sequence, digest, stamp, running_seconds: running.as_secs(), detail }]);
        self.bytes += producer.charged_bytes(name);
    }

    /// The loads into the table that has this `origin`, and those whose table is not known.
    pub(crate) fn loads_into(&self, origin: TableId) -> Vec<RememberedLoad> {
        let remembered = |name: &String| {
            let producer = self.producers.get(name)?;
            let target = producer.target().or_else(|| self.producers.get(loads::file_of(name)?)?.target());
            let (_, &last) = producer.applied.last_key_value().filter(|_| target.is_none_or(|it| it == origin))?;
            Some(RememberedLoad {
                name: load_of(name)?.to_owned(),
                sequences: producer.applied.iter().map(|(&first, &last)| (first, last)).collect(),
                time: producer.kept.last()?.0,
                accepted: producer.kept.find(last).and_then(|kept| kept.detail).map_or(0, |it| it.answer.accepted),
                note: producer.note.as_ref().map(|note| note.text.clone()),
            })
        };
        self.loads.values().flatten().filter_map(remembered).collect()
    }

    /// Gives a decoded slice its [notes](ReceiptSlice::notes).
    pub(crate) fn restore_notes(&mut self, notes: Vec<(String, Arc<LoadNote>)>) {
        for (name, note) in notes {
            self.producers.entry(name).and_modify(|producer| producer.note = Some(note));
        }
    }

    /// Forgets the refused batches of which no earlier copy can be admitted any more.
    pub(crate) fn forget_refused(&mut self, now: CommitTime) {
        self.refused.retain(|_, judged_at| now.since(*judged_at) < ADMISSION_WINDOW);
    }

    /// Forgets expired receipts and idle producers. It visits every producer, so it should not run at every tick.
    pub(crate) fn tidy(&mut self, now: &Position) {
        let targets = loads::LoadTargets::new(now, self.producers.iter().map(|(name, it)| (&**name, it.target())));
        self.producers.retain(|name, producer| {
            producer.forget_old(now.running, LATEST_KEPT);
            producer.is_active(now.time, now.running)
                || producer.kept.last().is_some_and(|(last_stamp, _)| targets.may_hold_rows_of(name, last_stamp))
        });
        self.find_dormant(now);
    }

    /// Notes which loads are dormant, which is not saved.
    pub(crate) fn find_dormant(&mut self, now: &Position) {
        for (name, producer) in &mut self.producers {
            producer.is_dormant = !producer.is_active(now.time, now.running) && load_of(name).is_some();
        }
        self.count_room();
    }

    /// How many receipts there are.
    pub(crate) fn len(&self) -> usize {
        self.producers.values().map(|producer| producer.kept.len()).sum()
    }

    /// The times of the receipts that were stamped in a span of time, in no order.
    pub(crate) fn times_in(&self, span: &Range<CommitTime>) -> impl Iterator<Item = CommitTime> {
        self.producers.values().flat_map(|producer| producer.kept_in(span)).map(|kept| kept.stamp.time)
    }

    /// How many of the receipts were stamped before `time`.
    pub(crate) fn count_before(&self, time: CommitTime) -> usize {
        self.producers.values().map(|producer| producer.kept.count_before(time)).sum()
    }

    /// The receipts that were stamped in a span of time, and all else that is known of their producers.
    pub(crate) fn slice(&self, span: Range<CommitTime>) -> ReceiptSlice<'_> {
        let producers = self.producers.iter().filter(|(_, producer)| producer.kept_in(&span).next().is_some());
        let producers = producers.sorted_unstable_by_key(|&(name, _)| name).collect();
        ReceiptSlice { producers, refused: &self.refused, span }
    }

    /// The detail of every receipt of a decoded slice, in the order of the producers' names and then of the stamps.
    pub(crate) fn details(&mut self) -> impl Iterator<Item = &mut Option<ReceiptDetail>> {
        let producers = self.producers.iter_mut().sorted_unstable_by_key(|&(name, _)| name);
        producers.flat_map(|(_, producer)| &mut producer.recent).map(|kept| &mut kept.detail)
    }

    /// Adds the [`slice`](Self::slice) of the next span of time.
    pub(crate) fn extend(&mut self, later: Self) {
        self.refused = later.refused;
        for (name, later) in later.producers {
            match self.producers.get_mut(&name) {
                Some(producer) if producer.since == later.since => {
                    producer.applied = later.applied;
                    producer.note = later.note;
                    producer.kept.extend(later.recent);
                }
                _ => {
                    let kept = later.recent.into_iter().collect();
                    self.producers.insert(name, Producer { recent: VecDeque::new(), kept, ..later });
                }
            }
        }
        self.count_room();
    }

    fn count_room(&mut self) {
        self.taken = RoomTaken::default();
        self.producers.iter().for_each(|(name, producer)| self.taken.change(name, 0, producer.room()));
        self.bytes = self.producers.iter().map(|(name, producer)| producer.charged_bytes(name)).sum();
        self.lists = OwnedBytes::default();
        self.producers.iter().for_each(|(name, producer)| self.lists.add(name, producer.kept.long_list_bytes()));
        self.dormant = OwnedBytes::default();
        for (name, producer) in self.producers.iter().filter(|(_, producer)| producer.is_dormant) {
            self.dormant.add(loads::loader_of(name), producer.charged_bytes(name));
        }
        self.loads.clear();
        self.producers.keys().for_each(|name| note_load(&mut self.loads, name));
    }
}

impl ReceiptSlice<'_> {
    /// The name and the note of each producer that has one.
    pub(crate) fn notes(&self) -> Vec<(&String, &Arc<LoadNote>)> {
        self.producers.iter().filter_map(|&(name, producer)| Some((name, producer.note.as_ref()?))).collect()
    }

    /// The detail of every receipt, in the order in which [`Receipts::details`] takes them back.
    pub(crate) fn details(&self) -> impl Iterator<Item = Option<ReceiptDetail>> {
        self.producers.iter().flat_map(|(_, producer)| producer.kept_in(&self.span)).map(|kept| kept.detail)
    }
}

impl Serialize for ReceiptSlice<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let producers = || {
            self.producers.iter().map(|&(name, producer)| {
                (name, (producer.since, &producer.applied, Vec::from_iter(producer.kept_in(&self.span))))
            })
        };
        (LazySequence(self.producers.len(), producers), self.refused).serialize(serializer)
    }
}

/// A sequence of this length, whose items the function makes one at a time while they are encoded. By position, a
/// sequence of pairs is encoded as a map is, and a tuple as a struct is.
pub(crate) struct LazySequence<F>(pub usize, pub F);

impl<F: Fn() -> I, I: Iterator<Item: Serialize>> Serialize for LazySequence<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.0))?;
        self.1().try_for_each(|item| sequence.serialize_element(&item))?;
        sequence.end()
    }
}

impl Kept {
    /// The answer to another batch with this receipt's producer and sequence.
    fn compare(&self, origin: &Origin, detail: Option<&ReceiptDetail>) -> PassedOver {
        match (&self.detail, detail) {
            (Some(ReceiptDetail { fingerprint: first, answer }), Some(ReceiptDetail { fingerprint, .. })) => {
                // The name may have passed to another table since, or the table may have been given another name.
                let is_same_table = first.table_name == fingerprint.table_name || self.digest == origin.digest;
                if first.content == fingerprint.content && is_same_table {
                    PassedOver::Answered(self.stamp, answer.clone())
                } else {
                    PassedOver::SequenceConflict
                }
            }
            _ if self.digest == origin.digest => PassedOver::Duplicate(self.stamp),
            _ => PassedOver::SequenceConflict,
        }
    }
}

impl RoomTaken {
    /// Notes that the producer of this `name` took the room `before`, and now takes the room `after`.
    fn change(&mut self, name: &str, before: usize, after: usize) {
        if before == after {
            return;
        }
        let own = self.by_owner.entry(owner_of(name).to_owned()).or_default();
        let own_before = std::mem::replace(own, *own + after - before);
        let if_large = |own: usize| if own >= COMMON_ROOM_PER_OWNER { own } else { 0 };
        self.total = self.total + after - before;
        self.common = self.common + COMMON_ROOM_PER_OWNER.min(*own) - COMMON_ROOM_PER_OWNER.min(own_before);
        self.by_large_owners = self.by_large_owners + if_large(*own) - if_large(own_before);
    }
}

impl OwnedBytes {
    /// Counts `bytes` for the producer that has this `name`.
    fn add(&mut self, name: &str, bytes: usize) {
        if bytes > 0 {
            self.total += bytes;
            *self.by_owner.entry(owner_of(name).to_owned()).or_default() += bytes;
        }
    }
}

/// The size of a receipt's list of refused rows, or zero if it is short.
pub(super) fn long_list_bytes(detail: Option<&ReceiptDetail>) -> usize {
    detail.map(|detail| detail.answer.run_bytes()).filter(|&bytes| bytes > SHORT_LIST_BYTES).unwrap_or(0)
}

/// The part of a producer's name before its first slash, or the whole name if it has none. A role's token may use only
/// names that it owns in this sense.
fn owner_of(name: &str) -> &str {
    name.split_once('/').map_or(name, |(owner, _)| owner)
}

fn note_load(loads: &mut HashMap<String, Vec<String>>, producer: &str) {
    if let Some(load) = load_of(producer) {
        loads.entry(load.to_owned()).or_default().push(producer.to_owned());
    }
}

impl Producer {
    fn target(&self) -> Option<TableId> {
        loads::target_of(self.note.as_ref(), &self.applied)
    }

    /// Whether the sequences of the producer that has this `name` still count. Those of a load do until it is tidied away.
    fn is_remembered(&self, name: &str, now: CommitTime, running: Duration) -> bool {
        self.is_active(now, running) || !self.applied.is_empty() && load_of(name).is_some()
    }

    /// Whether the producer has been active within [`IDLE_LIMIT`]. The answer does not depend on when the receipts were
    /// last tidied, so all sequencers agree.
    fn is_active(&self, now: CommitTime, running: Duration) -> bool {
        self.kept.last().is_some_and(|(time, running_seconds)| {
            // Running time is kept in whole seconds, so it alone could forget a producer a moment early.
            now.since(time) <= IDLE_LIMIT || running.as_secs() <= running_seconds + IDLE_LIMIT.as_secs()
        })
    }

    /// The room that the producer takes, counted in gaps. It takes none until it has applied a sequence.
    fn room(&self) -> usize {
        if self.applied.is_empty() || self.is_dormant {
            0
        } else {
            GAPS_PER_PRODUCER + self.applied.len().saturating_sub(FREE_RANGES)
        }
    }

    fn kept_in(&self, span: &Range<CommitTime>) -> impl Iterator<Item = Kept> {
        self.kept.since(span.start).take_while(|kept| kept.stamp.time < span.end)
    }

    /// The memory that the producer takes, without its name.
    fn used_bytes(&self) -> usize {
        let note_bytes = self.note.as_ref().map_or(0, |note| 2 * note.text.len());
        PRODUCER_BYTES
            + note_bytes
            + RANGE_BYTES * self.applied.len().saturating_sub(FIRST_NODE_RANGES)
            + self.kept.bytes()
    }

    /// The memory that counts for the producer of this `name`. None does until it has applied a sequence.
    fn charged_bytes(&self, name: &str) -> usize {
        let reserved_bytes = if self.is_dormant { DORMANT_BYTES } else { RESERVED_BYTES };
        if self.applied.is_empty() { 0 } else { NAME_COPIES * name.len() + self.used_bytes().max(reserved_bytes) }
    }

    /// Whether applying `sequence` would extend a range, and not start one.
    fn adjoins(&self, sequence: i64) -> bool {
        [sequence.checked_sub(1), sequence.checked_add(1)].into_iter().flatten().any(|next| self.has_applied(next))
    }

    fn has_applied(&self, sequence: i64) -> bool {
        self.applied.range(..=sequence).next_back().is_some_and(|(_, &last)| sequence <= last)
    }

    /// Adds a sequence, joining it to the ranges on either side. For example, adding 4 to 1..=3 and 5..=9 leaves 1..=9.
    fn mark_applied(&mut self, sequence: i64) {
        let last = sequence.checked_add(1).and_then(|next| self.applied.remove(&next)).unwrap_or(sequence);
        match self.applied.range_mut(..sequence).next_back() {
            Some((_, end)) if *end + 1 == sequence => *end = last,
            _ => drop(self.applied.insert(sequence, last)),
        }
    }

    fn forget_old(&mut self, running: Duration, keep: usize) {
        self.kept.forget_before(running.as_secs().saturating_sub(RECENT_SECONDS), keep);
    }
}
