//! Waits until other sessions see the transactions that the stream has given.
//!
//! PostgreSQL streams a commit once it is flushed, but shows it only once its synchronous standbys have it too.
//!
//! Invariant: after the wait, the catalog shows whatever those transactions have done to it.

use std::time::Duration;

use deltaflow_model::{Code, Error, Result};
use itertools::Itertools;
use tokio::time::{Instant, sleep};

use crate::postgres::connection::{PostgresConnection, malformed};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// How long a source waits for a commit that may be waiting for the source. A real standby answers far sooner.
const DEADLOCK_AFTER: Duration = Duration::from_secs(3);

/// Returns once the committed transactions with these `ids` are visible.
pub(super) async fn await_visible(control: &mut PostgresConnection, ids: &[u32]) -> Result<()> {
    let began = Instant::now();
    let mut hidden = ids.to_vec();
    while !hidden.is_empty() {
        let snapshot = control.query_value("SELECT pg_current_snapshot()").await?.ok_or_else(malformed)?;
        let numbers: Vec<u64> =
            snapshot.split_terminator([':', ',']).map(str::parse).try_collect().map_err(|_| malformed())?;
        let [_, next, running @ ..] = &numbers[..] else { return Err(malformed()) };
        // The stream gives only the lower half of an id, which wraps around.
        hidden.retain(|&id| id.wrapping_sub(*next as u32) as i32 >= 0 || running.iter().any(|&it| it as u32 == id));
        if hidden.is_empty() {
            break;
        }

        // If the server may take the source for a standby, it is the source that they wait for. They keep their locks
        // meanwhile, and those show whether they have done more than write rows.
        let has_altered = format!(
            "SELECT EXISTS (SELECT FROM pg_locks AS own JOIN pg_locks AS other USING (virtualtransaction) \
                 WHERE own.transactionid = ANY ('{{{}}}') AND own.granted \
                   AND (other.locktype = 'object' OR other.locktype = 'relation' AND other.mode !~ '^(AccessShare|Row)')) \
             WHERE current_setting('synchronous_standby_names') ~* '[*]|deltaflow source'",
            hidden.iter().join(",")
        );
        match control.query_value(&has_altered).await?.as_deref() {
            Some("f") => break,
            Some(_) if began.elapsed() > DEADLOCK_AFTER => {
                let message = "a commit in PostgreSQL waits for this source as its synchronous standby, which a source \
                    cannot be; list the real standbys by name in synchronous_standby_names";
                return Err(Error::new(Code::InvalidDefinition, message));
            }
            _ => sleep((began.elapsed() / 4).clamp(FIRST_PAUSE, LONGEST_PAUSE)).await,
        }
    }
    Ok(())
}
