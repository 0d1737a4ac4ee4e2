//! One new row costs about the same in a large table as in a small one, for views whose answers it hardly changes.
//!
//! Work is counted as the bytes that the process allocates. Unlike a count of updates, that also covers the rows which
//! an operator reads from its own state. The allocator is shared by the whole process, so this file has only one test.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::rig::{Batch, Rig, Size};
use itertools::Itertools;

/// Noon on 2027-01-01.
const NOON: CommitTime = CommitTime(1_798_804_800_000);
const SIZES: [u64; 2] = [10_000, 200_000];
const MAX_RATIO: u64 = 3;
/// The lower quartile of this many changes is taken, since merges in the background add to some.
const CHANGES: usize = 15;

const SCHEMA: &str = "
    CREATE TABLE s (id bigint PRIMARY KEY, g int NOT NULL, v int NOT NULL, ts timestamptz NOT NULL);
    CREATE TABLE e (id bigint PRIMARY KEY, lo int NOT NULL, hi int NOT NULL)";

/// The table that gets the new rows, and the view.
const VIEWS: [(&str, &str); 17] = [
    ("s", "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM s"),
    ("s", "SELECT percentile_disc(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY v) FROM s"),
    ("s", "SELECT g, percentile_disc(0.95) WITHIN GROUP (ORDER BY v) FROM s GROUP BY g"),
    ("s", "SELECT g, mode() WITHIN GROUP (ORDER BY v) FROM s GROUP BY g"),
    ("s", "SELECT count(*) FROM s WHERE v > (SELECT avg(v) FROM s)"),
    ("s", "SELECT count(*) FROM s a WHERE v > (SELECT avg(v) FROM s b WHERE b.g = a.g)"),
    ("s", "SELECT count(*) FROM s WHERE ts > (SELECT max(ts) FROM s) - interval '1 hour'"),
    ("s", "SELECT id, v::float8 / sum(v) OVER () AS share FROM s ORDER BY v DESC, id LIMIT 10"),
    ("s", "SELECT id, count(*) OVER () FROM s ORDER BY id LIMIT 10"),
    ("s", "SELECT id, rank() OVER (ORDER BY v DESC) AS r FROM s ORDER BY r LIMIT 10"),
    ("s", "SELECT g, (array_agg(v ORDER BY ts DESC))[1] FROM s GROUP BY g"),
    ("s", "SELECT g, max(now() - ts) FROM s GROUP BY g"),
    ("s", "SELECT count(*) FROM s a JOIN s b ON a.v BETWEEN b.v - 2 AND b.v + 2"),
    ("s", "SELECT id FROM s WHERE v >= ALL (SELECT v FROM s)"),
    ("e", "SELECT e.id, count(*) FROM e JOIN s ON s.v BETWEEN lo AND hi GROUP BY 1"),
    ("e", "SELECT e.id, count(*) FROM e JOIN s ON s.id = lo OR s.v = hi GROUP BY 1"),
    ("e", "SELECT e.id, count(*) FROM e JOIN s ON s.id IN (lo, hi) GROUP BY 1"),
];

/// This view does visit every row, which shows that the count of work can tell.
const COSTLY_VIEW: (&str, &str) = ("s", "SELECT g, avg(now() - ts) FROM s GROUP BY g");

static ALLOCATED_BYTES: AtomicU64 = AtomicU64::new(0);

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

struct CountingAllocator;

#[test]
fn one_row_costs_about_the_same_however_large_its_table() {
    let views = [&VIEWS[..], &[COSTLY_VIEW]].concat();
    let [small, large] = SIZES.map(|rows| work_of_each_view(&views, rows));
    let mut too_costly = Vec::new();
    for ((_, view), small, large) in itertools::izip!(views, small, large) {
        println!("{small:>9} and then {large:>9} bytes for {view}");
        too_costly.extend((large > MAX_RATIO * small).then_some(view));
    }
    assert_eq!(too_costly, [COSTLY_VIEW.1]);
}

/// Returns the bytes that one new row costs each of `views`, beside a table of this many `rows`.
fn work_of_each_view(views: &[(&str, &str)], rows: u64) -> Vec<u64> {
    let mut rig = Rig::start(Size::one_process(2), NOON);
    rig.define(SCHEMA).unwrap();
    rig.tick(NOON.next(), &[batch("s", 0..rows, rows), batch("e", 0..20, rows)]);
    let mut next_id = rows;
    let work = |&(table, view): &(&str, &str)| {
        rig.define(&format!("CREATE MATERIALIZED VIEW measured AS {view}")).unwrap();
        rig.settle();
        let costs = (0..CHANGES).map(|_| {
            next_id += 1;
            wait_for_background_merges();
            let before = ALLOCATED_BYTES.load(Relaxed);
            rig.tick(rig.time().next(), &[batch(table, next_id - 1..next_id, rows)]);
            rig.settle();
            ALLOCATED_BYTES.load(Relaxed) - before
        });
        let quartile = costs.sorted().nth(CHANGES / 4).unwrap();
        rig.define("DROP MATERIALIZED VIEW measured").unwrap();
        quartile
    };
    views.iter().map(work).collect()
}

/// Waits until the process has nearly stopped allocating. A backfill leaves many runs, which are merged on other
/// threads, one round after each change. Until that is over, a change pays for reading them all.
fn wait_for_background_merges() {
    loop {
        let before = ALLOCATED_BYTES.load(Relaxed);
        std::thread::sleep(Duration::from_millis(10));
        if ALLOCATED_BYTES.load(Relaxed) - before < 10_000 {
            return;
        }
    }
}

/// Makes rows whose values are scattered from 0 to `spread`, so that they are equally dense in tables of any size.
fn batch(table: &str, ids: std::ops::Range<u64>, spread: u64) -> Batch {
    let row = |id: u64| {
        let value = (id.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) % spread;
        let time = chrono::DateTime::from_timestamp(1_790_000_000 + id as i64, 0).unwrap().to_rfc3339();
        let fields = match table {
            "s" => vec![id.to_string(), (id % 10).to_string(), value.to_string(), time],
            _ => vec![id.to_string(), value.to_string(), (value + 5).to_string()],
        };
        fields.into_iter().map(Some).collect()
    };
    Batch { table: table.into(), op: Op::Upsert, rows: ids.map(row).collect() }
}

#[expect(unsafe_code, reason = "an allocator cannot be written without it")]
// SAFETY: Every call is passed on unchanged to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.fetch_add(layout.size() as u64, Relaxed);
        // SAFETY: The caller's promises about `layout` are the ones that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The block came from `System`, with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}
