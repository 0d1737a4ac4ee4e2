//! Static analysis of how an expression treats null. Each answer is conservative.

use deltaflow_model::{Type, Value};

use crate::expr::VISIT_UNITS;
use crate::{
    ArrayFunction, Expr, Function, JsonFunction, ListFunction, MathFunction, SumFunction, TextFunction, TimeFunction,
    work,
};

impl Expr {
    /// Whether the expression might be null, given which columns might be.
    pub fn nullable(&self, column: &impl Fn(usize) -> bool) -> bool {
        work::spend(VISIT_UNITS);
        let nullable = |part: &Self| part.nullable(column);
        match self {
            Self::Column(index, _) => column(*index),
            Self::Literal(value, _) => *value == Value::Null,
            Self::Case(branches, otherwise) => {
                branches.iter().any(|(_, result)| nullable(result)) || nullable(otherwise)
            }
            Self::Coalesce(choices) | Self::Call(Function::Greatest | Function::Least, choices, _) => {
                choices.iter().all(nullable)
            }
            Self::Call(Function::IsNull | Function::Same | Function::Record, ..) => false,
            Self::Call(Function::RecordField(_), ..) => true,
            Self::Call(Function::Json(JsonFunction::Member | JsonFunction::Step | JsonFunction::AsText), ..)
            | Self::Call(Function::Array(ArrayFunction::Subscript | ArrayFunction::ArrayPosition), ..)
            | Self::Call(
                Function::Text(
                    TextFunction::ToNumber
                    | TextFunction::Matched
                    | TextFunction::RegexpMatch
                    | TextFunction::RegexpSubstr,
                )
                | Function::UnicodeText(TextFunction::Matched | TextFunction::RegexpMatch | TextFunction::RegexpSubstr),
                ..,
            ) => true,
            Self::Call(
                Function::Text(TextFunction::ConcatWs | TextFunction::StringToArray | TextFunction::Format),
                arguments,
                _,
            ) => nullable(&arguments[0]),
            Self::Call(
                Function::NullIf
                | Function::OrNull
                | Function::Failure
                | Function::Parameter
                | Function::Time(TimeFunction::ToChar),
                ..,
            )
            | Self::Call(Function::Sum(SumFunction::ExactNumeric | SumFunction::Mean), ..) => true,
            Self::Call(Function::Math(MathFunction::Scale), number, _) if number[0].may_be_nan() => true,
            Self::Call(Function::Time(TimeFunction::Extract(_)), time, _)
            | Self::Call(Function::Cast, time, Type::Time)
                if time[0].may_be_infinite() && !self.is_measure_of_time() =>
            {
                true
            }
            _ => self.children().any(nullable),
        }
    }

    /// Whether this is an `extract` that fails for an infinite time, where the others are null.
    fn is_measure_of_time(&self) -> bool {
        matches!(self, Self::Call(Function::Time(TimeFunction::Extract(unit)), ..) if unit.grows_forever())
    }

    /// Whether the expression is sure to be null when all the columns that `column` selects are null.
    pub fn propagates_null(&self, column: &impl Fn(usize) -> bool) -> bool {
        work::spend(VISIT_UNITS);
        let propagates = |part: &Self| part.propagates_null(column);
        match self {
            Self::Column(index, _) => column(*index),
            Self::Literal(value, _) => *value == Value::Null,
            Self::Now
            | Self::Call(
                Function::IsNull
                | Function::Same
                | Function::Record
                | Function::Failure
                | Function::List(ListFunction::Key { .. } | ListFunction::Digest),
                ..,
            ) => false,
            Self::Call(
                Function::Json(JsonFunction::BuildArray | JsonFunction::BuildObject | JsonFunction::BuildRow),
                ..,
            )
            | Self::Call(
                Function::Array(ArrayFunction::MakeArray | ArrayFunction::ArrayCat | ArrayFunction::ArrayFill),
                ..,
            ) => false,
            Self::Case(branches, otherwise) => {
                propagates(otherwise) && branches.iter().all(|(_, result)| propagates(result))
            }
            Self::And(parts)
            | Self::Or(parts)
            | Self::Coalesce(parts)
            | Self::Call(Function::Greatest | Function::Least, parts, _) => {
                !parts.is_empty() && parts.iter().all(propagates)
            }
            Self::Call(
                Function::In
                | Function::NullIf
                | Function::Text(TextFunction::ConcatWs | TextFunction::StringToArray | TextFunction::Format)
                | Function::Array(
                    ArrayFunction::ArrayPosition
                    | ArrayFunction::ArrayPositions
                    | ArrayFunction::ArrayRemove
                    | ArrayFunction::ArrayReplace
                    | ArrayFunction::ArrayToString,
                ),
                arguments,
                _,
            ) => propagates(&arguments[0]),
            Self::Call(_, arguments, _) => arguments.iter().any(propagates),
        }
    }

    /// Whether the expression is sure not to be true when all the columns that `column` selects are null.
    pub fn rejects_null(&self, column: &impl Fn(usize) -> bool) -> bool {
        match self {
            Self::Literal(value, _) => *value != Value::Word(1),
            Self::And(terms) => terms.iter().any(|term| term.rejects_null(column)),
            Self::Or(terms) | Self::Coalesce(terms) => terms.iter().all(|term| term.rejects_null(column)),
            Self::Call(Function::Not, negated, _) if let [Self::Call(Function::IsNull, tested, _)] = &negated[..] => {
                tested[0].propagates_null(column)
            }
            _ => self.propagates_null(column),
        }
    }
}
