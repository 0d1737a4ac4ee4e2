//! `CREATE TOKEN`: generates the secrets, commits their verifiers, and shows the secrets this one time.
//!
//! It is a transaction of its own, so that no token is shown that might yet be rolled back.

use std::sync::Arc;

use deltaflow_catalog::{AccessEdit, AccessToken, CatalogChange, Edit};
use deltaflow_model::{Chunk, Code, CommitTime, Error, Layout, Result, Value};
use deltaflow_sql::Issue;

use super::call::StatementCall;
use super::state::{Block, SqlSession};
use crate::access::{Principal, secret};
use crate::offload::offload;
use crate::read::Answer;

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
        if self.block != Block::Outside {
            return Err(Error::new(Code::NotSupported, "CREATE TOKEN cannot run inside a transaction block"));
        }
        self.commit_early().await?;
        let mint = move |name: &String| {
            let (token, text) = secret::mint(name, &role, expires_at);
            (Arc::new(token), ([Value::from(name.as_str()), Value::from(text.as_str())], 1))
        };
        let (tokens, rows): (Vec<_>, Vec<_>) = offload(move || names.iter().map(mint).unzip()).await;
        let audited = self.gateway.audit.definitions(&self.activity, [&**call.parsed.excerpt()]);
        let committed = self.commit_tokens(call, tokens).await;
        audited.settle(&committed).await;
        self.has_committed = committed.is_ok();
        let rows = Chunk::from_rows(&[Layout::Bytes; 2], rows);
        Ok(Answer { time: committed?, fields: Issue::fields(), rows: rows.into() })
    }

    async fn commit_tokens(&mut self, call: &StatementCall, tokens: Vec<Arc<AccessToken>>) -> Result<CommitTime> {
        loop {
            // Bind the statement again, since a name may have been taken or the caller's own token revoked meanwhile.
            self.bind(call).await?;
            let edits = vec![Edit::Access(AccessEdit::Issue(tokens.clone()))];
            let change = CatalogChange { version: self.transaction.catalog().version(), edits };
            if let Some(after) = self.gateway.writer.change_catalog(change).await? {
                return Ok(after.time);
            }
        }
    }
}
