//! Decides which expressions can fail.
//!
//! Invariant: an expression that is declared unable to fail never does, because the planner does not track its errors.
//! The analysis should also be as precise as possible, since tracking errors costs a second evaluation and prevents
//! sharing.

use deltaflow_model::{Alphabet, Code, Error, Layout, Type, Value};

use crate::calendar::{self, Unit};
use crate::expr::VISIT_UNITS;
use crate::numeric::{NAN, Numeric, scale_of, whole_digits_of};
use crate::types::{TypeFamily, is_subtype, range};
use crate::{
    ArrayFunction, BytesFunction, Expr, Function, JsonFunction, ListFunction, MathFunction, SumFunction, TextFunction,
    TimeFunction, eval, work, zones,
};

impl Expr {
    /// Whether the expression might fail for some row.
    pub fn can_fail(&self) -> bool {
        work::spend(VISIT_UNITS);
        match self {
            Self::Call(Function::OrNull | Function::Failure, ..) => false,
            Self::Call(function, arguments, ty) if !is_total(*function, arguments, *ty) => true,
            _ => self.children().any(Self::can_fail),
        }
    }

    /// The same value, or null for a row on which the expression fails.
    pub fn or_null(self) -> Self {
        let ty = self.ty();
        if self.can_fail() { Self::Call(Function::OrNull, vec![self], ty) } else { self }
    }

    /// A text that describes the expression's error, or null for a row on which it does not fail. It is never empty.
    pub fn failure(self) -> Self {
        if self.can_fail() { Self::Call(Function::Failure, vec![self], Type::Text) } else { Self::null(Type::Text) }
    }

    /// What [`Self::failure`] gives for an error: the position of its code in [`Code::ALL`], a space and the message.
    pub fn description_of(Error { code, message, .. }: &Error) -> String {
        format!("{} {message}", Code::ALL.iter().position(|known| known == code).expect("it lists them all"))
    }

    /// This value, or else the error that `failure` describes, which is a result of [`Self::failure`].
    pub fn unless_failure(self, failure: Self) -> Self {
        let error = Self::Call(Function::FailWith, vec![failure.clone()], self.ty());
        Self::Case(vec![(failure.test_null(), self)], Box::new(error))
    }
}

/// Whether the function itself succeeds, whatever values these arguments have.
fn is_total(function: Function, arguments: &[Expr], ty: Type) -> bool {
    use Function::*;
    match function {
        Not | IsNull | Compare(_) | Same | In | NullIf | Greatest | Least | Canonical | LengthClass => true,
        Parameter | Relabel | OrNull | Failure => true,
        FitLength | Raise(_) | FailWith | Record | RecordField(_) => false,
        Cast => is_total_cast(&arguments[0], ty),
        Add | Subtract | Multiply | Divide | Modulo | Negate => is_total_arithmetic(function, arguments, ty),
        Math(function) => is_total_math(function, arguments, ty),
        Text(function) => is_total_text(function, Alphabet::Ascii, arguments),
        UnicodeText(function) => is_total_text(function, Alphabet::Unicode, arguments),
        Time(TimeFunction::DateBin) => arguments[0]
            .as_interval()
            .is_some_and(|stride| calendar::is_ordinary(stride) && eval::stride(stride).is_ok()),
        Time(TimeFunction::InZone | TimeFunction::TruncInZone(_)) => zones::is_one_of(&arguments[1], &|_| true),
        Time(function) => {
            use TimeFunction::*;
            matches!(function, DateTrunc(_) | Extract(_) | Shift | Age | RoundTime(_))
                // Only the binder and the planner call these, with zones that exist.
                || matches!(function, PrintInZone | JsonInZone | LocalCrossing(_) | InstantCrossing(_))
                || (function == ToChar && arguments[0].ty() != Type::Interval)
        }
        Json(function) => {
            use JsonFunction::*;
            matches!(function, Member | Step | AsText | Contains | HasKey | HasAnyKey | HasAllKeys | Typeof)
        }
        Array(function) => {
            use ArrayFunction::*;
            !matches!(function, MakeArray | ArrayCat | ArrayToString | ArrayReplace | ArrayPositions | ArrayFill)
        }
        Bytes(function) => {
            use BytesFunction::*;
            matches!(function, Position | Btrim | Ltrim | Rtrim | ConvertTo | Sha(_) | BitCount | UuidFrom)
        }
        List(function) => function != ListFunction::Join,
        Sum(function) => !matches!(function, SumFunction::JoinInterval | SumFunction::FloatQuotient),
    }
}

