//! Which rights each kind of statement takes.
//!
//! Invariant: no arm here is a wildcard, so a new kind of statement doesn't compile until it has been given a place.
//! What is judged is the bound statement and not its text, so it makes no difference how a table came to be read.

use deltaflow_catalog::{Catalog, Privilege};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{Code, Error, Result, ViewId};
use deltaflow_sql::{SelectSource, Statement, Verb, WriteStatement};

use super::Rights;

/// A replica copies and hashes them many times as it plans a query, and reads no tick meanwhile.
const MAX_LITERAL_BYTES: usize = 4 << 20;

impl Rights {
    /// `catalog` is the one that it was bound against.
    pub(crate) fn check_statement(&self, statement: &Statement, catalog: &Catalog) -> Result<()> {
        self.check_login()?;
        match statement {
            Statement::Session(_) => Ok(()),
            Statement::Select { source, .. } | Statement::CopyOut { source, .. } => self.check_source(source, catalog),
            Statement::Subscribe { views, .. } => views.iter().try_for_each(|&view| self.check_view(view, catalog)),
            Statement::CopyIn(copy) => self.check(Privilege::Insert, &copy.table.name),
            Statement::Write(WriteStatement { table, verb, source, .. }) => {
                privileges(*verb).iter().try_for_each(|&privilege| self.check(privilege, &table.name))?;
                self.check_source(source, catalog)
            }
            Statement::ListConnectors { .. } => self.check_admin(),
            // A plan shows what it shares with other views.
            Statement::Explain { .. } | Statement::Verify(_) | Statement::Define { .. } | Statement::Issue(_) => {
                self.check_admin()
            }
        }
    }

    /// Whether the workers may be asked to compute this.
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

    fn check_bulk(&self, relation: &Relation) -> Result<()> {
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

/// What a write takes on its table, besides the right to read whatever it reads.
pub(crate) fn privileges(verb: Verb) -> &'static [Privilege] {
    match verb {
        Verb::Insert | Verb::Merge { updates: false } => &[Privilege::Insert],
        Verb::Merge { updates: true } => &[Privilege::Insert, Privilege::Update],
        Verb::Update { .. } => &[Privilege::Update],
        Verb::Delete => &[Privilege::Delete],
    }
}
