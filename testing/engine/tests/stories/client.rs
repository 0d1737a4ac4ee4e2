//! The server's HTTP API, and how a story shows what it says.

use std::io::{BufRead, BufReader, Lines};
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use reqwest::blocking::Response;
use serde_json::Value;

use crate::clock::time_of_day;

/// Only so that a hang ends as a failure.
const TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Client {
    http: reqwest::blocking::Client,
    address: SocketAddr,
}

/// Follows one view.
pub(crate) struct Subscription {
    lines: Lines<BufReader<Response>>,
    pub complete: u64,
    pub sealed: Option<u64>,
    pub ended: bool,
}

impl Client {
    pub(crate) fn new(address: SocketAddr) -> Result<Self> {
        Ok(Self { http: reqwest::blocking::Client::builder().no_proxy().timeout(TIMEOUT).build()?, address })
    }

    pub(crate) fn sql(&self, script: &str) -> Result<Value> {
        let response = self.http.post(self.url("sql")).body(script.to_owned()).send()?;
        Ok(serde_json::from_reader(response)?)
    }

    pub(crate) fn send(&self, table: &str, options: &str, csv: &str) -> Result<Value> {
        let request = self.http.post(self.url(&format!("tables/{table}/rows?{options}")));
        Ok(serde_json::from_reader(request.header("content-type", "text/csv").body(csv.to_owned()).send()?)?)
    }

    pub(crate) fn subscribe(&self, view: &str, after: Option<u64>) -> Result<Subscription> {
        let resume = after.map(|time| format!("&after={time}")).unwrap_or_default();
        let response = self.http.get(self.url(&format!("subscribe?views={view}{resume}"))).send()?;
        Ok(Subscription { lines: BufReader::new(response).lines(), complete: 0, sealed: None, ended: false })
    }

    fn url(&self, path: &str) -> String {
        format!("http://{}/v1/{path}", self.address)
    }
}

impl Subscription {
    /// The changes up to `time`, each time's retractions first.
    pub(crate) fn read_through(&mut self, view: &str, time: u64) -> Result<Vec<String>> {
        let mut shown = Vec::new();
        while self.complete < time && !self.ended {
            let line: Value = serde_json::from_str(&self.lines.next().context("the subscription was cut")??)?;
            if let Some(complete) = line["complete"].as_u64() {
                (self.complete, self.sealed) = (complete, line["sealed"].as_u64());
            } else if let Some(stamp) = line["time"].as_u64() {
                let changes = list(&line["changes"]).map(|change| (&change[0], show_row(&change[1])));
                let errors = list(&line["errors"]).map(|error| (&error[0], format!("error: {}", show(&error[1]))));
                let all = changes.chain(errors).map(|(diff, what)| (diff.as_i64().unwrap_or_default(), what));
                let ordered = all.sorted_by(|this, that| (this.0 > 0, &this.1).cmp(&(that.0 > 0, &that.1)));
                shown.extend(ordered.map(|(diff, what)| format!("{} {view} {diff:+} {what}", time_of_day(stamp))));
            } else {
                shown.push(format!("{view} ends: {}", show(&line["error"]["message"])));
                self.ended = true;
            }
        }
        Ok(shown)
    }
}

/// The lines that show the answer to a statement or to a batch.
pub(crate) fn show_answer(answer: &Value) -> Vec<String> {
    let error = &answer["error"];
    let mut lines = Vec::new();
    if !error.is_null() {
        lines.push(format!("ERROR:  {} [{}]", show(&error["message"]), show(&error["code"])));
        lines.extend(error["detail"].as_str().map(|detail| format!("DETAIL: {detail}")));
        lines.extend(error["hint"].as_str().map(|hint| format!("HINT:   {hint}")));
    }
    for row in list(&answer["refused"]).chain(list(&error["rows"])) {
        lines.push(format!("row {}: {} [{}]", row["row"], show(&row["message"]), show(&row["code"])));
    }
    if answer["columns"][0]["name"] == "QUERY PLAN" {
        lines.extend(list(&answer["rows"]).map(|row| show(&row[0])).filter(|line| !line.is_empty()));
    } else if list(&answer["columns"]).next().is_some() {
        let heading = |column: &Value| format!("{} {}", show(&column["name"]), show(&column["type"]));
        lines.push(list(&answer["columns"]).map(heading).join(", "));
        lines.extend(list(&answer["rows"]).map(show_row));
    }
    lines
}

pub(crate) fn list(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

pub(crate) fn show(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), String::from)
}

fn show_row(row: &Value) -> String {
    format!("({})", list(row).map(show).join(", "))
}
