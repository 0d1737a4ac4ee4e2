//! Tests purges that the replicas follow without starting again, while they are killed.

use deltaflow_catalog::{Item, PurgeMethod, View};

use super::*;

/// The edits that purge the parcels at this `hub`.
async fn purge_edits(world: &TestWorld, hub: i64, method: PurgeMethod) -> Vec<Edit> {
    let Position { catalog, time, .. } = world.head().await;
    let parsed = deltaflow_sql::parse(&format!("PURGE IN PLACE FROM parcels WHERE hub = {hub}")).unwrap();
    let Statement::Define { edits, .. } = parsed[0].bind(&catalog, &[], time).unwrap() else { panic!() };
    let [Edit::Purge(purge)] = &edits[..] else { panic!("a table with a key can retract rows") };
    catalog.purge_edits(purge.table.id, purge.condition.clone(), method)
}

async fn commit(world: &TestWorld, edits: Vec<Edit>) -> CommitTime {
    world.change(CatalogChange { version: world.head().await.catalog.version(), edits }).await.time
}

/// Changes the table, and checks the view.
async fn check(world: &mut TestWorld, gateway: &Replicas) -> CommitTime {
    let stamp = world.churn().await;
    let content = with_timeout(world.view(gateway, "loads").await.unwrap().read(stamp)).await.unwrap();
    assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(stamp));
    stamp
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_begins_no_build_and_ends_rightly_although_a_shard_restarts_before_and_after_it() {
    let mut world = TestWorld::new().await;
    let mut cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    let gateway = cluster.gateway();
    let mut restart = |world: &TestWorld, shard: [usize; 2]| {
        shard.into_iter().for_each(|worker| cluster.kill(worker));
        shard.into_iter().for_each(|worker| cluster.revive(world, worker));
    };
    for (hub, method) in [(3, PurgeMethod::Retract), (4, PurgeMethod::Revise)] {
        check(&mut world, &gateway).await;
        let before = world.head().await.catalog;
        let edits = purge_edits(&world, hub, method).await;
        if let [revision, Edit::Purge(purge)] = &edits[..] {
            let mut draft = (*before).clone();
            draft.edit(revision).unwrap();
            let view = draft.require_materialized_view("loads").unwrap();
            let shadow = Item::View(Arc::new(View { name: view.shadow_name(), ..View::clone(view) }));
            commit(&world, vec![Edit::Create(shadow), Edit::PreparePurge(purge.clone())]).await;
        }
        let stamp = check(&mut world, &gateway).await;
        world.checkpointed("worker-0", stamp).await;
        restart(&world, [0, 2]);
        check(&mut world, &gateway).await;

        let purged = commit(&world, edits).await;
        let mut hubs = world.truth.values().next_back().unwrap().clone();
        hubs.retain(|_, at| *at != hub);
        world.truth.insert(purged, hubs);
        restart(&world, [1, 3]);
        check(&mut world, &gateway).await;

        let after = world.head().await.catalog;
        assert_eq!(after.build(0).restarts, 0);
        assert_eq!(after.get("loads") == before.get("loads"), method == PurgeMethod::Retract);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_shards_of_a_purge_with_a_rebuild_start_from_the_base_that_comes_with_it() {
    let mut world = TestWorld::hurried().await;
    let cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    let gateway = cluster.gateway();
    let stamp = check(&mut world, &gateway).await;
    let pin = deltaflow_log::Progress::start(world.link.clone(), 0);
    let base = with_timeout(world.log.snapshot_through(stamp)).await.unwrap().tick;
    pin.keep_from(base);
    let edits = [purge_edits(&world, -1, PurgeMethod::Rebuild).await, vec![Edit::RestartFrom(base)]].concat();
    commit(&world, edits).await;
    check(&mut world, &gateway).await;
    assert_eq!(world.head().await.catalog.build(0).base, base);
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_that_reload_a_table_end_rightly_whatever_had_altered_it() {
    let mut world = TestWorld::new().await;
    let cluster = Cluster::sharding(&world, Sharding { leaves: 2, root_shards: 0 }, 4, 1).await;
    let gateway = cluster.gateway();
    for (hub, method) in [(3, PurgeMethod::Retract), (4, PurgeMethod::Revise)] {
        check(&mut world, &gateway).await;
        let purged = commit(&world, purge_edits(&world, hub, method).await).await;
        let mut hubs = world.truth.values().next_back().unwrap().clone();
        hubs.retain(|_, at| *at != hub);
        world.truth.insert(purged, hubs);
    }
    world.define("ALTER TABLE parcels ADD COLUMN note text").await;
    let table = world.head().await.catalog.get("parcels").unwrap().as_table().unwrap().id;
    let stamp = commit(&world, vec![Edit::Reload(table)]).await;
    let content = with_timeout(insist(async || world.view(&gateway, "loads").await).await.read(stamp)).await.unwrap();
    assert_eq!(add(RowCounts::new(), &content.rows), world.loads_at(stamp));
}
