//! Top-k: keeps the first few rows of each group, without ever reading the whole of a large group.
//!
//! The rows in the top k are the *winners*, and the others are *losers*. A group's new winners are among its old
//! winners and its changes, unless winners have left and their places must be filled from the losers. The losers are
//! stored in order, so filling reads on from the last old winner. Every row before that one is a winner or has been
//! deleted, so the deleted rows that have not been compacted yet are never read again.
//!
//! Where rows do not tie, the best rows of recent groups are also kept in memory, and most steps need no more (`cached`).
//! Where ties share a place, a group may have any number of winners. A large one is revised in pieces (`ties`).
//! Where the input can be computed again from key tables, only the best of the losers are stored (`swept`).

mod cached;
mod cut;
mod cutoffs;
mod refill;
mod shortlists;
pub(super) mod swept;
#[cfg(test)]
mod tests;
mod ties;

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_ir::{self as ir};
use deltaflow_ir::{Losers, Ranking, Route};
use deltaflow_model::{Chunk, CommitTime, Diff, Layout, RowOrder, SortKey, diffs};
use deltaflow_state::{Arrangement, Found, Groups, Picks, RowMark, Snapshot, Sorted, StateFormat};

pub(super) use self::cached::CachedTopOperator;
use self::ties::TieSweep;
pub(super) use self::ties::TiedTopOperator;
use super::ranking::PlaceCounter;
use super::reduction::while_it_pays;
use super::workspace::{
    BatchTooLarge, PieceAllowance, SnapshotSource, Workspace, in_halves, insert_in_pieces, working_bytes,
};
use super::{ByRole, PhysicalOperator, Pieces, Preparation, StateRole, first_input};
use crate::PIECE_WEIGHT;

/// What the working memory of a top-k is for.
const PURPOSE: &str = "the first rows of one group, which LIMIT or a bound on a rank keeps,";
/// If this many groups must be refilled, those with at most [`SMALL_ROWS`] are read whole, in one lookup.
const MANY_GROUPS: usize = 4;
const SMALL_ROWS: usize = 64;
/// A search is charged as if it took this much memory, so that a batch of many does not take long.
const SEARCH_BYTES: usize = 8 << 10;

#[derive(Clone)]
pub(super) struct TopOperator {
    rule: TopRule,
    /// The output.
    winners: Arrangement,
    /// The winners, and the losers that may win later. It is `None` if no loser ever can.
    retained: Option<Arrangement>,
    /// Whether each batch is [pruned](prune) before it is routed.
    prunes: bool,
    workspace: Workspace,
}

/// What decides the winners. It holds no state, so any thread can apply it.
#[derive(Clone, Copy)]
struct TopRule {
    /// The last place that wins.
    limit: Diff,
    ranking: Ranking,
    /// How many leading terms of the arrangements' order decide a row's place. The other terms only order ties.
    deciding_terms: usize,
    keeps_losers: bool,
}

/// The formats of the winners and, if any losers are kept, of the retained rows.
pub(super) fn formats(layouts: &[Layout], top: &ir::Top) -> ByRole<StateFormat> {
    let format = || StateFormat::ordered(layouts, &top.group, &top.order);
    let winners = if has_one_winner(top) { StateFormat::unique(layouts, &top.group, &top.order) } else { format() };
    match top.losers {
        // Only here does a winner never expire sooner than the one that it replaces.
        Losers::Forgotten => [(StateRole::Output, winners.expiring(top.expiry))].into(),
        Losers::Outlasting(expiry) => {
            [(StateRole::Output, winners), (StateRole::Input, format().only_candidates_for(top.limit, expiry))].into()
        }
        Losers::Kept => {
            [(StateRole::Output, winners), (StateRole::Input, format().expiring(top.expiry).seldom_read())].into()
        }
    }
}

/// Whether a group never has more than one winner.
pub(super) fn has_one_winner(top: &ir::Top) -> bool {
    top.limit == 1 && top.ranking == Ranking::RowNumber
}

