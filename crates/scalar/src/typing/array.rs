//! The functions that take an array of any type, or an enum of any type.

use deltaflow_model::{Code, Element, Result, Type, ValueRef};

use super::cast::{base, common_type};
use super::forms::{self, Builder, Form, Meaning};
use crate::types::TypeFamily;
use crate::{ArrayFunction, Coercion, Expr, Function, array};

impl Expr {
    /// This array with one of each set of equal elements, in their order.
    pub fn sorted_set(self) -> Self {
        let ty = self.ty();
        Self::Call(Function::Array(ArrayFunction::SortedSet), vec![self], ty)
    }

    /// `ARRAY[...]`, of elements that all have the type `element`.
    pub fn array(element: Type, elements: Vec<Self>) -> Result<Self> {
        let ty = array::type_of(element)?;
        if elements.is_empty() {
            return Ok(Self::Literal(array::of([]), ty));
        }
        Ok(Self::Call(Function::Array(ArrayFunction::MakeArray), elements, ty).fold_top())
    }
}

impl Expr {
    /// Makes an `int2vector`, or its cast to an array, fit to be an argument of `function`.
    ///
    /// In PostgreSQL the result of that cast still counts from 0, which no array here does, so computing the cast fails.
    /// But a function that goes by subscripts can read the vector instead, and one that ignores them can read its elements.
    pub fn adapt_vector_for(&mut self, function: &str) {
        let (vector, ty) = match &*self {
            Self::Call(Function::Cast, from, to) if from[0].ty() == Type::Int2Vector => (&from[0], *to),
            _ if self.ty() == Type::Int2Vector => (&*self, Type::Array(Element::Int2)),
            _ => return,
        };
        let Some(element) = ty.element() else { return };
        *self = match function {
            "array_lower" | "array_upper" | "array_dims" | "generate_subscripts" => vector.clone(),
            "subscript" | "slice" | "array_position" | "array_positions"
                if TypeFamily::of(element) == TypeFamily::Integer =>
            {
                vector.clone()
            }
            "any"
            | "@>"
            | "<@"
            | "&&"
            | "unnest"
            | "information_schema._pg_expandarray"
            | "cardinality"
            | "array_length"
            | "array_ndims"
            | "array_to_string"
            | "trim_array" => vector.clone().relabel(Type::Array(Element::Int2)).convert(ty),
            _ => return,
        };
    }
}

