//! `deltaflow watch`: a view as a live table in the terminal.
//!
//! The subscription only says how far the view is complete. The rows are then read again, because only the engine knows
//! the view's order, which can change although no row does.

use std::time::Duration;

use anyhow::Result;
use console::{Alignment, Term, measure_text_width, pad_str, style, truncate_str};
use itertools::Itertools;
use serde_json::value::RawValue;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use crate::{ApiClient, ConnectOptions, ViewSubscription, now_ms};

const FRAME: Duration = Duration::from_millis(250);
const STALE_MS: u64 = 1000;
const SOURCE_WARNING: &str = "the rows may be out of date; see SHOW SOURCES";

/// The arguments of `deltaflow watch`.
#[derive(Clone, Debug, clap::Args)]
pub struct WatchOptions {
    /// A materialized view.
    view: String,
    #[command(flatten)]
    target: ConnectOptions,
}

/// What is on the screen.
struct WatchedTable {
    lines: Vec<String>,
    /// The latest time at which the view is known to have had these rows.
    complete: u64,
    /// When that became known. No wrong clock can make the rows seem younger than this.
    confirmed_at: Instant,
    /// Whether one of the view's sources is failing or paused.
    is_stale: bool,
}

/// Shows the view until interrupted. A terminal is redrawn in place, and a pipe gets the whole table after each change.
pub async fn run(WatchOptions { view, target }: WatchOptions) -> Result<()> {
    let client = target.connect().await?;
    let (shown, to_show) = watch::channel(None);
    // The screen is drawn apart from the reading, so that it turns stale while a read waits.
    tokio::select! {
        outcome = follow(&client, &view, shown) => outcome,
        outcome = draw(&view, to_show) => outcome,
    }
}

/// Keeps `shown` up to date, until the subscription ends.
async fn follow(client: &ApiClient, view: &str, shown: watch::Sender<Option<WatchedTable>>) -> Result<()> {
    let mut subscription = ViewSubscription::new(client.clone(), view).starting_again();
    let opening = subscription.next().await?;
    let mut complete = opening.complete;
    let mut is_stale = opening.is_stale;
    let mut confirmed_at = Instant::now();
    let mut table = None;
    loop {
        let lines = match table.take() {
            Some(lines) => Ok(lines),
            None => read(client, view, complete).await,
        };
        // An error is shown instead of the rows, and the view is read again, since it may recover without a change.
        table = lines.as_ref().ok().cloned();
        let lines = lines.unwrap_or_else(|error| format!("{error:#}").lines().map(|line| text_cell(line).0).collect());
        shown.send_replace(Some(WatchedTable { lines, complete, confirmed_at, is_stale }));

        let next_frame = Instant::now() + FRAME;
        while let Ok(progress) = timeout_at(next_frame, subscription.next()).await {
            let progress = progress?;
            table.take_if(|_| progress.complete != complete);
            complete = progress.complete;
            is_stale = progress.is_stale;
            confirmed_at = Instant::now();
        }
    }
}

async fn draw(view: &str, mut to_show: watch::Receiver<Option<WatchedTable>>) -> Result<()> {
    let terminal = Term::buffered_stdout();
    let mut drawn = Vec::new();
    let mut was_stale = false;
    loop {
        timeout(FRAME, to_show.changed()).await.ok();
        let Some(table) = &*to_show.borrow_and_update() else { continue };
        if terminal.is_term() {
            let (height, width) = terminal.size();
            let heading = heading(view, table);
            let lines = [&heading].into_iter().chain(&table.lines).take(usize::from(height).max(2) - 1);
            terminal.clear_last_lines(drawn.len())?;
            drawn = lines.map(|line| truncate_str(line, width.into(), "…").into_owned()).collect();
            terminal.write_line(&drawn.join("\n"))?;
        } else if drawn != table.lines {
            drawn.clone_from(&table.lines);
            terminal.write_line(&format!("{}\n", drawn.join("\n")))?;
        }
        terminal.flush()?;
        if !std::mem::replace(&mut was_stale, table.is_stale) && table.is_stale && !terminal.is_term() {
            eprintln!("warning: {SOURCE_WARNING}");
        }
    }
}

fn heading(view: &str, table: &WatchedTable) -> String {
    if table.is_stale {
        return format!("{}  {}, {SOURCE_WARNING}", style(view).bold(), style("STALE").red().bold());
    }
    let age_ms = now_ms().saturating_sub(table.complete).max(table.confirmed_at.elapsed().as_millis() as u64);
    let state = if age_ms > STALE_MS { style("STALE").red().bold() } else { style("live").green() };
    format!("{}  {state}, {age_ms} ms old", style(view).bold())
}

/// Formats the view's rows at `time` as lines.
async fn read(client: &ApiClient, view: &str, time: u64) -> Result<Vec<String>> {
    let answer = client.read_as::<Box<RawValue>>(view, Some(time)).await?;
    let names = answer.columns.iter().map(|column| text_cell(&column.name)).collect();
    let values = answer.rows.iter().map(|row| row.iter().map(|value| cell(value)).collect_vec());
    let rows = [names].into_iter().chain(values).collect_vec();
    let widest = |column: usize| rows.iter().map(|row| measure_text_width(&row[column].0)).max().unwrap_or(0);
    let widths = (0..rows[0].len()).map(widest).collect_vec();
    let line = |row: &Vec<(String, Alignment)>| {
        let cells = row.iter().zip(&widths).map(|((text, side), &width)| pad_str(text, width, *side, None));
        cells.format("  ").to_string().trim_end().to_owned()
    };
    Ok(rows.iter().map(line).collect())
}

/// Formats one value. Any but a string is shown as the engine wrote it, so that no number is rounded.
fn cell(value: &RawValue) -> (String, Alignment) {
    match serde_json::from_str::<String>(value.get()) {
        Ok(text) => text_cell(&text),
        Err(_) => (text_cell(value.get()).0, Alignment::Right),
    }
}

/// Control characters are removed, so that a row's text cannot send commands to the terminal.
fn text_cell(text: &str) -> (String, Alignment) {
    (text.replace(char::is_control, " "), Alignment::Left)
}
