//! Resolves a function's name and its arguments to a typed call.

use deltaflow_model::{Alphabet, Code, Error, Result, Type};
use itertools::Itertools;

use super::cast::{Category, base, common_type};
use super::constants::check_constants;
use super::forms::{self, Builder, Form, Meaning};
use super::{array, json, numeric, overload, special};
use crate::types::TypeFamily;
use crate::{Coercion, Comparison, Expr, Function, JsonFunction, TextFunction, infinity};

/// The overload of a function that suits some arguments.
pub struct Signature {
    /// The type that each argument is taken as. Give an untyped literal, null or parameter this type.
    pub parameters: Vec<Type>,
    meaning: Meaning,
    alphabet: Alphabet,
}

impl Signature {
    /// Chooses among the overloads of `name`. `None` stands for an argument that has no type yet.
    ///
    /// `name` is an operator, or a function in lower case. SQL's special syntax has these names: `like` and `ilike`
    /// (text, pattern, and perhaps an escape), `is not distinct from`, `in` (value, items), `extract` (field as text,
    /// source), `timezone` (zone, value), `substring`, `position` (text, part), `btrim`, `ltrim` and `rtrim`.
    pub fn resolve(name: &str, arguments: &[Option<Type>]) -> Result<Self> {
        if let Some(Form { parameters, meaning }) = array::form(name, arguments) {
            return Ok(Self::new(parameters, meaning));
        }
        let as_given = || arguments.iter().map(|argument| argument.unwrap_or(Type::Text)).collect();
        let alike = || common_type(&name.to_uppercase(), arguments).map(|ty| vec![ty; arguments.len()]);
        let is_text = |argument: &Option<Type>| argument.is_none_or(|ty| Category::of(ty) == Category::String);
        let (parameters, build): (Vec<Type>, Builder) = match (name, arguments) {
            ("coalesce", [_, ..]) => (alike()?, |choices| alike_call(choices, |choices, _| Expr::Coalesce(choices))),
            ("greatest" | "least" | "in", _) if arguments.contains(&Some(Type::Json)) => {
                return Err(Error::new(Code::UndefinedFunction, "values of type json cannot be compared")
                    .with_hint("Cast them to jsonb."));
            }
            _ if name.contains("json")
                && arguments.iter().flatten().any(|ty| ty.element().unwrap_or(*ty) == Type::Record) =>
            {
                return Err(Error::new(Code::NotSupported, "converting a column of rows to JSON is not supported")
                    .with_hint("Convert each row where it is made, as in to_jsonb(t)."));
            }
            ("to_jsonb", &[Some(ty)]) => (vec![ty], |only| Ok(json::call(JsonFunction::ToJsonb, only, Type::Jsonb))),
            ("to_json", &[Some(ty)]) | ("array_to_json", &[Some(ty @ Type::Array(_))]) => {
                (vec![ty], |only| Ok(json::call(JsonFunction::ToJsonb, only, Type::Json)))
            }
            ("json_build_array", _) => (as_given(), |items| json::build_array(items, Type::Json)),
            ("jsonb_build_array", _) => (as_given(), |items| json::build_array(items, Type::Jsonb)),
            ("json_build_object", _) => (as_given(), |pairs| json::build_object(pairs, Type::Json)),
            ("jsonb_build_object", _) => (as_given(), |pairs| json::build_object(pairs, Type::Jsonb)),
            (
                "json_extract_path" | "json_extract_path_text" | "jsonb_extract_path" | "jsonb_extract_path_text",
                [value, steps @ ..],
            ) if let ty = (if name.starts_with("jsonb") { Type::Jsonb } else { Type::Json })
                && value.is_none_or(|value| value == ty)
                && !steps.is_empty()
                && steps.iter().all(is_text) =>
            {
                let parameters = [vec![ty], vec![Type::Text; steps.len()]].concat();
                (
                    parameters,
                    if name.ends_with("text") { |path| json::follow(path).map(json::as_text) } else { json::follow },
                )
            }
            ("format", [template, ..]) if is_text(template) => {
                let mut parameters: Vec<Type> = as_given();
                parameters[0] = Type::Text;
                return Ok(Self::new(parameters, Meaning::Call(Function::Text(TextFunction::Format), Type::Text)));
            }
            ("quote_literal", &[Some(ty)]) if ty != Type::Text => {
                (vec![ty], |mut only| Expr::call("quote_literal", vec![only.remove(0).convert(Type::Text)]))
            }
            ("quote_nullable", [_]) => (as_given(), |only| {
                Ok(Expr::Coalesce(vec![Expr::call("quote_literal", only)?, Expr::parse("NULL", Type::Text)?]))
            }),
            ("num_nulls", [_, ..]) => (as_given(), |all| count_true(all.into_iter().map(Expr::test_null))),
            ("num_nonnulls", [_, ..]) => (as_given(), |all| count_true(all.into_iter().map(|each| !each.test_null()))),
            ("greatest", [_, ..]) => {
                (alike()?, |all| alike_call(all, |all, ty| Expr::Call(Function::Greatest, all, ty)))
            }
            ("least", [_, ..]) => (alike()?, |all| alike_call(all, |all, ty| Expr::Call(Function::Least, all, ty))),
            ("in", [value, items @ ..]) if !items.is_empty() => (in_parameters(*value, items)?, is_among),
            ("concat", [_, ..]) => {
                (as_given(), |parts| Ok(concat([vec![Expr::parse("", Type::Text)?], parts].concat())))
            }
            ("concat_ws", [separator, _, ..]) if is_text(separator) => {
                let mut parameters: Vec<Type> = as_given();
                parameters[0] = Type::Text;
                (parameters, |parts| Ok(concat(parts)))
            }
            ("||", [left, right])
                if is_text(left) != is_text(right)
                    && arguments.iter().flatten().all(|ty| ty.element().is_none())
                    && !matches!(
                        arguments,
                        [Some(Type::Jsonb | Type::Bytea), None] | [None, Some(Type::Jsonb | Type::Bytea)]
                    ) =>
            {
                (as_given(), |sides| Expr::call("||", sides.into_iter().map(|side| side.convert(Type::Text)).collect()))
            }
            _ => return Self::resolve_overloaded(name, arguments),
        };
        Ok(Self::new(parameters, Meaning::Built(build)))
    }

