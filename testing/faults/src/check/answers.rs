//! Checks that every answer is right. Each answer becomes a claim about a view's content, which is compared with
//! SQLite's.

use std::ops::RangeInclusive;

use anyhow::Result;
use serde_json::Value;

use super::forward::Forward;
use super::oracle::{self, Content};
use super::writes::Applied;
use super::{Place, SLACK, Verdict};
use crate::record::{Event, Exchange, Line, Millis, Promise, Reading};
use crate::schema::{FALLIBLE, ORDERED, VIEWS, View};

#[derive(Default)]
pub(super) struct Answers {
    pub claims: Vec<Claim>,
}

/// What a client's answers say about one view's content during a span of times.
pub(super) struct Claim {
    pub line: Line,
    pub view: usize,
    pub times: RangeInclusive<Millis>,
    pub belief: Belief,
}

pub(super) enum Belief {
    Holds(Content),
    /// The view differs by this much from its content at that time.
    HasChanged {
        since: Millis,
        by: Content,
    },
    IsBroken,
    /// The view had this content at one or more of the span's times.
    HeldOnce(Content),
}

impl Answers {
    pub(super) fn see(&mut self, event: &Event, forward: &Forward, here: &mut Place) {
        let Event::Read { view, how, exchange } = event else { return };
        let index = View::index_of(view);
        let mut claim =
            |time, belief| self.claims.push(Claim { line: here.line, view: index, times: time..=time, belief });
        let is_broken = VIEWS[index].name == FALLIBLE && exchange.code() == "division_by_zero";
        match (exchange.time(), exchange.body["rows"].as_array(), *how) {
            (Some(time), _, Reading::AsOf(asked)) if time != asked => {
                here.violated(Promise::History, format!("asked for {asked}, and was answered at {time}"));
            }
            (Some(time), Some(rows), _) => {
                claim(time, Belief::Holds(Content::of(rows)));
                here.count(match how {
                    Reading::Sunk => "sums of sinks",
                    Reading::Restored => "reads of backups",
                    Reading::Lookup => "lookups",
                    Reading::StaleLookup(_) => "stale lookups",
                    _ => "reads",
                });
                if VIEWS[index].name == ORDERED && !rows.is_sorted_by(|a, b| a[1].as_i64() >= b[1].as_i64()) {
                    here.violated(Promise::RightAnswer, format!("{view} is out of order"));
                }
            }
            (None, Some(rows), Reading::Postgres) => {
                let times = forward.told.at(exchange.began_after).map_or(0, |(_, time)| time)..=here.clock + SLACK;
                let belief = Belief::HeldOnce(Content::of(rows));
                self.claims.push(Claim { line: here.line, view: index, times, belief });
                here.count("reads by Postgres");
            }
            (_, _, Reading::AsOf(time)) if is_broken => claim(time, Belief::IsBroken),
            _ if is_broken => {}
            (_, _, Reading::AsOf(time)) => check_failure(exchange, Some(time), here),
            _ => check_failure(exchange, None, here),
        }
    }

    /// Compares the claims with SQLite's answers at `times`, which are all the times that clients were told. It stops
    /// at `certain`, up to which every batch's outcome is known.
    pub(super) fn compare(
        &self,
        applied: &[Applied],
        times: &[Millis],
        certain: Millis,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let places = |range: &RangeInclusive<Millis>| {
            times.partition_point(|time| time < range.start())..times.partition_point(|time| time <= range.end())
        };
        // A view stands as it did at the last time before the range, which so is a candidate too.
        let places_of = |claim: &Claim| match claim.belief {
            Belief::HeldOnce(_) => {
                times.partition_point(|time| time <= claim.times.start()).saturating_sub(1)..places(&claim.times).end
            }
            _ => places(&claim.times),
        };
        let mut wanted = vec![[false; VIEWS.len()]; times.len()];
        for claim in &self.claims {
            wanted[places_of(claim)].iter_mut().for_each(|views| views[claim.view] = true);
            if let Belief::HasChanged { since, .. } = claim.belief {
                wanted[places(&(since..=since))].iter_mut().for_each(|views| views[claim.view] = true);
            }
        }
        let truth = oracle::contents(applied, times, &wanted)?;
        for claim in &self.claims {
            let is_right = |content: Content| match claim.belief {
                Belief::Holds(believed) | Belief::HeldOnce(believed) => content == believed,
                Belief::HasChanged { since, by } => content == truth[places(&(since..=since)).start][claim.view] + by,
                Belief::IsBroken => content.errors > 0,
            };
            if let Belief::HeldOnce(_) = claim.belief {
                if *claim.times.end() <= certain && !places_of(claim).any(|place| is_right(truth[place][claim.view])) {
                    let what = format!("{} was never so during {:?}", VIEWS[claim.view].name, claim.times);
                    verdict.violated(Promise::RightAnswer, claim.line, what);
                }
            } else if let Some(place) = places(&claim.times).find(|&place| !is_right(truth[place][claim.view])) {
                let what = format!("{} is wrong at {}", VIEWS[claim.view].name, times[place]);
                verdict.violated(Promise::RightAnswer, claim.line, what);
            }
        }
        verdict.counts.insert("answers recomputed".into(), wanted.iter().flatten().filter(|&&is| is).count());
        Ok(())
    }
}

/// Checks a failed read or subscription. It may fail temporarily, or because it asked for a time over a minute ago. Any
/// other failure is a violation, since the clients ask only for small views that exist.
pub(super) fn check_failure(exchange: &Exchange, past: Option<Millis>, here: &mut Place) {
    match (exchange.status, past.map(|time| here.clock - time)) {
        _ if exchange.is_in_doubt() => here.count("failed reads"),
        (Some(410), Some(age)) if age + SLACK >= 60_000 => {}
        (Some(410), Some(age)) => here.violated(Promise::History, format!("{age} ms ago is gone: {}", exchange.body)),
        _ => here.violated(excuse_breaks(&exchange.body), format!("a good request was answered {}", exchange.body)),
    }
}

fn excuse_breaks(body: &Value) -> Promise {
    if body["error"]["code"] == "undefined_table" { Promise::Catalog } else { Promise::Progress }
}
