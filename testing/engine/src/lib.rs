//! The harnesses that tests across crates share. The tests themselves are in `testing/engine/tests`.

pub mod dice;
pub mod postgres;
pub mod rig;
pub mod server;
pub mod skipping;
pub mod suites;
pub mod tools;
pub mod waiting;
