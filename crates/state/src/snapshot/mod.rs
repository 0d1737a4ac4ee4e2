//! An arrangement as of one time, and batched lookups of keys in it.

pub(crate) mod coded;
mod expiring;
pub(crate) mod gaps;
pub(crate) mod nearby;
pub(crate) mod neighbours;
pub(crate) mod probe;
pub(crate) mod ranges;
pub(crate) mod slicing;
mod stream;
mod table;
pub(crate) mod walk;

use std::cmp::Ordering;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use deltaflow_model::work::{self, Work};
use deltaflow_model::{Chunk, CommitTime, Diff, RowOrder, Unpacker, diffs, prefetch};
use itertools::{Either, Itertools};

use self::coded::CodedRows;
use self::stream::StreamRows;
use self::table::TableRows;
use crate::PIECE_WEIGHT;
use crate::arrangement::Arrangement;
use crate::format::rank::KeyRank;
use crate::format::{Groups, StateFormat, StateKind, with_words};
use crate::memory::OpenRead;
use crate::run::cursor::MergeCursor;
use crate::run::mark::RowMark;
use crate::run::page::Page;
use crate::run::search::{RunSearch, prefetch_for_search};
use crate::run::{Run, RunRole};
use crate::saved::image::StateImage;
use crate::table::{KeyGroup, TableSizes, TableSnapshot};

/// How many pages a lookup pins in memory at once.
const PAGES_AT_ONCE: usize = 32;
/// How many reads a lookup keeps in flight. This fills a disk's queue, and takes about 10 MB of the system's cache.
const READS_IN_FLIGHT: usize = 256;
/// A rank whose rows weigh more than this is searched by key. Reading this much takes far longer than that search.
const CROWDED_WEIGHT: usize = 1024;

/// An arrangement's content at one time. It stays as it is while the writer goes on, and any thread may read it.
#[derive(Clone)]
pub struct Snapshot {
    pub(crate) format: Arc<StateFormat>,
    rows: SnapshotRows,
    /// The rows that are not in those runs, since their keys have been replaced with ids.
    pub(crate) coded: Option<Arc<CodedRows>>,
    /// In a [self-expiring](crate::run::expiry) format, the rows that expire before this time are hidden.
    pub(crate) expired_before: CommitTime,
}

#[derive(Clone)]
enum SnapshotRows {
    /// The runs whose sum is the content, oldest first. They are kept alive, but no merge is delayed.
    Runs(Vec<Arc<Run>>),
    Table(TableRows),
    Stream(Box<StreamRows>),
}

/// The rows that a lookup found under the keys of some [`Groups`].
pub struct Found {
    /// The rows under all the keys.
    pub rows: Chunk,
    /// For each row, the group that has its key.
    pub groups: Vec<u32>,
}

/// Some rows of one page that have the rank of a group.
struct Hit<'a> {
    /// The first of the wanted groups that have this rank.
    group: u32,
    /// How many wanted groups have the rank. A client can give all its keys one rank, so they share their hits.
    group_count: u32,
    page: &'a Arc<Page>,
    /// This is empty until the page has been read, if it is on disk.
    rows: Range<u32>,
}

impl Snapshot {
    /// Creates a snapshot of an `image` that was taken at the tick at `time`.
    pub fn new(format: StateFormat, image: StateImage, time: CommitTime) -> Self {
        let runs = image.into_runs();
        let Some(keys) = runs.iter().find(|run| run.role() == RunRole::GroupKeys) else {
            return Self::of_runs(&Arc::new(format), runs, time.next());
        };
        let group = KeyGroup::new(&format, keys.memory(), TableSizes::USUAL);
        Arrangement::member(format, &group, time, runs.into()).latest()
    }

    pub(crate) fn of_runs(format: &Arc<StateFormat>, mut runs: Vec<Arc<Run>>, expired_before: CommitTime) -> Self {
        let coded = format.expiry.and_then(|_| CodedRows::take_from(&mut runs, format, expired_before));
        Self { coded, ..Self::of_plain_runs(format, runs, expired_before) }
    }

