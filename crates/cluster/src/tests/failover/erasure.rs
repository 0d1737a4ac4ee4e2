//! Searches the workers' files for values that have been purged.

use std::sync::atomic::Ordering::SeqCst;

use super::*;

/// Texts that do not compress.
const SECRETS: [&str; 3] = ["q7Zk1pXv9LmT4eRb8WcY", "H3nJd6SfA0uGi5oVx2Ky", "Bz8rN1wQe4tMy7UcP0lD"];

/// Whether a file of the worker called `name` has this `secret`. A file that goes during the search may have had it.
fn may_hold(world: &TestWorld, name: &str, secret: &str) -> bool {
    let has_it = |bytes: Vec<u8>| bytes.windows(secret.len()).any(|it| it == secret.as_bytes());
    std::fs::read_dir(world.checkpoints(name)).unwrap().any(|it| std::fs::read(it.unwrap().path()).map_or(true, has_it))
}

async fn add_people(world: &TestWorld) -> CommitTime {
    let schema = "CREATE TABLE people (id bigint PRIMARY KEY, note text); CREATE TABLE other (id bigint, note text);
        CREATE MATERIALIZED VIEW notes AS SELECT count(DISTINCT note) FROM people";
    world.define(schema).await;
    let write = |name, notes: Vec<String>| {
        let rows = (0..).zip(notes).map(|(id, note)| ([Value::Word(id), Value::from(&*note)], 1));
        let table = world.writer.latest().catalog.get(name).unwrap().as_table().unwrap().id;
        (table, Op::Upsert, Chunk::from_rows(&[Layout::Word, Layout::Bytes], rows))
    };
    // The other table keeps most of their common file alive.
    let filler = (0..300_u64).map(|n| format!("{:x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15))).collect();
    let writes = vec![write("people", SECRETS.map(String::from).into()), write("other", filler)];
    insist(async || world.writer.transact(writes.clone()).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn purged_values_leave_the_checkpoints_which_can_still_be_loaded() {
    let mut world = TestWorld::new().await;
    world.memory_bytes = 1 << 40;
    let stamp = add_people(&world).await;
    let host = world.host("a");
    host.folder.erasure.is_wanted.store(true, SeqCst);
    let replicas = Replicas::local(host.clone(), 1);
    world.checkpointed("a", stamp).await;
    for (id, method) in ["", "IN PLACE"].into_iter().enumerate() {
        assert!(may_hold(&world, "a", SECRETS[id]));
        world.define(&format!("PURGE {method} FROM people WHERE note = '{}'", SECRETS[id])).await;
        until(async || !may_hold(&world, "a", SECRETS[id])).await;
    }
    drop(replicas);
    until(async || Arc::strong_count(&host.folder) == 1).await;
    for part in host.folder.parts().await {
        let pieces = host.folder.upload(part, Vec::new()).await.unwrap();
        assert!(futures::StreamExt::all(pieces, async |piece| piece.is_ok()).await);
    }
    assert!(may_hold(&world, "a", SECRETS[2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn purged_values_leave_the_files_of_a_spare() {
    let mut world = TestWorld::new().await;
    world.checkpoint_every = Duration::from_secs(1);
    let stamp = add_people(&world).await;
    let mut cluster = Cluster::start(&world, 3, 1).await;
    world.checkpointed("worker-0", stamp).await;
    cluster.kill(0);
    world.checkpointed("worker-2", stamp).await;
    cluster.revive(&world, 0);
    world.define("PURGE FROM people WHERE id = 0").await;
    until(async || (0..3).all(|worker| !may_hold(&world, &format!("worker-{worker}"), SECRETS[0]))).await;
}