    /// Like [`Self::resolve`], for `generate_series` and `overlaps`, whose calls the caller builds. Returns the parameters.
    pub fn of_special_form(name: &str, arguments: &[Option<Type>]) -> Result<Vec<Type>> {
        match overload::best(&special::overloads(name), arguments, false)[..] {
            [parameters] => Ok(parameters.clone()),
            ref candidates => {
                let message = format!("function {name}({}) {}", names(arguments).join(", "), problem(candidates));
                Err(Error::new(Code::UndefinedFunction, message).with_hint("Give it values of other types, by casts."))
            }
        }
    }

    /// Whether the result depends on the collation of the arguments.
    pub fn uses_alphabet(&self) -> bool {
        match self.meaning {
            Meaning::Call(function, _) | Meaning::Not(function) => {
                function.of_text().is_some_and(|(function, _)| function.uses_alphabet())
            }
            Meaning::Built(_) => false,
            Meaning::Pattern(_) => true,
        }
    }

    /// Makes the call know the letters of `alphabet`. It otherwise knows those of ASCII.
    pub fn set_alphabet(&mut self, alphabet: Alphabet) {
        self.alphabet = alphabet;
        if let Meaning::Call(function, _) | Meaning::Not(function) = &mut self.meaning {
            *function = function.in_alphabet(alphabet);
        }
    }

    fn new(parameters: Vec<Type>, meaning: Meaning) -> Self {
        Self { parameters, meaning, alphabet: Alphabet::Ascii }
    }

    /// Builds the call, casting the arguments as needed.
    pub fn call(&self, arguments: Vec<Expr>) -> Result<Expr> {
        let is_comparison = matches!(self.meaning, Meaning::Call(Function::Compare(_) | Function::Same, _));
        let adapt = |(argument, &ty): (Expr, &Type)| match (argument.ty(), ty) {
            // A comparison ignores padding, so none is added for it.
            (Type::Char(_), Type::Char(_)) if is_comparison => argument,
            _ => adapt(argument, ty),
        };
        let arguments = arguments.into_iter().zip(&self.parameters).map(adapt).collect_vec();
        if let Meaning::Call(function, _) | Meaning::Not(function) = self.meaning {
            check_constants(function, &arguments)?;
        }
        Ok(match self.meaning {
            Meaning::Call(function @ (Function::Compare(Comparison::Eq | Comparison::Ne) | Function::Same), _) => {
                equality(function, arguments)
            }
            Meaning::Call(function @ Function::Compare(_), ty) => Expr::Call(function, as_words(arguments), ty),
            Meaning::Call(function, Type::Numeric(_)) => {
                let ty = numeric::result_type(function, &arguments);
                Expr::Call(function, arguments, ty)
            }
            Meaning::Call(function, ty) => Expr::Call(function, infinity::with_checks(function, arguments), ty),
            Meaning::Not(function) => !Expr::Call(function, arguments, Type::Bool),
            Meaning::Built(build) => build(arguments)?,
            Meaning::Pattern(build) => build(arguments, self.alphabet)?,
        })
    }

