//! The statements with which an operator sees and stops what clients do. The gateways carry them out, since neither
//! sessions nor the audit log are in the catalog.

use std::ops::RangeInclusive;

use deltaflow_model::{Field, Type};

/// The ids that sessions have. They fit PostgreSQL's process ids, and lie far above the ids that a catalog gives out, so
/// that `CANCEL QUERY` can take either.
pub const SESSION_IDS: RangeInclusive<u32> = 1_000_000_000..=i32::MAX as u32;

/// A statement about the sessions or the audit logs of all gateways, or about the continuous backup.
#[derive(Clone, Debug)]
pub enum OperatorCommand {
    /// `SHOW SESSIONS`.
    ListSessions,
    /// `SHOW AUDIT LOG`.
    ListAudit {
        /// The kind of record to list, or `None` for all kinds.
        kind: Option<AuditKind>,
        /// The text that a record must contain, in any case. The empty text is in every record.
        containing: String,
        /// How many of the latest records to list.
        limit: usize,
    },
    /// `CANCEL SESSION`, or `CANCEL QUERY` with the id of a session.
    Cancel {
        /// The session's id.
        session: u32,
        /// Whether the connection is closed too.
        ends_session: bool,
    },
    /// `SHOW BACKUP`.
    ShowBackup,
    /// `RESTORE TABLE table AS OF 'moment' INTO into`.
    RestoreTable {
        /// The full name that the table had then.
        table: String,
        /// A stamp or a time, as it was written.
        moment: String,
        /// The full name of the new table.
        into: String,
    },
}

/// A kind of record in the audit log.
#[derive(Clone, Copy, Debug)]
pub enum AuditKind {
    /// A client showed a valid token.
    Login,
    /// A client showed no valid token, or tried something that its role does not allow.
    Refusal,
    /// A client committed a change to the catalog, or tried to.
    Definition,
    /// A client took a backup, or stopped a session or its statement.
    Action,
}

impl OperatorCommand {
    /// The columns of the result, if there is one.
    pub fn fields(&self) -> Option<Vec<Field>> {
        let columns: &[_] = match self {
            Self::ListSessions => &[
                ("id", Type::Int4),
                ("gateway", Type::Text),
                ("token", Type::Text),
                ("role", Type::Text),
                ("address", Type::Text),
                ("protocol", Type::Text),
                ("application", Type::Text),
                ("connected_at", Type::TimestampTz),
                ("state", Type::Text),
                ("state_ms", Type::Int8),
                ("query", Type::Text),
                ("progress", Type::Text),
            ],
            Self::ListAudit { .. } => &[
                ("time", Type::TimestampTz),
                ("gateway", Type::Text),
                ("kind", Type::Text),
                ("token", Type::Text),
                ("address", Type::Text),
                ("protocol", Type::Text),
                ("outcome", Type::Text),
                ("count", Type::Int8),
                ("detail", Type::Text),
            ],
            Self::ShowBackup => &[
                ("through", Type::TimestampTz),
                ("lag_ms", Type::Int8),
                ("holds_input", Type::Bool),
                ("error", Type::Text),
            ],
            Self::Cancel { .. } | Self::RestoreTable { .. } => return None,
        };
        Some(columns.iter().map(|&(name, ty)| Field { name: name.into(), ty, nullable: true }).collect())
    }
}

impl AuditKind {
    /// Every kind.
    pub const ALL: [Self; 4] = [Self::Login, Self::Refusal, Self::Definition, Self::Action];

    /// The kind's name in the audit log.
    pub fn name(self) -> &'static str {
        match self {
            Self::Login => "login",
            Self::Refusal => "refusal",
            Self::Definition => "definition",
            Self::Action => "action",
        }
    }
}
