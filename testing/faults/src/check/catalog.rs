//! A definition that was acknowledged stays until it is dropped, a drop stays too, and a script happens whole.

use std::collections::{HashMap, HashSet};

use super::Place;
use crate::record::{Event, Exchange, Line, Promise};

#[derive(Default)]
pub(super) struct Catalog {
    /// The views that must exist, each with the line of the record from which it must.
    present: HashMap<String, Line>,
    absent: HashMap<String, Line>,
    /// A request to create these went unanswered. It may still be on its way, and arrive after their drop.
    may_return: HashSet<String>,
}

impl Catalog {
    pub(super) fn see(&mut self, event: &Event, here: &mut Place) {
        match event {
            Event::Created { exchange, .. } | Event::Dropped { exchange, .. } if !exchange.succeeded() => {
                here.violated(Promise::Catalog, format!("a good script was answered {}", exchange.body));
            }
            Event::Created { views, in_doubt, .. } => {
                here.count("catalog changes");
                self.present.extend(views.iter().map(|view| (view.clone(), here.line)));
                self.may_return.extend(views.iter().filter(|_| *in_doubt).cloned());
            }
            Event::Dropping { views } => self.present.retain(|view, _| !views.contains(view)),
            Event::Dropped { views, .. } => {
                here.count("catalog changes");
                let gone = views.iter().filter(|&view| !self.may_return.contains(view));
                self.absent.extend(gone.map(|view| (view.clone(), here.line)));
            }
            Event::Listed(exchange) if exchange.succeeded() => self.check_listing(exchange, here),
            _ => {}
        }
    }

    fn check_listing(&self, exchange: &Exchange, here: &mut Place) {
        let rows = exchange.body["rows"].as_array().into_iter().flatten();
        let listed: HashSet<&str> = rows.filter_map(|row| row[0].as_str()).collect();
        for (view, &line) in &self.present {
            if line <= exchange.began_after && !listed.contains(view.as_str()) {
                here.violated(Promise::Catalog, format!("{view}, made in line {line}, is not listed"));
            }
        }
        for view in &listed {
            if let Some(line) = self.absent.get(*view).filter(|&&line| line <= exchange.began_after) {
                here.violated(Promise::Catalog, format!("{view}, dropped in line {line}, is listed"));
            }
            if let Some(pair) = pair_of(view)
                && listed.iter().filter(|other| pair_of(other) == Some(pair)).count() != 2
            {
                here.violated(Promise::Catalog, format!("{view} is listed without the other view of its script"));
            }
        }
    }
}

/// Returns the number of the pair that a copied view belongs to, such as the 7 in `ranks__7a`.
fn pair_of(view: &str) -> Option<&str> {
    Some(view.split_once("__")?.1.trim_end_matches(['a', 'b']))
}
