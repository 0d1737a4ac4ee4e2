//! Overload resolution, which narrows the candidates in the same steps as PostgreSQL.

use deltaflow_model::Type;
use itertools::Itertools;

use super::cast::{Category, Coercion, base, required};

/// The overloads that suit the `arguments` best. The call is valid only if there is exactly one.
pub(super) fn best<'a, Form: AsRef<[Type]>>(
    forms: &'a [Form],
    arguments: &[Option<Type>],
    is_operator: bool,
) -> Vec<&'a Form> {
    let arguments: Vec<Option<Type>> = arguments.iter().map(|argument| argument.map(ordinary)).collect();
    let only_type = arguments.iter().flatten().copied().all_equal_value().ok();
    let mut candidates: Vec<&Form> = forms.iter().filter(|form| accepts(form, &arguments)).collect();

    // An operator's untyped side is first tried as the type of its other side.
    if is_operator
        && let Some(ty) = only_type
        && let Some(exact) = candidates.iter().find(|form| form.as_ref() == [ty, ty])
    {
        return vec![exact];
    }
    // Prefer the candidates with the most exact matches, and then those that convert to the most preferred types.
    let count = |form: &Form, test: &dyn Fn(Type, Type) -> bool| {
        let pairs = arguments.iter().zip(form.as_ref());
        pairs.filter(|&(argument, &parameter)| argument.is_some_and(|argument| test(argument, parameter))).count()
    };
    candidates =
        candidates.into_iter().max_set_by_key(|form| count(form, &|argument, parameter| argument == parameter));
    candidates = candidates
        .into_iter()
        .max_set_by_key(|form| count(form, &|argument, parameter| argument == parameter || is_preferred(parameter)));

    for position in arguments.iter().positions(Option::is_none) {
        candidates = suit_untyped(candidates, position);
    }
    // As a last resort, assume that the untyped arguments have the one type that the others share.
    if candidates.len() > 1
        && let Some(ty) = only_type
    {
        let assumed = vec![Some(ty); arguments.len()];
        if let Ok(only) = candidates.iter().copied().filter(|form| accepts(form, &assumed)).exactly_one() {
            return vec![only];
        }
    }
    candidates
}

/// The type whose functions and operators a type has. Those of PostgreSQL's catalog have none of their own.
fn ordinary(ty: Type) -> Type {
    match ty {
        Type::Oid | Type::RegProc => Type::Int8,
        Type::SingleByte | Type::Name => Type::Text,
        _ => base(ty),
    }
}

fn accepts(form: &impl AsRef<[Type]>, arguments: &[Option<Type>]) -> bool {
    let suits = |(argument, &parameter): (&Option<Type>, &Type)| {
        argument.is_none_or(|argument| required(argument, parameter) == Some(Coercion::Implicit))
    };
    form.as_ref().len() == arguments.len() && arguments.iter().zip(form.as_ref()).all(suits)
}

/// Narrows the candidates for the untyped argument at `position`. Those that take a string there are preferred. If the
/// remaining ones agree on a category, those that take its preferred type win.
fn suit_untyped<Form: AsRef<[Type]>>(candidates: Vec<&Form>, position: usize) -> Vec<&Form> {
    let category = |form: &&Form| Category::of(form.as_ref()[position]);
    let strings = candidates.into_iter().max_set_by_key(|form| category(form) == Category::String);
    if !strings.iter().map(category).all_equal() {
        return strings;
    }
    strings.into_iter().max_set_by_key(|form| is_preferred(form.as_ref()[position]))
}

fn is_preferred(ty: Type) -> bool {
    matches!(ty, Type::Bool | Type::Float8 | Type::Text | Type::TimestampTz | Type::Interval)
}
