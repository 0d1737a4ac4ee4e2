//! The statements that change rows, held against PostgreSQL, and against each other when they race.
//! Also the queries that need a whole server to compare, such as those whose rows have an order.

mod columns;
mod copy;
mod pair;
mod queries;
mod races;
mod random;
