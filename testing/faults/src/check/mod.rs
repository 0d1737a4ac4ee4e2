//! Checks a run's record against the promises. It needs only the record, so the check can be repeated later or
//! elsewhere.
//!
//! One pass checks what can be told from the entries alone, and boils every answer down to a `Claim`. SQLite then
//! works out the views at every time that any client was told of, and each claim is compared with that.

mod access;
mod answers;
mod catalog;
mod forward;
mod oracle;
mod subscriptions;
#[cfg(test)]
mod tests;
mod transactions;
mod writes;

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::path::Path;

use anyhow::Result;
use itertools::Itertools;

use self::answers::Answers;
use self::catalog::Catalog;
use self::forward::Forward;
use self::subscriptions::Subscriptions;
use self::transactions::Transactions;
use self::writes::Writes;
use crate::record::{self, Entry, Event, Line, Millis, Promise, Violation};

/// How far commit time may stray from the clock, and how far past its lateness a row may still get in.
const SLACK: Millis = 5_000;

/// What was checked, and what was wrong.
#[derive(Default)]
pub struct Verdict {
    /// The broken promises that were found. The run passes if there are none.
    pub violations: Vec<Violation>,
    /// How many things of each kind were checked.
    pub counts: BTreeMap<String, usize>,
    /// By kind, then by role.
    pub faults: BTreeMap<String, BTreeMap<String, usize>>,
}

/// Checks the record at `path`.
pub fn check(path: &Path) -> Result<Verdict> {
    Checker::read(path)?.conclude()
}

/// The rows that `view` should hold at `time`, as JSON, for comparing with a record by eye.
pub fn expected_rows(path: &Path, view: &str, time: Millis) -> Result<Vec<String>> {
    oracle::rows_at(&Checker::read(path)?.writes.applied(), view, time)
}

#[derive(Default)]
struct Checker {
    is_cluster: bool,
    verdict: Verdict,
    forward: Forward,
    writes: Writes,
    transactions: Transactions,
    catalog: Catalog,
    subscriptions: Subscriptions,
    answers: Answers,
}

impl Checker {
    fn read(path: &Path) -> Result<Self> {
        let mut checker = Self::default();
        for entry in record::read(path)? {
            let (line, entry) = entry?;
            checker.see(line, &entry);
        }
        Ok(checker)
    }

    fn see(&mut self, line: Line, entry: &Entry) {
        let mut here = Place { line, clock: entry.clock, verdict: &mut self.verdict };
        self.forward.see(&entry.event, &mut here);
        self.writes.see(&entry.event, &self.forward, self.is_cluster, &mut here);
        self.transactions.see(&entry.event, &mut here);
        access::see(&entry.event, &mut here);
        self.catalog.see(&entry.event, &mut here);
        self.answers.see(&entry.event, &self.forward, &mut here);
        self.subscriptions.see(&entry.event, &mut self.forward, &mut self.answers, &mut here);
        match &entry.event {
            Event::Fault { kind, nodes } => {
                *self.verdict.faults.entry(kind.clone()).or_default().entry(roles(nodes)).or_default() += 1
            }
            Event::Began { is_cluster } => self.is_cluster = *is_cluster,
            // It means "call an operator", and a cluster is to get over all these faults without one.
            Event::Wrote { exchange, .. } | Event::Read { exchange, .. } | Event::Subscribed { exchange, .. }
                if self.is_cluster && exchange.status == Some(500) =>
            {
                here.violated(Promise::Progress, format!("status 500, where 503 is promised: {}", exchange.body));
            }
            Event::Breach(violation) => here.violated(violation.promise, &violation.what),
            _ => {}
        }
    }

    fn conclude(mut self) -> Result<Verdict> {
        let applied = self.writes.applied();
        self.subscriptions.check_seals(&applied, &mut self.verdict);
        let certain = self.writes.certain_until();
        self.answers.compare(&applied, &self.forward.times_told(certain), certain, &mut self.verdict)?;
        Ok(self.verdict)
    }
}

/// The entry that is being checked.
struct Place<'a> {
    line: Line,
    clock: Millis,
    verdict: &'a mut Verdict,
}

impl Place<'_> {
    fn violated(&mut self, promise: Promise, what: impl Display) {
        self.verdict.violated(promise, self.line, what);
    }

    fn count(&mut self, what: &str) {
        *self.verdict.counts.entry(what.to_owned()).or_default() += 1;
    }
}

impl Verdict {
    fn violated(&mut self, promise: Promise, line: Line, what: impl Display) {
        self.violations.push(Violation { promise, what: format!("line {line}: {what}") });
    }

    /// Adds another run's findings to these.
    pub fn merge(&mut self, other: Self) {
        let add = |sums: &mut BTreeMap<String, usize>, more: BTreeMap<String, usize>| {
            more.into_iter().for_each(|(name, count)| *sums.entry(name).or_default() += count);
        };
        self.violations.extend(other.violations);
        add(&mut self.counts, other.counts);
        other.faults.into_iter().for_each(|(kind, roles)| add(self.faults.entry(kind).or_default(), roles));
    }
}

impl Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let list = |counts: &BTreeMap<String, usize>| counts.iter().map(|(name, n)| format!("{n} {name}")).join(", ");
        for (kind, roles) in &self.faults {
            writeln!(out, "  {kind:<22}{}", list(roles))?;
        }
        let faults: usize = self.faults.values().flat_map(BTreeMap::values).sum();
        writeln!(out, "{faults} faults, {}", list(&self.counts))?;
        for violations in self.violations.iter().into_group_map_by(|violation| violation.promise).values() {
            // One bug tends to break one promise many times over.
            violations.iter().take(5).try_for_each(|violation| writeln!(out, "VIOLATED {violation}"))?;
        }
        write!(out, "{} violations", self.violations.len())
    }
}

fn roles(nodes: &[String]) -> String {
    let mut roles = nodes.iter().map(|node| node.split('-').next().unwrap_or(node));
    match roles.next() {
        None => "by clients".to_owned(),
        Some(first) if roles.all(|role| role == first) => first.to_owned(),
        Some(_) => "mixed".to_owned(),
    }
}
