//! The sessions of one gateway. A session is a client's connection, by either protocol.
//!
//! Invariant: a session's id begins with its gateway's number, so no two open sessions of a cluster have the same id.

use std::collections::HashMap;
use std::net::IpAddr;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Instant;

use axum::http::{Method, Uri};
use deltaflow_sql::SESSION_IDS;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::audit_files::AuditWrite;
use super::wall_clock_ms;
use crate::Gateway;
use crate::access::{Principal, secret};

/// Each gateway has this many ids, which it uses in rotation. There is room for more gateways than a cluster has nodes.
const IDS_PER_GATEWAY: u32 = 1_000_000;
/// How much of a statement is listed. PostgreSQL shows as much.
const MAX_LISTED_BYTES: usize = 1024;

/// The open sessions of a gateway.
pub(crate) struct SessionRegistry {
    first_id: u32,
    table: Mutex<SessionTable>,
}

struct SessionTable {
    /// The offset from the gateway's first id of the id that was given out last.
    last_offset: u32,
    open: HashMap<u32, Arc<SessionActivity>>,
}

/// A session's entry in the registry, which is removed when this is dropped.
pub(crate) struct OpenSession {
    gateway: Gateway,
    activity: Arc<SessionActivity>,
}

/// What a session is doing, and the means to stop it.
pub(crate) struct SessionActivity {
    pub id: u32,
    pub address: IpAddr,
    pub protocol: ClientProtocol,
    connected_at_ms: u64,
    /// Set to cancel the statement that is running.
    pub cancelled: watch::Sender<bool>,
    /// Set from when a request has generated tokens until it has been answered.
    pub owes_secrets: watch::Sender<bool>,
    /// Cancelled to close the connection.
    pub ended: CancellationToken,
    current: Mutex<CurrentWork>,
    /// The writing of the session's latest login or refusal to the audit log, until it is waited for.
    audit_write: Mutex<Option<AuditWrite>>,
}

/// The protocol that a client speaks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ClientProtocol {
    Http,
    Postgres,
}

/// What a session is in the middle of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SessionPhase {
    Idle,
    IdleInTransaction,
    Active,
    Subscribed,
}

struct CurrentWork {
    /// It is `None` until the client has been authenticated.
    caller: Option<Principal>,
    application: Option<String>,
    /// The name that an HTTP request has given itself, which is listed in the place of `application` until the next.
    request_name: Option<String>,
    phase: SessionPhase,
    since: Instant,
    /// The running statement or request, or else the last one.
    work: Option<WorkText>,
    progress: Option<String>,
}

/// The text of a session's work, in a form that costs no copy to note.
enum WorkText {
    Sql(Arc<str>),
    Request(Method, Uri),
}

/// One row of `SHOW SESSIONS`.
#[derive(Serialize, Deserialize)]
pub(super) struct SessionListing {
    pub id: u32,
    pub gateway: String,
    pub token: Option<String>,
    pub role: Option<String>,
    pub address: String,
    pub protocol: String,
    pub application: Option<String>,
    pub connected_at_ms: u64,
    pub state: String,
    pub state_ms: u64,
    pub query: Option<String>,
    pub progress: Option<String>,
}

impl SessionRegistry {
    pub(crate) fn new(gateway_number: usize) -> Self {
        // The ids start at an arbitrary place, so that an id from before a restart is unlikely to name a new session.
        let last_offset = (wall_clock_ms() % u64::from(IDS_PER_GATEWAY)) as u32;
        let first_id = SESSION_IDS.start() + gateway_number as u32 * IDS_PER_GATEWAY;
        Self { first_id, table: Mutex::new(SessionTable { last_offset, open: HashMap::new() }) }
    }

    /// The number of open connections.
    pub(crate) fn count(&self) -> usize {
        self.table.lock().open.len()
    }

    /// The session with this id, if it is open here and `token` either is its token or is `None`.
    pub(super) fn find(&self, id: u32, token: Option<&str>) -> Option<Arc<SessionActivity>> {
        self.table.lock().open.get(&id).filter(|session| session.belongs_to(token)).cloned()
    }
}

impl Gateway {
    /// Registers a connection that has just been accepted.
    pub(crate) fn open_session(&self, protocol: ClientProtocol, address: IpAddr) -> OpenSession {
        let mut table = self.sessions.table.lock();
        // The limit on open files keeps the number of connections below the number of ids.
        let id = loop {
            table.last_offset = (table.last_offset + 1) % IDS_PER_GATEWAY;
            let id = self.sessions.first_id + table.last_offset;
            if !table.open.contains_key(&id) {
                break id;
            }
        };
        let current = CurrentWork {
            caller: None,
            application: None,
            request_name: None,
            phase: SessionPhase::Idle,
            since: Instant::now(),
            work: None,
            progress: None,
        };
        let activity = Arc::new(SessionActivity {
            id,
            address,
            protocol,
            connected_at_ms: wall_clock_ms(),
            cancelled: watch::Sender::new(false),
            owes_secrets: watch::Sender::new(false),
            ended: CancellationToken::new(),
            current: Mutex::new(current),
            audit_write: Mutex::default(),
        });
        table.open.insert(id, activity.clone());
        OpenSession { gateway: self.clone(), activity }
    }

