//! Binds calls of aggregate functions, each of which becomes a variable of the query that it aggregates over.

use deltaflow_ir::{Aggregate, AggregateFunction};
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::{Coercion, Expr};
use itertools::Itertools;
use sqlparser::ast;

use super::call::Arguments;
use super::spread::Spread;
use super::{Binder, Clause};
use crate::algebra::Variable;

pub(super) fn aggregate_named(name: &str) -> Option<AggregateFunction> {
    Some(match name {
        "count" => AggregateFunction::Count,
        "sum" => AggregateFunction::Sum,
        "avg" => AggregateFunction::Avg,
        "min" => AggregateFunction::Min,
        "max" => AggregateFunction::Max,
        "bool_and" | "every" => AggregateFunction::BoolAnd,
        "bool_or" => AggregateFunction::BoolOr,
        _ => return None,
    })
}

impl Binder<'_> {
    pub(super) fn aggregate(
        &mut self,
        name: &str,
        function: AggregateFunction,
        arguments: &Arguments<'_>,
        filter: Option<&ast::Expr>,
    ) -> Result<Expr> {
        let aggregate = self.aggregate_call(name, function, arguments, filter)?;
        self.note_aggregate(name, aggregate)
    }

    /// Registers an aggregate with the query that owns it, and returns the variable that stands for it. Equal
    /// aggregates share one.
    pub(super) fn note_aggregate(&mut self, name: &str, aggregate: Aggregate) -> Result<Expr> {
        let level = self.owner(&aggregate)?;
        let ty = aggregate.ty();
        if let Some((variable, _)) = self.levels[level].aggregates.iter().find(|(_, other)| *other == aggregate) {
            return Ok(variable.read(ty));
        }
        Ok(self.add_aggregate(name, aggregate, level).read(ty))
    }

    /// Gives an aggregate a variable of its own in the query at `level`.
    pub(super) fn add_aggregate(&mut self, name: &str, aggregate: Aggregate, level: usize) -> Variable {
        let variable = self.new_variable(name, aggregate.function != AggregateFunction::Count);
        self.facts(variable).level = level;
        self.levels[level].aggregates.push((variable, aggregate));
        variable
    }

    pub(super) fn aggregate_call(
        &mut self,
        name: &str,
        function: AggregateFunction,
        arguments: &Arguments<'_>,
        filter: Option<&ast::Expr>,
    ) -> Result<Aggregate> {
        let argument = self.aggregated(name, function, arguments)?;
        let filter = filter.map(|filter| self.in_clause(Clause::Filter, |binder| binder.condition(filter, "FILTER")));
        // Duplicates cannot change `min`, `max`, `bool_and` or `bool_or`, so `DISTINCT` is dropped for those.
        let distinct = arguments.distinct
            && matches!(function, AggregateFunction::Count | AggregateFunction::Sum | AggregateFunction::Avg);
        Ok(Aggregate { function, argument, distinct, filter: filter.transpose()? })
    }

    fn aggregated(&mut self, name: &str, function: AggregateFunction, arguments: &Arguments<'_>) -> Result<Expr> {
        if arguments.star && !arguments.distinct && function == AggregateFunction::Count {
            return Ok(Aggregate::count_rows().argument);
        }
        let untyped = match function {
            AggregateFunction::BoolAnd | AggregateFunction::BoolOr => Type::Bool,
            _ if Spread::named(name).is_some() => Type::Float8,
            _ => Type::Text,
        };
        let mut values = Vec::new();
        for operand in self.operands(arguments.values.iter().copied())? {
            let ty = operand.ty().unwrap_or(untyped);
            values.push(self.coerce(operand, ty, Coercion::Implicit)?);
        }
        match &values[..] {
            [value]
                if function.result_type(value.ty()).is_some()
                    && (value.ty().is_stored_in_order() || function == AggregateFunction::Count) =>
            {
                Ok(values.remove(0))
            }
            _ => {
                let types = values.iter().map(Expr::ty).join(", ");
                Err(Error::new(Code::UndefinedFunction, format!("function {name}({types}) does not exist"))
                    .with_hint("You might need to add explicit type casts."))
            }
        }
    }

    /// The level of the innermost query whose columns the aggregate reads. So in `(SELECT max(outer.x))`, it is the
    /// outer query that aggregates.
    pub(super) fn owner(&self, aggregate: &Aggregate) -> Result<usize> {
        let read: Vec<Variable> =
            aggregate.filter.iter().chain([&aggregate.argument]).flat_map(|expr| self.variables_behind(expr)).collect();
        let columns = read.iter().filter(|variable| variable.index() >= self.parameter_variables);
        let innermost = columns.map(|variable| self.variables[variable.index()].level).max();
        let owner = innermost.unwrap_or(self.levels.len() - 1);
        let level = &self.levels[owner];
        let complaint = if level.aggregates_any(&read) {
            "aggregate function calls cannot be nested".into()
        } else if level.windows.iter().any(|(variable, ..)| read.contains(variable)) {
            "aggregate function calls cannot contain window function calls".into()
        } else if !matches!(level.clause, Clause::Output | Clause::Having | Clause::Window) {
            format!("aggregate functions are not allowed in {}", level.clause.name())
        } else {
            return Ok(owner);
        };
        Err(Error::new(Code::Grouping, complaint))
    }
}
