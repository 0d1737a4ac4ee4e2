//! The functions and operators that an expression can call.

use std::cmp::Ordering;

use deltaflow_model::{Alphabet, Code, DateOrder};
use serde::{Deserialize, Serialize};

use crate::Unit;

/// A function or an operator. The types of a call's arguments select among its overloads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Function {
    /// `NOT`.
    Not,
    /// `IS NULL`.
    IsNull,
    /// A comparison. Both sides have the same layout and unit, though not always the same type: an `integer` is
    /// compared with a `bigint` without a cast. The sides of `=`, `<>`, `Same` and `In` are canonical, so they can be
    /// join keys.
    Compare(Comparison),
    /// `IS NOT DISTINCT FROM`.
    Same,
    /// Whether the first argument equals one of the others.
    In,
    /// `nullif`: null if the two arguments are equal, and otherwise the first.
    NullIf,
    /// `greatest`, which ignores nulls.
    Greatest,
    /// `least`, which ignores nulls.
    Least,
    /// See [`Expr::canonical`](crate::Expr::canonical).
    Canonical,
    /// A cast to the result type of the call.
    Cast,
    /// A cast to `varchar(n)` or `char(n)`, or an array of those, that fails where an explicit cast would truncate the
    /// text.
    FitLength,
    /// `+`. When a date, a timestamp or an interval is combined with another type, it is the first argument.
    Add,
    /// `-` with two arguments.
    Subtract,
    /// `*`.
    Multiply,
    /// `/`. Integers are truncated towards zero.
    Divide,
    /// `%`. The result has the sign of the first argument.
    Modulo,
    /// `-` with one argument.
    Negate,
    /// Fails, with its first argument as the message, unless an argument is null.
    Raise(Code),
    /// A mathematical or bitwise function.
    Math(MathFunction),
    /// A function of text, to which only ASCII has letters.
    Text(TextFunction),
    /// A function of text that [uses an alphabet](TextFunction::uses_alphabet), with that of Unicode.
    UnicodeText(TextFunction),
    /// A function of dates, timestamps or intervals.
    Time(TimeFunction),
    /// A step of an exact sum.
    Sum(SumFunction),
    /// A function of `jsonb`.
    Json(JsonFunction),
    /// A step of an ordered aggregate, such as `string_agg`.
    List(ListFunction),
    /// A function of arrays.
    Array(ArrayFunction),
    /// The number of bits in the distance from one word up to another, or zero if the second is not greater. A band
    /// join sorts its intervals by it.
    LengthClass,
    /// A function of `bytea`.
    Bytes(BytesFunction),
    /// See [`Expr::parameter`](crate::Expr::parameter). Its argument is its number.
    Parameter,
    /// See [`Expr::record`](crate::Expr::record).
    Record,
    /// See [`Expr::relabel`](crate::Expr::relabel).
    Relabel,
    /// See [`Expr::or_null`](crate::Expr::or_null).
    OrNull,
    /// See [`Expr::failure`](crate::Expr::failure).
    Failure,
    /// See [`Expr::record_field`](crate::Expr::record_field).
    RecordField(u8),
    /// Fails with the error that [`Expr::failure`](crate::Expr::failure) has described, unless that is null.
    FailWith,
}

impl Function {
    /// This function for the letters of `alphabet`. Most functions are the same for any.
    pub fn in_alphabet(self, alphabet: Alphabet) -> Self {
        match (self.of_text(), alphabet) {
            (Some((function, _)), Alphabet::Unicode) if function.uses_alphabet() => Self::UnicodeText(function),
            (Some((function, _)), _) => Self::Text(function),
            (None, _) => self,
        }
    }

    /// The function of text that this is, if any, and its alphabet.
    pub fn of_text(self) -> Option<(TextFunction, Alphabet)> {
        match self {
            Self::Text(function) => Some((function, Alphabet::Ascii)),
            Self::UnicodeText(function) => Some((function, Alphabet::Unicode)),
            _ => None,
        }
    }
}

/// The functions of arrays, which have one dimension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ArrayFunction {
    /// `ARRAY[...]`.
    MakeArray,
    /// `array[i]`, which is null if `i` is out of range.
    Subscript,
    /// `cardinality`: the number of elements.
    Cardinality,
    /// `array_cat`, or `||`.
    ArrayCat,
    /// `array_to_string`, which leaves out nulls.
    ArrayToString,
    /// `array[i:j]`, whose subscripts start again from 1.
    Slice,
    /// `array_position`: the subscript of the first element that is not distinct from a value.
    ArrayPosition,
    /// `array_positions`: the subscripts of all such elements.
    ArrayPositions,
    /// `array_remove`, which drops all such elements.
    ArrayRemove,
    /// `array_replace`, which replaces all such elements.
    ArrayReplace,
    /// `@>`: whether each element of the second array equals one of the first.
    ArrayContains,
    /// `&&`: whether any element of the second array equals one of the first.
    ArrayOverlaps,
    /// `array_fill`: so many copies of a value.
    ArrayFill,
    /// See [`Expr::sorted_set`](crate::Expr::sorted_set).
    SortedSet,
}

