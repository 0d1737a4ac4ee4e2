//! The HTTP API, as `docs/http.md` describes it.

mod answer;
mod body;
mod console;
mod failure;
mod ingest;
mod inspect;
mod metrics;
mod sql;
mod subscribe;

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use deltaflow_model::{Code, CommitTime, Error};
use futures::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::Deserialize;
use subtle::ConstantTimeEq;

use self::failure::Failure;
use crate::json::Bigints;
use crate::listener::is_crowded;
use crate::read::materialized_view;
use crate::{Gateway, Listener};

/// Between one request on a connection and the next.
const LONGEST_IDLE: Duration = Duration::from_mins(10);

/// Extractors are taken as results, so that their rejections get our shape of error.
type Name = Result<Path<String>, PathRejection>;
type Options<T> = Result<Query<T>, QueryRejection>;

pub(crate) async fn serve(gateway: Gateway, listener: Listener) -> Infallible {
    let router = TowerToHyperService::new(router(gateway.clone()));
    let service = service_fn(move |request: Request<Incoming>| match authorize(&gateway, &request) {
        Ok(()) => router.call(request).map_ok(make_way).left_future(),
        Err(refusal) => refuse(request.map(Body::new), refusal).map(make_way).map(Ok).right_future(),
    });
    let mut protocol = http1::Builder::new();
    protocol.timer(TokioTimer::new()).header_read_timeout(LONGEST_IDLE);
    let converse = |stream| {
        let connection = protocol.serve_connection(TokioIo::new(stream), service.clone());
        async { connection.await.unwrap_or_else(|error| tracing::debug!(%error, "an HTTP connection broke")) }
    };
    listener.serve(converse).await
}

fn router(gateway: Gateway) -> Router {
    Router::new()
        .route("/v1/sql", post(sql::run))
        .route("/v1/views/{name}", get(read_view))
        .route("/v1/subscribe", get(subscribe::open))
        .route("/metrics", get(metrics::report))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .merge(inspect::routes())
        .merge(console::files())
        .layer(console::across_gateways(&gateway))
        .route("/v1/tables/{name}/rows", post(ingest::accept))
        .method_not_allowed_fallback(wrong_method)
        .fallback(unknown_path)
        .with_state(gateway)
}

/// A browser sends no token when it asks whether it may call at all.
fn authorize(gateway: &Gateway, request: &Request<Incoming>) -> Result<(), Error> {
    let path = request.uri().path();
    let is_open =
        matches!(path, "/healthz" | "/readyz") || console::PATHS.contains(&path) || request.method() == Method::OPTIONS;
    match &gateway.token {
        Some(token) if !is_open && !bool::from(bearer(request).ct_eq(token.as_bytes())) => {
            Err(Error::new(Code::Unauthorized, "the token is missing or wrong")
                .with_hint("Send the header \"Authorization: Bearer TOKEN\"."))
        }
        None if is_forged(gateway, request) => {
            Err(Error::new(Code::Unauthorized, "another site's page may not post here"))
        }
        _ => Ok(()),
    }
}

async fn refuse(request: Request, refusal: Error) -> Response {
    body::discard(request).await;
    Failure::from(refusal).into_response()
}

/// More producers than we may have connections can then take turns, at the price of connecting for each batch.
fn make_way(mut response: Response) -> Response {
    if is_crowded() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// With no token, any page open in the operator's browser could otherwise post `DROP TABLE` to a server on localhost.
fn is_forged(gateway: &Gateway, request: &Request<Incoming>) -> bool {
    let headers = request.headers();
    request.method() == Method::POST
        && headers.get("Sec-Fetch-Site").is_some_and(|site| site == "cross-site")
        && !headers.get(header::ORIGIN).is_some_and(|origin| console::is_a_gateway(gateway, origin))
}

fn bearer(request: &Request<Incoming>) -> &[u8] {
    let credentials = request.headers().get(header::AUTHORIZATION).map(|value| value.as_bytes());
    match credentials.and_then(|credentials| credentials.split_at_checked("Bearer ".len())) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"Bearer ") => token.trim_ascii(),
        _ => &[],
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadOptions {
    as_of: Option<CommitTime>,
    #[serde(default)]
    bigint: Bigints,
}

async fn read_view(gateway: State<Gateway>, name: Name, options: Options<ReadOptions>) -> Result<Response, Failure> {
    let (Path(name), Query(options)) = (name?, options?);
    let head = gateway.writer.head().await?;
    let view = materialized_view(&head.catalog, &name)?;
    let answer = gateway.read_view(&head, view, options.as_of).await.map_err(Failure::of_view)?;
    Ok(answer::respond(answer, options.bigint))
}

async fn ready(gateway: State<Gateway>) -> Result<&'static str, Failure> {
    gateway.ready().await.map(|()| "ready\n").map_err(|error| Failure::new(StatusCode::SERVICE_UNAVAILABLE, error))
}

async fn wrong_method(method: Method, uri: Uri) -> Failure {
    let error = Error::new(Code::BadRequest, format!("{} does not take {method}", uri.path()));
    Failure::new(StatusCode::METHOD_NOT_ALLOWED, error.with_hint("The Allow header lists what it takes."))
}

async fn unknown_path(request: Request) -> Failure {
    let error = Error::new(Code::UndefinedObject, format!("there is nothing at {}", request.uri().path()));
    body::discard(request).await;
    Failure::new(StatusCode::NOT_FOUND, error.with_hint("The API is described in docs/http.md."))
}
