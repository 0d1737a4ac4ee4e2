//! Answers a snapshot's reads from a stream that has [numbered rows](crate::stream), and perhaps plain ones too.
//!
//! A lookup finds the ids of its keys, and then their rows. A key that the stream does not hold reads nothing. A scan reads the
//! rows, and then the keys of their ids.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::Probe;
use deltaflow_model::{Chunk, Column, CommitTime, Diff, Unpacker, diffs, positions_where};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{Found, Snapshot, SnapshotRows};
use crate::PIECE_WEIGHT;
use crate::format::rank::KeyRank;
use crate::format::{Groups, Sorted, StateFormat};
use crate::run::Run;
use crate::run::page::Page;
use crate::saved::image::StateImage;
use crate::stream::held::KeysPin;
use crate::stream::{NumberedImage, ids_in, numbered_column, with_keys};
use crate::table::{GroupKeys, IdSet, KeyId, NO_ID, ranks_of};

/// A read by ranks lists about this many keys at once.
const KEYS_AT_ONCE: usize = PIECE_WEIGHT / 2;
/// It looks up the keys of about this many rows in one piece. They are scattered over all the pages, so each costs a microsecond
/// or more, and a tick may wait for a piece at each of its exchanges.
const SCATTERED_ROWS: usize = PIECE_WEIGHT / 4;
/// A read by ranks makes a copy in their order if more than this fraction of the rows are on disk.
const COLD_FRACTION: usize = 4;
/// Each run of that copy has this weight. A longer sort would keep the worker for too long.
const COPIED_RUN_WEIGHT: usize = 16 * PIECE_WEIGHT;

/// The two parts of a stream at one time.
#[derive(Clone)]
pub(super) struct StreamRows {
    pub(super) plain: Snapshot,
    pub(super) numbered: Snapshot,
    pin: Arc<KeysPin>,
    by_rank: Arc<Mutex<RankedCopy>>,
}

/// The numbered rows with their keys, in runs that are in the order of ranks. A slice of a backfill has rows on nearly every page
/// of the numbered ones, so it would otherwise read them all from disk.
#[derive(Default)]
struct RankedCopy {
    /// The pieces that have yet to be copied. This is `None` unless the copy has begun.
    unread: Option<Box<dyn Iterator<Item = Chunk> + Send>>,
    runs: Vec<Arc<Run>>,
}

/// Some ids as the keys of a lookup, each with the group of the key that it stands for.
struct SoughtIds {
    groups: Groups,
    owners: Vec<u32>,
}

type StreamPieces<T> = Box<dyn Iterator<Item = T>>;

impl Snapshot {
    /// The stream that has these plain rows, and those that are `numbered`.
    pub(crate) fn with_numbered(self, numbered: Self, pin: impl FnOnce() -> KeysPin) -> Self {
        if !numbered.has_unexpired_runs() {
            return self;
        }
        let format = Arc::clone(&self.format);
        let expired_before = self.expired_before;
        let rows = StreamRows { plain: self, numbered, pin: Arc::new(pin()), by_rank: Arc::default() };
        Self { format, rows: SnapshotRows::Stream(Box::new(rows)), coded: None, expired_before }
    }

    /// Whether each row's key has an [id](Self::key_ids). That is so of an empty snapshot.
    pub fn is_numbered(&self) -> bool {
        self.table().is_none() && !self.stream().map_or(self, |stream| &stream.plain).has_unexpired_runs()
    }

    /// The id of the `key` of each of `rows`, if the snapshot has numbered rows. An id stands for its key at least until the
    /// last reader of the stream has passed the key's last row. It differs between replicas.
    pub fn key_ids(&self, rows: &Chunk, key: &[usize]) -> Option<Arc<[KeyId]>> {
        let keys = rows.project(key.iter().copied());
        Some(self.stream()?.pin.keys.read(|group, _| group.shared_ids_of(&keys)))
    }

    /// Those of `rows` whose `key` may have rows in this snapshot, where that is quick to tell, and otherwise all of them.
    pub fn possible_matches(&self, rows: Chunk, key: &[usize]) -> Chunk {
        let Some(stream) = self.stream().filter(|_| self.is_numbered()) else { return rows };
        let keys = rows.project(key.iter().copied());
        let is_held = |group: &GroupKeys, held: &IdSet| {
            positions_where(group.shared_ids_of(&keys).iter().map(|&id| held.has(id)))
        };
        let positions = stream.pin.keys.read(is_held);
        if positions.len() == rows.len() { rows } else { rows.gather(&positions) }
    }