/// The functions of `bytea`. Positions count bytes from 1, except in those that get or set a byte or a bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum BytesFunction {
    /// The bytes from a position on, optionally limited to a length.
    Substring,
    /// The position at which some bytes first occur in others, or 0.
    Position,
    /// Removes the given bytes from both ends.
    Btrim,
    /// Like `Btrim`, for the start only.
    Ltrim,
    /// Like `Btrim`, for the end only.
    Rtrim,
    /// Writes bytes as `hex`, `base64` or `escape`.
    Encode,
    /// Reads what `Encode` writes.
    Decode,
    /// The bytes of a text in UTF-8.
    ConvertTo,
    /// The text that some UTF-8 stands for.
    ConvertFrom,
    /// The SHA-2 hash with this number of bits.
    Sha(u16),
    /// The byte at a position from 0.
    GetByte,
    /// Replaces the byte at a position from 0.
    SetByte,
    /// The bit at a position from 0, which is the lowest bit of the first byte.
    GetBit,
    /// Replaces the bit at such a position.
    SetBit,
    /// The number of bits that are set.
    BitCount,
    /// See [`Expr::random_uuid`](crate::Expr::random_uuid).
    UuidFrom,
}

/// The steps before and after an ordered aggregate, such as `string_agg`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ListFunction {
    /// See [`Expr::list_key`](crate::Expr::list_key).
    Key {
        /// Whether greater values sort first.
        descending: bool,
        /// Whether nulls sort before all values.
        nulls_first: bool,
    },
    /// See [`Expr::list_entry`](crate::Expr::list_entry).
    Entry,
    /// See [`Expr::list_join`](crate::Expr::list_join).
    Join,
    /// See [`Expr::list_digest`](crate::Expr::list_digest).
    Digest,
}

/// The functions and operators of `json` and `jsonb`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum JsonFunction {
    /// `->`, by a key or an index.
    Member,
    /// One step of a path: a key, or an index written as text.
    Step,
    /// Converts a value to text as `->>` does: a string loses its quotes, and JSON's null becomes SQL's.
    AsText,
    /// `@>`.
    Contains,
    /// `?`.
    HasKey,
    /// `jsonb_typeof`.
    Typeof,
    /// `jsonb_array_length`.
    ArrayLength,
    /// An object's keys, as an array.
    Keys,
    /// `||`.
    Merge,
    /// `-`, which removes a key or an index.
    Remove,
    /// `to_jsonb`.
    ToJsonb,
    /// `jsonb_build_array`.
    BuildArray,
    /// `jsonb_build_object`.
    BuildObject,
    /// `?|`.
    HasAnyKey,
    /// `?&`.
    HasAllKeys,
    /// `jsonb_strip_nulls`.
    StripNulls,
    /// `jsonb_set`.
    Set,
    /// An object's values as an array, in the order of [`JsonFunction::Keys`].
    Values,
    /// `jsonb_insert`.
    Insert,
    /// `#-`, which removes the part at the end of a path.
    RemovePath,
    /// `jsonb_pretty`.
    Pretty,
    /// `row_to_json`, of names and values in turn. Unlike `BuildObject`, it writes no spaces.
    BuildRow,
}

