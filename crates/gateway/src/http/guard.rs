//! Authenticates every HTTP request before it is routed.
//!
//! Invariant: a path that is not listed here is for administrators alone. A handler that is open to other roles gets
//! the [`Principal`] among the request's extensions, and checks the names that it is asked for.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Query;
use axum::http::{HeaderMap, HeaderValue, Method, Uri, header};
use axum::response::{IntoResponse, Response};
use deltaflow_catalog::AccessToken;
use deltaflow_memory::Reservation;
use deltaflow_model::{Code, Error, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::sleep;

use super::console;
use super::failure::HttpFailure;
use super::metered_stream::INITIAL_BUFFER_BYTES;
use super::origins::{self, AllowedOrigins};
use crate::Gateway;
use crate::access::{ConnectionPermit, Principal, RateUnit, SignedToken, secret};
use crate::connection_memory;
use crate::operations::{ClientProtocol, OpenSession};
use crate::request_memory::HTTP_REQUEST_BYTES;
use crate::unauthenticated::UnauthenticatedConnection;

/// How long a connection is kept for a client that has shown no token.
const UNAUTHENTICATED_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a connection stays open after its token is revoked, so that a subscription can tell its client why it ends.
const REVOCATION_GRACE: Duration = Duration::from_secs(1);

/// The authentication state of one HTTP connection.
pub(super) struct ConnectionGuard {
    pub(super) gateway: Gateway,
    pub(super) session: OpenSession,
    origins: AllowedOrigins,
    /// The connection's slot among the unauthenticated connections, held until the client has shown a token and memory
    /// has been reserved for it.
    unauthenticated: Mutex<Option<UnauthenticatedConnection>>,
    /// The connection's slot among those with long headers, held until memory has been reserved for them.
    long_head: Mutex<Option<UnauthenticatedConnection>>,
    /// The bytes that have been read into a small buffer since the last response, or `None` during a request.
    head_bytes: Mutex<Option<usize>>,
    /// The charge for the current request. A connection that is closed after its response keeps it to the end.
    request: Mutex<Option<Reservation>>,
    /// The permit for the token that the client showed last. A proxy may show many tokens on one connection.
    connection_permit: Mutex<Option<ConnectionPermit>>,
    /// The memory that has been reserved for the connection. It only grows, as the connection's buffers do.
    memory: Mutex<Vec<Reservation>>,
}

/// What a request has proved about its client.
pub(super) enum RequestCredentials {
    /// The path is public.
    Unneeded,
    Proved(Principal),
    /// The request is for a subscription, and has a signed token.
    Signed(SignedToken),
}

/// Who may call a path.
enum Audience {
    Public,
    /// Any authenticated client. The handler checks the role's privileges.
    Roles,
    Monitors,
    Admins,
}

impl ConnectionGuard {
    pub(super) fn new(
        gateway: Gateway,
        origins: AllowedOrigins,
        address: IpAddr,
        unauthenticated: UnauthenticatedConnection,
    ) -> Self {
        let session = gateway.open_session(ClientProtocol::Http, address);
        Self {
            gateway,
            session,
            origins,
            unauthenticated: Mutex::new(Some(unauthenticated)),
            long_head: Mutex::default(),
            head_bytes: Mutex::new(Some(0)),
            request: Mutex::default(),
            connection_permit: Mutex::default(),
            memory: Mutex::default(),
        }
    }

    /// Notes that `bytes` have been read. If they make a request's headers long, the connection may be evicted from now on.
    pub(super) fn note_read(&self, bytes: usize) {
        let Some(head_bytes) = &mut *self.head_bytes.lock() else { return };
        *head_bytes += bytes;
        if *head_bytes > INITIAL_BUFFER_BYTES {
            let session = &self.session;
            let is_stranger = self.is_unauthenticated();
            let admit = || self.gateway.long_heads.admit(session.address, is_stranger, session.ended.clone());
            self.long_head.lock().get_or_insert_with(admit);
        }
    }

    /// Notes that a request's headers have ended, and returns how much was read into a small buffer until then.
    pub(super) fn end_head(&self) -> usize {
        self.head_bytes.lock().take().unwrap_or(0)
    }

    /// Notes that what is read next belongs to another request.
    pub(super) fn expect_head(&self) {
        *self.head_bytes.lock() = Some(0);
    }

    /// Reserves `bytes` for a connection that would await a request, if it needs no token or has shown one, and if there
    /// is room. Returns whether it has.
    pub(super) fn keep_alive(&self, bytes: usize) -> bool {
        !self.is_unauthenticated()
            && self.reserve_memory(bytes, |bytes| connection_memory::keep_alive(&self.gateway.memory, bytes)).is_ok()
    }

    /// Makes sure that `bytes` are reserved for the connection, so that it may stay open. `reserve` takes what is missing.
    /// That replaces the charge for its request.
    pub(super) fn reserve_memory(
        &self,
        bytes: usize,
        reserve: impl FnOnce(usize) -> Result<Reservation>,
    ) -> Result<()> {
        let missing_bytes = self.unreserved(bytes);
        if missing_bytes > 0 {
            self.memory.lock().push(reserve(missing_bytes)?);
        }
        *self.request.lock() = None;
        self.leave_slots()
    }

    /// The part of `bytes` that has not been reserved for the connection.
    fn unreserved(&self, bytes: usize) -> usize {
        bytes.saturating_sub(self.memory.lock().iter().map(Reservation::bytes).sum())
    }

    /// Protects the connection from eviction, or fails if it is too late for that, so that no request is begun and then cut off.
    fn leave_slots(&self) -> Result<()> {
        let slots = [self.unauthenticated.lock().take(), self.long_head.lock().take()];
        if slots.into_iter().flatten().all(UnauthenticatedConnection::leave) {
            Ok(())
        } else {
            Err(Error::new(Code::Overloaded, "the connection is being closed to make room for others"))
        }
    }

    /// Authenticates a request on a connection that takes `connection_bytes`, reserves its memory, and checks that the
    /// caller may use its path. A refusal is audited.
    pub(super) async fn admit(
        &self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
        connection_bytes: usize,
    ) -> Result<RequestCredentials> {
        let admitted = self.check(method, uri, headers, connection_bytes).await;
        if let Some(refusal) = admitted.as_ref().err().filter(|error| error.code != Code::Unavailable) {
            self.gateway.audit.refusal(&self.session, self.gateway.known_token(secret::name(bearer(headers))), refusal);
        }
        admitted
    }

    /// Audits a handler's response if it is a refusal, and names the nodes that it waited for if it is a failure. The
    /// holder of a signed token is told nothing about the cluster.
    pub(super) fn review(&self, mut response: Response, is_signed: bool) -> Response {
        let Some(mut failure) = response.extensions_mut().remove::<HttpFailure>() else { return response };
        self.gateway.audit.failure(&self.session, &failure.error);
        let explained = self.gateway.monitor.explain(failure.error.clone());
        let is_public = self.is_unauthenticated() || is_signed;
        if is_public || explained == failure.error {
            response
        } else {
            failure.error = explained;
            failure.into_response()
        }
    }

    async fn check(
        &self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
        connection_bytes: usize,
    ) -> Result<RequestCredentials> {
        let application = headers.get(header::USER_AGENT).and_then(|agent| agent.to_str().ok());
        let gateway = &self.gateway;
        let audience = audience(method, uri.path());
        if let Audience::Public = audience {
            return Ok(RequestCredentials::Unneeded);
        }
        let reserve_request = |limited| {
            let bytes = HTTP_REQUEST_BYTES + self.unreserved(connection_bytes);
            let is_batch = method == Method::POST && uri.path().starts_with("/v1/tables/");
            *self.request.lock() = Some(gateway.admit_request(limited, bytes, is_batch)?);
            self.leave_slots()
        };
        if let Some(text) = signed_token(uri) {
            let signed = gateway.check_signed(&text).await?;
            // The connection is counted last. One that is refused would count against the signer, but not the page.
            gateway.check_page_rate(&signed).map_err(super::live::concealed)?;
            self.count_against(&signed.signer).map_err(super::live::concealed)?;
            reserve_request(Some(&*signed.signer)).map_err(super::live::concealed)?;
            self.session.log_in(&signed.principal(), application);
            return Ok(RequestCredentials::Signed(signed));
        }
        let caller = gateway.identify(bearer(headers)).await?;
        match &caller {
            Principal::Anyone => refuse_other_sites(gateway, &self.origins, headers)?,
            Principal::Owner => {}
            Principal::Holder(token) => self.count_against(token)?,
        }
        reserve_request(caller.limited())?;
        // A connection that was let in earlier may bring a token that has expired since.
        let rights = gateway.rights(&caller)?;
        self.session.log_in(&caller, application);
        gateway.check_rate(&caller, RateUnit::Requests, 1)?;
        match audience {
            Audience::Public | Audience::Roles => {}
            Audience::Monitors => rights.check_monitor()?,
            Audience::Admins => rights.check_admin()?,
        }
        Ok(RequestCredentials::Proved(caller))
    }

    /// Counts the connection against the limit of `token`, and no longer against that of any other.
    fn count_against(&self, token: &Arc<AccessToken>) -> Result<()> {
        let mut connection_permit = self.connection_permit.lock();
        if !connection_permit.as_ref().is_some_and(|connection_permit| connection_permit.is_for(token)) {
            *connection_permit = Some(self.gateway.connection_permit(token)?);
        }
        Ok(())
    }

    /// Whether pages from this origin may read the gateway's responses.
    pub(super) fn allows(&self, origin: &HeaderValue) -> bool {
        self.origins.allow(&self.gateway, origin)
    }

    /// Whether the client needs a token and has not shown one yet.
    pub(super) fn is_unauthenticated(&self) -> bool {
        self.unauthenticated.lock().is_some() && !self.gateway.is_open()
    }

    /// Resolves when the connection must be closed, whatever it is doing: when it has been unauthenticated for too
    /// long, or when the last token that it showed is revoked.
    pub(super) async fn must_close(&self) {
        sleep(UNAUTHENTICATED_TIMEOUT).await;
        if self.is_unauthenticated() {
            return;
        }
        let mut changes = self.gateway.access_changes();
        let is_revoked =
            || self.connection_permit.lock().as_ref().is_some_and(|it| self.gateway.rights(&it.holder()).is_err());
        loop {
            if is_revoked() {
                self.session.secrets_sent().await;
                sleep(REVOCATION_GRACE).await;
                if is_revoked() {
                    return;
                }
            }
            changes.changed().await.expect("the gateway holds the sender");
        }
    }
}

fn audience(method: &Method, path: &str) -> Audience {
    let is_one_name = |name: Option<&str>| name.is_some_and(|name| !name.contains('/'));
    match path {
        _ if is_one_name(
            path.strip_prefix("/v1/tables/")
                .and_then(|rest| rest.strip_suffix("/rows").or(rest.strip_suffix("/loads"))),
        ) =>
        {
            Audience::Roles
        }
        "/healthz" | "/readyz" => Audience::Public,
        // A browser sends no token when it asks whether it may call at all.
        _ if console::PATHS.contains(&path) || method == Method::OPTIONS => Audience::Public,
        "/v1/sql" | "/v1/subscribe" | "/v1/signed-tokens" | "/v1/head" | "/v1/catalog" | "/openapi.yaml" => {
            Audience::Roles
        }
        _ if is_one_name(path.strip_prefix("/v1/views/")) => Audience::Roles,
        "/metrics" | "/v1/status" | "/v1/nodes" | "/v1/history" => Audience::Monitors,
        _ => Audience::Admins,
    }
}

/// The signed token of a subscription. It is in the address, because an `EventSource` cannot send a header.
fn signed_token(uri: &Uri) -> Option<String> {
    #[derive(Deserialize)]
    struct TokenOption {
        token: Option<String>,
    }
    Query::<TokenOption>::try_from_uri(uri).ok().filter(|_| uri.path() == "/v1/subscribe")?.0.token
}

/// The token in the `Authorization` header, or nothing.
pub(super) fn bearer(headers: &HeaderMap) -> &[u8] {
    let credentials = headers.get(header::AUTHORIZATION).map(|value| value.as_bytes());
    match credentials.and_then(|credentials| credentials.split_at_checked("Bearer ".len())) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(b"Bearer ") => token.trim_ascii(),
        _ => &[],
    }
}

