//! Checks that all responses about a batch agree on its outcome, and that its late rows were judged by the lateness
//! rule.

use std::collections::HashMap;

use itertools::Itertools;
use serde_json::Value;

use super::forward::Forward;
use super::{Place, SLACK};
use crate::batch::{Batch, BatchName};
use crate::record::{Event, Exchange, Line, Millis, Promise};
use crate::schema::LATENESS;

#[derive(Default)]
pub(super) struct Writes {
    batches: HashMap<BatchName, Sent>,
    /// The line that first gave out each stamp and order.
    places: HashMap<(Millis, u64), Line>,
    applied_by_producer: HashMap<String, usize>,
}

struct Sent {
    batch: Batch,
    clock: Millis,
    /// The latest complete time before the first request.
    closed: Millis,
    fate: Fate,
}

enum Fate {
    InDoubt,
    Refused { line: Line },
    Applied { receipt: Receipt, line: Line, place_in_producer: usize },
}

#[derive(PartialEq, Debug)]
pub(super) struct Receipt {
    pub stamp: Millis,
    order: u64,
    refused: Vec<usize>,
}

pub(super) struct Applied<'a> {
    pub batch: &'a Batch,
    pub receipt: &'a Receipt,
    pub line: Line,
}

impl Applied<'_> {
    pub(super) fn rows(&self) -> impl Iterator<Item = &Vec<Value>> {
        self.batch.rows.iter().enumerate().filter(|(row, _)| !self.receipt.refused.contains(row)).map(|(_, row)| row)
    }
}

impl Writes {
    pub(super) fn see(&mut self, event: &Event, forward: &Forward, is_cluster: bool, here: &mut Place) {
        match event {
            Event::Sending(batch) => {
                let closed = forward.complete.at(here.line).map_or(0, |(_, time)| time);
                let sent = Sent { batch: batch.clone(), clock: here.clock, closed, fate: Fate::InDoubt };
                self.batches.insert(batch.name.clone(), sent);
            }
            Event::Wrote { exchange, .. } if exchange.is_in_doubt() => {
                here.count(if exchange.status == Some(429) { "writes turned away" } else { "writes in doubt" });
            }
            Event::Wrote { batch, is_impostor, exchange } => match (exchange.status, exchange.code()) {
                (Some(409), "already_applied") => self.check_forgotten(batch, here),
                (Some(409), "sequence_conflict") if *is_impostor => here.count("impostors refused"),
                (Some(200 | 207), _) if !is_impostor => self.see_receipt(batch, exchange, is_cluster, here),
                (Some(422), "too_late") if !is_impostor => self.see_refusal(batch, here),
                // All its rows may be too late by now, and it applied nothing, which is all that matters.
                (Some(422), "too_late") => {}
                _ => here.violated(Promise::KeptOnce, format!("{batch} was answered {}", exchange.body)),
            },
            _ => {}
        }
    }

