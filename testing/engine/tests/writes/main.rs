//! Compares the statements that change rows with PostgreSQL's, alone and when they race. It also compares the queries
//! that need a whole server, such as those whose rows have an order.

mod catalog_names;
mod columns;
mod constraint_names;
mod copy;
mod definition_races;
mod excluded_rows;
mod expiry;
mod grammar;
mod infinities;
mod isolation;
mod kept_meanings;
mod large_writes;
mod letters;
mod options;
mod pair;
mod patterns;
mod protocol;
mod queries;
mod races;
mod random;
mod random_alterations;
mod rewritten;
mod savepoints;
mod schemas;
mod stored_forms;
mod time_zones;
mod transaction_time;
mod untyped;
mod values;
mod whole_windows;
