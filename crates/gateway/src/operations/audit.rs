//! The audit log: who logged in, who was refused, and who changed a definition or stopped another's work.
//!
//! Invariant: no record holds a secret, and a client cannot fill the log by repeating itself. A login or a refusal is
//! recorded at once, and its repeats within the minute are counted and recorded together.
//!
//! A client is answered only once the records that it has caused are on disk.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use deltaflow_model::{Code, Error, Result};
use deltaflow_sql::AuditKind;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::audit_files::{AuditFiles, AuditSearch, AuditWrite};
use super::sessions::{SessionActivity, shortened};
use super::wall_clock_ms;
use crate::access::{Principal, secret};

const COUNT_REPEATS_FOR: Duration = Duration::from_mins(1);
/// How many different logins, and how many different refusals, are recorded in that time for one token at one address.
/// The rest are counted in one record, which still names that token and that address.
const MAX_EVENTS_OF_A_CLIENT: usize = 100;
/// Once there are this many different events, each further client has only that one record.
const MAX_DETAILED_EVENTS: usize = 10_000;
/// Beyond this many, the rest are counted by token alone. It lets a large fleet connect at once, and bounds the memory.
const MAX_DISTINCT_EVENTS: usize = 100_000;
const SUCCEEDED: &str = "ok";

/// A gateway's audit log.
pub(crate) struct AuditLog {
    gateway: String,
    pub(super) folder: PathBuf,
    files: AuditFiles,
    logins: Mutex<RecentEvents>,
    refusals: Mutex<RecentEvents>,
    /// The number of refusals since the gateway started, for its metrics.
    pub refusal_count: AtomicU64,
}

/// The events of this minute.
#[derive(Default)]
struct RecentEvents {
    /// Each event, with the number of its repeats that have yet to be recorded.
    repeats: HashMap<AuditEvent, u64>,
    /// The number of different events for each token and address.
    by_client: HashMap<(Option<String>, Option<String>), usize>,
}

/// One line of the audit log.
#[derive(Serialize, Deserialize)]
pub(super) struct AuditRecord {
    pub time_ms: u64,
    pub gateway: String,
    #[serde(flatten)]
    pub event: AuditEvent,
    /// How many times the event happened since it was last recorded.
    pub count: u64,
}

/// What happened, and who did it.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct AuditEvent {
    pub kind: String,
    pub token: Option<String>,
    pub address: Option<String>,
    pub protocol: Option<String>,
    /// `ok`, `unknown`, or the code of an error.
    pub outcome: String,
    /// The statement, or the reason for a refusal.
    pub detail: Option<String>,
    /// The role, if a limited token did it and it is of a kind whose every repeat is recorded.
    #[serde(skip)]
    pub flooding_role: Option<String>,
}

/// Definitions whose commit is under way. They are recorded when this is dropped, so that a client cannot keep them out
/// of the audit log by hanging up.
pub(crate) struct PendingDefinitions {
    log: Arc<AuditLog>,
    events: Vec<AuditEvent>,
    outcome: &'static str,
}

impl AuditLog {
    /// Opens the audit log of the gateway whose folder is `data`.
    pub(crate) fn new(gateway: &str, data: &Path) -> Arc<Self> {
        let folder = data.join(super::audit_files::FOLDER);
        Arc::new(Self {
            gateway: gateway.into(),
            files: AuditFiles::start(folder.clone()),
            folder,
            logins: Mutex::default(),
            refusals: Mutex::default(),
            refusal_count: AtomicU64::default(),
        })
    }

    /// Records that the session's client has shown a valid token.
    pub(super) fn login(&self, session: &SessionActivity) {
        let event = AuditEvent::of(AuditKind::Login, session, None);
        if event.token.is_some() {
            session.note_audit_write(self.record_unless_repeated(&self.logins, event));
        }
    }

    /// Records that a client was refused. `token` is the name of the token that it showed, or that it claimed to have.
    pub(crate) fn refusal(&self, session: &SessionActivity, token: Option<&str>, error: &Error) {
        self.refusal_count.fetch_add(1, Relaxed);
        let event = AuditEvent::of(AuditKind::Refusal, session, Some(&shortened(&error.message)));
        let event = AuditEvent { token: token.map(String::from), outcome: error.code.name().into(), ..event };
        session.note_audit_write(self.record_unless_repeated(&self.refusals, event));
    }

    /// Records the `error` of a statement or a request, if it means that the caller lacks a right.
    pub(crate) fn failure(&self, session: &SessionActivity, error: &Error) {
        let caller = session.caller();
        // A role is told that whatever it may not see does not exist.
        let may_be_hidden =
            error.code == Code::UndefinedTable && caller.as_ref().is_some_and(|it| it.limited().is_some());
        if may_be_hidden || matches!(error.code, Code::Unauthorized | Code::Forbidden) {
            self.refusal(session, caller.as_ref().and_then(Principal::token_name), error);
        }
    }

