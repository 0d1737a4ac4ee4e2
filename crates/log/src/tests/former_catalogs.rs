//! A writer remembers what names meant at earlier times, within a bounded memory.

use deltaflow_catalog::NameEdit;

use super::*;

/// A table with many columns of long names. The definitions of 20 of them fill the memory for former catalogs.
fn wide_table(id: u64) -> Table {
    let field = |column| Field { name: format!("column_{column:0150}"), ty: Type::Int8, nullable: true };
    Table::new(TableId(id), "wide", (0..1600).map(field).collect())
}

#[tokio::test(start_paused = true)]
async fn large_former_catalogs_are_freed_but_what_their_names_meant_is_remembered() {
    let server = Server::start(Memory::default().log(), RuntimeClock::from(START));
    let mut versions = Vec::new();
    for _ in 0..30 {
        let id = server.writer.head().await.unwrap().catalog.next_id();
        server.create(wide_table(id)).await;
        let head = server.writer.head().await.unwrap();
        versions.push((head.time, id, head.catalog.version()));
        server.edit(Edit::Drop("wide".into())).await;
    }
    let kept = versions.iter().filter(|&&(time, _, version)| server.writer.catalog_at(time).version() == version);
    assert!((15..=21).contains(&kept.count()));
    for (time, id, version) in versions {
        assert_eq!(server.writer.id_at("wide", time), Some(id));
        assert!(server.writer.catalog_at(time).version() >= version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_passed_to_another_table_and_back_is_remembered_without_its_catalog() {
    let server = Server::with(scans()).await;
    let rename = |from: &str, to: &str| server.edit(Edit::Names(NameEdit::Rename { from: from.into(), to: to.into() }));
    let create = async || server.create(wide_table(server.writer.head().await.unwrap().catalog.next_id())).await;
    let before = server.writer.head().await.unwrap();
    create().await;
    rename("scans", "aside").await;
    rename("wide", "scans").await;
    let between = server.writer.head().await.unwrap();
    server.edit(Edit::Drop("scans".into())).await;
    rename("aside", "scans").await;
    for _ in 0..25 {
        create().await;
        server.edit(Edit::Drop("wide".into())).await;
    }
    assert_eq!(server.writer.catalog_at(between.time).get("scans").unwrap().id(), SCANS.0, "it is a later catalog");
    assert_eq!(server.writer.id_at("scans", before.time), Some(SCANS.0));
    assert_eq!(server.writer.id_at("scans", between.time), Some(before.catalog.next_id()));
}
