//! A parsed statement together with its parameters.
//!
//! Invariant: a call is charged to its role's memory limit from before it is parsed until its last copy is dropped.

use std::sync::Arc;

use deltaflow_model::{Type, Value};
use deltaflow_sql::{Parsed, Settings};

use super::prepared::PlanCache;
use crate::budget::AccountCharge;

/// The longest script. It is limited because parsing takes many times a script's size in memory.
pub(crate) const MAX_SCRIPT_BYTES: usize = 16 << 20;

/// A statement, with the values of its parameters.
#[derive(Clone)]
pub(crate) struct StatementCall {
    pub parsed: Arc<Parsed>,
    pub parameters: Vec<(Value, Type)>,
    /// The plan that is kept between executions, if the statement is a prepared query.
    pub(super) plan_cache: Option<Arc<PlanCache>>,
    /// The session's settings, which are filled in when the statement starts to run.
    pub(super) settings: Settings,
    /// The charges for the call's text and parameters against its role's memory limit.
    pub(super) room: Vec<Arc<AccountCharge>>,
}

impl StatementCall {
    /// The call as a prepared statement, whose executions may share a plan.
    pub(crate) fn prepared(self) -> Self {
        Self { plan_cache: self.parsed.is_query().then(Arc::default), ..self }
    }
}
