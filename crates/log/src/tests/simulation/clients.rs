//! Those who use the log: they write down what they were told, to be held against it afterwards.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use deltaflow_model::{Chunk, Code, CommitTime, Op, Result, Table, TableId};
use deltaflow_plan::{CatalogChange, Edit, Item};
use fastrand::Rng;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::cluster::Cluster;
use crate::tests::model::Model;
use crate::tests::{LATENESS, batch, rows, scans};
use crate::{Batch, Clock, Origin, Position, Progress, Receipt};

/// What everyone has seen so far.
#[derive(Default)]
pub(super) struct Record {
    pub requests: Vec<Request>,
    /// Each tick that a cell read, with the checksum of its rows.
    pub ticks: Vec<(Position, u64)>,
    pub bases: Vec<(Position, Model)>,
    /// The latest time that anyone has been told of.
    pub latest: CommitTime,
}

/// Some scans, each with an id of its own, and the answer to each time that they were sent.
pub(super) struct Request {
    pub rows: Chunk,
    pub answers: Vec<Result<Receipt>>,
}

#[derive(Clone)]
pub(super) struct Clients {
    pub cluster: Arc<Cluster>,
    pub record: Arc<Mutex<Record>>,
    pub until: Instant,
}

impl Clients {
    pub(super) async fn create_scans(&self, random: &mut Rng) {
        let table = Table { retention: Some(Duration::from_secs(75)), ..scans() };
        let change = CatalogChange { version: 0, edits: vec![Edit::Create(Item::Table(Arc::new(table)))] };
        self.cluster.call(random, async |writer| writer.change_catalog(change).await).await.unwrap().unwrap();
    }

    /// Sends scans, some on the very edge of being late. With a name, it resends them too, even several copies at once.
    pub(super) async fn scanner(self, mut random: Rng, first_id: i64, name: Option<&str>) {
        let mut in_flight = Vec::new();
        for sequence in (0..).take_while(|_| Instant::now() < self.until) {
            let (now, oldest_ms) = (self.cluster.clock.now().unwrap(), LATENESS.as_millis() as u64);
            let age_ms = if random.bool() { 0..oldest_ms } else { oldest_ms - 4_000..oldest_ms + 7_000 };
            let ids = (0..random.i64(1..4)).map(|row| first_id + 4 * sequence + row);
            let rows = rows(ids.map(|id| (id, now.saturating_sub(Duration::from_millis(random.u64(age_ms.clone()))))));
            let origin = name.map(|name| Origin { producer: name.into(), sequence, digest: rows.checksum() });
            in_flight.push(tokio::spawn(self.clone().deliver(random.fork(), rows, origin)));
            sleep(Duration::from_millis(random.u64(..1_200))).await;
        }
        join_all(in_flight).await.into_iter().for_each(|outcome| outcome.unwrap());
    }

    async fn deliver(self, mut random: Rng, rows: Chunk, origin: Option<Origin>) {
        let send = async |mut random: Rng, delay_ms| {
            sleep(Duration::from_millis(delay_ms)).await;
            let mut answers = Vec::new();
            loop {
                let batch = Batch { origin: origin.clone(), ..batch(rows.clone()) };
                let answer = self.cluster.call(&mut random, async |writer| writer.submit(batch).await).await;
                answer.iter().for_each(|receipt| self.saw(receipt.time));
                let may_resend = answer.as_ref().is_err_and(|error| {
                    error.code == Code::Overloaded || (error.code == Code::Unavailable && origin.is_some())
                });
                answers.push(answer);
                if !may_resend {
                    return answers;
                }
                sleep(Duration::from_millis(random.u64(..2_000))).await;
            }
        };
        let mut copies = vec![send(random.fork(), 0)];
        for longest_ms in [30, 4_000, 150_000] {
            if origin.is_some() && random.u8(..4) == 0 {
                copies.push(send(random.fork(), random.u64(..longest_ms)));
            }
        }
        let answers = join_all(copies).await.concat();
        self.record.lock().unwrap().requests.push(Request { rows, answers });
    }