    /// A snapshot that takes `runs` as they are, whatever their role.
    pub(crate) fn of_plain_runs(format: &Arc<StateFormat>, runs: Vec<Arc<Run>>, expired_before: CommitTime) -> Self {
        Self { format: Arc::clone(format), rows: SnapshotRows::Runs(runs), coded: None, expired_before }
    }

    /// A key table deletes a row when it is retracted, and so has nothing to hide.
    pub(crate) fn of_table(rows: TableSnapshot) -> Self {
        let format = Arc::clone(rows.format());
        let rows = SnapshotRows::Table(TableRows { rows, retractions: None });
        Self { format, rows, coded: None, expired_before: CommitTime::default() }
    }

    /// The runs, oldest first. Reads that need them are made only of state that has many rows for a key.
    #[inline]
    pub(crate) fn runs(&self) -> &[Arc<Run>] {
        assert!(self.coded.is_none(), "a read of runs would miss the coded rows");
        self.plain_runs()
    }

    /// The runs that hold rows, coded or not.
    pub(crate) fn runs_of_rows(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.coded.iter().flat_map(|coded| coded.rows.runs()).chain(self.plain_runs())
    }

    /// The runs of every role.
    pub(crate) fn all_runs(&self) -> impl Iterator<Item = &Arc<Run>> {
        self.coded.iter().flat_map(|coded| coded.keys.runs()).chain(self.runs_of_rows())
    }

    #[inline]
    fn plain_runs(&self) -> &[Arc<Run>] {
        let SnapshotRows::Runs(runs) = &self.rows else { panic!("a member of a group is not read as runs") };
        runs
    }

    /// Adds a `run` after all the others.
    fn push_run(&mut self, run: Arc<Run>) {
        let SnapshotRows::Runs(runs) = &mut self.rows else { panic!("a member of a group is not read as runs") };
        runs.push(run);
    }

    #[inline]
    fn table(&self) -> Option<&TableRows> {
        if let SnapshotRows::Table(table) = &self.rows { Some(table) } else { None }
    }

    /// What a checkpoint must save to have this content again.
    pub fn into_image(self) -> StateImage {
        match self.rows {
            SnapshotRows::Runs(_) => Vec::from_iter(self.all_runs().cloned()).into(),
            SnapshotRows::Table(table) => StateImage::of_table(table.whole().image()),
            SnapshotRows::Stream(stream) => stream.into_image(),
        }
    }

    /// This snapshot without the rows that have expired by `time`, even if their retractions have yet to come.
    pub fn unexpired_at(self, time: CommitTime) -> Self {
        Self { expired_before: self.expired_before.max(time.next()), ..self }
            .with_each_part(|part| part.unexpired_at(time))
    }

    /// The format in which to keep retractions of this snapshot's rows, for [`followed_by`](Self::followed_by).
    pub fn format_of_retractions(&self) -> StateFormat {
        match self.rows {
            SnapshotRows::Runs(_) | SnapshotRows::Stream(_) => self.format.alike(),
            SnapshotRows::Table(_) => StateFormat { kind: StateKind::Multiset, expiry: None, ..self.format.alike() },
        }
    }

    /// This snapshot without the rows that have these `retractions`. The result is only for
    /// [`lookup_in_pieces`](Self::lookup_in_pieces).
    pub fn followed_by(mut self, retractions: Self) -> Self {
        match &mut self.rows {
            SnapshotRows::Runs(runs) => runs.extend_from_slice(retractions.runs()),
            SnapshotRows::Table(table) => table.retractions = Some(Box::new(retractions)),
            SnapshotRows::Stream(stream) => stream.plain = stream.plain.clone().followed_by(retractions),
        }
        self
    }

    /// Whether the snapshot would hide a `row` of `rows`, because it has expired.
    #[inline]
    pub fn hides(&self, rows: &Chunk, row: usize) -> bool {
        self.format.expiry.is_some_and(|it| it.of(rows.column(it.column).words()[row]) < self.expired_before)
    }

