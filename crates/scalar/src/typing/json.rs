//! Functions of `json` and `jsonb` that are put together from others, or take any number of arguments.

use deltaflow_model::{Code, Error, Result, Type, Value};

use crate::{Expr, Function, JsonFunction, array, errors};

/// The maximum length of a path, which is limited because each step nests the expression one level deeper.
const MAX_PATH_STEPS: usize = 100;

impl Expr {
    /// The keys of a JSON object, as a JSON array. It fails for anything else.
    pub fn json_keys(self) -> Self {
        part(JsonFunction::Keys, vec![self])
    }

    /// The values of a JSON object, as a JSON array in the order of [`Self::json_keys`].
    pub fn json_values(self) -> Self {
        part(JsonFunction::Values, vec![self])
    }

    /// The text of a member of a JSON object, as `json_object_agg` spaces it. It fails if the key is null.
    pub fn json_member(key: Self, value: Self) -> Result<Self> {
        let object = build_object(vec![key, value], Type::Json)?.convert(Type::Text);
        Self::call("left", vec![Self::call("substr", vec![object, Self::number("2")?])?, Self::number("-1")?])
    }

    /// A row as an object of type `ty`, which is `json` or `jsonb`. Each value comes with its column's name.
    pub fn json_row(columns: Vec<(String, Self)>, ty: Type) -> Result<Self> {
        if columns.is_empty() {
            return Self::parse("{}", ty);
        }
        let pairs = columns.into_iter().flat_map(|(name, value)| [Self::Literal((*name).into(), Type::Text), value]);
        Ok(call(JsonFunction::BuildRow, pairs.collect(), ty))
    }
}

pub(super) fn call(function: JsonFunction, arguments: Vec<Expr>, ty: Type) -> Expr {
    Expr::Call(Function::Json(function), arguments, ty)
}

/// A call whose result has the type of its first argument.
pub(super) fn part(function: JsonFunction, arguments: Vec<Expr>) -> Expr {
    let ty = arguments[0].ty();
    call(function, arguments, ty)
}

pub(super) fn as_text(json: Expr) -> Expr {
    Expr::Call(Function::Json(JsonFunction::AsText), vec![json], Type::Text)
}

pub(super) fn build_array(items: Vec<Expr>, ty: Type) -> Result<Expr> {
    if items.is_empty() { Expr::parse("[]", ty) } else { Ok(call(JsonFunction::BuildArray, items, ty)) }
}

pub(super) fn build_object(pairs: Vec<Expr>, ty: Type) -> Result<Expr> {
    match pairs.len() {
        0 => Expr::parse("{}", ty),
        _ if pairs.iter().step_by(2).any(|key| matches!(key.ty(), Type::Json | Type::Jsonb)) => {
            Err(errors::invalid_argument("a key cannot be json or jsonb"))
        }
        count if count % 2 == 0 => Ok(call(JsonFunction::BuildObject, pairs, ty)),
        _ => Err(errors::invalid_argument("argument list must have even number of elements")),
    }
}

/// Builds `jsonb_extract_path`. The first expression is the value, and the others are the steps into it.
pub(super) fn follow(path: Vec<Expr>) -> Result<Expr> {
    if path.len() > MAX_PATH_STEPS {
        return Err(Error::new(Code::TooComplex, format!("a path may have at most {MAX_PATH_STEPS} steps")));
    }
    Ok(path.into_iter().reduce(|json, step| part(JsonFunction::Step, vec![json, step])).expect("there is a value"))
}

/// Builds `#>` from a value and a path, which must be a constant such as `'{parcel,0}'`.
pub(super) fn follow_array(mut arguments: Vec<Expr>) -> Result<Expr> {
    match arguments.remove(1).fold() {
        Expr::Literal(Value::Bytes(path), ty) => {
            arguments.extend(array::elements(&path, ty).map(|step| Expr::Literal(step.to_value(), Type::Text)));
            follow(arguments)
        }
        Expr::Literal(..) => Ok(Expr::null(arguments[0].ty())),
        _ => Err(Error::new(Code::NotSupported, "a path that is not a constant is not supported")
            .with_hint("Use jsonb_extract_path, or -> for each step.")),
    }
}
