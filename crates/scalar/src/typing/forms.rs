//! Every function and operator that takes fixed types, by name.

use std::collections::HashMap;
use std::sync::LazyLock;

use deltaflow_model::Type::{
    self, Bool, Bytea, Date, Float4, Float8, Int2, Int4, Int8, Interval, Json, Jsonb, Text, Time, Timestamp,
    TimestampTz, Uuid,
};
use deltaflow_model::{Alphabet, Code, Error, Result, float_to_word};
use itertools::iproduct;

use super::{json, pattern, time};
use crate::infinity::{FUTURE, PAST};
use crate::{BytesFunction, Comparison, Expr, Function, JsonFunction, MathFunction, TextFunction, TimeFunction};

const NUMERIC: Type = Type::Numeric(None);
const CHAR: Type = Type::Char(None);
const INTEGERS: [Type; 3] = [Int2, Int4, Int8];
const FLOATS: [Type; 2] = [Float4, Float8];
const TIMESTAMPS: [Type; 2] = [Timestamp, TimestampTz];

/// One overload of a function.
pub(super) struct Form {
    pub(super) parameters: Vec<Type>,
    pub(super) meaning: Meaning,
}

impl AsRef<[Type]> for Form {
    fn as_ref(&self) -> &[Type] {
        &self.parameters
    }
}

/// The expression that a call of an overload becomes.
#[derive(Clone, Copy)]
pub(super) enum Meaning {
    /// A call, and the type of its result.
    Call(Function, Type),
    /// The negation of a call.
    Not(Function),
    /// An expression that this function builds from the arguments, once they have been cast.
    Built(Builder),
    /// The same for a function of a regular expression.
    Pattern(PatternBuilder),
}

pub(super) type Builder = fn(Vec<Expr>) -> Result<Expr>;
type PatternBuilder = fn(Vec<Expr>, Alphabet) -> Result<Expr>;

/// The overloads of the function or operator `name`.
pub(super) fn named(name: &str) -> &'static [Form] {
    static FORMS: LazyLock<Forms> = LazyLock::new(|| {
        let mut forms = Forms::default();
        for add in [comparisons, arithmetic, math, text, patterns, time_arithmetic, time_functions, json, jsonb, bytea]
        {
            add(&mut forms);
        }
        forms
    });
    FORMS.0.get(name).map_or(&[], Vec::as_slice)
}