    fn resolve_overloaded(name: &str, arguments: &[Option<Type>]) -> Result<Self> {
        let is_operator = !name.starts_with(char::is_alphabetic) || ["nullif", "is not distinct from"].contains(&name);
        let candidates = overload::best(forms::named(name), arguments, is_operator);
        if let [form] = candidates[..] {
            return Ok(Self::new(form.parameters.clone(), form.meaning));
        }
        let problem = problem(&candidates);
        let types = names(arguments);
        let message = match &types[..] {
            [left, right] if is_operator => {
                format!(
                    "operator {problem}: {left} {} {right}",
                    if name.starts_with(char::is_alphabetic) { "=" } else { name }
                )
            }
            [only] if is_operator => format!("operator {problem}: {name} {only}"),
            _ => format!("function {name}({}) {problem}", types.join(", ")),
        };
        if super::missing::is_lacking_overload(name, arguments) {
            return Err(Error::new(
                Code::NotSupported,
                format!("function {name}({}) is not supported", types.join(", ")),
            ));
        } else if forms::named(name).is_empty() && super::missing::is_in_postgres(name) {
            return Err(Error::new(
                Code::NotSupported,
                format!("{} {name} is not supported", if is_operator { "operator" } else { "function" }),
            )
            .with_hint("PostgreSQL has it, but DeltaFlow does not. docs/reference/functions.md lists the functions."));
        }
        let hint = if forms::named(name).is_empty() {
            "Check its spelling."
        } else {
            "Cast the arguments to types that it takes."
        };
        Err(Error::new(Code::UndefinedFunction, message).with_hint(hint))
    }
}

impl Expr {
    /// [`Signature::resolve`] and [`Signature::call`], for arguments that all have types.
    pub fn call(name: &str, arguments: Vec<Self>) -> Result<Self> {
        Signature::resolve(name, &types_of(&arguments))?.call(arguments)
    }
}

/// What is wrong with a call that has none or several `candidates`.
fn problem<T>(candidates: &[T]) -> &'static str {
    if candidates.is_empty() { "does not exist" } else { "is not unique" }
}

fn names(types: &[Option<Type>]) -> Vec<String> {
    types.iter().map(|ty| ty.map_or("unknown".into(), |ty| base(ty).to_string())).collect()
}

/// Casts an argument only as far as its parameter requires, so that a known scale or length is not lost.
fn adapt(argument: Expr, parameter: Type) -> Expr {
    match TypeFamily::of(parameter) {
        _ if matches!(argument.ty(), Type::Oid | Type::RegProc) && argument.ty() != parameter => {
            adapt(argument.convert(Type::Int8), parameter)
        }
        TypeFamily::Text if matches!(argument.ty(), Type::SingleByte | Type::Name) => argument.convert(parameter),
        TypeFamily::Numeric => argument.into_numeric(),
        TypeFamily::Text if TypeFamily::of(argument.ty()) == TypeFamily::Text => argument,
        _ => argument.convert(parameter),
    }
}

/// The number of `tests` that are true.
fn count_true(tests: impl Iterator<Item = Expr>) -> Result<Expr> {
    let positions =
        Expr::call("array_positions", vec![Expr::array(Type::Bool, tests.collect())?, Expr::boolean(true)])?;
    Expr::call("cardinality", vec![positions])
}

fn types_of(arguments: &[Expr]) -> Vec<Option<Type>> {
    arguments.iter().map(|argument| Some(argument.ty())).collect()
}

/// A call whose arguments and result all have one type.
fn alike_call(arguments: Vec<Expr>, call: fn(Vec<Expr>, Type) -> Expr) -> Result<Expr> {
    let ty = common_type("argument", &types_of(&arguments))?;
    Ok(call(arguments.into_iter().map(|argument| argument.convert(ty)).collect(), ty))
}

pub(super) fn concat(arguments: Vec<Expr>) -> Expr {
    Expr::Call(Function::Text(TextFunction::ConcatWs), arguments, Type::Text)
}

fn equality(function: Function, sides: Vec<Expr>) -> Expr {
    Expr::Call(function, Expr::canonical_together(as_words(sides)), Type::Bool)
}

