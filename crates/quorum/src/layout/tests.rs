use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use deltaflow_log::{Appended, TickIndex, TickStore};
use parking_lot::Mutex;

use super::*;

#[derive(Clone, Default)]
struct InMemory(Arc<Mutex<Vec<Bytes>>>);

#[async_trait]
impl TickStore for InMemory {
    async fn append(&self, _: TickIndex, tick: Bytes) -> Result<Appended> {
        self.0.lock().push(tick);
        Ok(Appended::Won)
    }

    async fn read(&self, from: TickIndex) -> Result<Vec<Bytes>> {
        Ok(self.0.lock()[from as usize..].to_vec())
    }

    async fn head(&self) -> Result<TickIndex> {
        Ok(self.0.lock().len() as TickIndex)
    }

    async fn trim(&self, _: TickIndex) -> Result<()> {
        Ok(())
    }
}

fn first_layout() -> ClusterLayout {
    let stores = ["a:1", "b:1", "c:1"].map(String::from);
    ClusterLayout { shards: 2, stores: stores.to_vec(), witnesses: stores, ..ClusterLayout::default() }
}

/// The layout in which the store `d` takes over from `a`.
fn second_layout() -> ClusterLayout {
    let mut layout = ClusterLayout { version: 1, retiring_store: Some(0), ..first_layout() };
    layout.stores.push("d:1".into());
    layout.witnesses[0] = "d:1".into();
    layout
}

fn node(ticks: &InMemory, layout: ClusterLayout) -> (TicksWithLayout<InMemory>, CurrentLayout) {
    let current = CurrentLayout::new(layout, ClusterId::named("test"));
    (TicksWithLayout::new(ticks.clone(), &current), current)
}

#[tokio::test]
async fn a_tick_is_given_only_to_a_node_with_the_layout_that_it_states() {
    let ticks = InMemory::default();
    let (right, _) = node(&ticks, first_layout());
    right.append(0, "first".into()).await.unwrap();
    assert_eq!(right.read(0).await.unwrap(), ["first"]);

    let more_shards = ClusterLayout { shards: 3, ..first_layout() };
    assert_ne!(more_shards.cluster_id("test"), first_layout().cluster_id("test"));
    let refusal = node(&ticks, more_shards).0.read(0).await.unwrap_err();
    assert!(refusal.message.ends_with("`shards` is 3, but the cluster was created with 2"), "{refusal}");
}

#[tokio::test]
async fn a_witness_is_replaced_only_after_a_tick_has_stood_on_the_other_two() {
    let ticks = InMemory::default();
    let (sequencer, current) = node(&ticks, first_layout());
    sequencer.propose_unchecked(second_layout());
    let mut first_witnesses = Vec::new();
    for index in 0..4 {
        sequencer.append(index, "tick".into()).await.unwrap();
        let stated = ClusterLayout::of_tick(&ticks.0.lock()[index as usize]).unwrap();
        first_witnesses.push(stated.witnesses_at(0).join(" and "));
        // A witness may tell of a layout before its tick stands, and that must not lead to the next step.
        current.adopt(&stated);
        assert_eq!(*sequencer.next_layout(), stated);
        sequencer.read(index).await.unwrap();
    }
    assert_eq!(first_witnesses, ["a:1", "a:1 and d:1", "d:1", "d:1"]);

    // A node whose configuration is out of date follows the log, and still belongs to the cluster.
    let (reader, followed) = node(&ticks, first_layout());
    reader.read(0).await.unwrap();
    assert_eq!(followed.get().keys(), second_layout().keys());
    assert_eq!(followed.get().cluster_id("test"), first_layout().cluster_id("test"));
}

#[tokio::test]
async fn the_cluster_version_rises_only_when_it_is_asked_to_and_then_shuts_out_the_old_release() {
    let ticks = InMemory::default();
    let old = node(&ticks, first_layout()).0.of_release(7);
    let new = node(&ticks, first_layout()).0.of_release(8);
    let version_after = async |author: &TicksWithLayout<InMemory>, index| {
        author.append(index, "tick".into()).await.unwrap();
        new.read(index).await.unwrap();
        new.cluster_version()
    };
    assert_eq!(version_after(&old, 0).await, 7);
    new.propose_unchecked(ClusterLayout { version: 1, shards: 3, ..first_layout() });
    assert_eq!(version_after(&new, 1).await, 7);
    old.read(0).await.unwrap();

    new.propose_unchecked(ClusterLayout { version: 2, cluster_version: 8, ..first_layout() });
    assert_eq!(version_after(&new, 2).await, 8);
    assert_eq!(old.read(2).await.unwrap_err().code, Code::UnknownVersion);
}

