//! The same rows in a chunk and in PostgreSQL, and the comparison of an expression's results over them.

use deltaflow_model::{Chunk, Code, Error, Locale, Type, Value, ValueRef};
use deltaflow_scalar::text::LocalTime;
use deltaflow_scalar::{Expr, MAX_PRECISION, Map, Mapped, text};
use deltaflow_tests::dice::Dice;
use deltaflow_tests::postgres::Postgres;
use itertools::Itertools;
use postgres::Client;

use crate::term::{TIMES, Term, times};
use crate::values::{self, CREATE_ENUM, TYPES};

/// Gives an expression's text for each row, or `!` and the SQLSTATE of the row's error.
const EACH_ROW: &str = "
    CREATE FUNCTION pg_temp.each_row(expression text, first int, last int) RETURNS text[] LANGUAGE plpgsql AS $$
    DECLARE answers text[];
    BEGIN
        EXECUTE format('SELECT array_agg(CASE WHEN e IS NULL THEN ''NULL'' ELSE concat(e) END ORDER BY id)
                        FROM (SELECT id, %s AS e FROM sample WHERE id BETWEEN $1 AND $2 OFFSET 0) s', expression)
        INTO answers USING first, last;
        RETURN answers;
    EXCEPTION WHEN OTHERS THEN
        IF first = last THEN RETURN ARRAY['!' || SQLSTATE]; END IF;
        RETURN ARRAY(SELECT (pg_temp.each_row(expression, id, id))[1] FROM generate_series(first, last) id);
    END $$";

pub(crate) struct Sample {
    client: Client,
    rows: Chunk,
    mismatches: Vec<String>,
    /// Whether it has infinite times and numeric `NaN`s, for which we may fail where PostgreSQL gives no number.
    has_infinities: bool,
}

/// How closely the two sides must agree.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Agreement {
    /// On whether it is well typed, and on each row's text or error.
    Exact,
    /// Likewise, but for the last digits of a number.
    Close,
    /// As `Exact`, except that the two may compute different parts of it: see [`Sample::explains_failure`].
    Nested,
}

impl Sample {
    pub(crate) fn new(postgres: &Postgres, dice: &Dice, rows: usize) -> Self {
        Self::of_values(postgres, dice, rows, values::of)
    }

    /// A sample in which about a third of the times are infinite, and a fifth of the numerics are `NaN`.
    pub(crate) fn with_infinities(postgres: &Postgres, dice: &Dice, rows: usize) -> Self {
        let values = |ty| [values::of(ty), values::not_finite(ty).repeat(3)].concat();
        Self { has_infinities: true, ..Self::of_values(postgres, dice, rows, values) }
    }

    /// A sample whose terms are built, computed and printed in `locale` on this thread. It has times near changes of clocks.
    pub(crate) fn in_locale(postgres: &Postgres, dice: &Dice, rows: usize, locale: &Locale) -> Self {
        let mut sample = Self::of_values(postgres, dice, rows, |ty| [values::of(ty), values::of_zones(ty)].concat());
        let settings = format!("SET TIME ZONE '{}'; SET DateStyle = {}", locale.zone_name(), locale.date_order_name());
        sample.client.batch_execute(&settings).expect("PostgreSQL has the zone");
        TIMES.set(LocalTime::of(locale));
        sample
    }

