//! Handles the buttons on the console's board. Presses arrive as rows of one table, and the demo's announcements are
//! written to another.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use deltaflow_client::ApiClient;
use tokio::time::sleep;

use super::board::Board;

pub(super) const BOARD_SQL: &str = include_str!("../../sql/board.sql");
pub(super) const REQUESTS: &str = "board_requests";
const LOOK_EVERY: Duration = Duration::from_millis(20);
const TIME_DEAD: Duration = Duration::from_secs(8);

/// The processes of a cluster, which the demo may kill and restart.
pub trait Nodes {
    /// Kills the node called `name`.
    fn kill(&self, name: &str) -> impl Future<Output = Result<()>>;

    /// Starts the node called `name` again, and returns once it has caught up.
    fn revive(&self, name: &str) -> impl Future<Output = Result<()>>;
}

/// An action, and the node that it concerns, if any.
pub(super) type ButtonRequest = (String, Option<String>);

pub(super) struct Announcement<'a> {
    pub topic: &'a str,
    pub words: String,
    pub route: Option<i32>,
    /// Whether the button for this topic should be enabled.
    pub takes_requests: bool,
}

impl Announcement<'_> {
    pub(super) async fn publish(self, client: &ApiClient) -> Result<()> {
        let Self { topic, words, route, takes_requests } = self;
        let words = words.replace('\'', "''");
        let route = route.map_or("NULL".into(), |route| route.to_string());
        let insert = format!("INSERT INTO demo_news VALUES ('{topic}', '{words}', {route}, {takes_requests})");
        client.sql(&insert).await.map(drop)
    }
}

/// Waits for someone to ask for `action`, from now on.
pub(super) fn asked(board: &RefCell<Board>, action: &str) -> impl Future<Output = Option<String>> {
    board.borrow_mut().requests.remove(action);
    async move {
        loop {
            if let Some(node) = board.borrow_mut().requests.remove(action) {
                return node;
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

/// Kills whichever node is asked for, one at a time, and brings each back.
pub(super) async fn strike(client: &ApiClient, board: &RefCell<Board>, nodes: &impl Nodes) -> Result<()> {
    let say =
        |words, takes_requests| Announcement { topic: "node", words, route: None, takes_requests }.publish(client);
    let mut words = "Every node is up. Kill one, and watch the board not notice.".to_string();
    loop {
        let request = asked(board, "kill");
        say(words, true).await?;
        let name = request.await.unwrap_or_default();
        if let Err(error) = nodes.kill(&name).await {
            words = format!("{error:#}");
            continue;
        }
        say(format!("{name} is dead, by kill -9. The others carry on."), false).await?;
        sleep(TIME_DEAD).await;
        say(format!("{name} is starting again, and catching up."), false).await?;
        nodes.revive(&name).await?;
        words = format!("{name} has caught up, and every node is up again.");
    }
}
