//! The state of a SQL session, and the outcomes of its statements.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::View;
use deltaflow_log::Position;
use deltaflow_memory::Reservation;
use deltaflow_model::{Code, CommitTime, Error, Field, Result, Value, ViewId};
use deltaflow_sql::{CopyIn, CursorCommand, Resuming, Settings, Spelling};
use serde::Serialize;

use super::committed::CommittedWork;
use super::transaction::Transaction;
use crate::Gateway;
use crate::access::{Principal, ReadGrants};
use crate::budget::AccountCharge;
use crate::follow::ReaderRoom;
use crate::live::QueryText;
use crate::operations::SessionActivity;
use crate::read::{Answer, Freshness};

/// One client's SQL session: its open transaction, its settings and its savepoints.
pub(crate) struct SqlSession {
    pub(super) gateway: Gateway,
    pub caller: Principal,
    pub(super) transaction: Transaction,
    pub(super) block: Block,
    /// Whether the current request of the PostgreSQL protocol has several statements. As in PostgreSQL, they then share
    /// `now()`, a snapshot and their cursors as if `BEGIN` had come first.
    pub is_implicit_block: bool,
    pub(super) settings: Settings,
    /// The settings that take effect if the transaction commits.
    pub(super) settings_on_commit: Settings,
    /// The settings that take effect if the transaction rolls back.
    pub(super) settings_on_rollback: Settings,
    /// The savepoints of the open transaction, oldest first.
    pub(super) savepoints: Vec<Savepoint>,
    /// How many savepoints the session has ever made.
    pub savepoints_made: u64,
    /// The latest time at which the session has read rows or committed. No later read is answered at an earlier one.
    pub(super) seen: CommitTime,
    /// Whether the last statement has committed changes, so that it must not be answered with an error. The protocol
    /// clears this once it has answered.
    pub has_committed: bool,
    /// Whether any statement of the session has committed changes.
    pub has_ever_committed: bool,
    /// What the session has committed. Only a session over HTTP keeps this, since it lasts for just one script.
    pub committed: CommittedWork,
    /// The room that was reserved before the last statement committed, until the protocol takes it to send the answer.
    pub(super) room_for_answer: Option<ReaderRoom>,
    /// The grants that the last statement has read by, until the protocol takes them to keep with its answer.
    pub read_grants: ReadGrants,
    /// Warnings that the protocol has yet to send.
    pub notices: Vec<SqlNotice>,
    /// The session's entry in the gateway's list, through which its statements are shown and cancelled.
    pub activity: Arc<SessionActivity>,
}

/// A warning about a statement that has succeeded.
#[derive(Serialize)]
pub(crate) struct SqlNotice {
    pub message: String,
    pub hint: &'static str,
}

/// The result of a statement, which the protocol must send or act on.
pub(crate) enum StatementOutcome {
    /// The statement has no rows. This is its command tag, as PostgreSQL words it.
    Done(String),
    Rows(Answer),
    /// The rows of `RETURNING`, and the command tag that is sent with their number.
    Returned(Answer, &'static str),
    /// The protocol must ask the client for rows, and pass them to [`SqlSession::insert`].
    CopyIn(CopyIn),
    CopyOut(Answer, Spelling),
    Subscribe(Subscribe),
    /// The protocol keeps the cursors, and must carry this out.
    Cursor(CursorCommand),
    /// The protocol must forget the prepared statement of this name, or all of them for `None`.
    Deallocate {
        name: Option<String>,
        tag: &'static str,
    },
}

/// A `SUBSCRIBE` that has been bound and authorized, for the protocol to start.
pub(crate) struct Subscribe {
    pub head: Position,
    pub target: SubscribeTarget,
    pub resuming: Resuming,
    pub copy: bool,
}

/// The views or the query of a `SUBSCRIBE`.
pub(crate) enum SubscribeTarget {
    Views { views: Vec<Arc<View>>, is_all: bool },
    Query { text: QueryText, values: Vec<Value>, fields: Vec<Field> },
}

/// Whether a session is inside a transaction block, which `BEGIN` opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Block {
    Outside,
    Open,
    /// A statement in the block has failed, so only statements that end the block or roll it back are accepted.
    Failed,
}

/// A point in a transaction to which it can be rolled back.
pub(super) struct Savepoint {
    pub(super) name: String,
    /// How many savepoints the session had made before this one.
    pub(super) number: u64,
    pub(super) transaction: Transaction,
    pub(super) _room: (Option<AccountCharge>, Reservation),
    pub(super) settings: Settings,
    pub(super) settings_on_commit: Settings,
}

