//! What the catalog knows of definitions that an earlier release bound.
//!
//! Invariant: a view that is in doubt is suspended, and only its replacement ends that.

use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{BinderVersion, Code, Table, Value, ViewId};
use deltaflow_scalar::Expr;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Item, View};

/// Why a release cannot tell what a definition of an earlier release should mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Its text is no longer accepted.
    Refused,
    /// Its text now gives other columns, or reads other ones.
    OtherColumns,
    /// Its text is a print that may have lost quotes, and it disagrees with the stored form.
    Misprinted,
}

impl Doubt {
    /// The cause, in words that name nothing, since those who read a view may have no right to its text.
    pub fn cause(self) -> &'static str {
        match self {
            Self::Refused => "an earlier release accepted its text, and this one does not",
            Self::OtherColumns => "its text has other columns in this release than in the one that created it",
            Self::Misprinted => "an earlier release stored its text in a form that may have lost quotes",
        }
    }

    /// The cure for a view that is in doubt.
    pub const HINT: &str = "SHOW VIEWS gives its text. State its query again, with CREATE OR REPLACE.";
}

impl View {
    /// This view under a new `id`, with the same text and columns, and with a query that only fails.
    pub fn in_doubt(&self, id: ViewId, doubt: Doubt) -> Self {
        let types = Vec::from_iter(self.fields.iter().map(|field| field.ty));
        let nulls = Relation::from(Operator::Constant { rows: vec![vec![Value::Null; types.len()]], types });
        let failure = Expr::boolean(true).failing_if(Expr::boolean(true), Code::ViewSuspended, doubt.cause());
        Self {
            id,
            relation: nulls.filter(failure),
            order: Vec::new(),
            bound_by: BinderVersion::CURRENT,
            doubt: Some(doubt),
            ..self.clone()
        }
    }
}

impl Catalog {
    /// Whether any view, default, constraint or limit has a form that an earlier release derived from its text.
    pub fn needs_rebinding(&self) -> bool {
        let has_outdated_rule = |table: &Table| {
            table.defaults.values().chain(table.checks.values()).any(|rule| rule.bound_by.is_outdated())
        };
        self.items.values().any(|item| match item {
            Item::Table(table) => has_outdated_rule(table) || table.has_outdated_limits(),
            Item::View(view) => view.bound_by.is_outdated(),
        })
    }
}
