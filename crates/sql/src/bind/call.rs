//! Binds function calls by name, and dispatches aggregates and window functions to their modules.

use deltaflow_ir::AggregateFunction;
use deltaflow_model::{Code, Error, Result, Type};
use deltaflow_scalar::postgres::{TYPES, unconstrained};
use deltaflow_scalar::{Coercion, Expr};
use sqlparser::ast::{
    self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};

use super::Binder;
use super::aggregate::aggregate_named;
use super::hypothetical::is_hypothetical;
use super::operand::BoundOperand;
use super::ordered_set::is_ordered_set;
use super::record::with_rows_as_values;
use super::regression::is_regression;
use super::series::gives_values;
use super::spread::Spread;
use super::window::WINDOW_FUNCTIONS;
use crate::errors::{no_sequences, refuse_any, unsupported};
use crate::{names, system};

/// The result of `version()`. Drivers read PostgreSQL's version from it, to learn what they may send.
const VERSION: &str = concat!("PostgreSQL 15.0 (DeltaFlow ", env!("CARGO_PKG_VERSION"), ")");

/// Functions that are refused because their results do not follow from the log, so replicas would disagree.
const VOLATILE: [&str; 5] = ["random", "gen_random_uuid", "clock_timestamp", "timeofday", "setseed"];

/// The arguments and modifiers between a call's parentheses.
#[derive(Default)]
pub(super) struct Arguments<'s> {
    pub values: Vec<&'s ast::Expr>,
    pub star: bool,
    pub distinct: bool,
    pub order: &'s [ast::OrderByExpr],
}

