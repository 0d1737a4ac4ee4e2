//! Tests of the planner, from SQL: what its plans look like, how large they get, and that they agree with each other.

mod database;
mod growth;
mod isolation;
mod long_arrays;
mod replanning;
mod standing;
mod stories;
mod stream_keys;
mod sweeps;