#[tokio::test]
async fn the_first_tick_after_a_full_stop_shuts_out_the_old_release() {
    let ticks = InMemory::default();
    let old = ClusterLayout { cluster_version: 1, ..first_layout() };
    let format = deltaflow_wire::Format::tagged("tick with its layout");
    ticks.0.lock().push(format.encode(&(&old, Bytes::from("unchained"))));
    let (sequencer, current) = node(&ticks, old);
    sequencer.append(1, "chained".into()).await.unwrap();
    assert_eq!(sequencer.read(0).await.unwrap(), ["unchained", "chained"]);
    assert_eq!(current.get().check_release(2).unwrap_err().code, Code::UnknownVersion);
}

#[tokio::test]
async fn the_first_release_can_read_the_cluster_version_of_a_chained_tick() {
    let ticks = InMemory::default();
    let (sequencer, _) = node(&ticks, first_layout());
    for index in 0..2 {
        sequencer.append(index, "tick".into()).await.unwrap();
        assert_eq!(sequencer.read(index).await.unwrap(), ["tick"]);
    }
    let stored = ticks.0.lock()[1].clone();
    let format = deltaflow_wire::Format::tagged("tick with its layout");
    let (layout, _): (ClusterLayout, Bytes) = format.decode(&stored).unwrap();
    assert_eq!(layout.check_release(1).unwrap_err().code, Code::UnknownVersion);
}

#[test]
fn a_change_that_could_lose_data_is_refused() {
    let refusal = |edit: fn(&mut ClusterLayout)| {
        let mut next = second_layout();
        edit(&mut next);
        first_layout().check_successor(&next).unwrap_err().message
    };
    first_layout().check_successor(&second_layout()).unwrap();
    assert!(refusal(|next| next.stores.swap(0, 1)).contains("end of the list"));
    assert!(refusal(|next| next.retired_stores.extend([1, 2])).contains("only one store"));
    assert!(refusal(|next| next.retired_stores.extend([1])).contains("three stores must stay"));
    assert!(refusal(|next| next.witnesses[1] = "e:1".into()).contains("only one of the `witnesses`"));
}

#[test]
fn zones_are_part_of_the_layout_only_if_there_are_any() {
    let keys = r#"0|2|0|0|["a:1", "b:1", "c:1"]|none|[]|none|["a:1", "b:1", "c:1"] as witnesses|[]"#;
    assert_eq!(first_layout().origin(), xxh3_64(keys.replace('|', "\n").as_bytes()));

    let zoned = |version, zones: &str| {
        let store_zones = zones.chars().map(String::from).enumerate().collect();
        ClusterLayout { version, store_zones, ..first_layout() }
    };
    assert_ne!(zoned(0, "abc").cluster_id("test"), first_layout().cluster_id("test"));
    assert!(zoned(0, "abc").check_against(&first_layout()).unwrap_err().message.contains("`zones`"));
    first_layout().check_successor(&zoned(1, "abc")).unwrap();
    for too_few in ["aab", "ab"] {
        assert!(first_layout().check_successor(&zoned(1, too_few)).unwrap_err().message.contains("three `zones`"));
    }
}

#[tokio::test]
async fn a_reader_goes_no_further_once_the_log_has_lost_a_tick_that_it_read() {
    let ticks = InMemory::default();
    let write = async |index, text: &'static str| node(&ticks, first_layout()).0.append(index, text.into()).await;
    let (reader, _) = node(&ticks, first_layout());
    write(0, "first").await.unwrap();
    write(1, "lost").await.unwrap();
    reader.read(0).await.unwrap();

    ticks.0.lock().pop();
    assert_eq!(reader.head().await.unwrap_err().code, Code::Damaged);
    write(1, "rival").await.unwrap();
    write(2, "after the rival").await.unwrap();
    for from in [1, 2] {
        assert_eq!(reader.read(from).await.unwrap_err().code, Code::Damaged);
    }
}
