//! Tests of which rows each shard reads.

use deltaflow_ir::{Place, Sharding};

use super::*;

const SHARDING: Sharding = Sharding { leaves: 3, root_shards: 1 };

async fn dealing_server(table: Table) -> Server {
    let mut server = Server::with(Table { partition_by: vec![0], ..table }).await;
    server.writer =
        Writer::with_sharding(tokio::sync::watch::channel(SHARDING).1, server.log.clone(), server.sequencer.link());
    server
}

fn scans_of(ids: std::ops::Range<i64>) -> Chunk {
    rows(ids.map(|id| (id, START)))
}

async fn ids_by_shard(server: &Server, sharding: Sharding) -> Vec<Vec<i64>> {
    let ids = (0..sharding.shards()).map(|shard| server.ids_at(Place { sharding, shard }));
    futures::future::try_join_all(ids).await.unwrap()
}

/// If these lists change, so must the version of a share: a leaf would miss its rows in the segments written before.
#[tokio::test(start_paused = true)]
async fn each_leaf_reads_its_own_rows_and_a_root_shard_none() {
    let server = dealing_server(scans()).await;
    server.writer.submit(batch(scans_of(0..12))).await.unwrap();
    assert_eq!(ids_by_shard(&server, SHARDING).await, [vec![2, 3], vec![0, 4, 5, 6, 8, 9, 11], vec![1, 7, 10], vec![]]);
}

#[tokio::test(start_paused = true)]
async fn every_shard_reads_a_replicated_table() {
    let server = dealing_server(Table { replicated: true, ..scans() }).await;
    server.writer.submit(batch(scans_of(0..3))).await.unwrap();
    assert_eq!(ids_by_shard(&server, SHARDING).await, [[0, 1, 2]; 4]);
}

#[tokio::test(start_paused = true)]
async fn shards_of_another_cut_read_everything() {
    let server = dealing_server(scans()).await;
    server.writer.submit(batch(scans_of(0..12))).await.unwrap();
    for mut ids in ids_by_shard(&server, Sharding { leaves: 2, root_shards: 0 }).await {
        ids.sort();
        assert_eq!(ids, Vec::from_iter(0..12));
    }
}

#[tokio::test(start_paused = true)]
async fn a_duplicate_among_other_batches_is_left_out_of_every_share() {
    let server = dealing_server(scans()).await;
    let send = |sequence: i64| server.writer.submit(numbered(sequence, scans_of(sequence * 20..sequence * 20 + 20)));
    send(2).await.unwrap();
    futures::future::try_join_all((0..5).map(send)).await.unwrap();

    let mut ids = ids_by_shard(&server, SHARDING).await.concat();
    ids.sort();
    assert_eq!(ids, Vec::from_iter(0..100));
}
