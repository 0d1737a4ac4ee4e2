//! The window functions `row_number`, `rank` and `dense_rank`.

use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_plan::{Operator, Ranking, Relation, Window};
use deltaflow_scalar::Expr;
use itertools::Itertools;
use sqlparser::ast::{self, NamedWindowExpr, WindowSpec, WindowType};

use super::call::Arguments;
use super::order::Ordering;
use super::{Binder, Clause};
use crate::algebra::{Rows, Variable, project};
use crate::errors::syntax;
use crate::names;

#[derive(PartialEq)]
pub(super) struct WindowCall {
    ranking: Ranking,
    partition: Vec<Expr>,
    order: Vec<Ordering>,
}

impl WindowCall {
    pub(super) fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.partition.iter_mut().chain(self.order.iter_mut().map(|ordering| &mut ordering.expr))
    }
}

pub(super) fn ranking_named(name: &str) -> Option<Ranking> {
    match name {
        "row_number" => Some(Ranking::RowNumber),
        "rank" => Some(Ranking::Rank),
        "dense_rank" => Some(Ranking::DenseRank),
        _ => None,
    }
}

impl Binder<'_> {
    /// The `WINDOW` clause.
    pub(super) fn name_windows(&mut self, definitions: &[ast::NamedWindowDefinition]) -> Result<()> {
        for ast::NamedWindowDefinition(name, definition) in definitions {
            let window = match definition {
                NamedWindowExpr::NamedWindow(base) => self.named_window(base)?,
                NamedWindowExpr::WindowSpec(window) => self.spelled_out(window)?,
            };
            self.level().named_windows.push((names::folded(name), window));
        }
        Ok(())
    }

    pub(super) fn window_function(&mut self, name: &str, arguments: &Arguments<'_>, over: &WindowType) -> Result<Expr> {
        let ranking = ranking_named(name).ok_or_else(|| not_a_ranking(name))?;
        if !arguments.values.is_empty() {
            return Err(Error::new(Code::UndefinedFunction, format!("window function {name} takes no arguments")));
        }
        let clause = self.level().clause;
        if clause != Clause::Output {
            return Err(Error::new(Code::Windowing, format!("window functions are not allowed in {}", clause.name()))
                .with_hint("Compute it in a subquery, and refer to it from outside."));
        }
        let window = match over {
            WindowType::NamedWindow(name) => self.named_window(name)?,
            WindowType::WindowSpec(window) => self.spelled_out(window)?,
        };
        let call = self.in_clause(Clause::Window, |binder| {
            let partition = window.partition_by.iter().map(|key| binder.expr(key)).try_collect()?;
            let order =
                window.order_by.iter().map(|item| Ordering::new(binder.expr(&item.expr)?, item)).try_collect()?;
            Ok(WindowCall { ranking, partition, order })
        })?;
        if let Some((variable, _)) = self.level().windows.iter().find(|(_, other)| *other == call) {
            return Ok(variable.read(Type::Int8));
        }
        let variable = self.new_variable(name, false);
        self.level().windows.push((variable, call));
        Ok(variable.read(Type::Int8))
    }

    /// Adds the column that `variable` names.
    pub(super) fn number(&mut self, rows: Rows, variable: Variable, call: WindowCall) -> Result<Rows> {
        let keys = call.partition.iter().chain(call.order.iter().map(|ordering| &ordering.expr));
        let (input, mut group) =
            self.with_subqueries(rows.clone(), keys.clone())?.with(keys.cloned().map(Expr::canonical));
        let sorted_by = group.split_off(call.partition.len());
        let order = call.order.iter().zip(sorted_by).map(|(ordering, column)| ordering.at(column)).collect();
        let place = input.width();
        let numbered: Relation =
            Operator::Number { input, window: Window { group, order, ranking: call.ranking } }.into();
        let columns = rows.relation.columns().into_iter().chain([numbered.column(place)]).collect();
        Ok(Rows { relation: project(numbered, columns), variables: [rows.variables, vec![variable]].concat() })
    }

    fn named_window(&mut self, name: &ast::Ident) -> Result<WindowSpec> {
        let name = names::folded(name);
        let found = self.level().named_windows.iter().find(|(known, _)| *known == name);
        let missing = || Error::new(Code::UndefinedObject, format!("window \"{name}\" does not exist"));
        found.map(|(_, window)| window.clone()).ok_or_else(missing)
    }

    /// With the clauses that it takes from the window it is based on. Its frame is nothing to a ranking.
    fn spelled_out(&mut self, window: &WindowSpec) -> Result<WindowSpec> {
        let Some(name) = &window.window_name else { return Ok(window.clone()) };
        let mut base = self.named_window(name)?;
        if !window.partition_by.is_empty() || (!window.order_by.is_empty() && !base.order_by.is_empty()) {
            return Err(syntax(format!("cannot override the PARTITION BY or ORDER BY of window \"{name}\"")));
        }
        base.order_by.extend(window.order_by.iter().cloned());
        Ok(base)
    }
}

fn not_a_ranking(name: &str) -> Error {
    Error::new(Code::NotMaintainable, format!("{name}() is not supported as a window function"))
        .with_detail(format!("The query calls {name}() OVER, and only row_number, rank and dense_rank take a window."))
        .with_hint("Join to a GROUP BY over the partition, or use a correlated subquery.")
}
