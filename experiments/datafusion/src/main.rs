//! DataFusion's scalar expressions beside ours: do they answer as PostgreSQL does, and how fast are they?
//!
//! `cargo run --release`. The findings are in `journal/no-datafusion.md`.

mod answers;
#[path = "../../../testing/engine/src/postgres.rs"]
mod postgres;
mod speed;

use datafusion::prelude::{SessionConfig, SessionContext};
use deltaflow_model::{CommitTime, Result};
use deltaflow_catalog::{Catalog};
use deltaflow_sql::Statement;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    speed::compare();
    answers::compare();
}

/// With every setting that brings it nearer to PostgreSQL.
fn datafusion() -> SessionContext {
    let settings = SessionConfig::new()
        .set_str("datafusion.sql_parser.dialect", "PostgreSQL")
        .set_bool("datafusion.sql_parser.parse_float_as_decimal", true)
        .set_bool("datafusion.execution.enable_ansi_mode", true)
        .set_str("datafusion.execution.time_zone", "+00:00");
    SessionContext::new_with_config(settings)
}

fn bind(sql: &str, catalog: &Catalog) -> Result<Statement> {
    deltaflow_sql::parse(sql)?.remove(0).bind(catalog, &[], CommitTime(0))
}
