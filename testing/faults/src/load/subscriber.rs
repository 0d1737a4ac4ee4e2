//! The clients that subscribe.

use std::mem::take;
use std::time::{Duration, Instant};

use super::{Client, Stream, nap};
use crate::record::{Event, Millis, Protocol};
use crate::schema::{LIVE, STANDING};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Habit {
    /// Follows every view, and resumes where it left off.
    Faithful,
    /// Keeps opening new subscriptions to a few views.
    Fresh,
    /// Resumes after times that others were told, up to a minute ago and more.
    Rewinding,
    /// Stops reading, at times for longer than a gateway will wait.
    Sleepy,
}

/// Each subscription goes by one of the protocols, so that what one began another resumes.
pub(super) async fn subscribe(mut client: Client, habit: Habit, protocols: &[Protocol]) {
    let all: Vec<String> = STANDING.iter().map(|view| view.name.to_owned()).collect();
    let mut position = None;
    loop {
        let some = client.rng.choose_multiple(all.iter().cloned(), 3);
        let (views, after, millis) = match habit {
            Habit::Faithful => (&all, position, client.rng.u64(..20_000)),
            Habit::Fresh => (&some, None, client.rng.u64(..500)),
            Habit::Rewinding => (&some, client.shared.some_complete_time(&mut client.rng), client.rng.u64(..3_000)),
            Habit::Sleepy => (&all, position, 60_000),
        };
        let protocol = protocols[client.rng.usize(..protocols.len())];
        let duration = Duration::from_millis(millis);
        position = listen(&mut client, protocol, views, after, duration, habit == Habit::Sleepy).await;
        client.move_on();
        nap(if habit == Habit::Rewinding { 1_000 } else { 30 }).await;
    }
}

/// Subscribes to one query after another. It follows each through a few gateways in turn, resuming where it left off.
pub(super) async fn subscribe_to_queries(mut client: Client) {
    loop {
        let view = [LIVE[client.rng.usize(..LIVE.len())].0.to_owned()];
        let mut position = None;
        for _ in 0..client.rng.usize(1..6) {
            let protocol = if client.rng.bool() { Protocol::Ndjson } else { Protocol::Events };
            let duration = Duration::from_millis(client.rng.u64(..4_000));
            position = listen(&mut client, protocol, &view, position, duration, false).await;
            client.move_on();
            nap(client.rng.u64(30..1_000)).await;
        }
    }
}

/// Follows one subscription for a while, and returns the time to resume after, if it can be resumed.
pub(super) async fn listen(
    client: &mut Client,
    protocol: Protocol,
    views: &[String],
    after: Option<Millis>,
    duration: Duration,
    is_sleepy: bool,
) -> Option<Millis> {
    let (exchange, stream) = Stream::open(client, protocol, views, after).await;
    let subscription = client.shared.fresh_number();
    let is_gone = exchange.status == Some(410);
    client.shared.record(Event::Subscribed { subscription, protocol, views: views.to_vec(), after, exchange });
    let Some(mut stream) = stream else { return after.filter(|_| !is_gone) };

    let opened = Instant::now();
    let mut position = after;
    let mut lines = Vec::new();
    while let Some(more) = stream.next_lines(client).await {
        for mut line in more.into_iter().filter(|line| line.get("columns").is_none()) {
            if line["view"] == "query" {
                line["view"] = views[0].as_str().into();
            }
            let complete = line["complete"].as_i64();
            let is_change = line["view"].is_string();
            lines.push(line);
            if !is_change {
                client.shared.record(Event::Heard { subscription, lines: take(&mut lines) });
            }
            position = complete.or(position);
            if let Some(time) = complete.filter(|_| views.len() == STANDING.len()) {
                client.shared.note_complete(time);
            }
        }
        if position != after && opened.elapsed() > duration {
            break;
        }
        if is_sleepy && client.rng.u8(..100) == 0 {
            nap(client.rng.u64(..45_000)).await;
        }
    }
    position
}
