//! Keeps the names of enum types meaning what they meant, for a text that is bound again.
//!
//! A definition from before 0.4.0 does not record how the names of its types were resolved. But its bound form holds the
//! types themselves, and a type's id tells when it was created.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_model::{EnumType, Type};
use deltaflow_scalar::Expr;

use crate::{Catalog, View, split_name};

impl Catalog {
    /// A copy in which these names stand for these `types`, or for their later versions.
    pub fn with_named_types(&self, types: &BTreeMap<Vec<String>, &'static EnumType>) -> Self {
        let mut known = self.clone();
        Arc::make_mut(&mut known.resolution).types.clone_from(types);
        known
    }

    /// The latest version of the type that the text which is being bound again knows by this `name`. It may have been dropped.
    pub fn known_type(&self, name: &[String]) -> Option<&'static EnumType> {
        let known = *self.resolution.types.get(name)?;
        Some(self.namespace.types.get(known.name()).copied().filter(|it| it.id() == known.id()).unwrap_or(known))
    }

    /// A copy for binding the text of a default or a constraint again, whose bound form is `rule`.
    pub fn with_types_of_rule(&self, rule: &Expr) -> Self {
        let mut known = self.clone();
        known.restore_types(&enums_in([rule], []), 0, u64::MAX);
        known
    }

    /// Gives the names of types the meanings that they have in the text of `view`.
    pub(crate) fn restore_types_of(&mut self, view: &View) {
        self.restore_types(&view.enums(), self.origin(view.id).0, view.id.0);
    }

    /// Hides the types that a text cannot have meant, and brings back those that it has `used` and that were dropped.
    /// The text was first bound when the next id was between `earliest` and `latest`.
    fn restore_types(&mut self, used: &BTreeMap<u64, &'static EnumType>, earliest: u64, latest: u64) {
        let has_used_namesake =
            |ty: &EnumType| used.values().any(|it| split_name(it.name()).1 == split_name(ty.name()).1);
        let is_too_young = |ty: &EnumType| {
            !used.contains_key(&ty.id()) && (ty.id() > latest || ty.id() >= earliest && has_used_namesake(ty))
        };
        let types = &self.namespace.types;
        if types.values().any(|ty| is_too_young(ty)) || used.values().any(|ty| !types.contains_key(ty.name())) {
            let types = &mut Arc::make_mut(&mut self.namespace).types;
            types.retain(|_, ty| !is_too_young(ty));
            for &ty in used.values() {
                types.entry(ty.name().into()).or_insert(ty);
            }
        }
    }
}

impl View {
    /// Whether the view's text names this enum, or its query has a value of it.
    pub(crate) fn uses_enum(&self, ty: &EnumType) -> bool {
        // A live query of release 0.4.0 has no record of the types that it names.
        self.sql.to_lowercase().contains(&split_name(ty.name()).1.to_lowercase())
            || self.enums().values().chain(self.resolution.types.values()).any(|used| used.id() == ty.id())
    }

    fn enums(&self) -> BTreeMap<u64, &'static EnumType> {
        let parts = self.relation.parts();
        let exprs = parts.iter().flat_map(|part| part.operator().exprs());
        enums_in(exprs, parts.iter().flat_map(|part| part.types().iter().copied()))
    }
}

/// The enums among these `types` and in these `exprs`, by their ids.
fn enums_in<'a>(
    exprs: impl IntoIterator<Item = &'a Expr>,
    types: impl IntoIterator<Item = Type>,
) -> BTreeMap<u64, &'static EnumType> {
    let mut enums = Vec::from_iter(types.into_iter().filter_map(Type::enum_type));
    for expr in exprs {
        expr.visit(&mut |part| enums.extend(part.ty().enum_type()));
    }
    enums.into_iter().map(|ty| (ty.id(), ty)).collect()
}
