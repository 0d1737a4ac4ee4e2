//! Stages rows as the parts of an import, and commits them as one batch.

use anyhow::{Context, Result};
use arrow_array::RecordBatch;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::ArrowError;
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::json;

use crate::producer::ARROW;
use crate::{ApiClient, BatchReceipt, BatchUpload, GIVE_UP_AFTER, Refused, percent_encoded, problem, refusal};

/// One import into one table. Any number of its parts may be staged at once, from any machines, through any gateways.
#[derive(Clone)]
pub struct BulkImport {
    client: ApiClient,
    table: String,
    producer: String,
    sequence: u64,
}

/// A part that has been stored, and that has no effect until it is committed.
#[derive(Debug, Deserialize)]
pub struct PartReceipt {
    /// What the commit names the part by.
    pub part: String,
    /// How many rows it has.
    pub accepted: u64,
    /// How many were left out.
    pub refused_rows: u64,
    /// The first of those.
    pub refused: Vec<Refused>,
}

/// Why the engine has definitely not taken a part or a commit.
#[derive(Debug)]
pub struct ImportRefusal {
    /// The error's code, such as `too_large`.
    pub code: String,
    /// The rows that are at fault, if any.
    pub rows: Vec<Refused>,
    /// All that the engine said.
    pub error: anyhow::Error,
}

impl BulkImport {
    /// An import that will be the batch of this `producer` and `sequence`.
    pub fn new(client: ApiClient, table: String, producer: String, sequence: u64) -> Self {
        Self { client, table, producer, sequence }
    }

    /// Stages a `part`, which may wait for its commit `within` so many seconds.
    pub async fn stage(&self, part: &BatchUpload, within: Option<u64>) -> Result<Result<PartReceipt, ImportRefusal>> {
        let (path, query) = part.path.split_once('?').unwrap_or((&part.path, ""));
        let within = within.map(|seconds| format!("&within={seconds}")).unwrap_or_default();
        self.post(&format!("{path}?op=stage{within}&{query}"), part.content_type, part.body.clone()).await
    }

    /// Applies the `parts` in their order, and resends that until the outcome is known. With none, it abandons the import.
    pub async fn commit(&self, parts: &[&str]) -> Result<Result<BatchReceipt, ImportRefusal>> {
        let path = format!("/v1/tables/{}/rows?op=commit", percent_encoded(&self.table));
        self.post(&path, "application/json", json!({ "parts": parts }).to_string().into()).await
    }

    async fn post<T: for<'a> Deserialize<'a>>(
        &self,
        path: &str,
        content_type: &str,
        body: Bytes,
    ) -> Result<Result<T, ImportRefusal>> {
        let request = |address: &str| {
            (self.client.request(Method::POST, address, path))
                .header(CONTENT_TYPE, content_type)
                .header("Deltaflow-Producer", &self.producer)
                .header("Deltaflow-Sequence", self.sequence)
                .body(body.clone())
        };
        let (status, answer) = self.client.send_with_retries(GIVE_UP_AFTER / 4, request).await?;
        if matches!(status, StatusCode::OK | StatusCode::MULTI_STATUS) {
            return serde_json::from_slice(&answer).context("the answer is not a gateway's").map(Ok);
        }
        let error = refusal(status, &answer);
        match problem(&answer).filter(|_| status.is_client_error()) {
            Some(problem) => Ok(Err(ImportRefusal { code: problem.code, rows: problem.rows, error })),
            None => Err(error),
        }
    }
}

impl BatchUpload {
    /// Encodes several `batches` of the same columns, of which there must be some, as one part of an import into `table`.
    pub fn part(table: &str, batches: &[RecordBatch]) -> Self {
        let path = format!("/v1/tables/{}/rows", percent_encoded(table));
        Self { path, content_type: ARROW, body: joined_stream(batches) }
    }
}

/// Encodes `batches` as one stream in Arrow's IPC format.
pub(crate) fn joined_stream(batches: &[RecordBatch]) -> Bytes {
    let write = || -> Result<Vec<u8>, ArrowError> {
        let mut writer = StreamWriter::try_new(Vec::new(), batches[0].schema_ref())?;
        batches.iter().try_for_each(|rows| writer.write(rows))?;
        writer.into_inner()
    };
    write().expect("plain columns can be written to memory").into()
}
