//! Derives the collation of each expression, by PostgreSQL's rules.
//!
//! A `COLLATE` clause outranks a column's collation, and that outranks the default. A function uses what its arguments have
//! together, and a result that is text passes that on. For example, `lower(code || name)` is in `C` if only `code` is.
//!
//! Invariant: a bound expression has no collation. Each call that depends on one has its [`Alphabet`] built in, so only the
//! binder and the columns in the catalog know of them. See `journal/unicode-case-and-classes.md`.

use std::collections::BTreeMap;

use deltaflow_model::{Alphabet, Code, Collation, Error, Result, Table, Type};
use sqlparser::ast;

use super::operand::BoundOperand;
use super::{Binder, Query};
use crate::errors::unsupported;
use crate::names;

/// The collation of an expression, and where it comes from. The variants are in the order of their rank.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DerivedCollation {
    /// The expression is not text, or has whatever collation its type has.
    #[default]
    None,
    /// It has the default collation.
    Default,
    /// It has a column's collation.
    Implicit(Collation),
    /// It combines columns of two collations.
    ImplicitConflict,
    /// It has that of a `COLLATE` clause, which may name the default.
    Explicit(Option<Collation>),
    /// It combines two clauses that disagree.
    ExplicitConflict,
}

impl DerivedCollation {
    /// The collation of an expression that has parts with these two.
    pub(super) fn with(self, other: Self) -> Self {
        match (self, other) {
            (Self::Implicit(this), Self::Implicit(that)) if this != that => Self::ImplicitConflict,
            (Self::Explicit(this), Self::Explicit(that)) if this != that => Self::ExplicitConflict,
            _ => self.max(other),
        }
    }

    /// The collation of an expression that has parts with `all` these.
    pub(super) fn of_all(all: impl IntoIterator<Item = Self>) -> Self {
        all.into_iter().fold(Self::None, Self::with)
    }

    /// The collation of a result of type `ty` whose inputs have this one.
    pub(super) fn of_result(self, ty: Type) -> Self {
        match self {
            _ if !is_collatable(ty) => Self::None,
            Self::None if ty.element().unwrap_or(ty) == Type::Name => Self::Implicit(Collation::C),
            Self::None => Self::Default,
            derived => derived,
        }
    }

    /// What is left of this collation outside its query, where no `COLLATE` clause counts as one.
    pub(super) fn of_column(self) -> Self {
        match self {
            Self::Explicit(collation) => collation.map_or(Self::Default, Self::Implicit),
            Self::ExplicitConflict => Self::ImplicitConflict,
            implicit => implicit,
        }
    }

    /// The collations of the columns of `table`, up to the last that does not have the default.
    pub(super) fn of_columns(table: &Table) -> Vec<Self> {
        let width = table.collations.last_key_value().map_or(0, |(last, _)| last + 1);
        (0..width).map(|column| table.collations.get(&column).copied().map_or(Self::None, Self::Implicit)).collect()
    }

    /// The collation, or `None` for the default. Fails if there is a conflict.
    fn resolved(self) -> Result<Option<Collation>> {
        let conflict = |between: &str| {
            Error::new(Code::TypeMismatch, format!("collation mismatch between {between} collations"))
                .with_hint("Choose one collation, with one COLLATE clause.")
        };
        match self {
            Self::None | Self::Default => Ok(None),
            Self::Implicit(collation) => Ok(Some(collation)),
            Self::Explicit(collation) => Ok(collation),
            Self::ImplicitConflict => Err(conflict("implicit")),
            Self::ExplicitConflict => Err(conflict("explicit")),
        }
    }
}

impl Query {
    /// The collation of one of the query's columns.
    pub(super) fn collation(&self, column: usize) -> DerivedCollation {
        self.collations.get(column).copied().unwrap_or_default().of_result(self.fields[column].ty)
    }
}

