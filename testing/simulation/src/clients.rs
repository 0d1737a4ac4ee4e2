//! The simulated clients of the log. They record every response, to be checked afterwards.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::{CatalogChange, Edit, Item};
use deltaflow_ir::{Place, Sharding};
use deltaflow_log::{
    Batch, BatchFingerprint, Log, Origin, PlainTables, Position, Progress, Reading, Receipt, SequencerLink, Writer,
};
use deltaflow_model::{Chunk, Code, CommitTime, Field, Layout, Op, Result, Table, TableId, Type, Value};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::check::{self, checksum};
use crate::cluster::{Cluster, Node};
use crate::machine::{Machine, Role, any, millis, one_in, true_time};

pub(crate) const SCANS: TableId = TableId(0);
/// Each row says when its writer read the table, or has the end of time if it did not.
pub(crate) const ACCOUNTS: TableId = TableId(1);
const NEVER_READ: CommitTime = CommitTime(1 << 50);
pub(crate) const LATENESS: Duration = Duration::from_secs(60);
/// Each replica also reads the log as this leaf would.
pub(crate) const LEAF: Place = Place { sharding: Sharding { leaves: 2, root_shards: 0 }, shard: 1 };

/// What everyone has seen so far.
#[derive(Default)]
pub(crate) struct Record {
    pub(crate) requests: Vec<Request>,
    /// Each tick that a replica read, with the checksum of its rows.
    pub(crate) ticks: Vec<(Position, u64)>,
    /// The id of each row of [`ACCOUNTS`] whose fate was told, and its stamp if it has one.
    pub(crate) accounts: Vec<(i64, Option<CommitTime>)>,
    pub(crate) bases: Vec<(Position, PlainTables)>,
    /// The latest time that anyone has been told of.
    latest: CommitTime,
    scans: i64,
}

/// Some scans, each with an id of its own, and the answer to each time that they were sent.
pub(crate) struct Request {
    pub(crate) rows: Chunk,
    pub(crate) answers: Vec<Result<Receipt>>,
}

#[derive(Clone)]
pub(crate) struct Clients {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) until: Instant,
    /// The longest that a client waits between requests.
    pause_ms: u64,
    record: Arc<Mutex<Record>>,
}

impl Clients {
    pub(crate) fn new(cluster: Arc<Cluster>, length: Duration) -> Self {
        let pause_ms = (length.as_millis() as u64 / any(&[10, 40])).min(1_500);
        Self { cluster, until: Instant::now() + length, pause_ms, record: Arc::default() }
    }

    pub(crate) fn take_record(&self) -> Record {
        std::mem::take(&mut self.record.lock())
    }

    /// Ends when its time is up and every request has had its answer.
    pub(crate) async fn work(self) {
        let table = Arc::new(Table { retention: Some(Duration::from_secs(75)), ..scans() });
        let accounts = Arc::new(Table { key: vec![0], retention: None, ..some_table("accounts", ACCOUNTS.0) });
        let edits = [table, accounts].map(|table| Edit::Create(Item::Table(table))).into();
        let change = CatalogChange { version: 0, edits };
        while self.call(async |writer| writer.change_catalog(change.clone()).await).await.is_err() {
            sleep(millis(1..100)).await;
        }
        let scanners = [Some("truck"), Some("hub"), None].map(|name| tokio::spawn(self.clone().scanner(name)));
        let editors = [(); 2].map(|()| tokio::spawn(self.clone().editor()));
        let tellers = [(); 2].map(|()| tokio::spawn(self.clone().teller()));
        let replicas =
            self.cluster.those(Role::Replica).into_iter().map(|replica| tokio::spawn(self.clone().replica(replica)));
        join_all(scanners.into_iter().chain(editors).chain(tellers).chain(replicas)).await;
    }

    /// The time of the latest tick, according to any gateway.
    pub(crate) async fn head_time(&self) -> Result<CommitTime> {
        self.call(async |writer| Ok(writer.head().await?.time)).await
    }

    /// Sends one batch, once, to this gateway.
    pub(crate) async fn probe(&self, gateway: &Machine) -> Result<()> {
        while self.call_at(gateway, async |writer| writer.head().await).await?.catalog.table(SCANS).is_none() {
            sleep(millis(1..20)).await;
        }
        let rows = self.some_scans();
        let answer = self.submit(gateway, &rows, None).await;
        self.record.lock().requests.push(Request { rows, answers: vec![answer.clone()] });
        answer.map(drop)
    }

    /// Loads the log's base. Nothing pins that base, so the load may fail if the log is trimmed meanwhile, but for no
    /// other reason.
    pub(crate) async fn load_base(&self) {
        let log = self.cluster.log_of(&self.cluster.those(Role::Replica)[0]).await;
        let slow_until = self.cluster.machines.iter().filter_map(|it| it.ailments.lock().slow_network.end()).max();
        match (self.start_from_base(&log, None).await, slow_until) {
            (Err(error), Some(end)) if error.code == Code::HistoryGone => {
                tokio::time::sleep_until(end).await;
                self.start_from_base(&log, None).await.unwrap()
            }
            (outcome, _) => outcome.unwrap(),
        };
    }