pub(crate) fn is_total_cast(argument: &Expr, to: Type) -> bool {
    let from = argument.ty();
    // Rounding away decimals may carry into one more digit.
    let may_carry = scale_of(from).is_none_or(|scale| scale > scale_of(to).unwrap_or(0));
    let whole_digits = max_whole_digits(argument).map(|digits| digits + i32::from(may_carry));
    match (TypeFamily::of(from), TypeFamily::of(to)) {
        _ if is_subtype(from, to) => true,
        // The text of a `bytea` is twice as long as the value, so its growth is checked.
        (TypeFamily::Bytea, _) => false,
        (TypeFamily::Text | TypeFamily::Char, to) => matches!(to, TypeFamily::Text | TypeFamily::Char),
        (TypeFamily::Json | TypeFamily::Array | TypeFamily::Enum, to) => to == TypeFamily::Text,
        (TypeFamily::Time, _) | (_, TypeFamily::Time) => true,
        (TypeFamily::Bool | TypeFamily::Date | TypeFamily::Timestamp, _) | (_, TypeFamily::Bool | TypeFamily::Text) => {
            true
        }
        (TypeFamily::Float, _) => false,
        (TypeFamily::Integer, TypeFamily::Integer) => Bounds::of(argument).fit(to),
        (_, TypeFamily::Float) => {
            matches!(from, Type::Numeric(Some((..=37, _)))) || TypeFamily::of(from) == TypeFamily::Integer
        }
        (_, TypeFamily::Integer) => {
            whole_digits.is_some_and(|digits| Some(digits) < whole_digits_of(to)) && !argument.may_be_nan()
        }
        _ => to == Type::Numeric(None) || whole_digits.is_some_and(|digits| Some(digits) <= whole_digits_of(to)),
    }
}

/// An upper bound on the digits before the point in the value of an exact number, if one is known.
///
/// A type gives such a bound only together with a scale. A quotient has no fixed scale, and so neither has any
/// expression over one, such as `floor(extract(epoch FROM b - a) / 60)`.
fn max_whole_digits(expr: &Expr) -> Option<i32> {
    use MathFunction::{Abs, Ceil, Floor, Round, Trunc};
    whole_digits_of(expr.ty()).or_else(|| {
        let Expr::Call(function, arguments, Type::Numeric(_)) = expr else { return None };
        let digits = |index: usize| max_whole_digits(&arguments[index]).map(|digits| digits.max(0));
        match function {
            Function::Negate | Function::NullIf | Function::Math(Abs | Trunc) => digits(0),
            Function::Cast if expr.ty() == Type::Numeric(None) => digits(0),
            Function::Math(Round | Ceil | Floor) => Some(digits(0)? + 1),
            Function::Add | Function::Subtract => Some(digits(0)?.max(digits(1)?) + 1),
            Function::Multiply => Some(digits(0)? + digits(1)? + 1),
            // A divisor that is not zero is at least one unit of its last decimal.
            Function::Divide => Some(scale_of(arguments[1].ty())? + digits(0)?),
            _ => None,
        }
    })
}

fn is_total_arithmetic(function: Function, arguments: &[Expr], ty: Type) -> bool {
    let last = &arguments[arguments.len() - 1];
    match (TypeFamily::of(arguments[0].ty()), function) {
        (TypeFamily::Integer, _) => Bounds::of_call(function, arguments).is_some_and(|bounds| bounds.fit(ty)),
        (TypeFamily::Numeric, Function::Multiply) => {
            arguments.iter().any(|factor| whole_digits_of(factor.ty()).is_some())
        }
        (TypeFamily::Numeric, Function::Divide | Function::Modulo) => is_never_zero(last),
        (TypeFamily::Numeric | TypeFamily::Time, _) | (TypeFamily::Float, Function::Negate) => true,
        (TypeFamily::Date | TypeFamily::Timestamp, _) => match TypeFamily::of(last.ty()) {
            TypeFamily::Interval => last.as_interval().is_some_and(calendar::is_ordinary),
            TypeFamily::Integer => last.as_word().is_some_and(calendar::are_ordinary_days),
            _ => true,
        },
        _ => false,
    }
}

