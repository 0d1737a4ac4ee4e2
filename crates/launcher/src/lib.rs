//! Says which nodes make up a cluster, and runs those that are on this machine.
//!
//! A [`Roster`] is all that a node needs to know of the others. [`LocalCluster`] writes one, starts a `deltaflow node`
//! process for each entry that has one of this machine's addresses, and asks after their [`health`].
//!
//! Invariant: nothing that keeps data safe happens here, since nodes may be run without a launcher.

mod certificates;
pub mod health;
mod listing;
mod local;
mod machine;
mod network;
mod node;
mod process;
mod roster;
mod security;
mod shape;
mod sizing;
mod status;

pub use certificates::Certificates;
pub use listing::{ListedNode, Listing};
pub use local::LocalCluster;
pub use machine::{cores, usual_memory};
pub use node::{Address, NodeName, Role};
pub use process::Process;
pub use roster::{Roster, WITNESS_FOLDER, layout_on_disk};
pub use security::Security;
pub use shape::{Resize, Shape};
pub use status::Status;

#[cfg(test)]
mod tests;
