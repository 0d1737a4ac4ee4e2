//! Revises the keys that have few rows, a batch at a time, and finds those that have too many.

use std::rc::Rc;
use std::sync::Arc;

use deltaflow_ir::{Derivation, Expiry, KeyFunction};
use deltaflow_model::{Chunk, Column, Diff, Type};
use deltaflow_scalar::{Expr, Map, PreparedMap};
use deltaflow_state::{Found, Groups, MemoryBudget, Snapshot, StateFormat};
use itertools::Itertools;

use super::buckets::{TimeBuckets, grain_micros};
use super::function::NumberedFunction;
use super::tally::{GroupTally, HashedRows, SharedTally};
use crate::operators::sort_buffer::SortBuffer;
use crate::operators::workspace::halves;
use crate::operators::{Pieces, Workspace};

/// The most rows of a light key. Looking up as many costs about three times as much as storing a change would.
const MAX_LIGHT_ROWS: usize = 32;

/// What is needed to compute a derived node's output from the rows of its source.
pub(super) struct LightKeys {
    /// The columns of the source that are read, in ascending order. Rows with just these are *narrow*.
    read: Rc<[usize]>,
    /// The format of narrow rows.
    format: Arc<StateFormat>,
    /// Makes the function's input from narrow rows.
    map: PreparedMap,
    /// Makes [numbered](NumberedFunction) rows from narrow rows that are followed by their key's number.
    numbering_map: PreparedMap,
    function: NumberedFunction,
    /// The columns of the function's groups, if a key may have several groups.
    group_within_key: Option<Vec<usize>>,
    /// The positions of the key's columns in the output.
    output_key: Vec<usize>,
    /// Whether the function is a `DISTINCT` that can be [counted by id](super::counted).
    pub(super) is_countable: bool,
    buckets: Option<TimeBuckets>,
    /// The function's input is the same for all the source's times that have one quotient by this.
    grain_micros: i64,
    max_rows: Diff,
    /// The most that the rows of a batch may weigh.
    max_weight: usize,
    workspace: Workspace,
}

/// The outcome for one batch of keys.
pub(super) struct BatchOutcome {
    /// The changes to the output of the keys that stay light.
    pub(super) output: Chunk,
    /// The other keys, if there are any.
    pub(super) promoted: Option<Rc<Groups>>,
}

impl LightKeys {
    pub(super) fn new(derivation: &Derivation, source: &StateFormat, workspace: &Workspace) -> Self {
        let Map { filter, project } = &derivation.map;
        let read: Rc<[usize]> = filter.iter().chain(project).flat_map(Expr::columns).sorted().dedup().collect();
        let narrow = |column: usize| read.binary_search(&column).expect("the column is read");
        let layouts = Vec::from_iter(read.iter().map(|&column| source.layouts[column]));
        let format = StateFormat::multiset(&layouts, &Vec::from_iter(source.key.iter().copied().map(narrow)));

        let [filter, project] =
            [filter, project].map(|exprs| exprs.iter().map(|it| it.clone().remap(narrow)).collect());
        let map = Map { filter, project };
        let output_key = derivation.key_columns(&source.key);
        let mut numbering_map = map.clone();
        output_key.iter().for_each(|&at| numbering_map.project[at] = Expr::Column(read.len(), Type::Int8));
        let numbered = Vec::from_iter(numbering_map.project.iter().map(|expr| expr.ty().layout()));
        let function = NumberedFunction::new(&derivation.function, &numbered, &output_key);
        let reads_key = |expr: &Expr| expr.columns().iter().any(|column| format.key.contains(column));
        let only_copies_key = !numbering_map.filter.iter().chain(&numbering_map.project).any(reads_key);
        Self {
            is_countable: derivation.function == KeyFunction::Distinct && source.may_be_numbered() && only_copies_key,
            format: Arc::new(format),
            map: map.prepare(),
            numbering_map: numbering_map.prepare(),
            group_within_key: Some(derivation.function.group(numbered.len())).filter(|it| it.len() > output_key.len()),
            output_key,
            buckets: source
                .expiry
                .zip(derivation.time_bucket)
                .map(|(expiry, length)| TimeBuckets::new(Expiry { column: narrow(expiry.column), ..expiry }, length)),
            grain_micros: grain_micros(derivation, source),
            max_rows: MAX_LIGHT_ROWS.min(workspace.piece_weight()) as Diff,
            max_weight: 4 * workspace.piece_weight() / function.widening(),
            function,
            read,
            workspace: workspace.clone(),
        }
    }

    /// The columns that are read of some `rows` of the source.
    pub(super) fn narrowed(&self, rows: &Chunk) -> Chunk {
        rows.project(self.read.iter().copied())
    }

    pub(super) fn no_rows(&self) -> Chunk {
        Chunk::empty(&self.format.layouts)
    }

    pub(super) fn read(&self) -> &[usize] {
        &self.read
    }

    /// The positions of the key's columns in a narrow row.
    pub(super) fn key(&self) -> &[usize] {
        &self.format.key
    }

