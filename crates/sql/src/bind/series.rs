//! Functions in `FROM`, which may read the items before them.

use deltaflow_model::{Code, Error, Field, Result, Type};
use deltaflow_plan::{Operator, Relation};
use deltaflow_scalar::{Coercion, Expr};
use sqlparser::ast;

use super::operand::Operand;
use super::scope::{Column, Scope};
use super::{Binder, Query};
use crate::algebra::Rows;
use crate::errors::unsupported;
use crate::names;

/// How many rows a function gives, and its named columns, which read as column 0 how many rows came before.
struct Series {
    count: Expr,
    columns: Vec<(Option<&'static str>, Expr)>,
}

const BEFORE: Expr = Expr::Column(0, Type::Int8);

impl Binder<'_> {
    pub(super) fn table_function(
        &mut self,
        name: &str,
        arguments: Vec<Operand>,
        ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(Rows, Scope)> {
        let Series { count, mut columns } = match (name, arguments.len()) {
            ("generate_series", 2 | 3) => self.generate_series(arguments)?,
            (
                "jsonb_array_elements"
                | "jsonb_array_elements_text"
                | "jsonb_each"
                | "jsonb_each_text"
                | "jsonb_object_keys",
                1,
            ) => {
                let json = self.coerce(arguments[0].clone(), Type::Jsonb, Coercion::Implicit)?;
                parts_of_json(name, json)?
            }
            _ => return Err(unsupported(format_args!("FROM {name}(...)"))),
        };
        columns.extend(ordinality.then(|| (Some("ordinality"), BEFORE.shift_count(1))));
        let exprs = || columns.iter().map(|(_, expr)| expr);
        let source = self.with_subqueries(Rows::unit(), exprs().chain([&count]))?;
        let (input, count) = source.with([count.clone()]);
        let before = Expr::Column(input.width(), Type::Int8).shift_count(-1);
        let place = |expr: &Expr| {
            source.place(expr.clone().substitute(|at, ty| if at == 0 { before.clone() } else { Expr::Column(at, ty) }))
        };
        let relation =
            Relation::from(Operator::Series { input, count: count[0] }).project(exprs().map(place).collect());
        // A lone column goes by the function's alias.
        let own = alias.map_or(name.into(), |alias| names::folded(&alias.name));
        let field = |(name, expr): &(Option<&str>, Expr)| Field {
            name: name.unwrap_or(&own).into(),
            ty: expr.ty(),
            nullable: true,
        };
        let query = Query::unordered(relation, columns.iter().map(field).collect());
        let (rows, mut scope) = self.name_columns(&query, Some(name.into()), alias)?;
        // It may also be read by the alias when it has a name of its own.
        if let [only] = &scope.columns[..]
            && only.name != own
        {
            scope.synonyms.push(Column { name: own, expr: only.expr.clone() });
        }
        Ok((rows, scope))
    }

    fn generate_series(&mut self, mut arguments: Vec<Operand>) -> Result<Series> {
        let call = |name, left: &Expr, right: &Expr| Expr::call(name, vec![left.clone(), right.clone()]);
        let is_timed =
            |argument: &Operand| matches!(argument.ty(), Some(Type::Date | Type::Timestamp | Type::TimestampTz));
        if !arguments.iter().any(is_timed) {
            arguments.resize(3, Expr::number("1")?.into());
            let [first, last, step]: [Expr; 3] =
                self.unify("generate_series", arguments)?.try_into().expect("three went in");
            if !matches!(first.ty(), Type::Int4 | Type::Int8 | Type::Numeric(_)) {
                return Err(Error::new(
                    Code::UndefinedFunction,
                    format!("function generate_series({}) does not exist", first.ty()),
                ));
            }
            let wide = if first.ty() == Type::Int4 {
                first.clone().cast(Type::Int8, Coercion::Implicit)?
            } else {
                first.clone()
            };
            let value = call("+", &wide, &call("*", &BEFORE, &step)?)?;
            let value = if first.ty() == Type::Int4 { value.cast(Type::Int4, Coercion::Explicit)? } else { value };
            return Ok(Series { count: steps(call("-", &last, &wide)?, step)?, columns: vec![(None, value)] });
        }
        let step = arguments
            .drain(2..)
            .next()
            .map(|step| self.coerce(step, Type::Interval, Coercion::Implicit))
            .transpose()?;
        let Some(step) = step.map(Expr::fold).filter(|step| step.as_interval().is_some_and(|step| step.months == 0))
        else {
            return Err(unsupported("a series of times whose step is not a constant, or has months")
                .with_hint("Generate numbers, and multiply an interval by them."));
        };
        let mut ends = self.unify("generate_series", arguments)?;
        let ty = if ends[0].ty() == Type::Date { Type::TimestampTz } else { ends[0].ty() };
        let [last, first] = [(); 2].map(|()| ends.pop().expect("two went in").cast(ty, Coercion::Implicit));
        let (first, seconds) = (first?, |span| Expr::call("extract", vec![Expr::parse("epoch", Type::Text)?, span]));
        let count = steps(seconds(call("-", &last?, &first)?)?, seconds(step.clone())?)?;
        let micros = Expr::bigint(step.as_interval().and_then(|step| step.span().try_into().ok()).unwrap_or(0));
        Ok(Series {
            count,
            columns: vec![(None, first.shift(call("*", &BEFORE, &micros)?).cast(ty, Coercion::Explicit)?)],
        })
    }
}

fn parts_of_json(function: &str, json: Expr) -> Result<Series> {
    let index = BEFORE.cast(Type::Int4, Coercion::Explicit)?;
    let part = |of: &Expr, at: &Expr| {
        Expr::call(if function.ends_with("_text") { "->>" } else { "->" }, vec![of.clone(), at.clone()])
    };
    let (list, columns) = if function.starts_with("jsonb_array") {
        (json.clone(), vec![(Some("value"), part(&json, &index)?)])
    } else {
        let keys = json.clone().json_keys();
        let key = Expr::call("->>", vec![keys.clone(), index])?;
        let pair = vec![(Some("key"), key.clone()), (Some("value"), part(&json, &key)?)];
        (keys, if function == "jsonb_object_keys" { vec![(None, key)] } else { pair })
    };
    Ok(Series { count: Expr::call("jsonb_array_length", vec![list])?, columns })
}

/// How many multiples of `step`, from zero, don't pass `distance`.
fn steps(distance: Expr, step: Expr) -> Result<Expr> {
    let sign = |number: &Expr| Expr::call("sign", vec![number.clone().cast(Type::Numeric(None), Coercion::Implicit)?]);
    let is_backwards = Expr::call("<", vec![Expr::call("*", vec![sign(&distance)?, sign(&step)?])?, Expr::bigint(0)])?;
    let divide = if distance.ty() == Type::Int8 { "/" } else { "div" };
    let whole = Expr::call(divide, vec![distance, step])?.cast(Type::Int8, Coercion::Explicit)?;
    Ok(Expr::Case(vec![(is_backwards, Expr::bigint(0))], Box::new(whole.shift_count(1))))
}
