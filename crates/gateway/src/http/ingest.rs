//! `POST /v1/tables/NAME/rows`: handles one batch, from its body to its receipt.
//!
//! A batch is decoded against the latest catalog that this gateway knows, which needs no round trip to the log. The log
//! refuses it if the table's definition has changed meanwhile. Only if the batch is refused do we fetch the head of the
//! log, and decode it again if the table has been created or changed.

mod import;

use std::collections::BTreeMap;
use std::num::{NonZeroU64, NonZeroUsize};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use aws_lc_rs::digest::{Context, SHA256};
use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use bytes::Bytes;
use deltaflow_catalog::{Catalog, Item, Privilege};
use deltaflow_codec::decode::{BatchDialect, BatchFormat, CsvSeparators, Decoded, MAX_BYTES};
use deltaflow_log::{Batch, BatchFingerprint, LoadNote, Origin, Receipt, Refusal};
use deltaflow_model::{Code, CommitTime, Error, Op, Result, Table, TableId};
use deltaflow_scalar::SessionZone;
use deltaflow_scalar::text::TimeFormat;
use futures::stream;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::body::{self, ChargedBody};
use super::equal_rows;
use super::extract::{Name, Options};
use super::failure::{ErrorJson, HttpFailure, RefusalJson};
use crate::Gateway;
use crate::access::{Principal, RateUnit};
use crate::budget::Allowance;
use crate::follow::PIECE_BYTES;
use crate::load_turns::LoadTurn;
use crate::offload::{QUICK_ROWS, offload_decoding, offload_if};
use crate::operations::SessionActivity;