/// Refuses requests that another site's page makes. On a server with no token, any page in the operator's browser could
/// otherwise post `DROP TABLE` to localhost.
///
/// A page cannot hide its origin. It can make its own domain resolve to our address and so seem to be from here, but
/// then that domain is the request's host.
fn refuse_other_sites(gateway: &Gateway, origins: &AllowedOrigins, headers: &HeaderMap) -> Result<()> {
    let host = headers.get(header::HOST).map_or("", |host| host.to_str().unwrap_or("?.?"));
    if !is_beyond_dns(host) && !origins::is_a_gateway(gateway, host) {
        return Err(Error::new(Code::Unauthorized, "a server with no token does not answer to a domain name")
            .with_hint("Use its IP address or localhost, or give it a token."));
    }
    let is_foreign = match headers.get(header::ORIGIN) {
        Some(origin) => origins::authority(origin) != Some(host) && !origins.allow(gateway, origin),
        None => headers.get("Sec-Fetch-Site").is_some_and(|site| site == "cross-site" || site == "same-site"),
    };
    if is_foreign { Err(Error::new(Code::Unauthorized, "another site's page may not call here")) } else { Ok(()) }
}

/// Whether `host` is an address, or a name of one word, which nobody can register.
fn is_beyond_dns(host: &str) -> bool {
    match host.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
        Some((address, _)) => address.parse::<Ipv6Addr>().is_ok(),
        None => host.split(':').next().is_some_and(|name| name.parse::<Ipv4Addr>().is_ok() || !name.contains('.')),
    }
}