    /// Reads the ascending `columns` of the changes that add up to the numbered rows, with the id of each, in no order. The
    /// columns of the key are blank.
    pub fn numbered_changes(&self, columns: &[usize]) -> impl Iterator<Item = (Chunk, Vec<KeyId>)> + use<> {
        let layouts = Vec::from_iter(columns.iter().map(|&column| self.format.layouts[column]));
        let values = Vec::from_iter(columns.iter().positions(|column| !self.format.key.contains(column)));
        let pieces = self.stream().map(|stream| stream.numbered.sweep_pages(numbered_columns(&self.format, columns)));
        let spread = move |rows: Chunk| (rows.project(1..rows.width()).spread(&layouts, &values), ids_in(&rows));
        pieces.into_iter().flatten().map(spread)
    }

    /// Reads the ascending `columns` of the unexpired changes in each page of numbered rows. They must begin with the id. If
    /// that is all, most pages need not be in memory.
    pub(crate) fn sweep_pages(&self, columns: Vec<usize>) -> impl Iterator<Item = Chunk> + Send + use<> {
        const PAGES_AHEAD: usize = 16;
        let format = Arc::clone(&self.format);
        let expired_before = self.expired_before;
        let expiry = format.expiry.expect("a stream's rows expire");
        let pages = self.runs().iter().flat_map(|run| run.pages()).filter(|page| page.expiries.last >= expired_before);
        let pages = Vec::from_iter(pages.cloned());
        let wants_only_ids = columns.len() == 1;
        let index_of = move |page: &Page| {
            let is_enough = wants_only_ids && page.has_single_copies && page.expiries.first >= expired_before;
            page.index_if_in_memory().filter(|_| is_enough)
        };
        (0..pages.len()).map(move |at| {
            pages.get(at + PAGES_AHEAD).filter(|page| index_of(page).is_none()).inspect(|page| page.start_reading());
            let page = &pages[at];
            let mut ids = Vec::with_capacity(page.len);
            if let Some(index) = index_of(page) {
                index.unpack(0..page.len, &mut ids);
                return Chunk::new(vec![ids.into()], vec![1; page.len]);
            }
            let has_expired_rows = page.expiries.first < expired_before;
            let read = columns[1..].iter().copied().chain(has_expired_rows.then_some(expiry.column));
            let mut unpacker = Unpacker::new(read.map(|column| (column, format.layouts[column])), page.len);
            let body = page.body();
            body.index.unpack(0..page.len, &mut ids);
            unpacker.push(&body.rows, 0..page.len);
            let values = unpacker.finish();
            let rows = values.with_columns([&[ids.into()], &values.columns()[..columns.len() - 1]].concat());
            match has_expired_rows {
                true => rows.filter(|row| expiry.of(values.column(values.width() - 1).words()[row]) >= expired_before),
                false => rows,
            }
        })
    }

    #[inline]
    pub(super) fn stream(&self) -> Option<&StreamRows> {
        if let SnapshotRows::Stream(stream) = &self.rows { Some(stream) } else { None }
    }

    /// The same snapshot, with `change` made to each part of it if it is a stream's.
    pub(super) fn with_each_part(mut self, change: impl Fn(Self) -> Self) -> Self {
        if let SnapshotRows::Stream(stream) = self.rows {
            let StreamRows { plain, numbered, pin, .. } = *stream;
            let rows = StreamRows { plain: change(plain), numbered: change(numbered), pin, by_rank: Arc::default() };
            self.rows = SnapshotRows::Stream(Box::new(rows));
        }
        self
    }

    fn has_unexpired_runs(&self) -> bool {
        self.runs_of_rows().any(|run| run.last_expiry() >= self.expired_before)
    }
}

impl StreamRows {
    /// The sum of what `measure` says of each part.
    pub(super) fn sum(&self, measure: impl Fn(&Snapshot) -> usize) -> usize {
        measure(&self.plain) + measure(&self.numbered)
    }

    pub(super) fn into_image(self) -> StateImage {
        let format = Arc::clone(&self.plain.format);
        let numbered = NumberedImage { format, pin: self.pin, runs: self.numbered.runs().to_vec() };
        self.plain.into_image().with_numbered(numbered)
    }

