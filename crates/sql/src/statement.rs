//! What a statement asks for, once every name in it is resolved and every type is known.

use deltaflow_catalog::{ConnectorKind, Edit};
use deltaflow_ir::Relation;
use deltaflow_model::{Chunk, CommitTime, Field, ResumePoint, SortKey, Type, ViewId};

use crate::{CopyIn, OperatorCommand, Spelling, WriteStatement};

/// A bound statement, which the gateway carries out.
#[derive(Debug)]
pub enum Statement {
    /// `CREATE`, `ALTER`, `DROP`, `PURGE` or `CANCEL QUERY`. There are no edits if `IF [NOT] EXISTS` found nothing to
    /// do.
    Define {
        /// The command tag that the client receives, such as `CREATE TABLE`.
        tag: &'static str,
        /// The changes to the catalog, to be applied in order.
        edits: Vec<Edit>,
    },
    /// `SELECT`, `VALUES`, `TABLE`, or a listing such as `SHOW TABLES`.
    Select {
        /// The columns of the result.
        fields: Vec<Field>,
        /// Where the rows come from.
        source: SelectSource,
        /// Whether the query has `FOR UPDATE` or `FOR SHARE`.
        locks: bool,
        /// The [`Control::Set`] for each call of `set_config`, to be carried out if the query gives a row.
        assignments: Vec<Control>,
    },
    /// `INSERT`, `UPDATE` or `DELETE`.
    Write(WriteStatement),
    /// `COPY ... FROM STDIN`.
    CopyIn(CopyIn),
    /// `COPY ... TO STDOUT`.
    CopyOut {
        /// The columns of each line.
        fields: Vec<Field>,
        /// Where the rows come from.
        source: SelectSource,
        /// The format of the lines.
        spelling: Spelling,
    },
    /// `SUBSCRIBE`, which streams the changes of materialized views or of a query.
    Subscribe {
        /// What is subscribed to.
        to: Subscribed,
        /// Where it resumes, and whether it says where it could.
        resuming: Resuming,
        /// Whether the statement was wrapped in `COPY (...) TO STDOUT`.
        copy: bool,
    },
    /// `VERIFY`, whose result is one row of [`Statement::verdict_fields`].
    Verify(ViewId),
    /// `SHOW ERRORS`, whose result has the [`Statement::error_fields`].
    ListErrors(ViewId),
    /// `EXPLAIN`, whose result has one text column, `QUERY PLAN`.
    Explain {
        /// The query, or the definition of the view that was named.
        relation: Relation,
        /// Whether a query was given, which may be answered as a lookup, and not the name of a view.
        is_query: bool,
        /// Whether each operator is shown with its id.
        verbose: bool,
        /// Whether each operator is shown with the time and the memory that it is using.
        analyze: bool,
    },
    /// `CREATE TOKEN`.
    Issue(Issue),
    /// `SHOW SOURCES` or `SHOW SINKS`.
    ListConnectors {
        /// Whether to list sources or sinks.
        kind: ConnectorKind,
        /// The columns of the result.
        fields: Vec<Field>,
    },
    /// `SHOW BACKFILLS`, with the columns of its result.
    ListBackfills(Vec<Field>),
    /// A statement about all sessions, or about the audit log.
    Operate(OperatorCommand),
    /// A statement about the session or its transaction.
    Session(Control),
}

/// What the meaning of a statement depends on, besides the catalog, the settings and the parameters. A statement that is
/// bound again with the same invocation has the same times and the same random values.
#[derive(Clone, Copy, Debug)]
pub struct Invocation {
    /// When the statement began.
    pub time: CommitTime,
    /// When its transaction began, which is the value of `now()` in a statement that writes, and in a query that is
    /// answered without a dataflow.
    pub now: CommitTime,
    /// Whether every query takes that value too, and not the time as of which it is answered.
    pub fixes_now: bool,
    /// The random bits from which the statement's random values are derived.
    pub seed: u128,
}

impl Invocation {
    /// The invocation of a statement that is a transaction by itself.
    pub fn at(time: CommitTime) -> Self {
        Self { time, now: time, fixes_now: false, seed: rand::random() }
    }
}

/// What a `SUBSCRIBE` names.
#[derive(Debug)]
pub enum Subscribed {
    /// Materialized views, each listed once.
    Views {
        /// The views.
        ids: Vec<ViewId>,
        /// Whether they were asked for as `*`.
        is_all: bool,
    },
    /// A query. The gateway passes it to [`bind_live_query`](crate::bind_live_query), now and whenever what it reads
    /// is replaced.
    Query {
        /// The query's text, in which the parameters have no values.
        text: String,
        /// The session's search path, if it has set one.
        search_path: Option<Vec<String>>,
        /// The locale that the text is written in.
        locale: deltaflow_model::Locale,
        /// The query's columns.
        fields: Vec<Field>,
    },
}

