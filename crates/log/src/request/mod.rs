//! The requests that callers make of a writer, and how several of them are packed into a segment.

pub(crate) mod errors;

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{Catalog, CatalogChange, Item};
use deltaflow_ir::Sharding;
use deltaflow_model::{Code, CommitTime, Error, Op, Result, Table, TableId};
use itertools::Itertools;
use tokio::time::Instant;

use crate::answer::{BatchAnswer, ReceiptDetail};
use crate::entry::{ADMISSION_BYTES, MAX_TICK_BYTES, max_batch_bytes};
use crate::import::Import;
use crate::lateness::{ADMISSION_WINDOW, Cutoffs};
use crate::segment::{BatchHeader, Header, Origin, Segment, SegmentPayload, Write};
use crate::segment::{Claim, Guard};
use crate::share::Accepted;
use crate::{BatchFingerprint, ConnectorRecord, Position};

/// Roughly how much memory a request takes besides its rows.
const OVERHEAD_BYTES: usize = 512;
/// A request is stored in one segment, which must fit in one message of 1 GiB. This leaves room for how it is encoded.
const MAX_REQUEST_BYTES: usize = 768 << 20;

/// What a caller asks a writer to put in the log.
pub(crate) enum Request {
    Rows {
        writes: Vec<Write>,
        origin: Option<Origin>,
        /// What else the receipt of a batch that has an origin is made from. Such a request has at most one write.
        sent: Option<BatchAsSent>,
        /// Whether the origin's sequence is used up although there are no rows.
        is_mark: bool,
        /// Whether one refused row prevents all the others from being applied.
        all_or_nothing: bool,
        guard: Option<Guard>,
        /// The definitions that the rows were made by. They are applied only while these are in force.
        bound_to: Vec<Item>,
        /// The commit time as of which the rows' defaults were computed, and when that time was read.
        defaults_as_of: Option<(CommitTime, Instant)>,
    },
    /// Rows that are applied if and only if the connector record is.
    WithRecord {
        writes: Vec<Write>,
        record: Arc<ConnectorRecord>,
        divert: Divert,
        /// As for [`Self::Rows`].
        defaults_as_of: Option<(CommitTime, Instant)>,
    },
    /// Rows in staged files, which were checked by this definition of their `table`, and are in time until the `deadline`.
    Import {
        import: Arc<Import>,
        table: Arc<Table>,
        origin: Origin,
        fingerprint: BatchFingerprint,
        deadline: CommitTime,
        /// The counts for the receipt.
        accepted: usize,
        expired: usize,
    },
    Change(Arc<CatalogChange>),
    Claim(Claim),
    /// A change to the catalog, and rows for the catalog that it leads to. All of it is applied, or nothing.
    Mixed {
        change: Arc<CatalogChange>,
        writes: Vec<Write>,
        /// The rows that must be in time, if `writes` also has copies of rows that a table has accepted before.
        arrivals: Option<Vec<Write>>,
        guard: Guard,
    },
}

/// What is known of a batch besides its well-formed rows.
pub(crate) struct BatchAsSent {
    pub fingerprint: BatchFingerprint,
    /// The index in the request of each malformed row, in rising order.
    pub malformed: Vec<usize>,
}

/// Builds the write that replaces rows that are late or early, such as rows for a dead-letter table. Each refused row
/// is given as the index of its write, its index in that write, and the reason. This is a callback because the refused
/// rows are known only when the segment is packed.
pub type Divert = Arc<dyn Fn(Vec<(usize, usize, Error)>) -> Write + Send + Sync>;

/// The requests that will form one segment. Packing them is slow, so it is done on another thread.
pub(crate) struct SegmentDraft {
    pub number: u64,
    pub is_backlog: bool,
    /// The position whose time decides which rows are late or early, and whose catalog the rows must fit.
    pub judged_at: Position,
    pub requests: Vec<Arc<Request>>,
}

impl Request {
    /// Whether the request needs a segment of its own.
    pub(crate) fn goes_solo(&self) -> bool {
        matches!(
            self,
            Self::Import { .. }
                | Self::Change(_)
                | Self::Claim(_)
                | Self::Mixed { .. }
                | Self::Rows { guard: Some(_), .. }
        )
    }

    pub(crate) fn change(&self) -> Option<&Arc<CatalogChange>> {
        if let Self::Change(change) | Self::Mixed { change, .. } = self { Some(change) } else { None }
    }

