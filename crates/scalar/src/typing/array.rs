//! The functions that take an array of any type.

use deltaflow_model::{Result, Type};

use super::cast::common_type;
use super::forms::{self, Form, Meaning};
use crate::{ArrayFunction, Coercion, Expr, Function, array};

impl Expr {
    /// `ARRAY[...]`, of elements that all have the type `element`.
    pub fn array(element: Type, elements: Vec<Self>) -> Result<Self> {
        let ty = array::type_of(element)?;
        if elements.is_empty() {
            return Ok(Self::Literal(array::of([]), ty));
        }
        Ok(Self::Call(Function::Array(ArrayFunction::MakeArray), elements, ty).fold_top())
    }
}

/// The overload of `name` that suits these arguments, if one of them is an array. `a[i]` has the name `subscript`.
pub(super) fn form(name: &str, arguments: &[Option<Type>]) -> Option<Form> {
    let (ty, element) = arguments.iter().flatten().find_map(|&ty| Some((ty, ty.element()?)))?;
    let call = |function, result| Meaning::Call(Function::Array(function), result);
    let (parameters, meaning) = match (name, arguments.len()) {
        ("subscript", 2) => (vec![ty, Type::Int4], call(ArrayFunction::Subscript, element)),
        ("cardinality", 1) => (vec![ty], call(ArrayFunction::Cardinality, Type::Int4)),
        ("array_to_string", 2) => (vec![ty, Type::Text], call(ArrayFunction::ArrayToString, Type::Text)),
        ("array_length", 2) => (vec![ty, Type::Int4], Meaning::Built(|both| measure(both, |_, count| Ok(count)))),
        ("array_lower", 2) => (vec![ty, Type::Int4], Meaning::Built(|both| measure(both, |first, _| number(first)))),
        ("array_upper", 2) => {
            let last = |both| measure(both, |first, count| Expr::call("+", vec![count, number(first - 1)?]));
            (vec![ty, Type::Int4], Meaning::Built(last))
        }
        ("||" | "array_cat", 2) => {
            let ty = common_type("||", arguments).ok()?.element()?.array()?;
            (vec![ty, ty], call(ArrayFunction::ArrayCat, ty))
        }
        // Arrays are compared as booleans are, by their representation.
        (_, 2) => {
            let like = forms::named(name).iter().find(|form| form.parameters == [Type::Bool; 2])?;
            let (Meaning::Call(function, _), ty) = (like.meaning, common_type(name, arguments).ok()?) else {
                return None;
            };
            (vec![ty, ty], Meaning::Call(function, if function == Function::NullIf { ty } else { Type::Bool }))
        }
        _ => return None,
    };
    let suits = |(argument, &parameter): (&Option<Type>, &Type)| {
        argument.is_none_or(|argument| super::cast::required(argument, parameter) == Some(Coercion::Implicit))
    };
    arguments.iter().zip(&parameters).all(suits).then_some(Form { parameters, meaning })
}

/// Builds `array_length`, `array_lower` or `array_upper`. `wanted` computes the result from the first subscript and the
/// length. The result is null for an empty array, and for any dimension but the first.
fn measure(arguments: Vec<Expr>, wanted: fn(i64, Expr) -> Result<Expr>) -> Result<Expr> {
    let [array, dimension] = arguments.try_into().expect("there are two parameters");
    let first = array::first_subscript(array.ty());
    let count = Expr::call("cardinality", vec![array])?;
    let is_first = Expr::call("=", vec![dimension, number(1)?])?;
    let exists = Expr::and([is_first, Expr::call(">", vec![count.clone(), number(0)?])?]);
    Ok(Expr::Case(vec![(exists, wanted(first, count)?)], Box::new(Expr::null(Type::Int4))))
}

fn number(number: i64) -> Result<Expr> {
    Ok(Expr::Literal(number.into(), Type::Int4))
}