    /// Lists this gateway's authenticated sessions: those of `token`, or all for `None`.
    pub(super) fn list_own_sessions(&self, token: Option<&str>) -> Vec<SessionListing> {
        let sessions = Vec::from_iter(self.sessions.table.lock().open.values().cloned());
        let waiting = self.monitor.describe_wait();
        let listing = |session: &Arc<SessionActivity>| {
            let current = session.current.lock();
            let caller = current.caller.as_ref()?;
            let is_busy = matches!(current.phase, SessionPhase::Active | SessionPhase::Subscribed);
            Some(SessionListing {
                id: session.id,
                gateway: self.name.clone(),
                token: caller.token_name().map(String::from),
                role: caller.role_name().map(String::from),
                address: session.address.to_string(),
                protocol: session.protocol.name().into(),
                application: current.request_name.clone().or_else(|| current.application.clone()),
                connected_at_ms: session.connected_at_ms,
                state: current.phase.name().into(),
                state_ms: current.since.elapsed().as_millis() as u64,
                query: current.work.as_ref().map(WorkText::listed),
                progress: waiting.clone().or_else(|| current.progress.clone()).filter(|_| is_busy),
            })
        };
        sessions.iter().filter(|session| session.belongs_to(token)).filter_map(listing).collect()
    }
}

impl OpenSession {
    pub(crate) fn activity(&self) -> Arc<SessionActivity> {
        self.activity.clone()
    }

    /// Notes whom the client has proved to be, and records a login unless it had proved that already.
    pub(crate) fn log_in(&self, caller: &Principal, application: Option<&str>) {
        let mut current = self.current.lock();
        if current.caller.as_ref().is_some_and(|known| known.token_name() == caller.token_name()) {
            return;
        }
        current.caller = Some(caller.clone());
        current.application = application.map(shortened);
        // A browser keeps its connection for the next user, who may list it but must not see the last user's work.
        current.work = None;
        current.request_name = None;
        drop(current);
        self.gateway.audit.login(self);
    }
}

impl SessionActivity {
    pub(super) fn note_audit_write(&self, write: Option<AuditWrite>) {
        if write.is_some() {
            *self.audit_write.lock() = write;
        }
    }

    /// Waits until the session's login and refusals are in the audit log, so that its client may be answered.
    pub(crate) async fn audited(&self) {
        let write = self.audit_write.lock().take();
        if let Some(write) = write {
            write.await.ok();
        }
    }

    /// Notes that a statement starts to run.
    pub(crate) fn begin_statement(&self, text: Arc<str>) {
        self.begin(WorkText::Sql(text));
    }

    /// Notes that an HTTP request starts to run.
    pub(crate) fn begin_request(&self, method: Method, uri: Uri) {
        self.cancelled.send_replace(false);
        self.current.lock().request_name = None;
        self.begin(WorkText::Request(method, uri));
    }

    /// Lists the running HTTP request under `name`, by which its client can find the session and cancel the request.
    pub(crate) fn name_request(&self, name: &str) {
        self.current.lock().request_name = Some(shortened(name));
    }

    pub(crate) fn enter(&self, phase: SessionPhase) {
        let mut current = self.current.lock();
        if current.phase != phase {
            current.phase = phase;
            current.since = Instant::now();
            current.progress = None;
        }
    }

    /// Says how far the running statement has got.
    pub(crate) fn report_progress(&self, progress: String) {
        self.current.lock().progress = Some(progress);
    }

    pub(crate) fn progress(&self) -> Option<String> {
        self.current.lock().progress.clone()
    }

    /// Cancels the running statement or request. A subscription over HTTP is a whole response, so it is ended by closing
    /// its connection.
    pub(super) fn cancel(&self) {
        if self.protocol == ClientProtocol::Http && self.current.lock().phase == SessionPhase::Subscribed {
            self.ended.cancel();
        }
        self.cancelled.send_replace(true);
    }

    pub(super) fn caller(&self) -> Option<Principal> {
        self.current.lock().caller.clone()
    }

    fn begin(&self, work: WorkText) {
        let mut current = self.current.lock();
        current.phase = SessionPhase::Active;
        current.since = Instant::now();
        current.work = Some(work);
        current.progress = None;
    }

    fn belongs_to(&self, token: Option<&str>) -> bool {
        token.is_none() || self.current.lock().caller.as_ref().and_then(Principal::token_name) == token
    }
}

impl ClientProtocol {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Http => "http",
            Self::Postgres => "postgres",
        }
    }
}

impl SessionPhase {
    /// The phase as `SHOW SESSIONS` words it.
    fn name(self) -> &'static str {
        match self {
            Self::Idle => "idle",
            Self::IdleInTransaction => "idle in transaction",
            Self::Active => "active",
            Self::Subscribed => "subscribed",
        }
    }
}

impl WorkText {
    fn listed(&self) -> String {
        match self {
            Self::Sql(text) => shortened(&secret::redacted(text)),
            Self::Request(method, uri) => {
                // Any other option may hold a row's values, as parameters, defaults, filters and cursors do.
                let shown = |option: &str| match option.split_once('=') {
                    Some((name, _)) if !matches!(name, "views" | "query" | "op") => format!("{name}=..."),
                    _ => option.into(),
                };
                let options =
                    uri.query().map(|all| format!("?{}", Vec::from_iter(all.split('&').map(shown)).join("&")));
                shortened(&format!("{method} {}{}", uri.path(), options.unwrap_or_default()))
            }
        }
    }
}

impl Deref for OpenSession {
    type Target = SessionActivity;

    fn deref(&self) -> &SessionActivity {
        &self.activity
    }
}

impl Drop for OpenSession {
    fn drop(&mut self) {
        self.gateway.sessions.table.lock().open.remove(&self.activity.id);
    }
}

pub(super) fn shortened(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_LISTED_BYTES)].into()
}