    /// Whether the request was made for definitions that this catalog no longer has.
    pub(crate) fn is_outdated(&self, catalog: &Catalog) -> bool {
        match self {
            Self::Rows { bound_to, .. } => bound_to.iter().any(|item| catalog.get(item.name()) != Some(item)),
            Self::Import { table, .. } => catalog.table(table.id) != Some(table),
            _ => self.change().is_some_and(|change| !catalog.admits(change)),
        }
    }

    /// Whether the commit time has leapt since the request's defaults were computed, as it does when an outage ends or
    /// a gateway catches up. A row whose event time is `DEFAULT now()` would then seem late. With a short lateness it
    /// takes no leap, so the defaults are also stale if a row that may have such a time has become late meanwhile. An import
    /// is stale after its deadline.
    pub(crate) fn has_stale_defaults(&self, Position { time, catalog, .. }: &Position, now: Instant) -> bool {
        if let Self::Import { deadline, .. } = self {
            return time > deadline;
        }
        let (Self::Rows { defaults_as_of, .. } | Self::WithRecord { defaults_as_of, .. }) = self else { return false };
        let Some((then, read_at)) = *defaults_as_of else { return false };
        let has_turned_late = |(id, _, rows): &Write| {
            let table = catalog.table(*id).filter(|table| table.has_default_event_time());
            table.is_some_and(|table| table.has_turned_late(rows, then, *time))
        };
        // A transaction is told that its row is late, and decides for itself what to do.
        let is_batch = !matches!(self, Self::Rows { all_or_nothing: true, .. });
        time.since(then) > now - read_at + ADMISSION_WINDOW || is_batch && self.writes().iter().any(has_turned_late)
    }

    /// Whether most of the request's rows are older than `late_after`. `None` if their tables have no event time.
    pub(crate) fn is_late(&self, now: &Position, late_after: Duration) -> Option<bool> {
        let fresh_from = now.time.saturating_sub(late_after).as_event_time().0;
        let count_late = |(table, _, rows): &Write| {
            let times = rows.column(now.catalog.table(*table)?.event_time?).words();
            Some(times.iter().filter(|&&time| time < fresh_from).count())
        };
        let late = self.writes().iter().filter_map(count_late).reduce(|these, those| these + those)?;
        Some(2 * late > self.rows())
    }

    pub(crate) fn writes(&self) -> &[Write] {
        match self {
            Self::Rows { writes, .. } | Self::WithRecord { writes, .. } | Self::Mixed { writes, .. } => writes,
            Self::Import { .. } | Self::Change(_) | Self::Claim(_) => &[],
        }
    }

    pub(crate) fn rows(&self) -> usize {
        self.writes().iter().map(|(.., rows)| rows.len()).sum()
    }

    /// The [weight](deltaflow_model::weight) of the request's rows.
    pub(crate) fn weight(&self) -> usize {
        weight_of(self.writes())
    }

    pub(crate) fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.writes().iter().map(|(.., rows)| rows.heap_bytes()).sum::<usize>()
    }

    /// The most that the request adds to a tick, apart from a list of refused rows.
    pub(crate) fn max_tick_bytes(&self) -> usize {
        max_batch_bytes(if let Self::WithRecord { record, .. } = self { Some(record) } else { None })
    }

    /// Fails unless the request could be applied to this catalog. Only requests that pass enter the log.
    pub(crate) fn check(&self, catalog: &Catalog) -> Result<()> {
        let bytes: usize = self.writes().iter().map(|(.., rows)| rows.value_bytes()).sum();
        if bytes > MAX_REQUEST_BYTES {
            let message = format!("the rows come to {} MiB, which is too much to commit at once", bytes >> 20);
            let hint = format!("Write them in several transactions of at most {} MiB.", MAX_REQUEST_BYTES >> 20);
            return Err(Error::new(Code::TooLarge, message).with_hint(hint));
        }
        if ADMISSION_BYTES + self.max_tick_bytes() > MAX_TICK_BYTES {
            return Err(Error::new(Code::TooLarge, "the connector's offsets are too large to commit")
                .with_hint("Divide its partitions or tables among several connectors."));
        }
        let mut catalog = Cow::Borrowed(catalog);
        if let Some(change) = self.change() {
            catalog.to_mut().apply(change)?;
        }
        if let Self::Import { table, .. } = self {
            catalog.check_not_replicated(&table.name)?;
        }
        self.writes().iter().try_for_each(|(id, _, rows)| {
            let Table { name, fields, .. } = &**table(&catalog, *id)?;
            if !matches!(self, Self::WithRecord { .. }) {
                catalog.check_not_replicated(name)?;
            }
            let columns = rows.columns();
            let layouts = fields.iter().map(|field| field.ty.layout()).take(columns.len());
            assert!(
                layouts.eq(columns.iter().map(|column| column.layout())),
                "rows have columns that their table has had"
            );
            Ok(())
        })
    }
}

