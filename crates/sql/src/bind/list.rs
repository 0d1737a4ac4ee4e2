//! `string_agg`, `array_agg` and the aggregates that make JSON, which are the aggregates that have an order. With no
//! `ORDER BY` of their own they take the order of their input, and where that leaves a choice, the order of their
//! values.

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Coercion, Expr};
use sqlparser::ast;

use super::call::Arguments;
use super::order::Ordering;
use super::{Binder, Clause, array};
use crate::algebra::equality::is_canonical;
use crate::errors::{refuse_any, unsupported};

impl Binder<'_> {
    /// Binds a call. The `function` that combines the entries is `List`, or `Min` for a list of only the first entry.
    pub(super) fn list(
        &mut self,
        name: &str,
        arguments: &Arguments<'_>,
        call: &ast::Function,
        function: AggregateFunction,
    ) -> Result<Expr> {
        refuse_any(&[(call.over.is_some(), &format!("{name} as a window function"))])?;
        let text = |expr: Expr| expr.cast(Type::Text, Coercion::Explicit);
        let literal = |text| Expr::parse(text, Type::Text);
        let json_type = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
        let (value, written, separator) = match (name, &arguments.values[..]) {
            ("string_agg", [value, separator]) => {
                let value = self.expr(value)?;
                if value.ty() == Type::Bytea {
                    return Err(unsupported("string_agg of bytea"));
                }
                let separator = self.expr(separator)?.cast(Type::Text, Coercion::Implicit)?;
                let separator = Expr::Coalesce(vec![separator, literal("")?]).fold();
                separator.as_text().ok_or_else(|| unsupported("a separator that is not a constant"))?;
                (value.clone(), value.cast(Type::Text, Coercion::Implicit)?, separator)
            }
            ("json_agg" | "jsonb_agg", [value]) => {
                let row = self.written_row(value)?;
                let is_row = row.is_some();
                let value = row.map_or_else(|| self.expr(value), |row| row.into_json(json_type))?;
                let json = text(Expr::call(
                    if json_type == Type::Json { "to_json" } else { "to_jsonb" },
                    vec![value.clone()],
                )?)?;
                // PostgreSQL begins a new line for each row or array.
                let separator = if is_row || value.ty().element().is_some() { ", \n " } else { ", " };
                (value, Expr::Coalesce(vec![json, literal("null")?]), literal(separator)?)
            }
            ("json_object_agg" | "jsonb_object_agg", [key, value]) => {
                let key = self.expr(key)?;
                let value = self.json_argument(value, json_type)?;
                let member = Expr::json_member(key.clone(), self.settle(value)?)?;
                refuse_any(&[(arguments.distinct, &format!("DISTINCT in {name}"))])?;
                (key, member, literal(", ")?)
            }
            ("array_agg", [value]) => {
                let value = self.expr(value)?;
                (value.clone(), array::written(value)?, literal(",")?)
            }
            _ => {
                return Err(Error::new(
                    Code::UndefinedFunction,
                    format!("{name} does not take {} arguments", arguments.values.len()),
                ));
            }
        };
        refuse_any(&[(arguments.distinct && !is_canonical(value.ty()), "a list of DISTINCT values of this type")])?;

        let mut keys = Vec::new();
        for term in arguments.order {
            let term = Ordering::new(self.expr(&term.expr)?, term)?;
            if arguments.distinct && term.expr != value {
                let message = "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list";
                return Err(Error::new(Code::InvalidReference, message));
            }
            keys.push(term.into_list_key());
        }
        let filter = call
            .filter
            .as_ref()
            .map(|filter| self.in_clause(Clause::Filter, |binder| binder.condition(filter, "FILTER")));
        let mut list = Aggregate {
            function,
            argument: written.clone(),
            distinct: arguments.distinct,
            filter: filter.transpose()?,
        };
        if keys.is_empty() {
            if !arguments.distinct {
                let input_order = &self.levels[self.owner(&list)?].scope.order;
                keys.extend(input_order.keys(&[]).into_iter().map(Ordering::into_list_key));
            }
            keys.extend((name != "string_agg").then(|| value.clone().list_key(false, false)));
        }
        list.argument = written.list_entry(keys);
        let joined = self.note_aggregate(name, list)?.list_join(separator);
        if name == "string_agg" {
            return Ok(joined);
        } else if name == "array_agg" {
            return array::read(joined, value.ty());
        }
        let [open, close] = if name.ends_with("object_agg") { ["{ ", " }"] } else { ["[", "]"] };
        Expr::call("||", vec![Expr::call("||", vec![literal(open)?, joined])?, literal(close)?])?
            .cast(json_type, Coercion::Explicit)
    }
}