    /// See [`Snapshot::lookup_within`].
    pub(super) fn lookup_within(&self, groups: &Groups, max_weight: usize) -> Option<Found> {
        let sought = self.sought(groups);
        let found = self.numbered.lookup_within(&sought.groups, max_weight)?;
        let own = sought.translate(&self.plain.format, groups, &found);
        let plain = self.plain.lookup_within(groups, max_weight.saturating_sub(own.rows.len()))?;
        let all = Found { rows: Chunk::concat(&[plain.rows, own.rows]), groups: [plain.groups, own.groups].concat() };
        Some(self.plain.in_order(&all))
    }

    /// For each key of `groups`, the sum of what `count` says of it in each part.
    pub(super) fn count(&self, groups: &Groups, count: impl Fn(&Snapshot, &Groups) -> Vec<Diff>) -> Vec<Diff> {
        let mut counts = count(&self.plain, groups);
        let sought = self.sought(groups);
        for (&owner, own) in sought.owners.iter().zip(count(&self.numbered, &sought.groups)) {
            counts[owner as usize] = diffs::add(counts[owner as usize], own);
        }
        counts
    }

    /// See [`Snapshot::lookup_in_pieces`].
    pub(super) fn lookup_in_pieces(self, groups: Rc<Groups>, columns: Rc<[usize]>) -> StreamPieces<Found> {
        let format = Arc::clone(&self.plain.format);
        // A retraction among the plain rows may be of a numbered one, so the two must then be read together and whole.
        let may_cancel = self.plain.runs_of_rows().any(|run| run.size().retractions > 0);
        let read = if may_cancel { self.plain.every_column() } else { columns.to_vec() };
        let sought = self.sought(&groups);
        let found = self
            .numbered
            .clone()
            .lookup_in_pieces(Rc::new(sought.groups.clone()), numbered_columns(&format, &read).into());
        let own = found.map({
            let groups = Rc::clone(&groups);
            move |found| sought.translate(&format, &groups, &found)
        });
        let Self { plain, pin, .. } = self;
        if !may_cancel {
            let others = plain.has_unexpired_runs().then(|| plain.lookup_in_pieces(groups, columns));
            return Box::new(own.chain(others.into_iter().flatten()).inspect(move |_| _ = &pin));
        }
        let (memory, _) = pin.keys.group().context();
        let mut own = own.fuse();
        let mut plain = Some(plain);
        let mut all: StreamPieces<Found> = Box::new(std::iter::empty());
        Box::new(std::iter::from_fn(move || {
            if let Some(found) = own.next() {
                let plain = plain.as_mut()?;
                let mut run = Run::new(&memory);
                if !found.rows.is_empty() {
                    run.push_rows(&plain.format, &plain.format.sort(&found.rows));
                    plain.push_run(Arc::new(run));
                }
                return Some(found.filter(|_| false));
            } else if let Some(plain) = plain.take() {
                all = Box::new(plain.lookup_in_pieces(Rc::clone(&groups), Rc::clone(&columns)));
            }
            all.next()
        }))
    }

    /// See [`Snapshot::probe`]. The probe's prefixes begin with whole keys.
    pub(super) fn probe(&self, probe: &Probe, max_weight: usize) -> Option<Chunk> {
        let key_width = self.plain.format.key.len();
        let ids = self.held_ids(&probe.prefixes.project(0..key_width));
        let id_column = Column::from_words(ids.iter().map(|&id| id.into()));
        let prefixes = probe.prefixes.with_columns([&[id_column], &probe.prefixes.columns()[key_width..]].concat());
        let numbered = Probe { prefixes: prefixes.filter(|row| ids[row] != NO_ID), ..probe.clone() };
        let own = self.decode(&self.numbered.probe(&numbered, max_weight)?);
        let plain = self.plain.probe(probe, max_weight.saturating_sub(own.len()))?;
        Some(if plain.is_empty() { own } else { Chunk::concat(&[plain, own]).consolidate() })
    }

    /// See [`Snapshot::sample`].
    pub(super) fn sample(&self, places: usize, weight: usize) -> StreamPieces<Chunk> {
        let own_places = places * self.numbered.stored_updates() / self.sum(Snapshot::stored_updates).max(1);
        let this = self.clone();
        let own = self.numbered.sample(own_places.max(1), weight).map(move |rows| this.decode(&this.held_among(&rows)));
        Box::new(own.chain(self.plain.sample((places - own_places).max(1), weight)))
    }

