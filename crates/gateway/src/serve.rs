//! Starts everything that a gateway node runs: both protocols, the connectors, the live queries, and the watches for revocations and for
//! plans that have become too expensive.

use std::convert::Infallible;

use deltaflow_connectors::ConnectorContext;
use futures::future::BoxFuture;

use crate::{Gateway, Listener, http, postgres};

impl Gateway {
    /// Serves both protocols and runs this node's share of the connectors, until the future is dropped. Dropping it
    /// also closes every connection.
    ///
    /// The future is boxed so that it is compiled here. An `async fn` is compiled again, with all that it awaits, in
    /// each crate that polls it (`journal/a-quick-loop.md`).
    #[inline(never)]
    pub fn serve(self, http: Listener, postgres: Listener) -> BoxFuture<'static, Infallible> {
        Box::pin(self.serve_all(http, postgres))
    }

    async fn serve_all(self, http: Listener, postgres: Listener) -> Infallible {
        let address = http.address().map(|address| address.to_string()).unwrap_or_default();
        let context = ConnectorContext {
            slot_owners: Default::default(),
            writer: self.writer.clone(),
            replicas: self.replicas.clone(),
            rows: self.counters.rows.clone(),
        };
        let http = http::serve(self.clone(), http);
        let postgres = postgres::serve(self.clone(), postgres);
        tokio::join!(
            http,
            postgres,
            deltaflow_connectors::serve(context, address),
            self.rebind_definitions(),
            self.watch_access(),
            self.keep_monitoring(),
            self.audit.keep_recording_repeats(),
            self.keep_backing_up_audit_log(),
            self.keep_declared_indexes(),
            self.tend_live_queries(),
            self.keep_retrying_views(),
            self.keep_replaced_views(),
            self.keep_dropping_shadow_views(),
            self.keep_plans_current()
        )
        .0
    }
}