fn is_total_math(function: MathFunction, arguments: &[Expr], ty: Type) -> bool {
    use MathFunction::*;
    match function {
        Abs => TypeFamily::of(ty) != TypeFamily::Integer || Bounds::of(&arguments[0]).negated().fit(ty),
        Div => is_never_zero(&arguments[1]),
        Sign | Round | Trunc | Ceil | Floor | Scale | TrimScale | Cbrt | Atan | Atan2 | Sinh | Cosh | Tanh | Asinh => {
            true
        }
        BitAnd | BitOr | BitXor | BitNot | ShiftLeft | ShiftRight => true,
        Gcd | Lcm | WidthBucket | Acosh | Atanh => false,
        Sqrt | Deviation | Power | Exp | Ln | Log | Sin | Cos | Tan | Asin | Acos | Radians | Degrees => false,
    }
}

fn is_total_text(function: TextFunction, alphabet: Alphabet, arguments: &[Expr]) -> bool {
    use TextFunction::*;
    match function {
        Length | OctetLength | Lower | Upper | Initcap | Reverse | Ascii | Left | Right => true,
        Strpos | StartsWith | Btrim | Ltrim | Rtrim | Translate | Md5 | ToHex => true,
        Append => grows_little(arguments.iter()),
        ConcatWs => {
            max_bytes(&arguments[0]).is_some()
                && grows_little(arguments[1..].iter().flat_map(|part| [&arguments[0], part]))
        }
        Substring => arguments.get(2).is_none_or(|length| Bounds::of(length).least >= 0),
        SplitPart => !Bounds::of(&arguments[2]).include_zero(),
        Lpad | Rpad => Bounds::of(&arguments[1]).fit(Type::Int2),
        Replace => {
            matches!((arguments[1].as_text(), arguments[2].as_text()), (Some(from), Some(to)) if to.len() <= from.len())
        }
        Like | Ilike | Matches | MatchesAnyCase | Matched => eval::is_valid_pattern(function, alphabet, arguments),
        // The numbers that they take are all valid if they are positive, apart from a group of 0.
        RegexpSubstr | RegexpCount => {
            let is_valid = |(at, number): (usize, &Expr)| Bounds::of(number).least >= i128::from(at < 4);
            eval::is_valid_pattern(function, alphabet, arguments) && arguments.iter().enumerate().skip(2).all(is_valid)
        }
        RegexpFlags | RegexpInstr | SimilarToEscape | Format | QuoteIdent | QuoteLiteral | ToNumber => false,
        Chr | Repeat | Overlay | RegexpReplace | FormatNumber => false,
        StringToArray | RegexpMatch | RegexpSplit => false,
    }
}

/// Whether all but at most one of the parts of a string are sure to be short.
fn grows_little<'a>(parts: impl Iterator<Item = &'a Expr>) -> bool {
    let lengths: Vec<Option<usize>> = parts.map(max_bytes).collect();
    lengths.iter().filter(|length| length.is_none()).count() <= 1
        && lengths.iter().flatten().sum::<usize>() <= eval::MAX_GROWTH_BYTES
}

/// An upper bound on the length of the expression's value as text, if one is known.
fn max_bytes(expr: &Expr) -> Option<usize> {
    /// No number, date or timestamp takes more bytes than this as text.
    const WORD_BYTES: usize = 40;
    match (expr, expr.ty()) {
        (Expr::Literal(Value::Bytes(text), _), _) => Some(text.len()),
        (Expr::Call(Function::Cast, from, _), Type::Text) => {
            max_bytes(&from[0]).filter(|_| from[0].ty().layout() == Layout::Word)
        }
        (_, Type::Varchar(Some(characters)) | Type::Char(Some(characters))) => {
            Some(characters as usize * char::MAX_LEN_UTF8)
        }
        (_, ty) => (ty.layout() == Layout::Word).then_some(WORD_BYTES),
    }
}

