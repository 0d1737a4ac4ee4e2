//! Tests with tables larger than the oracle's, which show how work is divided among shards and how large states are
//! rescaled.

use std::ops::Range;

use deltaflow_model::{CommitTime, Op};
use deltaflow_tests::dice::Dice;
use deltaflow_tests::rig::{Batch, Rig, Size};

const ORDERS: u32 = 150_000;

/// No hints, and nothing is joined or grouped by the key that places it. One customer has 30% of the orders.
const TABLES: &str = "
    CREATE TABLE orders (id bigint PRIMARY KEY, customer int NOT NULL, item int NOT NULL);
    CREATE TABLE visits (id bigint NOT NULL, customer int NOT NULL, item int NOT NULL)";
const VIEWS: &str = "
    CREATE MATERIALIZED VIEW pairs AS
        SELECT o.customer % 10, count(*), sum(v.id) FROM orders o JOIN visits v USING (item) GROUP BY 1;
    CREATE MATERIALIZED VIEW items AS SELECT count(DISTINCT item) AS n, count(DISTINCT customer) FROM orders;
    CREATE MATERIALIZED VIEW latest AS
        SELECT sum(item) FROM (SELECT DISTINCT ON (customer) * FROM visits ORDER BY customer, id DESC) newest";

#[test]
fn large_joins_off_the_key_are_shared_evenly_and_survive_doubling_and_halving() {
    let mut alone = loaded(Rig::start(Size::one_process(1), CommitTime(1)));
    let mut sharding = loaded(Rig::layered(&vec![vec![Size::one_process(2)]; 3], 0, Dice::new(0), CommitTime(1)));

    let held: Vec<usize> =
        sharding.stats().iter().map(|worker| worker.nodes.iter().map(|node| node.rows).sum()).collect();
    let least = held.iter().min().unwrap();
    let most = held.iter().max().unwrap();
    assert!(most * 10 < least * 13, "the workers hold {held:?} rows");

    for (round, threads) in [(1, 4), (2, 1)] {
        (0..sharding.replicas()).for_each(|replica| sharding.checkpoint(replica));
        for rig in [&mut alone, &mut sharding] {
            rig.tick(rig.time().next(), &[batch("orders", 0..1000, round), batch("visits", 0..1000, round)]);
        }
        (0..sharding.replicas()).for_each(|replica| sharding.crash(replica, Some(Size::one_process(threads))));
        for rig in [&mut alone, &mut sharding] {
            rig.tick(rig.time().next(), &[batch("orders", 1000..2000, round)]);
        }
        assert!(alone.settle() == sharding.settle(), "the views differ with {threads} workers in each shard");
    }
}

/// One side of the first join is copied for each salt, and one side of the second is broadcast. Neither view aggregates,
/// since an aggregation that moves below its join can leave no side to copy.
#[test]
fn rows_that_several_workers_held_are_taken_over_once() {
    let views = "
        CREATE MATERIALIZED VIEW salted AS SELECT v.id, o.customer FROM visits v JOIN orders o ON o.id = v.item % 100;
        CREATE MATERIALIZED VIEW broadcast AS
            SELECT v.id FROM visits v JOIN (SELECT id FROM orders ORDER BY id LIMIT 10) first ON first.id = v.item % 100";
    let mut alone = Rig::start(Size::one_process(1), CommitTime(1));
    let mut sharded = Rig::layered(&vec![vec![Size::one_process(2)]; 2], 0, Dice::new(0), CommitTime(1));
    for rig in [&mut alone, &mut sharded] {
        rig.define(TABLES).unwrap();
        rig.define(views).unwrap();
        rig.tick(rig.time().next(), &[batch("orders", 0..100, 0), batch("visits", 0..100, 0)]);
    }

    for (round, threads) in [(1, 4), (2, 1)] {
        (0..sharded.replicas()).for_each(|replica| sharded.checkpoint(replica));
        for rig in [&mut alone, &mut sharded] {
            rig.tick(rig.time().next(), &[]);
        }
        (0..sharded.replicas()).for_each(|replica| sharded.crash(replica, Some(Size::one_process(threads))));
        for rig in [&mut alone, &mut sharded] {
            rig.tick(rig.time().next(), &[batch("visits", 0..100, round)]);
        }
        for (view, changes) in alone.settle() {
            assert!(*changes == sharded.settle()[view], "{view:?} differs with {threads} workers in each shard");
        }
    }
}

#[test]
fn tables_far_larger_than_memory_cross_in_parts_from_two_replicas_that_divide_them_differently() {
    let mut alone = loaded(Rig::start(Size::one_process(1), CommitTime(1)));
    let small = |threads| Size { memory_bytes: 4 << 20, ..Size::one_process(threads) };
    let mut sharded = loaded(Rig::layered(&vec![vec![small(1), small(3)]; 2], 0, Dice::new(1), CommitTime(1)));
    assert!(alone.settle() == sharded.settle());
}

/// The views come second, so that whole tables cross at one time.
fn loaded(mut rig: Rig) -> Rig {
    rig.define(TABLES).unwrap();
    rig.tick(rig.time().next(), &[batch("orders", 0..ORDERS, 0), batch("visits", 0..ORDERS, 0)]);
    rig.define(VIEWS).unwrap();
    rig.settle();
    rig
}

fn batch(table: &str, ids: Range<u32>, round: u32) -> Batch {
    let row =
        |id: u32| [id, if id % 10 < 3 { 0 } else { id / 3 }, (id * 7 + round) % ORDERS].map(|n| Some(n.to_string()));
    Batch { table: table.into(), op: Op::Upsert, rows: ids.map(|id| row(id).into()).collect() }
}