impl Binder<'_> {
    pub(super) fn function(&mut self, call: &ast::Function) -> Result<Expr> {
        let name = names::builtin(&call.name);
        if let Some(call) = with_rows_as_values(call) {
            return self.function(&call);
        }
        if name == "make_interval"
            && let FunctionArguments::List(list) = &call.args
            && call.over.is_none()
        {
            return self.make_interval(&list.args);
        }
        if let ("array", FunctionArguments::Subquery(query)) = (&*name, &call.args) {
            return self.array_of_rows(query);
        }
        if gives_values(&call.name) {
            return Ok(self.each_row_of(call)?.remove(0).1);
        }
        if is_ordered_set(&name) {
            return self.ordered_set(&name, call);
        }
        if !call.within_group.is_empty() && is_hypothetical(&name) {
            return self.hypothetical(&name, call);
        }
        let arguments = arguments(call)?;
        if matches!(
            &*name,
            "string_agg" | "array_agg" | "json_agg" | "jsonb_agg" | "json_object_agg" | "jsonb_object_agg"
        ) {
            return self.list(&name, &arguments, call, AggregateFunction::List);
        }
        if let Some(spread) = Spread::named(&name) {
            return self.spread(spread, &name, &arguments, call);
        }
        if is_regression(&name) {
            return self.regression(&name, &arguments, call);
        }
        if let Some(window) = &call.over {
            return self.window_function(&name, &arguments, call.filter.as_deref(), window);
        }
        if let Some(function) = aggregate_named(&name) {
            return self.aggregate(&name, function, &arguments, call.filter.as_deref());
        }
        let misused = |message: String| Err(Error::new(Code::WrongObjectType, message));
        if WINDOW_FUNCTIONS.contains(&&*name) {
            return misused(format!("window function {name} requires an OVER clause"));
        }
        if let Some(entropy) = self.level().entropy.clone().filter(|_| arguments.values.is_empty()) {
            match name.strip_prefix("public.").unwrap_or(&name) {
                "gen_random_uuid" | "uuid_generate_v4" => {
                    return Ok(entropy.random_uuid(self.new_variable("?column?", false).index()));
                }
                "clock_timestamp" => return Ok(self.statement_time.clone()),
                _ => {}
            }
        }
        if name == "nextval" {
            return Err(no_sequences());
        }
        if VOLATILE.contains(&&*name) {
            return Err(volatile(&name));
        }
        let expr = match self.about_the_system(&name) {
            Some(value) if arguments.values.is_empty() => value?,
            Some(value)
                if let [decimals] = arguments.values[..]
                    && matches!(&*name, "current_timestamp" | "localtimestamp" | "localtime") =>
            {
                value?.round_time(self.count(Some(decimals), "a precision")?.unwrap_or(6).min(6) as u8)
            }
            _ if name == "current_setting" => self.current_setting(&arguments.values)?,
            _ if name == "set_config" => self.set_config(&arguments.values)?,
            _ if let Some(function) = system::function(&name, arguments.values.len()) => {
                let arguments = self.operands(arguments.values)?;
                self.system_function(function, arguments)?
            }
            _ if name == "grouping" => self.grouping(&arguments)?,
            _ if let Some(ty) = json_made_by(&name) => {
                let values =
                    arguments.values.iter().map(|value| self.json_argument(value, ty)).collect::<Result<_>>()?;
                self.apply(if name == "row_to_json" { "to_json" } else { &name }, values)?
            }
            _ if let ("pg_typeof", [value]) = (&*name, &arguments.values[..]) => {
                let ty = self.operand(value)?.ty().map_or("unknown".into(), |ty| unconstrained(ty).to_string());
                Expr::Literal((*ty.replace("bpchar", "character")).into(), Type::Text)
            }
            _ if let ("pg_input_is_valid", [text, ty]) = (&*name, &arguments.values[..]) => {
                self.input_is_valid(text, ty)?
            }
            // The name of a type, called with one argument, is a cast.
            _ if let ([value], Some(known)) =
                (&arguments.values[..], TYPES.iter().find(|known| known.name == name && !known.ty.is_of_catalog())) =>
            {
                match self.operand(value)? {
                    // Only a literal takes the type at once. A parameter goes to the function that converts to it.
                    value @ BoundOperand::Parameter(_) if known.ty == Type::Date => self.apply(&name, vec![value])?,
                    value => self.coerce(value, known.ty, Coercion::Explicit)?,
                }
            }
            _ => self.call(&name, arguments.values)?,
        };
        let modifiers = [(arguments.star, "*"), (arguments.distinct, "DISTINCT"), (call.filter.is_some(), "FILTER")];
        match modifiers.into_iter().find(|(present, _)| *present) {
            Some((_, modifier)) => misused(format!("{modifier} specified, but {name} is not an aggregate function")),
            None => Ok(expr),
        }
    }

    /// Binds `make_interval`, the only function that accepts named arguments.
    fn make_interval(&mut self, given: &[FunctionArg]) -> Result<Expr> {
        const FIELDS: [&str; 7] = ["years", "months", "weeks", "days", "hours", "mins", "secs"];
        let mut counts = vec![None; FIELDS.len()];
        for (position, argument) in given.iter().enumerate() {
            let named = |name| FIELDS.iter().position(|field| *field == names::folded(name));
            let (field, count) = match argument {
                FunctionArg::Unnamed(count) => (Some(position), count),
                FunctionArg::Named { name, arg, .. }
                | FunctionArg::ExprNamed { name: ast::Expr::Identifier(name), arg, .. } => (named(name), arg),
                FunctionArg::ExprNamed { arg, .. } => (None, arg),
            };
            let (Some(slot @ None), FunctionArgExpr::Expr(count)) =
                (field.and_then(|field| counts.get_mut(field)), count)
            else {
                return Err(Error::new(Code::UndefinedFunction, format!("make_interval does not take {argument}")));
            };
            *slot = Some(self.operand(count)?);
        }
        self.apply(
            "make_interval",
            counts.into_iter().map(|count| count.unwrap_or(BoundOperand::Quoted("0".into()))).collect(),
        )
    }

    /// Binds a lone name: a column, or a function without parentheses that the parser does not know.
    pub(super) fn bare_name(&mut self, name: &ast::Ident) -> Result<Expr> {
        let folded = names::folded(name);
        let is_keyword = name.quote_style.is_none() && matches!(&*folded, "current_schema" | "current_role");
        self.about_the_system(&folded).filter(|_| is_keyword).unwrap_or_else(|| self.column(&folded))
    }

    fn about_the_system(&mut self, name: &str) -> Option<Result<Expr>> {
        let text = |text: &str| Ok(Expr::Literal(text.into(), Type::Text));
        Some(match name {
            "now" | "current_timestamp" | "transaction_timestamp" => Ok(self.now.clone()),
            "statement_timestamp" => Ok(self.statement_time.clone()),
            "localtimestamp" => self.coerce(self.now.clone().into(), Type::Timestamp, Coercion::Explicit),
            "current_date" => self.coerce(self.now.clone().into(), Type::Date, Coercion::Explicit),
            "version" => text(VERSION),
            "pg_backend_pid" => self.process_id(),
            "localtime" => self.coerce(self.now.clone().into(), Type::Time, Coercion::Explicit),
            "current_database" | "current_catalog" => text(names::DATABASE),
            "current_schema" | "current_user" | "current_role" | "session_user" | "user"
                if self.settings.is_none() && self.subscriber.is_none() =>
            {
                Err(unsupported(format_args!("{name} in a view, a default or a constraint"))
                    .with_detail("It would have one value for all who read or write.")
                    .with_hint("Put it in the statement that reads or writes, or write its value out."))
            }
            "current_schema" => {
                self.reads_catalog = true;
                self.catalog.searched_schemas().next().map_or(Ok(Expr::null(Type::Text)), text)
            }
            // All administrators share their live queries, whether they have a role's token or the server's own.
            "current_user" | "current_role" | "session_user" | "user"
                if self.subscriber == Some(deltaflow_catalog::ADMIN) =>
            {
                Err(unsupported(format_args!("{name} in an administrator's subscription")))
            }
            "current_user" | "current_role" | "session_user" | "user" => {
                let role = self.settings.and_then(|settings| settings.role.as_deref());
                text(role.or(self.subscriber).unwrap_or(names::DATABASE))
            }
            _ => return None,
        })
    }
}

