//! The functions and operators that PostgreSQL has, so that the use of one that we lack is not taken for a misspelling.

/// The names in PostgreSQL 15's `pg_proc`, without those that only implement an operator, an index or an aggregate.
const FUNCTIONS: &str = include_str!("postgres_functions.txt");
/// The operators of the types that we lack, such as ranges, networks and JSON paths.
const OPERATORS: &str =
    "@@ @? @@@ <-> <<= >>= &< &> -|- ~= ?# ?- ?-| ?|| <^ >^ <<| |>> &<| |&> ## @-@ !! *= *<> ~<~ ~<=~ ~>=~ ~>~";

/// Whether PostgreSQL has a function or an operator of this name. Ask only about a name that has no overloads here.
pub(super) fn is_in_postgres(name: &str) -> bool {
    crate::work::spend(FUNCTIONS.len());
    FUNCTIONS.split_whitespace().chain(OPERATORS.split(' ')).any(|known| known == name)
}