#[derive(Default)]
struct Forms(HashMap<&'static str, Vec<Form>>);

impl Forms {
    /// Adds an overload under each of `names`, which are synonyms separated by commas.
    fn add(&mut self, names: &'static str, parameters: &[Type], meaning: Meaning) {
        for name in names.split(", ") {
            self.0.entry(name).or_default().push(Form { parameters: parameters.to_vec(), meaning });
        }
    }

    fn call(&mut self, names: &'static str, parameters: &[Type], result: Type, function: Function) {
        self.add(names, parameters, Meaning::Call(function, result));
    }

    fn built(&mut self, names: &'static str, parameters: &[Type], build: Builder) {
        self.add(names, parameters, Meaning::Built(build));
    }
}

fn texts() -> Type {
    Text.array().expect("there are arrays of text")
}

/// Every pair of numeric types that an operator accepts without a cast.
fn number_pairs() -> impl Iterator<Item = [Type; 2]> {
    iproduct!(INTEGERS, INTEGERS).chain(iproduct!(FLOATS, FLOATS)).chain([(NUMERIC, NUMERIC)]).map(Into::into)
}

fn comparisons(forms: &mut Forms) {
    use Comparison::*;
    let timestamps = iproduct!(TIMESTAMPS, TIMESTAMPS).map(Into::into);
    for pair in number_pairs()
        .chain(timestamps)
        .chain([Bool, Text, CHAR, Date, Time, Interval, Jsonb, Uuid, Bytea, Type::Record].map(|ty| [ty, ty]))
    {
        for (names, comparison) in [("=", Eq), ("<>, !=", Ne), ("<", Lt), ("<=", Le), (">", Gt), (">=", Ge)] {
            forms.call(names, &pair, Bool, Function::Compare(comparison));
        }
        forms.call("is not distinct from", &pair, Bool, Function::Same);
        forms.call("nullif", &pair, pair[0], Function::NullIf);
    }
}

fn arithmetic(forms: &mut Forms) {
    use Function::*;
    for [left, right] in number_pairs() {
        for (name, function) in [("+", Add), ("-", Subtract), ("*", Multiply), ("/", Divide)] {
            forms.call(name, &[left, right], left.max(right), function);
        }
    }
    for ty in INTEGERS.into_iter().chain([NUMERIC]) {
        forms.call("%, mod", &[ty, ty], ty, Modulo);
    }
    for ty in INTEGERS.into_iter().chain(FLOATS).chain([NUMERIC]) {
        forms.call("-", &[ty], ty, Negate);
        forms.built("+", &[ty], |mut only| Ok(only.remove(0)));
        forms.call("abs, @", &[ty], ty, Math(MathFunction::Abs));
    }
}

fn math(forms: &mut Forms) {
    use MathFunction::*;
    forms.built("pi", &[], |_| Ok(Expr::Literal(float_to_word(std::f64::consts::PI).into(), Float8)));
    forms.built("min_scale", &[NUMERIC], |only| Expr::call("scale", vec![Expr::call("trim_scale", only)?]));
    let mut add =
        |names, parameters: &[Type], result, function| forms.call(names, parameters, result, Function::Math(function));
    for ty in INTEGERS {
        [("&", BitAnd), ("|", BitOr), ("#", BitXor)]
            .into_iter()
            .for_each(|(name, function)| add(name, &[ty, ty], ty, function));
        add("~", &[ty], ty, BitNot);
        add("<<", &[ty, Int4], ty, ShiftLeft);
        add(">>", &[ty, Int4], ty, ShiftRight);
    }
    for ty in [Float8, NUMERIC] {
        let rounding = [("sign", Sign), ("round", Round), ("trunc", Trunc), ("ceil, ceiling", Ceil), ("floor", Floor)];
        for (names, function) in
            rounding.into_iter().chain([("sqrt", Sqrt), ("exp", Exp), ("ln", Ln), ("log, log10", Log)])
        {
            add(names, &[ty], ty, function);
        }
        add("^, power, pow", &[ty, ty], ty, Power);
    }
    let circular = [("sin", Sin), ("cos", Cos), ("tan", Tan), ("asin", Asin), ("acos", Acos), ("atan", Atan)];
    let hyperbolic =
        [("sinh", Sinh), ("cosh", Cosh), ("tanh", Tanh), ("asinh", Asinh), ("acosh", Acosh), ("atanh", Atanh)];
    for (name, function) in
        circular.into_iter().chain(hyperbolic).chain([("cbrt", Cbrt), ("radians", Radians), ("degrees", Degrees)])
    {
        add(name, &[Float8], Float8, function);
    }
    for ty in [Int4, Int8] {
        add("gcd", &[ty, ty], ty, Gcd);
        add("lcm", &[ty, ty], ty, Lcm);
    }
    for ty in [Float8, NUMERIC] {
        add("width_bucket", &[ty, ty, ty, Int4], Int4, WidthBucket);
    }
    add("atan2", &[Float8, Float8], Float8, Atan2);
    add("round", &[NUMERIC, Int4], NUMERIC, Round);
    add("trunc", &[NUMERIC, Int4], NUMERIC, Trunc);
    add("div", &[NUMERIC, NUMERIC], NUMERIC, Div);
    add("log", &[NUMERIC, NUMERIC], NUMERIC, Log);
    add("scale", &[NUMERIC], Int4, Scale);
    add("trim_scale", &[NUMERIC], NUMERIC, TrimScale);
}

fn text(forms: &mut Forms) {
    use TextFunction::*;
    for (name, function) in [("!~", Matches), ("!~*", MatchesAnyCase), ("!~~", Like), ("!~~*", Ilike)] {
        for subject in [Text, CHAR] {
            forms.add(name, &[subject, Text], Meaning::Not(Function::Text(function)));
        }
    }
    forms.built("bit_length", &[Text], |only| {
        Expr::call("*", vec![Expr::call("octet_length", only)?, Expr::number("8")?])
    });
    // The functions in the list below may also be called without their last argument.
    let mut add = |names, parameters: &[Type], result, function| {
        forms.call(names, parameters, result, Function::Text(function));
        if matches!(function, Substring | Btrim | Ltrim | Rtrim | Lpad | Rpad | Like | Ilike | Overlay) {
            forms.call(names, &parameters[..parameters.len() - 1], result, Function::Text(function));
        }
    };
    add("substring, substr", &[Text, Int4, Int4], Text, Substring);
    add("btrim", &[Text, Text], Text, Btrim);
    add("ltrim", &[Text, Text], Text, Ltrim);
    add("rtrim", &[Text, Text], Text, Rtrim);
    add("lpad", &[Text, Int4, Text], Text, Lpad);
    add("rpad", &[Text, Int4, Text], Text, Rpad);
    add("overlay", &[Text, Text, Int4, Int4], Text, Overlay);
    add("like, ~~", &[Text, Text, Text], Bool, Like);
    add("ilike, ~~*", &[Text, Text, Text], Bool, Ilike);

    // Only these functions see the spaces that pad a `char(n)`.
    add("like, ~~", &[CHAR, Text, Text], Bool, Like);
    add("ilike, ~~*", &[CHAR, Text, Text], Bool, Ilike);
    add("~", &[CHAR, Text], Bool, Matches);
    add("~*", &[CHAR, Text], Bool, MatchesAnyCase);
    add("octet_length", &[CHAR], Int4, OctetLength);

    add("length, char_length, character_length", &[Text], Int4, Length);
    add("octet_length", &[Text], Int4, OctetLength);
    add("lower", &[Text], Text, Lower);
    add("upper", &[Text], Text, Upper);
    add("initcap", &[Text], Text, Initcap);
    add("reverse", &[Text], Text, Reverse);
    add("ascii", &[Text], Int4, Ascii);
    add("chr", &[Int4], Text, Chr);
    add("||", &[Text, Text], Text, Append);
    add("left", &[Text, Int4], Text, Left);
    add("right", &[Text, Int4], Text, Right);
    add("strpos, position", &[Text, Text], Int4, Strpos);
    add("starts_with, ^@", &[Text, Text], Bool, StartsWith);
    add("split_part", &[Text, Text, Int4], Text, SplitPart);
    add("repeat", &[Text, Int4], Text, Repeat);
    add("replace", &[Text, Text, Text], Text, Replace);
    add("translate", &[Text, Text, Text], Text, Translate);
    add("md5", &[Text], Text, Md5);
    add("to_hex", &[Int4], Text, ToHex);
    add("to_hex", &[Int8], Text, ToHex);
    add("substring", &[Text, Text], Text, Matched);
    add("~", &[Text, Text], Bool, Matches);
    add("string_to_array", &[Text, Text], texts(), StringToArray);
    add("string_to_array", &[Text, Text, Text], texts(), StringToArray);
    add("similar_to_escape", &[Text, Text], Text, SimilarToEscape);
    add("quote_ident", &[Text], Text, QuoteIdent);
    add("quote_literal", &[Text], Text, QuoteLiteral);
    add("to_number", &[Text, Text], NUMERIC, ToNumber);
    add("~*", &[Text, Text], Bool, MatchesAnyCase);
}

fn patterns(forms: &mut Forms) {
    // After its text and its pattern, each takes any number of these parameters.
    let optional: [(_, &[Type], PatternBuilder); 6] = [
        ("regexp_like", &[Text], pattern::regexp_like),
        ("regexp_match", &[Text], pattern::regexp_match),
        ("regexp_split_to_array", &[Text], pattern::regexp_split),
        ("regexp_count", &[Int4, Text], pattern::regexp_count),
        ("regexp_substr", &[Int4, Int4, Text, Int4], pattern::regexp_substr),
        ("regexp_instr", &[Int4, Int4, Int4, Text, Int4], pattern::regexp_instr),
    ];
    for (name, rest, build) in optional {
        (0..=rest.len())
            .for_each(|count| forms.add(name, &[&[Text, Text], &rest[..count]].concat(), Meaning::Pattern(build)));
    }
    for rest in [&[][..], &[Text], &[Int4], &[Int4, Int4], &[Int4, Int4, Text]] {
        forms.add("regexp_replace", &[&[Text; 3], rest].concat(), Meaning::Pattern(pattern::regexp_replace));
    }
    forms.add("substring", &[Text; 3], Meaning::Pattern(pattern::similar_substring));
}

fn time_arithmetic(forms: &mut Forms) {
    use Function::{Add, Divide, Multiply, Negate, Subtract};
    for ty in [Time, Timestamp, TimestampTz, Interval] {
        forms.call("+", &[ty, Interval], ty, Add);
        forms.call("-", &[ty, Interval], ty, Subtract);
    }
    for ty in [Time, Timestamp, TimestampTz] {
        forms.call("-", &[ty, ty], Interval, Subtract);
    }
    forms.call("+", &[Date, Int4], Date, Add);
    forms.call("-", &[Date, Int4], Date, Subtract);
    forms.call("-", &[Date, Date], Int4, Subtract);
    forms.call("-", &[Interval], Interval, Negate);
    forms.call("*", &[Interval, Float8], Interval, Multiply);
    forms.call("/", &[Interval, Float8], Interval, Divide);

    forms.built("+", &[Date, Interval], |arguments| time::from_midnight("+", arguments));
    forms.built("+", &[Date, Time], |arguments| time::from_midnight("+", arguments));
    forms.built("-", &[Date, Interval], |arguments| time::from_midnight("-", arguments));
    for parameters in
        [[Interval, Timestamp], [Interval, TimestampTz], [Interval, Date], [Int4, Date], [Interval, Time], [Time, Date]]
    {
        forms.built("+", &parameters, |arguments| Expr::call("+", arguments.into_iter().rev().collect()));
    }
    forms.built("*", &[Float8, Interval], |arguments| Expr::call("*", arguments.into_iter().rev().collect()));
}

fn time_functions(forms: &mut Forms) {
    use TimeFunction::*;
    for ty in TIMESTAMPS {
        forms.call("date_bin", &[Interval, ty, ty], ty, Function::Time(DateBin));
        forms.call("age", &[ty, ty], Interval, Function::Time(Age));
        forms.call("to_char", &[ty, Text], Text, Function::Time(ToChar));
        forms.built("age", &[ty], time::age);
        forms.built("date", &[ty], |mut only| Ok(only.remove(0).convert(Date)));
        forms.built("nullif", &[Date, ty], time::null_if_midnight);
        forms.built("timezone", &[Text, ty], time::at_time_zone);
        forms.built("timezone", &[Interval, ty], time::at_offset);
    }
    for ty in [Timestamp, TimestampTz, Interval] {
        forms.built("date_trunc", &[Text, ty], time::date_trunc);
    }
    for ty in [Date, Time, Timestamp, TimestampTz, Interval] {
        forms.built("extract", &[Text, ty], time::extract);
        forms.built("date_part", &[Text, ty], time::date_part);
    }
    forms.built("date_trunc", &[Text, TimestampTz, Text], time::date_trunc_in_zone);
    forms.call("to_char", &[NUMERIC, Text], Text, Function::Text(TextFunction::FormatNumber));
    for ty in [Int4, Int8] {
        forms.built("to_char", &[ty, Text], |mut both| {
            Expr::call("to_char", vec![both.remove(0).into_numeric(), both.remove(0)])
        });
    }
    for ty in FLOATS {
        forms.call("to_char", &[ty, Text], Text, Function::Text(TextFunction::FormatNumber));
    }
    forms.call("to_char", &[Interval, Text], Text, Function::Time(ToChar));
    for ty in [Date, Timestamp, TimestampTz] {
        forms.built("isfinite", &[ty], |mut only| Ok(!only.remove(0).is_among_infinities([PAST, FUTURE])));
    }
    forms.built("isfinite", &[Interval], |mut only| {
        Ok(Expr::Case(vec![(!only.remove(0).test_null(), Expr::boolean(true))], Box::new(Expr::null(Bool))))
    });
    forms.built("make_timestamptz", &[Int4, Int4, Int4, Int4, Int4, Float8, Text], time::make_in_zone);
    forms.call("to_timestamp", &[Float8], TimestampTz, Function::Time(ToTimestamp));
    forms.call("make_time", &[Int4, Int4, Float8], Time, Function::Time(MakeTime));
    forms.call("make_date", &[Int4, Int4, Int4], Date, Function::Time(MakeDate));
    forms.call("to_timestamp", &[Text, Text], TimestampTz, Function::Time(FromChar));
    forms.call("to_date", &[Text, Text], Date, Function::Time(FromChar));
    for (name, ty) in [("make_timestamp", Timestamp), ("make_timestamptz", TimestampTz)] {
        forms.call(name, &[Int4, Int4, Int4, Int4, Int4, Float8], ty, Function::Time(MakeTimestamp));
    }
    let fields = [Int4, Int4, Int4, Int4, Int4, Int4, Float8];
    (1..=fields.len()).for_each(|count| forms.built("make_interval", &fields[..count], time::make_interval));
    forms.call("justify_hours", &[Interval], Interval, Function::Time(JustifyHours));
    forms.call("justify_interval", &[Interval], Interval, Function::Time(JustifyInterval));
    forms.call("justify_days", &[Interval], Interval, Function::Time(JustifyDays));
}

/// The functions that `json` and `jsonb` both have.
fn json(forms: &mut Forms) {
    use JsonFunction::*;
    let of_json = ["json_typeof", "json_array_length", "json_strip_nulls"];
    let of_jsonb = ["jsonb_typeof", "jsonb_array_length", "jsonb_strip_nulls"];
    for (ty, [kind, length, strip]) in [(Json, of_json), (Jsonb, of_jsonb)] {
        for key in [Text, Int4] {
            forms.call("->", &[ty, key], ty, Function::Json(Member));
            forms.built("->>", &[ty, key], |arguments| Ok(json::as_text(json::part(Member, arguments))));
        }
        forms.built("#>", &[ty, texts()], json::follow_array);
        forms.built("#>>", &[ty, texts()], |arguments| json::follow_array(arguments).map(json::as_text));
        forms.call(kind, &[ty], Text, Function::Json(Typeof));
        forms.call(length, &[ty], Int4, Function::Json(ArrayLength));
        forms.call(strip, &[ty], ty, Function::Json(StripNulls));
    }
}

fn jsonb(forms: &mut Forms) {
    use JsonFunction::*;
    for key in [Text, Int4, texts()] {
        forms.call("-, jsonb_delete", &[Jsonb, key], Jsonb, Function::Json(Remove));
    }
    forms.call("@>, jsonb_contains", &[Jsonb, Jsonb], Bool, Function::Json(Contains));
    forms.built("<@, jsonb_contained", &[Jsonb, Jsonb], |arguments| {
        Expr::call("@>", arguments.into_iter().rev().collect())
    });
    forms.call("?, jsonb_exists", &[Jsonb, Text], Bool, Function::Json(HasKey));
    forms.call("?|, jsonb_exists_any", &[Jsonb, texts()], Bool, Function::Json(HasAnyKey));
    forms.call("?&, jsonb_exists_all", &[Jsonb, texts()], Bool, Function::Json(HasAllKeys));
    for (name, function) in [("jsonb_set", Set), ("jsonb_insert", Insert)] {
        forms.call(name, &[Jsonb, texts(), Jsonb], Jsonb, Function::Json(function));
        forms.call(name, &[Jsonb, texts(), Jsonb, Bool], Jsonb, Function::Json(function));
    }
    forms.call("#-, jsonb_delete_path", &[Jsonb, texts()], Jsonb, Function::Json(RemovePath));
    forms.call("||, jsonb_concat", &[Jsonb, Jsonb], Jsonb, Function::Json(Merge));
    forms.call("raise_error", &[Text], Bool, Function::Raise(Code::Raised));
    forms.call("jsonb_pretty", &[Jsonb], Text, Function::Json(Pretty));
}

fn bytea(forms: &mut Forms) {
    use BytesFunction::*;
    // These functions of text work on its bytes.
    forms.call("||", &[Bytea, Bytea], Bytea, Function::Text(TextFunction::Append));
    forms.call("length, octet_length", &[Bytea], Int4, Function::Text(TextFunction::OctetLength));
    forms.call("md5", &[Bytea], Text, Function::Text(TextFunction::Md5));
    forms.built("bit_length", &[Bytea], |only| Expr::call("*", vec![Expr::call("length", only)?, Expr::number("8")?]));
    forms.built("like", &[Bytea, Bytea], |_| Err(Error::new(Code::NotSupported, "LIKE on bytea is not supported")));
    forms.built("convert_to", &[Text, Text], |both| in_utf8(ConvertTo, both, Bytea));
    forms.built("convert_from", &[Bytea, Text], |both| in_utf8(ConvertFrom, both, Text));
    let mut add =
        |names, parameters: &[Type], result, function| forms.call(names, parameters, result, Function::Bytes(function));
    add("substring, substr", &[Bytea, Int4], Bytea, Substring);
    add("substring, substr", &[Bytea, Int4, Int4], Bytea, Substring);
    add("position", &[Bytea, Bytea], Int4, Position);
    for (name, function) in [("btrim", Btrim), ("ltrim", Ltrim), ("rtrim", Rtrim)] {
        add(name, &[Bytea, Bytea], Bytea, function);
    }
    for (name, bits) in [("sha224", 224), ("sha256", 256), ("sha384", 384), ("sha512", 512)] {
        add(name, &[Bytea], Bytea, Sha(bits));
    }
    add("encode", &[Bytea, Text], Text, Encode);
    add("decode", &[Text, Text], Bytea, Decode);
    add("get_byte", &[Bytea, Int4], Int4, GetByte);
    add("set_byte", &[Bytea, Int4, Int4], Bytea, SetByte);
    add("get_bit", &[Bytea, Int8], Int4, GetBit);
    add("set_bit", &[Bytea, Int8, Int4], Bytea, SetBit);
    add("bit_count", &[Bytea], Int8, BitCount);
}

/// Builds a conversion between text and bytes, whose second argument must name the encoding UTF-8.
fn in_utf8(function: BytesFunction, mut arguments: Vec<Expr>, ty: Type) -> Result<Expr> {
    let encoding = arguments.remove(1).fold();
    if encoding == Expr::null(encoding.ty()) {
        return Ok(Expr::null(ty));
    }
    if !encoding.as_text().is_some_and(|name| name.replace('-', "").eq_ignore_ascii_case("utf8")) {
        return Err(Error::new(Code::NotSupported, "an encoding other than the constant 'UTF8' is not supported"));
    }
    Ok(Expr::Call(Function::Bytes(function), arguments, ty))
}