const PRODUCER: &str = "Deltaflow-Producer";
const SEQUENCE: &str = "Deltaflow-Sequence";
/// The longest producer name. It is limited because the log remembers each name for a week.
const MAX_PRODUCER_BYTES: usize = 256;
/// The longest note of a load. Those of `deltaflow load` take about a quarter of this.
const MAX_NOTE_BYTES: usize = 2 << 10;
/// How often a batch is decoded while its table keeps changing, before its producer is told to resend it.
const MAX_DECODINGS: usize = 10;
/// A body of up to this size is hashed in well under a millisecond.
const QUICK_HASH_BYTES: usize = 128 << 10;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct IngestOptions {
    #[serde(default)]
    op: Operation,
    #[serde(default)]
    on_error: OnError,
    #[serde(default)]
    extra_columns: ExtraColumns,
    null: Option<String>,
    delimiter: Option<String>,
    decimal: Option<String>,
    date_order: Option<String>,
    epoch_unit: Option<String>,
    time_zone: Option<String>,
    defaults: Option<String>,
    load: Option<String>,
    within: Option<NonZeroU64>,
    follows: Option<u64>,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum ExtraColumns {
    #[default]
    Fail,
    Ignore,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Operation {
    #[default]
    #[serde(alias = "insert")]
    Upsert,
    Delete,
    /// The request only uses up its sequence.
    Mark,
    /// The rows are a part of an import.
    Stage,
    /// The body lists the parts of an import.
    Commit,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum OnError {
    #[default]
    Fail,
    Skip,
}

/// What the URL and the headers of a request say about its batch.
struct BatchHeaders {
    format: BatchFormat,
    dialect: BatchDialect,
    op: Op,
    operation: Operation,
    on_error: OnError,
    /// The producer's name and the batch's sequence number, which make a resend idempotent.
    identity: Option<(String, i64)>,
    note: Option<Arc<LoadNote>>,
    /// The batch's place among those of its load, if it has a note.
    turn: Option<LoadTurn>,
}

/// A batch as it was sent.
struct Upload {
    session: Arc<SessionActivity>,
    batch_headers: BatchHeaders,
    body: Bytes,
    /// How the log recognises a resend, if the batch has a producer.
    recognition: Option<(Origin, BatchFingerprint)>,
    allowance: Allowance,
    _body_allowance: Allowance,
    /// Whether the rows have been counted towards the caller's rate and the table's input, which is done only once.
    is_counted: bool,
    /// Whether the batch will not be decoded again. One that takes longer to decode than its table's lateness must be told
    /// that its default times are late, since a resend would not help.
    is_last_decoding: bool,
}

/// Receives a batch, appends it to the log, and answers with its receipt.
pub(super) async fn accept(
    State(gateway): State<Gateway>,
    Extension(caller): Extension<Principal>,
    Extension(session): Extension<Arc<SessionActivity>>,
    name: Name,
    options: Options<IngestOptions>,
    request: Request,
) -> Result<Response, HttpFailure> {
    let producer = request.headers().get(PRODUCER).filter(|name| name.len() <= MAX_PRODUCER_BYTES).cloned();
    let name = match name {
        Ok(Path(name)) => name,
        Err(rejection) => {
            body::discard(request).await;
            return Err(rejection.into());
        }
    };
    if let Ok(Query(IngestOptions { op: Operation::Stage, within, .. })) = options {
        let upload = Upload::receive(&gateway, &caller, session, &name, options, request).await?;
        return upload.stage(&gateway, &caller, &name, within).await;
    }
    let outcome = async {
        let upload = Upload::receive(&gateway, &caller, session, &name, options, request).await?;
        let _timer = gateway.monitor.latencies.batches.start_timer();
        match upload.batch_headers.operation {
            Operation::Mark => upload.mark(&gateway, &name).await,
            Operation::Commit => upload.commit(&gateway, &caller, &name).await,
            _ => upload.deliver(&gateway, &caller, &name).await,
        }
    };
    let outcome = outcome.await;
    // Record a refusal of the batch, or of some of its rows, for the console and the metrics.
    let refusal = match &outcome {
        Ok(receipt) => receipt.refused.first().filter(|_| !receipt.duplicate).map(|refusal| &refusal.error),
        Err(failure) => Some(&failure.error),
    };
    if let Some(error) = refusal {
        gateway.counters.batches_deferred.fetch_add((error.code == Code::Overloaded).into(), Relaxed);
        let producer = producer.as_ref().and_then(|producer| str::from_utf8(producer.as_bytes()).ok());
        // A refusal is listed under a producer only if the caller has the right to that name.
        let is_own =
            |producer: &&str| gateway.rights(&caller).is_ok_and(|it| it.check_producer(&caller, producer).is_ok());
        let token = if let Principal::Holder(token) = &caller { Some(&*token.name) } else { None };
        gateway.intake.refused(token, producer.filter(is_own), &name, error, gateway.writer.latest().time);
    }
    // The response lists every refused row, so a long one is written on a blocking thread.
    let listed_rows = outcome.as_ref().map_or_else(|failure| failure.rows.len(), |receipt| receipt.refused.len());
    let respond = move || outcome.map_or_else(IntoResponse::into_response, |receipt| acknowledge(&receipt));
    Ok(charged(offload_if(listed_rows > QUICK_ROWS, respond).await, gateway.allowance(&caller)).await)
}

/// Counts a long `response` as input until it has been sent, since a client may leave one unread on every connection.
pub(super) async fn charged(response: Response, mut allowance: Allowance) -> Response {
    if response.body().size_hint().lower() <= PIECE_BYTES as u64 {
        return response;
    }
    let (mut head, body) = response.into_parts();
    let text = axum::body::to_bytes(body, usize::MAX).await.expect("the body is in memory");
    allowance.overdraw(text.len());
    head.headers.insert(header::CONTENT_LENGTH, text.len().into());
    let pieces = stream::unfold((text, allowance), async |(mut rest, allowance)| {
        // A piece is copied, or the last ones would keep the whole text in the connection's buffer.
        let piece = rest.split_to(rest.len().min(PIECE_BYTES)).to_vec();
        (!piece.is_empty()).then_some((Ok::<_, Error>(piece), (rest, allowance)))
    });
    Response::from_parts(head, Body::from_stream(pieces))
}

impl BatchHeaders {
    /// Reads the options and headers of a request, and checks that the caller may send such a batch to `table`.
    async fn admit(
        gateway: &Gateway,
        caller: &Principal,
        table: &str,
        options: Options<IngestOptions>,
        headers: &HeaderMap,
    ) -> Result<Self, HttpFailure> {
        let Query(IngestOptions {
            op: operation,
            within,
            on_error,
            extra_columns,
            null,
            delimiter,
            decimal,
            date_order,
            epoch_unit,
            time_zone,
            defaults,
            load,
            follows,
        }) = options?;
        let dialect = BatchDialect {
            null,
            separators: CsvSeparators::parse(delimiter.as_deref(), decimal.as_deref())?,
            ignores_extra_columns: extra_columns == ExtraColumns::Ignore,
            times: TimeFormat {
                date_order: one_of("date_order", date_order, TimeFormat::DATE_ORDERS)?,
                epoch_unit: one_of("epoch_unit", epoch_unit, TimeFormat::EPOCH_UNITS)?,
                zone: time_zone.as_deref().map(SessionZone::parse_for_file).transpose()?,
            },
            defaults: defaults.as_deref().map(parse_defaults).transpose()?.unwrap_or_default(),
            now: None,
        };
        if within.is_some() && operation != Operation::Stage {
            return Err(Error::new(Code::BadRequest, "within goes only with op=stage").into());
        }
        let op = if operation == Operation::Delete { Op::Delete } else { Op::Upsert };
        let is_import = matches!(operation, Operation::Stage | Operation::Commit);
        let note = load.as_deref().filter(|_| !is_import).map(parse_note).transpose()?;
        let format = if operation == Operation::Commit { BatchFormat::Ndjson } else { format(headers)? };
        let identity = identity(headers)?;
        if follows.is_some() && (operation != Operation::Upsert || note.is_none() || identity.is_none()) {
            return Err(Error::new(Code::BadRequest, "only a batch of a load can follow another").into());
        }
        let mut batch_headers = Self { format, dialect, op, operation, on_error, identity, note, turn: None };
        // The privilege may have been granted a moment ago at another gateway, so check again at the head of the log.
        if batch_headers.authorize(gateway, caller, table).is_err() {
            gateway.writer.head().await?;
            batch_headers.authorize(gateway, caller, table)?;
        }
        // A token that is ahead of its rate is refused before its batch costs anything.
        gateway.check_rate(caller, RateUnit::Rows, 0)?;
        let noted = batch_headers.identity.as_ref().zip(batch_headers.note.as_ref());
        batch_headers.turn =
            noted.map(|(identity, note)| gateway.load_turns.enter(identity.clone(), &note.text, follows));
        Ok(batch_headers)
    }

    /// Hashes a batch that has a producer, and that was sent to the table with this `name`.
    async fn recognition(&self, name: &str, body: Bytes) -> Option<(Origin, BatchFingerprint)> {
        let (producer, sequence) = self.identity.clone().filter(|_| self.operation != Operation::Stage)?;
        let table_name = NonZeroU64::new(u64::from_le_bytes(sha256(&[name.as_bytes()]))).unwrap_or(NonZeroU64::MIN);
        // Receipts keep these hashes for a week, so a later release must compute the same.
        let format = match self.format {
            BatchFormat::Ndjson => b'j',
            BatchFormat::Json => b'd',
            BatchFormat::Csv => b'c',
            BatchFormat::Arrow => b'a',
        };
        let mut options = vec![format, (self.op == Op::Delete).into(), self.dialect.ignores_extra_columns.into()];
        let BatchDialect { times, defaults, separators, .. } = &self.dialect;
        if *times != TimeFormat::default() || !defaults.is_empty() {
            let further = serde_json::to_vec(&(times.date_order, times.epoch_unit, defaults));
            options.extend(further.expect("the options have a form in JSON"));
            options.extend(times.zone.iter().flat_map(|zone| zone.name().bytes()));
        }
        if *separators != CsvSeparators::default() {
            options.extend([b's', separators.delimiter.unwrap_or(b'"'), separators.decimal.unwrap_or(0)]);
        }
        let note = self.note.clone();
        options.extend(note.iter().flat_map(|note| note.text.bytes()));
        let null = self.dialect.null.clone().filter(|_| self.format == BatchFormat::Csv).unwrap_or_default();
        let is_large = body.len() > QUICK_HASH_BYTES;
        let hash = move || {
            let content = sha256(&[&options, &(null.len() as u64).to_le_bytes(), null.as_bytes(), &body]);
            let digest = xxhash_rust::xxh3::xxh3_64(&body);
            (Origin { producer, sequence, digest, note }, BatchFingerprint { content, table_name })
        };
        Some(if is_large { offload_decoding(hash).await } else { hash() })
    }

    /// Fails if the batch belongs to a load that began on another table than the one that has this `name` now.
    fn check_target(&self, catalog: &Catalog, name: &str) -> Result<()> {
        match &self.note {
            Some(note) if catalog.table_origin(table(catalog, name)?.id) != note.table => {
                let message = format!("table \"{name}\" has been truncated or replaced since this load began");
                Err(Error::new(Code::UndefinedTable, message).with_hint("Run the command again to load the new table."))
            }
            _ => Ok(()),
        }
    }

    fn authorize(&self, gateway: &Gateway, caller: &Principal, table: &str) -> Result<()> {
        let rights = gateway.rights(caller)?;
        let verdict = rights.check(if self.op == Op::Upsert { Privilege::Insert } else { Privilege::Delete }, table);
        // A mark may stand in for a batch of either kind.
        if !(self.operation == Operation::Mark && self.note.is_none() && rights.check(Privilege::Delete, table).is_ok())
        {
            verdict?;
        }
        self.identity.iter().try_for_each(|(producer, _)| rights.check_producer(caller, producer))
    }
}

impl Upload {
    /// Reads a request. The body is kept only if the caller may send it, so that nobody else can use up the budget for
    /// input.
    async fn receive(
        gateway: &Gateway,
        caller: &Principal,
        session: Arc<SessionActivity>,
        table: &str,
        options: Options<IngestOptions>,
        request: Request,
    ) -> Result<Self, HttpFailure> {
        let batch_headers = match BatchHeaders::admit(gateway, caller, table, options, request.headers()).await {
            Ok(batch_headers) => batch_headers,
            Err(failure) => {
                body::discard(request).await;
                return Err(failure);
            }
        };
        let ChargedBody { body, allowance, body_allowance } = body::read(gateway, caller, request, MAX_BYTES).await?;
        let recognition = batch_headers.recognition(table, body.clone()).await;
        Ok(Self {
            session,
            batch_headers,
            body,
            recognition,
            allowance,
            _body_allowance: body_allowance,
            is_counted: false,
            is_last_decoding: false,
        })
    }

    /// Uses up the batch's sequence, and applies nothing. The table need not exist, since it may be created before a copy of
    /// a refused batch arrives.
    async fn mark(self, gateway: &Gateway, name: &str) -> Result<Receipt, HttpFailure> {
        let Some((origin, fingerprint)) = self.recognition.filter(|_| self.body.is_empty()) else {
            return Err(Error::new(Code::BadRequest, format!("a mark needs {PRODUCER}, {SEQUENCE} and no body")).into());
        };
        let catalog = gateway.writer.head().await?.catalog;
        self.batch_headers.check_target(&catalog, name)?;
        let table = table(&catalog, name).ok().map(|table| table.id);
        Ok(gateway.writer.mark(table, origin, fingerprint).await?)
    }

    /// Submits the batch. If it is refused and the table has changed at the head of the log, submits it again.
    async fn deliver(mut self, gateway: &Gateway, caller: &Principal, name: &str) -> Result<Receipt, HttpFailure> {
        let mut known = gateway.writer.latest().catalog;
        for decoding in 1..=MAX_DECODINGS {
            self.is_last_decoding = decoding == MAX_DECODINGS;
            let failure = match self.submit(gateway, caller, &known, name).await {
                Err(failure) if !matches!(failure.error.code, Code::Overloaded | Code::Unavailable) => failure,
                outcome => return outcome,
            };
            let current = gateway.writer.head().await?.catalog;
            self.batch_headers.authorize(gateway, caller, name)?;
            // After a conflict the table may look unchanged because it has been changed back.
            if failure.error.code != Code::Conflict && table(&current, name).ok() == table(&known, name).ok() {
                return self.recall(gateway, &current, name, failure).await;
            }
            known = current;
        }
        let message = format!("table \"{name}\" kept changing while the batch was decoded, so it was not applied");
        Err(Error::new(Code::Unavailable, message).with_hint("Send it again.").into())
    }

    /// Answers a batch that has met a `failure`. The batch may be a resend of one that was applied while its table was
    /// different, and must then get the first answer.
    async fn recall(
        self,
        gateway: &Gateway,
        catalog: &Catalog,
        name: &str,
        failure: HttpFailure,
    ) -> Result<Receipt, HttpFailure> {
        let is_from_log = matches!(
            failure.error.code,
            Code::SequenceConflict | Code::AlreadyApplied | Code::TooLate | Code::TooEarly
        );
        let Some((origin, fingerprint)) = self.recognition.filter(|_| !is_from_log) else { return Err(failure) };
        let table = table(catalog, name).ok().map(|table| table.id);
        gateway.writer.recall(table, self.batch_headers.op, origin, fingerprint).await?.ok_or(failure)
    }

    /// Decodes the batch for the table as `catalog` defines it, and waits for the log's receipt.
    async fn submit(
        &mut self,
        gateway: &Gateway,
        caller: &Principal,
        catalog: &Catalog,
        name: &str,
    ) -> Result<Receipt, HttpFailure> {
        let table = table(catalog, name)?;
        self.batch_headers.check_target(catalog, name)?;
        if table.append_only && self.batch_headers.op == Op::Delete {
            let message = format!("table \"{name}\" is append-only, so rows can't be deleted from it");
            return Err(Error::new(Code::WrongObjectType, message).into());
        }
        let batch = self.decode(gateway, caller, table.clone()).await?;
        // The right may have been revoked while the body arrived, or while it waited to be decoded.
        self.batch_headers.authorize(gateway, caller, name)?;
        // The response will list these rows, and by then it cannot be refused.
        let listed_bytes: usize = batch.malformed.iter().map(|row| size_of_val(row) + row.error.message.len()).sum();
        if listed_bytes > PIECE_BYTES {
            self.allowance.grow((self.body.len() + listed_bytes).saturating_sub(self.allowance.bytes()))?;
        }
        // A row may look malformed only because it has a column that was added a moment ago. Such a row must not be
        // skipped.
        let is_stale = async || Ok::<_, Error>(gateway.writer.head().await?.catalog.table(table.id) != Some(table));
        if !batch.malformed.is_empty() && (self.batch_headers.on_error == OnError::Fail || is_stale().await?) {
            let hint = "Mend these rows, or add ?on_error=skip to apply the others.";
            return Err(HttpFailure::of_rows(summary(&batch.malformed, "malformed").with_hint(hint), batch.malformed));
        }
        self.session.check_not_cancelled()?;
        let is_new = !std::mem::replace(&mut self.is_counted, true);
        if is_new {
            gateway.check_rate(caller, RateUnit::Rows, batch.rows.len())?;
        }
        // The rows of an earlier decoding have been dropped, so the allowance may have room already.
        self.allowance.grow((self.body.len() + batch.rows.heap_bytes()).saturating_sub(self.allowance.bytes()))?;
        let _room = gateway.decoding_room.keep(self.body.len(), batch.rows.heap_bytes())?;
        if is_new && self.batch_headers.op == Op::Upsert {
            gateway.intake.arrived(catalog, table.id, &batch.rows);
        }
        if let Some(turn) = &self.batch_headers.turn {
            turn.wait().await?;
            self.session.check_not_cancelled().and(self.batch_headers.authorize(gateway, caller, name))?;
        }
        let receipt = if equal_rows::must_look_up(table, &batch) {
            let may_go_on =
                || self.session.check_not_cancelled().and(self.batch_headers.authorize(gateway, caller, name));
            equal_rows::delete(gateway, caller, table, batch, may_go_on).await?
        } else {
            gateway.writer.submit(batch).await?
        };
        if let Some(turn) = self.batch_headers.turn.as_ref().filter(|_| receipt.refused.is_empty()) {
            turn.note_applied();
        }
        if !receipt.duplicate {
            gateway.counters.rows.accepted.fetch_add(receipt.accepted as u64, Relaxed);
            gateway.counters.rows.refused.fetch_add(receipt.refused.len() as u64, Relaxed);
        }
        if receipt.accepted == 0 && !receipt.refused.is_empty() {
            return Err(HttpFailure::of_rows(summary(&receipt.refused, "refused"), receipt.refused));
        }
        Ok(receipt)
    }

    async fn decode(&self, gateway: &Gateway, caller: &Principal, table: Arc<Table>) -> Result<Batch> {
        let BatchHeaders { format, op, operation, .. } = self.batch_headers;
        let (origin, fingerprint) = self.recognition.clone().unzip();
        let dialect = self.batch_headers.dialect.clone();
        let body = self.body.clone();
        let positions = gateway.writer.positions();
        let may_decode_again = !self.is_last_decoding;
        gateway
            .decode(caller, body.len(), format.quick_bytes(), move |quota| {
                // The log's time is right even if this machine's clock is not.
                let now = (!table.defaults.is_empty()).then(|| positions.borrow().time);
                let defaults_as_of = now.filter(|_| may_decode_again).map(|now| (now, Instant::now()));
                let dialect = BatchDialect { now, ..dialect.clone() };
                let quota = if operation == Operation::Stage { quota.for_import() } else { quota };
                let Decoded { rows, malformed } = format.decode_within(quota, body.clone(), &table, op, &dialect)?;
                let origin = origin.clone();
                let refusal = |(row, message)| Refusal { row: row as usize, error: Error::new(Code::BadRow, message) };
                let malformed = malformed.into_iter().map(refusal).collect();
                Ok(Batch {
                    table: table.id,
                    decoded_by: Some(table.clone()),
                    defaults_as_of,
                    op,
                    rows,
                    malformed,
                    origin,
                    fingerprint,
                })
            })
            .await
    }
}

/// The first bytes of the SHA-256 hash of `parts`, one after another.
fn sha256<const BYTES: usize>(parts: &[&[u8]]) -> [u8; BYTES] {
    let mut context = Context::new(&SHA256);
    parts.iter().for_each(|part| context.update(part));
    *context.finish().as_ref().first_chunk().expect("no more than the whole hash is asked for")
}

fn acknowledge(&Receipt { time, order, accepted, expired, ref refused, duplicate }: &Receipt) -> Response {
    #[derive(Serialize)]
    struct Acknowledgement<'a> {
        time: CommitTime,
        order: u32,
        accepted: usize,
        #[serde(skip_serializing_if = "Option::is_none")]
        expired: Option<NonZeroUsize>,
        refused: Vec<RefusalJson<'a>>,
        duplicate: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<ErrorJson<'a>>,
    }
    let expired = NonZeroUsize::new(expired);
    let error = (!refused.is_empty()).then(|| summary(refused, "refused"));
    let status = if error.is_some() { StatusCode::MULTI_STATUS } else { StatusCode::OK };
    let refused = refused.iter().map(Into::into).collect();
    let error = error.as_ref().map(Into::into);
    (status, Json(Acknowledgement { time, order, accepted, expired, refused, duplicate, error })).into_response()
}

/// Summarises some refused rows as one error, which quotes the first. `fate` is "malformed" or "refused".
fn summary(refusals: &[Refusal], fate: &str) -> Error {
    let Refusal { row, error } = &refusals[0];
    let message = match refusals.len() {
        1 => format!("row {row} was {fate}: {error}"),
        count => format!("{count} rows were {fate}, of which the first is row {row}: {error}"),
    };
    Error { message, ..error.clone() }
}

pub(super) fn table<'a>(catalog: &'a Catalog, name: &str) -> Result<&'a Arc<Table>> {
    match catalog.get(name) {
        Some(Item::Table(table)) => Ok(table),
        Some(Item::View(_)) => Err(Error::new(Code::WrongObjectType, format!("\"{name}\" is a view, not a table"))),
        None => Err(Error::new(Code::UndefinedTable, format!("table \"{name}\" does not exist"))),
    }
}

