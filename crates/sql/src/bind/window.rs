//! Window functions. Each becomes an expression over a few simple calls, and each of those a variable.

use deltaflow_ir::{Aggregate, Edge, Ranking};
use deltaflow_model::{Code, Error, Result, Type, Value};
use deltaflow_scalar::{Coercion, Comparison, Expr};
use itertools::Itertools;
use sqlparser::ast::{self, WindowType};

use super::aggregate::aggregate_named;
use super::call::Arguments;
use super::exclusion::WindowFrame;
use super::frame::windowing;
use super::{Binder, Clause};
use crate::algebra::window::{AnalyticCall, FrameBound, FrameBounds, Over};
use crate::algebra::{LogicalRows, Variable};
use crate::errors::{refuse_any, unsupported};

pub(super) const WINDOW_FUNCTIONS: [&str; 11] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
];

const WHOLE: FrameBounds = [FrameBound::Fixed(Edge::Unbounded), FrameBound::Fixed(Edge::Unbounded)];

pub(super) type WindowCall = (Variable, Over, AnalyticCall);

impl Binder<'_> {
    pub(super) fn window_function(
        &mut self,
        name: &str,
        arguments: &Arguments<'_>,
        filter: Option<&ast::Expr>,
        window: &WindowType,
    ) -> Result<Expr> {
        refuse_any(&[(arguments.distinct, "DISTINCT in a window function")])?;
        self.in_window(window, |binder, over, frame| {
            if let Some(function) = aggregate_named(name) {
                let call = binder.aggregate_call(name, function, arguments, filter)?;
                return binder.over_window(&over, call, &frame);
            }
            refuse_any(&[(filter.is_some(), "FILTER on a window function that is not an aggregate")])?;
            binder.positional(name, &arguments.values, &over, frame)
        })
    }

    pub(super) fn in_window(
        &mut self,
        window: &WindowType,
        bind: impl FnOnce(&mut Self, Over, WindowFrame) -> Result<Expr>,
    ) -> Result<Expr> {
        let clause = self.level().clause;
        if clause != Clause::Output {
            return Err(windowing(format!("window functions are not allowed in {}", clause.name()))
                .with_hint("Compute it in a subquery, and refer to it from outside."));
        }
        self.in_clause(Clause::Window, |binder| {
            let (over, frame) = binder.aside(|binder| binder.over(window))?;
            bind(binder, over, frame)
        })
    }

    /// Adds a column for each window function in `calls`.
    pub(super) fn with_windows(&mut self, rows: LogicalRows, mut calls: Vec<WindowCall>) -> Result<LogicalRows> {
        let exprs = calls.iter_mut().flat_map(|(_, over, call)| over.exprs_mut().chain(call.exprs_mut()));
        let source = self.with_subqueries(rows.clone(), exprs.map(|expr| &*expr))?;
        // A single ranking is applied after the other frames, so that a filter on the rank can turn it into a top-k.
        // Totals come last.
        let mut extended = source.clone();
        let mut framed = Vec::new();
        let mut totals = Vec::new();
        for (variable, over, call) in calls {
            match call {
                AnalyticCall::Total(call) => {
                    list_for(&mut totals, Over { order: Vec::new(), ..over }).push((variable, call))
                }
                call => list_for(&mut framed, over).push((variable, call)),
            }
        }
        framed.sort_by_key(|(_, calls)| matches!(calls[..], [(_, AnalyticCall::Rank(_))]));
        for (over, calls) in framed {
            extended = over.add(extended, &calls);
        }
        for (over, calls) in totals {
            extended = over.add_totals(extended, &source, calls);
        }
        let kept = (0..rows.variables.len()).chain(source.variables.len()..extended.variables.len());
        let variables = kept.clone().map(|column| extended.variables[column]).collect_vec();
        let columns = kept.map(|column| extended.relation.column(column));
        Ok(LogicalRows { relation: extended.project(columns), variables })
    }

    /// Binds the window functions that depend on a row's position, such as `rank` and `lag`.
    fn positional(&mut self, name: &str, arguments: &[&ast::Expr], over: &Over, frame: WindowFrame) -> Result<Expr> {
        let float = |count: Expr| count.cast(Type::Float8, Coercion::Explicit);
        let one = || Expr::bigint(1);
        let call = |name, left, right| Expr::call(name, vec![left, right]);
        let size = |binder: &mut Self, frame| binder.over_frame(over, Aggregate::count_rows(), frame);
        let call_of = match (name, arguments) {
            ("row_number", []) => AnalyticCall::Rank(Ranking::RowNumber),
            ("rank", []) => AnalyticCall::Rank(Ranking::Rank),
            ("dense_rank", []) => AnalyticCall::Rank(Ranking::DenseRank),
            ("first_value" | "last_value", [value]) => {
                let value = self.expr(value)?;
                return self.pick(over, value, (name == "first_value").then_some(0), &frame);
            }
            ("nth_value", [value, nth]) => {
                let value = self.expr(value)?;
                let index = self.positive(nth, name)? as u32 - 1;
                return self.pick(over, value, Some(index), &frame);
            }
            ("lag" | "lead", [value, rest @ ..]) if rest.len() <= 2 => return self.neighbour(name, value, rest, over),
            ("percent_rank", []) => {
                let before = call("-", self.note_window(over, AnalyticCall::Rank(Ranking::Rank)), one())?;
                let others = call("greatest", call("-", size(self, WHOLE), one())?, one())?;
                return call("/", float(before)?, float(others)?);
            }
            ("cume_dist", []) => {
                let so_far = size(self, [Edge::Unbounded, Edge::Ties(0)].map(FrameBound::Fixed));
                return call("/", float(so_far)?, float(size(self, WHOLE))?);
            }
            ("ntile", [tiles]) => {
                let tiles = Expr::bigint(self.positive(tiles, name)?);
                let before = call("-", self.note_window(over, AnalyticCall::Rank(Ranking::RowNumber)), one())?;
                let [each, spare] = ["/", "%"].map(|name| call(name, size(self, WHOLE), tiles.clone()));
                // The first `spare` tiles have one row more than the others.
                let each = each?;
                let spare = spare?;
                let if_long = call("/", before.clone(), call("+", each.clone(), one())?)?;
                let if_short = call("/", call("-", before, spare)?, call("greatest", each, one())?)?;
                return call("+", call("greatest", if_long, if_short)?, one())?.cast(Type::Int4, Coercion::Explicit);
            }
            _ if WINDOW_FUNCTIONS.contains(&name) => {
                let message = format!("window function {name} does not take {} arguments", arguments.len());
                return Err(Error::new(Code::UndefinedFunction, message));
            }
            _ => {
                let message = format!("OVER specified, but {name} is not a window function nor an aggregate function");
                return Err(Error::new(Code::WrongObjectType, message));
            }
        };
        Ok(self.note_window(over, call_of))
    }

    /// Binds `lag` or `lead`. `rest` may have a distance and a default.
    fn neighbour(&mut self, name: &str, value: &ast::Expr, rest: &[&ast::Expr], over: &Over) -> Result<Expr> {
        let distance = rest.first().map_or(Ok(Some(1)), |distance| self.constant_integer(distance, name))?;
        let operands = self.operands([value].into_iter().chain(rest.get(1).copied()))?;
        let mut values = self.unify(name, operands)?;
        let Some(distance) = distance else { return Ok(Expr::null(values[0].ty())) };
        let frame = [Edge::Rows(if name == "lag" { -distance } else { distance }); 2].map(FrameBound::Fixed);
        let value = self.note_window(over, AnalyticCall::Pick(values.remove(0), Some(0), frame.clone()));
        let Some(default) = values.pop() else { return Ok(value) };
        let is_missing = self.over_frame(over, Aggregate::count_rows(), frame).compare(Comparison::Eq, Expr::bigint(0));
        Ok(Expr::Case(vec![(is_missing, default)], Box::new(value)))
    }

    pub(super) fn over_frame(&mut self, over: &Over, call: Aggregate, frame: FrameBounds) -> Expr {
        self.note_window(
            over,
            if frame == WHOLE { AnalyticCall::Total(call) } else { AnalyticCall::Aggregate(call, frame) },
        )
    }

    pub(super) fn note_window(&mut self, over: &Over, call: AnalyticCall) -> Expr {
        let ty = call.ty();
        let known =
            self.level().windows.iter().find(|known| (&known.1, &known.2) == (over, &call)).map(|known| known.0);
        let variable = known.unwrap_or_else(|| {
            let variable = self.new_variable("?column?", !matches!(call, AnalyticCall::Rank(_)));
            self.level().windows.push((variable, over.clone(), call));
            variable
        });
        variable.read(ty)
    }

    fn positive(&mut self, argument: &ast::Expr, name: &str) -> Result<i64> {
        let invalid = || Error::new(Code::InvalidArgument, format!("argument of {name} must be greater than zero"));
        let count = self.constant_integer(argument, name)?;
        self.or_stand_in(count, 1).filter(|&count| count > 0).ok_or_else(invalid)
    }

    fn constant_integer(&mut self, argument: &ast::Expr, name: &str) -> Result<Option<i64>> {
        let operand = self.operand(argument)?;
        match self.coerce(operand, Type::Int4, Coercion::Implicit)?.fold() {
            Expr::Literal(Value::Null, _) => Ok(None),
            count => {
                count.as_word().map(Some).ok_or_else(|| unsupported(format_args!("{name} by anything but a constant")))
            }
        }
    }
}

fn list_for<T>(lists: &mut Vec<(Over, Vec<T>)>, over: Over) -> &mut Vec<T> {
    let at = lists.iter().position(|(known, _)| *known == over).unwrap_or_else(|| {
        lists.push((over, Vec::new()));
        lists.len() - 1
    });
    &mut lists[at].1
}
