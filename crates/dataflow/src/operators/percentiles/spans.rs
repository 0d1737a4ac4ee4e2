//! Keeps the values around each percentile of a busy group unpacked, so that most changes search no run.
//!
//! Invariant: a span lists every value that its group has from the span's first to its last, with its number of copies. It
//! may also list values that have none.

use std::ops::Range;

use deltaflow_model::{Chunk, Diff, Value, ValueRef, diffs};
use deltaflow_state::{Memo, RowWalk, WalkDirection};

/// How many values are read ahead of a percentile, in the way that it was moving. That costs about as much as the search
/// for it did. A quarter as many are read behind it.
pub(super) const VALUES_AHEAD: usize = 32;
/// A span that has grown to this many values is dropped, since each insertion moves half of them.
const MAX_VALUES: usize = 4 * VALUES_AHEAD;

/// For each percentile of a group of words, some ascending values with their numbers of copies.
#[derive(Default)]
pub(super) struct ValueSpans(Vec<Vec<(i64, Diff)>>);

impl ValueSpans {
    /// Applies some `rows` of the `changes`, which are sorted by their last column.
    pub(super) fn apply(&mut self, changes: &Chunk, rows: Range<usize>) {
        let column = changes.column(changes.width() - 1);
        let rows = rows.start..rows.end - usize::from(column.is_null(rows.end - 1));
        let values = &column.words()[rows.clone()];
        for span in self.0.iter_mut().filter(|span| !span.is_empty()) {
            let start = values.partition_point(|&value| value < span[0].0);
            for (&value, &diff) in values.iter().zip(&changes.diffs()[rows.clone()]).skip(start) {
                if value > span[span.len() - 1].0 {
                    break;
                }
                match span.binary_search_by_key(&value, |&(value, _)| value) {
                    Ok(at) => span[at].1 = diffs::add(span[at].1, diff),
                    Err(at) if span.len() < MAX_VALUES => span.insert(at, (value, diff)),
                    Err(_) => {
                        *span = Vec::new();
                        break;
                    }
                }
            }
        }
    }

    /// The spans that include `value`, each as the values before it and those from it on.
    pub(super) fn around(&self, value: i64) -> impl Iterator<Item = [&[(i64, Diff)]; 2]> {
        let includes =
            move |span: &&Vec<(i64, Diff)>| !span.is_empty() && (span[0].0..=span[span.len() - 1].0).contains(&value);
        self.0.iter().filter(includes).map(move |span| span.split_at(span.partition_point(|it| it.0 < value)).into())
    }

    /// Reads the span of one `percentile`, which has moved in one `direction` to this `value` of the `column`.
    pub(super) fn read(
        &mut self,
        percentile: usize,
        walk: &mut RowWalk<'_>,
        column: usize,
        (value, direction): (i64, WalkDirection),
    ) {
        self.0.resize_with(self.0.len().max(percentile + 1), Vec::new);
        let span = &mut self.0[percentile];
        span.clear();
        walk.seek(1, |_| ValueRef::Word(value));
        for (side, extreme) in [(WalkDirection::Backward, i64::MIN), (WalkDirection::Forward, i64::MAX)] {
            for _ in 0..if side == direction { VALUES_AHEAD } else { VALUES_AHEAD / 4 } {
                let Some((Value::Word(value), copies)) = walk.step(side).map(|row| (row.value(column), row.copies))
                else {
                    // The group has no further value, so the span can reach as far as words do.
                    span.extend(span.last().is_none_or(|last| last.0 != extreme).then_some((extreme, 0)));
                    break;
                };
                span.pop_if(|last| *last == (value, 0));
                span.push((value, copies));
            }
            if side == WalkDirection::Backward {
                span.reverse();
            }
        }
    }
}

impl Memo for ValueSpans {
    fn heap_bytes(&self) -> usize {
        self.0.iter().map(|span| span.capacity() * size_of::<(i64, Diff)>()).sum()
    }
}
