//! Schemas, enum types and comments, and the edits that change what things are called.
//!
//! A table, a view or a type is known everywhere by one *full name*: `scans` if it is in the schema `public`, and
//! `dev.scans` if it is in `dev`. Nothing outside the binder and `pg_catalog` needs to know that schemas exist.

use std::collections::BTreeMap;
use std::sync::Arc;

use deltaflow_ir::Operator;
use deltaflow_model::{Code, CommitTime, EnumType, Error, Field, Locale, Result, Table, Type};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Item, KnownColumn, View};

/// The schema that always exists.
pub const PUBLIC: &str = "public";

/// The definitions that only the binder and `pg_catalog` use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Namespace {
    /// The id of each schema other than [`PUBLIC`], by name.
    pub schemas: BTreeMap<String, u64>,
    /// The current version of each enum type, by full name.
    pub types: BTreeMap<String, &'static EnumType>,
    /// The text that `COMMENT ON` has given to each object.
    pub comments: BTreeMap<Commented, String>,
}

/// An object that may have a comment, by its full name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Commented {
    /// A table or a view, or the column of it that has the second name.
    Relation(String, Option<String>),
    /// A schema.
    Schema(String),
    /// An enum type.
    Type(String),
}

/// A change to schemas, types, comments or names. Each was bound against the catalog that it applies to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NameEdit {
    /// Adds a schema.
    CreateSchema(String),
    /// Drops a schema, which must be empty by then.
    DropSchema(String),
    /// Adds an enum type whose id is [`Catalog::next_id`], or else a new version of the type that has its id.
    DefineType(&'static EnumType),
    /// Drops a type, which no column may have by then.
    DropType(String),
    /// Sets or removes a comment.
    Comment(Commented, Option<String>),
    /// Gives a table or a view another full name. Its id stays, so its rows and the views that read it are unaffected.
    Rename {
        /// The present name.
        from: String,
        /// The new name.
        to: String,
    },
    /// Gives a column of a table or a view another name.
    RenameColumn {
        /// The full name of the table or view.
        relation: String,
        /// The column's position.
        column: usize,
        /// The new name.
        to: String,
    },
}

/// What the names in a statement mean. A view keeps this, so that its text means the same when it is bound again,
/// whatever has been created or renamed since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameResolution {
    /// The schemas in which to look for a name that has none. `None` stands for [`PUBLIC`] alone.
    pub search_path: Option<Vec<String>>,
    /// The present full name of each table or view that the text mentions, by the parts of its name there.
    pub relations: BTreeMap<Vec<String>, String>,
    /// For each column that has been renamed since, the full name of its relation and its present name, and then the
    /// name that the text knows it by.
    pub columns: BTreeMap<(String, String), String>,
    /// The columns that the text knows of each view, by the view's present full name. Those are not among `columns`.
    pub view_columns: BTreeMap<String, Vec<KnownColumn>>,
    /// Each enum type that the text names, by the parts of its name there.
    pub types: BTreeMap<Vec<String>, &'static EnumType>,
    /// For `EMIT FINAL`, a time at which the tables had the lateness that the text was written for.
    pub lateness_as_of: Option<CommitTime>,
    /// The names and types of the fields of each record that the view has from a set-returning function, by its column.
    pub record_fields: BTreeMap<usize, Vec<(String, deltaflow_model::Type)>>,
    /// The collation of each of the view's columns that does not have the default one.
    pub collations: BTreeMap<usize, deltaflow_model::Collation>,
    /// The time zone, the date order and the default collation that the text was written in.
    pub locale: Locale,
    /// Whether the view has `on_error = 'skip'`.
    pub skips_errors: bool,
    /// Whether it has, or any view that it reads has.
    pub may_lack_rows: bool,
}

/// The full name of the object `name` in `schema`. A schema's own name contains no dot.
pub fn full_name(schema: &str, name: &str) -> String {
    if schema == PUBLIC && !name.contains('.') { name.into() } else { format!("{schema}.{name}") }
}

/// The schema and the name that a [`full_name`] is made of.
pub fn split_name(full_name: &str) -> (&str, &str) {
    full_name.split_once('.').unwrap_or((PUBLIC, full_name))
}

/// The enum with this `definition`, or an array of it if `ty` is an array.
fn with_enum(ty: Type, definition: &'static EnumType) -> Type {
    let element = Type::Enum(definition);
    ty.element().and(element.array()).unwrap_or(element)
}