impl PhysicalOperator for TopOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        self.revise_in_batches(time, self.record(time, &changes))
    }

    fn preparation(&self) -> Preparation {
        if self.prunes {
            let format = Arc::clone(self.retained.as_ref().unwrap_or(&self.winners).format());
            let limit = self.rule.limit as usize;
            return while_it_pays(move |rows| prune(&format, limit, rows.clone()), |rows| rows);
        }
        // A row is often replaced by one that differs only in columns that have been projected away. Consolidating
        // cancels the two before they are routed and sorted.
        let cancels = self.retained.as_ref().is_some_and(|retained| retained.format().candidates_for.is_none());
        if cancels { while_it_pays(Chunk::consolidate, |rows| rows) } else { Box::new(|rows| rows) }
    }
}

/// Drops from the large groups of a batch the additions that cannot affect the first `limit` rows, given that rows leave
/// only by expiring. `format` is that of the retained rows, or of the winners if no loser is kept.
///
/// An addition is dropped if `limit` others sort before it and last as long, since its row is then never a winner. Which
/// rows are dropped depends on how the batch was divided, but the winners do not. A retraction is never dropped. The
/// retractions that sort before it may cancel with additions in another batch, and so prove nothing about its row.
fn prune(format: &StateFormat, limit: usize, rows: Chunk) -> Chunk {
    /// The rows that are kept are sorted twice, so a group is pruned only if it has this many for each place.
    const MIN_ROWS_PER_PLACE: usize = 8;
    let (firsts, groups) = rows.group(format.key.iter().copied());
    let mut sizes = vec![0; firsts.len()];
    groups.iter().for_each(|&group| sizes[group as usize] += 1);
    let is_large = |size: usize| size / MIN_ROWS_PER_PLACE >= limit;
    if !sizes.iter().any(|&size| is_large(size)) {
        return rows;
    }
    let diffs = rows.diffs();
    let in_large_group = |row: usize| is_large(sizes[groups[row] as usize]);
    let mut additions = Vec::from_iter(rows.positions());
    additions.retain(|&row| in_large_group(row as usize) & (diffs[row as usize] > 0));
    if limit == 1 {
        // Most additions are outlasted by the best one, and so need not be sorted.
        let order = RowOrder::new(&rows, &rows, &format.order[format.key_terms().len()..]);
        let mut bests = vec![None; firsts.len()];
        for row in additions.iter().map(|&row| row as usize) {
            let best = bests[groups[row] as usize].get_or_insert(row);
            *best = if order.compare(row, *best).is_lt() { row } else { *best };
        }
        let times = format.candidates_for.and(format.expiry).map(|expiry| rows.column(expiry.column).words());
        let may_win = |row: usize, best: usize| row == best || times.is_some_and(|times| times[row] > times[best]);
        additions.retain(|&row| bests[groups[row as usize] as usize].is_some_and(|best| may_win(row as usize, best)));
    }
    let large = format.groups(format.sort(&rows.gather(&additions)));
    let first_additions = |group| large.rows_of(group).take(limit).map(|row| row as u32);
    let kept = format.candidates_among(&large).unwrap_or_else(|| (0..large.len()).flat_map(first_additions).collect());

    let small = rows.filter(|row| !in_large_group(row));
    let retractions = rows.filter(|row| in_large_group(row) & (diffs[row] < 0));
    Chunk::concat(&[small, large.rows.gather(&kept), retractions])
}

impl TopOperator {
    pub(super) fn new(top: &ir::Top, route: &Route, arrangements: &ByRole<Arrangement>, workspace: Workspace) -> Self {
        let winners = arrangements[&StateRole::Output].clone();
        let retained = arrangements.get(&StateRole::Input).cloned();
        let decides = |term: &&SortKey| {
            top.ranking == Ranking::RowNumber
                || top.group.contains(&term.column)
                || top.order.iter().any(|key| key.column == term.column)
        };
        // What is sent to another shard must be the same from every replica, so it is not pruned.
        let prunes = top.can_prune_batches() && matches!(route, Route::Hash(_) | Route::Assigned { .. });
        let rule = TopRule {
            limit: top.limit.min(Diff::MAX as u64 - 1) as Diff,
            ranking: top.ranking,
            deciding_terms: winners.format().order.iter().take_while(decides).count(),
            keeps_losers: retained.is_some(),
        };
        Self { rule, winners, retained, prunes, workspace }
    }

