//! Binds the tables, views and types that a text names, and records what those names meant.
//!
//! Invariant: with that record in its catalog, the same text is bound to the same meaning. See
//! `journal/a-definition-keeps-its-meaning.md`.

use std::sync::Arc;

use deltaflow_catalog::{Item, KnownColumn, View};
use deltaflow_ir::{JoinType, Operator, Relation};
use deltaflow_model::{Field, Result, SortKey, Table, TableId, Type};
use deltaflow_scalar::Expr;
use sqlparser::ast;

use super::collation::DerivedCollation;
use super::{Binder, Query};
use crate::algebra::position_or_push;
use crate::{budget, names, types};

impl<'a> Binder<'a> {
    /// Resolves the target of a cast.
    pub(super) fn type_named(&mut self, name: &ast::DataType) -> Result<Type> {
        let ty = types::of_value(self.catalog, name)?;
        self.named_types.extend(types::custom_name(name).map(names::parts).zip(ty.enum_type()));
        Ok(ty)
    }

    /// The rows of a table or a view, with the columns that the text knows.
    pub(super) fn known_rows(&mut self, item: &Item) -> Result<Query> {
        let resolution = self.catalog.resolution();
        let view = match item {
            Item::Table(table) => {
                return Ok(rows_of_table(table, resolution.written_fields(item)));
            }
            Item::View(view) => view,
        };
        if !view.materialized {
            crate::define::check_may_inline(self.catalog, view)?;
            budget::add_view(self.catalog, view, &mut self.inlined_views);
        }
        let relation = rows_of_view(view);
        for (&column, fields) in &view.resolution.record_fields {
            self.record_columns.insert((Relation::clone(&relation), column), fields.clone());
        }
        let (known, positions): (Vec<_>, Vec<_>) = resolution.known_columns(item).into_iter().unzip();
        let field = |(column, at): (&KnownColumn, &Option<usize>)| Field {
            name: column.written.clone(),
            ty: column.ty,
            nullable: at.is_none_or(|at| view.fields[at].nullable),
        };
        let fields = known.iter().zip(&positions).map(field).collect();
        self.view_columns.insert(view.name.clone(), known);
        let collation = |at: &Option<usize>| view.resolution.collations.get(at.as_ref()?).copied();
        let collations = positions
            .iter()
            .map(|at| collation(at).map_or(DerivedCollation::None, DerivedCollation::Implicit))
            .collect();
        let query = Query { collations, order: view.order.clone(), ..Query::unordered(relation, fields) };
        let is_unchanged = positions.iter().copied().eq((0..view.fields.len()).map(Some));
        Ok(if is_unchanged { query } else { self.rearranged(query, &positions) })
    }

    /// Takes each of the fields of `query` from its position in the query's relation. One without a position is null.
    pub(super) fn rearranged(&mut self, query: Query, positions: &[Option<usize>]) -> Query {
        let mut relation = query.relation.clone();
        let mut lost = Vec::from_iter(query.fields.iter().map(|field| Expr::null(field.ty)));
        if let Some(tables) = &mut self.lost_columns {
            let table = Arc::new(Table::new(TableId(u64::MAX - tables.len() as u64), "", query.fields.clone()));
            tables.push(table.clone());
            relation = relation.join(Operator::Table(table).into(), JoinType::Inner, Expr::boolean(true));
            lost = relation.columns().split_off(query.relation.width());
        }
        let mut exprs =
            Vec::from_iter(positions.iter().zip(lost).map(|(at, lost)| at.map_or(lost, |at| relation.column(at))));
        let moved =
            |key: &SortKey| SortKey { column: position_or_push(&mut exprs, relation.column(key.column)), ..*key };
        let order = query.order.iter().map(moved).collect();
        Query { relation: relation.project(exprs), order, ..query }
    }

    /// The present names of the columns of the table or view that the text has mentioned as `name`. There are none if it
    /// is the name of a `WITH` query.
    pub(super) fn present_names(&self, name: &ast::ObjectName) -> Vec<String> {
        let Some(item) = self.mentioned_item(name) else { return Vec::new() };
        match self.view_columns.get(item.name()) {
            Some(known) => known.iter().map(|it| it.present.as_ref().unwrap_or(&it.written).clone()).collect(),
            None => item.visible_fields().map(|field| field.name.clone()).collect(),
        }
    }

    /// The table or view that the text has mentioned as `name`, unless that is the name of a `WITH` query.
    pub(super) fn mentioned_item(&self, name: &ast::ObjectName) -> Option<&'a Item> {
        let path = names::parts(name);
        let is_query = self.named_queries.iter().any(|(known, _)| path == std::slice::from_ref(known));
        self.mentions.get(&path).and_then(|name| self.catalog.get(name)).filter(|_| !is_query)
    }
}

/// The rows of a table, whose columns have the names in `fields`, as users know them.
pub(super) fn rows_of_table(table: &Arc<Table>, mut fields: Vec<Field>) -> Query {
    table.versioning.inspect(|versioning| drop(fields.remove(versioning.mark)));
    let collations = DerivedCollation::of_columns(table).into_iter().enumerate();
    let collations = collations.filter(|&(column, _)| table.is_visible(column)).map(|(_, it)| it).collect();
    Query { collations, ..Query::unordered(Relation::of_visible_table(table), fields) }
}

/// The rows of a view, which for a plain one are its query.
pub(super) fn rows_of_view(view: &View) -> Relation {
    if view.materialized {
        Operator::View { id: view.id, types: view.relation.types().to_vec() }.into()
    } else {
        view.relation.clone()
    }
}