/// The mathematical and bitwise functions. Angles are in radians.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MathFunction {
    /// The absolute value.
    Abs,
    /// -1, 0 or 1, by the sign of the argument.
    Sign,
    /// Rounds halves to even for a float, and away from zero for a numeric.
    Round,
    /// Rounds towards zero.
    Trunc,
    /// Rounds up.
    Ceil,
    /// Rounds down.
    Floor,
    /// The quotient of two numerics, rounded towards zero.
    Div,
    /// The number of decimals of a numeric.
    Scale,
    /// A numeric without trailing zeros after its point.
    TrimScale,
    /// The square root.
    Sqrt,
    /// The cube root.
    Cbrt,
    /// `power`, or `^`.
    Power,
    /// The exponential function.
    Exp,
    /// The natural logarithm.
    Ln,
    /// The logarithm to base 10, or to the base that the first of two arguments gives.
    Log,
    /// The sine.
    Sin,
    /// The cosine.
    Cos,
    /// The tangent.
    Tan,
    /// The inverse sine.
    Asin,
    /// The inverse cosine.
    Acos,
    /// The inverse tangent.
    Atan,
    /// The inverse tangent of `y / x`, in the quadrant that their signs give.
    Atan2,
    /// Converts degrees to radians.
    Radians,
    /// Converts radians to degrees.
    Degrees,
    /// `&`.
    BitAnd,
    /// `|`.
    BitOr,
    /// `#`.
    BitXor,
    /// `~` with one argument.
    BitNot,
    /// `<<`.
    ShiftLeft,
    /// `>>`, which keeps the sign.
    ShiftRight,
    /// The greatest common divisor.
    Gcd,
    /// The least common multiple.
    Lcm,
    /// The bucket of an equal-width histogram that a value falls in.
    WidthBucket,
    /// The hyperbolic sine.
    Sinh,
    /// The hyperbolic cosine.
    Cosh,
    /// The hyperbolic tangent.
    Tanh,
    /// See [`Expr::deviation`](crate::Expr::deviation).
    Deviation,
    /// The inverse hyperbolic sine.
    Asinh,
    /// The inverse hyperbolic cosine.
    Acosh,
    /// The inverse hyperbolic tangent.
    Atanh,
}

/// The functions of text. Positions count characters from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TextFunction {
    /// The number of characters.
    Length,
    /// The number of bytes.
    OctetLength,
    /// Converts to lower case.
    Lower,
    /// Converts to upper case.
    Upper,
    /// Puts the first letter of each word in upper case, and the rest in lower case.
    Initcap,
    /// Reverses the characters.
    Reverse,
    /// The code point of the first character.
    Ascii,
    /// The character with a code point.
    Chr,
    /// `||`, which unlike `concat_ws` is null if either side is.
    Append,
    /// Joins the arguments that are not null, with the first as the separator.
    ConcatWs,
    /// The characters from a position on, optionally limited to a length.
    Substring,
    /// The first `n` characters, or all but the last `-n`.
    Left,
    /// The last `n` characters, or all but the first `-n`.
    Right,
    /// The position at which a text first occurs in another, or 0.
    Strpos,
    /// `starts_with`, or `^@`.
    StartsWith,
    /// One of the fields between delimiters. A negative position counts from the end.
    SplitPart,
    /// Removes the given characters, by default spaces, from both ends.
    Btrim,
    /// Like `Btrim`, for the start only.
    Ltrim,
    /// Like `Btrim`, for the end only.
    Rtrim,
    /// Pads the start to reach a length, or truncates to it.
    Lpad,
    /// Pads the end to reach a length, or truncates to it.
    Rpad,
    /// Repeats a text a number of times.
    Repeat,
    /// Replaces every occurrence of a text.
    Replace,
    /// Replaces each character of one set by the corresponding character of another.
    Translate,
    /// `LIKE`, with an optional escape character.
    Like,
    /// `ILIKE`, with an optional escape character.
    Ilike,
    /// `~`.
    Matches,
    /// `~*`.
    MatchesAnyCase,
    /// `substring` by a regular expression.
    Matched,
    /// Replaces the `n`th match of a regular expression after a position, or every match if `n` is 0.
    RegexpReplace,
    /// Replaces a range of characters by another text.
    Overlay,
    /// The MD5 hash, in hexadecimal.
    Md5,
    /// An integer in hexadecimal.
    ToHex,
    /// `to_char` of a number.
    FormatNumber,
    /// Splits a text at a delimiter.
    StringToArray,
    /// An array of the capture groups of the `n`th match.
    RegexpMatch,
    /// `regexp_substr`, with all of its arguments but the flags.
    RegexpSubstr,
    /// The number of matches after a position.
    RegexpCount,
    /// `regexp_split_to_array`.
    RegexpSplit,
    /// Puts flags such as `i` into a pattern, as an option at its start.
    RegexpFlags,
    /// `regexp_instr`, with all of its arguments but the flags.
    RegexpInstr,
    /// Translates a pattern of `SIMILAR TO`, with its escape character, to a regular expression.
    SimilarToEscape,
    /// `format`.
    Format,
    /// `quote_ident`.
    QuoteIdent,
    /// `quote_literal`.
    QuoteLiteral,
    /// `to_number`.
    ToNumber,
}

impl TextFunction {
    /// Whether the result depends on which characters have a case or belong to a class.
    pub fn uses_alphabet(self) -> bool {
        matches!(self, Self::Lower | Self::Upper | Self::Initcap | Self::Ilike) || self.takes_regex()
    }

    /// Whether the function matches its first argument with a regular expression, which is its second.
    pub fn takes_regex(self) -> bool {
        use TextFunction::*;
        matches!(self, Matches | MatchesAnyCase | Matched | RegexpMatch | RegexpSubstr)
            || matches!(self, RegexpCount | RegexpSplit | RegexpInstr | RegexpReplace)
    }
}

