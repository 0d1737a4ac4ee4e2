//! `SHOW SESSIONS`, `SHOW AUDIT LOG`, `SHOW BACKUP`, `RESTORE TABLE`, `CANCEL SESSION`, and `CANCEL QUERY` for a session's statement.

use std::cmp::Reverse;

use deltaflow_log::BackupProgress;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Result, Value};
use deltaflow_sql::OperatorCommand;
use itertools::Itertools;

use super::audit::{AuditEvent, AuditRecord};
use super::peers::{PeerAnswers, PeerRequest};
use super::sessions::{SessionActivity, SessionListing};
use crate::Gateway;
use crate::read::Answer;
use crate::session::{SqlNotice, StatementOutcome};

impl Gateway {
    /// Carries out a command for `session`, at every gateway. A caller that is not an administrator sees and stops only
    /// the sessions of its own token. The notice names the gateways that a listing lacks.
    pub(crate) async fn operate(
        &self,
        session: &SessionActivity,
        command: OperatorCommand,
        time: CommitTime,
    ) -> Result<(StatementOutcome, Option<SqlNotice>)> {
        let token = session.caller().and_then(|caller| Some(caller.limited()?.name.to_string()));
        let fields = command.fields();
        let (rows, silent) = match command {
            OperatorCommand::ListSessions => {
                let PeerAnswers::<Vec<SessionListing>> { answers, silent } =
                    self.ask_gateways(&PeerRequest::Sessions { token }).await;
                (answers.into_iter().flatten().sorted_by_key(|it| it.id).map(session_row).collect_vec(), silent)
            }
            OperatorCommand::ListAudit { kind, containing, limit } => {
                let request = PeerRequest::Audit { kind: kind.map(|kind| kind.name().into()), containing, limit };
                let PeerAnswers::<Vec<AuditRecord>> { answers, silent } = self.ask_gateways(&request).await;
                let newest_first = answers.into_iter().flatten().sorted_by_key(|record| Reverse(record.time_ms));
                (newest_first.take(limit).map(audit_row).collect(), silent)
            }
            OperatorCommand::Cancel { session: id, ends_session } => {
                let tag = if ends_session { "CANCEL SESSION" } else { "CANCEL QUERY" };
                // It is recorded first, since the session that ends may be this one.
                self.audit.action(session, &format!("{tag} {id}")).await;
                let found = self.ask_gateways(&PeerRequest::Cancel { session: id, ends_session, token }).await;
                return cancelled(id, found).map(|()| (StatementOutcome::Done(tag.into()), None));
            }
            OperatorCommand::ShowBackup => {
                let head = self.writer.latest();
                (Vec::from_iter(head.backup.map(|backup| backup_row(&backup, head.time))), Vec::new())
            }
            OperatorCommand::RestoreTable { table, moment, into } => {
                self.audit.action(session, &format!("RESTORE TABLE {table} AS OF '{moment}' INTO {into}")).await;
                Box::pin(self.restore_table(&table, &moment, &into)).await?;
                return Ok((StatementOutcome::Done("RESTORE TABLE".into()), None));
            }
        };
        let fields = fields.expect("a listing has columns");
        let layouts = Vec::from_iter(fields.iter().map(|field| field.ty.layout()));
        let rows = Chunk::from_rows(&layouts, rows.into_iter().map(|row| (row, 1))).into();
        let notice = (!silent.is_empty()).then(|| SqlNotice {
            message: format!("this list lacks the rows of {}, which did not answer", silent.join(", ")),
            hint: "Each gateway keeps its own. The console's Cluster page shows which nodes are down.",
        });
        Ok((StatementOutcome::Rows(Answer { time, fields, rows }), notice))
    }
}

fn cancelled(id: u32, PeerAnswers { answers, silent }: PeerAnswers<bool>) -> Result<()> {
    if answers.contains(&true) {
        Ok(())
    } else if silent.is_empty() {
        Err(Error::new(Code::UndefinedObject, format!("session {id} does not exist"))
            .with_hint("It may have ended. SHOW SESSIONS lists those that have not."))
    } else {
        let message = format!("session {id} may be at {}, which did not answer", silent.join(" or "));
        Err(Error::new(Code::Unavailable, message))
    }
}

fn session_row(session: SessionListing) -> Vec<Value> {
    vec![
        i64::from(session.id).into(),
        text(Some(session.gateway)),
        text(session.token),
        text(session.role),
        text(Some(session.address)),
        text(Some(session.protocol)),
        text(session.application),
        timestamp(session.connected_at_ms),
        text(Some(session.state)),
        session.state_ms.cast_signed().into(),
        text(session.query),
        text(session.progress),
    ]
}

fn audit_row(AuditRecord { time_ms, gateway, event, count }: AuditRecord) -> Vec<Value> {
    let AuditEvent { kind, token, address, protocol, outcome, detail, .. } = event;
    let texts = [Some(gateway), Some(kind), token, address, protocol, Some(outcome)].map(text);
    [timestamp(time_ms)].into_iter().chain(texts).chain([count.cast_signed().into(), text(detail)]).collect()
}

fn backup_row(backup: &BackupProgress, now: CommitTime) -> Vec<Value> {
    vec![
        if backup.has_begun() { timestamp(backup.through.0) } else { Value::Null },
        (backup.lag(now).as_millis() as i64).into(),
        i64::from(backup.holds_input).into(),
        text(backup.trouble.as_deref().map(String::from)),
    ]
}

fn text(text: Option<String>) -> Value {
    text.as_deref().map_or(Value::Null, Value::from)
}

fn timestamp(ms: u64) -> Value {
    CommitTime(ms).as_event_time().0.into()
}
