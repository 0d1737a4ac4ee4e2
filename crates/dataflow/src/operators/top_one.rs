//! A top 1 that [forgets its losers](ir::Losers::Forgotten), such as each parcel's latest scan. A change to a group takes one
//! probe, and one comparison with its winner.
//!
//! Most rows that expire are losers. A key table finds the winners among them by itself, so those retractions take no probe.

#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::sync::Arc;

use deltaflow_ir::{self as ir, Route};
use deltaflow_model::{Chunk, CommitTime, Diff, RowOrder, diffs, positions_where};
use deltaflow_state::{Arrangement, HeldRows, KeyRevision, StateFormat};

use super::keyed_revision::{KeyedChanges, revise_in_batches};
use super::{PhysicalOperator, Pieces, Preparation, Workspace, first_input};

#[derive(Clone)]
pub(super) struct TopOneOperator {
    winners: Arrangement,
    /// Whether each batch is [pruned](prune) before it is routed.
    prunes: bool,
    /// The weight of the old winners that are read at once.
    batch_weight: usize,
}

/// Whether a [`TopOneOperator`] can compute `top`.
pub(super) fn computes(top: &ir::Top) -> bool {
    top.stores_one_row_per_group()
}

impl TopOneOperator {
    pub(super) fn new(winners: &Arrangement, route: &Route, workspace: &Workspace) -> Self {
        // What is sent to another shard must be the same from every replica, so it is not pruned.
        let prunes = matches!(route, Route::Hash(_) | Route::Assigned { .. });
        winners.format().expiry.inspect(|&expiry| winners.follow_expiry(expiry));
        Self { winners: winners.clone(), prunes, batch_weight: 4 * workspace.piece_weight() }
    }
}

impl PhysicalOperator for TopOneOperator {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let format = Arc::clone(self.winners.format());
        let choose = move |changes: &KeyedChanges, held: &HeldRows| choose(&format, changes, held);
        let Self { winners, batch_weight, .. } = self.clone();
        let Some((expired_by, others)) = without_expired(&winners, time, &changes[0]) else {
            return revise_in_batches(&winners, time, first_input(&changes), batch_weight, choose);
        };
        let table = winners.clone();
        let revise = move || {
            // A table that has turned into runs meanwhile may have expired rows left.
            let changes = if winners.is_key_table() { others } else { first_input(&changes) };
            revise_in_batches(&winners, time, changes, batch_weight, choose)
        };
        let expired = std::iter::from_fn(move || table.expire_piece(time, expired_by));
        Box::new(expired.chain(std::iter::once_with(revise).flatten()))
    }

    fn preparation(&self) -> Preparation {
        let format = Arc::clone(self.winners.format());
        if self.prunes { Box::new(move |rows| prune(&format, rows)) } else { Box::new(|rows| rows) }
    }
}

/// If some `changes` retract rows that have expired by `time`, the last of those rows' expiries, and the other changes.
///
/// Returns `None` if the `winners` are in runs, or if an expired row is added too, which its retraction must then cancel.
fn without_expired(winners: &Arrangement, time: CommitTime, changes: &[Chunk]) -> Option<(CommitTime, Chunk)> {
    let expiry = winners.format().expiry.filter(|_| winners.is_key_table())?;
    let last_expired = expiry.last_expired_micros(time);
    let parts = changes.iter().filter(|rows| !rows.is_empty()).map(|rows| (rows, rows.column(expiry.column).words()));
    let mut latest = i64::MIN;
    let mut adds_expired = false;
    for (rows, times) in parts.clone() {
        for (&micros, &diff) in times.iter().zip(rows.diffs()) {
            latest = latest.max(if micros <= last_expired { micros } else { i64::MIN });
            adds_expired |= (micros <= last_expired) & (diff > 0);
        }
    }
    if adds_expired || latest == i64::MIN {
        return None;
    }
    let unexpired = |times: &[i64]| positions_where(times.iter().map(|&micros| micros > last_expired));
    let others = Vec::from_iter(parts.map(|(rows, times)| winners.select(rows, &unexpired(times))));
    Some((expiry.of(latest), Chunk::concat(&others)))
}

