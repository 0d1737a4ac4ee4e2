//! `deltaflow watch`: a view as a live table in the terminal.
//!
//! The subscription only signals that the view has changed. The rows are then read again, because only the engine knows
//! the view's order.

use std::time::Duration;

use anyhow::Result;
use console::{Alignment, Term, measure_text_width, pad_str, style, truncate_str};
use itertools::Itertools;
use serde_json::Value;
use tokio::time::{Instant, timeout_at};

use crate::{ApiClient, ConnectOptions, ViewSubscription, now_ms};

const FRAME: Duration = Duration::from_millis(250);
const STALE_MS: u64 = 1000;

/// The arguments of `deltaflow watch`.
#[derive(Clone, Debug, clap::Args)]
pub struct WatchOptions {
    /// A materialized view.
    view: String,
    #[command(flatten)]
    target: ConnectOptions,
}

/// Shows the view until interrupted. A terminal is redrawn in place, and a pipe gets the whole table after each change.
pub async fn run(WatchOptions { view, target }: WatchOptions) -> Result<()> {
    let client = target.connect().await?;
    let terminal = Term::buffered_stdout();
    let mut subscription = ViewSubscription::new(client.clone(), &view);
    let mut complete = subscription.next().await?.complete;
    let mut has_changed = true;
    let mut table = Vec::new();
    let mut drawn = 0;
    loop {
        if has_changed {
            table = read(&client, &view, complete).await;
        }
        if terminal.is_term() {
            let (height, width) = terminal.size();
            let lines =
                [heading(&view, complete)].into_iter().chain(table.clone()).take(usize::from(height).max(2) - 1);
            let lines = lines.map(|line| truncate_str(&line, width.into(), "…").into_owned()).collect_vec();
            terminal.clear_last_lines(std::mem::replace(&mut drawn, lines.len()))?;
            terminal.write_line(&lines.join("\n"))?;
        } else if has_changed {
            terminal.write_line(&format!("{}\n", table.join("\n")))?;
        }
        terminal.flush()?;

        has_changed = false;
        let next_frame = Instant::now() + FRAME;
        while let Ok(progress) = timeout_at(next_frame, subscription.next()).await {
            let progress = progress?;
            (complete, has_changed) = (progress.complete, has_changed || !progress.changes.is_empty());
        }
    }
}

fn heading(view: &str, complete: u64) -> String {
    let age_ms = now_ms().saturating_sub(complete);
    let state = if age_ms > STALE_MS { style("STALE").red().bold() } else { style("live").green() };
    format!("{}  {state}, {age_ms} ms old", style(view).bold())
}

/// Formats the view's rows as lines. If the view has an error, the error is shown instead, since the view may recover.
async fn read(client: &ApiClient, view: &str, time: u64) -> Vec<String> {
    let answer = match client.read(view, Some(time)).await {
        Ok(answer) => answer,
        Err(error) => return vec![format!("{error:#}")],
    };
    let names = answer.columns.into_iter().map(|column| Value::from(column.name)).collect();
    let rows = [names].into_iter().chain(answer.rows).map(|row| row.into_iter().map(cell).collect_vec()).collect_vec();
    let widest = |column: usize| rows.iter().map(|row| measure_text_width(&row[column].0)).max().unwrap_or(0);
    let widths = (0..rows[0].len()).map(widest).collect_vec();
    let line = |row: &Vec<(String, Alignment)>| {
        let cells = row.iter().zip(&widths).map(|((text, side), &width)| pad_str(text, width, *side, None));
        cells.format("  ").to_string().trim_end().to_owned()
    };
    rows.iter().map(line).collect()
}

/// Formats one value. Control characters are removed, so that a row's text cannot send commands to the terminal.
fn cell(value: Value) -> (String, Alignment) {
    match value {
        Value::String(text) => (text.replace(char::is_control, " "), Alignment::Left),
        other => (other.to_string(), Alignment::Right),
    }
}
