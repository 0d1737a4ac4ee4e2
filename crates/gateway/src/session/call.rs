//! A parsed statement together with its parameters.
//!
//! Invariant: a call is charged to its role's memory limit from before it is parsed until its last copy is dropped.

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{full_name, split_name};
use deltaflow_memory::Reservation;
use deltaflow_model::{EnumType, Error, Field, Result, Type, Value};
use deltaflow_sql::{Invocation, Parsed, Settings, Statement};

use super::prepared::PlanCache;
use super::tokens::IssuedToken;
use crate::budget::AccountCharge;

/// A charge against a role's memory limit, if it has one, and a reservation of the gateway's memory.
pub(super) type CallRoom = Arc<(Option<AccountCharge>, Reservation)>;

/// The longest script. It is limited because parsing takes many times a script's size in memory.
pub(crate) const MAX_SCRIPT_BYTES: usize = 16 << 20;

/// A statement, with the values of its parameters.
#[derive(Clone)]
pub(crate) struct StatementCall {
    pub parsed: Arc<Parsed>,
    pub parameters: Vec<(Value, Type)>,
    /// The columns by which the client will decode the result, if it has been told them beforehand.
    pub described: Option<Arc<[Field]>>,
    /// The plan that is kept between executions, if the statement is a prepared query.
    pub(super) plan_cache: Option<Arc<PlanCache>>,
    /// The session's settings, which are filled in when the statement starts to run.
    pub(super) settings: Settings,
    /// The charges for the call's text and parameters against its role's memory limit and the gateway's.
    pub(super) room: Vec<CallRoom>,
    /// Why the call may not be kept under a name, if it runs beyond its role's limit.
    pub(super) refusal: Option<Error>,
    /// The tokens that the statement has generated, if it is a `CREATE TOKEN` that has run.
    pub(super) issued: Option<Arc<[IssuedToken]>>,
}

/// A call that has been bound against its transaction's catalog.
pub(super) struct BoundCall {
    pub statement: Statement,
    /// The tables and views that the statement's queries mention.
    pub mentions: BTreeSet<String>,
    pub lookups: CatalogLookups,
    pub invocation: Invocation,
}

/// How a statement depends on the catalog, apart from the definitions of what it mentions.
pub(super) struct CatalogLookups {
    /// The schemas in which its names were looked for, unless that is only the default one.
    pub search_path: Vec<String>,
    /// The enum types of its casts and parameters.
    pub types: Vec<&'static EnumType>,
    /// Whether it reads the system catalog.
    pub reads_catalog: bool,
}

impl CatalogLookups {
    /// The `names`, and those by which a table that is created earlier in the search path would take the place of one.
    pub(super) fn with_rivals(&self, mut names: BTreeSet<String>) -> BTreeSet<String> {
        let in_schema = |schema| names.iter().map(move |name| full_name(schema, split_name(name).1));
        let rivals = Vec::from_iter(self.search_path.iter().map(String::as_str).flat_map(in_schema));
        names.extend(rivals);
        names
    }
}

impl StatementCall {
    pub(crate) fn is_beyond_limit(&self) -> bool {
        self.refusal.is_some()
    }

    /// Fails if the call may not be kept under this `name`.
    pub(crate) fn check_keepable(&self, name: Option<&str>) -> Result<()> {
        self.refusal.clone().filter(|_| name.is_some()).map_or(Ok(()), Err)
    }

    /// The call as a prepared statement, whose executions may share a plan.
    pub(crate) fn prepared(self) -> Self {
        Self { plan_cache: self.parsed.is_query().then(Arc::default), ..self }
    }
}
