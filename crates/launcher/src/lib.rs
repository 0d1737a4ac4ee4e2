//! Describes which nodes make up a cluster, and runs those that are on this machine.
//!
//! A [`ClusterConfig`] is all that a node needs to know about the others. [`LocalCluster`] writes one, starts a
//! `deltaflow node` process for each entry that has one of this machine's addresses, and checks their [`health`].
//!
//! Invariant: nothing that keeps data safe happens here, since nodes may be run without a launcher.

mod backup_config;
mod certificate_watch;
mod certificates;
mod config;
pub mod health;
mod links;
mod listing;
mod local;
mod machine;
mod network;
mod node;
mod pool;
mod process;
mod program;
mod reach;
mod reshape;
mod security;
mod shape;
mod sizing;
mod status;
mod zones;

pub use backup_config::{BackupConfig, WrittenSpan};
pub use certificate_watch::CertificateWatch;
pub use certificates::{Certificates, USUAL_VALIDITY};
pub use config::{ClusterConfig, FRESHNESS_MS, WITNESS_FOLDER, layout_on_disk};
pub use listing::{ClusterListing, ListedNode};
pub use local::LocalCluster;
pub use machine::{check_memory, cores, parse_memory, usual_memory};
pub use node::{Address, NodeName, NodeRole};
pub use pool::WorkerPool;
pub use process::LaunchedProcess;
pub use program::Program;
pub use reach::check_reach;
pub use reshape::{JoiningStore, LeavingStore, NewWorkers, Reshard};
pub use security::Security;
pub use shape::{ClusterShape, Resize};
pub use status::Status;
pub use zones::{ClusterZone, Shortfall};

#[cfg(test)]
mod tests;
