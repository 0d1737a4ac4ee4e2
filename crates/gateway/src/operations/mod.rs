//! Lets an operator see and stop what clients do, at every gateway: the sessions, and the audit log.
//!
//! Invariant: each gateway knows only its own sessions and its own audit log. A listing asks all gateways, and names
//! those that did not answer. See `journal/operating-tools.md`.

mod audit;
mod audit_backup;
mod audit_files;
mod commands;
mod interruption;
mod peers;
mod sessions;

pub(crate) use self::audit::AuditLog;
pub use self::audit_backup::restore_audit_log;
pub(crate) use self::peers::PeerRequest;
pub(crate) use self::sessions::{ClientProtocol, OpenSession, SessionActivity, SessionPhase, SessionRegistry};

/// The wall clock, in milliseconds since the Unix epoch. Commit time would not do for an operator, since it stands still
/// while the log does.
pub(crate) fn wall_clock_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
