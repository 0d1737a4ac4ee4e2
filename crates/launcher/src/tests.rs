use clap::Parser;

use crate::{Roster, Shape};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    shape: Shape,
}

fn roster(flags: &str) -> anyhow::Result<Roster> {
    let Flags { shape } = Flags::parse_from(["up"].into_iter().chain(flags.split_whitespace()));
    shape.roster("test".into(), 32, |_| "127.0.0.1".into())
}

#[test]
fn twelve_nodes_can_lose_any_one() {
    let Roster { etcd, stores, sequencers, gateways, workers, .. } = roster("--nodes 12").unwrap();
    assert_eq!([etcd, stores, sequencers, gateways, workers].map(|nodes| nodes.len()), [3, 3, 2, 2, 2]);
    assert!(roster("--nodes 11").unwrap_err().to_string().starts_with("11 nodes are too few"));
}

#[test]
fn more_nodes_make_wider_cells_and_spares() {
    let roster = roster("--nodes 24").unwrap();
    assert_eq!((roster.workers.len(), roster.processes_per_cell()), (14, 6));
}

#[test]
fn a_bucket_and_the_users_etcd_replace_nodes() {
    let roster = roster("--bucket s3://log --etcd-urls http://etcd:2379").unwrap();
    assert_eq!((roster.nodes().count(), roster.sequencers.len()), (7, 3));
    assert_eq!(roster.etcd_client_urls(), ["http://etcd:2379"]);
}

#[test]
fn a_roster_survives_its_file() {
    let roster = roster("--nodes 13").unwrap();
    assert_eq!(toml::from_str::<Roster>(&toml::to_string(&roster).unwrap()).unwrap(), roster);
}