/// What the `word` that was given for an `option` stands for.
fn one_of<T, const N: usize>(option: &str, word: Option<String>, choices: [(&str, T); N]) -> Result<Option<T>> {
    let Some(word) = word else { return Ok(None) };
    let words = Vec::from_iter(choices.iter().map(|&(word, _)| word)).join(", ");
    let choice =
        choices.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(&word)).map(|(_, choice)| Some(choice));
    choice.ok_or_else(|| Error::new(Code::BadRequest, format!("{option} must be one of {words}")))
}

fn parse_note(option: &str) -> Result<Arc<LoadNote>> {
    let parts = option.split_once(':').filter(|(_, text)| text.len() <= MAX_NOTE_BYTES);
    let note =
        parts.and_then(|(origin, text)| Some(LoadNote { table: TableId(origin.parse().ok()?), text: text.into() }));
    let fault = || format!("load must be a table's origin, a colon, and at most {MAX_NOTE_BYTES} bytes");
    note.map(Arc::new).ok_or_else(|| Error::new(Code::BadRequest, fault()))
}

fn parse_defaults(json: &str) -> Result<BTreeMap<String, Option<String>>> {
    serde_json::from_str(json).map_err(|fault| {
        Error::new(Code::BadRequest, format!("defaults must be a JSON object of strings and nulls: {fault}"))
    })
}

