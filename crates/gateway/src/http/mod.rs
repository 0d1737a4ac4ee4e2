//! The HTTP API, as `docs/reference/http.md` describes it.

mod answer;
mod backup;
mod body;
mod console;
mod equal_rows;
mod extract;
mod failure;
mod guard;
mod gzip;
mod ingest;
mod inspect;
mod live;
mod loads;
mod metered_stream;
mod metrics;
mod origins;
mod read;
mod sql;
mod subscribe;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use deltaflow_model::{Code, Error};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use serde::Deserialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use self::extract::Options;
use self::failure::HttpFailure;
use self::guard::{ConnectionGuard, RequestCredentials};
use self::metered_stream::{INITIAL_BUFFER_BYTES, MeteredStream};
pub(crate) use self::origins::AllowedOrigins;
use crate::connection_memory::{HTTP_BYTES, TLS_BYTES};
use crate::listener::is_near_connection_limit;
use crate::operations::SessionPhase;
use crate::{Gateway, Listener};

/// The OpenAPI description of this API. A test checks that it matches the routes below.
const DESCRIPTION: &str = include_str!("../../../../docs/reference/openapi.yaml");
/// How long a connection may be idle between one request and the next.
const MAX_IDLE: Duration = Duration::from_mins(10);
const SUBSCRIBE_PATH: &str = "/v1/subscribe";
const MAX_HANDSHAKE: Duration = Duration::from_secs(15);
/// The most bytes for the first line of a request and its headers. A subscription's list of views may take 60 kB of
/// that.
const MAX_HEADER_BYTES: usize = 72 << 10;

/// Serves HTTP on `listener` until the future is dropped.
pub(crate) async fn serve(gateway: Gateway, listener: Listener) -> Infallible {
    let router = TowerToHyperService::new(router(gateway.clone()));
    let tls = listener.tls.clone();
    let origins = listener.origins.clone();
    let welcome = |stream, address, unauthenticated| {
        let acceptor = tls.as_ref().map(|tls| tls.current().for_http.clone());
        let router = router.clone();
        let guard = ConnectionGuard::new(gateway.clone(), origins.clone(), address, unauthenticated);
        let idle_bytes = HTTP_BYTES + if acceptor.is_some() { TLS_BYTES } else { 0 };
        // A client that needs no token is safe from eviction at once, if there is room for it.
        guard.keep_alive(idle_bytes);
        async move {
            let conversation = async {
                let Some(acceptor) = acceptor else { return converse(stream, idle_bytes, &guard, &router).await };
                // The future is boxed, so that a connection without TLS does not reserve the memory for TLS.
                Box::pin(async {
                    let stream = timeout(MAX_HANDSHAKE, acceptor.accept(stream)).await??;
                    converse(stream, idle_bytes, &guard, &router).await
                })
                .await
            };
            tokio::select! {
                biased;
                outcome = conversation => outcome.unwrap_or_else(|error| tracing::debug!(%error, "an HTTP connection broke")),
                () = guard.must_close() => {}
                () = guard.session.ended.cancelled() => {}
            }
        }
    };
    listener.serve(&gateway, unauthorized_response, welcome).await
}

/// A whole response that refuses a connection for this `reason`.
fn unauthorized_response(reason: &Error) -> Vec<u8> {
    let body = serde_json::to_string(&failure::ErrorEnvelope { error: reason.into() }).expect("an error is plain data");
    let headers = format!("content-type: application/json\r\ncontent-length: {}\r\nconnection: close", body.len());
    format!("HTTP/1.1 401 Unauthorized\r\n{headers}\r\n\r\n{body}").into()
}

/// Serves the requests of a connection that takes `idle_bytes` as long as their headers are short.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    idle_bytes: usize,
    guard: &ConnectionGuard,
    router: &TowerToHyperService<Router>,
) -> io::Result<()> {
    let mut protocol = http1::Builder::new();
    protocol.timer(TokioTimer::new()).header_read_timeout(MAX_IDLE).max_buf_size(MAX_HEADER_BYTES);
    let service = service_fn(|request| {
        // This cannot wait for the future's first poll, since some of the body may be read before that.
        let connection_bytes = idle_bytes + read_buffer_growth(&request, guard.end_head());
        respond(connection_bytes, guard, router, request)
    });
    let note_read = |bytes| guard.note_read(bytes);
    let stream = MeteredStream::new(stream, &guard.gateway.memory, &note_read);
    protocol.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}

