//! Sends batches so that each is applied exactly once, whatever fails on the way.

use anyhow::Result;
use arrow_array::RecordBatch;
use arrow_ipc::writer::StreamWriter;
use arrow_schema::ArrowError;
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, StatusCode};
use serde::{Deserialize, Serialize};

use super::{Client, refusal};

/// Numbers its batches, and has one under way at a time: so a resend is always of its latest, which the engine recalls.
pub(crate) struct Producer {
    client: Client,
    name: String,
    sequence: u64,
}

/// A batch, ready to be sent.
pub(crate) struct Upload {
    path: String,
    body: Bytes,
}

/// The engine's word that a batch is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    #[serde(rename = "time")]
    pub stamp: u64,
    /// Batches with one stamp apply in this order.
    pub order: u64,
    pub accepted: u64,
    pub refused: Vec<Refused>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Refused {
    pub row: usize,
}

impl Producer {
    /// The name must be one that the engine has not heard before.
    pub(crate) fn new(client: Client, name: String) -> Self {
        Self { client, name, sequence: 0 }
    }

    /// Resends until the outcome is known. There is no receipt if every row was too late.
    pub(crate) async fn send(&mut self, upload: &Upload) -> Result<Option<Receipt>> {
        self.sequence += 1;
        let request = |address: &str| {
            (self.client.request(Method::POST, address, &upload.path))
                .header(CONTENT_TYPE, "application/vnd.apache.arrow.stream")
                .header("Deltaflow-Producer", &self.name)
                .header("Deltaflow-Sequence", self.sequence)
                .body(upload.body.clone())
        };
        match self.client.insist(self.client.gateways.patience(), request).await? {
            (StatusCode::OK | StatusCode::MULTI_STATUS, body) => Ok(Some(serde_json::from_slice(&body)?)),
            (StatusCode::UNPROCESSABLE_ENTITY, body) if says_too_late(&body) => Ok(None),
            (status, body) => Err(refusal(status, &body)),
        }
    }
}

impl Upload {
    pub(crate) fn upsert(table: &str, rows: &RecordBatch) -> Self {
        Self::new(format!("/v1/tables/{table}/rows"), rows)
    }

    pub(crate) fn delete(table: &str, keys: &RecordBatch) -> Self {
        Self::new(format!("/v1/tables/{table}/rows?op=delete"), keys)
    }

    fn new(path: String, rows: &RecordBatch) -> Self {
        Self { path, body: arrow_stream(rows) }
    }
}

pub(crate) fn arrow_stream(rows: &RecordBatch) -> Bytes {
    let write = || -> Result<Vec<u8>, ArrowError> {
        let mut writer = StreamWriter::try_new(Vec::new(), &rows.schema())?;
        writer.write(rows)?;
        writer.into_inner()
    };
    write().expect("plain columns can be written to memory").into()
}

fn says_too_late(body: &[u8]) -> bool {
    serde_json::from_slice::<serde_json::Value>(body).is_ok_and(|body| body["error"]["code"] == "too_late")
}
