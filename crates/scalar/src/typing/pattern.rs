//! The functions of regular expressions, whose optional arguments are filled in when the query is bound. Flags become
//! part of the pattern.

use deltaflow_model::{Alphabet, Code, Error, Result, Type};

use super::constants::check_constants;
use crate::{Expr, Function, TextFunction, errors};

impl Expr {
    /// The number of rows of `regexp_matches(text, pattern [, flags])`, and its row number `nth`, from 1.
    pub fn regexp_matches(arguments: Vec<Self>, nth: Self, alphabet: Alphabet) -> Result<[Self; 2]> {
        let PatternCall { text, pattern, is_global, .. } = PatternCall::of(arguments, 2, true)?;
        let all =
            call(TextFunction::RegexpCount, alphabet, vec![text.clone(), pattern.clone(), number(1)], Type::Int4)?;
        let at_most_one = Self::call("sign", vec![all.clone()])?.convert(Type::Int4);
        let groups = call(TextFunction::RegexpMatch, alphabet, vec![text, pattern, nth], texts())?;
        Ok([if is_global { all } else { at_most_one }, groups])
    }
}

/// The arguments of such a function.
struct PatternCall {
    text: Expr,
    pattern: Expr,
    /// The arguments after the pattern, without the flags.
    rest: Vec<Expr>,
    is_global: bool,
}

impl PatternCall {
    /// Takes the flags out of `arguments`, if there are any at the position `flags_at`.
    fn of(mut arguments: Vec<Expr>, flags_at: usize, may_be_global: bool) -> Result<Self> {
        let flags = (flags_at < arguments.len()).then(|| arguments.remove(flags_at).fold());
        let mut pattern = arguments.remove(1);
        let mut is_global = false;
        if let Some(flags) = flags {
            if !flags.is_literal() {
                return Err(Error::new(Code::NotSupported, "flags that are not a constant are not supported"));
            }
            is_global = flags.as_text().is_some_and(|flags| flags.contains('g'));
            if is_global && !may_be_global {
                return Err(errors::invalid_argument("this function does not support the \"global\" option"));
            }
            let with = |pattern| {
                Expr::Call(Function::Text(TextFunction::RegexpFlags), vec![pattern, flags.clone()], Type::Text)
            };
            with(Expr::parse("", Type::Text)?).evaluate_constant()?;
            pattern = with(pattern).fold();
        }
        Ok(Self { text: arguments.remove(0), pattern, rest: arguments, is_global })
    }

    /// Calls `function`, with `defaults` for those arguments after the pattern that were left out.
    fn finish(self, function: TextFunction, alphabet: Alphabet, defaults: &[i64], ty: Type) -> Result<Expr> {
        let missing = defaults.iter().skip(self.rest.len()).copied().map(number);
        call(function, alphabet, [self.text, self.pattern].into_iter().chain(self.rest).chain(missing).collect(), ty)
    }
}

pub(super) fn regexp_like(arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    PatternCall::of(arguments, 2, false)?.finish(TextFunction::Matches, alphabet, &[], Type::Bool)
}

pub(super) fn regexp_match(arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    PatternCall::of(arguments, 2, false)?.finish(TextFunction::RegexpMatch, alphabet, &[1], texts())
}

pub(super) fn regexp_split(arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    PatternCall::of(arguments, 2, false)?.finish(TextFunction::RegexpSplit, alphabet, &[], texts())
}

pub(super) fn regexp_count(arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    PatternCall::of(arguments, 3, false)?.finish(TextFunction::RegexpCount, alphabet, &[1], Type::Int4)
}

pub(super) fn regexp_substr(arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    PatternCall::of(arguments, 4, false)?.finish(TextFunction::RegexpSubstr, alphabet, &[1, 1, 0], Type::Text)
}

/// Its end option is moved after its group, so that the other arguments are those of `regexp_substr`.
pub(super) fn regexp_instr(arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    let mut parts = PatternCall::of(arguments, 5, false)?;
    parts.rest.extend([1, 1, 0, 0].into_iter().skip(parts.rest.len()).map(number));
    parts.rest.swap(2, 3);
    parts.finish(TextFunction::RegexpInstr, alphabet, &[], Type::Int4)
}

/// Its flags come either after the replacement, or after a start and a match number.
pub(super) fn regexp_replace(arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    let has_start = arguments.get(3).is_some_and(|fourth| fourth.ty() == Type::Int4);
    let parts = PatternCall::of(arguments, if has_start { 5 } else { 3 }, true)?;
    let nth = i64::from(!parts.is_global);
    // The replacement is never left out, so its default is unused.
    parts.finish(TextFunction::RegexpReplace, alphabet, &[0, 1, nth], Type::Text)
}

/// Builds `substring(text, pattern, escape)`, whose pattern is one of `SIMILAR TO`.
pub(super) fn similar_substring(mut arguments: Vec<Expr>, alphabet: Alphabet) -> Result<Expr> {
    let text = arguments.remove(0);
    call(TextFunction::Matched, alphabet, vec![text, Expr::call("similar_to_escape", arguments)?.fold()], Type::Text)
}

fn call(function: TextFunction, alphabet: Alphabet, arguments: Vec<Expr>, ty: Type) -> Result<Expr> {
    let function = Function::Text(function).in_alphabet(alphabet);
    check_constants(function, &arguments)?;
    Ok(Expr::Call(function, arguments, ty))
}

fn number(number: i64) -> Expr {
    Expr::Literal(number.into(), Type::Int4)
}

fn texts() -> Type {
    Type::Text.array().expect("there are arrays of text")
}
