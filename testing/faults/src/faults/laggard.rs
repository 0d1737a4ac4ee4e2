//! A view that is over a minute behind when everything crashes. Its subscriber must still be able to resume,
//! and nobody else may be made to wait for it.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;

use super::clients::execute;
use super::{Nemesis, meanwhile};
use crate::load::{Client, Load, Stream};
use crate::record::{Event, Millis, Promise, Protocol, Violation, clock};
use crate::{TIMEOUT, stalled};

/// Past the 70 s for which the log keeps its snapshots.
const LAG: Duration = Duration::from_secs(95);
/// How many rows each new row joins. At 1,000 the view would count as exploding.
const PARTNERS: i64 = 400;
/// The subscriber stops listening only once it is within this many milliseconds of the present. A view that has caught
/// up rightly forgets the times of over a minute ago, so the subscriber could not resume from the stamp of a long trial.
const NEAR_PRESENT: Millis = 10_000;

pub(super) fn crash_behind(nemesis: &mut Nemesis) -> Result<()> {
    let victims = if nemesis.rng.bool() { nemesis.everyone() } else { nemesis.workers() };
    nemesis.announce(&victims);
    let mut laggard = Laggard::create(nemesis)?;
    let mut rows = 50;
    while let Some(took) = laggard.burden(nemesis, rows)? {
        // How much work makes that lag depends on the machine, so it is found by trial.
        let growth = if took.as_secs() < 4 { 2.0 } else { 1.2 * LAG.as_secs_f64() / took.as_secs_f64() };
        rows = (rows as f64 * growth) as i64;
    }
    nemesis.note(format!("{} is complete to {:?}, and then comes the crash", laggard.view, laggard.complete));
    nemesis.crash(&victims)?;

    // The subscriber keeps trying throughout, since its time goes out of date once the view has caught up.
    let load = nemesis.load;
    let (is_settled, recovery) = meanwhile(|| laggard.follow(load, 3 * TIMEOUT), || timed(|| nemesis.recover()));
    check_unhindered(nemesis, "recovery", recovery?);
    ensure!(is_settled?, stalled("a slow view to catch up, or be suspended"));
    execute(nemesis, &format!("DROP TABLE IF EXISTS {0}_rows, {0}_partners CASCADE", laggard.view)).map(drop)
}

/// A view that counts pairs of rows under an expensive condition, and the state of its one subscriber.
struct Laggard {
    view: String,
    rows: i64,
    stamp: Millis,
    /// When `stamp` was acknowledged, which tells the engine's present time without reading its clock.
    stamped: Instant,
    complete: Option<Millis>,
    pairs: i64,
}

impl Laggard {
    fn create(nemesis: &Nemesis) -> Result<Self> {
        let view = format!("laggard_{}", clock());
        let script = format!(
            "CREATE TABLE IF NOT EXISTS {view}_rows (k int, n bigint PRIMARY KEY);
             CREATE TABLE IF NOT EXISTS {view}_partners (k int, n bigint PRIMARY KEY);
             CREATE MATERIALIZED VIEW IF NOT EXISTS {view} AS
               SELECT count(*) FROM {view}_rows a JOIN {view}_partners b USING (k)
               WHERE md5(repeat((a.n + b.n)::text, 3000)) <> ''"
        );
        execute(nemesis, &script)?;
        let partners = (0..PARTNERS).map(|n| format!("(1, {})", n + 1_000_000)).join(", ");
        let stamp = execute(nemesis, &format!("INSERT INTO {view}_partners VALUES {partners}"))?;
        let mut laggard = Self { view, rows: 0, stamp, stamped: Instant::now(), complete: None, pairs: 0 };
        ensure!(laggard.follow(nemesis.load, LAG)?, stalled("a new view to begin"));
        Ok(laggard)
    }

    /// Adds rows, and tells how long the view took over them. `None` if it is still at them after `LAG`.
    fn burden(&mut self, nemesis: &Nemesis, rows: i64) -> Result<Option<Duration>> {
        let values = (self.rows..self.rows + rows).map(|n| format!("(1, {n})")).join(", ");
        self.stamp = execute(nemesis, &format!("INSERT INTO {}_rows VALUES {values}", self.view))?;
        self.stamped = Instant::now();
        self.rows += rows;
        let began = Instant::now();
        let load = nemesis.load;
        let (took, waits) = meanwhile(
            || anyhow::Ok(self.follow(load, LAG)?.then(|| began.elapsed())),
            || (0..5).map(|_| timed(|| Ok(load.await_progress("while a view lags")?))).try_collect::<_, Vec<_>, _>(),
        );
        check_unhindered(nemesis, "a new batch", waits?.into_iter().max().unwrap_or_default());
        took
    }

    /// Follows the view, and returns whether it caught up or was suspended within the limit.
    fn follow(&mut self, load: &Load, limit: Duration) -> Result<bool> {
        let ended = load.within(limit, async |mut client| self.catch_up(&mut client).await);
        ended.map_or(Ok(false), |ended| ended.map(|()| true))
    }

    async fn catch_up(&mut self, client: &mut Client) -> Result<()> {
        loop {
            let views = [self.view.clone()];
            let (exchange, stream) = Stream::open(client, Protocol::Ndjson, &views, self.complete).await;
            match stream {
                Some(stream) => self.listen(client, stream).await,
                None if exchange.is_in_doubt() => tokio::time::sleep(Duration::from_millis(50)).await,
                None if exchange.status == Some(409) => return Ok(()),
                None => {
                    let what = format!("resuming a slow view after {:?} was answered {}", self.complete, exchange.body);
                    bail!(Violation { promise: Promise::History, what });
                }
            }
            if self.is_current() {
                let what = format!("a slow view counts {} pairs for {} rows", self.pairs, self.rows);
                ensure!(self.pairs == self.rows * PARTNERS, Violation { promise: Promise::RightAnswer, what });
                return Ok(());
            }
            client.move_on();
        }
    }

    /// Whether the subscriber has seen the last rows, and is near the present.
    fn is_current(&self) -> bool {
        let present = self.stamp + self.stamped.elapsed().as_millis() as Millis;
        self.complete >= Some(self.stamp.max(present - NEAR_PRESENT))
    }

    async fn listen(&mut self, client: &mut Client, mut stream: Stream) {
        let mut pairs = self.pairs;
        while !self.is_current()
            && let Some(lines) = stream.next_lines(client).await
        {
            for line in lines {
                for change in line["changes"].as_array().into_iter().flatten() {
                    pairs += change[0].as_i64().unwrap_or(0) * change[1][0].as_i64().unwrap_or(0);
                }
                if let Some(time) = line["complete"].as_i64() {
                    (self.complete, self.pairs) = (Some(time), pairs);
                }
            }
        }
    }
}

/// The view's work is sized to outlast `LAG`, so whatever takes half of that was waiting for the view.
fn check_unhindered(nemesis: &Nemesis, what: &str, took: Duration) {
    if took > LAG / 2 {
        let what = format!("a slow view held back {what} for {} s", took.as_secs());
        nemesis.recorder.add(Event::Breach(Violation { promise: Promise::Progress, what }));
    }
}

fn timed(work: impl FnOnce() -> Result<()>) -> Result<Duration> {
    let began = Instant::now();
    work().map(|()| began.elapsed())
}
