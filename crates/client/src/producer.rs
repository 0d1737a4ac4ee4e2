//! Sends batches so that each is applied exactly once, whatever fails on the way.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use arrow_array::RecordBatch;
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::{Deserialize, Serialize};

use super::hedging::HedgeBudget;
use super::import::joined_stream;
use super::{ApiClient, Problem, exchange, is_transient, percent_encoded, problem, refusal};

pub(crate) const ARROW: &str = "application/vnd.apache.arrow.stream";
/// The further time that a gateway is given for each whole MiB of a batch, which is several times what decoding it takes.
const TIME_PER_MIB: Duration = Duration::from_millis(100);

/// Sends numbered batches, one at a time. A resend is therefore always of the latest batch, whose outcome the engine
/// remembers.
pub struct BatchProducer {
    client: ApiClient,
    name: String,
    sequence: u64,
    hedges: HedgeBudget,
    /// How many requests have been made since [`Self::send`] was last called.
    attempts: AtomicUsize,
}

/// An encoded batch of rows for one table, ready to be sent.
pub struct BatchUpload {
    pub(crate) path: String,
    pub(crate) content_type: &'static str,
    pub(crate) body: Bytes,
}

pub(crate) enum UploadOutcome {
    Applied(BatchReceipt),
    AppliedLongAgo,
    /// Other rows were applied under this name and sequence.
    Conflict,
    /// The batch was refused because of its rows, and nothing was applied.
    Refused(Problem),
    /// The batch was refused for its size, and nothing was applied.
    TooLarge(anyhow::Error),
}

/// The engine's acknowledgement that a batch is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchReceipt {
    /// The commit time that the batch was given, in Unix milliseconds.
    #[serde(rename = "time")]
    pub stamp: u64,
    /// The batch's position among the batches that have the same stamp.
    pub order: u64,
    /// How many of the batch's rows were applied.
    pub accepted: u64,
    /// How many of those were already older than the table's retention. No view shows them.
    #[serde(default)]
    pub expired: u64,
    /// The rows that were left out.
    pub refused: Vec<Refused>,
    /// Whether the batch had been applied before, so that this receipt repeats the first one.
    pub duplicate: bool,
}

/// A row that the engine did not apply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refused {
    /// The row's position in its batch, counted from 0.
    pub row: usize,
    /// Why the row was refused.
    pub message: String,
}

impl BatchProducer {
    /// Creates a producer. If `name` has been used before, the same batches must follow in the same order.
    pub fn new(client: ApiClient, name: String) -> Self {
        Self::at(client, name, 0)
    }

    /// A producer whose last batch had this `sequence`.
    pub(crate) fn at(client: ApiClient, name: String, sequence: u64) -> Self {
        Self { client, name, sequence, hedges: HedgeBudget::default(), attempts: AtomicUsize::new(0) }
    }

    /// Sends a batch, and resends it until the outcome is known. Returns `None` if every row was too late.
    pub async fn send(&mut self, upload: &BatchUpload) -> Result<Option<BatchReceipt>> {
        self.sequence += 1;
        let began = Instant::now();
        self.attempts.store(0, Relaxed);
        let mut answer = match self.offer_briefly(upload).await {
            Some(answer) => answer,
            None => self.insist(upload).await?,
        };
        self.hedges.note_answer(began, Instant::now());
        // The log itself sees to it that no copy is applied after one has been told that it is too late.
        let is_final = answer.0.is_success()
            || answer.0 == StatusCode::CONFLICT
            || problem(&answer.1).is_some_and(|problem| problem.code == "too_late");
        if !is_final && self.has_resent() {
            let doubt = || format!("the batch may yet be applied, although {}", refusal(answer.0, &answer.1));
            if !self.use_up_sequence(upload).await.with_context(doubt)? {
                answer = self.insist(upload).await?;
            }
        }
        match UploadOutcome::of(answer.0, &answer.1)? {
            UploadOutcome::Applied(receipt) => Ok(Some(receipt)),
            UploadOutcome::Refused(problem) if problem.code == "too_late" => Ok(None),
            UploadOutcome::Refused(problem) => bail!("the batch was refused: {}", problem.message),
            UploadOutcome::TooLarge(refusal) => Err(refusal),
            UploadOutcome::AppliedLongAgo | UploadOutcome::Conflict => {
                bail!("the producer's name, {}, has been used before", self.name)
            }
        }
    }

    /// Keeps out any copy of the last batch that is still on its way. Returns false if its sequence has been used already.
    async fn use_up_sequence(&self, upload: &BatchUpload) -> Result<bool> {
        let rows = upload.path.split('?').next().unwrap_or_default();
        let mark = BatchUpload { path: format!("{rows}?op=mark"), content_type: ARROW, body: Bytes::new() };
        match self.offer_again(&mark).await? {
            UploadOutcome::Applied(_) => Ok(true),
            UploadOutcome::AppliedLongAgo | UploadOutcome::Conflict => Ok(false),
            UploadOutcome::Refused(problem) => bail!(problem.message),
            UploadOutcome::TooLarge(refusal) => Err(refusal),
        }
    }

