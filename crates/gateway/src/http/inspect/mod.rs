//! The endpoints through which the engine describes itself, to the console or any other client.
//! `docs/reference/http.md` describes each response.

mod catalog;
mod status;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};

use super::failure::HttpFailure;
use crate::Gateway;

pub(super) fn routes() -> Router<Gateway> {
    Router::new()
        .route("/v1/head", get(head))
        .route("/v1/catalog", get(catalog::definitions))
        .route("/v1/plans", get(catalog::plans))
        .route("/v1/status", get(status::computation))
        .route("/v1/nodes", get(status::nodes))
        .route("/v1/history", get(status::history))
        .route("/v1/tables", get(status::tables))
        .route("/v1/input", get(status::input))
}

async fn head(State(gateway): State<Gateway>) -> Result<Json<Value>, HttpFailure> {
    let head = gateway.writer.head().await?;
    let gateways = gateway.neighbours.gateways();
    let log = head.history_id().to_string();
    Ok(Json(json!({ "time": head.time, "catalog_version": head.catalog.version(), "log": log, "gateways": gateways })))
}
