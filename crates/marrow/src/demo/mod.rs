//! `deltaflow demo`: Marrow's 600 views under live traffic, and the story of one truck after another.
//!
//! A truck with overdue parcels is out of signal, so its route tops the list of delayed routes. When it reconnects,
//! its five-hour-old scans show that it delivered them. The route drops, and an hour long past is corrected.

mod board;
mod buttons;
mod screen;
mod story;

use std::cell::RefCell;
use std::time::Duration;

use anstream::println;
use anyhow::Result;
use deltaflow_client::{ApiClient, ViewSubscription};
use futures::future::OptionFuture;
use tokio::time::{MissedTickBehavior, interval, sleep};

use self::board::Board;
pub use self::buttons::Nodes;
use self::screen::Screen;
use crate::MarrowSchema;
use crate::clock::now_ms;
use crate::figures::grouped;
use crate::sender::{self, LOADING, STREAMING};
use crate::traffic::{ParcelTraffic, TrafficLane};

/// The ordinary traffic has no backlogs in the demo, so every correction on the screen comes from the demo's own
/// trucks.
const OTHER_BACKLOGS: u64 = 0;
const FRAME: Duration = Duration::from_millis(200);

/// The settings of a demo, which runs against an engine that is running and empty.
pub struct Demo {
    /// Each gateway's address.
    pub http: Vec<String>,
    /// The address of the PostgreSQL protocol, which the demo shows to the user.
    pub pg: String,
    /// The rate of the live traffic, in scans a second.
    pub rate: u64,
    /// How long the demo runs. With `None` it runs until its future is dropped.
    pub length: Option<Duration>,
}

impl Demo {
    /// Runs the demo. If a cluster's `nodes` are given, the board's buttons can kill them.
    pub async fn run(&self, nodes: Option<&impl Nodes>) -> Result<()> {
        let client = ApiClient::new(self.http.clone(), None)?;
        let traffic =
            ParcelTraffic { trucks: OTHER_BACKLOGS, ..ParcelTraffic::new(self.rate, MarrowSchema::default()) };
        set_up(&client, traffic).await?;

        let board = RefCell::new(Board::default());
        let stream = traffic.stream(now_ms(), 0..u64::MAX, TrafficLane::ONLY);
        let producers = sender::pool(&client, STREAMING);
        tokio::select! {
            outcome = sender::send(producers, traffic, stream, |sent| board.borrow_mut().note(&sent)) => outcome,
            outcome = follow(&client, &board) => outcome,
            outcome = story::tell(&client, &board) => outcome,
            Some(outcome) = OptionFuture::from(nodes.map(|nodes| buttons::strike(&client, &board, nodes))) => outcome,
            outcome = self.show(&board) => outcome,
            () = sleep(self.length.unwrap_or(Duration::MAX)) => Ok(()),
        }
    }

    async fn show(&self, board: &RefCell<Board>) -> Result<()> {
        let mut screen = Screen::open(self)?;
        let mut frames = interval(FRAME);
        frames.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            frames.tick().await;
            screen.draw(&board.borrow())?;
        }
    }
}

async fn set_up(client: &ApiClient, traffic: ParcelTraffic) -> Result<()> {
    let began_ms = now_ms();
    client.sql(&(traffic.schema.sql() + buttons::BOARD_SQL)).await?;
    println!("Created Marrow's tables and {} views in {} ms.", traffic.schema.views, now_ms().saturating_sub(began_ms));
    let mut rows = 0;
    let producers = sender::pool(client, LOADING);
    sender::send(producers, traffic, traffic.opening(now_ms(), TrafficLane::ONLY), |sent| {
        rows += sent.applied.receipt.accepted
    })
    .await?;
    println!("Loaded {} rows: the hubs, the routes, and the parcels that are under way.", grouped(rows));
    // The traffic would otherwise begin by queueing behind the load.
    client.read(board::DELAYED_ROUTES, None).await.map(drop)
}

async fn follow(client: &ApiClient, board: &RefCell<Board>) -> Result<()> {
    let mut subscription = ViewSubscription::new(client.clone(), "*");
    loop {
        match subscription.next().await {
            Ok(progress) => board.borrow_mut().apply(&progress, now_ms())?,
            // A visitor may have created, dropped or suspended a view, which is no reason to end the demo.
            Err(_) => {
                subscription = ViewSubscription::new(client.clone(), "*");
                let opening = subscription.next().await?;
                board.borrow_mut().start_again(&opening, now_ms())?;
            }
        }
    }
}