async fn respond(
    connection_bytes: usize,
    guard: &ConnectionGuard,
    router: &TowerToHyperService<Router>,
    mut request: Request<Incoming>,
) -> Result<Response, Infallible> {
    let origin = request.headers().get(header::ORIGIN).filter(|origin| guard.allows(origin)).cloned();
    let is_preflight = request.method() == Method::OPTIONS;
    let is_reconnecting = request.uri().path() == SUBSCRIBE_PATH && subscribe::is_reconnecting(request.headers());
    let admitted = guard.admit(request.method(), request.uri(), request.headers(), connection_bytes).await;
    let admitted = admitted.and_then(|credentials| {
        if request.uri().path() == SUBSCRIBE_PATH && !is_preflight {
            let limited = match &credentials {
                RequestCredentials::Unneeded => None,
                RequestCredentials::Proved(caller) => caller.limited(),
                // Anyone may have been given a signed token, even if an administrator signed it.
                RequestCredentials::Signed(signed) => Some(&*signed.signer),
            };
            guard.reserve_memory(connection_bytes, |bytes| guard.gateway.admit_connection(limited, bytes))?;
        }
        Ok(credentials)
    });
    // A connection that stayed open would go on counting against the signer, long after the signed token has expired.
    let is_signed = matches!(admitted, Ok(RequestCredentials::Signed(_)));
    let mut response = match admitted {
        Ok(_) if is_preflight => StatusCode::NO_CONTENT.into_response(),
        Ok(credentials) => {
            match credentials {
                RequestCredentials::Unneeded => {}
                RequestCredentials::Proved(caller) => drop(request.extensions_mut().insert(caller)),
                RequestCredentials::Signed(signed) => drop(request.extensions_mut().insert(Arc::new(signed))),
            }
            // The address of a signed subscription is a credential, so it is not listed.
            let uri = if is_signed { Uri::from_static(SUBSCRIBE_PATH) } else { request.uri().clone() };
            let is_subscription = uri.path() == SUBSCRIBE_PATH;
            guard.session.begin_request(request.method().clone(), uri);
            request.extensions_mut().insert(guard.session.activity());
            let response = router.call(request).await?;
            let is_streaming = is_subscription && response.status().is_success();
            guard.session.enter(if is_streaming { SessionPhase::Subscribed } else { SessionPhase::Idle });
            guard.review(response, is_signed)
        }
        Err(refusal) => {
            body::discard(request.map(Body::new)).await;
            HttpFailure::from(refusal).into_response()
        }
    };
    if is_reconnecting && matches!(response.status(), StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE) {
        response = subscribe::come_back();
    }
    if let Some(origin) = origin {
        origins::share_with(origin, is_preflight, response.headers_mut());
    }
    // Near the limit on connections or on their memory, close each connection after its response. That lets us serve more producers than we
    // may have connections, at the price of connecting for each batch.
    if is_near_connection_limit()
        || is_signed
        || response.status() == StatusCode::UNAUTHORIZED
        || !guard.keep_alive(connection_bytes)
    {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    guard.session.audited().await;
    guard.expect_head();
    Ok(response)
}

/// About how much a connection's buffer has grown to hold the first line and the headers of this request. With
/// their white space they may have had as many as `read_bytes`.
fn read_buffer_growth(request: &Request<Incoming>, read_bytes: usize) -> usize {
    let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    let head_bytes = headers.sum::<usize>() + request.uri().path_and_query().map_or(0, |it| it.as_str().len());
    head_bytes.max(read_bytes).next_power_of_two().clamp(INITIAL_BUFFER_BYTES, MAX_HEADER_BYTES) - INITIAL_BUFFER_BYTES
}

fn router(gateway: Gateway) -> Router {
    Router::new()
        .route("/v1/sql", post(sql::run))
        .route("/v1/views/{name}", get(read::view))
        .route("/v1/tables/{name}/rows", get(read::table))
        .route("/v1/tables/{name}/loads", get(loads::list))
        .route("/v1/subscribe", get(subscribe::open))
        .route("/v1/signed-tokens", post(live::sign))
        .route("/v1/backup", get(backup::inventory))
        .route("/v1/backup/blob", get(backup::blob))
        .route("/metrics", get(metrics::report))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/openapi.yaml", get(([(header::CONTENT_TYPE, "application/yaml")], DESCRIPTION)))
        .merge(inspect::routes())
        .merge(console::files())
        .route("/v1/tables/{name}/rows", post(ingest::accept))
        .method_not_allowed_fallback(wrong_method)
        .fallback(unknown_path)
        .with_state(gateway)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadyOptions {
    /// Whether it is enough that the gateway can read, while no other gateway is ready.
    #[serde(default)]
    fail_open: bool,
}

async fn ready(gateway: State<Gateway>, options: Options<ReadyOptions>) -> Result<&'static str, HttpFailure> {
    let outcome = if options?.fail_open { gateway.ready_or_last_resort().await } else { gateway.ready().await };
    outcome.map(|()| "ready\n").map_err(|error| HttpFailure::new(StatusCode::SERVICE_UNAVAILABLE, error))
}

async fn wrong_method(method: Method, uri: Uri) -> HttpFailure {
    let error = Error::new(Code::BadRequest, format!("{} does not take {method}", uri.path()));
    HttpFailure::new(StatusCode::METHOD_NOT_ALLOWED, error.with_hint("The Allow header lists what it takes."))
}

async fn unknown_path(request: Request) -> HttpFailure {
    let error = Error::new(Code::UndefinedObject, format!("there is nothing at {}", request.uri().path()));
    body::discard(request).await;
    HttpFailure::new(StatusCode::NOT_FOUND, error.with_hint("The API is described in docs/reference/http.md."))
}
