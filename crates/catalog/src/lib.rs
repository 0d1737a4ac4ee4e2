//! The tables, views, roles and connectors that exist, and the edits that change them.
//!
//! A [`Catalog`] is an immutable snapshot. The log carries each [`CatalogChange`], and every node applies the changes
//! in the log's order with [`Catalog::apply`], so all nodes hold the same catalog at the same tick.
//!
//! Invariant: nothing here plans a query or does I/O. The catalog only stores what the binder and the planner produced.

mod access;
mod alter;
mod archive;
mod catalog;
mod connector;
mod edit;
mod former_rows;
mod guard;
mod index;
mod inline;
mod item;
mod kept_windows;
mod known_columns;
mod known_types;
mod lasting_rights;
mod live_query;
mod names;
mod purge;
mod rebinding;
mod reload;
mod replan;
mod replication;
mod shadows;
mod spool;
mod superseded;
mod suspension;
mod table_sink;

pub use access::{ADMIN, Access, AccessEdit, AccessToken, Limits, MONITOR, Privilege, Role, Verifier};
pub use archive::{Archive, ArchivedWindows};
pub use catalog::{Build, Catalog};
pub use connector::{
    Connector, ConnectorEndpoint, ConnectorId, ConnectorKind, Envelope, Flow, Inflow, Outflow, PostgresOutflow,
    SchemaRegistry, Secret, SinkFormat,
};
pub use edit::{CatalogChange, Edit};
pub use former_rows::PurgedTable;
pub use guard::TableGuard;
pub use index::DeclaredIndex;
pub use item::{AdHocQuery, Item, View};
pub use kept_windows::{FinalWindows, KeptWindows, WindowBound};
pub use known_columns::KnownColumn;
pub use lasting_rights::LastingRights;
pub use live_query::LiveQuery;
pub use names::{Commented, NameEdit, NameResolution, Namespace, PUBLIC, full_name, split_name};
pub use purge::{Purge, PurgeMethod};
pub use rebinding::Doubt;
pub use replication::{PostgresInflow, ReplicatedTable, ReplicationState, UpstreamColumn, UpstreamEnum, UpstreamTable};
pub use suspension::SuspensionCause;
pub use table_sink::TableSink;
