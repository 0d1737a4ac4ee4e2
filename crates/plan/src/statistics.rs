//! Decides when measured statistics are worth a different plan.
//!
//! Two queries share their joins only if they order them alike, and measurements change all the time. So a query is
//! planned from the figures that earlier queries were planned from, unless the measured ones give a clearly cheaper plan.

use std::collections::BTreeSet;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Graph, NodeId, Operator, Relation, Statistics};
use deltaflow_model::TableId;

use crate::Planner;
use crate::estimate::work_by_node;
use crate::lower::{LoweringContext, Sharing, lower};
use crate::shares::copied_rows;

/// How much cheaper one plan must be than another to be preferred.
#[derive(Clone, Copy)]
pub(crate) struct Margin {
    pub(crate) factor: f64,
    /// The work per second that must be saved, in the units of [`work_by_node`].
    pub(crate) saving: f64,
}

/// The margin for planning a new query from new figures. The factor is beyond the error of the measurements, and the
/// saving is that of 100,000 rows in the first build, which take some tens of milliseconds.
const TO_ADOPT: Margin = Margin { factor: 1.5, saving: 100.0 };

/// The margin for a plan that copies fewer rows. The saving is in rows, which take a few megabytes. A replanning reads the
/// whole stream, so it is best done while that is small.
const TO_COPY_LESS: Margin = Margin { factor: 4.0, saving: 250_000.0 };

/// A plan that is this many times cheaper is chosen even if the other could share running nodes, since the other would
/// keep those nodes running after their own views have been dropped or planned again.
pub(crate) const FAR_CHEAPER: f64 = 4.0;

impl Margin {
    /// Whether the work `new` is less than the work `old` by this margin.
    pub(crate) fn prefers(self, new: f64, old: f64) -> bool {
        old > new * self.factor && old - new > self.saving
    }
}

impl Planner {
    /// The figures from which to plan a prepared `relation`: the `measured` ones if they give a clearly cheaper plan,
    /// and otherwise the `usual` ones. `running` returns the nodes of the other views, and is called only if needed.
    pub(crate) fn statistics_for<'a>(
        &self,
        relation: &Relation,
        usual: Statistics,
        measured: Statistics,
        running: impl FnOnce() -> &'a Graph,
    ) -> Statistics {
        if measured.is_empty() || measured == usual {
            return usual;
        }
        let [new, old] = [&measured, &usual].map(|planned_from| self.work(relation, planned_from, &measured));

        // A plan that is only somewhat cheaper by itself may still add more work than one that shares running nodes.
        let adds_less = || {
            let running = running();
            let [new, old] = [&measured, &usual].map(|planned_from| {
                let context = self.context(Sharing::Existing(running), false, planned_from);
                work_beyond(relation, context, &measured, |node| running.contains(node))
            });
            new < old
        };
        if TO_ADOPT.prefers(new, old) && (old > new * FAR_CHEAPER || adds_less()) {
            return measured;
        }

        // The shares of values change nothing else in a plan, so they can be adopted by themselves.
        let with_shares = with_shares(&usual, &measured);
        if self.copies_far_less(relation, &with_shares, &usual, &measured) { with_shares } else { usual }
    }

    /// Whether `relation` copies far fewer rows of its streams when it is planned from the figures `new` than from `old`, if
    /// the tables are as `actual` says. See `shares.rs`.
    pub(crate) fn copies_far_less(
        &self,
        relation: &Relation,
        new: &Statistics,
        old: &Statistics,
        actual: &Statistics,
    ) -> bool {
        let is_large_stream = |part: &&Relation| {
            let Operator::Table(table) = part.operator() else { return false };
            table.stream_key().is_some() && actual.get(&table.id).is_some_and(|it| it.rows as f64 > TO_COPY_LESS.saving)
        };
        let copied = |planned_from| {
            let nothing_shared = BTreeSet::new();
            let lowered = lower(relation, self.context(Sharing::These(&nothing_shared), false, planned_from));
            copied_rows(&lowered.graph, lowered.root, actual)
        };
        let old = relation.parts().iter().any(is_large_stream).then(|| copied(old));
        old.is_some_and(|old| old > TO_COPY_LESS.saving && TO_COPY_LESS.prefers(copied(new), old))
    }

    /// The work per second, if the tables are as `actual` says, of the plan that `relation` gets when it is
    /// `planned_from` some figures and shares nothing. The work of the views that it reads is left out.
    pub(crate) fn work(&self, relation: &Relation, planned_from: &Statistics, actual: &Statistics) -> f64 {
        let views = relation.views().filter_map(|view| Some(self.plan(view)?.rows.node));
        let given = BTreeSet::from_iter(self.graph().reachable(views));
        let nothing_shared = BTreeSet::new();
        let context = self.context(Sharing::These(&nothing_shared), false, planned_from);
        work_beyond(relation, context, actual, |node| given.contains(&node))
    }
}

/// The work per second of the nodes that `relation` is lowered to in `context`, other than those that are free.
fn work_beyond(
    relation: &Relation,
    context: LoweringContext<'_>,
    actual: &Statistics,
    is_free: impl Fn(NodeId) -> bool,
) -> f64 {
    let lowered = lower(relation, context);
    let nodes = work_by_node(&lowered.graph, [lowered.root], actual).into_iter();
    nodes.filter(|&(node, _)| !is_free(node)).map(|(_, work)| work).sum()
}

/// The tables whose statistics may change the plan of `relation`. There are none unless it has a join.
pub fn tables_to_measure(catalog: &Catalog, relation: &Relation) -> BTreeSet<TableId> {
    if !relation.parts().iter().any(|part| matches!(part.operator(), Operator::Join { .. })) {
        return BTreeSet::new();
    }
    let queries = catalog.views_under(relation).into_values().chain([relation]);
    let table_of = |part: &Relation| if let Operator::Table(table) = part.operator() { Some(table.id) } else { None };
    queries.flat_map(Relation::parts).filter_map(table_of).collect()
}

/// The latest figures that any view was planned from, for each table that has some.
pub fn recorded_statistics(catalog: &Catalog) -> Statistics {
    catalog.choices().flat_map(|choice| choice.statistics.clone()).filter(|(_, figures)| figures.rows > 0).collect()
}

/// The `usual` figures, with the `measured` shares of values. A table that had no figures gets no others.
pub(crate) fn with_shares(usual: &Statistics, measured: &Statistics) -> Statistics {
    let mut figures = usual.clone();
    for (table, measured) in measured.iter().filter(|(_, it)| it.shares.iter().any(|shares| !shares.is_empty())) {
        figures.entry(*table).or_default().shares = measured.shares.clone();
    }
    figures
}

/// The figures of those `tables` that have any rows.
pub(crate) fn restricted(statistics: &Statistics, tables: &BTreeSet<TableId>) -> Statistics {
    let figures = tables.iter().filter_map(|table| Some((*table, statistics.get(table)?.clone())));
    figures.filter(|(_, figures)| figures.rows > 0).collect()
}