/// Whether a divisor cannot be zero, because it is a non-zero literal or the customary `nullif(x, 0)`.
fn is_never_zero(divisor: &Expr) -> bool {
    let is_zero = |expr: &Expr| match expr {
        Expr::Literal(Value::Bytes(encoded), _) => Some(encoded != NAN && Numeric::decode(encoded).is_zero()),
        Expr::Literal(Value::Word(word), _) => Some(*word == 0),
        _ => None,
    };
    match divisor {
        Expr::Call(Function::NullIf, arguments, _) => is_zero(&arguments[1]) == Some(true),
        Expr::Call(Function::Cast, arguments, ty) if TypeFamily::of(arguments[0].ty()) == TypeFamily::Integer => {
            scale_of(*ty).is_some() && is_never_zero(&arguments[0])
        }
        _ => is_zero(divisor) == Some(false),
    }
}

/// Inclusive bounds on the values of an integer expression.
#[derive(Clone, Copy)]
struct Bounds {
    least: i128,
    most: i128,
}

impl Bounds {
    fn of(expr: &Expr) -> Self {
        let known = match expr {
            Expr::Literal(Value::Word(word), _) => Some(Self::between(*word, *word)),
            Expr::Call(function, arguments, _) => Self::of_call(*function, arguments),
            Expr::Case(branches, otherwise) => {
                Some(branches.iter().map(|(_, result)| Self::of(result)).fold(Self::of(otherwise), Self::union))
            }
            Expr::Coalesce(choices) => choices.iter().map(Self::of).reduce(Self::union),
            _ => None,
        };
        let (least, most) = range(expr.ty()).into_inner();
        known.filter(|bounds| bounds.fit(expr.ty())).unwrap_or(Self::between(least, most))
    }

    /// The bounds of a call's result before any check for overflow. They are `None` for a division that might be by
    /// zero.
    fn of_call(function: Function, arguments: &[Expr]) -> Option<Self> {
        let argument = |index: usize| Self::of(&arguments[index]);
        let divisor = || Some(argument(1)).filter(|divisor| !divisor.include_zero());
        match (function, TypeFamily::of(arguments[0].ty())) {
            (Function::Cast, TypeFamily::Integer | TypeFamily::Bool) => Some(argument(0)),
            (Function::Negate, TypeFamily::Integer) => Some(argument(0).negated()),
            (Function::Add, TypeFamily::Integer) => Some(argument(0).combine(argument(1), |a, b| a + b)),
            (Function::Subtract, TypeFamily::Integer) => Some(argument(0).combine(argument(1), |a, b| a - b)),
            (Function::Multiply, TypeFamily::Integer) => Some(argument(0).combine(argument(1), |a, b| a * b)),
            (Function::Divide, TypeFamily::Integer) => Some(argument(0).combine(divisor()?, |a, b| a / b)),
            (Function::Modulo, TypeFamily::Integer) => divisor().map(|divisor| divisor.union(divisor.negated())),
            (Function::Time(TimeFunction::Extract(unit)), TypeFamily::Date | TypeFamily::Timestamp) => {
                (!matches!(unit, Unit::Epoch | Unit::Microsecond)).then(|| Self::between(-300_000, 300_000))
            }
            _ => None,
        }
    }

    fn between(least: i64, most: i64) -> Self {
        Self { least: least.into(), most: most.into() }
    }

    fn negated(self) -> Self {
        Self { least: -self.most, most: -self.least }
    }

    fn union(self, other: Self) -> Self {
        Self { least: self.least.min(other.least), most: self.most.max(other.most) }
    }

    /// The bounds of a binary operation whose extremes occur at the extremes of its operands.
    fn combine(self, other: Self, operation: impl Fn(i128, i128) -> i128) -> Self {
        let mut corners = [self.least, self.most].map(|a| [other.least, other.most].map(|b| operation(a, b)));
        corners.as_flattened_mut().sort_unstable();
        Self { least: corners[0][0], most: corners[1][1] }
    }

    fn include_zero(self) -> bool {
        (self.least..=self.most).contains(&0)
    }

    fn fit(self, ty: Type) -> bool {
        let (least, most) = range(ty).into_inner();
        i128::from(least) <= self.least && self.most <= i128::from(most)
    }
}