    fn of_values(postgres: &Postgres, dice: &Dice, rows: usize, values: fn(Type) -> Vec<&'static str>) -> Self {
        let types = TYPES.repeat(3);
        let cell = |&ty: &Type| (!dice.percent(7)).then(|| dice.pick(&values(ty)));
        let texts: Vec<Vec<Option<&str>>> = (0..rows).map(|_| types.iter().map(cell).collect()).collect();

        let columns = types.iter().enumerate().map(|(index, ty)| format!("c{index} {ty}")).join(", ");
        let quoted = |text: &Option<&str>| text.map_or("NULL".into(), |text| format!("'{text}'"));
        let tuples = texts.iter().enumerate().map(|(id, row)| format!("({id}, {})", row.iter().map(quoted).join(", ")));
        let mut client = postgres.new_database();
        let script = format!(
            "{CREATE_ENUM}; CREATE TEMP TABLE sample (id int, {columns}); INSERT INTO sample VALUES {}",
            tuples.format(", ")
        );
        client.batch_execute(&format!("{script}; {EACH_ROW}")).expect("PostgreSQL takes the sample");

        let value = |(text, &ty): (&Option<&str>, &Type)| {
            text.map_or(Value::Null, |text| text::parse(text, ty, &mut Vec::new()).expect("a valid value").to_value())
        };
        let rows = texts.iter().map(|row| (row.iter().zip(&types).map(value).collect_vec(), 1));
        let rows = Chunk::from_rows(&types.iter().map(|ty| ty.layout()).collect_vec(), rows);
        Self { client, rows, mismatches: Vec::new(), has_infinities: false }
    }

    pub(crate) fn compare(&mut self, term: &Term, agreement: Agreement) {
        if let Err(mismatch) = self.check(term, agreement) {
            self.mismatches.push(format!("{}: {mismatch}", term.sql));
        }
    }

    pub(crate) fn finish(self, context: &str) {
        let shown = self.mismatches.iter().take(60).join("\n");
        assert!(self.mismatches.is_empty(), "{} mismatches{context}:\n{shown}", self.mismatches.len());
    }

    fn check(&mut self, term: &Term, agreement: Agreement) -> Result<(), String> {
        let prepared = self.client.prepare(&format!("SELECT {} FROM sample", term.sql));
        let (expr, their_type) = match (term.expr(), prepared) {
            (Ok(expr), Ok(statement)) => (expr, statement.columns()[0].type_().name().to_owned()),
            (Err(_), Err(_)) => return Ok(()),
            // PostgreSQL looks at no unit or zone of an infinite time. The other samples judge which constants we refuse.
            (Err(_), _) if self.has_infinities => return Ok(()),
            (Ok(expr), Err(error)) => {
                return Err(format!(
                    "we made {expr}, but they say {:?}",
                    error.as_db_error().map(|error| error.message())
                ));
            }
            (Err(error), Ok(_))
                if is_our_limit(&error)
                    || self.each_row(term).iter().all(|answer| answer.starts_with('!') || answer == "NULL") =>
            {
                return Ok(());
            }
            (Err(error), Ok(_)) => return Err(format!("only we refuse it: {error}")),
        };
        if type_name(expr.ty()) != their_type {
            return Err(format!("our type is {}, theirs {their_type}", expr.ty()));
        }
        let theirs = self.each_row(term);
        let folded = expr.clone().fold();
        for form in [&folded, &expr] {
            for (row, (ours, theirs)) in self.evaluate(form)?.into_iter().zip(&theirs).enumerate() {
                // Folding drops a call whose other argument is a null constant, and with it the call's errors.
                let folded_away = ours.is_err() && *form != folded;
                let is_explained = || agreement == Agreement::Nested && self.explains_failure(&expr, form, row, theirs);
                if !folded_away && !agree(&ours, theirs, form.ty(), agreement) && !is_explained() {
                    let input = |index| text::to_string(self.rows.column(index).get(row), TYPES[index % TYPES.len()]);
                    let inputs = form.columns().into_iter().map(input).collect_vec();
                    // PostgreSQL overflows when it negates this count.
                    if term.sql.contains("right(") && inputs.contains(&i32::MIN.to_string()) {
                        continue;
                    }
                    let is_odd = |input: &String| input.ends_with("infinity") || input == "NaN";
                    let may_fail = |error: &Error| {
                        error.message.contains("an infinite date") || theirs == "NULL" || theirs.ends_with("infinity")
                    };
                    if self.has_infinities && inputs.iter().any(is_odd) && ours.as_ref().is_err_and(may_fail) {
                        continue;
                    }
                    return Err(format!("for {inputs:?}, {form} gives {ours:.200?}, and they {theirs:.200}"));
                }
            }
        }
        Ok(())
    }

