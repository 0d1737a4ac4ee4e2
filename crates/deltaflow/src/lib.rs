//! Assembles the other crates into running processes. This crate holds no logic about rows, plans or times.

pub mod backup;
pub mod certify;
pub mod cluster;
pub mod demo;
pub mod node;
pub mod process;
mod restore;
pub mod serve;
mod token;
mod usage;