    /// How much a cursor should take from each run for pieces of about this `weight`. Runs differ in length and seldom
    /// all overlap, so a piece is far less than the sum of their limits.
    pub fn weight_per_run(&self, weight: usize) -> usize {
        weight.div_ceil(self.runs().len().max(1).isqrt())
    }

    /// The columns, key and order of the rows.
    #[inline]
    pub fn format(&self) -> &Arc<StateFormat> {
        &self.format
    }

    /// The number of updates in the runs, including those that cancel.
    pub fn stored_updates(&self) -> usize {
        match &self.rows {
            SnapshotRows::Runs(_) => self.runs_of_rows().map(|run| run.len()).sum(),
            SnapshotRows::Table(table) => table.whole().count_ranks(KeyRank::MIN..=KeyRank::MAX),
            SnapshotRows::Stream(stream) => stream.sum(Self::stored_updates),
        }
    }

    /// Reads these `positions` of each run.
    pub(crate) fn cursor(&self, positions: impl FnMut(&Run) -> Range<usize>) -> MergeCursor {
        MergeCursor::new(&self.format, self.runs(), positions).without_expired(self.expired_before)
    }

    /// Reads every row.
    pub fn scan(&self) -> impl Iterator<Item = Chunk> + use<> {
        self.scan_ranks(KeyRank::MIN..=KeyRank::MAX)
    }

    /// Reads every row of state that is kept in runs, in pieces whose size the caller chooses.
    pub fn merge_cursor(&self) -> MergeCursor {
        self.cursor(|run| 0..run.len())
    }

    /// Reads the rows from `first` through `last`.
    pub fn between(&self, first: &RowMark, last: &RowMark) -> MergeCursor {
        self.cursor(|run| self.positions_between(run, first, last))
    }

    fn positions_between(&self, run: &Run, first: &RowMark, last: &RowMark) -> Range<usize> {
        if first.rank == last.rank && !run.may_hold(first.rank) {
            return 0..0;
        }
        let start = run.seek(&self.format, 0..run.len(), first, Ordering::is_lt);
        start..run.seek(&self.format, start..run.len(), last, Ordering::is_le)
    }

    /// The earliest time after `time` at which a schedule has a change, or [`CommitTime::END`] if it has none.
    pub fn first_due_after(&self, time: CommitTime) -> CommitTime {
        let mark = RowMark::of_time(time);
        let first = |run: &Arc<Run>| run.rank_at(run.seek(&self.format, 0..run.len(), &mark, Ordering::is_le));
        self.runs().iter().filter_map(first).min().map_or(CommitTime::END, |due| CommitTime(due as u64))
    }

    /// Returns all the rows under the keys of `groups`, consolidated, group by group, and sorted within each group.
    pub fn lookup(&self, groups: &Groups) -> Found {
        self.lookup_within(groups, usize::MAX).expect("there is no limit")
    }

    /// The same as [`lookup`](Self::lookup), unless that would read updates of more than `max_weight`. A key
    /// table always gives the row of a single key, since it has no smaller pieces of that.
    pub fn lookup_within(&self, groups: &Groups, max_weight: usize) -> Option<Found> {
        if let Some(table) = self.table() {
            return table.lookup_within(groups, max_weight);
        } else if let Some(stream) = self.stream() {
            return stream.lookup_within(groups, max_weight);
        }
        let hits = self.locate(groups, (0..groups.len() as u32).collect(), self.format.is_unique());
        if weight_of(&hits) > max_weight {
            return None;
        }
        let found = self.resolve(groups, &hits, &self.every_column());
        if !self.format.is_unique() {
            return Some(self.in_order(&found));
        }
        // A unique key has at most one row, so the rows only need to be put in the order of their groups.
        let mut rows = vec![u32::MAX; groups.len()];
        found.groups.iter().zip(0..).for_each(|(&group, row)| rows[group as usize] = row);
        rows.retain(|&row| row != u32::MAX);
        Some(found.gather(&rows))
    }

