//! Sends batches so that each is applied exactly once, whatever fails on the way.

use anyhow::{Result, bail};
use arrow_array::RecordBatch;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::ArrowError;
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode};
use serde::{Deserialize, Serialize};

use super::{Client, Problem, problem, refusal};

pub(crate) const ARROW: &str = "application/vnd.apache.arrow.stream";

/// Numbers its batches, and has one under way at a time: so a resend is always of its latest, which the engine recalls.
pub struct Producer {
    client: Client,
    name: String,
    sequence: u64,
}

/// A batch, ready to be sent.
pub struct Upload {
    pub(crate) path: String,
    pub(crate) content_type: &'static str,
    pub(crate) body: Bytes,
}

pub(crate) enum Outcome {
    Applied(Receipt),
    AppliedLongAgo,
    /// Other rows were applied under this name and sequence.
    Conflict,
    /// Because of its rows, nothing was applied.
    Refused(Problem),
}

/// The engine's word that a batch is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    #[serde(rename = "time")]
    pub stamp: u64,
    /// Batches with one stamp apply in this order.
    pub order: u64,
    pub accepted: u64,
    pub refused: Vec<Refused>,
    pub duplicate: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refused {
    pub row: usize,
    pub message: String,
}

impl Producer {
    /// If the engine has heard the name before, the same batches must follow in the same order.
    pub fn new(client: Client, name: String) -> Self {
        Self { client, name, sequence: 0 }
    }

    /// Resends until the outcome is known. There is no receipt if every row was too late.
    pub async fn send(&mut self, upload: &Upload) -> Result<Option<Receipt>> {
        match self.offer(upload).await? {
            Outcome::Applied(receipt) => Ok(Some(receipt)),
            Outcome::Refused(problem) if problem.code == "too_late" => Ok(None),
            Outcome::Refused(problem) => bail!("the batch was refused: {}", problem.message),
            Outcome::AppliedLongAgo | Outcome::Conflict => {
                bail!("the producer's name, {}, has been used before", self.name)
            }
        }
    }

    pub(crate) async fn offer(&mut self, upload: &Upload) -> Result<Outcome> {
        self.sequence += 1;
        let request = |address: &str| {
            (self.client.request(Method::POST, address, &upload.path))
                .header(CONTENT_TYPE, upload.content_type)
                .header("Deltaflow-Producer", &self.name)
                .header("Deltaflow-Sequence", self.sequence)
                .body(upload.body.clone())
        };
        let (status, body) = self.client.insist(self.client.gateways.patience(), request).await?;
        if status.is_success() {
            return Ok(Outcome::Applied(serde_json::from_slice(&body)?));
        }
        match problem(&body) {
            Some(problem) if status == StatusCode::UNPROCESSABLE_ENTITY => Ok(Outcome::Refused(problem)),
            Some(problem) if problem.code == "already_applied" => Ok(Outcome::AppliedLongAgo),
            Some(problem) if problem.code == "sequence_conflict" => Ok(Outcome::Conflict),
            _ => Err(refusal(status, &body)),
        }
    }
}

impl Upload {
    pub fn upsert(table: &str, rows: &RecordBatch) -> Self {
        Self::new(format!("/v1/tables/{table}/rows"), rows)
    }

    pub fn delete(table: &str, keys: &RecordBatch) -> Self {
        Self::new(format!("/v1/tables/{table}/rows?op=delete"), keys)
    }

    fn new(path: String, rows: &RecordBatch) -> Self {
        Self { path, content_type: ARROW, body: arrow_stream(rows) }
    }
}

pub fn arrow_stream(rows: &RecordBatch) -> Bytes {
    let write = || -> Result<Vec<u8>, ArrowError> {
        let mut writer = StreamWriter::try_new(Vec::new(), &rows.schema())?;
        writer.write(rows)?;
        writer.into_inner()
    };
    write().expect("plain columns can be written to memory").into()
}
