//! Carries out a story's commands, and watches every materialized view meanwhile.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use deltaflow_log::ScriptedClock;
use deltaflow_tests::server::TestServer;

use crate::client::{Client, Subscription, list, show, show_answer};
use crate::clock::{lengthen, shorten, time_at, time_of_day};

pub(crate) struct Stage {
    subscriptions: BTreeMap<String, Subscription>,
    client: Client,
    server: TestServer,
    clock: Arc<ScriptedClock>,
}

impl Stage {
    pub(crate) fn new(workers: usize) -> Result<Self> {
        let clock = Arc::new(ScriptedClock::new(time_at("09:00")?));
        let server = TestServer::start(workers, clock.clone())?;
        Ok(Self { subscriptions: BTreeMap::new(), client: Client::new(server.http())?, server, clock })
    }

    /// Returns what came of the command.
    pub(crate) fn perform(mut self, mut command: &str) -> Result<(Self, String)> {
        let mut lines = Vec::new();
        if let Some(rest) = command.strip_prefix("at ") {
            let time;
            (time, command) = first_line(rest);
            self.set_clock(time)?;
            lines = self.changes()?;
        }
        if command == "restart" {
            self = self.restart()?;
        } else if !command.is_empty() {
            lines.extend(self.ask(&lengthen(command))?);
        }
        lines.extend(self.changes()?);
        Ok((self, if lines.is_empty() { "ok".into() } else { shorten(&lines.join("\n")) }))
    }

    fn ask(&self, command: &str) -> Result<Vec<String>> {
        if let Some(view) = command.strip_prefix("sealed ") {
            let sealed = self.subscriptions.get(view).context("there is no such view")?.sealed;
            // It may trail by up to 5 s more than the lateness.
            return Ok(vec![sealed.map_or("never".into(), |sealed| time_of_day(sealed + 5_000))]);
        }
        let answer = match command.strip_prefix("send ").map(first_line) {
            Some((target, csv)) => {
                let (table, options) = target.split_once('?').unwrap_or((target, ""));
                self.client.send(table, options, csv)?
            }
            None => self.client.sql(command)?,
        };
        Ok(show_answer(&answer))
    }

    fn set_clock(&self, time_of_day: &str) -> Result<()> {
        let time = time_at(time_of_day)?;
        self.clock.set(time);
        while self.head()?.0 < time.0 {
            std::thread::sleep(Duration::from_millis(5));
        }
        Ok(())
    }

    fn restart(mut self) -> Result<Self> {
        self.server = self.server.restart()?;
        self.client = Client::new(self.server.http())?;
        for (view, subscription) in &mut self.subscriptions {
            *subscription = self.client.subscribe(view, Some(subscription.complete))?;
        }
        Ok(self)
    }

    /// Every change since the last call. A new view opens with its content, and a dropped one is read to its end.
    fn changes(&mut self) -> Result<Vec<String>> {
        let (time, views) = self.head()?;
        for view in &views {
            if let Entry::Vacant(slot) = self.subscriptions.entry(view.clone()) {
                slot.insert(self.client.subscribe(view, None)?);
            }
        }
        let mut lines = Vec::new();
        for (view, subscription) in &mut self.subscriptions {
            let until = if views.contains(view) { time } else { u64::MAX };
            lines.extend(subscription.read_through(view, until)?);
        }
        self.subscriptions.retain(|_, subscription| !subscription.ended);
        Ok(lines)
    }

    /// The time of the last tick, and the materialized views that exist then.
    fn head(&self) -> Result<(u64, Vec<String>)> {
        let answer = self.client.sql("SHOW MATERIALIZED VIEWS")?;
        let time = answer["time"].as_u64().with_context(|| answer.to_string())?;
        Ok((time, list(&answer["rows"]).map(|row| show(&row[0])).collect()))
    }
}

fn first_line(text: &str) -> (&str, &str) {
    text.split_once('\n').unwrap_or((text, ""))
}