    /// Records `changes` for later refills, and returns them sorted.
    fn record(&self, time: CommitTime, changes: &[Vec<Chunk>]) -> Groups {
        let format = self.winners.format();
        let changes = format.groups(format.sort(&first_input(changes)));
        // They are deferred, since most steps never read them.
        if let Some(retained) = &self.retained {
            let candidates = retained.format().candidates_among(&changes);
            retained.defer(time, candidates.map_or_else(|| changes.rows.clone(), |rows| changes.rows.gather(&rows)));
        }
        self.winners.complete_before(time);
        changes
    }

    /// Applies `changes`, which must be all that have been recorded for their groups and not applied.
    fn revise_in_batches(&self, time: CommitTime, changes: Groups) -> Pieces {
        let Self { rule, winners, retained, workspace, .. } = self.clone();
        let format = self.winners.format();
        let state = Vec::from_iter([winners.clone()].into_iter().chain(retained));
        let apply = move |revision| insert_in_pieces(&winners, time, revision);
        if rule.ranking == Ranking::RowNumber {
            let revise = move |state: SnapshotSource<'_>, changes: &Groups, allowance: &mut PieceAllowance<'_>| {
                rule.revise(time, state, changes, allowance)
            };
            return workspace.in_batches(format, changes, PURPOSE, state, revise, apply);
        }
        let top = self.clone();
        in_halves(format, changes, move |changes| {
            match rule.revise(time, &|at| state[at].latest(), changes, &mut workspace.small_allowance(PURPOSE)) {
                Err(BatchTooLarge) if changes.len() == 1 => Ok(Box::new(TieSweep::new(&top, time, changes))),
                revision => revision.map(&apply),
            }
        })
    }
}

impl TopRule {
    /// The changes to the winners that `changes` cause, given the `state` of the winners and of the retained rows.
    fn revise(
        &self,
        time: CommitTime,
        state: SnapshotSource<'_>,
        changes: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Sorted, BatchTooLarge> {
        // Settle each changed group from its old winners and its changes alone.
        let stored = state(0);
        let format = stored.format();
        let old = allowance.lookup(&stored, changes)?;

        let rows = Chunk::concat(&[old.rows.clone(), changes.rows.clone()]);
        let selection = WinnerSelection::new(self, format, &rows);
        let (settled, underfull) = selection.settle_all(&old, changes);
        if underfull.is_empty() {
            return Ok(format.as_sorted(settled.rows));
        }
        // Refill the groups that were left underfull.
        let filled = selection.fill_all(underfull, &state(1).unexpired_at(time), changes, allowance)?;
        Ok(format.sort(&Chunk::concat(&[filled, vec![settled.rows]].concat())))
    }
}

/// Selects the winners among the rows of one chunk, one group at a time.
struct WinnerSelection<'a> {
    rule: &'a TopRule,
    rows: &'a Chunk,
    /// The total order of the rows within a group.
    order: RowOrder<'a>,
    /// The prefix of that order which decides places.
    deciding: RowOrder<'a>,
}

/// A group that was full, and has lost more winners than its changes make up for.
struct UnderfullGroup {
    group: u32,
    /// The positions of the group's old winners in the selection's rows.
    winners: Range<usize>,
    /// The positions of the group's changes in the selection's rows.
    changed: Range<usize>,
}

impl<'a> WinnerSelection<'a> {
    fn new(rule: &'a TopRule, format: &'a StateFormat, rows: &'a Chunk) -> Self {
        let within_group = |terms: usize| RowOrder::new(rows, rows, &format.order[format.key_terms().len()..terms]);
        Self { rule, rows, order: within_group(format.order.len()), deciding: within_group(rule.deciding_terms) }
    }

    /// Whether `winners` take up all the places of their group.
    fn is_full(&self, winners: Range<usize>) -> bool {
        let mut places = PlaceCounter::new(self.rule.ranking);
        for row in winners {
            places.next(self.rows.diffs()[row], || self.deciding.equal(row - 1, row));
        }
        places.next_untied() > self.rule.limit
    }

