//! Functions of `jsonb` that are put together from others, or take any number of arguments.

use deltaflow_model::{Code, Error, Result, Type};

use crate::{Expr, Function, JsonFunction, errors};

/// The maximum length of a path, which is limited because each step nests the expression one level deeper.
const MAX_PATH_STEPS: usize = 100;

impl Expr {
    /// The keys of a `jsonb` object, as an array. It fails for anything else.
    pub fn json_keys(self) -> Self {
        call(JsonFunction::Keys, vec![self])
    }
}

pub(super) fn call(function: JsonFunction, arguments: Vec<Expr>) -> Expr {
    Expr::Call(Function::Json(function), arguments, Type::Jsonb)
}

pub(super) fn as_text(json: Expr) -> Expr {
    Expr::Call(Function::Json(JsonFunction::AsText), vec![json], Type::Text)
}

pub(super) fn build_array(items: Vec<Expr>) -> Result<Expr> {
    if items.is_empty() { Expr::parse("[]", Type::Jsonb) } else { Ok(call(JsonFunction::BuildArray, items)) }
}

pub(super) fn build_object(pairs: Vec<Expr>) -> Result<Expr> {
    match pairs.len() {
        0 => Expr::parse("{}", Type::Jsonb),
        _ if pairs.iter().step_by(2).any(|key| key.ty() == Type::Jsonb) => {
            Err(errors::invalid_argument("a key cannot be jsonb"))
        }
        count if count % 2 == 0 => Ok(call(JsonFunction::BuildObject, pairs)),
        _ => Err(errors::invalid_argument("argument list must have even number of elements")),
    }
}

/// Builds `jsonb_extract_path`. The first expression is the value, and the others are the steps into it.
pub(super) fn follow(path: Vec<Expr>) -> Result<Expr> {
    if path.len() > MAX_PATH_STEPS {
        return Err(Error::new(Code::TooComplex, format!("a path may have at most {MAX_PATH_STEPS} steps")));
    }
    Ok(path.into_iter().reduce(|json, step| call(JsonFunction::Step, vec![json, step])).expect("there is a value"))
}

/// Builds `#>` from a value and a path, which must be a literal such as `'{parcel,0}'`.
pub(super) fn follow_literal(mut arguments: Vec<Expr>) -> Result<Expr> {
    let path = arguments.remove(1);
    let list = path.as_text().and_then(|path| path.trim().strip_prefix('{')?.strip_suffix('}'));
    let steps: Option<Vec<&str>> =
        list.map(|list| list.split(',').map(str::trim).filter(|_| !list.trim().is_empty()).collect());
    let is_plain =
        |step: &&str| !(step.is_empty() || step.contains(['"', '\\', '{', '}']) || step.eq_ignore_ascii_case("null"));
    let Some(steps) = steps.filter(|steps| steps.iter().all(is_plain)) else {
        return Err(Error::new(Code::NotSupported, "a path must be a plain literal, such as '{parcel,0}'")
            .with_hint("Use jsonb_extract_path, or -> for each step."));
    };
    for step in steps {
        arguments.push(Expr::parse(step, Type::Text)?);
    }
    follow(arguments)
}
