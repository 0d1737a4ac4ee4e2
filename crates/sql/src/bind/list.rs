//! `string_agg`, `array_agg` and the aggregates that make JSON, which are the aggregates that have an order. With no
//! `ORDER BY` of their own they take the order of their input, and where that leaves a choice, the order of their
//! values.
//!
//! Invariant: the lists of one group and one order break ties alike, so their elements pair up as the rows do.

use std::collections::BTreeMap;

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Layout, Result, Type};
use deltaflow_scalar::{Coercion, Expr};
use itertools::Itertools;
use sqlparser::ast;

use super::call::Arguments;
use super::order::Ordering;
use super::{Binder, Clause, Level, array};
use crate::algebra::Variable;
use crate::algebra::equality::is_canonical;
use crate::errors::{refuse_any, unsupported};

/// How many characters of a value's sort key every list of its group stores. Rows that agree that far sort by a digest.
const SHARED_KEY_CHARACTERS: &str = "64";

/// What the other lists of a group need to know of one.
pub(super) struct ListCall {
    /// The sort keys that the query asks for.
    keys: Vec<Expr>,
    value: Expr,
    /// The text that the list has for the value.
    written: Expr,
    /// A value that decides that text, and that is no dearer to compute.
    content: Expr,
}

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
        let mut has_lines = false;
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
                let value = match row {
                    Some(row) => row.into_json(json_type, &self.times)?,
                    None => self.expr(value)?,
                };
                let mut json = text(Expr::call(
                    if json_type == Type::Json { "to_json" } else { "to_jsonb" },
                    vec![self.times.for_json(value.clone())],
                )?)?;
                // PostgreSQL begins a new line for each row or array that is neither null nor the first.
                has_lines = json_type == Type::Json && (is_row || value.ty().element().is_some());
                if has_lines {
                    json = Expr::call("||", vec![literal("\n ")?, json])?;
                }
                (value, Expr::Coalesce(vec![json, literal("null")?]), literal(", ")?)
            }
            ("json_object_agg" | "jsonb_object_agg", [key, value]) => {
                let key = self.expr(key)?;
                let value = self.json_argument(value, json_type)?;
                let value = self.settle(value)?;
                let member = Expr::json_member(self.times.for_json(key.clone()), self.times.for_json(value))?;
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
            let term = Ordering::new(self.aside(|binder| binder.expr(&term.expr))?, term)?;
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
        let has_order = !keys.is_empty();
        if !has_order && !arguments.distinct {
            let input_order = &self.levels[self.owner(&list)?].scope.order;
            keys.extend(input_order.keys(&[]).into_iter().map(Ordering::into_list_key));
        }
        let by_value = (!has_order && name != "string_agg").then(|| value.clone().list_key(false, false));
        list.argument = written.clone().list_entry(keys.iter().cloned().chain(by_value).collect());
        let owner = self.owner(&list)?;
        let ty = list.ty();
        // `array_agg(a)` is the same as `array_agg(a ORDER BY a)` only until the lists are aligned.
        let Level { lists, aggregates, .. } = &self.levels[owner];
        let is_same = |(variable, other): &&(Variable, Aggregate)| {
            *other == list && lists.get(variable).is_none_or(|it| it.keys == keys)
        };
        let known = aggregates.iter().find(is_same).map(|&(variable, _)| variable);
        let variable = known.unwrap_or_else(|| self.add_aggregate(name, list, owner));
        if !arguments.distinct {
            let content = if name.ends_with("object_agg") { written.clone() } else { value.clone() };
            self.levels[owner].lists.insert(variable, ListCall { keys, value: value.clone(), written, content });
        }
        let joined = variable.read(ty).list_join(separator);
        if name == "string_agg" {
            return Ok(joined);
        } else if name == "array_agg" {
            return array::read(joined, value.ty());
        }
        let joined = if has_lines { Expr::call("ltrim", vec![joined, literal("\n ")?])? } else { joined };
        let [open, close] = if name.ends_with("object_agg") { ["{ ", " }"] } else { ["[", "]"] };
        Expr::call("||", vec![Expr::call("||", vec![literal(open)?, joined])?, literal(close)?])?
            .cast(json_type, Coercion::Explicit)
    }

    /// Makes the lists that ask for the same order break its ties in the same way, by all their values.
    pub(super) fn align_lists(&mut self) -> Result<()> {
        let Level { lists, aggregates, .. } = self.level();
        let mut by_order: BTreeMap<&[Expr], Vec<(&mut Aggregate, &ListCall)>> = BTreeMap::new();
        for (call, list) in aggregates.iter_mut().filter_map(|(variable, call)| Some((call, lists.get(variable)?))) {
            by_order.entry(&list.keys).or_default().push((call, list));
        }
        for (keys, alike) in by_order {
            if !alike.iter().map(|(_, list)| &list.written).all_equal() {
                let keys = Vec::from_iter(keys.iter().cloned().chain(shared_keys(&alike)?).unique());
                alike
                    .into_iter()
                    .for_each(|(call, list)| call.argument = list.written.clone().list_entry(keys.clone()));
            }
        }
        Ok(())
    }
}

/// Sort keys that tell apart any two rows that differ in one of the `lists`: the first value under each filter, and then a
/// digest of all the values. So an entry does not grow with the number of lists.
fn shared_keys(lists: &[(&mut Aggregate, &ListCall)]) -> Result<Vec<Expr>> {
    // A value is computed only for the rows that its own list takes, and only that list reports its errors.
    let taken = |call: &Aggregate, argument: &Expr| {
        Aggregate { argument: argument.clone(), ..call.clone() }.filtered_argument().or_null()
    };
    let mut keys = Vec::new();
    for (call, list) in lists.iter().unique_by(|(call, _)| &call.filter) {
        let key = taken(call, &list.value).list_key(false, false);
        keys.push(match list.value.ty().layout() {
            Layout::Word => key,
            Layout::Bytes => Expr::call("left", vec![key, Expr::number(SHARED_KEY_CHARACTERS)?])?,
        });
    }
    keys.push(Expr::list_digest(lists.iter().map(|(call, list)| taken(call, &list.content)).collect()));
    Ok(keys)
}