impl Binder<'_> {
    /// Runs `bind`, and also returns what the expressions that it binds have together. That does not count for the
    /// enclosing expression.
    pub(super) fn deriving<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, DerivedCollation)> {
        let enclosing = self.derived.take();
        let bound = bind(self);
        let own = self.derived.replace(enclosing);
        Ok((bound?, own))
    }

    /// Runs `bind` for a part that lends no collation to its expression, such as the `ORDER BY` of an aggregate.
    pub(super) fn aside<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.deriving(bind).map(|(bound, _)| bound)
    }

    /// Runs `bind` for one node of an expression, and passes its collation on to the enclosing node.
    pub(super) fn collated(&mut self, bind: impl FnOnce(&mut Self) -> Result<BoundOperand>) -> Result<BoundOperand> {
        let (operand, inputs) = self.deriving(bind)?;
        let own = operand.ty().map_or(inputs, |ty| inputs.of_result(ty));
        if own == DerivedCollation::ExplicitConflict {
            self.resolve(own)?;
        }
        self.note_collation(own);
        Ok(operand)
    }

    /// Binds each of a `list` by itself, and returns it with its collation.
    pub(super) fn collated_operands<'s>(
        &mut self,
        list: impl IntoIterator<Item = &'s ast::Expr>,
    ) -> Result<Vec<(BoundOperand, DerivedCollation)>> {
        list.into_iter().map(|syntax| self.deriving(|binder| binder.operand(syntax))).collect()
    }

    /// Counts `input` among the collations of the node that is being bound.
    pub(super) fn note_collation(&self, input: DerivedCollation) {
        self.derived.set(self.derived.get().with(input));
    }

    /// Binds `value COLLATE name`.
    pub(super) fn collate(&mut self, value: &ast::Expr, name: &ast::ObjectName) -> Result<BoundOperand> {
        let value = self.aside(|binder| binder.operand(value))?;
        let ty = value.ty().filter(|_| self.has_collations()).unwrap_or(Type::Text);
        self.note_collation(DerivedCollation::Explicit(collation_named(name, ty)?));
        Ok(value)
    }

    /// The letters that a function of the operands so far knows.
    pub(super) fn alphabet(&self) -> Result<Alphabet> {
        Ok(match self.resolve(self.derived.get())? {
            _ if !self.has_collations() => Alphabet::Ascii,
            collation => collation.map_or(Alphabet::Unicode, Collation::alphabet),
        })
    }

    /// The collation of each column of `query` that does not have the default, for a view or a table to keep.
    pub(crate) fn collations_of(&self, query: &Query) -> Result<BTreeMap<usize, Collation>> {
        let of_column = |column| Ok(self.resolve(query.collation(column))?.map(|collation| (column, collation)));
        (0..query.fields.len()).map(of_column).filter_map(Result::transpose).collect()
    }

    /// The collation, or `None` for the default. Fails if there is a conflict that matters.
    pub(super) fn resolve(&self, derivation: DerivedCollation) -> Result<Option<Collation>> {
        derivation.resolved().or_else(|conflict| if self.has_collations() { Err(conflict) } else { Ok(None) })
    }

    /// In a definition from before release 0.5.0 every text is in `C`, and no `COLLATE` clause has an effect or is wrong.
    pub(super) fn has_collations(&self) -> bool {
        self.catalog.locale().is_unicode
    }
}

/// The collation with this `name`, for values of type `ty`. It is `None` for the default.
pub(crate) fn collation_named(name: &ast::ObjectName, ty: Type) -> Result<Option<Collation>> {
    if !is_collatable(ty) {
        return Err(Error::new(Code::TypeMismatch, format!("collations are not supported by type {ty}")));
    }
    let name = names::builtin(name);
    match Collation::ALL.into_iter().find(|collation| collation.name() == name) {
        None if name != "default" => Err(unsupported(format_args!("the collation \"{name}\""))
            .with_detail("Text always sorts by its code points, and not as a language does.")
            .with_hint("The collations are \"default\", pg_c_utf8, \"C\", \"POSIX\" and ucs_basic.")),
        known => Ok(known),
    }
}

pub(crate) fn is_collatable(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Text | Type::Varchar(_) | Type::Char(_) | Type::Name)
}