/// The clauses `AFTER` and `WITH POSITION` of a `SUBSCRIBE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Resuming {
    /// The point to resume after. Without one, the subscription starts with a snapshot.
    pub after: Option<ResumePoint>,
    /// Whether each complete time comes with its position.
    pub with_position: bool,
}

/// A bound `CREATE TOKEN`. Binding must be deterministic, so the gateway generates the secrets.
#[derive(Debug)]
pub struct Issue {
    /// The names of the tokens to create or replace.
    pub names: Vec<String>,
    /// The role that the tokens act for.
    pub role: String,
    /// When the tokens expire, if they do.
    pub expires_at: Option<CommitTime>,
}

impl Statement {
    /// The columns of the result of `SHOW ERRORS`: the error, where its row is, and whether the view answers without that row.
    pub fn error_fields() -> Vec<Field> {
        let columns = [("message", Type::Text), ("table", Type::Text), ("row", Type::Jsonb), ("skipped", Type::Bool)];
        columns.map(|(name, ty)| Field { name: name.into(), ty, nullable: matches!(name, "table" | "row") }).into()
    }

    /// The columns of the result of `VERIFY`: when the view was checked, how many rows it should have had, how many
    /// were wrong, and the first few of those.
    pub fn verdict_fields() -> Vec<Field> {
        let columns =
            [("time", Type::Int8), ("rows", Type::Int8), ("differences", Type::Int8), ("examples", Type::Text)];
        columns.map(|(name, ty)| Field { name: name.into(), ty, nullable: false }).into()
    }
}

/// Where the rows of a result come from.
#[derive(Clone, Debug)]
pub enum SelectSource {
    /// Rows that were computed during binding, from the statement and the catalog alone. They are already in order.
    Rows(Chunk),
    /// The whole content of a materialized view, in the view's own order.
    View(ViewId),
    /// Rows that a dataflow must compute.
    Query {
        /// The columns of the result, followed by any that only `order` needs.
        relation: Relation,
        /// The order of the result, which is empty if it has none.
        order: Vec<SortKey>,
    },
}

/// A statement about the connection, which only the gateway can carry out. Names are in lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control {
    /// `SET` or `RESET`.
    Set {
        /// The name of the setting.
        name: String,
        /// The new value, or `None` to restore the default.
        value: Option<String>,
        /// Whether the change lasts only until the transaction ends.
        local: bool,
    },
    /// `SHOW` of a setting. The result has one text column, named after the setting.
    Show(String),
    /// `BEGIN`, with its transaction modes given as settings and their values.
    Begin(Vec<(&'static str, String)>),
    /// `SET TRANSACTION`, or `SET SESSION CHARACTERISTICS`, as one [`Control::Set`] for each mode.
    SetModes(Vec<Control>),
    /// `COMMIT` or `END`.
    Commit,
    /// `ROLLBACK` or `ABORT`.
    Rollback,
    /// `SAVEPOINT name`.
    Savepoint(String),
    /// `RELEASE SAVEPOINT name`.
    Release(String),
    /// `ROLLBACK TO SAVEPOINT name`.
    RollbackTo(String),
    /// `DEALLOCATE` of a prepared statement, or of all of them if there is no name.
    Deallocate(Option<String>),
    /// `DISCARD ALL`, which resets the session.
    Discard,
    /// `UNLISTEN`, which has nothing to do because no session can `LISTEN`. Connection pools send it.
    Unlisten,
    /// `FETCH`, `MOVE` or `CLOSE`.
    Cursor(CursorCommand),
}

/// What `DECLARE` says about a cursor, besides its query.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CursorDeclaration {
    /// The cursor's name.
    pub name: String,
    /// Whether a `FETCH` by the simple protocol gives its rows in binary.
    pub is_binary: bool,
    /// Whether the cursor outlasts the commit of its transaction.
    pub is_held: bool,
}

/// A statement about a cursor that has been declared.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CursorCommand {
    /// `FETCH`, or `MOVE`, which passes over the rows without sending them.
    Fetch {
        /// The cursor's name.
        name: String,
        /// The most rows to take, or `None` for all that are left.
        count: Option<usize>,
        /// Whether the statement is `MOVE`.
        skips: bool,
    },
    /// `CLOSE` of a cursor, or of all of them if there is no name.
    Close(Option<String>),
}

/// What a client may learn of a statement before running it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// The types of `$1`, `$2`, ...
    pub parameters: Vec<Type>,
    /// The columns of the result, if there is one. It is `None` for `SUBSCRIBE`, whose columns the gateway chooses.
    pub fields: Option<Vec<Field>>,
}