impl Catalog {
    /// The schemas, types and comments.
    pub fn namespace(&self) -> &Namespace {
        &self.namespace
    }

    /// Whether a user's schema has this name.
    pub fn has_schema(&self, name: &str) -> bool {
        name == PUBLIC || self.namespace.schemas.contains_key(name)
    }

    /// What names mean when a statement is bound against this copy of the catalog.
    pub fn resolution(&self) -> &NameResolution {
        &self.resolution
    }

    /// A copy in which a name without a schema is looked for in the schemas of `search_path`.
    pub fn searching(&self, search_path: Option<Vec<String>>) -> Self {
        Self { resolution: Arc::new(NameResolution { search_path, ..NameResolution::default() }), ..self.clone() }
    }

    /// The locale of a statement that is bound against this copy of the catalog.
    pub fn locale(&self) -> &Locale {
        &self.resolution.locale
    }

    /// Makes this a copy for binding a text that is written in `locale`.
    pub fn in_locale(mut self, locale: Locale) -> Self {
        Arc::make_mut(&mut self.resolution).locale = locale;
        self
    }

    /// The schemas of the search path that exist, in order.
    pub fn searched_schemas(&self) -> impl Iterator<Item = &str> {
        let path = self.resolution.search_path.as_ref();
        let listed = path.into_iter().flatten().map(String::as_str).filter(|schema| self.has_schema(schema));
        listed.chain(path.is_none().then_some(PUBLIC))
    }

    pub(crate) fn edit_names(&mut self, edit: &NameEdit) -> Result<()> {
        let namespace = Arc::make_mut(&mut self.namespace);
        match edit {
            NameEdit::CreateSchema(name) => {
                namespace.schemas.insert(name.clone(), self.next_id);
                self.next_id += 1;
            }
            NameEdit::DropSchema(name) => {
                namespace.schemas.remove(name);
                namespace.comments.remove(&Commented::Schema(name.clone()));
            }
            &NameEdit::DefineType(definition) => self.define_type(definition),
            NameEdit::DropType(name) => {
                namespace.types.remove(name);
                namespace.comments.remove(&Commented::Type(name.clone()));
            }
            NameEdit::Comment(object, Some(text)) => drop(namespace.comments.insert(object.clone(), text.clone())),
            NameEdit::Comment(object, None) => drop(namespace.comments.remove(object)),
            NameEdit::Rename { from, to } => self.rename(from, to)?,
            NameEdit::RenameColumn { relation, column, to } => self.rename_column(relation, *column, to)?,
        }
        Ok(())
    }

    /// The latest version of a type, which may be an enum or an array of one. One that has been dropped stays as it was.
    pub fn present_type(&self, ty: Type) -> Type {
        let is_same = |definition: &&&EnumType| ty.enum_type().is_some_and(|old| old.id() == definition.id());
        self.namespace.types.values().find(is_same).map_or(ty, |&definition| with_enum(ty, definition))
    }

    /// Gives the columns of this type its new version. The queries of views keep the old one, since their plans never
    /// change, and since they can compare and print the new values all the same. The statement replaces the views that
    /// need the new labels.
    fn define_type(&mut self, definition: &'static EnumType) {
        // A live query was bound with the old labels, and its subscribers print its rows by them.
        if definition.id() < self.next_id {
            let queries = self.live_queries.clone();
            let users = queries.values().filter(|query| query.view.uses_enum(definition));
            users.for_each(|query| self.drop_live_query(query.view.id));
        }
        self.next_id = self.next_id.max(definition.id() + 1);
        Arc::make_mut(&mut self.namespace).types.insert(definition.name().into(), definition);
        let is_old = |field: &Field| field.ty.enum_type().is_some_and(|old| old.id() == definition.id());
        for item in Arc::make_mut(&mut self.items).values_mut().filter(|item| item.fields().iter().any(is_old)) {
            for field in item.fields_mut().iter_mut().filter(|field| is_old(field)) {
                field.ty = with_enum(field.ty, definition);
            }
        }
    }

