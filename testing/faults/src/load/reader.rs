//! The clients that read a view once, in each of the ways there are.

use std::time::{Duration, Instant};

use super::postgres::Session;
use super::{Client, nap};
use crate::record::{Event, Exchange, Line, Millis, Reading};
use crate::schema::{CREATABLE, KEYED, STANDING, VIEWS, View};

/// How old a stale lookup allows its answer to be. It is shorter than most faults, so the engine must often refuse.
const MAX_STALENESS: Duration = Duration::from_millis(300);
/// The query `few_tills`, as a filter.
const FEW_TILLS: &str = "/v1/views/tills?where.till=gte.1&where.till=lte.3";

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

/// Reads by key, at the latest time or with a bound on staleness.
pub(super) async fn look_up(mut client: Client) {
    // The times that this client was told, and when.
    let mut told: Vec<(Instant, Millis)> = Vec::new();
    loop {
        let query = &KEYED[client.rng.usize(..KEYED.len())];
        let (how, exchange) = if client.rng.bool() {
            (Reading::Lookup, client.sql(query.sql).await)
        } else {
            look_up_stale(&mut client, query, &told).await
        };
        told.extend(exchange.time().map(|time| (Instant::now(), time)));
        client.shared.record(Event::Read { view: query.name.to_owned(), how, exchange });
        if client.rng.u8(..4) == 0 {
            client.move_on();
        }
        nap(client.rng.u64(..40)).await;
    }
}

/// Runs a prepared lookup again and again on one connection, whose kept plan must hold while nodes and views come and go.
pub(super) async fn look_up_prepared(mut client: Client) {
    // The time of an answer must be guessed, as in `read_by_postgres`.
    let queries: Vec<_> = KEYED.iter().filter(|query| !query.changes_with_time()).collect();
    loop {
        let query = queries[client.rng.usize(..queries.len())];
        if let Some(session) = Session::open(&client).await
            && let Some(Ok(prepared)) = client.in_time(session.statements.prepare(query.sql)).await
        {
            for _ in 0..client.rng.usize(3..50) {
                let exchange = session.query(&mut client, &prepared).await;
                let is_in_doubt = exchange.is_in_doubt();
                client.shared.record(Event::Read { view: query.name.to_owned(), how: Reading::Postgres, exchange });
                if is_in_doubt {
                    break;
                }
                nap(client.rng.u64(..100)).await;
            }
        }
        client.move_on();
        nap(50).await;
    }
}

/// The answer must include what the client knew before the allowed age, and the rest if the client asks for that.
async fn look_up_stale(client: &mut Client, query: &View, told: &[(Instant, Millis)]) -> (Reading, Exchange) {
    let age = format!("{}ms", MAX_STALENESS.as_millis());
    let long_known = told.iter().filter(|(at, _)| at.elapsed() > MAX_STALENESS).map(|(_, time)| *time).max();
    match told.iter().map(|(_, time)| *time).max() {
        Some(latest) if query.name == "few_tills" => {
            let path = format!("{FEW_TILLS}&max_staleness={age}&not_before={latest}");
            (Reading::StaleLookup(latest), client.get(&path).await)
        }
        _ => {
            let script = format!("SET max_staleness = '{age}'; {}", query.sql);
            (Reading::StaleLookup(long_known.unwrap_or(0)), client.sql(&script).await)
        }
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
        Reading::Query | Reading::Lookup => client.sql(VIEWS[View::index_of(view)].sql).await,
        Reading::StaleLookup(_) => unreachable!("its request has bounds of its own"),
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
