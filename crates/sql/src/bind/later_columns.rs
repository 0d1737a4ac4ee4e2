//! Gives a whole row the columns that its table or view has gained since the definition was written, as PostgreSQL does.
//!
//! Invariant: no name and no `*` stands for such a column, so nothing else in the text changes its meaning. See
//! `journal/whole-rows-follow-their-tables.md`.

use deltaflow_catalog::Item;
use deltaflow_ir::Relation;
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Expr, Function, TextFunction};
use sqlparser::ast;

use super::scope::Scope;
use super::stored::{rows_of_table, rows_of_view};
use super::{Binder, Query};
use crate::algebra::LogicalRows;
use crate::names;

/// Whether a binder reads the later columns. Few texts need them, so a view is first bound without.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LaterColumns {
    Hidden,
    /// They are hidden, and a whole row has lacked some, so the text must be bound again.
    Missed,
    Read,
}

impl Binder<'_> {
    /// Names the columns of an item of `FROM` that the text calls `name`, and whose known columns `query` has.
    pub(super) fn name_stored(
        &mut self,
        name: &ast::ObjectName,
        query: &Query,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(LogicalRows, Scope)> {
        let whole = self.with_later_columns(name, query);
        let read = whole.as_ref().filter(|_| self.later_columns == LaterColumns::Read);
        let (rows, mut scope) = self.name_with_order(read.unwrap_or(query), names::parts(name).pop(), alias)?;
        if read.is_some() {
            scope.hide_later_columns(query.fields.len());
        } else if whole.is_some() {
            scope.ranges[0].later_columns = None;
        }
        Ok((rows, scope))
    }

    /// The rows of the table or view that the text has mentioned as `name`, with the later columns after the `known`
    /// ones, or `None` if it has no later columns.
    fn with_later_columns(&mut self, name: &ast::ObjectName, known: &Query) -> Option<Query> {
        match self.mentioned_item(name)? {
            Item::Table(table) => {
                let whole = self.catalog.whole_table(table.id)?;
                let mut query = rows_of_table(whole, whole.fields.clone());
                query.fields.splice(..known.fields.len(), known.fields.iter().cloned());
                Some(query)
            }
            item @ Item::View(view) => {
                let resolution = self.catalog.resolution();
                resolution.view_columns.get(&view.name)?;
                let mut positions = Vec::from_iter(resolution.known_columns(item).into_iter().map(|(_, at)| at));
                let later = Vec::from_iter((0..view.fields.len()).filter(|&at| !positions.contains(&Some(at))));
                if later.is_empty() {
                    return None;
                }
                let fields = known.fields.iter().chain(later.iter().map(|&at| &view.fields[at])).cloned().collect();
                positions.extend(later.into_iter().map(Some));
                let query = Query { order: view.order.clone(), ..Query::unordered(rows_of_view(view), fields) };
                Some(self.rearranged(query, &positions))
            }
        }
    }
}

impl Scope {
    /// Takes the names away from all but the first `known` columns of a table or a view.
    pub(super) fn hide_later_columns(&mut self, known: usize) {
        self.columns.truncate(known);
        self.ranges[0].later_columns = Some(self.ranges[0].columns.split_off(known));
    }
}

/// Fails if one of `exprs` compares rows. A row that has gained a column would silently equal no row of the old width,
/// where PostgreSQL gives an error.
pub(crate) fn check_compares_no_rows<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Result<()> {
    let compares = |expr: &Expr| match expr {
        Expr::Call(Function::Cast | Function::IsNull | Function::OrNull | Function::RecordField(_), ..) => false,
        Expr::Call(Function::Text(TextFunction::ConcatWs | TextFunction::Format), ..) => false,
        Expr::Call(_, arguments, _) => arguments.iter().any(|it| it.ty().element().unwrap_or(it.ty()) == Type::Record),
        _ => false,
    };
    if exprs.into_iter().any(|expr| expr.any(&compares)) {
        let message = "it compares rows, and a whole row has gained a column";
        return Err(Error::new(Code::InvalidDefinition, message).with_hint("Compare the columns by their names."));
    }
    Ok(())
}

/// The same for all the expressions of a query.
pub(crate) fn check_query_compares_no_rows(query: &Relation) -> Result<()> {
    query.parts().into_iter().try_for_each(|part| check_compares_no_rows(part.operator().exprs()))
}