    /// Records an act that changes no definition, such as a backup or the ending of a session.
    pub(crate) async fn action(&self, session: &SessionActivity, detail: &str) {
        self.record(AuditEvent::of(AuditKind::Action, session, Some(detail)), 1).await.ok();
    }

    /// Begins the record of the definitions with these `texts`, which are about to be committed.
    pub(crate) fn definitions<'a>(
        self: &Arc<Self>,
        session: &SessionActivity,
        texts: impl IntoIterator<Item = &'a str>,
    ) -> PendingDefinitions {
        let events = texts.into_iter().map(|text| AuditEvent::of(AuditKind::Definition, session, Some(text)));
        PendingDefinitions { log: self.clone(), events: events.collect(), outcome: "unknown" }
    }

    /// The latest records that `search` finds, among which are all repeats so far.
    pub(super) async fn latest(&self, search: AuditSearch) -> Vec<AuditRecord> {
        self.record_repeats();
        self.files.read(search).await
    }

    /// Records the repeats at the end of each minute, until the future is dropped.
    pub(crate) async fn keep_recording_repeats(&self) {
        loop {
            tokio::time::sleep(COUNT_REPEATS_FOR).await;
            for recent in [&self.logins, &self.refusals] {
                let ended = std::mem::take(&mut *recent.lock());
                for (event, repeats) in ended.repeats.into_iter().filter(|&(_, repeats)| repeats > 0) {
                    self.record(event, repeats);
                }
            }
        }
    }

    fn record_repeats(&self) {
        for recent in [&self.logins, &self.refusals] {
            for (event, repeats) in recent.lock().repeats.iter_mut().filter(|(_, repeats)| **repeats > 0) {
                self.record(event.clone(), std::mem::take(repeats));
            }
        }
    }

    fn record_unless_repeated(&self, recent: &Mutex<RecentEvents>, mut event: AuditEvent) -> Option<AuditWrite> {
        let RecentEvents { repeats, by_client } = &mut *recent.lock();
        let client = (event.token.clone(), event.address.clone());
        let has_room = repeats.len() < MAX_DETAILED_EVENTS
            && by_client.get(&client).is_none_or(|&events| events < MAX_EVENTS_OF_A_CLIENT);
        if !has_room && !repeats.contains_key(&event) {
            event.detail = event.detail.map(|_| "too many to record one by one".into());
            if repeats.len() >= MAX_DISTINCT_EVENTS && !repeats.contains_key(&event) {
                event.address = None;
            }
        }
        match repeats.get_mut(&event) {
            Some(repeats) => {
                *repeats += 1;
                None
            }
            None => {
                if has_room {
                    *by_client.entry(client).or_default() += 1;
                }
                repeats.insert(event.clone(), 0);
                Some(self.record(event, 1))
            }
        }
    }

    fn record(&self, event: AuditEvent, count: u64) -> AuditWrite {
        self.files.append(AuditRecord { time_ms: wall_clock_ms(), gateway: self.gateway.clone(), event, count })
    }
}

impl AuditRecord {
    /// Whether any of the record's texts contains `lowercase`, in any case.
    pub(super) fn contains(&self, lowercase: &str) -> bool {
        let AuditEvent { kind, token, address, protocol, outcome, detail, .. } = &self.event;
        let texts =
            [&self.gateway, kind, outcome].into_iter().chain([token, address, protocol, detail].into_iter().flatten());
        texts.map(|text| text.to_lowercase()).any(|text| text.contains(lowercase))
    }
}

impl AuditEvent {
    fn of(kind: AuditKind, session: &SessionActivity, detail: Option<&str>) -> Self {
        Self {
            kind: kind.name().into(),
            token: session.caller().as_ref().and_then(Principal::token_name).map(String::from),
            address: Some(session.address.to_string()),
            protocol: Some(session.protocol.name().into()),
            outcome: SUCCEEDED.into(),
            detail: detail.map(secret::redacted),
            flooding_role: session
                .caller()
                .and_then(|caller| Some(caller.limited()?.role.clone()))
                .filter(|_| matches!(kind, AuditKind::Definition | AuditKind::Action)),
        }
    }
}

impl PendingDefinitions {
    /// Records the definitions with the outcome of their commit.
    pub(crate) async fn settle<T>(mut self, outcome: &Result<T>) {
        match outcome {
            Ok(_) => self.outcome = SUCCEEDED,
            // The log may have applied a commit that it did not acknowledge.
            Err(error) if error.code == Code::Unavailable => {}
            Err(error) => self.outcome = error.code.name(),
        }
        futures::future::join_all(self.record()).await;
    }

    fn record(&mut self) -> Vec<AuditWrite> {
        let record = |event| self.log.record(AuditEvent { outcome: self.outcome.into(), ..event }, 1);
        self.events.drain(..).map(record).collect()
    }
}

impl Drop for PendingDefinitions {
    fn drop(&mut self) {
        self.record();
    }
}
