//! `GET /v1/catalog` and `GET /v1/plans`: the tables and views, and their plans. Neither changes until the catalog's
//! version does.

use axum::extract::State;
use axum::{Extension, Json};
use deltaflow_catalog::{Catalog, Item};
use deltaflow_ir::Sharding;
use deltaflow_model::Field;
use deltaflow_plan::Planner;
use serde_json::{Map, Value, json};

use crate::Gateway;
use crate::access::Principal;
use crate::http::failure::HttpFailure;
use crate::offload::offload_if;
use crate::read::outward;

pub(super) async fn definitions(
    gateway: State<Gateway>,
    caller: Extension<Principal>,
) -> Result<Json<Value>, HttpFailure> {
    let (head, rights) = gateway.head_for(&caller).await?;
    let catalog = rights.visible(&head.catalog);
    let items = Vec::from_iter(catalog.items().map(|item| definition(item, &catalog)));
    Ok(Json(json!({ "version": catalog.version(), "items": items })))
}

pub(super) async fn plans(State(gateway): State<Gateway>) -> Result<Json<Value>, HttpFailure> {
    let catalog = gateway.writer.head().await?.catalog;
    let sharding = gateway.replicas.sharding();
    Ok(Json(offload_if(true, move || plan(&catalog, sharding)).await))
}

fn definition(item: &Item, catalog: &Catalog) -> Value {
    let column = |field: &Field| json!({ "name": field.name, "type": outward(field.ty).to_string() });
    let name = item.name();
    let columns = Vec::from_iter(item.visible_fields().map(column));
    let view = match item {
        Item::Table(table) => {
            let origin = catalog.table_origin(table.id);
            return json!({ "id": table.id, "origin": origin, "name": name, "kind": "table", "columns": columns });
        }
        Item::View(view) => view,
    };
    let order = Vec::from_iter(view.order.iter().take_while(|key| key.column < columns.len()));
    let kind = if view.materialized { "materialized view" } else { "view" };
    let reads = Vec::from_iter(view.dependencies.iter().filter(|name| catalog.get(name).is_some()));
    json!({
        "id": view.id,
        "name": name,
        "kind": kind,
        "columns": columns,
        "sql": catalog.visible_text(view),
        "time_zone": view.resolution.locale.zone_name(),
        "on_error": if view.resolution.skips_errors { "skip" } else { "fail" },
        "has_hidden_order": order.len() < view.order.len(),
        "order": order,
        "reads": reads,
    })
}

fn plan(catalog: &Catalog, sharding: Sharding) -> Value {
    let mut planner = Planner::default();
    planner.follow(catalog);
    let views = catalog.materialized_views().filter_map(|view| Some((&view.name, planner.plan(view.id)?.clone())));
    let mut views = Vec::from_iter(views);
    let graph = deltaflow_plan::shard_graph(sharding, planner.graph().clone(), views.iter_mut().map(|(_, plan)| plan));

    let labels = deltaflow_plan::NodeLabels::new(&graph, graph.iter().map(|(id, _)| id));
    let operators = graph.iter().map(|(id, node)| {
        let inputs = Vec::from_iter(node.inputs().iter().map(ToString::to_string));
        (id.to_string(), json!({ "label": labels.label(id), "inputs": inputs }))
    });
    let views = views.iter().map(|(name, plan)| ((*name).clone(), plan.nodes().map(|id| id.to_string()).collect()));
    json!({ "version": catalog.version(), "operators": Map::from_iter(operators), "views": Map::from_iter(views) })
}
