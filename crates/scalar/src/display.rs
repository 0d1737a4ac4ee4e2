//! Expressions as `EXPLAIN` shows them: much like SQL, with columns as `#0`, `#1`.

use std::fmt::{self, Display, Formatter};

use deltaflow_model::{Type, Value};
use itertools::Itertools;

use crate::types::TypeFamily;
use crate::{Comparison, Expr, Function, ListFunction, TextFunction, TimeFunction, text};

impl Display for Expr {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Column(index, _) => write!(f, "#{index}"),
            Self::Literal(value, ty) => literal(value, *ty, f),
            Self::Now => f.write_str("now()"),
            Self::And(terms) | Self::Or(terms) if terms.is_empty() => matches!(self, Self::And(_)).fmt(f),
            Self::And(terms) => terms.iter().map(|term| Operand(term, self)).format(" AND ").fmt(f),
            Self::Or(terms) => terms.iter().map(|term| Operand(term, self)).format(" OR ").fmt(f),
            Self::Coalesce(choices) => write!(f, "coalesce({})", choices.iter().format(", ")),
            Self::Case(branches, otherwise) => {
                f.write_str("CASE")?;
                branches.iter().try_for_each(|(condition, result)| write!(f, " WHEN {condition} THEN {result}"))?;
                write!(f, " ELSE {otherwise} END")
            }
            Self::Call(function, arguments, ty) => {
                let first = Operand(&arguments[0], self);
                let mut rest = arguments[1..].iter();
                match function {
                    Function::Not => write!(f, "NOT {first}"),
                    Function::List(ListFunction::Key { descending, .. }) => {
                        write!(f, "key({}{})", first.0, if *descending { " DESC" } else { "" })
                    }
                    Function::Negate => write!(f, "-{first}"),
                    Function::IsNull => write!(f, "{first} IS NULL"),
                    Function::In => write!(f, "{first} IN ({})", rest.join(", ")),
                    Function::Cast | Function::FitLength => write!(f, "{first}::{}", type_name(*ty)),
                    Function::Time(TimeFunction::DateTrunc(unit)) => {
                        write!(f, "date_trunc('{}', {})", name(unit), first.0)
                    }
                    Function::Time(TimeFunction::Extract(unit)) => {
                        write!(f, "extract({} FROM {})", name(unit), first.0)
                    }
                    _ => match infix(*function) {
                        Some(operator) => arguments.iter().map(|side| Operand(side, self)).format(operator).fmt(f),
                        None => write!(f, "{}({})", name(function), arguments.iter().format(", ")),
                    },
                }
            }
        }
    }
}

/// A part of an expression, in brackets unless it binds more tightly than the whole.
struct Operand<'a>(&'a Expr, &'a Expr);

impl Display for Operand<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self(part, whole) = self;
        let is_atom = tightness(part) == u8::MAX;
        if is_atom || tightness(part) > tightness(whole) { part.fmt(f) } else { write!(f, "({part})") }
    }
}

fn tightness(expr: &Expr) -> u8 {
    match expr {
        Expr::Or(_) | Expr::And(_) => 0,
        Expr::Call(Function::Not | Function::IsNull | Function::Same | Function::In | Function::Compare(_), ..) => 1,
        Expr::Call(Function::Add | Function::Subtract | Function::Text(TextFunction::Append), ..) => 2,
        Expr::Call(Function::Multiply | Function::Divide | Function::Modulo | Function::Negate, ..) => 3,
        _ => u8::MAX,
    }
}

fn infix(function: Function) -> Option<&'static str> {
    Some(match function {
        Function::Compare(Comparison::Eq) => " = ",
        Function::Compare(Comparison::Ne) => " <> ",
        Function::Compare(Comparison::Lt) => " < ",
        Function::Compare(Comparison::Le) => " <= ",
        Function::Compare(Comparison::Gt) => " > ",
        Function::Compare(Comparison::Ge) => " >= ",
        Function::Same => " IS NOT DISTINCT FROM ",
        Function::Add => " + ",
        Function::Subtract => " - ",
        Function::Multiply => " * ",
        Function::Divide => " / ",
        Function::Modulo => " % ",
        Function::Text(TextFunction::Append) => " || ",
        _ => return None,
    })
}

fn literal(value: &Value, ty: Type, f: &mut Formatter<'_>) -> fmt::Result {
    let text = text::to_string(value.as_ref(), ty);
    match TypeFamily::of(ty) {
        _ if *value == Value::Null => f.write_str("NULL"),
        TypeFamily::Bool => (*value == Value::Word(1)).fmt(f),
        TypeFamily::Integer | TypeFamily::Float | TypeFamily::Numeric => f.write_str(&text),
        TypeFamily::Text => write!(f, "'{}'", text.replace('\'', "''").replace('\0', "")),
        TypeFamily::Date | TypeFamily::Timestamp | TypeFamily::Interval | TypeFamily::Json | TypeFamily::Array => {
            write!(f, "{} '{text}'", type_name(ty))
        }
    }
}

fn type_name(ty: Type) -> String {
    match ty {
        Type::Float8 => "float8".into(),
        Type::Timestamp => "timestamp".into(),
        Type::TimestampTz => "timestamptz".into(),
        _ => ty.to_string().replace("character varying", "varchar"),
    }
}

/// The innermost variant's name in snake case, so that `Text(SplitPart)` is `split_part`.
fn name(variant: &impl fmt::Debug) -> String {
    let debug = format!("{variant:?}");
    let innermost = debug.trim_end_matches(')').rsplit('(').next().unwrap_or_default();
    let letters =
        innermost.char_indices().flat_map(|(index, c)| [(index > 0 && c.is_uppercase()).then_some('_'), Some(c)]);
    letters.flatten().collect::<String>().to_lowercase()
}