pub(super) fn arguments(call: &ast::Function) -> Result<Arguments<'_>> {
    refuse_any(&[
        (!call.within_group.is_empty(), "WITHIN GROUP"),
        (call.null_treatment.is_some(), "IGNORE NULLS or RESPECT NULLS"),
        (call.parameters != FunctionArguments::None, "a second list of arguments"),
    ])?;
    let list = match &call.args {
        FunctionArguments::None => return Ok(Arguments::default()),
        FunctionArguments::Subquery(_) => return Err(unsupported(format_args!("{}(SELECT ...)", call.name))),
        FunctionArguments::List(list) => list,
    };
    let order = match &list.clauses[..] {
        [] => &[][..],
        [FunctionArgumentClause::OrderBy(order)] if names::builtin(&call.name).ends_with("_agg") => order,
        // The order cannot change what these aggregates give.
        [FunctionArgumentClause::OrderBy(_)] if aggregate_named(&names::builtin(&call.name)).is_some() => &[],
        [clause, ..] => return Err(unsupported(format_args!("{}(... {clause})", call.name))),
    };
    let distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    if let [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)] = list.args[..] {
        return Ok(Arguments { values: Vec::new(), star: true, distinct, order });
    }
    Ok(Arguments { values: plain_arguments(&list.args)?, star: false, distinct, order })
}

pub(super) fn plain_arguments(list: &[FunctionArg]) -> Result<Vec<&ast::Expr>> {
    let values = list.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) => Ok(value),
        other => Err(unsupported(format_args!("the argument {other}"))),
    });
    values.collect()
}

/// The type of JSON that a function makes, if it is one that takes a row for an object.
fn json_made_by(name: &str) -> Option<Type> {
    match name {
        "to_json" | "row_to_json" | "json_build_object" | "json_build_array" => Some(Type::Json),
        "to_jsonb" | "jsonb_build_object" | "jsonb_build_array" => Some(Type::Jsonb),
        _ => None,
    }
}

fn volatile(name: &str) -> Error {
    Error::new(Code::NotMaintainable, format!("{name}() is not supported"))
        .with_detail(format!("The query calls {name}(), so a deleted row could not retract the value it produced."))
        .with_hint("Derive it from the row, such as id % 100, or store it in a column when you insert.")
}
