//! Computes a derived node's function from all the rows of some keys, with no state.

use deltaflow_ir::{KeyFunction, Ranking, Top};
use deltaflow_model::{Chunk, Diff, Layout, RowOrder, SortKey};
use deltaflow_state::{Groups, Picks, StateFormat};

use crate::operators::ranking::PlaceCounter;
use crate::operators::window;

/// A function of *numbered* rows. Each column of the key then holds the key's number in its batch, which is cheaper to
/// copy, hash and sort than text.
pub(super) struct NumberedFunction {
    function: KeyFunction,
    /// The groups of the function, and the order within each.
    format: StateFormat,
}

impl NumberedFunction {
    /// Prepares `function` for rows of these `layouts`, whose `key` columns all hold the same number.
    pub(super) fn new(function: &KeyFunction, layouts: &[Layout], key: &[usize]) -> Self {
        let (group, order): (&[usize], &[SortKey]) = match function {
            KeyFunction::Distinct => (&[], &[]),
            KeyFunction::Top(top) => (&top.group, &top.order),
            KeyFunction::Window(framing) => (&framing.group, &framing.order),
        };
        let others = group.iter().copied().filter(|column| !key.contains(column));
        let group = Vec::from_iter([key[0]].into_iter().chain(others));
        Self { function: function.clone(), format: StateFormat::ordered(layouts, &group, order) }
    }

    /// About how many times as large as its input the output may be.
    pub(super) fn widening(&self) -> usize {
        if let KeyFunction::Window(framing) = &self.function { 1 + framing.calls.len() / 8 } else { 1 }
    }

    /// The changes to the output that `changes` to the `old` rows cause. Only the old rows' groups need be whole.
    pub(super) fn difference(&self, old: &Chunk, changes: &Chunk) -> Chunk {
        match &self.function {
            KeyFunction::Distinct => distinct_changes(old, changes),
            KeyFunction::Top(top) => self.in_order(old, changes, |groups| first_rows(top, groups)),
            KeyFunction::Window(framing) => {
                self.in_order(old, changes, |groups| window::evaluate(framing, &self.format, groups))
            }
        }
    }

    /// The difference that `changes` make to a `function` of sorted groups.
    fn in_order(&self, old: &Chunk, changes: &Chunk, function: impl Fn(&Groups) -> Chunk) -> Chunk {
        let old = self.format.sort(old);
        let new = self.format.sort(&Chunk::concat(&[old.rows.clone(), self.format.sort(changes).rows]));
        let [old, new] = [old, new].map(|rows| function(&self.format.groups(rows)));
        if old.is_empty() { new } else { Chunk::concat(&[old.negate(), new]).consolidate() }
    }
}

/// The rows whose first copy arrives with the `changes`, and the retractions of those whose last copy leaves.
fn distinct_changes(old: &Chunk, changes: &Chunk) -> Chunk {
    // The changes come first, so the distinct rows among them have the lowest numbers.
    let (firsts, numbers) = Chunk::concat(&[changes.clone(), old.clone()]).group(0..changes.width());
    let mut copies = [vec![0; firsts.len()], vec![0; firsts.len()]];
    let (of_changes, of_old) = numbers.split_at(changes.len());
    for (copies, (numbers, rows)) in copies.iter_mut().zip([(of_old, old), (of_changes, changes)]) {
        numbers.iter().zip(rows.diffs()).for_each(|(&number, diff)| copies[number as usize] += diff);
    }
    let [held, added] = copies;
    let mut output = Picks::with_capacity(changes.len());
    for (number, &row) in firsts.iter().enumerate().take_while(|&(_, &row)| (row as usize) < changes.len()) {
        output.push(row as usize, Diff::from(held[number] + added[number] > 0) - Diff::from(held[number] > 0));
    }
    output.gather(changes)
}

/// The rows of each of the `groups` that rank within the limit.
fn first_rows(top: &Top, groups: &Groups) -> Chunk {
    let limit = top.limit.min(Diff::MAX as u64 - 1) as Diff;
    let order = RowOrder::new(&groups.rows, &groups.rows, &top.order);
    let mut winners = Picks::with_capacity(groups.len());
    for group in 0..groups.len() {
        let mut places = PlaceCounter::new(top.ranking);
        for row in groups.rows_of(group) {
            let copies = groups.rows.diffs()[row];
            let place = places.next(copies, || order.equal(row - 1, row));
            if place > limit {
                break;
            }
            winners.push(row, if top.ranking == Ranking::RowNumber { copies.min(limit + 1 - place) } else { copies });
        }
    }
    winners.gather(&groups.rows)
}
