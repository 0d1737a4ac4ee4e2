//! The clients that read a view once, in each of the ways there are.

use super::postgres::Session;
use super::{Client, nap};
use crate::record::{Event, Exchange, Line, Millis, Reading};
use crate::schema::{CREATABLE, STANDING, VIEWS, View};

pub(super) async fn read(mut client: Client) {
    loop {
        let past = client.shared.some_complete_time(&mut client.rng);
        let (how, views) = match (client.rng.u8(..10), past) {
            (0, _) => (Reading::Query, CREATABLE),
            (1, _) => (Reading::Select, STANDING),
            (2..5, Some(time)) => (Reading::AsOf(time), STANDING),
            _ => (Reading::Latest, STANDING),
        };
        let view = views[client.rng.usize(..views.len())].name;
        read_once(&mut client, view, how).await;
        nap(client.rng.u64(..60)).await;
    }
}

/// Asks only for views that stand still between stamps, since the time of the answer must be guessed.
pub(super) async fn read_by_postgres(mut client: Client) {
    let views: Vec<_> = STANDING.iter().filter(|view| !view.changes_with_time()).collect();
    loop {
        let view = views[client.rng.usize(..views.len())].name;
        if !read_once(&mut client, view, Reading::Postgres).await || client.rng.bool() {
            client.move_on();
        }
        nap(client.rng.u64(..100)).await;
    }
}

/// Reads views from a restored engine. They must be as they were at the backup's time, which is recorded as the
/// answer's time.
pub(super) async fn read_restored(mut client: Client, address: &str, time: Millis, began_after: Line) {
    for view in STANDING.iter().filter(|view| !view.changes_with_time()) {
        let mut exchange = loop {
            match client.get_from(address, &format!("/v1/views/{}", view.name)).await {
                exchange if exchange.is_in_doubt() => nap(50).await,
                exchange => break Exchange { began_after, ..exchange },
            }
        };
        exchange.body["time"] = time.into();
        client.shared.record(Event::Read { view: view.name.to_owned(), how: Reading::Restored, exchange });
    }
}

/// The one-off queries see the tables themselves, which a view that is kept in memory might outlive.
pub(super) async fn read_everything(mut client: Client) {
    for view in STANDING {
        read_from_each_gateway(&mut client, view.name, Reading::Latest).await;
        read_from_each_gateway(&mut client, view.name, Reading::Query).await;
    }
}

pub(super) async fn read_from_each_gateway(client: &mut Client, view: &str, how: Reading) {
    for gateway in 0..client.shared.gateways.len() {
        loop {
            client.gateway = gateway;
            if read_once(client, view, how).await {
                break;
            }
            nap(50).await;
        }
    }
}

/// Tells whether there was a definite answer.
pub(super) async fn read_once(client: &mut Client, view: &str, how: Reading) -> bool {
    let exchange = match how {
        Reading::Latest => client.get(&format!("/v1/views/{view}")).await,
        Reading::AsOf(time) => client.get(&format!("/v1/views/{view}?as_of={time}")).await,
        Reading::Select => client.sql(&format!("SELECT * FROM {view}")).await,
        Reading::Query => client.sql(VIEWS[View::index_of(view)].sql).await,
        Reading::Sunk | Reading::Restored => unreachable!("those are not asked of a gateway"),
        Reading::Postgres => match Session::open(client).await {
            Some(session) => session.query(client, &format!("SELECT * FROM {view}")).await,
            None => client.begin(),
        },
    };
    let is_definite = !exchange.is_in_doubt();
    client.shared.record(Event::Read { view: view.to_owned(), how, exchange });
    is_definite
}