/// The overload of `name` that suits these arguments, if it takes an array of any type, or an enum. `a[i]` has the name
/// `subscript`, and `a[i:j]` the name `slice`.
pub(super) fn form(name: &str, arguments: &[Option<Type>]) -> Option<Form> {
    use ArrayFunction::*;
    let call = |function, result| Meaning::Call(Function::Array(function), result);
    let is_array = |argument: &Option<Type>| argument.is_none_or(|ty| ty.element().is_some());
    let given = arguments.iter().flatten().copied().find(|ty| ty.element().is_some());
    // The type that holds the elements of the first `count` arguments, and those of them that are not arrays.
    let shared = |count: usize| {
        let elements = arguments.iter().take(count).map(|argument| argument.map(|ty| ty.element().unwrap_or(ty)));
        let element = base(common_type(name, &elements.collect::<Vec<_>>()).ok()?);
        Some((element.array()?, element))
    };
    // An `int2vector` is searched as it is, since an array in its place would count from 1.
    let searched = || if given == Some(Type::Int2Vector) { Some((Type::Int2Vector, Type::Int8)) } else { shared(2) };
    let (parameters, meaning) = match (name, arguments) {
        ("subscript", &[Some(ty), _]) => (vec![ty, Type::Int4], call(Subscript, ty.element()?)),
        ("slice", &[Some(ty), _, _]) => (vec![ty, Type::Int4, Type::Int4], call(Slice, ty.element()?.array()?)),
        ("cardinality", [_]) => (vec![given?], call(Cardinality, Type::Int4)),
        ("array_to_string", [_, texts @ ..]) if (1..=2).contains(&texts.len()) => {
            ([vec![given?], vec![Type::Text; texts.len()]].concat(), call(ArrayToString, Type::Text))
        }
        ("array_length", [_, _]) => {
            (vec![given?, Type::Int4], Meaning::Built(|both| measure(both, |_, count| Ok(count))))
        }
        ("array_lower", [_, _]) => {
            (vec![given?, Type::Int4], Meaning::Built(|both| measure(both, |first, _| number(first))))
        }
        ("array_upper", [_, _]) => {
            let last = |both| measure(both, |first, count| Expr::call("+", vec![count, number(first - 1)?]));
            (vec![given?, Type::Int4], Meaning::Built(last))
        }
        ("array_ndims", [_]) => {
            (vec![given?], Meaning::Built(|only| measure([only, vec![number(1)?]].concat(), |_, _| number(1))))
        }
        ("array_dims", [_]) => (vec![given?], Meaning::Built(dimensions)),
        ("array_fill", &[Some(element), _]) => {
            let fill = |both: Vec<Expr>| {
                let [value, lengths] = both.try_into().expect("there are two parameters");
                let ty = array::type_of(value.ty())?;
                let has_several =
                    Expr::call("<>", vec![Expr::call("cardinality", vec![lengths.clone()])?, number(1)?])?;
                let filled = Expr::Call(
                    Function::Array(ArrayFill),
                    vec![value, Expr::call("subscript", vec![lengths, number(1)?])?],
                    ty,
                );
                Ok(filled.failing_if(
                    has_several,
                    Code::NotSupported,
                    "an array of more than one dimension is not supported",
                ))
            };
            (vec![element, Type::Int4.array()?], Meaning::Built(fill))
        }
        ("trim_array", [_, _]) => (vec![given?, Type::Int4], Meaning::Built(trim)),
        ("||" | "array_cat", [_, _]) if given.is_some() && arguments.iter().all(is_array) => {
            let (ty, _) = shared(2)?;
            (vec![ty, ty], call(ArrayCat, ty))
        }
        ("||" | "array_append", [left, _]) if is_array(left) && (given.is_some() || name != "||") => {
            (<[Type; 2]>::from(shared(2)?).into(), Meaning::Built(|both| concatenate(both, 1)))
        }
        ("||" | "array_prepend", [_, right]) if is_array(right) && (given.is_some() || name != "||") => {
            let (ty, element) = shared(2)?;
            (vec![element, ty], Meaning::Built(|both| concatenate(both, 0)))
        }
        ("array_position", [_, _, first @ ..]) if first.len() <= 1 => {
            let (ty, element) = searched()?;
            ([vec![ty, element], vec![Type::Int4; first.len()]].concat(), call(ArrayPosition, Type::Int4))
        }
        ("array_positions", [_, _]) => {
            (<[Type; 2]>::from(searched()?).into(), call(ArrayPositions, Type::Int4.array()?))
        }
        ("array_remove", [_, _]) => (<[Type; 2]>::from(shared(2)?).into(), call(ArrayRemove, shared(2)?.0)),
        ("array_replace", [_, _, _]) => {
            let (ty, element) = shared(3)?;
            (vec![ty, element, element], call(ArrayReplace, ty))
        }
        // Unlike those that build an array, the operators that compare two convert no elements.
        (_, &[Some(this), Some(that)])
            if let (Some(this), Some(that)) = (this.element(), that.element())
                && TypeFamily::of(this) != TypeFamily::of(that) =>
        {
            return None;
        }
        ("@>" | "<@" | "&&", [_, _]) if given.is_some() => {
            let meaning = match name {
                "@>" => call(ArrayContains, Type::Bool),
                "&&" => call(ArrayOverlaps, Type::Bool),
                _ => Meaning::Built(|both| Expr::call("@>", both.into_iter().rev().collect())),
            };
            (vec![shared(2)?.0; 2], meaning)
        }
        ("enum_range" | "enum_first" | "enum_last", &[Some(ty @ Type::Enum(_))]) => {
            let build: Builder = match name {
                "enum_range" => |only| Ok(labels(only[0].ty())),
                "enum_first" => |only| Expr::call("subscript", vec![labels(only[0].ty()), number(1)?]),
                _ => |only| {
                    let all = labels(only[0].ty());
                    Expr::call("subscript", vec![all.clone(), Expr::call("cardinality", vec![all])?])
                },
            };
            (vec![ty], Meaning::Built(build))
        }
        // Arrays and enums have the operators that booleans have.
        (_, [_, _]) if given.is_some() || arguments.iter().any(|argument| matches!(argument, Some(Type::Enum(_)))) => {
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

/// Concatenates an array and an element, which is the argument at `position`.
fn concatenate(mut arguments: Vec<Expr>, position: usize) -> Result<Expr> {
    let element = arguments.remove(position).convert(array::element_type(arguments[0].ty()));
    arguments.insert(position, Expr::array(element.ty(), vec![element])?);
    Expr::call("array_cat", arguments)
}

/// Builds `array_dims`, such as `[1:3]`.
fn dimensions(only: Vec<Expr>) -> Result<Expr> {
    let bound = |name| Expr::call(name, vec![only[0].clone(), number(1)?]);
    let text = |text| Expr::parse(text, Type::Text);
    let parts = [bound("array_lower")?, text(":")?, bound("array_upper")?, text("]")?];
    parts.into_iter().try_fold(text("[")?, |joined, part| Expr::call("||", vec![joined, part]))
}

/// Builds `trim_array`, which drops a number of elements from the end.
fn trim(arguments: Vec<Expr>) -> Result<Expr> {
    let [array, count] = arguments.try_into().expect("there are two parameters");
    let length = Expr::call("cardinality", vec![array.clone()])?;
    let is_negative = Expr::call("<", vec![count.clone(), number(0)?])?;
    let is_outside = Expr::and([
        !array.clone().test_null(),
        Expr::or([is_negative, Expr::call(">", vec![count.clone(), length.clone()])?]),
    ]);
    let kept = Expr::call("-", vec![length, count])?;
    let message = "number of elements to trim must be between 0 and the length of the array";
    Ok(Expr::call("slice", vec![array, number(1)?, kept])?.failing_if(is_outside, Code::InvalidArgument, message))
}

/// All the values of an enum type, as an array.
fn labels(ty: Type) -> Expr {
    let definition = ty.enum_type().expect("it is an enum");
    let values = definition.labels().filter_map(|label| definition.value(label)).map(ValueRef::Bytes);
    Expr::Literal(array::of(values), ty.array().expect("an enum is no array"))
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
