//! The questions that gateways ask each other, over the links between nodes.
//!
//! They and their answers are JSON, so that gateways of neighbouring versions understand each other.

use deltaflow_sql::AuditKind;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::audit_files::AuditSearch;
use crate::Gateway;

/// A question for every gateway. A `token` confines it to the sessions of that token.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    Sessions {
        token: Option<String>,
    },
    /// Cancels a session's statement, or ends the session. The answer is whether the session was found.
    Cancel {
        session: u32,
        ends_session: bool,
        token: Option<String>,
    },
    /// Asks for the latest records of the audit log, of one kind or of each.
    Audit {
        kind: Option<String>,
        #[serde(default)]
        containing: String,
        limit: usize,
    },
    History,
    /// Asks whether the gateway is ready.
    Ready,
    /// Asks the gateway to read the log through this time, and whether it has.
    HasRead {
        time: u64,
    },
}

/// The answers of all gateways to one question.
pub(crate) struct PeerAnswers<T> {
    pub answers: Vec<T>,
    /// The names of the gateways that gave none.
    pub silent: Vec<String>,
}

impl Gateway {
    /// Answers a question from another gateway, which has checked its client's rights.
    pub async fn answer_peer(&self, request: &str) -> Option<String> {
        let answer = match serde_json::from_str(request).ok()? {
            PeerRequest::Sessions { token } => serde_json::to_string(&self.list_own_sessions(token.as_deref())),
            PeerRequest::Cancel { session, ends_session, token } => {
                let session = self.sessions.find(session, token.as_deref());
                match &session {
                    Some(session) if ends_session => session.ended.cancel(),
                    Some(session) => session.cancel(),
                    None => {}
                }
                serde_json::to_string(&session.is_some())
            }
            PeerRequest::Audit { kind, containing, limit } => {
                let is_wanted = |each: &AuditKind| kind.as_ref().is_none_or(|kind| kind == each.name());
                let kinds = AuditKind::ALL.into_iter().filter(is_wanted).collect();
                serde_json::to_string(&self.audit.latest(AuditSearch { kinds, containing, limit }).await)
            }
            PeerRequest::History => serde_json::to_string(&self.monitor.history()),
            PeerRequest::HasRead { time } => {
                serde_json::to_string(&(self.writer.latest().time.0 >= time || self.writer.head().await.is_ok()))
            }
            PeerRequest::Ready => serde_json::to_string(&self.ready().await.is_ok()),
        };
        answer.ok()
    }

    /// Whether any gateway but this one says that it is ready.
    pub(crate) async fn is_another_gateway_ready(&self) -> bool {
        let request = serde_json::to_string(&PeerRequest::Ready).expect("a request is plain data");
        let answers = self.neighbours.ask_other_gateways(&request).await;
        answers.iter().flat_map(|(_, answer)| answer).any(|answer| serde_json::from_str(answer).unwrap_or(false))
    }

    /// Asks every gateway, this one included.
    pub(crate) async fn ask_gateways<T: DeserializeOwned>(&self, request: &PeerRequest) -> PeerAnswers<T> {
        let request = serde_json::to_string(request).expect("a request is plain data");
        let (own, others) = tokio::join!(self.answer_peer(&request), self.neighbours.ask_other_gateways(&request));
        let mut all = PeerAnswers { answers: Vec::new(), silent: Vec::new() };
        for (name, answer) in [(self.name.clone(), own)].into_iter().chain(others) {
            match answer.and_then(|answer| serde_json::from_str(&answer).ok()) {
                Some(answer) => all.answers.push(answer),
                None => all.silent.push(name),
            }
        }
        all
    }
}
