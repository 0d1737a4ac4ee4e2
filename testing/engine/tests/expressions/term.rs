//! An expression in both forms at once: as SQL for PostgreSQL, and as whatever our typing rules make of it.

use std::cell::RefCell;

use deltaflow_model::{Result, Type};
use deltaflow_scalar::text::LocalTime;
use deltaflow_scalar::{Coercion, Expr, Signature, common_type};
use itertools::Itertools;

use crate::values::TYPES;

/// Names by the number of arguments that they are tried with.
pub(crate) const FUNCTIONS: [&str; 3] = [
    "- + ~ abs sign round trunc ceil floor sqrt scale trim_scale length octet_length lower upper initcap reverse ascii \
     chr btrim ltrim rtrim to_timestamp justify_hours justify_days justify_interval jsonb_strip_nulls concat md5 to_hex bit_length \
     to_jsonb jsonb_typeof jsonb_array_length jsonb_build_array to_json json_typeof json_array_length json_build_array \
     json_strip_nulls jsonb_pretty sha224 sha512 bit_count cardinality array_ndims array_dims enum_range enum_last \
     min_scale quote_ident isfinite",
    "+ - * / % & | # << >> || = <> < <= > >= ~ !~* like ilike in nullif coalesce greatest least round trunc div left \
     right strpos starts_with btrim ltrim rtrim lpad repeat substr concat age to_char -> ->> @> <@ ? \
     jsonb_build_object jsonb_extract_path_text substring regexp_like string_to_array regexp_match regexp_substr regexp_count \
     regexp_split_to_array json_build_object && #- get_byte get_bit array_append array_prepend array_position array_positions \
     array_remove array_to_string trim_array",
    "in coalesce greatest substr split_part lpad rpad replace translate concat_ws date_bin make_date overlay \
     regexp_replace make_time set_byte set_bit array_replace array_to_string string_to_array jsonb_insert",
];

/// Those whose last digit depends on whose library computes them.
pub(crate) const INEXACT: [&str; 2] =
    ["exp ln log cbrt sin cos tan asin acos atan radians degrees sinh cosh tanh asinh acosh atanh", "^ log atan2"];

thread_local! {
    /// The time zone and the date order in which this thread builds terms.
    pub(crate) static TIMES: RefCell<LocalTime> = RefCell::default();
}

pub(crate) fn times() -> LocalTime {
    TIMES.with_borrow(Clone::clone)
}

#[derive(Clone)]
pub(crate) struct Term {
    pub(crate) sql: String,
    form: Form,
}

#[derive(Clone)]
enum Form {
    Typed(Result<Expr>),
    /// A quoted literal, which takes its type from its surroundings.
    Untyped(String),
}

impl Term {
    /// The sample table has three columns of each type.
    pub(crate) fn column(ty: Type, copy: usize) -> Self {
        let index = copy * TYPES.len() + TYPES.iter().position(|&known| known == ty).expect("a sampled type");
        Self::typed(format!("c{index}"), Ok(Expr::Column(index, ty)))
    }

    pub(crate) fn quoted(text: &str) -> Self {
        Self { sql: format!("'{text}'"), form: Form::Untyped(text.into()) }
    }

    pub(crate) fn number(text: &str) -> Self {
        Self::typed(format!("({text})"), Expr::number(text))
    }

    pub(crate) fn cast(&self, to: Type) -> Self {
        let unconstrained = if let Type::Varchar(_) | Type::Char(_) = to { Type::Text } else { to };
        let cast = self.as_type(unconstrained).and_then(|expr| times().cast(expr, to, Coercion::Explicit));
        Self::typed(format!("CAST({} AS {to})", self.sql), cast)
    }

    pub(crate) fn call(name: &str, arguments: &[Self]) -> Self {
        let list = |terms: &[Self]| terms.iter().map(|term| &term.sql).join(", ");
        let is_operator =
            !name.starts_with(char::is_alphabetic) || ["like", "ilike"].contains(&name) || name.contains(' ');
        let sql = match arguments {
            [value, items @ ..] if name == "in" => format!("({} IN ({}))", value.sql, list(items)),
            [unit, source] if name == "extract" => format!("extract({} FROM {})", unit.sql, source.sql),
            [only] if is_operator => format!("({name} {})", only.sql),
            [left, right] if is_operator => format!("({} {name} {})", left.sql, right.sql),
            _ => format!("{name}({})", list(arguments)),
        };
        let bind = || {
            let mut signature = Signature::resolve(name, &types(arguments)?)?;
            signature.set_alphabet(deltaflow_model::Alphabet::Unicode);
            let typed = arguments.iter().zip(&signature.parameters).map(|(term, &ty)| term.as_type(ty));
            times().call(name, &signature, typed.try_collect()?)
        };
        Self::typed(sql, bind())
    }

    pub(crate) fn case(condition: &Self, then: &Self, otherwise: &Self) -> Self {
        let bind = || {
            let ty = common_type("CASE", &types(&[otherwise.clone(), then.clone()])?)?;
            let [then, otherwise] =
                [then, otherwise].map(|result| times().cast(result.as_type(ty)?, ty, Coercion::Implicit));
            Ok(Expr::Case(vec![(condition.as_type(Type::Bool)?, then?)], Box::new(otherwise?)))
        };
        Self::typed(format!("CASE WHEN {} THEN {} ELSE {} END", condition.sql, then.sql, otherwise.sql), bind())
    }

    /// Booleans joined by `AND` or `OR`.
    pub(crate) fn connect(word: &str, terms: &[Self]) -> Self {
        let connect = if word == "AND" { Expr::And } else { Expr::Or };
        let sql = format!("({})", terms.iter().map(|term| &term.sql).join(&format!(" {word} ")));
        Self::typed(sql, terms.iter().map(|term| term.as_type(Type::Bool)).try_collect().map(connect))
    }

    pub(crate) fn not(&self) -> Self {
        Self::typed(format!("(NOT {})", self.sql), self.as_type(Type::Bool).map(|expr| !expr))
    }

    pub(crate) fn test_null(&self) -> Self {
        Self::typed(format!("({} IS NULL)", self.sql), self.expr().map(Expr::test_null))
    }

    pub(crate) fn expr(&self) -> Result<Expr> {
        self.as_type(Type::Text)
    }

    fn typed(sql: String, expr: Result<Expr>) -> Self {
        Self { sql, form: Form::Typed(expr) }
    }

    fn as_type(&self, if_untyped: Type) -> Result<Expr> {
        match &self.form {
            Form::Typed(expr) => expr.clone(),
            Form::Untyped(text) => times().literal(text, if_untyped),
        }
    }
}

fn types(terms: &[Term]) -> Result<Vec<Option<Type>>> {
    let ty = |term: &Term| match &term.form {
        Form::Typed(expr) => expr.clone().map(|expr| Some(expr.ty())),
        Form::Untyped(_) => Ok(None),
    };
    terms.iter().map(ty).collect()
}
