//! Serves the web console.

use axum::Router;
use axum::http::header;
use axum::routing::get;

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
