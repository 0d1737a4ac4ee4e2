//! Compares the statements that change rows with PostgreSQL's, alone and when they race. It also compares the queries
//! that need a whole server, such as those whose rows have an order.

mod columns;
mod copy;
mod pair;
mod queries;
mod races;
mod random;
mod rewritten;
mod schemas;
