//! A log with three tables of `(id, version, flag)`, and a model of what each moment of its backup must have.

use deltaflow_catalog::{Purge, PurgeMethod};
use deltaflow_model::{ValueRef, Versioning};
use deltaflow_scalar::{Comparison, Expr};
use futures::TryStreamExt;

use super::*;
use crate::{BatchFingerprint, ImportPart, TableOfMoment, Tick};

pub(super) const KEYLESS: TableId = TableId(0);
pub(super) const KEYED: TableId = TableId(1);
pub(super) const VERSIONED: TableId = TableId(2);
pub(super) const TABLES: [TableId; 3] = [KEYLESS, KEYED, VERSIONED];

pub(super) type Row = (i64, i64, i64);

pub(super) struct Site {
    pub stores: Memory,
    pub place: FaultyPlace,
    pub clock: Arc<dyn Clock>,
    pub server: Server,
    keep: Duration,
    max_lag: Option<Duration>,
}

/// Every tick that a log has had, and each purge with its time and the keys that it has removed.
pub(super) struct History {
    ticks: Vec<Tick>,
    purges: Vec<(CommitTime, Arc<Purge>, Vec<i64>)>,
}

pub(super) fn table(id: TableId) -> Table {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: name != "id" };
    let mut fields = vec![field("id", Type::Int8), field("version", Type::Int8), field("flag", Type::Text)];
    fields.extend((id == VERSIONED).then(|| field(Versioning::MARK_NAME, Type::Bool)));
    Table {
        key: if id == KEYLESS { vec![] } else { vec![0] },
        versioning: (id == VERSIONED).then_some(Versioning { column: 1, mark: 3 }),
        ..Table::new(id, format!("t{}", id.0), fields)
    }
}

fn flag(number: i64) -> Value {
    Value::from(&*format!("secret{number}, which is long enough to be stored as it is"))
}

pub(super) fn chunk(id: TableId, op: Op, rows: &[Row]) -> Chunk {
    let table = table(id);
    let row = |&(id, version, number): &Row| {
        let values = [id.into(), version.into(), flag(number), Value::Null].into_iter().take(table.fields.len());
        let is_sent = |column| op == Op::Upsert || table.is_part_of_delete(column);
        (Vec::from_iter(values.enumerate().map(|(at, value)| if is_sent(at) { value } else { Value::Null })), 1)
    };
    Chunk::from_rows(&table.layouts(), rows.iter().map(row))
}

/// The rows that a reader of the `table` sees.
fn visible(tables: &PlainTables, table: &Table) -> Vec<Row> {
    let rows = table.without_tombstones(&tables.rows_of(table));
    let row = |at: usize| {
        let number = (0..10).find(|&number| flag(number) == ValueRef::to_value(rows.column(2).get(at))).unwrap();
        let row = (rows.column(0).words()[at], rows.column(1).words()[at], number);
        std::iter::repeat_n(row, rows.diffs()[at] as usize)
    };
    (0..rows.len()).flat_map(row).collect()
}

/// The rows of one table at a `time`, on which a recovery of the whole log and one of just that table must agree.
pub(super) async fn rows_at(place: &Memory, id: TableId, time: CommitTime) -> Vec<Row> {
    let rows = rows_in(&recover(place, Some(time), false).await.unwrap(), id).await;
    assert_eq!(rows_alone(place, id, time).await.unwrap(), rows);
    rows
}

async fn rows_in(log: &Log, id: TableId) -> Vec<Row> {
    visible(&PlainTables::load(&mut log.base().await.unwrap()).await.unwrap(), &table(id))
}

async fn rows_alone(place: &Memory, id: TableId, time: CommitTime) -> Result<Vec<Row>> {
    let TableOfMoment { table, writes } = open(place).await.table_at(&table(id).name, time).await?;
    let mut alone = PlainTables::default();
    writes.try_collect::<Vec<_>>().await?.iter().for_each(|(op, rows)| alone.apply_to(&table, *op, rows));
    Ok(visible(&alone, &table))
}

impl Site {
    pub(super) async fn start(keep: Duration, max_lag: Option<Duration>) -> Self {
        let stores = Memory::default();
        let place = FaultyPlace::default();
        let clock: Arc<dyn Clock> = RuntimeClock::from(START);
        let server = place.serve(stores.log(), clock.clone(), keep, max_lag);
        for id in TABLES {
            server.create(table(id)).await;
        }
        Self { stores, place, clock, server, keep, max_lag }
    }