fn format(headers: &HeaderMap) -> Result<BatchFormat> {
    let content_type = text(headers, header::CONTENT_TYPE.as_str())?.unwrap_or_default();
    match content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase().as_str() {
        "application/x-ndjson" => Ok(BatchFormat::Ndjson),
        "application/json" => Ok(BatchFormat::Json),
        "text/csv" => Ok(BatchFormat::Csv),
        "application/vnd.apache.arrow.stream" => Ok(BatchFormat::Arrow),
        other => Err(Error::new(Code::BadRequest, format!("rows can't be read from content of type \"{other}\""))
            .with_hint("Set Content-Type to application/json, application/x-ndjson, text/csv or application/vnd.apache.arrow.stream.")),
    }
}

fn identity(headers: &HeaderMap) -> Result<Option<(String, i64)>> {
    let fault = match (text(headers, PRODUCER)?, text(headers, SEQUENCE)?.map(str::parse)) {
        (None, None) => return Ok(None),
        (Some(producer), _) if !(1..=MAX_PRODUCER_BYTES).contains(&producer.len()) => {
            format!("{PRODUCER} must have 1 to {MAX_PRODUCER_BYTES} bytes")
        }
        (Some(producer), Some(Ok(sequence))) => return Ok(Some((producer.into(), sequence))),
        (_, Some(Err(_))) => format!("{SEQUENCE} must be an integer of at most 64 bits"),
        _ => format!("{PRODUCER} and {SEQUENCE} must be sent together"),
    };
    Err(Error::new(Code::BadRequest, fault))
}

fn text<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>> {
    let text = headers.get(name).map(|value| str::from_utf8(value.as_bytes())).transpose();
    text.map_err(|_| Error::new(Code::BadRequest, format!("header {name} is not UTF-8")))
}
