//! Nexmark's auction site. The events are the `nexmark` crate's, and the queries are in `nexmark.sql`.

use deltaflow_model::{Type, ValueRef};
use deltaflow_scalar::text;
use nexmark::EventGenerator;
use nexmark::config::NexmarkConfig;
use nexmark::event::{Auction, Bid, Event, Person};

use super::{Query, Suite, Table};

const PERSON: &str = "id bigint PRIMARY KEY, name text, email_address text, credit_card text, city text, state text,
    date_time timestamp, extra text";
const AUCTION: &str = "id bigint PRIMARY KEY, item_name text, description text, initial_bid bigint, reserve bigint,
    date_time timestamp, expires timestamp, seller bigint, category bigint, extra text";
const BID: &str =
    "auction bigint, bidder bigint, price bigint, channel text, url text, date_time timestamp, extra text";
const SIDE_INPUT: &str = "key bigint PRIMARY KEY, value text";

/// Half a minute before a midnight, so that the daily reports have two days.
const FIRST_EVENT_MS: u64 = 1_798_761_570_000;

/// So many `events`, dated as if so many happened each second.
pub fn nexmark(events: usize, per_second: usize) -> Suite {
    let config = NexmarkConfig {
        base_time: FIRST_EVENT_MS,
        first_rate: per_second,
        next_rate: per_second,
        ..Default::default()
    };
    let mut people = Vec::new();
    let mut auctions = Vec::new();
    let mut bids = Vec::new();
    let time = |ms: u64| text::to_string(ValueRef::Word(ms as i64 * 1000), Type::Timestamp);
    for event in EventGenerator::new(config).take(events) {
        let at = time(event.timestamp());
        match event {
            Event::Person(Person { id, name, email_address, credit_card, city, state, extra, .. }) => {
                people.push(format!("{id}|{name}|{email_address}|{credit_card}|{city}|{state}|{at}|{extra}|"));
            }
            Event::Auction(auction) => {
                let Auction { id, item_name, description, initial_bid, reserve, seller, category, extra, .. } = auction;
                let item = format!("{id}|{item_name}|{description}");
                let expires = time(auction.expires);
                auctions.push(format!("{item}|{initial_bid}|{reserve}|{at}|{expires}|{seller}|{category}|{extra}|"));
            }
            Event::Bid(Bid { auction, bidder, price, channel, url, extra, .. }) => {
                bids.push(format!("{auction}|{bidder}|{price}|{channel}|{url}|{at}|{extra}|"));
            }
        }
    }
    let tables = vec![
        Table::new("side_input", SIDE_INPUT, 1, (0..1000).map(|key| format!("{key}|value {key}|"))),
        Table::new("person", PERSON, 1, people),
        Table::new("auction", AUCTION, 1, auctions),
        Table::new("bid", BID, 0, bids),
    ];
    Suite { tables, queries: include_str!("nexmark.sql").split("\n-- ").skip(1).map(query).collect() }
}

fn query(entry: &str) -> Query {
    let (heading, sql) = entry.split_once('\n').expect("a query follows its heading");
    let (name, _) = heading.split_once(':').expect("a heading begins with a name");
    let sql = sql.trim().trim_end_matches(';');
    Query { name: name.into(), sql: sql.into(), in_postgres: without_window_tables(sql) }
}

/// PostgreSQL has no `TUMBLE`, `HOP` or `SESSION`, so each is spelt out.
fn without_window_tables(sql: &str) -> String {
    let sliding = |table: &str, step: u32| {
        format!(
            "(SELECT *, window_start + '10 s' AS window_end FROM {table}, date_bin('{step} s', date_time, 'epoch') last,
                generate_series(last, last - interval '9 s', '-{step} s') window_start)"
        )
    };
    let sessions = "(SELECT *, min(date_time) OVER run AS window_start, max(date_time) OVER run + '10 s' AS window_end
        FROM (SELECT *, count(*) FILTER (WHERE gap >= '10 s') OVER (PARTITION BY bidder ORDER BY date_time) AS gaps
            FROM (SELECT *, date_time - lag(date_time) OVER (PARTITION BY bidder ORDER BY date_time) AS gap FROM bid) b) b
        WINDOW run AS (PARTITION BY bidder, gaps))";
    let tumble =
        |sql: String, table| sql.replace(&format!("TUMBLE({table}, date_time, '10 seconds')"), &sliding(table, 10));
    ["person", "auction", "bid"]
        .into_iter()
        .fold(sql.into(), tumble)
        .replace("HOP(bid, date_time, '2 seconds', '10 seconds')", &sliding("bid", 2))
        .replace("SESSION(bid, date_time, '10 seconds', bidder)", sessions)
}