    fn rename(&mut self, from: &str, to: &str) -> Result<()> {
        self.refuse_if_connected(from)?;
        self.drop_live_queries_reading(from);
        // The shadow views of a replanning do not list their dependencies, so they would keep the old name.
        self.cancel_replan();
        let id = Arc::make_mut(&mut self.ids).remove(from).expect("it was bound against this catalog");
        Arc::make_mut(&mut self.ids).insert(to.into(), id);
        Arc::make_mut(&mut self.access).rename(from, to);
        let renamed = |name: String| if name == from { to.into() } else { name };
        self.move_comments(|relation, column| Some((renamed(relation), column)));

        for item in Arc::make_mut(&mut self.items).values_mut() {
            match item {
                Item::Table(table) if table.name == from => Arc::make_mut(table).name = to.into(),
                Item::Table(_) => {}
                Item::View(view) => rename_in_view(view, id, renamed),
            }
        }
        Ok(())
    }

    fn rename_column(&mut self, relation: &str, column: usize, to: &str) -> Result<()> {
        self.refuse_if_connected(relation)?;
        self.drop_live_queries_reading(relation);
        let items = Arc::make_mut(&mut self.items);
        let fields = items.get_mut(&self.ids[relation]).expect("it was bound against this catalog").fields_mut();
        let from = std::mem::replace(&mut fields[column].name, to.into());
        for item in items.values_mut() {
            match item {
                Item::View(view) if view.dependencies.contains(relation) => {
                    Arc::make_mut(view).resolution.rename_column(relation, &from, to);
                }
                Item::Table(table) if table.name == relation => {
                    for names in Arc::make_mut(table).checks.values_mut().flat_map(|check| &mut check.names) {
                        names.renamed.entry(column).or_insert_with(|| from.clone());
                    }
                }
                _ => {}
            }
        }
        self.move_comments(|name, column| {
            let is_renamed = name == relation && column.as_ref() == Some(&from);
            Some((name, if is_renamed { Some(to.into()) } else { column }))
        });
        Ok(())
    }

    /// Moves each comment on a relation or a column to the one that `moved` gives, or else removes it.
    pub(crate) fn move_comments(&mut self, moved: impl Fn(String, Option<String>) -> Option<(String, Option<String>)>) {
        let comments = &mut Arc::make_mut(&mut self.namespace).comments;
        let move_one = |(object, text)| match object {
            Commented::Relation(name, column) => {
                moved(name, column).map(|(name, column)| (Commented::Relation(name, column), text))
            }
            other => Some((other, text)),
        };
        *comments = std::mem::take(comments).into_iter().filter_map(move_one).collect();
    }

    /// A connector knows its relations and their columns by name, and so does the system at its other end.
    fn refuse_if_connected(&self, relation: &str) -> Result<()> {
        self.connectors().find(|connector| connector.dependencies().contains(&relation)).map_or(Ok(()), |connector| {
            let kind = connector.kind();
            let message =
                format!("cannot rename \"{relation}\" or its columns while the {kind} \"{}\" uses it", connector.name);
            Err(Error::new(Code::DependentObjects, message).with_hint(format!("Drop the {kind} first.")))
        })
    }
}

/// Applies `renamed`, which changes the name of the item with this `id`, to every name that `view` holds. Its query
/// includes those of the plain views that it reads, so it may name a table that is not among its dependencies.
fn rename_in_view(view: &mut Arc<View>, id: u64, renamed: impl Fn(String) -> String) {
    let view = Arc::make_mut(view);
    view.name = renamed(std::mem::take(&mut view.name));
    view.dependencies = std::mem::take(&mut view.dependencies).into_iter().map(&renamed).collect();
    let NameResolution { relations, columns, view_columns, .. } = &mut view.resolution;
    *view_columns = std::mem::take(view_columns).into_iter().map(|(name, known)| (renamed(name), known)).collect();
    relations.values_mut().for_each(|name| *name = renamed(std::mem::take(name)));
    *columns = std::mem::take(columns)
        .into_iter()
        .map(|((name, column), written)| ((renamed(name), column), written))
        .collect();
    if view.relation.parts().iter().any(|part| matches!(part.operator(), Operator::Table(table) if table.id.0 == id)) {
        view.relation = view.relation.rewrite(|_, operator| match operator {
            Operator::Table(table) => {
                Operator::Table(Arc::new(Table { name: renamed(table.name.clone()), ..Table::clone(&table) })).into()
            }
            other => other.into(),
        });
    }
}
