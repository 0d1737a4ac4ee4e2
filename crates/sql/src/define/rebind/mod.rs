//! Binds every definition again from its text, once after an upgrade. See `journal/a-views-text-is-its-definition.md`.
//!
//! Invariant: this cannot fail, since nothing is served until its edits are committed. A definition either gets the
//! meaning that this release gives to its text, or is put in [`Doubt`].
//!
//! Invariant: a view keeps its columns, and reads only the tables and views that it read before. The rights of its owner
//! were checked for those.

mod prints;
mod rules;
mod unapplied_defaults;

use std::collections::BTreeSet;
use std::sync::Arc;

use deltaflow_catalog::{Catalog, Doubt, Edit, Item, NameResolution, SuspensionCause, View};
use deltaflow_ir::Relation;
use deltaflow_model::containment::contain;
use deltaflow_model::{CommitTime, Error, Field, Type, ViewId};
use deltaflow_scalar::postgres::have_same_columns;
use itertools::Itertools;

use self::prints::{LostQuotes, constants_of_query};
use super::archive::check_replacement;
use super::replace::has_rows;
use super::view::{bind_query, bind_text};
use crate::algebra::{limit_drift, meaning_of};
use crate::bind::later_columns::check_query_compares_no_rows;
use crate::parse::{ViewSyntax, with_view_syntax};
use crate::system::read_columns::read_columns;

/// The change that brings a catalog's definitions up to date.
pub struct Rebinding {
    /// The edits, which give every view a new id and no plan.
    pub edits: Vec<Edit>,
    /// The catalog after the edits.
    pub draft: Catalog,
    /// A sentence for the operator about each definition that has been put in doubt.
    pub warnings: Vec<String>,
}

/// A doubt, and what the operator is told of it.
struct Objection {
    doubt: Doubt,
    detail: String,
}

/// Binds all the defaults, constraints and views of `catalog` again. A view that was suspended stays so.
pub fn rebind(catalog: &Catalog) -> Rebinding {
    let mut rebinding = Rebinding { edits: Vec::new(), draft: catalog.clone(), warnings: Vec::new() };

    // End whatever only served a client or a gateway of the earlier release.
    rebinding.add(Edit::CancelReplan);
    catalog.ad_hoc_queries().keys().for_each(|&id| rebinding.add(Edit::EndQuery(id)));
    catalog.live_queries().keys().for_each(|&id| rebinding.add(Edit::DropLiveQuery(id)));
    let views = rebinding.draft.items().filter_map(Item::as_view).cloned();
    let (shadow_views, views): (Vec<_>, Vec<_>) = views.partition(|view| view.is_shadow());
    shadow_views.iter().rev().for_each(|view| rebinding.add(Edit::Drop(view.name.clone())));

    for table in catalog.tables().filter(|table| !(table.defaults.is_empty() && table.checks.is_empty())) {
        let table = &unapplied_defaults::without_unapplied_defaults(catalog, table, &mut rebinding.warnings);
        let table = rules::rebind_rules(catalog, table, &mut rebinding.warnings);
        rebinding.add(Edit::SetRules(Arc::new(table)));
    }

    // Each view comes after all that it reads, so it is bound against their new forms.
    let mut suspensions = Vec::new();
    // The views that pass on a whole row which gains a column now. No view that reads them may compare it.
    let mut widened = BTreeSet::new();
    for old in views {
        let id = ViewId(rebinding.draft.next_id());
        let bind = |view: &View| contain_objection(|| rebind_view(view, catalog, &rebinding.draft));
        let bound =
            bind(&old).or_else(|objection| with_pairs_as_records(&old).and_then(|it| bind(&it).ok()).ok_or(objection));
        let reads_widened = !old.dependencies.is_disjoint(&widened);
        let bound = bound.and_then(|view| {
            if reads_widened {
                check_query_compares_no_rows(&view.relation)?;
            }
            let reads_more = || !read_columns(&view.relation).is_subset(&read_columns(&old.relation));
            if has_rows(&view) && (reads_widened || contain(reads_more) == Ok(true)) {
                widened.insert(view.name.clone());
            }
            Ok(view)
        });
        let view = bound.unwrap_or_else(|objection| {
            rebinding.warnings.push(format!("view \"{}\" is suspended: {objection}", old.name));
            old.in_doubt(id, objection.doubt)
        });
        let carried = || catalog.carry_suspension(old.id, id, |cause| cause != SuspensionCause::Inherited);
        let in_doubt = view.doubt.map(|doubt| Edit::suspend(id, SuspensionCause::InDoubt, doubt.cause()));
        suspensions.extend(in_doubt.or_else(carried));
        rebinding.add(Edit::Replace(Arc::new(view)));
    }
    // These come last, since no view can be created on a suspended one. A reader goes first, so as to keep its own reason.
    suspensions.into_iter().rev().for_each(|edit| rebinding.add(edit));
    rebinding
}

