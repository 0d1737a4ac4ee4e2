//! Decides when measured statistics are worth a different plan.
//!
//! Two queries share their joins only if they order them alike, and measurements change all the time. So a query is
//! planned from the figures that earlier queries were planned from, unless the measured ones give a clearly cheaper plan.

use std::collections::BTreeSet;

use deltaflow_catalog::Catalog;
use deltaflow_ir::{Operator, Relation, Statistics};
use deltaflow_model::TableId;

use crate::Planner;
use crate::estimate::work_by_node;
use crate::lower::{Sharing, lower};

/// How much cheaper one plan must be than another to be preferred.
#[derive(Clone, Copy)]
pub(crate) struct Margin {
    pub(crate) factor: f64,
    /// The work per second that must be saved, in the units of [`work_by_node`].
    pub(crate) saving: f64,
}

/// The margin for planning a new query from new figures. The factor is beyond the error of the measurements, and the
/// saving is that of 100,000 rows in the first build, which take some tens of milliseconds.
pub(crate) const TO_ADOPT: Margin = Margin { factor: 1.5, saving: 100.0 };

impl Margin {
    /// Whether the work `new` is less than the work `old` by this margin.
    pub(crate) fn prefers(self, new: f64, old: f64) -> bool {
        old > new * self.factor && old - new > self.saving
    }
}

impl Planner {
    /// The figures from which to plan a prepared `relation`: the `measured` ones if they give a clearly cheaper plan,
    /// and otherwise the `usual` ones.
    pub(crate) fn statistics_for(&self, relation: &Relation, usual: Statistics, measured: Statistics) -> Statistics {
        let is_better = || {
            let [new, old] = [&measured, &usual].map(|planned_from| self.work(relation, planned_from, &measured));
            TO_ADOPT.prefers(new, old)
        };
        if !measured.is_empty() && measured != usual && is_better() { measured } else { usual }
    }

    /// The work per second, if the tables are as `actual` says, of the plan that `relation` gets when it is
    /// `planned_from` some figures and shares nothing. The work of the views that it reads is left out.
    pub(crate) fn work(&self, relation: &Relation, planned_from: &Statistics, actual: &Statistics) -> f64 {
        let lowered = lower(relation, self.context(Sharing::These(&BTreeSet::new()), false, planned_from));
        let views = relation.views().filter_map(|view| Some(self.plan(view)?.rows.node));
        let given = BTreeSet::from_iter(self.graph().reachable(views));
        let nodes = work_by_node(&lowered.graph, [lowered.root], actual).into_iter();
        nodes.filter(|(node, _)| !given.contains(node)).map(|(_, work)| work).sum()
    }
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
pub(crate) fn recorded_statistics(catalog: &Catalog) -> Statistics {
    catalog.choices().flat_map(|choice| choice.statistics.clone()).collect()
}

/// The figures of those `tables` that have any rows.
pub(crate) fn restricted(statistics: &Statistics, tables: &BTreeSet<TableId>) -> Statistics {
    let figures = tables.iter().filter_map(|table| Some((*table, statistics.get(table)?.clone())));
    figures.filter(|(_, figures)| figures.rows > 0).collect()
}
