//! Sorted rows with their window frames: any number of whole groups, and of parts of groups that are truncated at either
//! end.

use std::cmp::Ordering;
use std::ops::Range;

use deltaflow_ir::{Edge, Framed, Framing};
use deltaflow_model::{Chunk, Column, RowOrder, SortKey, ValueRef};
use deltaflow_state::{Groups, StateFormat};

use super::{BOOKKEEPING, IS_END, folds};
use crate::operators::workspace::{BatchTooLarge, PieceAllowance};

pub(super) struct Stretch<'a> {
    framing: &'a Framing,
    format: &'a StateFormat,
    /// The rows, with each copy of a row listed separately.
    rows: Chunk,
    bookkeeping: [Vec<i64>; 2],
    /// For each row, the number of its peer group: the set of rows that tie with it.
    ties: Vec<usize>,
    /// For each function call, each row's frame. A frame is clipped where the stretch is truncated.
    frames: Vec<Vec<Range<usize>>>,
    parts: Vec<StretchPart>,
}

/// Some adjacent rows of one group.
pub(super) struct StretchPart {
    pub(super) rows: Range<usize>,
    /// Whether the group has more rows before these, and after them.
    pub(super) is_truncated: [bool; 2],
}

/// Some rows of a stretch that are to be computed, and the position of their anchor in the old state, if they have one.
pub(super) type AnchoredRows = (Range<usize>, Option<usize>);

impl<'a> Stretch<'a> {
    pub(super) fn new(framing: &'a Framing, format: &'a StateFormat, sorted: &Groups, is_truncated: [bool; 2]) -> Self {
        let groups = (0..sorted.len()).map(|group| sorted.rows_of(group)).chain(sorted.is_empty().then_some(0..0));
        let parts = groups.map(|rows| StretchPart { rows, is_truncated });
        Self::of_parts(framing, format, &sorted.rows, parts.collect())
    }

    /// Makes a stretch of some `parts` of the `distinct` rows.
    pub(super) fn of_parts(
        framing: &'a Framing,
        format: &'a StateFormat,
        distinct: &Chunk,
        mut parts: Vec<StretchPart>,
    ) -> Self {
        // Expand the copies of each row.
        let mut picks = Vec::new();
        let mut copies = Vec::new();
        for part in &mut parts {
            let start = picks.len();
            for row in part.rows.clone() {
                copies.extend(0..distinct.diffs()[row]);
                picks.resize(copies.len(), row as u32);
            }
            part.rows = start..picks.len();
        }
        let rows = Chunk::new(distinct.gather_columns(&picks), vec![1; picks.len()]);

        // Mark the ends of each group, and number the peer groups.
        let mut ends = vec![0; rows.len()];
        let mut ties = Vec::new();
        let mut tie_starts = Vec::new();
        let order = RowOrder::new(&rows, &rows, &framing.order);
        for StretchPart { rows: group, is_truncated } in parts.iter().filter(|part| !part.rows.is_empty()) {
            for (side, row) in
                [group.start, group.end - 1].into_iter().enumerate().filter(|&(side, _)| !is_truncated[side])
            {
                ends[row] |= IS_END[side];
            }
            for row in group.clone() {
                tie_starts.extend((row == group.start || !order.equal(row - 1, row)).then_some(row));
                ties.push(tie_starts.len() - 1);
            }
        }
        tie_starts.push(rows.len());

        let mut stretch = Self { framing, format, rows, bookkeeping: [copies, ends], ties, frames: Vec::new(), parts };
        let frames = |call: &Framed| {
            let [starts, ends] =
                [(call.start, 0), (call.end, 1)].map(|(edge, side)| stretch.positions(edge, side, &tie_starts));
            starts.into_iter().zip(ends).map(|(start, end)| start..end).collect()
        };
        stretch.frames = framing.calls.iter().map(frames).collect();
        stretch
    }

    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    /// Raises the `allowance` to the size of the strings that the calls pick, of which each call has its own copy.
    ///
    /// What was taken for the rows covers a few calls. If there are more, their values are measured one call at a time.
    pub(super) fn take_picked_strings(&self, allowance: &mut PieceAllowance<'_>) -> Result<(), BatchTooLarge> {
        let picking = self.framing.calls.iter().zip(&self.frames).filter_map(|(call, frames)| {
            let max_bytes = self.rows.project([folds::picked_column(call.fold)?]).long_string_bytes();
            (max_bytes > 0).then_some((call, frames, max_bytes))
        });
        if picking.clone().map(|(.., max_bytes)| max_bytes).sum::<usize>() <= allowance.taken_bytes {
            return Ok(());
        }
        let mut picked_bytes = 0;
        for (call, frames, _) in picking {
            let frames = frames.iter().map(|frame| (frame.start..frame.end.max(frame.start), None));
            picked_bytes += folds::fold(call.fold, &self.rows, &self.ties, frames).heap_bytes();
            allowance.take(picked_bytes.saturating_sub(allowance.taken_bytes))?;
        }
        Ok(())
    }