    /// Creates and drops other tables, of every kind, and upserts and deletes the same few rows in them.
    pub(super) async fn editor(self, mut random: Rng) {
        while Instant::now() < self.until {
            sleep(Duration::from_millis(random.u64(..800))).await;
            let seen = self.record.lock().unwrap().latest;
            let Ok(head) = self.cluster.call(&mut random, async |writer| writer.head().await).await else { continue };
            assert!(head.time >= seen, "the head, at {}, is behind {seen}", head.time);
            self.saw(head.time);

            let name = ["a", "b", "c"][random.usize(..3)];
            let edit = match head.catalog.get(name).and_then(Item::as_table) {
                None => Edit::Create(Item::Table(Arc::new(some_table(&mut random, name, head.catalog.next_id())))),
                Some(_) if random.u8(..100) == 0 => Edit::Drop(name.into()),
                Some(table) => {
                    let writes = (0..3).map(|_| some_write(&mut random, table.id, head.time)).collect();
                    self.cluster.call(&mut random, async |writer| writer.transact(writes).await).await.ok();
                    continue;
                }
            };
            let change = CatalogChange { version: head.catalog.version(), edits: vec![edit] };
            let mut expected = (*head.catalog).clone();
            expected.apply(&change).unwrap();
            if let Ok(Some(after)) =
                self.cluster.call(&mut random, async |writer| writer.change_catalog(change).await).await
            {
                assert_eq!(*after.catalog, expected);
            }
        }
    }

    /// Follows the log, and now and then starts again from its last checkpoint or from a base.
    pub(super) async fn cell(self, mut random: Rng, index: usize) {
        let mut checkpoint = None;
        while Instant::now() < self.until {
            let life = Duration::from_secs(random.u64(1..60));
            if let Ok(Err(error)) = timeout(life, self.follow(index, &mut checkpoint)).await {
                assert_eq!(error.code, Code::HistoryGone, "{error}");
                checkpoint = None;
            }
            checkpoint.take_if(|_| random.bool());
        }
    }

    async fn follow(&self, index: usize, checkpoint: &mut Option<Position>) -> Result<()> {
        let (machine, link) = self.cluster.cell(index);
        let (log, progress) = (machine.log(), Progress::start(link));
        if checkpoint.is_none() {
            let mut base = log.base().await?;
            progress.keep_from(base.position.next);
            let tables = Model::load(&mut base).await?;
            self.record.lock().unwrap().bases.push((base.position.clone(), tables));
            *checkpoint = Some(base.position);
        }
        let mut reader = log.read_after(checkpoint.clone().unwrap());
        loop {
            let tick = reader.next().await?;
            progress.applied(tick.position.next);
            self.saw(tick.position.time);
            if tick.position.next.is_multiple_of(500) {
                progress.keep_from(tick.position.next);
                *checkpoint = Some(tick.position.clone());
            }
            self.record.lock().unwrap().ticks.push((tick.position.clone(), super::checksum(&tick)));
        }
    }

    fn saw(&self, time: CommitTime) {
        let latest = &mut self.record.lock().unwrap().latest;
        *latest = time.max(*latest);
    }
}

fn some_table(random: &mut Rng, name: &str, id: u64) -> Table {
    let (key, retention) =
        (if random.bool() { vec![0] } else { vec![] }, random.bool().then_some(Duration::from_secs(40)));
    Table { id: TableId(id), name: name.into(), key, append_only: false, lateness: None, retention, ..scans() }
}

fn some_write(random: &mut Rng, table: TableId, now: CommitTime) -> (TableId, Op, Chunk) {
    let mut row = || (random.i64(..).rem_euclid(6), CommitTime((now.0 / 20_000 + 1 - random.u64(..4)) * 20_000));
    let rows = rows([row(), row(), row()]);
    (table, if random.u8(..3) == 0 { Op::Delete } else { Op::Upsert }, rows)
}
