//! The statements that change rows, held against PostgreSQL, and against each other when they race.

mod columns;
mod copy;
mod pair;
mod races;
mod random;
