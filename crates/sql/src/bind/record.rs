//! Rows as values: `(a, b)`, `ROW(a, t.*)`, `t.*` as an argument, and the bare name of a table.
//!
//! The functions of JSON take such a row apart here, where the names of its columns are known. Anywhere else it becomes
//! a record, which can only be compared and printed.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Result, Type};
use deltaflow_scalar::text::LocalTime;
use deltaflow_scalar::{Expr, work};
use itertools::Itertools;
use sqlparser::ast::{self, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::later_columns::LaterColumns;
use super::operand::BoundOperand;
use super::scope::Presence;
use super::{Binder, RecordFields};
use crate::errors::unsupported;
use crate::names;

/// A row that is written out in a query.
pub(super) struct WrittenRow {
    pub columns: Vec<(String, Expr)>,
    /// For the padded side of an outer join, a value that is null if it has no row.
    marker: Option<Expr>,
}

impl WrittenRow {
    pub(super) fn into_record(self, times: &LocalTime) -> Result<Expr> {
        Ok(unless_missing(self.marker, times.record(self.columns.into_iter().map(|(_, value)| value).collect())?))
    }

    /// The row as an object of type `ty`, which is `json` or `jsonb`.
    pub(super) fn into_json(self, ty: Type, times: &LocalTime) -> Result<Expr> {
        if self.columns.iter().any(|(_, value)| value.ty().element().unwrap_or(value.ty()) == Type::Record) {
            return Err(
                unsupported("converting a row within a row to JSON").with_hint("Apply to_jsonb to the inner row.")
            );
        }
        let columns = self.columns.into_iter().map(|(name, value)| (name, times.for_json(value)));
        Ok(unless_missing(self.marker, Expr::json_row(columns.collect(), ty)?))
    }
}

impl Binder<'_> {
    /// Binds `syntax` if it is a row, and otherwise binds nothing.
    pub(super) fn written_row(&mut self, syntax: &ast::Expr) -> Result<Option<WrittenRow>> {
        let fields = match syntax {
            _ if self.scalar_range(syntax).is_some() => return Ok(None),
            ast::Expr::Nested(inner) => return self.deeper(|binder| binder.written_row(inner)),
            ast::Expr::QualifiedWildcard(name, _) => return self.whole_row(&names::parts(name)).map(Some),
            ast::Expr::Identifier(name)
                if let path = [names::folded(name)]
                    && self.names_only_a_range(&path[0]) =>
            {
                return self.whole_row(&path).map(Some);
            }
            ast::Expr::Tuple(fields) => fields.iter().collect(),
            ast::Expr::Function(call) if names::builtin(&call.name) == "row" => match with_rows_as_values(call) {
                Some(call) => return self.written_row(&ast::Expr::Function(call)),
                None => super::call::arguments(call)?.values,
            },
            _ => return Ok(None),
        };
        let mut values = Vec::new();
        for field in fields {
            match field {
                ast::Expr::QualifiedWildcard(name, _) => {
                    values.extend(self.range(&names::parts(name))?.columns.iter().map(|column| column.expr.clone()))
                }
                _ => values.push(self.expr(field)?),
            }
        }
        let columns = values.into_iter().zip(1..).map(|(value, position)| (format!("f{position}"), value));
        Ok(Some(WrittenRow { columns: columns.collect(), marker: None }))
    }

    /// The value of a function in `FROM` that has one column, if `syntax` is its `g` or `g.*`.
    pub(super) fn scalar_range(&self, syntax: &ast::Expr) -> Option<Expr> {
        let path = match syntax {
            ast::Expr::QualifiedWildcard(name, _) => names::parts(name),
            ast::Expr::Identifier(name) if self.names_only_a_range(&names::folded(name)) => vec![names::folded(name)],
            _ => return None,
        };
        self.range(&path).ok().filter(|range| range.is_scalar).map(|range| self.read(&range.columns[0]))
    }

    /// Binds an argument of a function that makes JSON of type `ty`. A row becomes an object.
    pub(super) fn json_argument(&mut self, syntax: &ast::Expr, ty: Type) -> Result<BoundOperand> {
        match self.written_row(syntax)? {
            Some(row) => row.into_json(ty, &self.times).map(BoundOperand::Typed),
            None => self.operand(syntax),
        }
    }

    /// The fields of `value`, if it is a record that a set-returning function has made.
    pub(super) fn fields_of_value(&self, value: &Expr) -> Option<&RecordFields> {
        (value.ty() == Type::Record).then(|| self.record_fields.get(value))?
    }

    /// The same for a `column` of a query's `relation`.
    pub(crate) fn fields_of_column(&self, relation: &Relation, column: usize) -> Option<&RecordFields> {
        if self.record_columns.is_empty() || relation.types().get(column) != Some(&Type::Record) {
            return None;
        }
        work::spend(size_of::<Operator>());
        self.record_columns.get(&(relation.clone(), column)).or_else(|| match relation.operator() {
            Operator::Project { input, exprs } if let Expr::Column(column, _) = exprs[column] => {
                self.fields_of_column(input, column)
            }
            Operator::Top { input, .. } | Operator::Filter { input, .. } => self.fields_of_column(input, column),
            Operator::Join { left, .. } if column < left.width() => self.fields_of_column(left, column),
            Operator::Union { inputs } => {
                inputs.iter().map(|input| self.fields_of_column(input, column)).all_equal_value().ok()?
            }
            _ => None,
        })
    }

    fn whole_row(&mut self, path: &[String]) -> Result<WrittenRow> {
        let range = self.range(path)?;
        let own_names = range.columns.iter().map(|column| &column.name).skip(range.present_names.len());
        let names = range.present_names.iter().chain(own_names).cloned();
        let known = names.zip(range.columns.iter().map(|column| column.expr.clone()));
        let later = range.later_columns.iter().flatten().map(|column| (column.name.clone(), column.expr.clone()));
        let columns = known.chain(later).collect();
        let presence = range.presence.clone();
        if range.later_columns.is_none() {
            self.later_columns = LaterColumns::Missed;
        }
        match presence {
            Presence::Always => Ok(WrittenRow { columns, marker: None }),
            Presence::Marked(marker) => Ok(WrittenRow { columns, marker: Some(marker) }),
            // The outermost `SELECT` is now bound again, with markers.
            Presence::Unmarked => {
                self.marks_rows = true;
                Err(unsupported("the whole row of an outer join's padded side in this statement"))
            }
        }
    }
}

/// A copy of a call that has `t.*` among its arguments, in which that is an expression like any other.
pub(super) fn with_rows_as_values(call: &ast::Function) -> Option<ast::Function> {
    let is_row =
        |argument: &FunctionArg| matches!(argument, FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(_)));
    let FunctionArguments::List(list) = &call.args else { return None };
    let as_value = |argument: &FunctionArg| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) => {
            let row = ast::Expr::QualifiedWildcard(name.clone(), ast::helpers::attached_token::AttachedToken::empty());
            FunctionArg::Unnamed(FunctionArgExpr::Expr(row))
        }
        other => other.clone(),
    };
    list.args.iter().any(is_row).then(|| {
        let list = ast::FunctionArgumentList { args: list.args.iter().map(as_value).collect_vec(), ..list.clone() };
        ast::Function { args: FunctionArguments::List(list), ..call.clone() }
    })
}

fn unless_missing(marker: Option<Expr>, value: Expr) -> Expr {
    let Some(marker) = marker else { return value };
    let null = Box::new(Expr::null(value.ty()));
    Expr::Case(vec![(!marker.test_null(), value)], null)
}