    /// Returns the applied batches, in the order in which they took effect.
    pub(super) fn applied(&self) -> Vec<Applied<'_>> {
        let applied = self.batches.values().filter_map(|sent| match &sent.fate {
            Fate::Applied { receipt, line, .. } => Some(Applied { batch: &sent.batch, receipt, line: *line }),
            _ => None,
        });
        applied.sorted_by_key(|applied| (applied.receipt.stamp, applied.receipt.order)).collect()
    }

    /// A run that stalls leaves batches in doubt. Up to this time, none of them can have taken effect.
    pub(super) fn certain_until(&self) -> Millis {
        let in_doubt = self.batches.values().filter(|sent| matches!(sent.fate, Fate::InDoubt));
        in_doubt.map(|sent| sent.closed).min().unwrap_or(Millis::MAX)
    }

    fn see_receipt(&mut self, name: &BatchName, exchange: &Exchange, is_cluster: bool, here: &mut Place) {
        let sent = self.batches.get_mut(name).expect("a batch is recorded before it is sent");
        let Some(receipt) = Receipt::parse(exchange) else {
            return here.violated(Promise::KeptOnce, format!("{name} got a malformed receipt: {}", exchange.body));
        };
        match &sent.fate {
            Fate::Applied { receipt: first, line, .. } => {
                here.count("repeats");
                let is_called_new = exchange.body["duplicate"] != true && *line <= exchange.began_after;
                if *first != receipt || is_called_new {
                    let what = format!("{name} got {first:?} in line {line}, and now {}", exchange.body);
                    here.violated(Promise::KeptOnce, what);
                }
                return;
            }
            Fate::Refused { line } => {
                here.violated(Promise::KeptOnce, format!("{name} was applied, though line {line} said that it wasn't"));
            }
            Fate::InDoubt => here.count("batches"),
        }
        if let Some(line) = self.places.insert((receipt.stamp, receipt.order), here.line) {
            here.violated(Promise::KeptOnce, format!("{name} got the same stamp and order as line {line}"));
        }
        sent.check_stamp(receipt.stamp, is_cluster, here);
        sent.check_lateness(&receipt, here);
        let count = self.applied_by_producer.entry(name.producer.clone()).or_default();
        *count += 1;
        sent.fate = Fate::Applied { receipt, line: here.line, place_in_producer: *count };
    }

    fn see_refusal(&mut self, name: &BatchName, here: &mut Place) {
        let sent = self.batches.get_mut(name).expect("a batch is recorded before it is sent");
        if let Fate::Applied { line, .. } = sent.fate {
            return here.violated(Promise::KeptOnce, format!("{name} was refused, though line {line} acknowledged it"));
        }
        // No stamp comes with a refusal, so the rows get the benefit of the latest that it could have been.
        let cutoff = here.clock + SLACK - LATENESS;
        if sent.batch.event_times().is_none_or(|times| times.iter().any(|&time| time >= cutoff)) {
            here.violated(Promise::Lateness, format!("{name} was refused whole, though not all of it was late"));
        }
        here.count("batches refused");
        sent.fate = Fate::Refused { line: here.line };
    }

    fn check_forgotten(&self, name: &BatchName, here: &mut Place) {
        let may_be_forgotten = match &self.batches[name].fate {
            Fate::Applied { receipt, place_in_producer, .. } => {
                self.applied_by_producer[&name.producer] - place_in_producer >= 64
                    && here.clock + SLACK - receipt.stamp >= 60_000
            }
            _ => false,
        };
        if !may_be_forgotten {
            here.violated(Promise::KeptOnce, format!("the receipt of {name} was forgotten too soon"));
        }
    }
}

impl Sent {
    fn check_stamp(&self, stamp: Millis, is_cluster: bool, here: &mut Place) {
        if stamp <= self.closed {
            here.violated(Promise::OnlyForward, format!("stamp {stamp} reopens complete time {}", self.closed));
        }
        // A lone server has only its own clock, which the suite sets back.
        if stamp > here.clock + SLACK || (is_cluster && stamp < self.clock - SLACK) {
            let what = format!("stamp {stamp} was given between {} and {} by the clock", self.clock, here.clock);
            here.violated(Promise::OnlyForward, what);
        }
    }

    fn check_lateness(&self, receipt: &Receipt, here: &mut Place) {
        let event_times = self.batch.event_times();
        for row in 0..self.batch.rows.len() {
            let age = event_times.as_ref().map_or(0, |times| receipt.stamp - times[row]);
            match receipt.refused.contains(&row) {
                true if age <= LATENESS => {
                    here.violated(Promise::Lateness, format!("row {row} refused at {age} ms old"))
                }
                false if age >= LATENESS + SLACK => {
                    here.violated(Promise::Lateness, format!("row {row} accepted at {age} ms old"));
                }
                _ => {}
            }
        }
    }
}

impl Receipt {
    fn parse(exchange: &Exchange) -> Option<Self> {
        let rows = exchange.body["refused"].as_array()?.iter();
        let refused: Vec<usize> = rows.map(|refusal| Some(refusal["row"].as_u64()? as usize)).collect::<Option<_>>()?;
        let is_status_right = refused.is_empty() == (exchange.status == Some(200));
        is_status_right.then_some(Self { stamp: exchange.time()?, order: exchange.body["order"].as_u64()?, refused })
    }
}