    /// See [`Snapshot::scan_ranks`].
    pub(super) fn scan_ranks(&self, ranks: RangeInclusive<KeyRank>) -> StreamPieces<Chunk> {
        let this = self.clone();
        let own: StreamPieces<Chunk> = if ranks == (KeyRank::MIN..=KeyRank::MAX) {
            Box::new(self.numbered.scan().map(move |rows| this.decode(&rows)))
        } else if self.by_rank.lock().unread.is_some() || self.is_mostly_cold() {
            this.scan_copy(ranks.clone())
        } else {
            this.look_up_ranks(ranks.clone())
        };
        Box::new(self.plain.scan_ranks(ranks).chain(own))
    }

    /// See [`Snapshot::updates_among`].
    pub(super) fn updates_among(&self, ranks: RangeInclusive<KeyRank>) -> usize {
        let keys = self.pin.keys.read(|group, held| group.count_ranks(held, &ranks));
        (keys as f64 * self.rows_per_key()).ceil() as usize + self.plain.updates_among(ranks)
    }

    /// See [`Snapshot::rank_after`].
    pub(super) fn rank_after(&self, first: KeyRank, updates: usize) -> Option<KeyRank> {
        let keys = (updates as f64 / self.rows_per_key()).ceil() as usize;
        let own = self.pin.keys.read(|group, held| group.rank_after(held, first, keys));
        own.into_iter().chain(self.plain.rank_after(first, updates)).min()
    }

    fn rows_per_key(&self) -> f64 {
        self.numbered.stored_updates() as f64 / self.pin.keys.read(|_, held| held.len()).max(1) as f64
    }

    fn is_mostly_cold(&self) -> bool {
        let sum = |measure: fn(&Run) -> usize| self.numbered.runs().iter().map(|run| measure(run)).sum::<usize>();
        // After a restart, pages are on disk even if there is room for them all.
        self.numbered.runs().iter().any(|run| run.memory().is_filling())
            && COLD_FRACTION * sum(Run::spilled_bytes) > sum(Run::bytes)
    }

    /// Reads the numbered rows that have these `ranks`, by the ids of a few segments of the index at a time.
    fn look_up_ranks(self, ranks: RangeInclusive<KeyRank>) -> StreamPieces<Chunk> {
        let mut rest = Some(ranks);
        let this = self.clone();
        let ids_in_piece = (SCATTERED_ROWS as f64 / self.rows_per_key().max(1.0)).ceil() as usize;
        let batches = std::iter::from_fn(move || {
            let ranks = rest.take().filter(|ranks| !ranks.is_empty())?;
            let (mut ids, last) = this.pin.keys.read(|group, held| {
                let (ids, last) = group.list(held, &ranks, KEYS_AT_ONCE, false);
                let inside =
                    ranks_of(&group.decode(&ids)).into_iter().zip(ids).filter(|(rank, _)| ranks.contains(rank));
                (Vec::from_iter(inside.map(|(_, id)| id)), last)
            });
            rest = last.and_then(|last| Some(last.checked_add(1)?..=*ranks.end()));
            ids.sort_unstable();
            // Segments that have none of the keys still make a piece, so that the reader's turn can end.
            let pieces = ids.chunks(ids_in_piece).pad_using(1, |_| &[]);
            Some(Vec::from_iter(pieces.map(|ids| groups_of_ids(&this.numbered.format, ids))))
        });
        let batches = batches.flatten();
        let columns: Rc<[usize]> = self.numbered.every_column().into();
        let numbered = self.numbered.clone();
        let found = batches.flat_map(move |ids| numbered.clone().lookup_in_pieces(Rc::new(ids), Rc::clone(&columns)));
        Box::new(found.map(move |found| self.decode(&found.rows)))
    }

    /// Reads the numbered rows that have these `ranks` from their [copy](RankedCopy), and first completes that, in empty pieces.
    fn scan_copy(self, ranks: RangeInclusive<KeyRank>) -> StreamPieces<Chunk> {
        let format = Arc::clone(&self.plain.format);
        let by_rank = Arc::clone(&self.by_rank);
        let no_rows = Chunk::empty(&format.layouts);
        let copying = std::iter::from_fn(move || self.copy_run().then(|| no_rows.clone()));
        let copy = move || Snapshot::of_plain_runs(&format, by_rank.lock().runs.clone(), CommitTime::default());
        Box::new(copying.chain(std::iter::once_with(copy).flat_map(move |copy| copy.scan_ranks(ranks.clone()))))
    }

