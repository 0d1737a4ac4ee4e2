//! Remembers long stretches of a key's rows that are all dead, so that a walk can jump over them.
//!
//! Before a key's oldest row lie all those that have expired or been deleted and not yet merged away, which may be as many
//! as it has. Each time that the oldest row left, they would be passed again to find that it has no neighbour there.
//!
//! Invariant: no live row lies in a gap, provided that every change to the arrangement is [noted](KnownGaps::note).

use std::cmp::Ordering;
use std::sync::Arc;

use deltaflow_model::{Chunk, Value};

use crate::format::StateFormat;
use crate::key_memo::{KeyMemo, Memo, value_bytes};
use crate::memory::MemoryBudget;
use crate::run::index::{bisect, gallop};
use crate::run::lane::WalkDirection;
use crate::run::mark::{compare, first_difference};

/// A gap is remembered once this many dead rows were passed in it. Passing fewer costs little more than remembering.
pub(super) const MIN_DEAD_ROWS: usize = 16;
/// No more of a row is remembered as the edge of a gap.
const MAX_EDGE_BYTES: usize = 1 << 10;

/// The gaps among the rows of one arrangement.
pub struct KnownGaps(pub(super) KeyMemo<KeyGaps>);

/// For each direction, the last long gap that was met in it.
pub(super) type KeyGaps = [Option<RowGap>; 2];

/// The rows that lie strictly between two edges. An edge has the first few values after the key, or is `None` if the gap
/// goes on to that end of the key's rows.
pub(super) struct RowGap(pub(super) [Option<Vec<Value>>; 2]);

impl KnownGaps {
    /// Begins with nothing known. What is learned is charged to `memory`.
    pub fn new(memory: &Arc<MemoryBudget>) -> Self {
        Self(KeyMemo::new(memory))
    }

    /// Shortens the gaps in which any of the `changes` lie. They are sorted in the `format`.
    pub fn note(&mut self, format: &StateFormat, changes: &Chunk) {
        if self.0.is_empty() {
            return;
        }
        let groups = format.groups(format.as_sorted(changes.clone()));
        let value_in = |row: usize| move |column| changes.column(column).get(row).to_value();
        for group in 0..groups.len() {
            self.0.update(&groups, group, |gaps| {
                for (far_side, gap) in gaps.iter_mut().enumerate() {
                    let Some(gap) = gap else { continue };
                    let rows = groups.rows_of(group);
                    let place = |row| gap.place(format, value_in(row));
                    let furthest = match far_side {
                        0 => gallop(rows.clone(), |row| place(row).is_lt()),
                        _ => bisect(rows.clone(), |row| place(row).is_le()).wrapping_sub(1),
                    };
                    if rows.contains(&furthest) && place(furthest).is_eq() {
                        gap.0[1 - far_side] = Some(edge(format, value_in(furthest)));
                    }
                }
            });
        }
    }
}

impl RowGap {
    /// The gap that was crossed in one `direction`, from a `near` edge to a `far` one.
    pub(super) fn new(direction: WalkDirection, near: Vec<Value>, far: Option<Vec<Value>>) -> Self {
        Self(if direction == WalkDirection::Forward { [Some(near), far] } else { [far, Some(near)] })
    }

    /// Whether a row, whose `value` in each column is given, lies before the gap, in it or after it.
    pub(super) fn place(&self, format: &StateFormat, value: impl Fn(usize) -> Value) -> Ordering {
        let order = |edge: &Vec<Value>| {
            let terms = format.order[format.key_terms().len()..].iter().zip(edge);
            first_difference(terms.map(|(term, edge)| compare(term, value(term.column).as_ref(), edge.as_ref())))
        };
        match &self.0 {
            [Some(first), _] if order(first).is_le() => Ordering::Less,
            [_, Some(last)] if order(last).is_ge() => Ordering::Greater,
            _ => Ordering::Equal,
        }
    }
}

impl Memo for KeyGaps {
    fn heap_bytes(&self) -> usize {
        self.iter().flatten().flat_map(|gap| &gap.0).flatten().flatten().map(value_bytes).sum()
    }
}

/// The edge at a row, whose `value` in each column is given.
pub(super) fn edge(format: &StateFormat, value: impl Fn(usize) -> Value) -> Vec<Value> {
    let terms = &format.order[format.key_terms().len()..];
    let mut edge = Vec::with_capacity(terms.len());
    let mut bytes = 0;
    edge.extend(terms.iter().map(|term| value(term.column)).take_while(|value| {
        bytes += value_bytes(value);
        bytes <= MAX_EDGE_BYTES
    }));
    edge
}
