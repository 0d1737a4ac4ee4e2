//! `POST /v1/tables/NAME/rows` with `op=stage` or `op=commit`: the two requests of a bulk import.
//!
//! A part is decoded and checked as a batch is. The commit is a batch that has no rows of its own, so it is resent as one.

use std::num::NonZeroU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use deltaflow_log::{ImportPart, Receipt, StagedPart};
use deltaflow_model::{Code, CommitTime, Error};
use serde::{Deserialize, Serialize};

use super::{OnError, PRODUCER, SEQUENCE, Upload, summary, table};
use crate::Gateway;
use crate::access::{Principal, RateUnit};
use crate::http::failure::{HttpFailure, RefusalJson};

/// How many of a part's malformed rows are listed, if they fail it.
const LISTED_ROWS: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ImportCommit {
    parts: Vec<String>,
}

#[derive(Serialize)]
struct PartAnswer<'a> {
    part: &'a str,
    commit_by: CommitTime,
    accepted: usize,
    refused_rows: usize,
    refused: Vec<RefusalJson<'a>>,
}

impl Upload {
    /// Stores the rows as a part of an import, which may wait for its commit `within` so many seconds.
    pub(super) async fn stage(
        mut self,
        gateway: &Gateway,
        caller: &Principal,
        name: &str,
        within: Option<NonZeroU64>,
    ) -> Result<Response, HttpFailure> {
        let identity = self.batch_headers.identity.clone().ok_or_else(unidentified)?;
        let table = table(&gateway.writer.head().await?.catalog, name)?.clone();
        let mut batch = self.decode(gateway, caller, table.clone()).await?;
        self.batch_headers.authorize(gateway, caller, name)?;
        if !batch.malformed.is_empty() && self.batch_headers.on_error == OnError::Fail {
            let error = summary(&batch.malformed, "malformed");
            batch.malformed.truncate(LISTED_ROWS);
            let hint = "Mend these rows, or add ?on_error=skip to stage the others.";
            return Err(HttpFailure::of_rows(error.with_hint(hint), batch.malformed));
        }
        self.session.check_not_cancelled()?;
        gateway.check_rate(caller, RateUnit::Rows, batch.rows.len())?;
        let sent_bytes = std::mem::take(&mut self.body).len();
        self.allowance.grow(batch.rows.heap_bytes().saturating_sub(self.allowance.bytes()))?;
        let _room = gateway.decoding_room.keep(sent_bytes, batch.rows.heap_bytes())?;
        let part = ImportPart {
            identity,
            table,
            rows: batch.rows,
            malformed: batch.malformed,
            wait: within.map(|seconds| Duration::from_secs(seconds.get())),
            budget_bytes: gateway.memory.budget_bytes(),
        };
        let StagedPart { ticket, deadline, accepted, refused_rows, refused } = gateway.writer.stage(part).await?;
        gateway.counters.rows.refused.fetch_add(refused_rows as u64, Relaxed);
        let status = if refused_rows == 0 { StatusCode::OK } else { StatusCode::MULTI_STATUS };
        let refused = refused.iter().map(Into::into).collect();
        let answer = PartAnswer { part: &ticket, commit_by: deadline, accepted, refused_rows, refused };
        Ok((status, Json(answer)).into_response())
    }

    /// Commits the parts that the body lists.
    pub(super) async fn commit(
        self,
        gateway: &Gateway,
        caller: &Principal,
        name: &str,
    ) -> Result<Receipt, HttpFailure> {
        let (origin, fingerprint) = self.recognition.clone().ok_or_else(unidentified)?;
        let ImportCommit { parts } = serde_json::from_slice(&self.body).map_err(|fault| {
            Error::new(Code::BadRequest, format!("a commit's body must be {{\"parts\": [...]}}: {fault}"))
        })?;
        let catalog = gateway.writer.head().await?.catalog;
        let attempt = async {
            self.batch_headers.authorize(gateway, caller, name)?;
            self.session.check_not_cancelled()?;
            gateway.writer.commit_import(table(&catalog, name)?.clone(), &parts, origin, fingerprint).await
        };
        match attempt.await {
            Ok(receipt) => {
                let accepted = if receipt.duplicate { 0 } else { receipt.accepted as u64 };
                gateway.counters.rows.accepted.fetch_add(accepted, Relaxed);
                Ok(receipt)
            }
            Err(error) if matches!(error.code, Code::Overloaded | Code::Unavailable | Code::Forbidden) => {
                Err(error.into())
            }
            // An earlier copy may have been applied while its parts were there, and its table was as they need it.
            Err(error) => self.recall(gateway, &catalog, name, error.into()).await,
        }
    }
}

fn unidentified() -> Error {
    Error::new(Code::BadRequest, format!("each request of an import needs the same {PRODUCER} and {SEQUENCE}"))
}
