//! Prints expressions for `EXPLAIN`, in a syntax that is close to SQL.

use std::fmt::{self, Display, Formatter};

use deltaflow_model::{Type, Value};
use itertools::Itertools;

use crate::types::TypeFamily;
use crate::{Comparison, Expr, Function, ListFunction, TextFunction, TimeFunction, text};

impl Expr {
    /// Displays the expression with `names[i]` in place of column `i`. A column that has no name is shown as `#i`.
    pub fn display<'a>(&'a self, names: &'a [String]) -> impl Display + 'a {
        NamedExpr { expr: self, names }
    }

    /// One word for the outermost operation, from which `EXPLAIN` makes a name for a computed column. For example,
    /// it is `lower` for `lower(city)`, `hour` for `date_trunc('hour', at)`, and `calc` for arithmetic.
    pub fn operation_name(&self) -> String {
        match self {
            Self::Column(..) => "column".into(),
            Self::Literal(..) => "constant".into(),
            Self::Now => "now".into(),
            Self::Case(..) => "case".into(),
            Self::Coalesce(_) => "coalesce".into(),
            Self::Call(Function::Time(TimeFunction::DateTrunc(unit) | TimeFunction::Extract(unit)), ..) => name(unit),
            Self::Call(Function::Time(TimeFunction::ParseInZone(_)), ..) => "parsed".into(),
            Self::Call(Function::Time(TimeFunction::LocalCrossing(_)), ..) => "local_crossing".into(),
            Self::Call(Function::Time(TimeFunction::InstantCrossing(_)), ..) => "instant_crossing".into(),
            Self::Call(Function::Text(TextFunction::Append), ..) => "concat".into(),
            Self::Call(Function::List(ListFunction::Key { .. }), ..) => "key".into(),
            Self::Call(function, ..) if tightness(self) == u8::MAX => name(function),
            _ if self.ty() == Type::Bool => "test".into(),
            _ => "calc".into(),
        }
    }
}

/// Shows columns by position, as `#0` and `#1`. [`Expr::display`] shows them by name.
impl Display for Expr {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.display(&[]).fmt(f)
    }
}

/// An expression together with the names of the columns that it reads.
#[derive(Clone, Copy)]
struct NamedExpr<'a> {
    expr: &'a Expr,
    names: &'a [String],
}

impl Display for NamedExpr<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let named = |expr| NamedExpr { expr, ..*self };
        let operand = |expr| Operand { part: named(expr), whole: self.expr };
        match self.expr {
            Expr::Column(index, _) => match self.names.get(*index) {
                Some(name) => f.write_str(name),
                None => write!(f, "#{index}"),
            },
            Expr::Literal(value, ty) => literal(value, *ty, f),
            Expr::Now => f.write_str("now()"),
            Expr::And(terms) | Expr::Or(terms) if terms.is_empty() => matches!(self.expr, Expr::And(_)).fmt(f),
            Expr::And(terms) => terms.iter().map(operand).format(" AND ").fmt(f),
            Expr::Or(terms) => terms.iter().map(operand).format(" OR ").fmt(f),
            Expr::Coalesce(choices) => write!(f, "coalesce({})", choices.iter().map(named).format(", ")),
            Expr::Case(branches, otherwise) => {
                f.write_str("CASE")?;
                for (condition, result) in branches {
                    write!(f, " WHEN {} THEN {}", named(condition), named(result))?;
                }
                write!(f, " ELSE {} END", named(otherwise))
            }
            Expr::Call(function, arguments, ty) => {
                let first = operand(&arguments[0]);
                match function {
                    Function::Not => write!(f, "NOT {first}"),
                    Function::Parameter if *self.expr == Expr::time_parameter() => f.write_str("now()"),
                    Function::Parameter => write!(f, "${first}"),
                    Function::List(ListFunction::Key { descending, .. }) => {
                        write!(f, "key({}{})", first.part, if *descending { " DESC" } else { "" })
                    }
                    Function::Negate => write!(f, "-{first}"),
                    Function::IsNull => write!(f, "{first} IS NULL"),
                    Function::In => write!(f, "{first} IN ({})", arguments[1..].iter().map(named).format(", ")),
                    Function::Cast | Function::FitLength => write!(f, "{first}::{}", type_name(*ty)),
                    Function::Time(TimeFunction::DateTrunc(unit)) => {
                        write!(f, "date_trunc('{}', {})", name(unit), first.part)
                    }
                    Function::Time(TimeFunction::Extract(unit)) => {
                        write!(f, "extract({} FROM {})", name(unit), first.part)
                    }
                    Function::Text(function) if function.uses_alphabet() => {
                        let rest = arguments[1..].iter().format_with("", |it, f| f(&format_args!(", {}", named(it))));
                        write!(f, "{}({first} COLLATE \"C\"{rest})", name(function))
                    }
                    Function::Time(TimeFunction::ParseInZone(_)) => {
                        write!(f, "parse_in_zone({})::{}", arguments.iter().map(named).format(", "), type_name(*ty))
                    }
                    Function::Time(TimeFunction::LocalCrossing(which) | TimeFunction::InstantCrossing(which)) => {
                        write!(
                            f,
                            "{}({}, {which})",
                            self.expr.operation_name(),
                            arguments.iter().map(named).format(", ")
                        )
                    }
                    _ => match infix(*function) {
                        Some(operator) => arguments.iter().map(operand).format(operator).fmt(f),
                        None => write!(f, "{}({})", name(function), arguments.iter().map(named).format(", ")),
                    },
                }
            }
        }
    }
}

/// A part of an expression, which is shown in brackets unless it binds more tightly than the whole.
struct Operand<'a> {
    part: NamedExpr<'a>,
    whole: &'a Expr,
}

impl Display for Operand<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { part, whole } = self;
        let is_atom = tightness(part.expr) == u8::MAX;
        if is_atom || tightness(part.expr) > tightness(whole) { part.fmt(f) } else { write!(f, "({part})") }
    }
}

/// The precedence of the outermost operator. It is `u8::MAX` for an expression that never needs brackets.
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
        _ => {
            write!(f, "{} '{text}'", type_name(ty))
        }
    }
}

fn type_name(ty: Type) -> String {
    match ty {
        Type::Float8 => "float8".into(),
        Type::Timestamp => "timestamp".into(),
        Type::Time => "time".into(),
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