    /// Computes the state for some `rows`. If the stretch is truncated before them, `anchor` is the state of the
    /// preceding row.
    pub(super) fn state(&self, rows: Range<usize>, anchor: Option<&Chunk>) -> Chunk {
        self.state_of(&[(rows, anchor.map(|_| 0))], anchor.unwrap_or(&self.rows))
    }

    /// Computes the state for each of some ascending `spans`, whose anchors are in the `old` state.
    pub(super) fn state_of(&self, spans: &[AnchoredRows], old: &Chunk) -> Chunk {
        let values = self.framing.calls.iter().zip(&self.frames).enumerate().map(|(index, (call, frames))| {
            let frames = spans.iter().flat_map(|(rows, anchor)| {
                let so_far = anchor.filter(|_| call.start == Edge::Unbounded).map(|row| self.value(old, row, index));
                let floor = if so_far.is_some() { frames[rows.start - 1].end } else { 0 };
                let remaining =
                    move |frame: &Range<usize>| frame.start.max(floor)..frame.end.max(frame.start).max(floor);
                frames[rows.clone()].iter().map(move |frame| (remaining(frame), so_far))
            });
            folds::fold(call.fold, &self.rows, &self.ties, frames)
        });
        let picks = Vec::from_iter(spans.iter().flat_map(|(rows, _)| rows.start as u32..rows.end as u32));
        let picked = |column: &Vec<i64>| Column::from(Vec::from_iter(picks.iter().map(|&row| column[row as usize])));
        let own = if picks.len() == self.len() { self.rows.clone() } else { self.rows.gather(&picks) };
        own.with_columns(
            own.columns().iter().cloned().chain(self.bookkeeping.iter().map(picked)).chain(values).collect(),
        )
    }

    /// The rows of a `part` to compute again, given those that span its `changed` ones and where the part was in the `old`
    /// state. Also returns the old rows that they replace. The error is the side on which the part is too short.
    pub(super) fn affected(
        &self,
        part: usize,
        changed: Range<usize>,
        old: Range<usize>,
    ) -> Result<(AnchoredRows, Range<usize>), usize> {
        let StretchPart { rows, is_truncated } = &self.parts[part];
        let start = if is_truncated[0] { self.anchor(rows, changed.start).ok_or(0_usize)? + 1 } else { rows.start };
        let end = if is_truncated[1] { self.last(rows, changed.end).ok_or(1_usize)? + 1 } else { rows.end };
        let replaced = old.start + (start - rows.start)..old.end - (rows.end - end);
        Ok(((start..end, is_truncated[0].then(|| replaced.start - 1)), replaced))
    }

    /// Whether the rows beyond a `part` are affected too, given where the rows that were computed for it end in the old and
    /// in the new state. That is so if a running value still differs there.
    pub(super) fn affects_more(&self, part: usize, ends: [(&Chunk, usize); 2]) -> bool {
        let differs = |(index, call): (usize, &Framed)| {
            let [old, new] = ends.map(|(state, end)| self.value(state, end - 1, index));
            call.start == Edge::Unbounded && old != new
        };
        self.parts[part].is_truncated[1] && self.framing.calls.iter().enumerate().any(differs)
    }

    /// Returns the changes to the state, given the `old` state of this stretch and the `changes` that were applied to
    /// it. The error is the side on which the stretch is too short to tell: 0 for before, and 1 for after.
    pub(super) fn revision(&self, old: &Chunk, changes: &Chunk) -> Result<Chunk, usize> {
        let before = |change, passes| self.count_before(&self.rows, changes, change, passes);
        let changed = before(0, Ordering::is_lt)..before(changes.len() - 1, Ordering::is_le);
        let (span, replaced) = self.affected(0, changed, 0..old.len())?;
        let new = self.state_of(&[span], old);
        if self.affects_more(0, [(old, replaced.end), (&new, new.len())]) {
            return Err(1);
        }
        Ok(Chunk::concat(&[old.slice(replaced).negate(), new]))
    }