    /// How many rows there are under each key of `groups`.
    pub fn count(&self, groups: &Groups) -> Vec<Diff> {
        if let Some(table) = self.table() {
            return table.count(groups);
        } else if let Some(stream) = self.stream() {
            return stream.count(groups, Self::count);
        }
        let found = self.find(groups, &self.format.key);
        let mut counts = vec![0; groups.len()];
        for (&group, &diff) in found.groups.iter().zip(found.rows.diffs()) {
            counts[group as usize] = diffs::add(counts[group as usize], diff);
        }
        counts
    }

    /// Like [`count`](Self::count), but reads one page at a time. A wide key may be in every run, and all those pages
    /// would otherwise be pinned at once. The format must not be unique, so that the counts of the pages add up.
    pub fn count_by_page(&self, groups: &Groups) -> Vec<Diff> {
        assert!(!self.format.is_unique(), "a unique key is counted in its newest run alone");
        if let Some(stream) = self.stream() {
            return stream.count(groups, Self::count_by_page);
        }
        let hits = self.locate(groups, (0..groups.len() as u32).collect(), false);
        let mut counts = vec![0; groups.len()];
        for hits in hits.chunk_by(|left, right| Arc::ptr_eq(left.page, right.page)) {
            let found = self.resolve(groups, hits, &self.format.key);
            for (&group, &diff) in found.groups.iter().zip(found.rows.diffs()) {
                counts[group as usize] = diffs::add(counts[group as usize], diff);
            }
        }
        counts
    }

    /// An upper bound on the updates that a lookup of each key of `groups` would read. It unpacks no row.
    pub fn updates(&self, groups: &Groups) -> Vec<usize> {
        let mut updates = vec![0; groups.len()];
        let hits = self.locate(groups, (0..groups.len() as u32).collect(), false);
        for hit in hits {
            let sharing = &mut updates[hit.group as usize..][..hit.group_count as usize];
            sharing.iter_mut().for_each(|updates| *updates += hit.rows.len());
        }
        updates
    }

    /// Yields all the rows under the keys of `groups`, in no particular order, in pieces of bounded size.
    ///
    /// Only `columns` are sure to be filled in. They must ascend and include the key columns.
    pub fn lookup_in_pieces(self, groups: Rc<Groups>, columns: Rc<[usize]>) -> impl Iterator<Item = Found> {
        match self.rows {
            SnapshotRows::Runs(_) => Either::Left(self.lookup_runs_in_pieces(groups, columns)),
            SnapshotRows::Table(table) => Either::Right(Either::Left(table.lookup_in_pieces(groups, columns))),
            SnapshotRows::Stream(stream) => Either::Right(Either::Right(stream.lookup_in_pieces(groups, columns))),
        }
    }

    fn lookup_runs_in_pieces(self, groups: Rc<Groups>, columns: Rc<[usize]>) -> impl Iterator<Item = Found> {
        // A range of groups whose rows are too many for one piece is halved. A single such group is read with a cursor.
        let mut waiting = vec![(0, groups.len())];
        let mut large: Option<(u32, MergeCursor)> = None;
        let mut read = None;
        std::iter::from_fn(move || {
            loop {
                if let Some((group, cursor)) = &mut large
                    && let Some(rows) = cursor.next()
                {
                    return Some(Found { groups: vec![*group; rows.len()], rows });
                }
                let (start, end) = waiting.pop()?;
                let hits = self.locate(&groups, (start as u32..end as u32).collect(), self.format.is_unique());
                let fair_weight =
                    |run: &Arc<Run>| read.get_or_insert_with(|| OpenRead::new(run.memory())).fair_weight();
                if weight_of(&hits) <= self.runs_of_rows().next().map_or(0, fair_weight).min(4 * PIECE_WEIGHT) {
                    let mut found = self.resolve(&groups, &hits, &columns);
                    found.rows = found.rows.spread(&self.format.layouts, &columns);
                    let cancels = found.rows.diffs().iter().any(|&diff| diff < 0);
                    return Some(if cancels { self.in_order(&found) } else { found });
                } else if end - start > 1 {
                    waiting.extend([(start.midpoint(end), end), (start, start.midpoint(end))]);
                } else {
                    let key = self.mark_of(&groups, start);
                    large = Some((start as u32, self.decoded(key.rank..=key.rank).between(&key, &key)));
                }
            }
        })
    }