    pub(super) fn max_weight(&self) -> usize {
        self.max_weight
    }

    pub(super) fn memory(&self) -> &Arc<MemoryBudget> {
        self.workspace.budget()
    }

    pub(super) fn keys_of(&self, narrow: &Chunk) -> Chunk {
        narrow.project(self.format.key.iter().copied())
    }

    /// The function's input for some `narrow` rows.
    pub(super) fn mapped(&self, narrow: &Chunk) -> Chunk {
        self.map.apply(narrow).rows
    }

    /// The function's input for some `narrow` rows, with each row's position in place of its key.
    pub(super) fn by_position(&self, narrow: &Chunk) -> Chunk {
        self.numbered(&Found { rows: narrow.clone(), groups: narrow.positions().collect() })
    }

    /// The numbers that stand for the keys of some `numbered` rows.
    pub(super) fn numbers_in<'a>(&self, numbered: &'a Chunk) -> &'a [i64] {
        numbered.column(self.output_key[0]).words()
    }

    /// The columns of some `numbered` rows that are not of the key.
    pub(super) fn other_columns(&self, numbered: &Chunk) -> Chunk {
        numbered.project((0..numbered.width()).filter(|column| !self.output_key.contains(column)))
    }

    /// Puts the keys of some `narrow` rows back in place of their [positions](Self::by_position).
    pub(super) fn with_keys_of(&self, numbered: &Chunk, narrow: &Chunk) -> Chunk {
        self.with_keys(numbered, narrow, |row| row)
    }

    /// Begins a tally of the groups in `source`, unless each key is one group, and so seldom without rows.
    pub(super) fn tally(self: &Rc<Self>, source: &Snapshot) -> Option<SharedTally> {
        self.group_within_key.as_ref()?;
        let light = Rc::clone(self);
        let rows = source.scan().map(move |rows| light.hashed(&light.narrowed(&rows)));
        Some(Rc::new(GroupTally::new(rows, source.stored_updates(), self.workspace.budget()).into()))
    }

    /// The hash of the group of each of the `narrow` rows that passes the filter.
    pub(super) fn hashed(&self, narrow: &Chunk) -> HashedRows {
        let rows = self.mapped(narrow);
        let hashes = rows.seeded_hashes(self.group_within_key.iter().flatten().copied());
        hashes.into_iter().zip(rows.diffs().iter().copied()).collect()
    }

    /// An empty buffer for narrow rows.
    pub(super) fn buffer(&self) -> SortBuffer {
        SortBuffer::new(&self.format, &self.workspace)
    }

    /// The narrow rows that `source` has under these `keys`.
    pub(super) fn rows_of(self: &Rc<Self>, source: Snapshot, keys: Rc<Groups>) -> Pieces {
        let light = Rc::clone(self);
        Box::new(source.lookup_in_pieces(keys, Rc::clone(&self.read)).map(move |found| light.narrowed(&found.rows)))
    }

    /// Empties the buffer of `changes`, and lazily revises their keys, which had the rows in `before` or else none. A
    /// `tally` must have counted the changes.
    pub(super) fn revise(
        self: Rc<Self>,
        changes: &mut SortBuffer,
        before: Option<Snapshot>,
        tally: Option<SharedTally>,
    ) -> impl Iterator<Item = BatchOutcome> + use<> {
        let mut unread = self.whole_keys(changes);
        let mut waiting = Vec::new();
        std::iter::from_fn(move || {
            let batch = Rc::new(waiting.pop().or_else(|| unread.next())?);
            let nothing = BatchOutcome { output: Chunk::empty(&[]), promoted: None };
            if batch.is_empty() {
                return Some(nothing);
            }
            Some(match self.revise_batch(&batch, before.as_ref(), tally.as_ref()) {
                Some(revision) => revision,
                None if batch.len() == 1 => BatchOutcome { promoted: Some(batch), ..nothing },
                None => {
                    waiting.extend(halves(&self.format, &batch));
                    nothing
                }
            })
        })
    }

    /// Empties the buffer of `changes` into batches of which no two share a key. A key with more changes than a light
    /// one may have rows is sure to be promoted, and so may lack the rest.
    fn whole_keys(&self, changes: &mut SortBuffer) -> impl Iterator<Item = Groups> + use<> {
        let format = Arc::clone(&self.format);
        let max_rows = self.max_rows as usize;
        let has_several_pieces = changes.has_spilled();
        let mut pieces = changes.drain().fuse();
        let mut held_back = None;
        std::iter::from_fn(move || {
            let piece = pieces.next();
            let may_go_on = has_several_pieces && piece.is_some();
            let parts = Vec::from_iter(held_back.take().into_iter().chain(piece));
            let batch = format.groups(format.sort(&(!parts.is_empty()).then(|| Chunk::concat(&parts))?));
            if !may_go_on || batch.is_empty() {
                return Some(batch);
            }
            let last = batch.rows_of(batch.len() - 1);
            held_back = Some(batch.rows.slice(last.start..last.end.min(last.start + max_rows + 1)));
            Some(format.groups(format.as_sorted(batch.rows.slice(0..last.start))))
        })
    }

    /// Revises the keys of some `changes`, unless their rows weigh too much.
    fn revise_batch(
        &self,
        changes: &Rc<Groups>,
        before: Option<&Snapshot>,
        tally: Option<&SharedTally>,
    ) -> Option<BatchOutcome> {
        if changes.len() > 1 && changes.len() * self.max_rows as usize > self.max_weight {
            return None;
        }
        let room = self.max_weight.checked_sub(changes.rows.weight())?;
        let owners = (0..changes.len()).flat_map(|key| changes.rows_of(key).map(move |_| key as u32));
        let mut changed = Found { rows: changes.rows.clone(), groups: owners.collect() };

        // Where a key is not in doubt, the groups that change had no rows but those that are now retracted.
        let is_in_doubt = tally.and_then(|tally| self.keys_in_doubt(tally, &changed, changes.len()));
        let is_in_doubt = is_in_doubt.unwrap_or_else(|| vec![true; changes.len()]);
        let known = changed.filter(|row| !is_in_doubt[changed.groups[row] as usize] && changed.rows.diffs()[row] < 0);
        let mut old = Found { rows: known.rows.negate(), ..known };
        if let Some(source) = before {
            let wanted = Vec::from_iter(is_in_doubt.iter().positions(|&is| is).map(|key| key as u32));
            old = self.look_up(changes, wanted, source, old, room)?;
        }

        // Leave out the keys that have too many rows and changes.
        let mut sizes: Vec<Diff> = vec![0; changes.len()];
        for Found { rows, groups } in [&old, &changed] {
            for (&key, diff) in groups.iter().zip(rows.diffs()) {
                sizes[key as usize] = sizes[key as usize].saturating_add(diff.saturating_abs());
            }
        }
        let promoted = Vec::from_iter(sizes.iter().positions(|&rows| rows > self.max_rows).map(|key| key as u32));
        if !promoted.is_empty() {
            [old, changed] = [old, changed].map(|it| it.filter(|row| sizes[it.groups[row] as usize] <= self.max_rows));
        }

        let output = self.function.difference(&self.numbered(&old), &self.numbered(&changed));
        Some(BatchOutcome {
            output: self.with_keys(&output, &changes.rows, |key| changes.rows_of(key).start),
            promoted: (!promoted.is_empty()).then(|| Rc::new(changes.select(&promoted))),
        })
    }

    /// For each of so many `keys`, whether a group that has `changed` may have other rows, if the `tally` can tell.
    fn keys_in_doubt(&self, tally: &SharedTally, changed: &Found, keys: usize) -> Option<Vec<bool>> {
        let are_alone = tally.borrow_mut().are_alone(&self.hashed(&changed.rows))?;
        let mut is_in_doubt = vec![false; keys];
        for (&key, is_alone) in self.numbered(changed).column(self.output_key[0]).words().iter().zip_eq(are_alone) {
            is_in_doubt[key as usize] |= !is_alone;
        }
        Some(is_in_doubt)
    }

    /// Adds to the `known` rows those that `source` has under the `wanted` keys of some `changes`, unless they weigh more
    /// than there is `room` for. Groups that do not change may be left out.
    fn look_up(
        &self,
        changes: &Groups,
        wanted: Vec<u32>,
        source: &Snapshot,
        known: Found,
        mut room: usize,
    ) -> Option<Found> {
        let lookups = match &self.buckets {
            Some(buckets) => buckets.divide(changes, wanted, source),
            None => vec![(wanted, source.clone())],
        };
        let mut pieces = vec![known.rows];
        let mut groups = known.groups;
        for (wanted, source) in lookups.into_iter().filter(|(wanted, _)| !wanted.is_empty()) {
            let source = source.read_often(self.grain_micros);
            for found in source.lookup_in_pieces(Rc::new(changes.select(&wanted)), Rc::clone(&self.read)) {
                let rows = self.narrowed(&found.rows);
                room = room.checked_sub(rows.weight())?;
                pieces.push(rows);
                groups.extend(found.groups.iter().map(|&at| wanted[at as usize]));
            }
        }
        Some(Found { rows: Chunk::concat(&pieces), groups })
    }

    fn numbered(&self, Found { rows, groups }: &Found) -> Chunk {
        let numbers = Column::from(Vec::from_iter(groups.iter().map(|&key| i64::from(key))));
        self.numbering_map.apply(&rows.with_columns([rows.columns(), &[numbers]].concat())).rows
    }

    /// Puts keys back in place of their numbers, given the one of some `narrow` rows that has each.
    fn with_keys(&self, numbered: &Chunk, narrow: &Chunk, row_of: impl Fn(usize) -> usize) -> Chunk {
        let rows = Vec::from_iter(self.numbers_in(numbered).iter().map(|&key| row_of(key as usize) as u32));
        let mut columns = numbered.columns().to_vec();
        for (&to, &from) in self.output_key.iter().zip(&self.format.key) {
            columns[to] = narrow.column(from).gather(&rows);
        }
        numbered.with_columns(columns)
    }
}
