//! Name resolution: which columns an expression can see, and by what names.

use deltaflow_model::{Code, Error, Result};
use deltaflow_scalar::{Expr, work};
use itertools::Itertools;

use super::Binder;
use super::collation::DerivedCollation;
use super::input_order::InputOrder;
use crate::names;

/// The columns and tables that a part of a `FROM` clause makes visible.
#[derive(Clone, Default)]
pub(super) struct Scope {
    /// The columns that need no qualifier, in the order of `*`. A pair that `USING` merged is one column here.
    pub columns: Vec<ScopeColumn>,
    /// Other names for some of the `columns`, which `*` leaves out.
    pub synonyms: Vec<ScopeColumn>,
    pub ranges: Vec<Range>,
    /// The order in which the rows arrive.
    pub order: InputOrder,
}

/// A table, view or subquery in `FROM`, under its name or alias.
#[derive(Clone)]
pub(super) struct Range {
    pub name: String,
    pub columns: Vec<ScopeColumn>,
    /// The positions of the primary key in `columns`. It is empty unless this is a table that has one.
    pub key: Vec<usize>,
    pub presence: Presence,
    /// For a table or a view, the present names of its columns. A whole row has those, whatever the query calls them.
    pub present_names: Vec<String>,
    /// The columns that only a whole row has, since they were added after the text was written. It is `None` if there are
    /// some that the binder does not read.
    pub later_columns: Option<Vec<ScopeColumn>>,
    /// Whether this is a function whose rows are single values, so that its name stands for the value and not for a row.
    pub is_scalar: bool,
}

/// How to tell whether a [`Range`] has a row, or is the padding of an outer join.
#[derive(Clone)]
pub(super) enum Presence {
    Always,
    /// It has a row unless this is null.
    Marked(Expr),
    /// There is no way to tell.
    Unmarked,
}

pub(super) struct ScopeColumn {
    pub name: String,
    pub expr: Expr,
    pub collation: DerivedCollation,
}

impl ScopeColumn {
    /// A column with the collation of its type.
    pub(super) fn new(name: String, expr: Expr) -> Self {
        Self { name, expr, collation: DerivedCollation::None }
    }
}

impl Clone for ScopeColumn {
    fn clone(&self) -> Self {
        work::spend(size_of::<String>() + self.name.len());
        Self { name: self.name.clone(), expr: self.expr.clone(), collation: self.collation }
    }
}

impl Scope {
    /// The scope of one item of `FROM`. `name` is `None` for a subquery without an alias.
    pub(super) fn of(name: Option<String>, columns: Vec<ScopeColumn>, key: Vec<usize>) -> Self {
        Self {
            ranges: name
                .map(|name| Range {
                    name,
                    columns: columns.clone(),
                    key,
                    presence: Presence::Always,
                    present_names: Vec::new(),
                    later_columns: Some(Vec::new()),
                    is_scalar: false,
                })
                .into_iter()
                .collect(),
            columns,
            synonyms: Vec::new(),
            order: InputOrder::default(),
        }
    }

    pub(super) fn of_all(scopes: &[&Self]) -> Result<Self> {
        let mut all = Self::default();
        scopes.iter().try_for_each(|&scope| all.append(scope.clone()))?;
        Ok(all)
    }

    pub(super) fn append(&mut self, other: Self) -> Result<()> {
        if let Some(Range { name, .. }) = other.ranges.iter().find(|range| self.range(&range.name).is_some()) {
            return Err(Error::new(Code::DuplicateAlias, format!("table name \"{name}\" specified more than once"))
                .with_hint("Give one of them an alias."));
        }
        self.columns.extend(other.columns);
        self.synonyms.extend(other.synonyms);
        self.ranges.extend(other.ranges);
        Ok(())
    }

    fn range(&self, name: &str) -> Option<&Range> {
        work::spend(self.ranges.len());
        self.ranges.iter().find(|range| range.name == name)
    }
}

/// Finds the column with this name, if there is one. Fails if there are several.
pub(super) fn find<'a>(columns: &'a [ScopeColumn], name: &str) -> Result<Option<&'a ScopeColumn>> {
    work::spend(columns.len() * (1 + name.len() / 32));
    columns.iter().filter(|column| column.name == name).at_most_one().map_err(|_| {
        Error::new(Code::AmbiguousColumn, format!("column reference \"{name}\" is ambiguous"))
            .with_hint("Qualify it with the name of its table.")
    })
}

impl Binder<'_> {
    /// Resolves an unqualified column, first in this query and then in each enclosing one.
    pub(super) fn column(&self, name: &str) -> Result<Expr> {
        for scope in self.scopes() {
            if let Some(column) = find(&scope.columns, name)?.or(find(&scope.synonyms, name)?) {
                return Ok(self.read(column));
            }
        }
        self.missing_column.set(Some(name.into()));
        let error = Error::new(Code::UndefinedColumn, format!("column \"{name}\" does not exist"));
        Err(names::suggest(error, name, self.scopes().flat_map(|scope| &scope.columns).map(|column| &*column.name)))
    }

    /// Whether a table in scope has this name, and no column does.
    pub(super) fn names_only_a_range(&self, name: &str) -> bool {
        let has_column = |scope: &Scope| scope.columns.iter().chain(&scope.synonyms).any(|column| column.name == name);
        self.scopes().any(|scope| scope.range(name).is_some()) && !self.scopes().any(has_column)
    }

    pub(super) fn qualified_column(&self, qualifier: &[String], name: &str) -> Result<Expr> {
        let range = self.range(qualifier)?;
        find(&range.columns, name)?.map(|column| self.read(column)).ok_or_else(|| {
            self.missing_column.set(Some(name.into()));
            let error = Error::new(Code::UndefinedColumn, format!("column {}.{name} does not exist", range.name));
            names::suggest(error, name, range.columns.iter().map(|column| &*column.name))
        })
    }

    pub(super) fn range(&self, qualifier: &[String]) -> Result<&Range> {
        let (_, name) = names::split(qualifier)?;
        self.scopes().find_map(|scope| scope.range(name)).ok_or_else(|| {
            let error = Error::new(Code::UndefinedTable, format!("missing FROM-clause entry for table \"{name}\""));
            names::suggest(error, name, self.scopes().flat_map(|scope| &scope.ranges).map(|range| &*range.name))
        })
    }

    /// The value of `column`, as an operand of the node that is being bound.
    pub(super) fn read(&self, column: &ScopeColumn) -> Expr {
        self.note_collation(column.collation);
        column.expr.clone()
    }

    fn scopes(&self) -> impl Iterator<Item = &Scope> {
        self.levels.iter().rev().map(|level| &level.scope)
    }
}
