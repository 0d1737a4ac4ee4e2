//! Serves the web console, and lets a page that one gateway served call the other gateways.

use axum::Router;
use axum::http::{HeaderValue, Method, header};
use axum::routing::get;
use tower_http::cors::{AllowOrigin, CorsLayer};

use crate::Gateway;

/// The paths of the console's files. They are public, because they hold no data and a browser cannot send a token for
/// them.
pub(super) const PATHS: [&str; 3] = ["/", "/console.js", "/console.css"];
const POLICY: &str =
    "default-src 'self'; connect-src *; style-src 'self' 'unsafe-inline'; img-src data:; frame-ancestors 'none'";

pub(super) fn files() -> Router<Gateway> {
    let file = |kind, text: &'static str| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CACHE_CONTROL, "no-cache"),
            (header::CONTENT_SECURITY_POLICY, POLICY),
        ];
        get((headers, text))
    };
    let [page, script, style] = PATHS;
    Router::new()
        .route(page, file("text/html; charset=utf-8", deltaflow_console::PAGE))
        .route(script, file("text/javascript; charset=utf-8", deltaflow_console::SCRIPT))
        .route(style, file("text/css; charset=utf-8", deltaflow_console::STYLE))
}

/// Allows cross-origin requests from pages that another gateway of this cluster served.
pub(super) fn across_gateways(gateway: &Gateway) -> CorsLayer {
    let gateway = gateway.clone();
    CorsLayer::new()
        .allow_origin(AllowOrigin::predicate(move |origin, _| {
            authority(origin).is_some_and(|it| is_a_gateway(&gateway, it))
        }))
        .allow_methods([Method::GET, Method::POST])
        .allow_headers([header::AUTHORIZATION])
        .vary([])
}

/// The `host:port` that a page came from.
pub(super) fn authority(origin: &HeaderValue) -> Option<&str> {
    Some(origin.to_str().ok()?.split_once("://")?.1)
}

/// Whether this `host:port` is one of the cluster's own gateways.
pub(super) fn is_a_gateway(gateway: &Gateway, address: &str) -> bool {
    let address = address.strip_prefix("localhost:").map_or_else(|| address.into(), |port| format!("127.0.0.1:{port}"));
    gateway.neighbours.iter().any(|neighbours| neighbours.gateways().contains(&address))
}
