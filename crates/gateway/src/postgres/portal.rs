//! What a connection keeps between messages: prepared statements, portals, and answers that are partly sent.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{Field, Result, Type};

use super::rows::Formats;
use crate::access::ReadGrants;
use crate::budget::AccountCharge;
use crate::follow::{self, ReaderRoom, ViewFollower};
use crate::listing::RowListing;
use crate::read::Answer;
use crate::session::{SqlSession, StatementCall};
use crate::statement_memory::columns_bytes;

/// A prepared statement, with the types of its parameters and of its result.
pub(super) struct Prepared {
    /// The statement, or `None` if the text was empty.
    pub(super) call: Option<StatementCall>,
    pub(super) parameters: Vec<Type>,
    pub(super) columns: Option<Arc<[Field]>>,
}

/// A prepared statement whose parameters have been bound, and which may be partly executed.
pub(super) struct Portal {
    pub(super) columns: Option<Arc<[Field]>>,
    pub(super) formats: Formats,
    pub(super) stage: Stage,
    /// The charge for the portal's answer against its role's memory limit.
    pub(super) room: Option<AccountCharge>,
    pub(super) lifetime: PortalLifetime,
    /// How many savepoints the session had made when the portal was created.
    pub(super) savepoints_made: u64,
    /// The grants that the caller must keep to fetch the rest of the answer.
    pub(super) grants: ReadGrants,
}

/// How long a portal lasts, unless it is closed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PortalLifetime {
    Transaction,
    /// A cursor `WITH HOLD`, whose transaction is still open.
    SessionIfCommitted,
    Session,
}

/// How far a portal has been executed.
pub(super) enum Stage {
    Empty,
    Bound(StatementCall),
    Listing(RowCursor),
    Done,
}

/// An answer, of which some rows may have been sent.
pub(super) enum RowCursor {
    Rows {
        answer: Answer,
        listing: Box<RowListing>,
        formats: Formats,
        /// The command tag, such as `SELECT`, which is sent with the number of rows at the end.
        tag: &'static str,
        _room: ReaderRoom,
    },
    Changes(Box<Following>),
}

impl RowCursor {
    pub(super) fn new(answer: Answer, formats: Formats, tag: &'static str, session: &mut SqlSession) -> Result<Self> {
        let _room = session.room_to_send(&answer)?;
        Ok(Self::Rows { listing: Box::new(RowListing::new(&answer.rows)), answer, formats, tag, _room })
    }

    pub(super) fn heap_bytes(&self) -> usize {
        match self {
            // The portal has a copy of the columns.
            Self::Rows { answer, .. } => answer.rows.unshared_bytes() + 2 * columns_bytes(&answer.fields),
            // The rows of a subscription are shared.
            Self::Changes(_) => follow::PIECE_BYTES,
        }
    }
}

/// A running subscription, and the messages that it has produced but the client has not fetched yet.
pub(super) struct Following {
    pub(super) follower: ViewFollower,
    pub(super) unsent: Bytes,
    pub(super) copy: bool,
}
