//! Checks that a subscription's lines are well formed and in order, and that no change falls behind a sealed time. The
//! sums of the changes become claims about the views.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use serde_json::Value;

use super::answers::{Answers, Belief, Claim, check_failure};
use super::forward::{Forward, HighWater};
use super::oracle::Content;
use super::writes::Applied;
use super::{Place, SLACK, Verdict};
use crate::record::{Event, Line, Millis, Promise};
use crate::schema::{LATENESS, Table, VIEWS, View};

#[derive(Default)]
pub(super) struct Subscriptions {
    open: HashMap<u64, Subscription>,
    sealed: HighWater,
    /// The highest seal that came with each complete time.
    seals: BTreeMap<Millis, Millis>,
}

struct Subscription {
    began_after: Line,
    after: Option<Millis>,
    complete: Option<Millis>,
    sealed: Option<Millis>,
    /// The sum of each view's changes so far.
    views: BTreeMap<String, Content>,
}

impl Subscriptions {
    pub(super) fn see(&mut self, event: &Event, forward: &mut Forward, answers: &mut Answers, here: &mut Place) {
        match event {
            Event::Subscribed { subscription, protocol, views, after, exchange } if exchange.succeeded() => {
                let kind = if after.is_some() { "resumptions" } else { "subscriptions" };
                let is_live = views.iter().any(|view| View::parameters_of(view).is_some());
                here.count(&format!("{kind} {}by {protocol:?}", if is_live { "to queries " } else { "" }));
                let views = views.iter().map(|view| (view.clone(), Content::default())).collect();
                let began_after = exchange.began_after;
                let after = *after;
                self.open
                    .insert(*subscription, Subscription { began_after, after, complete: after, sealed: None, views });
            }
            Event::Subscribed { after, exchange, .. } => check_failure(exchange, *after, here),
            Event::Heard { subscription, lines } => {
                let (last, changes) = lines.split_last().expect("the last line is why these were recorded");
                let Some(complete) = last["complete"].as_i64() else { return check_ending(last, here) };
                let open = self.open.get_mut(subscription).expect("it was recorded when it opened");
                if open.complete.is_none() {
                    forward.require_fresh(open.began_after, complete, here);
                    open.sealed = self.sealed.at(open.began_after).map(|(_, sealed)| sealed);
                }
                forward.declare(complete, here.line);
                open.advance(changes, complete, answers, here);
                if let Some(sealed) = open.seal(complete, last["sealed"].as_i64(), here) {
                    self.sealed.raise(here.line, sealed);
                    self.seals.entry(complete).and_modify(|seal| *seal = sealed.max(*seal)).or_insert(sealed);
                }
            }
            _ => {}
        }
    }

    pub(super) fn check_seals(&self, applied: &[Applied], verdict: &mut Verdict) {
        let mut seals = self.seals.iter().peekable();
        let mut sealed = Millis::MIN;
        for batch in applied.iter().filter(|applied| applied.batch.table == Table::Sales) {
            let earlier = seals.peeking_take_while(|&(&complete, _)| complete < batch.receipt.stamp);
            sealed = earlier.fold(sealed, |highest, (_, &seal)| highest.max(seal));
            if let Some(row) = batch.rows().find(|row| row[3].as_i64() <= Some(sealed)) {
                verdict.violated(Promise::Lateness, batch.line, format!("{} got in after seal {sealed}", row[3]));
            }
        }
    }
}

impl Subscription {
    /// A view is claimed to stand still between its changes, so a change that is late is as wrong as one that is lost.
    fn advance(&mut self, lines: &[Value], complete: Millis, answers: &mut Answers, here: &mut Place) {
        if let Some(previous) = self.complete.filter(|&previous| complete < previous) {
            return here.violated(Promise::OnlyForward, format!("complete went back from {previous} to {complete}"));
        }
        if let Some(problem) = self.find_malformed(lines, complete) {
            here.violated(Promise::RightAnswer, problem);
        }
        let opening = lines.iter().filter_map(|line| line["time"].as_i64()).min().unwrap_or(complete);
        let start = self.complete.map_or(opening, |previous| previous + 1);
        for (name, content) in &mut self.views {
            let mut claim = |times, content| {
                let belief =
                    self.after.map_or(Belief::Holds(content), |since| Belief::HasChanged { since, by: content });
                answers.claims.push(Claim { line: here.line, view: View::index_of(name), times, belief });
            };
            // A query's changes are merged while its lease has lapsed, so it is claimed only at the times that it names.
            let is_live = View::parameters_of(name).is_some();
            let mut from = start;
            for line in lines.iter().filter(|line| line["view"] == **name).sorted_by_key(|line| line["time"].as_i64()) {
                let time = line["time"].as_i64().unwrap_or(from);
                if from < time && !is_live {
                    claim(from..=time - 1, *content);
                }
                diffs(line, "changes").for_each(|(diff, row)| content.add_row(row, diff));
                content.errors += diffs(line, "errors").map(|(diff, _)| diff).sum::<i64>();
                from = time;
                if is_live {
                    claim(time..=time, *content);
                }
            }
            if from <= complete {
                claim(if is_live { complete } else { from }..=complete, *content);
            }
        }
        self.complete = Some(complete);
    }

    fn find_malformed(&self, lines: &[Value], complete: Millis) -> Option<String> {
        for line in lines {
            let view = &line["view"];
            let time = line["time"].as_i64();
            if time <= self.complete || time > Some(complete) {
                return Some(format!("{view} changed at {time:?}, between {:?} and {complete}", self.complete));
            }
            let is_idle = diffs(line, "changes").chain(diffs(line, "errors")).next().is_none();
            if (is_idle && self.complete.is_some()) || diffs(line, "changes").any(|(diff, _)| diff == 0) {
                return Some(format!("{view} has a change at {time:?} that changes nothing"));
            }
        }
        let mut rows = lines.iter().flat_map(|line| {
            diffs(line, "changes").map(|(_, row)| (line["view"].as_str(), line["time"].as_i64(), row))
        });
        (!rows.all_unique()).then(|| "a row comes twice at one time".to_owned())
    }

    fn seal(&mut self, complete: Millis, sealed: Option<Millis>, here: &mut Place) -> Option<Millis> {
        let has_lateness = self.views.keys().any(|name| VIEWS[View::index_of(name)].reads(Table::Sales));
        let is_in_step = sealed.is_none_or(|sealed| (LATENESS..=LATENESS + SLACK).contains(&(complete - sealed)));
        if has_lateness != sealed.is_some() || !is_in_step {
            here.violated(Promise::Lateness, format!("complete {complete} came with the seal {sealed:?}"));
        }
        if has_lateness && sealed < self.sealed {
            here.violated(Promise::OnlyForward, format!("sealed went back from {:?} to {sealed:?}", self.sealed));
        }
        self.sealed = sealed;
        sealed
    }
}

/// A gateway may end a subscription that it can't serve, but none of these views is dropped or runs away meanwhile.
fn check_ending(line: &Value, here: &mut Place) {
    match line["error"]["code"].as_str() {
        Some(code) if !code.contains("suspend") && !code.contains("undefined") => {
            here.count(&format!("ended as {code}"))
        }
        _ => here.violated(Promise::Progress, format!("a subscription ended with {line}")),
    }
}

fn diffs<'a>(line: &'a Value, field: &str) -> impl Iterator<Item = (i64, &'a Value)> + use<'a> {
    line[field].as_array().into_iter().flatten().map(|change| (change[0].as_i64().unwrap_or(0), &change[1]))
}