    pub(super) fn restart(&mut self) {
        self.server = self.place.serve(self.stores.log(), self.clock.clone(), self.keep, self.max_lag);
    }

    pub(super) async fn write(&self, id: TableId, op: Op, rows: &[Row]) -> CommitTime {
        self.server.writer.transact(vec![(id, op, chunk(id, op, rows))]).await.unwrap()
    }

    pub(super) async fn import(&self, id: TableId, rows: &[Row]) -> CommitTime {
        let writer = &self.server.writer;
        let head = writer.head().await.unwrap();
        let table = head.catalog.table(id).unwrap().clone();
        let sequence = head.next as i64;
        let part = ImportPart {
            identity: ("importer".into(), sequence),
            table: table.clone(),
            rows: chunk(id, Op::Upsert, rows),
            malformed: Vec::new(),
            wait: None,
            budget_bytes: 256 << 20,
        };
        let tickets = [writer.stage(part).await.unwrap().ticket];
        let origin = Origin { producer: "importer".into(), sequence, digest: 0, note: None };
        let fingerprint = BatchFingerprint { content: [0; 16], table_name: std::num::NonZeroU64::MIN };
        writer.commit_import(table, &tickets, origin, fingerprint).await.unwrap().time
    }

    pub(super) async fn write_something(&self, random: &mut fastrand::Rng) {
        for id in TABLES {
            let span = if id == KEYLESS { 2 } else { 12 };
            let rows = Vec::from_iter((0..3).map(|_| (random.i64(0..span), random.i64(0..span), random.i64(0..5))));
            match random.u8(0..8) {
                0 => self.import(id, &rows).await,
                1 | 2 => self.write(id, Op::Delete, &rows).await,
                _ => self.write(id, Op::Upsert, &rows).await,
            };
        }
        sleep(Duration::from_millis(random.u64(0..1000))).await;
    }

    /// Commits a new table together with a row, and returns that row's stamp.
    pub(super) async fn define_with_rows(&self) -> CommitTime {
        let mut catalog = (*self.server.writer.head().await.unwrap().catalog).clone();
        let id = TableId(catalog.next_id());
        let change =
            CatalogChange { version: catalog.version(), edits: vec![Edit::Create(Item::Table(table(id).into()))] };
        catalog.apply(&change).unwrap();
        let writes = vec![(id, Op::Upsert, chunk(id, Op::Upsert, &[(0, 0, 0)]))];
        let writer = &self.server.writer;
        writer.transact_with_change(change, &catalog, writes, None, None, &mut None).await.unwrap().unwrap();
        writer.latest().time
    }

    pub(super) async fn purge_flag(&self, id: TableId, number: i64) {
        let catalog = self.server.writer.head().await.unwrap().catalog;
        let condition = Expr::Column(2, Type::Text).compare(Comparison::Eq, Expr::Literal(flag(number), Type::Text));
        let edits = catalog.purge_edits(id, condition, PurgeMethod::Revise);
        self.server.writer.change_catalog(CatalogChange { version: catalog.version(), edits }).await.unwrap().unwrap();
    }

    pub(super) async fn until_covered(&self, time: CommitTime) {
        let mut positions = self.server.writer.positions();
        let covered = positions.wait_for(|head| head.backup.as_ref().is_some_and(|it| it.covers(time)));
        tokio::time::timeout(Duration::from_mins(10), covered).await.unwrap().unwrap();
    }

    pub(super) async fn until_erased(&self) {
        self.until_covered(self.server.writer.head().await.unwrap().time).await;
        let began = Instant::now();
        while self.place.is_erasing() {
            assert!(began.elapsed() < Duration::from_mins(3), "{:?}", self.server.writer.latest().backup);
            sleep(SECOND).await;
        }
    }

