//! Removes the rows that match a condition from a table.
//!
//! The log only records the condition, so a purge needs no worker. Its [`PurgeMethod`] says how the workers follow it.
//! See `journal/purging-without-a-pause.md`.
//!
//! Invariant: whether a row is removed depends on the row alone, so every replica and the compactor agree. The limits
//! here are therefore counted and not timed, and follow no process's budget. A piece of rows has no more room than any one
//! of them would have.

use std::sync::Arc;

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{BinderVersion, Chunk, Column, CommitTime, EventTime, Op, Table, TableId, Type, Value, ValueRef};
use deltaflow_scalar::{Comparison, Expr, Function, Map, PreparedMap, TextFunction, meter, with_fresh_patterns, work};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Edit, Item};

/// The most that the values computed for a piece of several rows may take.
const PIECE_BYTES: usize = 4 << 20;
/// The same for a single row, which may also be copied this many times, so that the widest rows can be purged.
const ROW_BYTES: usize = 4 * PIECE_BYTES;
const ROW_COPIES: usize = 4;
/// The most [work] for a row or a piece. It is what a query allows for one row, and takes about 0.1 s.
const WORK_UNITS: usize = 50_000_000;

/// Removes the rows that a table holds at one tick, and for which a condition is true.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// The table, with the columns that it had at the purge's tick. In the catalog's record, its `purged_at` is that tick's time.
    pub table: Arc<Table>,
    /// A boolean expression that depends on the row alone. A row on which it fails, or is too costly, is kept.
    pub condition: Expr,
    /// How the workers follow the purge, which 0.1.0 and 0.2.0 did not state. See [`Self::method`].
    pub method: Option<PurgeMethod>,
    /// The release whose functions first judged the rows. Releases before 0.4.0 did not state it.
    pub bound_by: BinderVersion,
    /// The keys whose rows go as well, in order. They are those that a sink has computed from another table's purged rows.
    pub keys: Vec<Vec<Value>>,
}

/// How the workers follow a purge, from the cheapest way to the one that always works. Views have the same rows by each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PurgeMethod {
    /// The table retracts the rows at the purge's tick, as it would for deletes. That copies nothing and replaces no view.
    ///
    /// `IN PLACE` asks for it. It is not the default, since input may wait for the search.
    /// See `journal/erasing-purged-values.md`.
    Retract,
    /// The table's next revision is a copy without the rows, and the views that read the table get new ids.
    Revise,
    /// Those views get new ids, and every shard starts again from the log's table files. While it replays the log up to
    /// the purge's tick, it already omits the rows. See `journal/leaving-a-poisoned-log.md`.
    Rebuild,
}

impl Catalog {
    /// The edits that purge a table, by the cheapest method from `least` on that its readers allow.
    pub fn purge_edits(&self, table: TableId, condition: Expr, least: PurgeMethod) -> Vec<Edit> {
        self.purge_edits_with(table, condition, Vec::new(), least)
    }

    /// Like [`Self::purge_edits`], for a purge that also removes the rows with these `keys`.
    pub fn purge_edits_with(
        &self,
        table: TableId,
        condition: Expr,
        mut keys: Vec<Vec<Value>>,
        least: PurgeMethod,
    ) -> Vec<Edit> {
        let table = self.table(table).expect("it was bound against this catalog").clone();
        keys.sort_unstable();
        let mut purge = Purge { table, condition, method: Some(least), bound_by: BinderVersion::CURRENT, keys };
        if !self.can_retract(&purge) {
            purge.method = Some(least.max(PurgeMethod::Revise));
        }
        if purge.method() != PurgeMethod::Revise {
            return vec![Edit::Purge(Arc::new(purge))];
        }
        let purged = Relation::from(Operator::Table(purge.table.clone())).filter(purge.condition.clone());
        let revised = Arc::make_mut(&mut purge.table);
        revised.revision += 1;
        revised.purge_digest = purged.digest();
        revised.purged_at = CommitTime::END;
        vec![Edit::Revise(purge.table.clone()), Edit::Purge(Arc::new(purge))]
    }

    /// The purges that remove the expired rows which have been [cleared](deltaflow_model::TimeLimits::is_cleared) since
    /// the catalog `earlier`. Only the log needs them, since the workers have dropped those rows already.
    pub fn clearings_since(&self, earlier: &Self) -> Vec<Arc<Purge>> {
        let clearing = |old: &Arc<Table>| {
            let table = self.table(old.id)?;
            Purge::of_rows_through(table, table.cleared_since(old)?)
        };
        if self.version() == earlier.version() { Vec::new() } else { earlier.tables().filter_map(clearing).collect() }
    }

    /// The purges whose revisions shadow views may be reading, although they have not been committed.
    pub fn prepared_purges(&self) -> &[Arc<Purge>] {
        &self.prepared_purges
    }