    /// Returns the changes to the state up to and including the one row of `cut`, which must come before the last of the
    /// `old` rows. The error is the side on which the stretch is too short.
    ///
    /// The rows after the cut keep their old values, and frames that reach beyond the stretch are clipped, so both may
    /// be wrong. The caller must go on as if there were a change at the cut, which revises exactly those rows.
    pub(super) fn revision_through(&self, old: &Chunk, changes: &Chunk, cut: &Chunk) -> Result<Chunk, usize> {
        let first_change = self.count_before(&self.rows, changes, 0, Ordering::is_lt);
        let StretchPart { rows, is_truncated } = &self.parts[0];
        let anchor = if is_truncated[0] { Some(self.anchor(rows, first_change).ok_or(0_usize)?) } else { None };
        let start = anchor.map_or(0, |anchor| anchor + 1);
        let end = self.count_before(&self.rows, cut, 0, Ordering::is_le);
        let new = self.state(start..end, anchor.map(|anchor| old.slice(anchor..start)).as_ref());

        // The row after the cut is the first of the group exactly if no row is left before it.
        let old_end = self.count_before(old, cut, 0, Ordering::is_le);
        let successor = old.slice(old_end..old_end + 1);
        let mut columns = successor.columns().to_vec();
        columns[self.rows.width() + 1] = vec![if end == 0 { IS_END[0] } else { 0 }].into();
        Ok(Chunk::concat(&[old.slice(start..old_end + 1).negate(), new, successor.with_columns(columns)]))
    }

    /// How many of the sorted `rows` compare with one row of `others` in a way that `passes`.
    pub(super) fn count_before(
        &self,
        rows: &Chunk,
        others: &Chunk,
        other: usize,
        passes: fn(Ordering) -> bool,
    ) -> usize {
        let order = RowOrder::new(rows, others, &self.format.order);
        (0..rows.len()).take_while(|&row| passes(order.compare(row, other))).count()
    }

    /// The last row whose frames end before the first change, provided that none of them is clipped. The row after it
    /// is unchanged too, so it cannot have become the group's last row.
    fn anchor(&self, part: &Range<usize>, first_change: usize) -> Option<usize> {
        let is_before = |&row: &usize| self.frames_of(row).all(|(_, frame)| frame.end < first_change);
        let is_clear = |&row: &usize| {
            self.frames_of(row)
                .all(|(is_running, frame)| frame.end > part.start && (is_running || frame.start > part.start))
        };
        (part.start..first_change.saturating_sub(1)).rfind(is_before).filter(is_clear)
    }

    /// The last row whose frames are not clipped, provided that each of them is past the changes or includes them all.
    fn last(&self, part: &Range<usize>, after_changes: usize) -> Option<usize> {
        let is_clear = |&row: &usize| self.frames_of(row).all(|(_, frame)| frame.start.max(frame.end) < part.end);
        let is_past = |&row: &usize| {
            self.frames_of(row)
                .all(|(is_running, frame)| (if is_running { frame.end } else { frame.start }) > after_changes)
        };
        (after_changes..part.end).rfind(is_clear).filter(is_past)
    }

    /// The frames of `row`, each with whether it starts at the start of the group.
    fn frames_of(&self, row: usize) -> impl Iterator<Item = (bool, &Range<usize>)> {
        self.framing
            .calls
            .iter()
            .zip(&self.frames)
            .map(move |(call, frames)| (call.start == Edge::Unbounded, &frames[row]))
    }

    /// The value of one function `call` in a row of the state.
    fn value<'s>(&self, state: &'s Chunk, row: usize, call: usize) -> ValueRef<'s> {
        state.column(self.rows.width() + BOOKKEEPING.len() + call).get(row)
    }

    /// Where `edge` falls for each row: at the frame's first row for `side` 0, and after its last for 1.
    fn positions(&self, edge: Edge, side: usize, tie_starts: &[usize]) -> Vec<usize> {
        let rows = self.parts.iter().flat_map(|part| part.rows.clone().map(|row| (row, &part.rows)));
        let moved = |from: usize, by: i64| (from + side).saturating_add_signed(by as isize);
        let within = |group: &Range<usize>, position: usize| position.clamp(group.start, group.end);
        match edge {
            Edge::Unbounded => rows.map(|(_, group)| [group.start, group.end][side]).collect(),
            Edge::Rows(by) => rows.map(|(row, group)| within(group, moved(row, by))).collect(),
            Edge::Ties(by) => {
                let start = |row: usize| tie_starts[moved(self.ties[row], by).min(tie_starts.len() - 1)];
                rows.map(|(row, group)| within(group, start(row))).collect()
            }
            Edge::Value { of, bound } => {
                let [values, bounds] = [of, bound].map(|column| self.rows.project([column]));
                let order = RowOrder::new(&values, &bounds, &[SortKey { column: 0, ..self.framing.order[0] }]);
                let mut position = 0;
                let passes = [Ordering::is_lt, Ordering::is_le][side];
                let advance = |(row, group): (usize, &Range<usize>)| {
                    position = position.max(group.start);
                    position += (position..group.end).take_while(|&other| passes(order.compare(other, row))).count();
                    position
                };
                rows.map(advance).collect()
            }
        }
    }
}