/// Prepares the sides of a comparison. Integers that were only cast to numerics, as in `extract(hour FROM at) < 9`, are
/// compared as integers. A type that is not stored in order is compared in its canonical form.
fn as_words(sides: Vec<Expr>) -> Vec<Expr> {
    match TypeFamily::of(sides[0].ty()) {
        TypeFamily::Numeric => {}
        TypeFamily::Char => return without_padding(sides),
        _ if !sides[0].ty().is_stored_in_order() => return sides.into_iter().map(Expr::canonical).collect(),
        _ => return sides,
    }
    let as_word = |side: &Expr| match side {
        Expr::Literal(_, Type::Numeric(Some((..=18, 0)))) if !side.may_be_nan() => side.clone().convert(Type::Int8),
        _ => side.clone().unwrap_integer(),
    };
    let words = sides.iter().map(as_word).collect_vec();
    if words.iter().all(|word| TypeFamily::of(word.ty()) == TypeFamily::Integer) { words } else { sides }
}

/// Gives the sides of a comparison of `char(n)`s one type that is stored without padding. A column that is compared
/// with constants, or with a column of its own length, stays as it is, so that it can still be recognised as a key.
fn without_padding(sides: Vec<Expr>) -> Vec<Expr> {
    let own = sides.iter().filter(|side| !side.is_literal()).map(Expr::ty).all_equal_value().ok();
    let fitted = own.filter(|&ty| ty != Type::Char(None)).and_then(|ty| {
        let fit = |side: &Expr| {
            side.clone().cast(ty, Coercion::Assignment).ok().filter(|cast| !cast.can_fail() || cast == side)
        };
        sides.iter().map(fit).collect()
    });
    fitted.unwrap_or_else(|| sides.into_iter().map(|side| side.convert(Type::Text)).collect())
}

/// The parameter types of `IN`. Only untyped arguments take the list's common type here, and [`is_among`] casts the
/// others.
fn in_parameters(value: Option<Type>, items: &[Option<Type>]) -> Result<Vec<Type>> {
    let all = [&[value], items].concat();
    // Without a common type, each item is compared with the value as `=` would compare them.
    let common = common_type("IN", &all).or_else(|mismatch| {
        items.iter().try_for_each(|&item| Signature::resolve("=", &[value, item]).map(drop))?;
        value.ok_or(mismatch)
    })?;
    Ok(all.into_iter().map(|ty| ty.unwrap_or(common)).collect())
}

/// Builds `IN`. Two or more constants form one list, which is cast to a common type with the value. Any other item is
/// compared separately with a copy of the value. A large value is not copied, since nested lists would double it at
/// every level.
fn is_among(mut arguments: Vec<Expr>) -> Result<Expr> {
    const MAX_PARTS_COPIED: usize = 32;
    let value = arguments.remove(0);
    let mut parts = 0;
    value.visit(&mut |_| parts += 1);
    // What depends only on placeholders would be a constant if their values were known, and must be typed as one.
    let is_constant = |item: &Expr| {
        let has_placeholder = item.any(&|part| matches!(part, Expr::Call(Function::Parameter, ..)));
        item.is_literal() || has_placeholder && item.columns().is_empty() && !item.mentions_now()
    };
    let (mut listed, mut others): (Vec<Expr>, Vec<Expr>) =
        arguments.into_iter().map(Expr::fold).partition(|item| is_constant(item) || parts > MAX_PARTS_COPIED);
    let mut terms = Vec::new();
    let common = common_type("IN", &[vec![Some(value.ty())], types_of(&listed)].concat());
    if let Ok(mut ty) = common
        && listed.len() > 1
    {
        listed.insert(0, value.clone());
        // Any other numeric type is compared with a `real` as `double precision`.
        if ty == Type::Float4 && value.ty() != ty {
            listed[1..].iter_mut().for_each(|item| *item = adapt(item.clone(), ty));
            ty = Type::Float8;
        }
        let adapt = |argument: Expr| match (TypeFamily::of(ty), argument.ty()) {
            (TypeFamily::Integer, _) | (TypeFamily::Char, Type::Char(_)) => argument,
            _ => adapt(argument, ty),
        };
        terms.push(equality(Function::In, listed.into_iter().map(adapt).collect()));
    } else {
        others.append(&mut listed);
    }
    for item in others {
        terms.push(Expr::call("=", vec![value.clone(), item])?);
    }
    Ok(Expr::or(terms))
}