    /// Plans rely on a table that only grows, all views wait while a table is searched, and a sink into a table of our own learns of a purge
    /// from its view's new id.
    fn can_retract(&self, purge: &Purge) -> bool {
        let archived = self.archives().filter_map(|(_, archive)| self.get(&archive.view).and_then(Item::as_view));
        let is_archived = archived.flat_map(|view| self.tables_read_by(view)).any(|table| table.id == purge.table.id);
        let feeds_table = self.table_sinks_reading(&purge.table.name).next().is_some();
        !purge.table.only_grows() && !purge.may_be_too_costly() && !is_archived && !feeds_table
    }
}

impl Purge {
    /// A purge of the rows of `table` up to and including the event time `through`.
    pub fn of_rows_through(table: &Arc<Table>, through: EventTime) -> Option<Arc<Self>> {
        let column = table.event_time?;
        let ty = table.fields[column].ty;
        let condition = Expr::Column(column, ty).compare(Comparison::Le, Expr::Literal(through.0.into(), ty));
        Some(Arc::new(Self {
            table: table.clone(),
            condition,
            method: Some(PurgeMethod::Revise),
            bound_by: BinderVersion::CURRENT,
            keys: Vec::new(),
        }))
    }

    /// How the workers follow the purge.
    pub fn method(&self) -> PurgeMethod {
        self.method.unwrap_or(PurgeMethod::Rebuild)
    }

    /// Whether the outcome depends on the purge's place among the table's changes. A purged row with a version has kept
    /// older rows out until then and does not afterwards, so it cannot just be [left out](Self::leave_out) of earlier batches.
    pub fn needs_its_turn(&self) -> bool {
        self.table.versioning.is_some()
    }

    /// The same purge, for workers that must follow it by retracting its rows.
    pub fn as_retraction(&self) -> Self {
        Self { method: Some(PurgeMethod::Retract), ..self.clone() }
    }

    /// The condition for the table as it was when it had only `width` columns. Those that it has gained are null in such rows.
    pub fn condition_within(&self, width: usize) -> Expr {
        let mut condition = self.condition.clone();
        condition.rewrite(&mut |part| {
            if let Expr::Column(column, ty) = *part
                && column >= width
            {
                *part = Expr::null(ty);
            }
        });
        condition
    }

    /// Whether the condition has been forgotten. One that has not is a boolean.
    pub fn is_erased(&self) -> bool {
        self.condition == Expr::null(Type::Int8)
    }

    /// A record of the purge that lacks its condition.
    pub(crate) fn erased(&self) -> Self {
        Self { table: self.table.clone(), condition: Expr::null(Type::Int8), keys: Vec::new(), ..*self }
    }

    /// Whether this release is sure to remove the same rows as the one that made the purge. It is not if that was an earlier
    /// one, and the condition parses a text or calls another function that may have been corrected.
    pub fn is_repeatable(&self) -> bool {
        use Function::*;
        use TextFunction::{Append, Length, Like, Lower, OctetLength, StartsWith, Upper};
        let is_text = |ty| matches!(ty, Type::Text | Type::Varchar(_) | Type::Char(_));
        let may_differ = |part: &Expr| match part {
            Expr::Call(Cast, from, to) => is_text(from[0].ty()) != is_text(*to),
            Expr::Call(Not | IsNull | Compare(_) | Same | In | NullIf | Greatest | Least | Canonical | Relabel, ..)
            | Expr::Call(Add | Subtract | Multiply | Divide | Modulo | Negate, ..)
            | Expr::Call(Text(Append | Length | Like | Lower | OctetLength | StartsWith | Upper), ..) => false,
            Expr::Call(Text(_), ..) => !self.bound_by.has_present_text_functions(),
            other => matches!(other, Expr::Call(..)),
        };
        !(self.bound_by.is_outdated() && (self.is_erased() || self.condition.any(&may_differ)))
    }

    /// The `rows` that the purge removes.
    pub fn find_in(&self, rows: &Chunk) -> Chunk {
        let is_purged = self.matches(rows);
        rows.filter(|row| is_purged[row])
    }

    /// The `rows` that the purge does not remove, in their original order.
    pub fn remove_from(&self, rows: &Chunk) -> Chunk {
        let is_purged = self.matches(rows);
        rows.filter(|row| !is_purged[row])
    }

    /// Whether the condition does more to a long value than compare or measure it. No other can be too costly for a row.
    pub fn may_be_too_costly(&self) -> bool {
        let mut condition = self.condition.clone();
        condition.rewrite(&mut |part| {
            if let Expr::Call(Function::Text(TextFunction::Length | TextFunction::OctetLength), arguments, ty) = part
                && let [Expr::Column(..)] = arguments[..]
            {
                *part = Expr::null(*ty);
            }
        });
        condition.is_costly()
    }

    /// Whether the purge keeps any of the `rows` only because the condition is too costly for it.
    pub fn is_too_costly_for(&self, rows: &Chunk) -> bool {
        self.matches_or(&rows.project(0..rows.width().min(self.table.fields.len())), None).is_none()
    }

    /// For each of the `rows`, whether the condition is true or its key is listed.
    pub(crate) fn matches(&self, rows: &Chunk) -> Vec<bool> {
        let mut matches = self.matches_or(rows, Some(false)).expect("every row has a verdict");
        for (row, matches) in matches.iter_mut().enumerate().filter(|_| !self.keys.is_empty()) {
            *matches |= self.lists_key_of(rows, row);
        }
        matches
    }

