//! A view that is over a minute behind when everything crashes. Its subscriber must still be able to resume.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;

use super::Nemesis;
use super::clients::execute;
use crate::load::{Client, Stream};
use crate::record::{Millis, Promise, Protocol, Violation, clock};
use crate::{PATIENCE, stalled};

/// Past the 70 s for which the log keeps its folds, and short of the 100 s after which a view is suspended.
const LAG: Duration = Duration::from_secs(82);
/// How many rows each new row joins. At 1,000 the view would count as exploding.
const PARTNERS: i64 = 400;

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
    nemesis.recover()?;

    // It has all that work to do again, which alone may take as long as anything else is given.
    let is_settled = (0..4).map(|_| laggard.follow(nemesis, PATIENCE / 4 * 3)).find(|done| !matches!(done, Ok(false)));
    is_settled.ok_or_else(|| stalled("a slow view to catch up, or be suspended"))??;
    execute(nemesis, &format!("DROP TABLE IF EXISTS {0}_rows, {0}_partners CASCADE", laggard.view)).map(drop)
}

/// A view that counts pairs, each of which is dear to judge, and what its one subscriber knows.
struct Laggard {
    view: String,
    rows: i64,
    stamp: Millis,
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
        let mut laggard = Self { view, rows: 0, stamp, complete: None, pairs: 0 };
        ensure!(laggard.follow(nemesis, LAG)?, stalled("a new view to begin"));
        Ok(laggard)
    }

    /// Adds rows, and tells how long the view took over them. `None` if it is still at them after `LAG`.
    fn burden(&mut self, nemesis: &Nemesis, rows: i64) -> Result<Option<Duration>> {
        let values = (self.rows..self.rows + rows).map(|n| format!("(1, {n})")).join(", ");
        self.stamp = execute(nemesis, &format!("INSERT INTO {}_rows VALUES {values}", self.view))?;
        self.rows += rows;
        let began = Instant::now();
        nemesis.load.await_progress("while a view lags")?;
        Ok(self.follow(nemesis, LAG.saturating_sub(began.elapsed()))?.then(|| began.elapsed()))
    }

    /// Tells whether, within the limit, it caught up or was suspended.
    fn follow(&mut self, nemesis: &Nemesis, limit: Duration) -> Result<bool> {
        let follow = async |mut client| tokio::time::timeout(limit, self.catch_up(&mut client)).await;
        nemesis.load.within_patience("a slow view", follow)?.map_or(Ok(false), |ended| ended.map(|()| true))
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
            if self.complete >= Some(self.stamp) {
                let what = format!("a slow view counts {} pairs for {} rows", self.pairs, self.rows);
                ensure!(self.pairs == self.rows * PARTNERS, Violation { promise: Promise::RightAnswer, what });
                return Ok(());
            }
            client.move_on();
        }
    }

    async fn listen(&mut self, client: &mut Client, mut stream: Stream) {
        let mut pairs = self.pairs;
        while self.complete < Some(self.stamp)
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