    /// Whether PostgreSQL's error for a row comes from a part of `expr` that fails in the same way for us, but that we
    /// had a right to skip when we computed `form`, which is `expr` either folded or as it is.
    ///
    /// If `form` fails too, any part may be the one that PostgreSQL computed first. If it succeeds, only these may: a
    /// constant, which PostgreSQL computes even if no row needs it; a term of `AND` or `OR`, which it reads from left
    /// to right; and a call with a null constant for an argument, which folding drops.
    fn explains_failure(&self, expr: &Expr, form: &Expr, row: usize, theirs: &str) -> bool {
        let result_of = |part: &Expr| self.evaluate(part).ok().map(|mut results| results.swap_remove(row));
        let fails = result_of(form).is_some_and(|result| result.is_err());
        let is_null = |part: &Expr| matches!(part.clone().fold(), Expr::Literal(Value::Null, _));
        let mut skippable = Vec::new();
        expr.visit(&mut |part| match part {
            _ if fails || part.columns().is_empty() => skippable.push(part),
            Expr::And(terms) | Expr::Or(terms) => skippable.extend(terms),
            _ if form != expr && is_null(part) => skippable.push(part),
            _ => {}
        });
        let fails_alike = |part: &&Expr| {
            result_of(part).is_some_and(|result| result.is_err() && agree(&result, theirs, part.ty(), Agreement::Exact))
        };
        theirs.starts_with('!') && skippable.iter().any(fails_alike)
    }

    fn each_row(&mut self, term: &Term) -> Vec<String> {
        let last = self.rows.len() as i32 - 1;
        self.client
            .query_one("SELECT pg_temp.each_row($1, 0, $2)", &[&term.sql, &last])
            .expect("it catches errors")
            .get(0)
    }

    /// Also holds the expression to all that it claims about itself.
    fn evaluate(&self, expr: &Expr) -> Result<Vec<Result<String, Error>>, String> {
        let map = Map { filter: Vec::new(), project: vec![expr.clone()] }.prepare();
        let Mapped { rows, failures } = map.apply(&self.rows);
        let mut values = rows.column(0).iter();
        let mut failures = failures.into_iter().peekable();
        let mut results = Vec::new();
        for row in self.rows.positions() {
            let is_null = |index: usize| self.rows.column(index).is_null(row as usize);
            let result = failures
                .next_if(|failure| failure.0 == row)
                .map_or_else(|| Ok(values.next().expect("a row")), |failure| Err(failure.1));
            // One large or failing numeric makes its whole chunk take the general path, so each row is also tried alone.
            let alone = map.apply(&self.rows.gather(&[row]));
            let alone = alone.failures.first().map_or_else(|| Ok(alone.rows.column(0).get(0)), |(_, error)| Err(error));
            if alone != result.as_ref().copied() {
                return Err(format!("{expr} gave {result:?} among other rows, and {alone:?} alone"));
            }
            let broken = match result {
                Err(_) => (!expr.can_fail()).then_some("can_fail"),
                Ok(ValueRef::Null) => (!expr.nullable(&is_null)).then_some("nullable"),
                Ok(_) if expr.propagates_null(&is_null) => Some("propagates_null"),
                Ok(ValueRef::Word(1)) if expr.ty() == Type::Bool && expr.rejects_null(&is_null) => Some("rejects_null"),
                Ok(value) => (!fits(value, expr.ty())).then_some("ty"),
            };
            if let Some(claim) = broken {
                return Err(format!("{claim}() is wrong about {expr}, which gave {result:?}"));
            }
            results.push(
                result.map(|value| if value == ValueRef::Null { "NULL".into() } else { printed(value, expr.ty()) }),
            );
        }
        Ok(results)
    }
}

