//! A token reads what it was granted, from when it is issued until it is revoked, at every gateway, and nothing else.

use super::Place;
use crate::record::{Event, Promise};

pub(super) fn see(event: &Event, here: &mut Place) {
    let Event::Knocked { has_right, exchange } = event else { return };
    match (exchange.succeeded(), has_right) {
        _ if exchange.is_in_doubt() => {}
        (true, true) => here.count("tokens let in"),
        (false, false) => here.count("tokens kept out"),
        (true, false) => here.violated(Promise::Access, "a token read what it has no right to"),
        (false, true) => here.violated(Promise::Access, format!("a good token was answered {}", exchange.body)),
    }
}