/// The functions of dates, timestamps and intervals. They work in UTC unless they take a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TimeFunction {
    /// Rounds down to the start of a unit.
    DateTrunc(Unit),
    /// `extract`. It returns an integer for a field that has no fraction, so that a cast to an integer costs nothing.
    Extract(Unit),
    /// See [`Expr::shift`](crate::Expr::shift).
    Shift,
    /// Rounds down to a multiple of a stride, counted from an origin.
    DateBin,
    /// The difference of two timestamps in years, months and days.
    Age,
    /// Formats a timestamp by a template. A zone may follow.
    ToChar,
    /// Converts Unix seconds to a timestamp.
    ToTimestamp,
    /// Builds a date from a year, a month and a day.
    MakeDate,
    /// Turns each 24 hours of an interval into a day.
    JustifyHours,
    /// Turns each 30 days of an interval into a month.
    JustifyDays,
    /// Builds a timestamp from six fields, from the year to the seconds.
    MakeTimestamp,
    /// Parses a timestamp by a template. A zone may follow.
    FromChar,
    /// Applies both `JustifyHours` and `JustifyDays`, and gives all parts the same sign.
    JustifyInterval,
    /// `AT TIME ZONE`. The arguments are a time and then a zone.
    InZone,
    /// `date_trunc` in the local time of a zone.
    TruncInZone(Unit),
    /// Rounds to so many decimals of a second, as a cast to `timestamp(3)` does.
    RoundTime(u8),
    /// Builds a time from hours, minutes and seconds.
    MakeTime,
    /// The timestamps from one to another, as an array. Each is the one before it plus a step. A zone may follow.
    TimeSeries,
    /// The text of a `timestamptz` in a zone, or the texts of an array of them.
    PrintInZone,
    /// Like `PrintInZone`, in the spelling of `to_json`.
    JsonInZone,
    /// Reads a text as the result type of the call, with dates in this order. A zone may follow.
    ParseInZone(Option<DateOrder>),
    /// One of the three instants at which a zone's clocks may pass a local time. See
    /// [`Expr::zone_crossings`](crate::Expr::zone_crossings).
    LocalCrossing(u8),
    /// The same for the three local times at which their instant may pass a given one.
    InstantCrossing(u8),
    /// See [`Expr::finite`](crate::Expr::finite).
    Finite,
}

/// The steps before and after a sum that make it exact. Only the planner calls them, through methods such as
/// [`Expr::exact_numeric`](crate::Expr::exact_numeric).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SumFunction {
    /// See [`Expr::exact_numeric`](crate::Expr::exact_numeric).
    ExactNumeric,
    /// See [`Expr::with_scale`](crate::Expr::with_scale).
    WithScale,
    /// See [`Expr::mean`](crate::Expr::mean).
    Mean,
    /// The months of an interval.
    Months,
    /// The days of an interval.
    Days,
    /// The microseconds of an interval.
    Micros,
    /// See [`Expr::join_interval`](crate::Expr::join_interval).
    JoinInterval,
    /// See [`Expr::float_quotient`](crate::Expr::float_quotient).
    FloatQuotient,
}

/// A comparison operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Comparison {
    /// `=`.
    Eq,
    /// `<>`.
    Ne,
    /// `<`.
    Lt,
    /// `<=`.
    Le,
    /// `>`.
    Gt,
    /// `>=`.
    Ge,
}

impl Comparison {
    /// Whether the comparison is true of two values that are in this `order`.
    #[inline]
    pub fn holds(self, order: Ordering) -> bool {
        // A bit each for less, equal and greater, from the right, so that a loop over rows has no branch.
        let accepted: u8 = match self {
            Self::Eq => 0b010,
            Self::Ne => 0b101,
            Self::Lt => 0b001,
            Self::Le => 0b011,
            Self::Gt => 0b100,
            Self::Ge => 0b110,
        };
        accepted >> (order as i8 + 1) & 1 == 1
    }

    /// The comparison that says the same with its sides swapped.
    pub fn flipped(self) -> Self {
        match self {
            Self::Eq | Self::Ne => self,
            Self::Lt => Self::Gt,
            Self::Le => Self::Ge,
            Self::Gt => Self::Lt,
            Self::Ge => Self::Le,
        }
    }

    /// The comparison that is true where this one is false.
    pub fn negated(self) -> Self {
        match self {
            Self::Eq => Self::Ne,
            Self::Ne => Self::Eq,
            Self::Lt => Self::Ge,
            Self::Le => Self::Gt,
            Self::Gt => Self::Le,
            Self::Ge => Self::Lt,
        }
    }
}
