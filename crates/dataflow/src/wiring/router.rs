//! Sends rows to the workers that they belong on.

use std::rc::Weak;
use std::time::Instant;

use deltaflow_model::Chunk;
use deltaflow_plan::Route;
use timely::container::NoopBuilder;
use timely::dataflow::Stream;
use timely::dataflow::channels::pact::Pipeline;
use timely::dataflow::operators::Operator;

use super::{Meter, Rows};
use crate::operators::Preparation;

/// Some rows, and the worker that they are for.
pub(super) type Share = (u64, Chunk);

/// Prepares `rows` for an operator, whose `meter` is charged, and divides them among the workers.
pub(super) fn address<'scope>(
    rows: Rows<'scope>,
    route: Route,
    prepare: Preparation,
    meter: Weak<Meter>,
) -> Stream<'scope, u64, Vec<Share>> {
    let (this_worker, workers) = (rows.scope().index(), rows.scope().peers());
    rows.unary::<NoopBuilder<_>, _, _, _>(Pipeline, "Address", move |_, _| {
        move |input, output| {
            input.for_each(|stamp, chunks| {
                // Without a meter the operator has been dropped.
                let (Some(meter), began) = (meter.upgrade(), Instant::now()) else { return chunks.clear() };
                let mut shares = Vec::new();
                for rows in chunks.drain(..).map(&prepare).filter(|rows| !rows.is_empty()) {
                    match &route {
                        Route::Stay => shares.push((this_worker, rows)),
                        Route::All => shares.extend((0..workers).map(|worker| (worker, rows.clone()))),
                        Route::Hash(columns) => shares.extend(partition(&rows, columns, workers)),
                    }
                }
                meter.charge(began, 0);
                let mut shares = shares.into_iter().map(|(worker, rows)| (worker as u64, rows)).collect();
                output.session_with_builder(&stamp).give_container(&mut shares);
            });
        }
    })
}

/// Each worker's share of `rows`, by a hash of `columns`, in their order. With no columns, the first gets them all.
pub(crate) fn partition(rows: &Chunk, columns: &[usize], workers: usize) -> impl Iterator<Item = (usize, Chunk)> {
    let mut shares = vec![Vec::new(); workers];
    if workers == 1 || columns.is_empty() {
        shares[0].extend(rows.positions());
    } else {
        shares.iter_mut().for_each(|share| share.reserve(rows.len() * 5 / 4 / workers));
        for (row, hash) in rows.positions().zip(rows.hashes(columns.iter().copied())) {
            shares[(usize::from(hash as u16) * workers) >> u16::BITS].push(row);
        }
    }
    let share =
        move |positions: &[u32]| if positions.len() == rows.len() { rows.clone() } else { rows.gather(positions) };
    let shares = shares.into_iter().enumerate().filter(|(_, positions)| !positions.is_empty());
    shares.map(move |(worker, positions)| (worker, share(&positions)))
}