/// Drops each addition that another of the batch beats. A retraction may be that of a winner, so all of those are kept.
fn prune(format: &StateFormat, rows: Chunk) -> Chunk {
    let changes = KeyedChanges::new(rows, &format.key);
    let KeyedChanges { rows, firsts, keys } = &changes;
    // With fewer than two rows for a group, the copy would cost more than it spares.
    if rows.len() < 2 * firsts.len() || rows.is_empty() {
        return changes.rows;
    }
    let best = first_additions(format, &changes, rows.diffs());
    if retracts_any(format, &changes, &best) {
        return changes.rows;
    }
    let diffs = rows.diffs();
    rows.filter(|row| diffs[row] < 0 || best[keys[row] as usize] == Some(row as u32))
}

/// Gives each group the first of its winner and its additions that is not retracted.
fn choose(format: &StateFormat, changes: &KeyedChanges, held: &HeldRows) -> Vec<KeyRevision> {
    let mut diffs = changes.rows.diffs();
    let mut best = first_additions(format, changes, diffs);
    // It is rare for a row to come and go at once, so only then are equal rows added up.
    let net_diffs = retracts_any(format, changes, &best).then(|| net_diffs(&changes.rows));
    if let Some(net_diffs) = &net_diffs {
        diffs = net_diffs;
        best = first_additions(format, changes, diffs);
    }

    let order = within_group(format, &changes.rows, &held.rows);
    let mut has_left = vec![false; best.len()];
    for (row, key) in retractions(changes, diffs) {
        has_left[key] |= held.places[key].is_some_and(|winner| order.equal(row, winner as usize));
    }
    let revision = |key: usize| match (best[key], held.places[key].filter(|_| !has_left[key])) {
        (Some(row), Some(winner)) if order.compare(row as usize, winner as usize) != Ordering::Less => {
            KeyRevision::Keep
        }
        (Some(row), _) => KeyRevision::Take(row),
        (None, Some(_)) => KeyRevision::Keep,
        (None, None) => KeyRevision::Delete,
    };
    (0..best.len()).map(revision).collect()
}

/// For each group, the first in order of the rows that have positive `diffs`.
fn first_additions(format: &StateFormat, changes: &KeyedChanges, diffs: &[Diff]) -> Vec<Option<u32>> {
    let order = within_group(format, &changes.rows, &changes.rows);
    let mut best = vec![None; changes.firsts.len()];
    for (row, &key) in changes.keys.iter().enumerate().filter(|&(row, _)| diffs[row] > 0) {
        let best = &mut best[key as usize];
        if best.is_none_or(|best: u32| order.compare(row, best as usize).is_lt()) {
            *best = Some(row as u32);
        }
    }
    best
}

/// Whether `changes` retract a copy of the `best` row of any group.
fn retracts_any(format: &StateFormat, changes: &KeyedChanges, best: &[Option<u32>]) -> bool {
    let order = within_group(format, &changes.rows, &changes.rows);
    let is_best = |(row, key): (usize, usize)| best[key].is_some_and(|best| order.equal(row, best as usize));
    best.len() < changes.rows.len() && retractions(changes, changes.rows.diffs()).any(is_best)
}

/// The rows that have negative `diffs`, each with its group.
fn retractions(changes: &KeyedChanges, diffs: &[Diff]) -> impl Iterator<Item = (usize, usize)> {
    changes.keys.iter().enumerate().filter(|&(row, _)| diffs[row] < 0).map(|(row, &key)| (row, key as usize))
}

/// Diffs by which the first of each set of equal `rows` has their sum, and the others have none.
fn net_diffs(rows: &Chunk) -> Vec<Diff> {
    let (firsts, sets) = rows.group(0..rows.width());
    let mut sums = vec![0; rows.len()];
    for (&set, &diff) in sets.iter().zip(rows.diffs()) {
        let sum = &mut sums[firsts[set as usize] as usize];
        *sum = diffs::add(*sum, diff);
    }
    sums
}

fn within_group<'a>(format: &StateFormat, left: &'a Chunk, right: &'a Chunk) -> RowOrder<'a> {
    RowOrder::new(left, right, &format.order[format.key_terms().len()..])
}