    /// Purges a value that each table has had in its files and its segments, and checks that no file of the place has it then.
    pub(super) async fn check_has_no_purged_value(&self) {
        let count_files = async || {
            let place = self.place.copy().await;
            let mut count = 0;
            for blob in place.names("") {
                let mut bytes = place.get(&blob).await.unwrap().unwrap().to_vec();
                if matches!(blob.extension(), "parquet" | "changes") {
                    let rows =
                        crate::compaction::decode_file(&table(VERSIONED).into(), &blob, bytes.into()).await.unwrap();
                    count += usize::from(rows.column(2).iter().any(|value| value.to_value() == flag(9)));
                    bytes = Vec::new();
                }
                count += usize::from(bytes.windows(7).any(|text| text == b"secret9"));
            }
            count
        };
        for round in 0..3 {
            for id in TABLES {
                self.write(id, Op::Upsert, &[(100 + round, 0, 9), (200, round, 9)]).await;
                self.import(id, &[(300 + round, 0, 9), (400, round, 0)]).await;
            }
            sleep(30 * SECOND).await;
        }
        self.write(KEYED, Op::Upsert, &[(200, 5, 0)]).await;
        self.write(VERSIONED, Op::Delete, &[(200, 5, 0)]).await;
        assert!(count_files().await >= 12);
        for id in TABLES {
            self.purge_flag(id, 9).await;
        }
        self.until_erased().await;
        assert_eq!(count_files().await, 0);
    }
}

impl History {
    pub(super) async fn of(site: &Site) -> Self {
        let log = site.stores.history();
        let mut reader = log.read_after(Position::default());
        let mut history = Self { ticks: Vec::new(), purges: Vec::new() };
        let mut tables = PlainTables::default();
        let head = log.head().await.unwrap();
        while history.ticks.last().is_none_or(|last| last.position.next < head) {
            let tick = reader.next().await.unwrap();
            tick.batches.iter().for_each(|write| tables.apply(write, &tick.position.catalog));
            for purge in tick.change.iter().flat_map(|change| change.purges()) {
                let removed = purge.find_in(&tables.rows_of(&purge.table)).column(0).words().to_vec();
                history.purges.push((tick.position.time, purge.clone(), removed));
                tables.purge(purge);
            }
            history.ticks.push(tick);
        }
        history
    }

    pub(super) async fn check_some_moment(&self, place: &Memory, random: &mut fastrand::Rng) {
        let end = end_of(place).await;
        // A purge's record may be there before the ticks that lead up to it. It has not returned then, and may lack some keys.
        if place.names("purges").iter().any(|record| record.number() > Some(end.0)) {
            return;
        }
        // The moments just after a purge are replayed across it.
        let (purged_at, ..) = random.choice(&self.purges).unwrap();
        let time = if random.bool() { purged_at.0 + random.u64(0..3000) } else { random.u64(START.0 + 1000..end.0) };
        self.check_moment(place, CommitTime(time).min(end)).await;
    }

    pub(super) async fn check_moment(&self, place: &Memory, time: CommitTime) {
        assert_eq!(self.count_failures(place, time).await, 0, "at {time}");
    }

    /// Recovers the whole log as of `time`, and each table alone. Each of these must give the right rows, or else counts.
    pub(super) async fn count_failures(&self, place: &Memory, time: CommitTime) -> usize {
        let log = recover(place, Some(time), false).await.inspect_err(|error| println!("{error}"));
        let mut failures = usize::from(log.is_err());
        let mut tables = PlainTables::default();
        for tick in self.ticks.iter().take_while(|tick| tick.position.time <= time) {
            tick.batches.iter().for_each(|write| tables.apply(write, &tick.position.catalog));
            tick.change.iter().flat_map(|change| change.purges()).for_each(|purge| tables.purge(purge));
        }
        let known_through = place.names("purges").iter().filter_map(|record| record.number()).max().unwrap_or(0);
        for id in TABLES {
            let mut tables = tables.clone();
            let mut removed = Vec::new();
            let is_later = |at: CommitTime| time < at && at.0 <= known_through;
            for (_, purge, keys) in self.purges.iter().filter(|(at, it, _)| is_later(*at) && it.table.id == id) {
                tables.purge(purge);
                removed.extend(keys.iter().filter(|_| id != KEYLESS));
            }
            let mut expected = visible(&tables, &table(id));
            expected.retain(|(key, ..)| !removed.contains(key));
            if let Ok(log) = &log {
                assert_eq!(rows_in(log, id).await, expected, "table {} at {time}", id.0);
            }
            match rows_alone(place, id, time).await {
                Ok(rows) => assert_eq!(rows, expected, "table {} alone at {time}", id.0),
                Err(_) => failures += 1,
            }
        }
        failures
    }
}
