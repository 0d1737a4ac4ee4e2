//! Reduces chunks before they are routed, but only for as long as that makes them smaller.

use std::cell::Cell;

use deltaflow_model::Chunk;

use super::Preparation;

/// After a chunk that was hardly reduced, this many times its rows pass as they are. Trying then wastes a sixteenth of
/// what it would, and a key that has become hot is noticed within a second.
const REST_FACTOR: usize = 15;

/// Prepares chunks by `reduce` while that removes an eighth of their rows, and otherwise by `pass`, which is cheaper.
pub(super) fn while_it_pays(
    reduce: impl Fn(&Chunk) -> Chunk + 'static,
    pass: impl Fn(Chunk) -> Chunk + 'static,
) -> Preparation {
    let rows_to_pass = Cell::new(0_usize);
    Box::new(move |rows| {
        if let Some(left) = rows_to_pass.get().checked_sub(rows.len()) {
            rows_to_pass.set(left);
            return pass(rows);
        }
        let reduced = reduce(&rows);
        rows_to_pass.set(if 8 * reduced.len() > 7 * rows.len() { REST_FACTOR * rows.len() } else { 0 });
        reduced
    })
}