    /// The mark of one group's key in this snapshot's order.
    pub fn mark_of(&self, groups: &Groups, group: usize) -> RowMark {
        let value = |column: usize| {
            let position = self.format.key.iter().position(|&key| key == column).expect("a key's term names the key");
            groups.rows.column(groups.key[position]).get(groups.rows_of(group).start).to_value()
        };
        let values = self.format.key_terms().iter().map(|term| value(term.column)).collect();
        RowMark { rank: groups.ranks[group], values }
    }

    /// Reads some `columns`, which include the key, of the rows under the keys of `groups`. The rows are not
    /// consolidated.
    fn find(&self, groups: &Groups, columns: &[usize]) -> Found {
        self.resolve(groups, &self.locate(groups, (0..groups.len() as u32).collect(), self.format.is_unique()), columns)
    }

    /// Finds where the rows of the `wanted` groups are, among at most a few others that have the same ranks. The
    /// arguments are those of [`locate_ranks`](Self::locate_ranks). The hits in coded runs come last.
    fn locate(&self, groups: &Groups, wanted: Vec<u32>, only_newest: bool) -> Vec<Hit<'_>> {
        let coded = self.coded.as_ref().map(|coded| coded.locate(groups, wanted.clone()));
        let mut hits = self.locate_plain(groups, wanted, only_newest);
        hits.extend(coded.into_iter().flatten());
        hits
    }

    fn locate_plain(&self, groups: &Groups, wanted: Vec<u32>, only_newest: bool) -> Vec<Hit<'_>> {
        let mut hits = self.locate_ranks(&groups.ranks, wanted, only_newest);
        if self.format.key.is_empty() || self.format.word_key().is_some() {
            return hits;
        }
        // A client can give any number of keys one rank, so the rows of a rank may be far more than those of its key.
        let Some((first, last)) = hits.iter().map(|hit| hit.group as usize).minmax().into_option() else { return hits };
        let mut weights = vec![0; last - first + 1];
        hits.iter().for_each(|hit| weights[hit.group as usize - first] += hit.page.weight_of(hit.rows.len()));
        let crowded = hits.extract_if(.., |hit| weights[hit.group as usize - first] > CROWDED_WEIGHT).collect_vec();
        hits.extend(self.locate_keys(groups, groups_of(&crowded), only_newest));
        hits
    }

    /// Finds exactly the rows of the `wanted` groups by comparing keys, from the newest run to the oldest. With
    /// `only_newest`, each key is reported only from the newest run that has it.
    fn locate_keys(&self, groups: &Groups, wanted: Vec<u32>, only_newest: bool) -> Vec<Hit<'_>> {
        let mut sought = Vec::from_iter(wanted.into_iter().map(|group| (group, self.mark_of(groups, group as usize))));
        let mut hits = Vec::new();
        for run in self.plain_runs().iter().rev() {
            sought.retain(|(group, key)| {
                let before = hits.len();
                for (page, rows) in run.extents(self.positions_between(run, key, key)) {
                    if !rows.is_empty() && page.expiries.last >= self.expired_before {
                        hits.push(Hit {
                            group: *group,
                            group_count: 1,
                            page,
                            rows: rows.start as u32..rows.end as u32,
                        });
                    }
                }
                !only_newest || hits.len() == before
            });
        }
        hits
    }

    /// Finds where the rows with the ranks of the `wanted` groups are, searching from the newest run to the oldest.
    /// With `only_newest`, each rank is reported only from the newest run that has it. `wanted` must ascend, and have
    /// no gap among the groups of one rank.
    ///
    /// All runs are searched before any page is read from disk, so that the reads can be in flight together.
    fn locate_ranks(&self, group_ranks: &[KeyRank], wanted: Vec<u32>, only_newest: bool) -> Vec<Hit<'_>> {
        prefetch_for_search(self.plain_runs());
        let rank = |group: u32| group_ranks[group as usize];
        let wanted = wanted.chunk_by(|&this, &that| rank(this) == rank(that));
        let wanted = Vec::from_iter(wanted.map(|alike| (alike[0], alike.len() as u32)));
        let ranks = Vec::from_iter(wanted.iter().map(|&(group, _)| rank(group)));
        self.format.write_lead.note_looked_up(ranks.len());
        work::count(Work::KeysProbed, ranks.len());
        let mut search = RunSearch::new(&ranks);
        let mut hits = Vec::with_capacity(wanted.len());
        // For each rank, the number of the newest run that has it, or zero if older runs must still be searched.
        let mut found_in = vec![0; wanted.len()];
        let mut weeded_hits = 0;
        let mut has_cold_hits = false;
        for (number, run) in self.plain_runs().iter().enumerate().rev() {
            let has_expired_rows = run.first_expiry() < self.expired_before;
            search.in_run(run, |at, page, rows| {
                if found_in[at] <= number && !(has_expired_rows && page.expiries.last < self.expired_before) {
                    found_in[at] = if only_newest { number } else { 0 };
                    has_cold_hits |= rows.is_none();
                    if !hits.last().is_some_and(|last: &Hit<'_>| Arc::ptr_eq(last.page, page)) {
                        prefetch(&**page);
                    }
                    let rows = rows.unwrap_or_default();
                    let (group, group_count) = wanted[at];
                    hits.push(Hit { group, group_count, page, rows: rows.start as u32..rows.end as u32 });
                }
            });
            // Once an eighth of the ranks have been found, drop those from the search of the older runs.
            if only_newest && number > 0 && hits.len() - weeded_hits > search.len() / 8 {
                search.narrow(|at| found_in[at] == 0);
                weeded_hits = hits.len();
            }
        }
        if !has_cold_hits {
            return hits;
        }

        find_rows_on_disk(group_ranks, &mut hits);
        let misses = hits.extract_if(.., |hit| hit.rows.is_empty());
        let missed = groups_of(&misses.collect_vec());
        // Where the directory was wrong, the search of the older runs ended too soon, so it is done again in full.
        if only_newest && !missed.is_empty() {
            hits.retain(|hit| missed.binary_search(&hit.group).is_err());
            // A group's first hit is from the newest run that has its rank. If another key with that rank pushes the
            // wanted one on to the next page, `resolve` sees the collision.
            hits.extend(self.locate_ranks(group_ranks, missed, false).into_iter().unique_by(|hit| hit.group));
        }
        hits
    }

    /// Reads `columns` of the rows at `hits`, leaving out those that have expired.
    fn resolve(&self, groups: &Groups, hits: &[Hit<'_>], columns: &[usize]) -> Found {
        // After a collision, a unique key's row may come from a page that is not among the hits.
        let may_have_expired = |hit: &Hit<'_>| self.format.is_unique() || hit.page.expiries.first < self.expired_before;
        let Some(expiry) = self.format.expiry.filter(|_| hits.iter().any(may_have_expired)) else {
            return self.resolve_stored(groups, hits, columns);
        };
        let mut read = columns.to_vec();
        let at = read.iter().position(|&column| column == expiry.column).unwrap_or_else(|| {
            read.push(expiry.column);
            columns.len()
        });
        let found = self.resolve_stored(groups, hits, &read);
        let times = found.rows.column(at).words();
        let is_unexpired = |row: usize| expiry.of(times[row]) >= self.expired_before;
        let wanted = Found { rows: found.rows.project(0..columns.len()), groups: found.groups };
        if (0..times.len()).all(is_unexpired) { wanted } else { wanted.filter(is_unexpired) }
    }

    /// Reads the rows at `hits`. For a unique format, `hits` come from the newest runs only, and deleted keys are left
    /// out.
    fn resolve_stored(&self, groups: &Groups, hits: &[Hit<'_>], columns: &[usize]) -> Found {
        if let Some(coded) = &self.coded {
            let (plain, others) = hits.split_at(hits.partition_point(|hit| hit.page.role == RunRole::Plain));
            let [plain, others] = [self.read(groups, plain, columns).0, coded.read(groups, others, columns)];
            let rows = Chunk::concat(&[others.rows, plain.rows]);
            return Found { rows, groups: [others.groups, plain.groups].concat() };
        }
        let (mut found, collided) = self.read(groups, hits, columns);
        if !self.format.is_unique() {
            return found;
        }
        // If another key had the same rank, the wanted key's latest change may be in an older run, so search all runs.
        if !collided.is_empty() {
            let others = found.filter(|row| collided.binary_search(&found.groups[row]).is_err());
            let (all, _) = self.read(groups, &self.locate(groups, collided, false), columns);
            let newest = all.gather(&all.rows.positions().unique_by(|&row| all.groups[row as usize]).collect_vec());
            let rows = Chunk::concat(&[others.rows, newest.rows]);
            found = Found { rows, groups: [others.groups, newest.groups].concat() };
        }
        // A diff of -1 means that the key was deleted. Any other diff means that it has this one row.
        if found.rows.diffs().contains(&-1) {
            found = found.filter(|row| found.rows.diffs()[row] >= 0);
        }
        Found { rows: found.rows.with_diffs(vec![1; found.groups.len()]), ..found }
    }

    /// Reads the rows at `hits`, leaving out those that have a group's rank but a different key. Also returns the
    /// groups that had such a collision.
    fn read(&self, groups: &Groups, hits: &[Hit<'_>], columns: &[usize]) -> (Found, Vec<u32>) {
        let mut found = self.unpack(hits, columns);
        let key: Vec<usize> =
            self.format.key.iter().map(|key| columns.iter().position(|c| c == key).expect("the key is read")).collect();
        if self.format.word_key().is_some() {
            let ranks = found.groups.iter().map(|&group| groups.ranks[group as usize]).collect();
            found.rows = with_words(&found.rows, key[0], ranks);
            // Without nulls, equal ranks mean equal keys.
            if found.rows.column(key[0]).nulls().or(groups.rows.column(groups.key[0]).nulls()).is_none() {
                return (found, Vec::new());
            }
        }
        let held = found.rows.project(key);
        let wanted = groups.rows.project(groups.key.clone());
        if hits.iter().any(|hit| hit.group_count > 1) {
            let asked = groups_of(hits);
            let firsts = Vec::from_iter(asked.iter().map(|&group| groups.rows_of(group as usize).start as u32));
            // The wanted keys are distinct and come first, so they are numbered by their positions in `asked`.
            let (_, numbers) = Chunk::concat(&[wanted.gather(&firsts), held]).group(0..wanted.width());
            let owner = |row: usize| asked.get(numbers[asked.len() + row] as usize).copied();
            let mismatches = (0..found.rows.len()).filter(|&row| owner(row).is_none()).map(|row| found.groups[row]);
            let sharing = groups_of(hits.iter().filter(|hit| hit.group_count > 1));
            let collided = mismatches.chain(sharing).sorted().dedup().collect();
            let groups = (0..found.rows.len()).filter_map(owner).collect();
            return (Found { rows: found.rows.filter(|row| owner(row).is_some()), groups }, collided);
        }
        let keys = RowOrder::by_columns(&held, &wanted, 0..held.width());
        let matches = |row: usize| keys.equal(row, groups.rows_of(found.groups[row] as usize).start);
        let mismatches = (0..found.rows.len()).filter(|&row| !matches(row));
        let collided: Vec<u32> = mismatches.map(|row| found.groups[row]).sorted().dedup().collect();
        (if collided.is_empty() { found } else { found.filter(matches) }, collided)
    }

    /// Unpacks `columns` of the rows at `hits`. Pages are asked for before any is read, so that cache misses and disk
    /// reads overlap.
    fn unpack(&self, hits: &[Hit<'_>], columns: &[usize]) -> Found {
        let mut rows = Vec::with_capacity(hits.len());
        let mut owners = Vec::with_capacity(hits.len());
        let mut pages = Vec::new();
        for hits in hits.chunk_by(|left, right| Arc::ptr_eq(left.page, right.page)) {
            let start = rows.len();
            for hit in hits {
                for row in hit.rows.clone() {
                    rows.push(row);
                    owners.push(hit.group);
                }
            }
            pages.push((hits[0].page, start..rows.len()));
        }
        pages.iter().for_each(|(page, _)| page.start_reading());
        let layouts = columns.iter().map(|&column| (column, self.format.layouts[column]));
        let mut unpacker = Unpacker::new(layouts, rows.len());
        for pages in pages.chunks(PAGES_AT_ONCE) {
            pages.iter().for_each(|(page, _)| page.prefetch_body());
            let bodies = Vec::from_iter(pages.iter().map(|(page, _)| page.body()));
            let parts = bodies.iter().zip(pages).map(|(body, (_, range))| (&body.rows, &rows[range.clone()]));
            unpacker.push_scattered(&Vec::from_iter(parts));
        }
        Found { rows: unpacker.finish(), groups: owners }
    }

    fn every_column(&self) -> Vec<usize> {
        (0..self.format.layouts.len()).collect()
    }

    /// Sorts and consolidates `found`, group by group.
    fn in_order(&self, found: &Found) -> Found {
        let sorted =
            self.format.sort_by_group(&found.rows, &found.groups.iter().map(|&g| KeyRank::from(g)).collect_vec());
        Found { rows: sorted.rows, groups: sorted.ranks.iter().map(|&group| group as u32).collect() }
    }
}

/// The groups that have the rank of any of `hits`, in ascending order.
fn groups_of<'a>(hits: impl IntoIterator<Item = &'a Hit<'a>>) -> Vec<u32> {
    let ranges = hits.into_iter().map(|hit| (hit.group, hit.group_count)).sorted().dedup();
    ranges.flat_map(|(first, count)| first..first + count).collect()
}

/// Estimates the weight of the rows at `hits`.
fn weight_of(hits: &[Hit<'_>]) -> usize {
    hits.iter().map(|hit| hit.page.weight_of(hit.rows.len())).sum()
}

/// Fills in the rows of those `hits` whose pages were on disk. The rows stay empty where the directory was wrong.
fn find_rows_on_disk(group_ranks: &[KeyRank], hits: &mut [Hit<'_>]) {
    let cold_pages = hits.iter().filter(|hit| hit.rows.is_empty()).map(|hit| hit.page);
    let mut to_prefetch = cold_pages.dedup_by(|this, that| Arc::ptr_eq(this, that)).collect_vec().into_iter();
    to_prefetch.by_ref().take(READS_IN_FLIGHT).for_each(|page| page.start_reading());
    for hits in hits.chunk_by_mut(|this, that| Arc::ptr_eq(this.page, that.page)) {
        if hits.iter().any(|hit| hit.rows.is_empty()) {
            to_prefetch.next().inspect(|page| page.start_reading());
            let body = hits[0].page.body();
            for hit in hits {
                let rows = body.index.find(group_ranks[hit.group as usize]);
                hit.rows = rows.start as u32..rows.end as u32;
            }
        }
    }
}

impl Found {
    /// Keeps the rows for whose positions `keep` holds.
    pub fn filter(&self, keep: impl Fn(usize) -> bool) -> Self {
        self.gather(&self.rows.positions().filter(|&row| keep(row as usize)).collect_vec())
    }

    fn gather(&self, rows: &[u32]) -> Self {
        Self { rows: self.rows.gather(rows), groups: rows.iter().map(|&row| self.groups[row as usize]).collect() }
    }

    /// The range of rows of each group in turn. The rows must be ordered by group, as [`Snapshot::lookup`] returns
    /// them.
    #[inline]
    pub fn by_group(&self, groups: usize) -> impl Iterator<Item = Range<usize>> {
        let mut end = 0;
        (0..groups as u32).map(move |group| {
            let start = end;
            end += self.groups[start..].iter().take_while(|&&owner| owner == group).count();
            start..end
        })
    }
}