    /// Settles each group of `changes` from its `old` winners alone. The selection's rows are those winners, and then
    /// the changes. Returns the changes to the winners, and the groups that must be refilled from the losers.
    fn settle_all(&self, old: &Found, changes: &Groups) -> (Found, Vec<UnderfullGroup>) {
        let mut settled = Picks::with_capacity(self.rows.len());
        let mut groups = Vec::with_capacity(self.rows.len());
        let mut underfull = Vec::new();
        for (group, winners) in (0..).zip(old.by_group(changes.len())) {
            let changed = changes.rows_of(group as usize);
            let changed = old.rows.len() + changed.start..old.rows.len() + changed.end;
            // Losers may follow the last winner of a full group, and they are not among `rows`.
            let horizon = (self.rule.keeps_losers && self.is_full(winners.clone())).then(|| winners.end - 1);
            let settled_before = settled.len();
            let places = self.settle(winners.clone(), changed.clone(), horizon, &mut settled);
            if horizon.is_some() && places.next_untied() <= self.rule.limit {
                // Places are left open that a stored loser may deserve. Undo this group's result and retract all its
                // winners. The refill below emits the new winners in full.
                settled.truncate(settled_before);
                winners.clone().for_each(|row| settled.push(row, -self.rows.diffs()[row]));
                underfull.push(UnderfullGroup { group, winners, changed });
            }
            groups.resize(settled.len(), group);
        }
        (Found { rows: settled.gather(self.rows), groups }, underfull)
    }

    /// Merges one group's old `winners` with its `changes`, both sorted, and adds the changes to the winners to
    /// `output`. Returns the places that were assigned.
    ///
    /// `horizon` is the last old winner of a full group. Changes that sort after it are ignored, because stored losers
    /// may come before them. If that leaves places open, the caller must refill the group.
    ///
    /// For example, with a limit of 2, the winners `b d` and the changes `+a +c +e`:
    ///
    /// ```text
    /// row   held   copies   place   kept   output
    /// a      0      1        1       1      +a
    /// b      1      1        2       1
    /// c      0      1        3       0               the places have run out, so `e` is never visited
    /// d      1      1                0      -d
    /// ```
    fn settle(
        &self,
        mut winners: Range<usize>,
        mut changes: Range<usize>,
        horizon: Option<usize>,
        output: &mut Picks,
    ) -> PlaceCounter {
        debug_assert!(horizon.is_none_or(|horizon| horizon + 1 == winners.end), "the horizon is the last winner");
        let diffs = self.rows.diffs();
        let mut places = PlaceCounter::new(self.rule.ranking);
        let mut previous = 0;
        let mut closed = false;
        // Once the places have run out (`closed`), no change can win, but the remaining old winners must be retracted.
        while !winners.is_empty() || !(closed || changes.is_empty()) {
            // Take the next row in order. If it is both an old winner and a change, take it from both.
            let next = match (winners.is_empty(), closed || changes.is_empty()) {
                (false, false) => self.order.compare(winners.start, changes.start),
                (true, _) => Ordering::Greater,
                (_, true) => Ordering::Less,
            };
            let won = next.is_le().then(|| winners.next()).flatten();
            let changed = next.is_ge().then(|| changes.next()).flatten();
            let row = won.or(changed).expect("one of the two has a row left");
            if won.is_none() && horizon.is_some_and(|horizon| self.deciding.compare(row, horizon).is_gt()) {
                break;
            }
            let held = won.map_or(0, |row| diffs[row]);
            debug_assert!(won.is_none() || held > 0, "a stored winner has at least one copy");
            // If losers are not kept, this is negative for a loser that is deleted.
            let copies = diffs::add(held, changed.map_or(0, |row| diffs[row]));
            let mut kept = 0;
            if copies > 0 && !closed {
                // `row_number` gives each copy its own place, so only some copies may fit. Under the other rankings all
                // copies share a place.
                let room = self.rule.limit + 1 - places.next(copies, || self.deciding.equal(previous, row));
                kept =
                    if room <= 0 || self.rule.ranking == Ranking::RowNumber { room.clamp(0, copies) } else { copies };
                (previous, closed) = (row, kept < copies);
            }
            debug_assert!((0..=copies.max(0)).contains(&kept), "only copies that exist can win");
            output.push(row, kept - held);
        }
        places
    }

