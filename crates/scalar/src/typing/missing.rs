//! The functions and operators that PostgreSQL has, so that the use of one that we lack is not taken for a misspelling.

use deltaflow_model::Type;

/// The names in PostgreSQL 15's `pg_proc`, and a few other words that our parser takes for calls, such as `current_time`.
const FUNCTIONS: &str = include_str!("postgres_functions.txt");
/// The operators of the types that we lack, such as ranges, networks and JSON paths.
const OPERATORS: &str =
    "@@ @? @@@ <-> <<= >>= &< &> -|- ~= ?# ?- ?-| ?|| <^ >^ <<| |>> &<| |&> ## @-@ !! *= *<> ~<~ ~<=~ ~>=~ ~>~";

/// Whether PostgreSQL has an overload for these arguments of a function of which we have only others.
pub(super) fn is_lacking_overload(name: &str, arguments: &[Option<Type>]) -> bool {
    let has = |test: fn(Type) -> bool| arguments.iter().flatten().any(|&ty| test(ty));
    match name {
        "gcd" | "lcm" => arguments.len() == 2 && has(|ty| matches!(ty, Type::Numeric(_))),
        "overlay" | "like" => has(|ty| ty == Type::Bytea),
        "similar_to_escape" => arguments.len() == 1,
        "width_bucket" => arguments.len() == 2,
        _ => false,
    }
}

/// Whether PostgreSQL has a function or an operator of this name. Ask only about a name that has no overloads here.
pub(super) fn is_in_postgres(name: &str) -> bool {
    crate::work::spend(FUNCTIONS.len());
    FUNCTIONS.split_whitespace().chain(OPERATORS.split(' ')).any(|known| known == name)
}