    /// Sends scans, some on the very edge of being late. With a name, it resends them too, even several copies at once.
    async fn scanner(self, name: Option<&str>) {
        let mut in_flight = Vec::new();
        for sequence in (0..).take_while(|_| Instant::now() < self.until) {
            let rows = self.some_scans();
            let origin =
                name.map(|name| Origin { producer: name.into(), sequence, digest: rows.checksum(), note: None });
            in_flight.push(tokio::spawn(self.clone().deliver(rows, origin)));
            sleep(millis(..self.pause_ms)).await;
        }
        join_all(in_flight).await;
    }

    fn some_scans(&self) -> Chunk {
        let oldest_ms = LATENESS.as_millis() as u64;
        let age_ms = if fastrand::bool() { 0..oldest_ms } else { oldest_ms - 4_000..oldest_ms + 7_000 };
        let mut record = self.record.lock();
        rows((0..fastrand::u8(1..4)).map(|_| {
            record.scans += 1;
            (record.scans, true_time().saturating_sub(millis(age_ms.clone())))
        }))
    }

    async fn deliver(self, rows: Chunk, origin: Option<Origin>) {
        let send = async |at: Instant| {
            tokio::time::sleep_until(at).await;
            let mut answers = Vec::new();
            loop {
                let answer = self.submit(&self.cluster.any(Role::Gateway), &rows, origin.clone()).await;
                let may_resend = answer.as_ref().is_err_and(|error| match error.code {
                    Code::Overloaded | Code::DiskFull => true,
                    code => code == Code::Unavailable && origin.is_some(),
                });
                answers.push(answer);
                if !may_resend {
                    return answers;
                }
                sleep(millis(1..1_000)).await;
            }
        };
        let left_ms = self.until.saturating_duration_since(Instant::now()).as_millis() as u64;
        let delays = [30, left_ms.min(4_000), left_ms].into_iter().filter(|_| origin.is_some() && one_in(4));
        let copies = delays.chain([0]).map(|longest_ms| send(Instant::now() + millis(..=longest_ms)));
        let answers = join_all(copies).await.concat();
        self.record.lock().requests.push(Request { rows, answers });
    }

    async fn submit(&self, gateway: &Machine, rows: &Chunk, origin: Option<Origin>) -> Result<Receipt> {
        // Some batches have no fingerprint, as at cluster version 1.
        let fingerprint = origin.as_ref().filter(|origin| origin.sequence % 4 != 0).map(|origin| BatchFingerprint {
            content: u128::from(origin.digest).to_le_bytes(),
            table_name: NonZeroU64::MIN,
        });
        let batch = Batch {
            table: SCANS,
            decoded_by: None,
            defaults_as_of: None,
            op: Op::Upsert,
            rows: rows.clone(),
            malformed: Vec::new(),
            origin,
            fingerprint,
        };
        self.call_at(gateway, async |writer| writer.submit(batch).await).await.inspect(|receipt| self.saw(receipt.time))
    }

    /// Creates and drops other tables, of every kind, and upserts and deletes the same few rows in them.
    async fn editor(self) {
        while Instant::now() < self.until {
            sleep(millis(1..self.pause_ms)).await;
            let seen = self.record.lock().latest;
            let Ok(head) = self.call(async |writer| writer.head().await).await else { continue };
            assert!(head.time >= seen, "the head, at {}, is behind {seen}", head.time);
            self.saw(head.time);

            let name = any(&["a", "b", "c"]);
            let edit = match head.catalog.get(name).and_then(Item::as_table) {
                None => Edit::Create(Item::Table(Arc::new(some_table(name, head.catalog.next_id())))),
                Some(_) if one_in(100) => Edit::Drop(name.into()),
                Some(table) if one_in(30) => Edit::Widen(Arc::new(widened(table))),
                Some(table) => {
                    let writes = (0..3).map(|_| some_write(table, head.time)).collect();
                    self.call(async |writer| writer.transact(writes).await).await.ok();
                    continue;
                }
            };
            let change = CatalogChange { version: head.catalog.version(), edits: vec![edit] };
            let mut expected = (*head.catalog).clone();
            expected.apply(&change).unwrap();
            if let Ok(Some(after)) = self.call(async |writer| writer.change_catalog(change).await).await {
                assert_eq!(*after.catalog, expected);
            }
        }
    }

    /// Writes to one table, either unconditionally or on condition that nobody has written since its read, with or
    /// without a table lease.
    async fn teller(self) {
        while Instant::now() < self.until {
            sleep(millis(1..self.pause_ms)).await;
            let id = {
                let mut record = self.record.lock();
                record.scans += 1;
                record.scans
            };
            let writes = |time| vec![(ACCOUNTS, Op::Upsert, rows([(id, time)]))];
            let write = async |writer: Writer| {
                if one_in(3) {
                    return writer.transact(writes(NEVER_READ)).await.map(Some);
                }
                let turn =
                    if one_in(2) { Some(writer.lease_tables(vec![ACCOUNTS], millis(1..1_000)).await?) } else { None };
                let time = writer.head().await?.time;
                sleep(millis(..any(&[5, 100, 2_000]))).await;
                writer
                    .transact_if(
                        writes(time),
                        Vec::new(),
                        Some(Reading { tables: vec![ACCOUNTS], time, expires: None }),
                        turn,
                    )
                    .await
            };
            if let Ok(stamp) = self.call(write).await {
                self.record.lock().accounts.push((id, stamp));
            }
        }
    }