fn printed(value: ValueRef<'_>, ty: Type) -> String {
    let mut text = Vec::new();
    times().print(value, ty, &mut text);
    String::from_utf8(text).expect("values print as UTF-8")
}

fn agree(ours: &Result<String, Error>, theirs: &str, ty: Type, agreement: Agreement) -> bool {
    let close = |ours: f64, theirs: f64| {
        ours == theirs || (agreement == Agreement::Close && (ours / theirs - 1.0).abs() < 1e-14)
    };
    match (ours, theirs.strip_prefix('!').filter(|state| state.len() == 5)) {
        // It reads more spellings of a date than we do, so it may find another fault in a text that both refuse.
        (Err(error), Some("22007" | "22008" | "22009"))
            if agreement == Agreement::Nested
                && matches!(error.code, Code::InvalidDatetime | Code::DatetimeOverflow) =>
        {
            true
        }
        // It takes any word with a dot in it for the name of a time zone.
        (Err(error), Some("22023")) if error.code == Code::InvalidDatetime => true,
        // PostgreSQL has a few more states for arguments that are out of bounds.
        (Err(error), Some(state)) => {
            error.code.sqlstate() == state
                || error.code == Code::InvalidArgument
                || is_our_limit(error)
                || state == "22015"
        }
        // PostgreSQL makes a date of much that is not in ISO 8601, such as two texts that chance has run together.
        (Err(error), None) if agreement == Agreement::Nested && error.code == Code::InvalidDatetime => true,
        // Its dates go on for longer than ours, and chance gets there. Each function alone is held to its exact range.
        (Err(error), None) if agreement == Agreement::Nested && error.code == Code::DatetimeOverflow => true,
        // It notices a stray escape at the end of a pattern only if the text matches that far.
        (Err(error), None) => is_our_limit(error) || error.message.starts_with("LIKE pattern must not end"),
        (Ok(_), Some(_)) => false,
        (Ok(ours), None) if ours == theirs => true,
        // The scale of a power rests on an estimate, which can fall on either side when the result is a power of ten.
        (Ok(ours), None)
            if agreement == Agreement::Close
                && [ours.strip_suffix('0') == Some(theirs), theirs.strip_suffix('0') == Some(ours)].contains(&true) =>
        {
            true
        }
        // We have no negative zero, and may print a float with a digit less that reads back the same.
        (Ok(ours), None) if ty == Type::Float4 => ours.parse::<f32>().is_ok_and(|ours| theirs.parse() == Ok(ours)),
        (Ok(ours), None) if ty == Type::Float8 => {
            close(ours.parse().unwrap_or(f64::NAN), theirs.parse().unwrap_or(f64::NAN))
        }
        (Ok(_), None) => false,
    }
}

/// What PostgreSQL can do and we have chosen not to.
fn is_our_limit(error: &Error) -> bool {
    matches!(error.code, Code::NotSupported | Code::TooLarge)
}

/// Whether a numeric has the scale and the precision of its type.
fn fits(value: ValueRef<'_>, ty: Type) -> bool {
    match ty {
        Type::Numeric(_) if text::to_string(value, ty) == "NaN" => true,
        Type::Numeric(Some((MAX_PRECISION, scale))) => {
            text::to_string(value, ty).split('.').nth(1).map_or(0, str::len) == usize::from(scale)
        }
        Type::Numeric(_) | Type::Int2 | Type::Int4 | Type::Varchar(_) => {
            text::parse(&text::to_string(value, ty), ty, &mut Vec::new()) == Ok(value)
        }
        _ => true,
    }
}

/// As in `pg_type`.
pub(crate) fn type_name(ty: Type) -> String {
    let prefix = if ty.element().is_some() { "_" } else { "" };
    format!("{prefix}{}", deltaflow_scalar::postgres::about(ty.element().unwrap_or(ty)).name)
}
