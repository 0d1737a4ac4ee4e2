//! What a statement asks for, once every name in it is resolved and every type is known.

use deltaflow_catalog::{ConnectorKind, Edit};
use deltaflow_ir::Relation;
use deltaflow_model::{Chunk, CommitTime, Field, SortKey, Type, ViewId};

use crate::{CopyIn, Spelling, WriteStatement};

#[derive(Debug)]
pub enum Statement {
    /// `CREATE`, `ALTER`, `DROP`, `PURGE` or `CANCEL QUERY`. There are no edits if `IF [NOT] EXISTS` found nothing to do.
    Define {
        tag: &'static str,
        edits: Vec<Edit>,
    },
    /// `SELECT`, `VALUES`, `TABLE`, or `SHOW TABLES` and its kin.
    Select {
        fields: Vec<Field>,
        source: SelectSource,
        /// It says `FOR UPDATE` or `FOR SHARE`.
        locks: bool,
    },
    /// `INSERT`, `UPDATE` or `DELETE`.
    Write(WriteStatement),
    CopyIn(CopyIn),
    CopyOut {
        fields: Vec<Field>,
        source: SelectSource,
        spelling: Spelling,
    },
    /// With `copy`, it was wrapped in `COPY (...) TO STDOUT`.
    Subscribe {
        views: Vec<ViewId>,
        after: Option<CommitTime>,
        copy: bool,
    },
    /// Answers with one row of [`Statement::verdict_fields`].
    Verify(ViewId),
    /// Answers with one text column, `QUERY PLAN`.
    Explain {
        relation: Relation,
        verbose: bool,
    },
    Issue(Issue),
    /// `SHOW SOURCES` or `SHOW SINKS`.
    ListConnectors {
        kind: ConnectorKind,
        fields: Vec<Field>,
    },
    Session(Control),
}

/// `CREATE TOKEN`. Binding gives the same each time, so the secrets are left for the gateway to make.
#[derive(Debug)]
pub struct Issue {
    pub names: Vec<String>,
    pub role: String,
}

impl Statement {
    /// When the view was checked, how many rows it should have had, how many were wrong, and the first few of those.
    pub fn verdict_fields() -> Vec<Field> {
        let columns =
            [("time", Type::Int8), ("rows", Type::Int8), ("differences", Type::Int8), ("examples", Type::Text)];
        columns.map(|(name, ty)| Field { name: name.into(), ty, nullable: false }).into()
    }
}

/// Where the rows of an answer come from.
#[derive(Debug)]
pub enum SelectSource {
    /// They depend on nothing but the statement and the catalog, and are in order.
    Rows(Chunk),
    /// They are a materialized view's whole content, in its own order.
    View(ViewId),
    /// A dataflow must compute them. After the answer's columns, `relation` has any that only `order` needs.
    Query { relation: Relation, order: Vec<SortKey> },
}

/// A statement about the connection, which only the gateway can carry out. Names are in lower case.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control {
    /// No value means `DEFAULT`, or `RESET`.
    Set {
        name: String,
        value: Option<String>,
        /// It lasts only until the transaction ends.
        local: bool,
    },
    /// Answers with one text column, of this name.
    Show(String),
    /// With its modes, as the settings that they stand for.
    Begin(Vec<(&'static str, String)>),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// No name means `ALL`.
    Deallocate(Option<String>),
    Discard,
}

/// What a client may learn of a statement before running it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// The types of `$1`, `$2`, ...
    pub parameters: Vec<Type>,
    /// The columns of its answer, if it has one. Those of `SUBSCRIBE` are the gateway's to choose.
    pub fields: Option<Vec<Field>>,
}