impl Rebinding {
    fn add(&mut self, edit: Edit) {
        self.draft.edit(&edit).expect("each edit is made for the draft");
        self.edits.push(edit);
    }
}

/// Binds the text of `old`, which is a view of the catalog `before`, to replace it in `draft`.
fn rebind_view(old: &View, before: &Catalog, draft: &Catalog) -> Result<View, Objection> {
    if let Some(doubt) = old.doubt {
        return Err(doubt.into());
    }
    let bind = |syntax: &ViewSyntax| {
        let old = &with_lateness_recovered(old, syntax, before);
        if let Some(lost) = LostQuotes::possible_in(&old.sql).filter(|_| old.bound_by.may_have_printed()) {
            let relation = bind_as_before(old, syntax, before)?;
            let is_faithful = match lost {
                LostQuotes::OfConstant => {
                    constants_of_query(&old.relation).agree_with(&old.sql, &constants_of_query(&relation))
                }
                LostQuotes::OfName => meaning_of(&old.relation) == meaning_of(&without_finite_checks(&relation)),
            };
            if !is_faithful {
                return Ok(None);
            }
        }
        bind_text(draft, old, syntax).map(Some)
    };
    let view = with_view_syntax(&old.sql, old.materialized, bind)?.ok_or(Doubt::Misprinted)?;
    if !view.dependencies.is_subset(&old.dependencies) {
        return Err(Doubt::Misprinted.into());
    }
    if !have_same_columns(&old.fields, &view.fields) {
        return Err(Doubt::OtherColumns.into());
    }
    check_replacement(draft, &view)?;
    Ok(view)
}

/// The views beneath `old` have their former forms in the catalog `before`, and a plain one is part of its stored form.
fn bind_as_before(old: &View, syntax: &ViewSyntax, before: &Catalog) -> Result<Relation, Error> {
    Ok(limit_drift(before, &bind_query(&before.known_to(old), syntax)?.query.relation))
}

/// Releases before 0.4.0 had no infinite times, and so stored no checks for them.
fn without_finite_checks(relation: &Relation) -> Relation {
    relation.rewrite(|_, mut operator| {
        operator.exprs_mut().into_iter().for_each(|expr| expr.drop_finite_checks(&mut |_| true));
        operator.into()
    })
}

/// Releases before 0.4.0 did not record which lateness a final view waits for. It is the latest that gives the constants of
/// the stored form, or else the present one.
fn with_lateness_recovered(old: &View, syntax: &ViewSyntax, before: &Catalog) -> View {
    let tables = before.tables_read_by(old).into_iter().filter(|_| old.is_final() && !old.bound_by.records_names());
    let longer = tables.flat_map(|table| table.former_limits.iter().filter(|limits| limits.lateness > table.lateness));
    let times = BTreeSet::from_iter(longer.map(|limits| Some(CommitTime(limits.until.0 - 1))));
    let as_of = |&lateness_as_of: &Option<CommitTime>| View {
        resolution: NameResolution { lateness_as_of, ..old.resolution.clone() },
        ..old.clone()
    };
    let is_as_stored = |view: &View| {
        let bound = bind_as_before(view, syntax, before);
        bound.is_ok_and(|bound| constants_of_query(&old.relation).are_among(&constants_of_query(&bound)))
    };
    let candidates = [&None].into_iter().filter(|_| !times.is_empty()).chain(times.iter().rev());
    candidates.map(as_of).find(is_as_stored).unwrap_or_else(|| old.clone())
}

/// Releases before 0.4.0 made the columns `e.key` and `e.value` of `jsonb_each(j) AS e`. A plain view gets the one column `e`
/// for them, so that its readers go on. A materialized one may have sinks and subscribers, which must not lose columns.
fn with_pairs_as_records(old: &View) -> Option<View> {
    let as_record = |key: Field, value: Field| match key.name.strip_suffix(".key") {
        Some(name) if value.name.strip_suffix(".value") == Some(name) => {
            Ok(Field { name: name.into(), ty: Type::Record, nullable: false })
        }
        _ => Err((key, value)),
    };
    let fields = Vec::from_iter(old.fields.iter().cloned().coalesce(as_record));
    (!old.bound_by.records_names() && !old.materialized && fields.len() < old.fields.len())
        .then(|| View { fields, ..old.clone() })
}

/// Runs `bind`, and treats a bug that it meets as a refusal of the text.
fn contain_objection<T>(bind: impl FnOnce() -> Result<T, Objection>) -> Result<T, Objection> {
    contain(bind).unwrap_or_else(|detail| Err(Objection { doubt: Doubt::Refused, detail }))
}

impl From<Doubt> for Objection {
    fn from(doubt: Doubt) -> Self {
        Self { doubt, detail: String::new() }
    }
}

impl From<Error> for Objection {
    fn from(error: Error) -> Self {
        Self { doubt: Doubt::Refused, detail: error.message }
    }
}

impl std::fmt::Display for Objection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.doubt.cause())?;
        if self.detail.is_empty() { Ok(()) } else { write!(f, " ({})", self.detail) }
    }
}