    /// Adds a run to the [copy](RankedCopy), unless that is complete.
    fn copy_run(&self) -> bool {
        let (memory, _) = self.pin.keys.group().context();
        let max_weight = COPIED_RUN_WEIGHT.min(memory.cache_bytes() / 16).max(PIECE_WEIGHT);
        let RankedCopy { unread, runs } = &mut *self.by_rank.lock();
        let unread = unread.get_or_insert_with(|| Box::new(self.numbered.merge_cursor().fuse()));
        let mut weight = 0;
        let pieces = Vec::from_iter(unread.take_while_inclusive(|rows| {
            weight += rows.weight().max(1);
            weight < max_weight
        }));
        if pieces.iter().any(|rows| !rows.is_empty()) {
            let format = &self.plain.format;
            let mut run = Run::unindexed(&memory, Vec::new());
            run.push_rows(format, &format.sort(&self.decode(&Chunk::concat(&pieces))));
            runs.push(Arc::new(run));
        }
        !pieces.is_empty()
    }

    /// The id of each of `keys` that the stream holds, and [`NO_ID`] for the others.
    fn held_ids(&self, keys: &Chunk) -> Vec<KeyId> {
        self.pin
            .keys
            .read(|group, held| group.ids_of(keys).iter().map(|&id| if held.has(id) { id } else { NO_ID }).collect())
    }

    /// Leaves out those numbered `rows` whose ids have been let go, and that are therefore cancelled.
    fn held_among(&self, rows: &Chunk) -> Chunk {
        self.pin.keys.read(|_, held| rows.filter(|row| held.has(rows.column(0).words()[row] as KeyId)))
    }

    fn sought(&self, groups: &Groups) -> SoughtIds {
        let firsts = Vec::from_iter((0..groups.len()).map(|group| groups.rows_of(group).start as u32));
        let ids = self.held_ids(&groups.rows.project(groups.key.iter().copied()).gather(&firsts));
        let (ids, owners): (Vec<_>, _) =
            ids.into_iter().zip(0..).filter(|&(id, _)| id != NO_ID).sorted_unstable().unzip();
        SoughtIds { groups: groups_of_ids(&self.numbered.format, &ids), owners }
    }

    /// Some numbered `rows` with their keys.
    fn decode(&self, rows: &Chunk) -> Chunk {
        match rows.is_empty() {
            true => Chunk::empty(&self.plain.format.layouts),
            false => with_keys(&self.plain.format, rows, self.pin.keys.decode(&ids_in(rows)).columns()),
        }
    }
}

impl SoughtIds {
    /// The rows that were `found` under these ids, as rows of a stream in this `format` under the keys of `groups`.
    fn translate(&self, format: &StateFormat, groups: &Groups, found: &Found) -> Found {
        if found.rows.is_empty() {
            return Found { rows: Chunk::empty(&format.layouts), groups: Vec::new() };
        }
        let owners = Vec::from_iter(found.groups.iter().map(|&at| self.owners[at as usize]));
        let firsts = Vec::from_iter(owners.iter().map(|&group| groups.rows_of(group as usize).start as u32));
        let keys = groups.rows.project(groups.key.iter().copied()).gather_columns(&firsts);
        Found { rows: with_keys(format, &found.rows, &keys), groups: owners }
    }
}

/// Some ascending `ids` as the keys of a lookup of numbered rows in this `format`.
fn groups_of_ids(format: &StateFormat, ids: &[KeyId]) -> Groups {
    let ranks = Vec::from_iter(ids.iter().map(|&id| KeyRank::from(id)));
    format.groups(Sorted { rows: Chunk::new(vec![ranks.clone().into()], vec![1; ids.len()]), ranks })
}

/// The columns of a numbered row that give these ascending `columns` of a stream.
fn numbered_columns(format: &StateFormat, columns: &[usize]) -> Vec<usize> {
    let values = columns.iter().filter(|column| !format.key.contains(column));
    [0].into_iter().chain(values.map(|&column| numbered_column(format, column))).collect()
}