impl SegmentDraft {
    /// Builds the segment, without the rows that are late or early.
    pub(crate) fn pack(&self, sharding: Sharding) -> Segment {
        let judged_at = self.judged_at.time;
        let mut batches = Vec::new();
        let mut accepted = Vec::new();
        for (place, request) in (0..).zip(&self.requests) {
            let accept = |(table, op, rows)| Accepted { place, table: self.table(table), op, rows };
            match &**request {
                Request::Change(change) => {
                    return Segment::new(
                        Header { judged_at, payload: SegmentPayload::Change(change.clone()) },
                        &[],
                        sharding,
                    );
                }
                Request::Claim(claim) => {
                    return Segment::new(
                        Header { judged_at, payload: SegmentPayload::Claim(claim.clone()) },
                        &[],
                        sharding,
                    );
                }
                &Request::Import { ref import, ref origin, fingerprint, accepted, expired, .. } => {
                    let answer = BatchAnswer::new(accepted, expired, std::iter::empty());
                    let detail = Some(ReceiptDetail { fingerprint, answer });
                    // Even an import of nothing uses up its sequence.
                    let batch = BatchHeader {
                        weight: import.weight().max(1),
                        origin: Some(origin.clone()),
                        record: None,
                        detail,
                    };
                    let payload = SegmentPayload::Import { import: import.clone(), batch };
                    return Segment::new(Header { judged_at, payload }, &[], sharding);
                }
                Request::Mixed { change, writes, arrivals, guard } => {
                    return self.pack_mixed(change, writes, arrivals.as_ref().unwrap_or(writes), guard, sharding);
                }
                Request::Rows { writes, origin, sent, is_mark, all_or_nothing, .. } => {
                    let judged: Vec<Write> = writes.iter().map(|write| self.judge(write)).collect();
                    let rows: usize = judged.iter().map(|(.., rows)| rows.len()).sum();
                    let weight = if *all_or_nothing && rows < request.rows() { 0 } else { weight_of(&judged) };
                    let weight = weight.max((*is_mark).into());
                    let detail = sent.as_ref().map(|sent| self.receipt_detail(sent, writes.first(), rows));
                    batches.push(BatchHeader { weight, origin: origin.clone(), record: None, detail });
                    accepted.extend(judged.into_iter().filter(|_| weight > 0).map(accept));
                }
                Request::WithRecord { writes, record, divert, .. } => {
                    let judged = writes
                        .iter()
                        .map(|write| self.judge(write))
                        .chain(self.diverted(writes, divert).map(|write| self.judged_at.fit(write)));
                    let judged: Vec<Write> = judged.filter(|(.., rows)| !rows.is_empty()).collect();
                    batches.push(BatchHeader {
                        weight: weight_of(&judged),
                        record: Some(record.clone()),
                        ..BatchHeader::default()
                    });
                    accepted.extend(judged.into_iter().map(accept));
                }
            }
        }
        let mut tables: Vec<TableId> = accepted.iter().map(|write| write.table.id).collect();
        tables.dedup();
        let payload = match &*self.requests[0] {
            Request::Rows { guard: Some(guard), .. } => {
                SegmentPayload::Guarded { tables, batch: batches.remove(0), guard: guard.clone() }
            }
            _ => SegmentPayload::Batches { tables, batches, backlog: self.is_backlog },
        };
        Segment::new(Header { judged_at, payload }, &accepted, sharding)
    }

