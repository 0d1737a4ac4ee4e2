//! Finds the columns of tables on which a query's answer depends.

use std::collections::{BTreeSet, HashSet};

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::TableId;

/// Each column that `query` reads, as its table and its position there. A column that only breaks ties is left out.
pub(crate) fn read_columns(query: &Relation) -> BTreeSet<(TableId, usize)> {
    let of_table = |(part, column): (&Relation, Option<usize>)| match part.operator() {
        Operator::Table(table) => Some((table.id, column?)),
        _ => None,
    };
    wanted_columns(query).into_iter().filter_map(of_table).collect()
}

/// Each part of `query`, with `None` and with each of its columns that is read.
pub(crate) fn wanted_columns(query: &Relation) -> HashSet<(&Relation, Option<usize>)> {
    let all = |relation: &Relation| BTreeSet::from_iter(0..relation.width());
    let mut visited = HashSet::new();
    let mut pending = vec![(query, all(query))];
    while let Some((relation, wanted)) = pending.pop() {
        // A shared part is visited once for each of its columns at most, and once more if none is wanted.
        let is_new = visited.insert((relation, None));
        let mut wanted = Vec::from_iter(wanted.into_iter().filter(|&column| visited.insert((relation, Some(column)))));
        if wanted.is_empty() && !is_new {
            continue;
        }
        let inputs = relation.operator().inputs();
        // Turn the wanted columns into those of the first input, and drop those that the operator adds.
        match relation.operator() {
            Operator::Table(_) | Operator::View { .. } | Operator::Constant { .. } | Operator::Union { .. } => {}
            Operator::Filter { predicate, .. } => wanted.extend(predicate.columns()),
            Operator::Project { exprs, .. } => wanted = wanted.iter().flat_map(|&at| exprs[at].columns()).collect(),
            Operator::Aggregate { keys, aggregates, .. } => {
                let exprs = aggregates.iter().flat_map(|it| [&it.argument].into_iter().chain(&it.filter));
                wanted = exprs.flat_map(|expr| expr.columns()).chain(keys.iter().copied()).collect();
            }
            Operator::Top { window, .. } | Operator::Number { window, .. } => {
                wanted.extend(window.order.iter().map(|key| key.column).chain(window.group.iter().copied()));
            }
            Operator::Frames { framing, .. } => wanted.extend(framing.columns()),
            Operator::Series { count, .. } => wanted.push(*count),
            Operator::Join { left, right, on, .. } => {
                wanted.extend(on.columns());
                pending.push((right, wanted.iter().filter_map(|column| column.checked_sub(left.width())).collect()));
                pending.push((left, wanted.into_iter().filter(|&column| column < left.width()).collect()));
                continue;
            }
            Operator::Distinct { .. }
            | Operator::Except { .. }
            | Operator::Intersect { .. }
            | Operator::Recursion { .. } => {
                pending.extend(inputs.into_iter().map(|input| (input, all(input))));
                continue;
            }
        }
        for input in inputs {
            pending.push((input, wanted.iter().copied().filter(|&column| column < input.width()).collect()));
        }
    }
    visited
}