    /// Sends the last batch to one gateway, and returns its answer if that is definite and comes about as soon as usual.
    async fn offer_briefly(&mut self, upload: &BatchUpload) -> Option<(StatusCode, Bytes)> {
        let gateways = &self.client.gateways;
        let hedge_after = gateways.hedge_after(&self.hedges)?;
        let address = gateways.pick();
        match exchange(self.request(address, upload).timeout(hedge_after)).await {
            Ok((status, body)) if !is_transient(status) => return Some((status, body)),
            Err(error) if error.is_timeout() => {
                self.hedges.spend();
                gateways.leave(address);
            }
            _ => gateways.avoid(address),
        }
        None
    }

    /// Whether more than one request has been made for the last batch.
    pub(crate) fn has_resent(&self) -> bool {
        self.attempts.load(Relaxed) > 1
    }

    /// Sends a batch under the same sequence as the last.
    pub(crate) async fn offer_again(&self, upload: &BatchUpload) -> Result<UploadOutcome> {
        let (status, body) = self.insist(upload).await?;
        UploadOutcome::of(status, &body)
    }

    async fn insist(&self, upload: &BatchUpload) -> Result<(StatusCode, Bytes)> {
        self.client.send_with_retries(self.timeout(upload), |address| self.request(address, upload)).await
    }

    /// Makes one attempt at the last batch, which may have to wait for another. Returns its receipt, if it gets one.
    pub(crate) async fn offer_once(&self, address: &str, upload: &BatchUpload) -> Option<BatchReceipt> {
        let answer = exchange(self.request(address, upload).timeout(2 * self.timeout(upload))).await;
        let (status, body) = answer.inspect_err(|_| self.client.gateways.avoid(address)).ok()?;
        status.is_success().then(|| serde_json::from_slice(&body).ok())?
    }

    /// The sequence of the last batch.
    pub(crate) fn sequence(&self) -> u64 {
        self.sequence
    }

    fn timeout(&self, upload: &BatchUpload) -> Duration {
        self.client.gateways.timeout() + TIME_PER_MIB * (upload.body.len() >> 20) as u32
    }

    fn request(&self, address: &str, upload: &BatchUpload) -> RequestBuilder {
        self.attempts.fetch_add(1, Relaxed);
        (self.client.request(Method::POST, address, &upload.path))
            .header(CONTENT_TYPE, upload.content_type)
            .header("Deltaflow-Producer", &self.name)
            .header("Deltaflow-Sequence", self.sequence)
            .body(upload.body.clone())
    }
}

impl UploadOutcome {
    fn of(status: StatusCode, body: &[u8]) -> Result<Self> {
        if status.is_success() {
            let fault =
                "the answer to a batch is not a receipt. Give the address of a gateway, and not one that redirects";
            return Ok(Self::Applied(serde_json::from_slice(body).context(fault)?));
        }
        match problem(body) {
            Some(problem) if status == StatusCode::UNPROCESSABLE_ENTITY => Ok(Self::Refused(problem)),
            Some(problem) if problem.code == "already_applied" => Ok(Self::AppliedLongAgo),
            Some(problem) if problem.code == "sequence_conflict" => Ok(Self::Conflict),
            Some(problem) if problem.code == "too_large" => Ok(Self::TooLarge(refusal(status, body))),
            // A proxy cannot tell whether the batch was applied by an earlier run, so sending it in parts could repeat it.
            None if status == StatusCode::PAYLOAD_TOO_LARGE => bail!(
                "a proxy refused a batch for its size. Let it pass bodies of 64 MiB (in nginx, `client_max_body_size 64m`), \
                 or give a gateway's own address, and run the command again"
            ),
            _ => Err(refusal(status, body)),
        }
    }
}

impl BatchUpload {
    /// Encodes a batch that inserts `rows` into `table`, replacing any rows with the same keys.
    pub fn upsert(table: &str, rows: &RecordBatch) -> Self {
        Self::new(format!("/v1/tables/{}/rows", percent_encoded(table)), rows)
    }

    /// Encodes a batch that deletes the rows of `table` that have these `keys`.
    pub fn delete(table: &str, keys: &RecordBatch) -> Self {
        Self::new(format!("/v1/tables/{}/rows?op=delete", percent_encoded(table)), keys)
    }

    fn new(path: String, rows: &RecordBatch) -> Self {
        Self { path, content_type: ARROW, body: arrow_stream(rows) }
    }
}

/// Encodes rows in Arrow's IPC stream format.
pub fn arrow_stream(rows: &RecordBatch) -> Bytes {
    joined_stream(std::slice::from_ref(rows))
}