const MAX_NAME_BYTES: usize = 1 << 10;

/// Checks the length of the name of a savepoint, a prepared statement or a portal.
pub(crate) fn check_name(name: &str) -> Result<()> {
    if name.len() > MAX_NAME_BYTES {
        return Err(Error::new(Code::TooLarge, format!("a name may have at most {MAX_NAME_BYTES} bytes")));
    }
    Ok(())
}

impl SqlSession {
    pub(crate) fn new(gateway: Gateway, caller: Principal, settings: Settings, activity: Arc<SessionActivity>) -> Self {
        Self {
            transaction: Transaction::new(&gateway, &caller),
            gateway,
            caller,
            block: Block::Outside,
            is_implicit_block: false,
            settings_on_commit: settings.clone(),
            settings_on_rollback: settings.clone(),
            settings,
            savepoints: Vec::new(),
            savepoints_made: 0,
            seen: CommitTime::default(),
            has_committed: false,
            room_for_answer: None,
            has_ever_committed: false,
            committed: CommittedWork::default(),
            read_grants: ReadGrants::default(),
            notices: Vec::new(),
            activity,
        }
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.settings
    }

    /// Tells the next statement the name of each open cursor, and whether it is `WITH HOLD`.
    pub(crate) fn show_cursors(&mut self, cursors: impl Iterator<Item = (String, bool)>) {
        self.settings.cursors = cursors.collect();
    }

    pub(crate) fn block(&self) -> Block {
        self.block
    }

    /// Whether the statement that is running is in a transaction block, be that explicit or implicit.
    pub(crate) fn is_in_block(&self) -> bool {
        self.block != Block::Outside || self.is_implicit_block
    }

    /// The settings that the session would be left with if its transaction were rolled back.
    pub(crate) fn committed_settings(&self) -> &Settings {
        &self.settings_on_rollback
    }

    /// The time of the last commit, or of the last head that was seen.
    pub(crate) fn time(&self) -> CommitTime {
        self.transaction.head().time
    }

    /// How recent the answer to the statement that is running must be.
    pub(super) fn freshness(&self) -> Freshness {
        match self.transaction.stale_from() {
            Some(earliest) => Freshness { at_least: earliest.max(self.seen), may_be_stale: true },
            None => {
                let searched_at = self.transaction.read_set.deadlines.searched_at;
                Freshness { at_least: self.time().max(searched_at.unwrap_or(self.time())), may_be_stale: false }
            }
        }
    }

    /// Passes on the `outcome` of a read, unless that was stale and the caller has lost a right meanwhile.
    pub(super) async fn unless_revoked<T>(&self, outcome: Result<T>, time_of: fn(&T) -> CommitTime) -> Result<T> {
        self.gateway.unless_revoked(&self.caller, self.transaction.head(), self.freshness(), outcome, time_of).await
    }

    /// Fails if one of the `names` in a statement had another meaning or other columns by the `time` of its answer.
    pub(super) async fn check_names_held(&self, names: &BTreeSet<String>, time: CommitTime) -> Result<()> {
        self.gateway.check_names_held(self.transaction.head(), names, self.freshness(), time).await
    }

    /// Runs `read` until it ends, is cancelled, times out, or the caller's token is revoked. Commits must not use this:
    /// an abandoned commit might still be applied, and so cannot be reported as cancelled.
    pub(crate) fn interruptible<T, F>(&self, read: F) -> impl Future<Output = Result<T>> + use<T, F>
    where
        F: Future<Output = Result<T>>,
    {
        let timeout = self.gateway.statement_timeout(&self.caller, self.settings.statement_timeout());
        self.gateway.interruptible(&self.caller, &self.activity, timeout, read)
    }

    /// Fails once a subscription that has opened must stop. It is meant to last, so its role's timeout does not apply.
    pub(crate) fn end_of_subscription<T>(&self) -> impl Future<Output = Result<T>> + use<T> {
        self.gateway.interruptible(
            &self.caller,
            &self.activity,
            self.settings.statement_timeout(),
            std::future::pending(),
        )
    }

    /// How long the session may wait for its client's next message, if its role limits that.
    pub(crate) fn idle_timeout(&self) -> Option<Duration> {
        let limits = self.gateway.limits(&self.caller)?;
        if self.block == Block::Outside { limits.idle_session_timeout } else { limits.idle_in_transaction_timeout }
    }

    pub(super) fn view(&self, id: ViewId) -> Arc<View> {
        self.transaction.catalog().view(id).expect("it was just bound").clone()
    }
}
