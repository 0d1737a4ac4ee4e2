//! Decides which other sites' pages a browser lets call this gateway (CORS).
//!
//! An origin is no credential. A page that is allowed still needs a token, and a program can claim any origin.

use std::sync::Arc;

use axum::http::{HeaderMap, HeaderValue, header};

use crate::Gateway;

/// The origins that the operator has listed. The pages that the cluster's own gateways serve are allowed as well.
#[derive(Clone, Default)]
pub(crate) struct AllowedOrigins(pub(crate) Arc<[String]>);

impl AllowedOrigins {
    pub(super) fn allow(&self, gateway: &Gateway, origin: &HeaderValue) -> bool {
        self.0.iter().any(|listed| listed == origin) || authority(origin).is_some_and(|it| is_a_gateway(gateway, it))
    }
}

/// Adds the headers that let a page from `origin` read a response. A refusal needs them too, or the page cannot tell
/// an expired token from a dead node. For a `preflight` request, they also say what the page may send.
pub(super) fn share_with(origin: HeaderValue, preflight: bool, headers: &mut HeaderMap) {
    headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    headers.insert(header::VARY, HeaderValue::from_static("origin"));
    // A page needs the date to tell how old an answer is, since its own clock may be wrong.
    headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("date, retry-after"));
    if preflight {
        let sent = "authorization, content-type, last-event-id, deltaflow-producer, deltaflow-sequence";
        headers.insert(header::ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static(sent));
        headers.insert(header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET, POST"));
        headers.insert(header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("600"));
    }
}

/// The `host:port` that a page came from.
pub(super) fn authority(origin: &HeaderValue) -> Option<&str> {
    Some(origin.to_str().ok()?.split_once("://")?.1)
}

/// Whether this `host:port` is one of the cluster's own gateways.
pub(super) fn is_a_gateway(gateway: &Gateway, address: &str) -> bool {
    let address = address.strip_prefix("localhost:").map_or_else(|| address.into(), |port| format!("127.0.0.1:{port}"));
    gateway.neighbours.gateways().contains(&address)
}
