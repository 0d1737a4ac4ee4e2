//! Says which nodes make up a cluster, and runs them all on one machine.
//!
//! A [`Roster`] is all that a node needs to know of the others. [`LocalCluster`] writes one, starts a `deltaflow node`
//! process for each entry, and asks after their [`health`].
//!
//! Invariant: nothing that keeps data safe happens here, since real machines run their nodes without a launcher.

pub mod health;
mod listing;
mod local;
mod machine;
mod network;
mod process;
mod roster;
mod shape;

pub use listing::{ListedNode, Listing};
pub use local::LocalCluster;
pub use machine::usual_memory;
pub use process::Process;
pub use roster::{Address, NodeName, Role, Roster};
pub use shape::Shape;

#[cfg(test)]
mod tests;
