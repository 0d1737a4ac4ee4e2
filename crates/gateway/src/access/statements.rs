//! The privileges that each kind of statement requires.
//!
//! Invariant: no match arm here is a wildcard, so a new kind of statement does not compile until its privileges are
//! decided. The check applies to the bound statement and not to its text, so it covers every way of reading a table.

use deltaflow_catalog::{Catalog, Privilege};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Code, Error, Result, ViewId};
use deltaflow_sql::{OperatorCommand, SelectSource, Statement, Subscribed, Verb, WriteStatement};

use super::Rights;

/// The most bytes of literals in a limited role's query. A replica copies and hashes literals many times while it plans
/// a query, and processes no tick meanwhile.
const MAX_LITERAL_BYTES: usize = 4 << 20;

impl Rights {
    /// Fails unless the caller may run `statement`, which was bound against `catalog`.
    pub(crate) fn check_statement(&self, statement: &Statement, catalog: &Catalog) -> Result<()> {
        self.check_login()?;
        match statement {
            Statement::Session(_) => Ok(()),
            Statement::Select { source, .. } | Statement::CopyOut { source, .. } => self.check_source(source, catalog),
            Statement::Subscribe { to: Subscribed::Views { ids: views, .. }, .. } => {
                views.iter().try_for_each(|&view| self.check_view(view, catalog))
            }
            // What the query reads is checked when the subscription opens, and whenever rights change after that.
            Statement::Subscribe { to: Subscribed::Query { .. }, .. } => self.check_live_queries(),
            Statement::CopyIn(copy) => self.check(Privilege::Insert, &copy.table.name),
            Statement::Write(WriteStatement { table, verb, source, .. }) => {
                privileges(*verb).iter().try_for_each(|&privilege| self.check(privilege, &table.name))?;
                self.check_source(source, catalog)
            }
            Statement::Operate(
                OperatorCommand::ListAudit { .. } | OperatorCommand::ShowBackup | OperatorCommand::RestoreTable { .. },
            ) => self.check_admin(),
            // Other roles reach only the sessions of their own token.
            Statement::Operate(OperatorCommand::ListSessions | OperatorCommand::Cancel { .. }) => Ok(()),
            Statement::ListConnectors { .. } | Statement::ListBackfills(_) => self.check_admin(),
            // It shows whole rows of the tables behind a view.
            Statement::ListErrors(_) => self.check_admin(),
            // `EXPLAIN` is for administrators, because a plan shows the operators that it shares with other views.
            Statement::Explain { .. } | Statement::Verify(_) | Statement::Define { .. } | Statement::Issue(_) => {
                self.check_admin()
            }
        }
    }

    /// Fails unless the caller may read every table and view in `relation`.
    pub(crate) fn check_query(&self, relation: &Relation, catalog: &Catalog) -> Result<()> {
        relation.parts().into_iter().try_for_each(|part| match part.operator() {
            Operator::Table(table) => self.check(Privilege::Select, &table.name),
            Operator::View { id, .. } => self.check_view(*id, catalog),
            _ => Ok(()),
        })
    }

    fn check_source(&self, source: &SelectSource, catalog: &Catalog) -> Result<()> {
        match source {
            SelectSource::Rows(_) => Ok(()),
            SelectSource::View(view) => self.check_view(*view, catalog),
            SelectSource::Query { relation, .. } => {
                self.check_query(relation, catalog).and_then(|()| self.check_bulk(relation))
            }
        }
    }

    /// Fails if the constants of a limited role's query are too large.
    pub(crate) fn check_bulk(&self, relation: &Relation) -> Result<()> {
        let bytes = || relation.parts().into_iter().map(|part| part.operator().literal_bytes()).sum::<usize>();
        if self.limits().is_none() || bytes() <= MAX_LITERAL_BYTES {
            return Ok(());
        }
        let message =
            format!("the constants in a query's expressions may take at most {} MiB", MAX_LITERAL_BYTES >> 20);
        Err(Error::new(Code::TooLarge, message))
    }

    fn check_view(&self, view: ViewId, catalog: &Catalog) -> Result<()> {
        catalog.view(view).map_or_else(|| self.check_admin(), |view| self.check(Privilege::Select, &view.name))
    }
}

/// The privileges that a write requires on its table, besides the right to read whatever it reads.
pub(crate) fn privileges(verb: Verb) -> &'static [Privilege] {
    match verb {
        Verb::Insert | Verb::Merge { updates: false } => &[Privilege::Insert],
        Verb::Merge { updates: true } => &[Privilege::Insert, Privilege::Update],
        Verb::Update { .. } => &[Privilege::Update],
        Verb::Delete => &[Privilege::Delete],
    }
}
