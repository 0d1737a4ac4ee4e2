//! `GET /v1/tables/NAME/loads`: tells `deltaflow load` what it has loaded into a table, and how the table reads values.

use axum::extract::{Path, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use deltaflow_catalog::Privilege;
use deltaflow_log::RememberedLoad;
use deltaflow_model::Field;
use serde::Serialize;

use super::extract::Name;
use super::failure::HttpFailure;
use super::ingest;
use crate::Gateway;
use crate::access::Principal;
use crate::offload::{QUICK_ROWS, offload_if};

#[derive(Serialize)]
struct LoadsAnswer {
    origin: u64,
    fields: Vec<Field>,
    /// The columns in which rows must agree for their order to matter: the primary key, and any version.
    key: Vec<usize>,
    /// Whether a row that is sent again takes its own place.
    replaces_rows: bool,
    loads: Vec<RememberedLoad>,
}

/// Lists the loads, including every batch that was acknowledged before the request.
pub(super) async fn list(
    State(gateway): State<Gateway>,
    Extension(caller): Extension<Principal>,
    name: Name,
) -> Result<Response, HttpFailure> {
    let Path(name) = name?;
    let head = gateway.writer.head().await?;
    gateway.rights(&caller)?.check(Privilege::Insert, &name)?;
    let table = ingest::table(&head.catalog, &name)?;
    let answer = LoadsAnswer {
        origin: head.catalog.table_origin(table.id).0,
        fields: table.visible_fields(),
        key: table.key.iter().copied().chain(table.versioning.map(|versioning| versioning.column)).collect(),
        replaces_rows: !table.key.is_empty() && !table.key.iter().any(|column| table.defaults.contains_key(column)),
        loads: gateway.writer.loads(table.id, &head).await?,
    };
    let response = offload_if(answer.loads.len() > QUICK_ROWS, move || Json(answer).into_response()).await;
    Ok(ingest::charged(response, gateway.allowance(&caller)).await)
}