    /// Follows the log, and now and then starts again from its last checkpoint or from a base.
    async fn replica(self, machine: Arc<Machine>) {
        let mut checkpoint = None;
        while Instant::now() < self.until {
            let life = self.cluster.call(&machine, async |node| {
                let Node::Replica(log, link) = node else { unreachable!("it is a replica") };
                self.follow(log, link, &mut checkpoint).await
            });
            match timeout_at(self.until.min(Instant::now() + millis(1_000..60_000)), life).await {
                Ok(Err(error)) if error.code == Code::HistoryGone => checkpoint = None,
                Ok(Err(error)) => assert!(error.code == Code::Unavailable, "a replica cannot read the log: {error}"),
                _ => {}
            }
            checkpoint.take_if(|_| one_in(4));
            sleep(millis(1..500)).await;
        }
    }

    async fn follow(&self, log: Log, link: SequencerLink, checkpoint: &mut Option<Position>) -> Result<()> {
        let progress = Progress::start(link, 0);
        if checkpoint.is_none() {
            *checkpoint = Some(self.start_from_base(&log, Some(&progress)).await?);
        }
        let mut before = checkpoint.clone().unwrap();
        let mut reader = log.read_after(before.clone());
        let mut leaf = log.read_share_after(before.clone(), LEAF);
        loop {
            let tick = reader.next().await?;
            check::leaf_has_its_rows(&leaf.next().await?, &tick, &before.catalog);
            before = tick.position.clone();
            progress.applied(deltaflow_log::AppliedTicks::before(tick.position.next));
            self.saw(tick.position.time);
            if tick.position.next.is_multiple_of(200) {
                progress.keep_from(tick.position.next);
                *checkpoint = Some(tick.position.clone());
            }
            self.record.lock().ticks.push((tick.position.clone(), checksum(&tick)));
        }
    }

    async fn start_from_base(&self, log: &Log, progress: Option<&Progress>) -> Result<Position> {
        let mut base = log.base().await?;
        progress.inspect(|progress| progress.keep_from(base.position.next));
        let tables = PlainTables::load(&mut base).await?;
        self.record.lock().bases.push((base.position.clone(), tables));
        Ok(base.position)
    }

    async fn call<T>(&self, call: impl AsyncFnOnce(Writer) -> Result<T>) -> Result<T> {
        self.call_at(&self.cluster.any(Role::Gateway), call).await
    }

    async fn call_at<T>(&self, gateway: &Machine, call: impl AsyncFnOnce(Writer) -> Result<T>) -> Result<T> {
        let call = async |node| if let Node::Gateway(writer) = node { call(writer).await } else { unreachable!() };
        self.cluster.call(gateway, call).await
    }

    fn saw(&self, time: CommitTime) {
        let latest = &mut self.record.lock().latest;
        *latest = time.max(*latest);
    }
}

fn scans() -> Table {
    let field = |name: &str, ty| Field { name: name.into(), ty, nullable: false };
    Table {
        append_only: true,
        event_time: Some(1),
        lateness: Some(LATENESS),
        ..Table::new(SCANS, "scans", vec![field("id", Type::Int8), field("at", Type::TimestampTz)])
    }
}

fn some_table(name: &str, id: u64) -> Table {
    let key = if fastrand::bool() { vec![0] } else { vec![] };
    let retention = fastrand::bool().then_some(Duration::from_secs(40));
    Table { id: TableId(id), name: name.into(), key, append_only: false, lateness: None, retention, ..scans() }
}

fn widened(table: &Table) -> Table {
    let added = Field { name: format!("added{}", table.fields.len()), ty: Type::Int8, nullable: true };
    Table { fields: [&table.fields[..], &[added]].concat(), partition_by: table.placement(), ..table.clone() }
}

/// Its rows may lack some of the columns that the table has gained.
fn some_write(table: &Table, now: CommitTime) -> (TableId, Op, Chunk) {
    let row = || (fastrand::i64(0..6), CommitTime((now.0 / 20_000 + 1 - fastrand::u64(..4)) * 20_000));
    let rows = rows([row(), row(), row()]);
    let width = fastrand::usize(2..=table.fields.len());
    (
        table.id,
        if one_in(3) { Op::Delete } else { Op::Upsert },
        rows.project([0, 1].into_iter().chain([0].repeat(width - 2))),
    )
}

fn rows(rows: impl IntoIterator<Item = (i64, CommitTime)>) -> Chunk {
    let row = |(id, at): (i64, CommitTime)| ([Value::Word(id), Value::Word(at.as_event_time().0)], 1);
    Chunk::from_rows(&[Layout::Word; 2], rows.into_iter().map(row))
}
