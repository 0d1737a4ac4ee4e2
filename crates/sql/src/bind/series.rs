//! Set-returning functions, both in `FROM`, where they may read the items before them, and in the select list.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Field, Result, Type};
use deltaflow_scalar::{Coercion, Comparison, Expr, array};
use sqlparser::ast;

use super::call::arguments;
use super::collation::DerivedCollation;
use super::operand::BoundOperand;
use super::scope::{Scope, ScopeColumn};
use super::{Binder, Clause, Query};
use crate::algebra::{LogicalRows, Variable};
use crate::errors::{refuse_any, unsupported};
use crate::names;

/// The number of rows that a set-returning function gives, and its columns, which may read [`BEFORE`].
struct SeriesFunction {
    count: Expr,
    columns: Vec<(Option<&'static str>, Expr)>,
}

/// Stands for the number of rows that the function has given before the current one.
const BEFORE: Expr = Expr::Column(0, Type::Int8);

/// The set-returning functions that give one column.
const OF_VALUES: [&str; 12] = [
    "generate_series",
    "generate_subscripts",
    "unnest",
    "json_array_elements",
    "json_array_elements_text",
    "json_object_keys",
    "jsonb_array_elements",
    "jsonb_array_elements_text",
    "jsonb_object_keys",
    "regexp_matches",
    "regexp_split_to_table",
    "string_to_table",
];
/// The set-returning functions that give several columns. JDBC uses the last to number the elements of an array.
const OF_RECORDS: [&str; 5] =
    ["json_each", "json_each_text", "jsonb_each", "jsonb_each_text", "information_schema._pg_expandarray"];

pub(super) fn is_set_returning(name: &str) -> bool {
    OF_VALUES.contains(&name) || OF_RECORDS.contains(&name)
}

pub(super) fn gives_values(function: &ast::ObjectName) -> bool {
    OF_VALUES.contains(&&*names::builtin(function))
}

pub(super) fn gives_records(function: &ast::ObjectName) -> bool {
    OF_RECORDS.contains(&&*names::builtin(function))
}

impl Binder<'_> {
    pub(super) fn table_function(
        &mut self,
        name: &str,
        arguments: Vec<(BoundOperand, DerivedCollation)>,
        ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(LogicalRows, Scope)> {
        let (arguments, each): (Vec<_>, Vec<_>) = arguments.into_iter().unzip();
        let (function, together) = self.deriving(|binder| {
            binder.note_collation(DerivedCollation::of_all(each.iter().copied()));
            binder.series(name, arguments)
        })?;
        let collations = if name == "unnest" { each } else { vec![together; function.columns.len()] };
        self.rows_of(name, function, collations, ordinality, alias)
    }

    /// Binds an ordinary function in `FROM`, which gives one row of one column.
    pub(super) fn one_row_function(
        &mut self,
        name: &ast::ObjectName,
        arguments: &[ast::FunctionArg],
        ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(LogicalRows, Scope)> {
        let list =
            ast::FunctionArgumentList { duplicate_treatment: None, args: arguments.to_vec(), clauses: Vec::new() };
        let call = ast::Function {
            name: name.clone(),
            uses_odbc_syntax: false,
            parameters: ast::FunctionArguments::None,
            args: ast::FunctionArguments::List(list),
            filter: None,
            null_treatment: None,
            over: None,
            within_group: Vec::new(),
        };
        let (value, collation) = self.deriving(|binder| binder.expr(&ast::Expr::Function(call)))?;
        let function = SeriesFunction { count: Expr::bigint(1), columns: vec![(None, value)] };
        self.rows_of(&names::builtin(name), function, vec![collation], ordinality, alias)
    }

    fn rows_of(
        &mut self,
        name: &str,
        SeriesFunction { count, mut columns }: SeriesFunction,
        collations: Vec<DerivedCollation>,
        ordinality: bool,
        alias: Option<&ast::TableAlias>,
    ) -> Result<(LogicalRows, Scope)> {
        // The ordinality orders the rows, so its column is kept even if the query does not ask for it.
        let visible = columns.len() + usize::from(ordinality);
        columns.push((Some("ordinality"), BEFORE.shift_count(1)));
        let exprs = || columns.iter().map(|(_, expr)| expr);
        let source = self.with_subqueries(LogicalRows::unit(), exprs().chain([&count]))?;
        let (input, count) = source.with([count.clone()]);
        let before = Expr::Column(input.width(), Type::Int8).shift_count(-1);
        let place = |expr: &Expr| source.place(with_before(expr.clone(), &before));
        let relation =
            Relation::from(Operator::Series { input, count: count[0] }).project(exprs().map(place).collect());
        // A column without a name of its own takes the function's alias.
        let own = alias.map_or(name.into(), |alias| names::folded(&alias.name));
        let field = |(name, expr): &(Option<&str>, Expr)| Field {
            name: name.unwrap_or(&own).into(),
            ty: expr.ty(),
            nullable: true,
        };
        let query =
            Query { collations, ..Query::by_position(relation, columns[..visible].iter().map(field).collect()) };
        let (rows, mut scope) = self.name_with_order(&query, Some(name.into()), alias)?;
        scope.ranges[0].is_scalar = scope.columns.len() == 1;
        // A single column that has a name of its own can also be read by the alias.
        if let [only] = &scope.columns[..]
            && only.name != own
        {
            scope.synonyms.push(ScopeColumn { name: own, ..only.clone() });
        }
        Ok((rows, scope))
    }

    /// Binds the columns of a set-returning function in the select list. Several such functions advance together, and
    /// the shorter ones are padded with nulls.
    pub(super) fn each_row_of(&mut self, call: &ast::Function) -> Result<Vec<(&'static str, Expr)>> {
        let arguments = arguments(call)?;
        let clause = self.level().clause;
        if clause != Clause::Output {
            return Err(unsupported(format_args!("a set-returning function in {}", clause.name())));
        }
        let is_modified = arguments.distinct || call.filter.is_some() || call.over.is_some();
        refuse_any(&[(is_modified, "DISTINCT, FILTER or OVER on a set-returning function")])?;
        let arguments = self.operands(arguments.values)?;
        let SeriesFunction { count, columns } = self.series(&names::builtin(&call.name), arguments)?;
        let (before, mut counts) =
            self.level().series.take().unwrap_or_else(|| (self.new_variable("?column?", false), Vec::new()));
        let count = count.cast(Type::Int8, Coercion::Implicit)?;
        counts.push(count.clone());
        self.level().series = Some((before, counts));
        let before = before.read(Type::Int8);
        let has_more = Expr::call("<", vec![before.clone(), count])?;
        let column = |(name, expr): (Option<&'static str>, Expr)| {
            let value = with_before(expr, &before);
            let null = Box::new(Expr::null(value.ty()));
            (name.unwrap_or_default(), Expr::Case(vec![(has_more.clone(), value)], null))
        };
        Ok(columns.into_iter().map(column).collect())
    }

    /// Takes the select list's set-returning functions from the level. Fails if anything that is computed before them
    /// reads them.
    pub(super) fn take_series(&mut self, keys: &[Expr]) -> Result<Option<(Variable, Vec<Expr>)>> {
        let Some((before, counts)) = self.level().series.take() else { return Ok(None) };
        let level = self.level();
        let mut earlier = [keys, &counts].concat();
        earlier.extend(level.aggregates.iter_mut().flat_map(|(_, call)| call.exprs_mut()).map(|expr| expr.clone()));
        for (_, over, call) in &mut level.windows {
            earlier.extend(over.exprs_mut().chain(call.exprs_mut()).map(|expr| expr.clone()));
        }
        let is_nested = earlier.iter().any(|expr| self.variables_behind(expr).contains(&before));
        refuse_any(&[(is_nested, "a set-returning function inside another, an aggregate, a window or GROUP BY")])?;
        Ok(Some((before, counts)))
    }

    /// Repeats each row as many times as the longest series has rows, and numbers the copies.
    pub(super) fn with_series(
        &self,
        rows: LogicalRows,
        (before, counts): (Variable, Vec<Expr>),
    ) -> Result<LogicalRows> {
        let source = self.with_subqueries(rows.clone(), &counts)?;
        let (input, longest) = source.with([Expr::call("greatest", counts)?]);
        let columns = [rows.relation.columns(), vec![Expr::Column(input.width(), Type::Int8).shift_count(-1)]].concat();
        let relation = Relation::from(Operator::Series { input, count: longest[0] }).project(columns);
        Ok(LogicalRows { relation, variables: [rows.variables, vec![before]].concat() })
    }

    fn series(&mut self, name: &str, mut arguments: Vec<BoundOperand>) -> Result<SeriesFunction> {
        match (name, arguments.len()) {
            ("generate_series", 2 | 3) => self.generate_series(arguments),
            ("unnest" | "information_schema._pg_expandarray", 1) | ("generate_subscripts", 2) => {
                arguments.resize(2, Expr::number("1")?.into());
                let mut array = self.settle(arguments[0].clone())?;
                array.adapt_vector_for(name);
                let count = self.apply("array_length", arguments)?;
                parts_of_array(name, array, count)
            }
            // Several arrays advance together, and the shorter ones are padded with nulls.
            ("unnest", 2..) => {
                let each: Vec<SeriesFunction> =
                    arguments.into_iter().map(|array| self.series(name, vec![array])).collect::<Result<_>>()?;
                let count = Expr::call("greatest", each.iter().map(|series| series.count.clone()).collect())?;
                let columns =
                    each.into_iter().flat_map(|series| series.columns).map(|(_, value)| (Some("unnest"), value));
                Ok(SeriesFunction { count, columns: columns.collect() })
            }
            ("regexp_split_to_table" | "string_to_table", _) => {
                let array = self.apply(&name.replace("table", "array"), arguments)?.fold();
                self.series("unnest", vec![array.into()])
            }
            ("regexp_matches", 2 | 3) => {
                let texts = arguments.into_iter().map(|text| self.coerce(text, Type::Text, Coercion::Implicit));
                let texts = texts.collect::<Result<_>>()?;
                let [count, groups] = Expr::regexp_matches(texts, BEFORE.shift_count(1), self.alphabet()?)?;
                Ok(SeriesFunction { count, columns: vec![(None, groups)] })
            }
            (_, 1) if name.starts_with("json") => {
                let ty = if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json };
                parts_of_json(name, self.coerce(arguments.remove(0), ty, Coercion::Implicit)?)
            }
            (_, count) => Err(unsupported(format_args!("{name} with {count} arguments"))),
        }
    }

    fn generate_series(&mut self, arguments: Vec<BoundOperand>) -> Result<SeriesFunction> {
        let call = |name, left: &Expr, right: &Expr| Expr::call(name, vec![left.clone(), right.clone()]);
        let mut arguments = self.suited("generate_series", arguments)?;
        if !matches!(arguments[0].ty(), Type::Timestamp | Type::TimestampTz) {
            arguments.resize(3, Expr::number("1")?);
            let arguments = arguments.into_iter().map(BoundOperand::Typed).collect();
            let [first, last, step]: [Expr; 3] =
                self.unify("generate_series", arguments)?.try_into().expect("three went in");
            // The distance between two values may not fit in their own type.
            let wider = if first.ty() == Type::Int4 { Type::Int8 } else { Type::Numeric(None) };
            let wide = match first.ty() {
                Type::Numeric(_) => first.clone(),
                _ => first.clone().cast(wider, Coercion::Implicit)?,
            };
            let value = match first.ty() {
                Type::Int8 => bigint_after_steps(&first, &step)?,
                _ => call("+", &wide, &call("*", &BEFORE, &step)?)?,
            };
            let value = match first.ty() {
                Type::Int4 => value.cast(Type::Int4, Coercion::Explicit)?,
                // The first value keeps its own number of decimals.
                Type::Numeric(_) => {
                    let open = |number: Expr| number.cast(Type::Numeric(None), Coercion::Implicit);
                    let is_first = BEFORE.compare(Comparison::Eq, Expr::bigint(0));
                    Expr::Case(vec![(is_first, open(first)?)], Box::new(open(value)?))
                }
                _ => value,
            };
            return Ok(SeriesFunction { count: steps(call("-", &last, &wide)?, step)?, columns: vec![(None, value)] });
        }
        let [first, last, step]: [Expr; 3] = arguments.try_into().expect("a series of times has a step");
        let step = step.fold();
        let ty = first.ty();
        // A month has no fixed length, and nor has a day in most zones. Such a series is made one step at a time.
        let has_uneven_days = ty == Type::TimestampTz && self.times.has_uneven_days();
        if step.as_interval().is_none_or(|step| step.months != 0 || step.days != 0 && has_uneven_days) {
            return self.series("unnest", vec![self.times.time_series(first, last, step)?.into()]);
        }
        let seconds = |span| Expr::call("extract", vec![Expr::parse("epoch", Type::Text)?, span]);
        let count = steps(seconds(call("-", &last, &first)?)?, seconds(step.clone())?)?;
        let micros = Expr::bigint(step.as_interval().and_then(|step| step.span().try_into().ok()).unwrap_or(0));
        Ok(SeriesFunction {
            count,
            columns: vec![(None, first.shift(call("*", &BEFORE, &micros)?).cast(ty, Coercion::Explicit)?)],
        })
    }
}

fn with_before(column: Expr, before: &Expr) -> Expr {
    column.substitute(|at, ty| if at == 0 { before.clone() } else { Expr::Column(at, ty) })
}

fn parts_of_array(function: &str, array: Expr, count: Expr) -> Result<SeriesFunction> {
    let counted_from = |first| BEFORE.shift_count(first).cast(Type::Int4, Coercion::Explicit);
    let subscript = counted_from(array::first_subscript(array.ty()))?;
    let element = Expr::call("subscript", vec![array, subscript.clone()])?;
    let columns = match function {
        "unnest" => vec![(None, element)],
        "generate_subscripts" => vec![(None, subscript)],
        _ => vec![(Some("x"), element), (Some("n"), counted_from(1)?)],
    };
    Ok(SeriesFunction { count, columns })
}

fn parts_of_json(function: &str, json: Expr) -> Result<SeriesFunction> {
    let index = BEFORE.cast(Type::Int4, Coercion::Explicit)?;
    let part = |of: &Expr, at: &Expr| {
        Expr::call(if function.ends_with("_text") { "->>" } else { "->" }, vec![of.clone(), at.clone()])
    };
    let length = if json.ty() == Type::Jsonb { "jsonb_array_length" } else { "json_array_length" };
    let (list, columns) = if function.contains("_array_") {
        (json.clone(), vec![(Some("value"), part(&json, &index)?)])
    } else {
        let keys = json.clone().json_keys();
        let key = Expr::call("->>", vec![keys.clone(), index.clone()])?;
        let pair = vec![(Some("key"), key.clone()), (Some("value"), part(&json.json_values(), &index)?)];
        (keys, if function.ends_with("_object_keys") { vec![(None, key)] } else { pair })
    };
    Ok(SeriesFunction { count: Expr::call(length, vec![list])?, columns })
}

/// The `bigint` that is [`BEFORE`] steps after `first`.
///
/// That distance may be up to 2^64, so it is covered in two equal halves and perhaps one more step. Each part is below
/// 2^63, and each sum lies between `first` and the result. For example, 5 steps are taken as 2, 2 and 1.
fn bigint_after_steps(first: &Expr, step: &Expr) -> Result<Expr> {
    let part = |operator| Expr::call(operator, vec![BEFORE, Expr::bigint(2)]);
    // With a step of one, the distance is no more than the number of rows.
    let is_unit = matches!(step.as_word(), Some(1 | -1));
    let counts = if is_unit { vec![BEFORE] } else { vec![part("/")?, part("/")?, part("%")?] };
    let advance = |from, count| Expr::call("+", vec![from, Expr::call("*", vec![count, step.clone()])?]);
    counts.into_iter().try_fold(first.clone(), advance)
}

/// The number of multiples of `step`, from zero, that do not pass `distance`.
fn steps(distance: Expr, step: Expr) -> Result<Expr> {
    let sign = |number: &Expr| Expr::call("sign", vec![number.clone().cast(Type::Numeric(None), Coercion::Implicit)?]);
    let is_backwards = Expr::call("<", vec![Expr::call("*", vec![sign(&distance)?, sign(&step)?])?, Expr::bigint(0)])?;
    let divide = if distance.ty() == Type::Int8 { "/" } else { "div" };
    let whole = Expr::call(divide, vec![distance, step])?.cast(Type::Int8, Coercion::Explicit)?;
    Ok(Expr::Case(vec![(is_backwards, Expr::bigint(0))], Box::new(whole.shift_count(1))))
}