    pub(crate) fn lists_key_of(&self, rows: &Chunk, row: usize) -> bool {
        let key = Vec::from_iter(self.table.key.iter().map(|&column| rows.column(column).get(row).to_value()));
        self.keys.binary_search(&key).is_ok()
    }

    /// The same, with the verdict for a row that is too costly by itself. If there is none, such a row ends the work. A
    /// piece of rows that proves too costly is tried again in smaller ones.
    fn matches_or(&self, rows: &Chunk, if_too_costly: Option<bool>) -> Option<Vec<bool>> {
        assert!(!self.is_erased(), "a purge is applied as its tick has it");
        let filter = Map { filter: vec![self.condition.clone()], project: Vec::new() }.prepare();
        let mut matches = Vec::with_capacity(rows.len());
        let mut piece_rows = rows.len();
        for rows in self.table.fit_in_pieces(rows.clone(), PIECE_BYTES / 4) {
            let mut start = 0;
            while start < rows.len() {
                let count = piece_rows.min(rows.len() - start);
                let outcome = if count > 1 {
                    try_filter(&filter, &rows.slice(start..start + count), PIECE_BYTES)
                } else {
                    // The row is built afresh, since the meter would count any memory that it shares with others.
                    let values = Vec::from_iter(rows.row(start).map(ValueRef::to_value));
                    let row = Chunk::from_rows(&rows.layouts(), [(values, 1)]);
                    let outcome = try_filter(&filter, &row, ROW_BYTES + ROW_COPIES * row.value_bytes());
                    Some(outcome.or(if_too_costly.map(|verdict| vec![verdict]))?)
                };
                match outcome {
                    Some(outcome) => {
                        matches.extend(outcome);
                        start += count;
                        piece_rows = piece_rows.max(count + count.div_ceil(8));
                    }
                    None => piece_rows = count.div_ceil(4),
                }
            }
        }
        Some(matches)
    }

    /// Rewrites `batches`, which came before these `purges`, to leave out the rows that those remove. If a purge
    /// [needs its turn](Self::needs_its_turn), that is right only for stored rows, or if it removes the lowest versions.
    pub fn leave_out<'a>(
        purges: impl IntoIterator<Item = &'a Arc<Self>>,
        mut batches: Vec<(TableId, Op, Chunk)>,
    ) -> Vec<(TableId, Op, Chunk)> {
        for purge in purges {
            for (table, op, rows) in std::mem::take(&mut batches) {
                let rewritten = if table == purge.table.id { purge.rewrite(op, rows) } else { vec![(op, rows)] };
                let nonempty = rewritten.into_iter().filter(|(_, rows)| !rows.is_empty());
                batches.extend(nonempty.map(|(op, rows)| (table, op, rows)));
            }
        }
        batches
    }

    /// The batches to apply in place of one that came before the purge, so that the table never holds a purged row.
    ///
    /// In a table with a key, a purged row has still replaced its predecessor, so it becomes a delete. If the rows `(1, 'ok')`
    /// and then `(1, 'bad')` were written, and `'bad'` is purged, no row must be left with the key 1.
    pub(crate) fn rewrite(&self, op: Op, rows: Chunk) -> Vec<(Op, Chunk)> {
        let key = &self.table.key;

        if self.needs_its_turn() || self.judges_all_forms_alike() {
            return vec![(op, self.remove_from(&rows))];
        }
        if op == Op::Delete {
            return vec![(op, rows)];
        }

        // Keep only the last write for each key. After that, the order of the rows no longer matters.
        let (mut last_rows, groups) = rows.group(key.iter().copied());
        for (row, group) in rows.positions().zip(groups) {
            last_rows[group as usize] = row;
        }
        let rows = rows.gather(&last_rows);
        let is_purged = self.matches(&rows);

        // Turn the purged rows into deletes. Those have nulls outside the key, so the harmful values go no further.
        let purged = rows.filter(|row| is_purged[row]);
        let key_or_nulls = |(at, layout)| match key.contains(&at) {
            true => purged.column(at).clone(),
            false => Column::repeat(layout, ValueRef::Null, purged.len()),
        };
        let deletes = purged.with_columns(purged.layouts().into_iter().enumerate().map(key_or_nulls).collect());
        vec![(Op::Delete, deletes), (Op::Upsert, rows.filter(|row| !is_purged[row]))]
    }
}

/// For each of the `rows`, whether it passes the `filter`. Returns `None` if that takes too much work, or values of more
/// than `room_bytes`.
fn try_filter(filter: &PreparedMap, rows: &Chunk, room_bytes: usize) -> Option<Vec<bool>> {
    // Each row carries its position through the filter as its diff.
    let numbered = rows.with_diffs(rows.positions().map(i64::from).collect());
    let apply = || meter::within(room_bytes, || filter.apply(&numbered).rows);
    let passed = with_fresh_patterns(|| work::of_functions_within(WORK_UNITS, apply))??;
    let mut matches = vec![false; rows.len()];
    for &position in passed.diffs() {
        matches[position as usize] = true;
    }
    Some(matches)
}
