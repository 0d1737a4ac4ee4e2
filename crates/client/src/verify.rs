//! `deltaflow verify`: has the engine check a view against its stored tables, and says what it found.

use std::time::Duration;

use anstream::println;
use anyhow::{Context, Result, bail};
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use crate::{ConnectOptions, refusal};

/// The timeout is long because `VERIFY` reads every row of the view's tables on one core.
const VERIFY_TIMEOUT: Duration = Duration::from_hours(2);

/// The arguments of `deltaflow verify`.
#[derive(Clone, Debug, clap::Args)]
pub struct VerifyOptions {
    /// A materialized view.
    view: String,
    #[command(flatten)]
    target: ConnectOptions,
}

#[derive(Deserialize)]
struct VerifyAnswer {
    /// One row: the time that was checked, the expected number of rows, how many differ, and examples of those.
    rows: [(u64, u64, u64, String); 1],
}

/// Verifies the view and prints the result. Fails if the view is wrong.
pub async fn run(VerifyOptions { view, target }: VerifyOptions) -> Result<()> {
    let client = target.connect().await?;
    // The name is as the HTTP API has it: a schema other than `public` comes before the first dot.
    let parts = Vec::from_iter(view.splitn(2, '.').map(|part| format!("\"{}\"", part.replace('"', "\"\""))));
    let statement = format!("VERIFY {}", parts.join("."));
    let request = |address: &str| client.request(Method::POST, address, "/v1/sql").body(statement.clone());
    let VerifyAnswer { rows: [(time, rows, differences, examples)] } =
        match client.send_with_retries(VERIFY_TIMEOUT, request).await? {
            (StatusCode::OK, body) => serde_json::from_slice(&body)?,
            (status, body) => return Err(refusal(status, &body)).with_context(|| format!("verifying {view}")),
        };
    if differences > 0 {
        // Control characters are removed, so that a row's text cannot send commands to the terminal.
        examples.lines().for_each(|line| println!("{}", line.replace(char::is_control, " ")));
        bail!(
            "{view} is wrong at time {time}: of {rows} rows, {differences} differ. Please report this, and create it again"
        );
    }
    println!("{view} is right at time {time}: its rows ({rows}) are those that its stored tables give");
    Ok(())
}
