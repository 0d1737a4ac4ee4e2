//! Wires the other crates into running processes. Nothing here decides anything about rows, plans or times.

pub mod demo;
pub mod process;
pub mod serve;
