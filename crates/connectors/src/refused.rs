//! Makes the rows of a source's table of refused records, and counts them for the source's status.

use std::convert::Infallible;
use std::time::Duration;

use deltaflow_catalog::ConnectorId;
use deltaflow_ir::{Aggregate, AggregateFunction, Operator, Relation};
use deltaflow_log::Write;
use deltaflow_model::{Chunk, Code, CommitTime, Error, Op, Result, Table, Value, ValueRef};
use deltaflow_scalar::Expr;
use tokio::time::{Instant, sleep};

use crate::context::{ConnectorContext, required_table};
use crate::offsets::committed_refusals;
use crate::report::StatusReporter;

/// The longest key, value or message that is stored. It is Kafka's usual limit on a record, so few are ever truncated.
const MAX_TEXT_BYTES: usize = 1 << 20;
/// The shortest and the longest pause between two counts. Within those, counting takes a hundredth of the time.
const MIN_COUNT_PAUSE: Duration = Duration::from_secs(5);
const MAX_COUNT_PAUSE: Duration = Duration::from_secs(60);

/// A record that a source sets aside, because it cannot become a row.
pub(crate) struct RefusedRecord<'a> {
    /// Where the record came from: a partition and an offset, or an upstream table and an LSN.
    pub origin: [Value; 2],
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub why: &'a Error,
}

/// Makes the write that adds each refused record, with the reason for its refusal, to `table`.
pub(crate) fn write<'a>(table: &Table, refused: impl Iterator<Item = RefusedRecord<'a>>, now: CommitTime) -> Write {
    let row = |RefusedRecord { origin: [place, position], key, value, why }| {
        let mut row = vec![
            place,
            position,
            text(key),
            text(value),
            why.code.name().into(),
            text(Some(why.message.replace('\0', "\\0").as_bytes())),
            Value::Word(now.as_event_time().0),
        ];
        // Columns that a user has added to the table are null.
        row.resize(table.fields.len(), Value::Null);
        (row, 1)
    };
    (table.id, Op::Upsert, Chunk::from_rows(&table.layouts(), refused.map(row)))
}

/// Keeps reporting how many rows the table with this `name` has. The table is read, in place of a tally of what was
/// written to it, so that the count survives every failure, and falls as users delete the rows that they have dealt with.
pub(crate) async fn keep_counting(
    context: &ConnectorContext,
    source: ConnectorId,
    name: &str,
    reporter: &StatusReporter,
) -> Infallible {
    loop {
        let began = Instant::now();
        let refusals = committed_refusals(&context.writer.latest(), source);
        match count(context, name).await {
            Ok(rows) => reporter.refused_rows(rows, refusals),
            Err(error) => tracing::debug!("cannot count the rows of \"{name}\": {error}"),
        }
        sleep((100 * began.elapsed()).clamp(MIN_COUNT_PAUSE, MAX_COUNT_PAUSE)).await;
    }
}

async fn count(ConnectorContext { writer, replicas, .. }: &ConnectorContext, name: &str) -> Result<u64> {
    let latest = writer.latest();
    let table = Relation::from(Operator::Table(required_table(&latest.catalog, name)?));
    let count =
        Aggregate { function: AggregateFunction::Count, argument: Expr::bigint(1), distinct: false, filter: None };
    let query = replicas.query(table.aggregate(Vec::new(), vec![count]), latest.time, None);
    let answer = replicas.while_live(query).await?.rows.to_chunk();
    match answer.positions().next().map(|row| answer.column(0).get(row as usize)) {
        Some(ValueRef::Word(rows)) => Ok(rows as u64),
        _ => Ok(0),
    }
}

/// Converts bytes to a `text` value. Bytes that are not valid text are given in hexadecimal, as PostgreSQL prints a
/// `bytea`.
pub(crate) fn text(bytes: Option<&[u8]>) -> Value {
    let Some(bytes) = bytes else { return Value::Null };
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains('\0') => text[..text.floor_char_boundary(MAX_TEXT_BYTES)].into(),
        _ => {
            let digits: String = bytes.iter().take(MAX_TEXT_BYTES).map(|byte| format!("{byte:02x}")).collect();
            format!("\\x{digits}").as_str().into()
        }
    }
}

/// The error for a record that is refused as malformed.
pub(crate) fn bad(fault: impl Into<String>) -> Error {
    Error::new(Code::BadRow, fault)
}
