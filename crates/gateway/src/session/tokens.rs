//! `CREATE TOKEN`: generates the secrets, adds their verifiers to the transaction, and shows the secrets this one time.
//!
//! Invariant: a statement generates its secrets once. However often its transaction runs again, the tokens that it commits
//! are those that the client is shown.

use std::sync::Arc;

use deltaflow_catalog::{AccessEdit, AccessToken, Edit};
use deltaflow_model::{Chunk, Code, Error, Layout, Result, Value};
use deltaflow_sql::Issue;

use super::call::StatementCall;
use super::state::SqlSession;
use super::transaction::Step;
use crate::access::{Principal, secret};
use crate::offload::offload;
use crate::read::Answer;

/// A new token: what the catalog keeps of it, and the text that its holder is to present.
pub(super) struct IssuedToken {
    pub stored: Arc<AccessToken>,
    pub secret: String,
}

impl SqlSession {
    pub(super) async fn issue(
        &mut self,
        call: &StatementCall,
        Issue { names, role, expires_at }: Issue,
    ) -> Result<Answer> {
        if let Principal::Anyone = self.caller {
            return Err(Error::new(Code::NotSupported, "this server has no token of its own, so it lets everyone in")
                .with_hint("Start it with DELTAFLOW_TOKEN set, and then create the others with that."));
        }
        let mint = move |name: &String| {
            let (stored, secret) = secret::mint(name, &role, expires_at);
            IssuedToken { stored: stored.into(), secret }
        };
        let issued: Arc<[_]> = offload(move || names.iter().map(mint).collect()).await;
        let row = |token: &IssuedToken| ([Value::from(&*token.stored.name), Value::from(token.secret.as_str())], 1);
        let rows = Chunk::from_rows(&[Layout::Bytes; 2], issued.iter().map(row));
        let edits = issuing(&issued);
        let call = StatementCall { issued: Some(issued), ..call.clone() };
        self.transaction.define(call.clone(), edits)?;
        self.transaction.note(Step::Define(call))?;
        self.activity.owes_secrets.send_replace(true);
        Ok(Answer { time: self.time(), fields: Issue::fields(), rows: rows.into() })
    }
}

/// The edits that add these `tokens` to the catalog.
pub(super) fn issuing(tokens: &[IssuedToken]) -> Vec<Edit> {
    vec![Edit::Access(AccessEdit::Issue(tokens.iter().map(|token| token.stored.clone()).collect()))]
}