    /// Returns the new winners of the `underfull` groups. Searching one group costs as much as reading dozens of rows,
    /// so if there are many groups, the small ones are read whole in one batched lookup.
    fn fill_all(
        &self,
        mut underfull: Vec<UnderfullGroup>,
        retained: &Snapshot,
        changes: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Vec<Chunk>, BatchTooLarge> {
        let keys = |underfull: &[UnderfullGroup]| {
            changes.select(&underfull.iter().map(|underfull| underfull.group).collect::<Vec<_>>())
        };
        let mut filled = Vec::new();
        if underfull.len() >= MANY_GROUPS {
            // Usually all the groups are small, and then their sizes need no search of their own.
            let max_weight = (SMALL_ROWS / 2 * underfull.len()).min(allowance.piece_weight());
            let (small, found) = match retained.lookup_within(&keys(&underfull), max_weight) {
                Some(found) => allowance.take_rows(&found.rows).map(|()| (std::mem::take(&mut underfull), found))?,
                None => {
                    let mut sizes = retained.updates(&keys(&underfull)).into_iter();
                    let is_small = |_: &mut _| sizes.next().is_some_and(|rows| rows <= SMALL_ROWS);
                    let small = Vec::from_iter(underfull.extract_if(.., is_small));
                    let found = allowance.lookup(retained, &keys(&small))?;
                    (small, found)
                }
            };
            let selection = WinnerSelection::new(self.rule, retained.format(), &found.rows);
            let mut winners = Picks::with_capacity(small.len());
            for rows in found.by_group(small.len()) {
                selection.settle(0..0, rows, None, &mut winners);
            }
            filled.push(winners.gather(&found.rows));
        }
        allowance.take(underfull.len() * SEARCH_BYTES)?;
        for underfull in underfull {
            filled.push(self.fill(underfull, retained, changes, allowance)?);
        }
        Ok(filled)
    }

    /// Returns the new winners of one group, by reading the retained rows onwards from its last old winner.
    fn fill(
        &self,
        UnderfullGroup { group, winners, changed }: UnderfullGroup,
        retained: &Snapshot,
        changes: &Groups,
        allowance: &mut PieceAllowance<'_>,
    ) -> Result<Chunk, BatchTooLarge> {
        let format = retained.format();
        let group = group as usize;
        let horizon = winners.end - 1;
        // The rows before the last old winner are already known: they are the old winners and the changes.
        let ahead = winners.chain(changed).filter(|&row| self.deciding.compare(row, horizon).is_lt());
        let mut known = self.rows.gather(&ahead.map(|row| row as u32).collect::<Vec<_>>());

        let first = RowMark::in_group(format, changes, group, self.rows, horizon, self.rule.deciding_terms);
        let mut rest = retained.between(&first, &retained.mark_of(changes, group));
        // Read ever larger pieces until the places are full or the group ends. Only the winners so far are kept and
        // charged, so reading ahead never fails a view.
        let mut read_weight = 4;
        let mut charged_bytes = 0;
        loop {
            allowance.read(read_weight)?;
            let more = rest.next_piece(read_weight);
            let exhausted = more.is_none();
            let rows = format.sort(&Chunk::concat(&[known].into_iter().chain(more).collect::<Vec<_>>())).rows;
            // A loser that an earlier refill passed over, since it had expired, comes as a retraction alone.
            let rows = rows.filter(|row| rows.diffs()[row] > 0);

            let mut winners = Picks::with_capacity(rows.len());
            let places = WinnerSelection::new(self.rule, format, &rows).settle(0..0, 0..rows.len(), None, &mut winners);
            known = winners.gather(&rows);
            let bytes = working_bytes(known.len() * known.fixed_row_bytes(), known.long_string_bytes());
            allowance.take(bytes.saturating_sub(std::mem::replace(&mut charged_bytes, bytes)))?;
            // Where ties share a place, only a row that lost proves that no more ties follow.
            let no_more_ties = self.rule.ranking == Ranking::RowNumber || known.len() < rows.len();
            if exhausted || places.next_untied() > self.rule.limit && no_more_ties {
                return Ok(known);
            }
            let most_weight = PIECE_WEIGHT.max(known.weight());
            read_weight = (4 * read_weight).min(retained.weight_per_run(most_weight));
        }
    }
}
