//! Wires the other crates into running processes. Nothing here decides anything about rows, plans or times.

pub mod backup;
pub mod certify;
pub mod cluster;
pub mod demo;
pub mod node;
pub mod process;
pub mod serve;
