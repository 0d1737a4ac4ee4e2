//! `deltaflow verify`: has the engine check a view against its stored tables, and says what it found.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use crate::{Target, refusal};

/// It reads every row of the view's tables, on one core.
const PATIENCE: Duration = Duration::from_hours(2);

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// A materialized view.
    view: String,
    #[command(flatten)]
    target: Target,
}

#[derive(Deserialize)]
struct Verdict {
    /// The time, the rows that there should be, how many differ, and some of those.
    rows: [(u64, u64, u64, String); 1],
}

/// Fails if the view is wrong.
pub async fn run(Options { view, target }: Options) -> Result<()> {
    let client = target.connect().await?;
    let statement = format!("VERIFY \"{}\"", view.replace('"', "\"\""));
    let request = |address: &str| client.request(Method::POST, address, "/v1/sql").body(statement.clone());
    let Verdict { rows: [(time, rows, differences, examples)] } = match client.insist(PATIENCE, request).await? {
        (StatusCode::OK, body) => serde_json::from_slice(&body)?,
        (status, body) => return Err(refusal(status, &body)).with_context(|| format!("verifying {view}")),
    };
    if differences > 0 {
        // A row's text must not be able to steer the terminal.
        examples.lines().for_each(|line| println!("{}", line.replace(char::is_control, " ")));
        bail!(
            "{view} is wrong at time {time}: of {rows} rows, {differences} differ. Please report this, and create it again"
        );
    }
    println!("{view} is right at time {time}: its rows ({rows}) are those that its stored tables give");
    Ok(())
}