    /// Packs a catalog change together with its rows. If one of the `arrivals` is refused, the segment has neither. It still goes to
    /// the sequencer, whose tick ends the guard's table lease and tells the caller the time by which the rows were
    /// judged.
    fn pack_mixed(
        &self,
        change: &Arc<CatalogChange>,
        writes: &[Write],
        arrivals: &[Write],
        guard: &Guard,
        sharding: Sharding,
    ) -> Segment {
        let mut changed = Self { judged_at: self.judged_at.clone(), requests: Vec::new(), ..*self };
        Arc::make_mut(&mut changed.judged_at.catalog)
            .apply(change)
            .expect("requests are checked before they are drafted");
        let judged_at = self.judged_at.time;
        let guard = guard.clone();
        let mut batch = BatchHeader::default();
        if arrivals.iter().any(|(id, op, rows)| changed.cutoffs(*id, *op).refusals(rows).next().is_some()) {
            return Segment::new(
                Header { judged_at, payload: SegmentPayload::Guarded { tables: Vec::new(), batch, guard } },
                &[],
                sharding,
            );
        }
        let accept = |(id, op, rows): &Write| {
            let table = changed.table(*id);
            Accepted { place: 0, table, op: *op, rows: table.fit(rows.clone()) }
        };
        let accepted: Vec<Accepted> = writes.iter().map(accept).collect();
        batch.weight = weight_of(writes);
        let tables = accepted.iter().map(|write| write.table.id).dedup().collect();
        let payload = SegmentPayload::Mixed { change: change.clone(), tables, batch, guard };
        Segment::new(Header { judged_at, payload }, &accepted, sharding)
    }

    /// What the log must remember of a batch of which so many rows are `accepted`.
    fn receipt_detail(&self, sent: &BatchAsSent, write: Option<&Write>, accepted: usize) -> ReceiptDetail {
        let answer = write.map_or_else(BatchAnswer::default, |(id, op, rows)| {
            let cutoffs = self.cutoffs(*id, *op);
            let expired = if *op == Op::Delete { 0 } else { cutoffs.count_expired(rows, self.judged_at.time) };
            let malformed = sent.malformed.iter().map(|&row| (row, Code::BadRow));
            BatchAnswer::new(accepted, expired, interleave(malformed, cutoffs.reasons(rows)))
        });
        ReceiptDetail { fingerprint: sent.fingerprint, answer }
    }

    /// The rows of a write that are in time, widened to the table's current columns.
    fn judge(&self, (id, op, rows): &Write) -> Write {
        (*id, *op, self.table(*id).fit(self.cutoffs(*id, *op).accepted(rows)))
    }

    fn diverted(&self, writes: &[Write], divert: &Divert) -> Option<Write> {
        let mut untimely = Vec::new();
        for (write, (id, op, rows)) in writes.iter().enumerate() {
            untimely.extend(self.cutoffs(*id, *op).refusals(rows).map(|(row, error)| (write, row, error)));
        }
        (!untimely.is_empty()).then(|| divert(untimely))
    }

    fn cutoffs(&self, id: TableId, op: Op) -> Cutoffs<'_> {
        Cutoffs::new(self.table(id), op, self.judged_at.time)
    }

    fn table(&self, id: TableId) -> &Table {
        self.judged_at.catalog.table(id).expect("requests are checked before they are drafted")
    }
}

/// Merges two lists of refusals into one, by index in the request. `untimely` is indexed among the well-formed rows
/// only.
///
/// For example, if rows 0 and 2 are malformed, the well-formed rows are 1, 3, 4 and so on. So untimely row 1 is row 3.
pub(crate) fn interleave<T>(
    malformed: impl Iterator<Item = (usize, T)>,
    untimely: impl Iterator<Item = (usize, T)>,
) -> impl Iterator<Item = (usize, T)> {
    let mut refused = Vec::new();
    let mut malformed = malformed.peekable();
    let mut skipped = 0;
    for (row, reason) in untimely {
        while let Some(earlier) = malformed.next_if(|(earlier, _)| *earlier <= row + skipped) {
            refused.push(earlier);
            skipped += 1;
        }
        refused.push((row + skipped, reason));
    }
    refused.into_iter().chain(malformed)
}

fn weight_of(writes: &[Write]) -> usize {
    writes.iter().map(|(.., rows)| rows.weight()).sum()
}

pub(crate) fn table(catalog: &Catalog, id: TableId) -> Result<&Arc<Table>> {
    catalog
        .table(id)
        .ok_or_else(|| Error::new(Code::UndefinedTable, "the table was dropped before the rows reached it"))
}
