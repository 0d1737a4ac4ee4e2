//! The client that issues tokens, revokes them, and tries both kinds at every gateway.

use reqwest::Method;

use super::{Client, nap};
use crate::record::Event;

/// The one view that the issued tokens may read.
const GRANTED: &str = "tills";

pub(super) async fn issue_and_revoke(mut client: Client) {
    client.insist(&format!("CREATE ROLE IF NOT EXISTS clerk; GRANT SELECT ON {GRANTED} TO clerk")).await;
    let mut revoked: Vec<String> = Vec::new();
    loop {
        let name = format!("clerk_{}", client.shared.fresh_number());
        let issued = client.sql(&format!("CREATE TOKEN {name} FOR ROLE clerk")).await;
        if let Some(token) = issued.body["rows"][0][1].as_str() {
            try_everywhere(&mut client, token, GRANTED, true).await;
            try_everywhere(&mut client, token, "roll", false).await;
            nap(client.rng.u64(..1_000)).await;
            client.insist(&format!("DROP TOKEN IF EXISTS {name}")).await;
            try_everywhere(&mut client, token, GRANTED, false).await;
            revoked.push(token.to_owned());
        }
        if let Some(token) = client.rng.choice(&revoked) {
            try_everywhere(&mut client, token, GRANTED, false).await;
        }
        nap(100).await;
    }
}

async fn try_everywhere(client: &mut Client, token: &str, view: &str, has_right: bool) {
    for gateway in 0..client.shared.gateways.len() {
        client.gateway = gateway;
        let request = client.anonymous_request(Method::GET, &format!("/v1/views/{view}")).bearer_auth(token);
        let exchange = client.call(request, client.time_limit()).await;
        client.shared.record(Event::Knocked { has_right, exchange });
    }
}
