//! Finds, without reading a sink's view, the rows of its table that came of purged rows. So it finds those that have left the view.
//!
//! Where the view passes on the columns that the purge's condition reads, the condition itself is restated for the sink's table.
//! That reaches rows whose sources have expired. Otherwise the purged rows are matched with the table's by what is passed on.
//!
//! Invariant: a row is matched only by values that include its own key, or that of the purged row.
//! See `journal/purging-facts.md`.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, TableSink};
use deltaflow_ir::{JoinType, Lineage, Relation};
use deltaflow_model::{Result, Table, Type};
use deltaflow_scalar::{Expr, Function};

/// One way in which the rows of a sink's table come of those of a table that its view reads.
pub(super) struct FactLineage {
    lineage: Lineage,
    target: Arc<Table>,
}

impl FactLineage {
    /// All the ways in which `sink` makes rows of those of the table with this `name`.
    pub(super) fn all(sink: &TableSink, name: &str, catalog: &Catalog) -> Result<Vec<Self>> {
        let view = catalog.require_materialized_view(&sink.view)?;
        let target = sink.table_in(catalog);
        let rounded = |(at, column): (usize, Expr)| match target.precisions.get(&at) {
            Some(&decimals) => column.round_time(decimals),
            None => column,
        };
        let stored = sink.columns(catalog)?.into_iter().enumerate().map(rounded).collect();
        let lineages = catalog.without_views(&view.relation).project(stored).lineages().into_iter();
        let is_wanted = |lineage: &Lineage| catalog.table(lineage.table.id).is_some_and(|table| table.name == name);
        Ok(lineages.filter(is_wanted).map(|lineage| Self { lineage, target: target.clone() }).collect())
    }

    /// Restates a `condition` on the source's rows for the rows of the sink's table, if that has the columns.
    pub(super) fn restate(&self, condition: &Expr) -> Option<Expr> {
        // Every row that reaches the view meets the lineage's own conditions.
        let terms = condition.clone().conjuncts().into_iter().filter(|term| !self.lineage.conditions.contains(term));
        let condition = Expr::and(terms.chain([Expr::boolean(true)]));
        let copies = Vec::from_iter((0..self.lineage.table.fields.len()).filter_map(|source| self.copy_of(source)));
        let is_passed_on = condition.columns().into_iter().all(|source| self.copy_of(source).is_some());
        if self.lineage.is_branch || copies.is_empty() || !is_passed_on {
            return None;
        }
        let restated = condition.substitute(|source, _| self.copy_of(source).expect("it is passed on"));
        // The nulls of a row that an outer join has padded, or of a remembered delete, are not those of any source.
        let has_source = self.lineage.is_padded.then(|| Expr::or(copies.into_iter().map(|copy| !copy.test_null())));
        let is_row = self.target.versioning.map(|it| self.column(it.mark).test_null());
        Some(Expr::and([restated].into_iter().chain(has_source).chain(is_row)))
    }

    /// The query for the keys of those rows of `table` that came of the `purged` rows, if they can be told. The table is the
    /// sink's own, or its spool.
    pub(super) fn keys_from(&self, purged: Relation, table: &Arc<Table>) -> Option<Relation> {
        let Lineage { table: source, columns, conditions, .. } = &self.lineage;
        let has_own_key = self.target.key.iter().all(|&column| columns[column].is_some());
        let has_source_key = !source.key.is_empty() && source.key.iter().all(|&key| self.copy_of(key).is_some());
        if !has_own_key && !has_source_key {
            return None;
        }
        // A column that the view lacks is null at first, but others may have filled it in.
        let is_written = |expr: &Expr| *expr != Expr::null(expr.ty());
        let traced = columns.iter().enumerate().filter_map(|(at, expr)| Some((at, expr.clone().filter(is_written)?)));
        let (positions, values): (Vec<usize>, Vec<Expr>) =
            traced.map(|(at, it)| (at, it.or_null().canonical())).unzip();
        let reaches = Expr::and(conditions.iter().map(|it| it.clone().or_null()).chain([Expr::boolean(true)]));
        let purged = purged.filter(reaches).project(values);
        let rows = Relation::of_table(table);
        let same = |(at, &column): (usize, &usize)| {
            let sides = vec![rows.column(column).canonical(), Expr::Column(rows.width() + at, purged.types()[at])];
            Expr::Call(Function::Same, sides, Type::Bool)
        };
        let on = Expr::and(positions.iter().enumerate().map(same));
        Some(rows.clone().join(purged.clone(), JoinType::Semi, on).select(table.key.iter().copied()))
    }

    /// An expression over a row of the sink's table that has the very value of this column of the source.
    fn copy_of(&self, source: usize) -> Option<Expr> {
        let is_integer = |ty| matches!(ty, Type::Int2 | Type::Int4 | Type::Int8);
        let is_text = |ty| matches!(ty, Type::Text | Type::Varchar(None));
        self.lineage.columns.iter().enumerate().find_map(|(at, expr)| match expr.as_ref()? {
            Expr::Column(column, _) => (*column == source).then(|| self.column(at)),
            Expr::Call(Function::Cast | Function::Relabel, from, to) if let Expr::Column(column, ty) = from[0] => {
                let keeps_value =
                    is_integer(ty) && is_integer(*to) || is_text(*to) && matches!(ty, Type::Text | Type::Varchar(_));
                let back = || self.column(at).cast(ty, deltaflow_scalar::Coercion::Assignment).ok();
                (column == source && keeps_value).then(back)?
            }
            _ => None,
        })
    }

    fn column(&self, at: usize) -> Expr {
        Expr::Column(at, self.target.fields[at].ty)
    }
}
