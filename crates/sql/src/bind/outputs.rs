//! The select list: its columns, their names, and references to them.

use deltaflow_catalog::Catalog;
use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::{Expr, postgres};
use sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind};

use super::Binder;
use super::scope::ScopeColumn;
use super::series::gives_records;
use crate::errors::{syntax, too_complex, unsupported};
use crate::{names, types};

/// The maximum number of columns in a select list, as in PostgreSQL.
const MAX_OUTPUTS: usize = 1_664;
/// The most bytes of names that `*` may copy into a select list. PostgreSQL's names, which have at most 63, always fit.
const MAX_COPIED_NAME_BYTES: usize = 256 << 10;

impl Binder<'_> {
    pub(super) fn outputs(&mut self, items: &[SelectItem]) -> Result<Vec<ScopeColumn>> {
        let mut outputs = Vec::new();
        let mut copied_name_bytes = 0;
        for item in items {
            let earlier = outputs.len();
            match item {
                SelectItem::UnnamedExpr(ast::Expr::Function(call)) if gives_records(&call.name) => {
                    outputs.push(self.record_output(call, names::parts(&call.name).pop().unwrap_or_default())?);
                }
                SelectItem::UnnamedExpr(value) => {
                    let (expr, collation) = self.deriving(|binder| binder.output(value))?;
                    let name = title(value).unwrap_or_else(|| weak_title(value));
                    outputs.push(ScopeColumn { name, expr, collation });
                }
                SelectItem::ExprWithAlias { alias, .. } if alias.quote_style == Some('\'') => {
                    return Err(syntax(format!("syntax error at or near {alias}")));
                }
                SelectItem::ExprWithAlias { expr: ast::Expr::Function(call), alias } if gives_records(&call.name) => {
                    outputs.push(self.record_output(call, names::folded(alias))?);
                }
                SelectItem::ExprWithAlias { expr, alias } => {
                    let (expr, collation) = self.deriving(|binder| binder.output(expr))?;
                    outputs.push(ScopeColumn { name: names::folded(alias), expr, collation });
                }
                SelectItem::Wildcard(_)
                    if self.level().scope.columns.is_empty() && self.level().scope.ranges.is_empty() =>
                {
                    return Err(syntax("SELECT * with no tables specified is not valid"));
                }
                SelectItem::Wildcard(_) => outputs.extend_from_slice(&self.level().scope.columns),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                    outputs.extend_from_slice(&self.range(&names::parts(name))?.columns);
                }
                other => return Err(unsupported(format_args!("SELECT {other}"))),
            }
            if let SelectItem::UnnamedExpr(value) | SelectItem::ExprWithAlias { expr: value, .. } = item
                && let Some(declared) = outputs.get(earlier).and_then(|output| self.written_type(value, &output.expr))
            {
                self.level().cast_outputs.push((earlier, declared));
            }
            if let SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..) = item {
                copied_name_bytes += outputs[earlier..].iter().map(|column| column.name.len()).sum::<usize>();
            }
            if copied_name_bytes > MAX_COPIED_NAME_BYTES {
                let message = format!("the names that * selects may have at most {} kB", MAX_COPIED_NAME_BYTES >> 10);
                return Err(Error::new(Code::TooLarge, message).with_hint("List the columns that you need."));
            }
            if outputs.len() > MAX_OUTPUTS {
                return Err(too_complex(format!("It selects more than {MAX_OUTPUTS} columns.")));
            }
        }
        Ok(outputs)
    }

    fn record_output(&mut self, call: &ast::Function, name: String) -> Result<ScopeColumn> {
        let columns = self.aside(|binder| binder.each_row_of(call))?;
        let fields = columns.iter().map(|(field, value)| (field.to_string(), value.ty())).collect();
        let expr = Expr::record(columns.into_iter().map(|(_, value)| value).collect())?;
        self.record_fields.insert(expr.clone(), fields);
        Ok(ScopeColumn::new(name, expr))
    }
}

/// The output that `item` picks if it is a literal, as in `ORDER BY 2`.
pub(super) fn output_by_position<'a>(
    item: &ast::Expr,
    outputs: &'a [ScopeColumn],
    clause: &str,
) -> Result<Option<&'a ScopeColumn>> {
    let ast::Expr::Value(literal) = item else { return Ok(None) };
    let position = match &literal.value {
        ast::Value::Placeholder(_) | ast::Value::Boolean(_) => return Ok(None),
        ast::Value::Number(digits, _) => digits.parse::<usize>().ok(),
        _ => None,
    };
    let position = position.ok_or_else(|| syntax(format!("non-integer constant in {clause}")))?;
    let missing = || Error::new(Code::InvalidReference, format!("{clause} position {position} is not in select list"));
    position.checked_sub(1).and_then(|index| outputs.get(index)).map(Some).ok_or_else(missing)
}

/// The name that PostgreSQL takes from a column or function, and keeps through casts.
fn title<'a>(value: &'a ast::Expr) -> Option<String> {
    use ast::Expr::*;
    let name = match value {
        Identifier(name) => return Some(names::folded(name)),
        CompoundIdentifier(path) => return path.last().map(names::folded),
        Function(call) => return names::parts(&call.name).pop(),
        Nested(inner) | Cast { expr: inner, .. } | Collate { expr: inner, .. } => return title(inner),
        Case { else_result, .. } => return title(else_result.as_ref()?),
        Subquery(query) => {
            return match query.body.as_select()?.projection.first()? {
                SelectItem::UnnamedExpr(value) => title(value),
                SelectItem::ExprWithAlias { alias, .. } => Some(names::folded(alias)),
                _ => None,
            };
        }
        CompoundFieldAccess { root, access_chain } => {
            let field = |step: &'a _| if let ast::AccessExpr::Dot(field) = step { Some(field) } else { None };
            return title(access_chain.iter().rev().find_map(field).unwrap_or(root));
        }
        Array(_) => "array",
        Tuple(_) => "row",
        Exists { negated: false, .. } => "exists",
        Extract { .. } => "extract",
        AtTimeZone { .. } => "timezone",
        Ceil { .. } => "ceil",
        Floor { .. } => "floor",
        Overlay { .. } => "overlay",
        Position { .. } => "position",
        Substring { shorthand: true, .. } => "substr",
        Substring { .. } => "substring",
        Trim { trim_where: Some(ast::TrimWhereField::Leading), .. } => "ltrim",
        Trim { trim_where: Some(ast::TrimWhereField::Trailing), .. } => "rtrim",
        Trim { .. } => "btrim",
        _ => return None,
    };
    Some(name.into())
}

/// The name of an output column that has no [`title`].
fn weak_title(value: &ast::Expr) -> String {
    use ast::Expr::*;
    match value {
        Nested(inner) => weak_title(inner),
        Cast { data_type: ast::DataType::Custom(name, _), .. } => names::parts(name).pop().unwrap_or_default(),
        Cast { data_type: ast::DataType::Regclass, .. } => "regclass".into(),
        Cast { data_type, .. } | TypedString(ast::TypedString { data_type, .. }) => {
            types::of_value(&Catalog::default(), data_type)
                .map_or("?column?", |ty| postgres::about(ty.element().unwrap_or(ty)).name)
                .into()
        }
        Interval(_) => "interval".into(),
        Case { .. } => "case".into(),
        _ => "?column?".into(),
    }
}
