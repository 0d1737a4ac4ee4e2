//! A transaction that committed is there once, one that was refused is not, and one in doubt is there once at most.

use itertools::Itertools;

use super::Place;
use crate::record::{Event, Exchange, Line, Outcome, Promise};

/// A collision, by either protocol's name for it, or the class of errors for a lack of resources.
const EXCUSES: [&str; 3] = ["serialization_failure", "40001", "53"];

#[derive(Default)]
pub(super) struct Transactions(Vec<(Line, u64, Outcome)>);

impl Transactions {
    pub(super) fn see(&mut self, event: &Event, here: &mut Place) {
        match event {
            Event::Transferred { number, manner, outcome } => {
                match outcome {
                    Outcome::Committed => here.count(&format!("commits by {manner:?}")),
                    Outcome::Refused(code) if EXCUSES.iter().any(|excuse| code.starts_with(excuse)) => {
                        here.count("commits refused");
                    }
                    Outcome::Refused(code) => here.violated(Promise::Progress, format!("a good commit got {code}")),
                    Outcome::InDoubt => {}
                }
                self.0.push((here.line, *number, outcome.clone()));
            }
            Event::Audited(exchange) => self.check_audit(exchange, here),
            _ => {}
        }
    }

    fn check_audit(&self, exchange: &Exchange, here: &mut Place) {
        let Some(rows) = exchange.body["rows"].as_array() else {
            return here.violated(Promise::Progress, format!("a good query was answered {}", exchange.body));
        };
        let copies = rows.iter().filter_map(|row| row[0].as_u64()).counts();
        for (line, number, outcome) in self.0.iter().take_while(|(line, ..)| *line <= exchange.began_after) {
            let due = match outcome {
                Outcome::Committed => 1..=1,
                Outcome::Refused(_) => 0..=0,
                Outcome::InDoubt => 0..=1,
            };
            let found = copies.get(number).unwrap_or(&0);
            if !due.contains(found) {
                here.violated(Promise::KeptOnce, format!("{found} rows of line {line}'s transfer, {outcome:?}"));
            }
        }
    }
}
