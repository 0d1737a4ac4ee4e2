//! The clients that change the catalog, and watch it.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, ensure};
use itertools::Itertools;

use super::reader::read_once;
use super::subscriber::listen;
use super::{Client, nap};
use crate::record::{Event, Protocol, Reading};
use crate::schema::{CREATABLE, DROP_TABLES, STANDING, TABLES, VIEWS, View};

pub(super) async fn set_up(mut client: Client) -> Result<()> {
    for script in [DROP_TABLES, TABLES] {
        let (exchange, _) = client.insist(script).await;
        ensure!(exchange.succeeded(), "the tables were refused: {}", exchange.body);
    }
    let is_cluster = client.shared.gateways.len() > 1;
    create(&mut client, STANDING.iter().map(|view| view.name.to_owned()).collect()).await;
    client.shared.record(Event::Began { is_cluster });
    Ok(())
}

/// Makes copies of views in pairs, each pair by one script, and drops them some seconds later.
pub(super) async fn churn(mut client: Client) {
    let mut pairs = VecDeque::new();
    loop {
        let number = client.shared.fresh_number();
        let pair =
            ['a', 'b'].map(|half| format!("{}__{number}{half}", CREATABLE[client.rng.usize(..CREATABLE.len())].name));
        create(&mut client, pair.to_vec()).await;
        pairs.push_back(pair.clone());
        read_once(&mut client, &pair[0], Reading::Latest).await;
        let older = pairs[client.rng.usize(..pairs.len())].clone();
        listen(&mut client, Protocol::Ndjson, &older, None, Duration::from_millis(700), false).await;
        if pairs.len() > 5
            && let Some(oldest) = pairs.pop_front()
        {
            read_once(&mut client, &oldest[1], Reading::Latest).await;
            drop_views(&mut client, oldest.to_vec()).await;
        }
    }
}

pub(super) async fn list(mut client: Client) {
    loop {
        let exchange = client.sql("SHOW MATERIALIZED VIEWS").await;
        client.shared.record(Event::Listed(exchange));
        nap(client.rng.u64(..400)).await;
    }
}

async fn create(client: &mut Client, views: Vec<String>) {
    let statement =
        |name: &String| format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {}", VIEWS[View::index_of(name)].sql);
    let script = views.iter().map(statement).join(";\n");
    let (exchange, in_doubt) = client.insist(&script).await;
    client.shared.record(Event::Created { views, in_doubt, exchange });
}

async fn drop_views(client: &mut Client, views: Vec<String>) {
    client.shared.record(Event::Dropping { views: views.clone() });
    let (exchange, _) = client.insist(&format!("DROP MATERIALIZED VIEW IF EXISTS {}", views.join(", "))).await;
    client.shared.record(Event::Dropped { views, exchange });
}
