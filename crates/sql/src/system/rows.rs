//! The rows of the tables in `facts.sql`, from which all the rest of the system catalog follows.

use std::time::Duration;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use deltaflow_catalog::{
    Catalog, Commented, Connector, Flow, Item, PUBLIC, PostgresInflow, Privilege, View, full_name, split_name,
};
use deltaflow_ir::Operator;
use deltaflow_model::{EnumType, Field, StoredExpr, Table, Type, Value, ValueRef, float_to_word};
use deltaflow_scalar::postgres::quoted;
use deltaflow_scalar::{Interval, array, postgres};
use itertools::Itertools;

use super::indexes::ListedIndex;
use super::read_columns::read_columns;
use super::{Definition, SCHEMAS, SYSTEM};
use crate::Settings;
use crate::bind::Query;

const BUILT_IN_SCHEMAS: [(i64, &str); 3] = [(11, SCHEMAS[0]), (2200, PUBLIC), (13_000, SCHEMAS[1])];
/// The OID in `pg_am` of the way in which tables are stored.
const HEAP: i64 = 2;
const FIRST_SYSTEM_OID: i64 = 12_000;
/// The parts of an object, such as the labels of an enum, have OIDs from here on, far above those of objects.
const FIRST_PART_OID: i64 = 1 << 30;
/// No object has more labels, defaults or constraints than this.
pub(super) const OIDS_FOR_PARTS: i64 = 1 << 12;

/// The types that no value has, but that tools ask for by name, with their OIDs.
pub(super) const PSEUDO_TYPES: [(&str, i64); 3] = [("void", 2278), ("trigger", 2279), ("event_trigger", 3838)];

/// A table or a view, or an index.
pub(super) struct Class<'a> {
    pub oid: i64,
    pub schema: &'a str,
    pub name: String,
    /// The letter in `pg_class.relkind`.
    kind: &'static str,
    fields: Vec<&'a Field>,
    item: Option<&'a Item>,
    index: Option<ListedIndex<'a>>,
}

pub(crate) fn table(name: &str, fields: &[Field], catalog: &Catalog, settings: &Settings) -> Query {
    let rows = match name {
        "pg_df_namespaces" => schemas(catalog).map(|schema| schema_row(catalog, schema)).collect(),
        "pg_df_classes" => classes(catalog).iter().map(|class| class.row(catalog)).collect(),
        "pg_df_columns" => classes(catalog).iter().flat_map(Class::columns).collect(),
        "pg_df_spellings" => spellings(catalog),
        "pg_df_dependencies" => {
            catalog.items().filter_map(Item::as_view).flat_map(|view| dependencies(catalog, view)).collect()
        }
        "pg_df_connectors" => {
            catalog.connectors().map(|it| vec![text(&it.name), options_hash(catalog, it).into()]).collect()
        }
        "pg_df_privileges" => catalog.items().flat_map(|item| privileges(item, settings)).collect(),
        "pg_df_grants" => grants(catalog, settings),
        "pg_df_indexes" => catalog
            .items()
            .flat_map(|item| ListedIndex::all_on(catalog, item))
            .map(|index| index.row(catalog))
            .collect(),
        "pg_df_checks" => catalog.tables().flat_map(|table| checks(table)).collect(),
        "pg_df_types" => types(catalog).map(|about| type_row(catalog, about)).collect(),
        "pg_enum" => catalog.namespace().types.values().flat_map(|definition| labels(definition)).collect(),
        "pg_description" => {
            catalog.namespace().comments.iter().filter_map(|comment| description(catalog, comment)).collect()
        }
        "pg_cursors" => {
            settings.cursors.iter().map(|(name, is_held)| vec![text(name), i64::from(*is_held).into()]).collect()
        }
        "pg_df_settings" => settings.all().map(|(name, value)| vec![name.into(), value.into()]).collect(),
        _ => Vec::new(),
    };
    crate::budget::add_system_values(rows.len() * fields.len());
    let types = fields.iter().map(|field| field.ty).collect();
    Query::unordered(Operator::Constant { types, rows }.into(), fields.to_vec())
}

pub(super) fn classes(catalog: &Catalog) -> Vec<Class<'_>> {
    let mut classes = Vec::new();
    for (oid, relation) in (FIRST_SYSTEM_OID..).zip(&SYSTEM.relations) {
        let schema = relation.schema;
        let name = relation.name.clone();
        let kind = if matches!(relation.definition, Definition::Table(_)) { "r" } else { "v" };
        classes.push(Class { oid, schema, name, kind, fields: Vec::new(), item: None, index: None });
    }
    for item in catalog.items() {
        let (schema, name) = split_name(item.name());
        let name = name.into();
        let fields = item.fields().iter().collect();
        let (oid, kind) = match item {
            Item::Table(table) => (oid(table.id.0), "r"),
            Item::View(view) => (oid(view.id.0), if view.materialized { "m" } else { "v" }),
        };
        classes.push(Class { oid, schema, name, kind, fields, item: Some(item), index: None });
        for index in ListedIndex::all_on(catalog, item) {
            let fields = index.columns.iter().map(|key| &item.fields()[key.column]).collect();
            let name = index.name.clone();
            classes.push(Class { oid: index.oid, schema, name, kind: "i", fields, item: None, index: Some(index) });
        }
    }
    classes
}

impl Class<'_> {
    fn is_visible(&self, catalog: &Catalog) -> bool {
        let named = self.index.as_ref().map_or(&*self.name, |index| split_name(index.on.name()).1);
        is_visible(catalog, self.schema, named, |name| catalog.get(name).is_some())
    }

    fn row(&self, catalog: &Catalog) -> Vec<Value> {
        let table = self.item.and_then(Item::as_table);
        let view = self.item.and_then(Item::as_view);
        let is_visible = self.is_visible(catalog);
        vec![
            self.oid.into(),
            schema_oid(catalog, self.schema).expect("an item's schema exists").into(),
            text(&self.name),
            text(&spelled(self.schema, &self.name, is_visible)),
            self.kind.into(),
            (self.fields.len() as i64).into(),
            i64::from(self.item.is_some_and(|item| !ListedIndex::all_on(catalog, item).is_empty())).into(),
            table.map_or(Value::Null, |table| options(table)),
            view.and_then(|view| catalog.visible_text(view)).map_or(Value::Null, |sql| text(&format!(" {sql};"))),
            i64::from(is_visible).into(),
            (table.map_or(0, |table| table.checks.len()) as i64).into(),
            self.index.as_ref().map_or(if self.kind == "v" { 0 } else { HEAP }, ListedIndex::method_oid).into(),
            view.map_or(Value::Null, |view| text(view.resolution.locale.zone_name())),
            view.map_or(Value::Null, |view| text(view.resolution.locale.date_order_name())),
        ]
    }

    fn columns(&self) -> impl Iterator<Item = Vec<Value>> {
        let is_visible = |&(position, _): &(i64, _)| self.item.is_none_or(|it| it.is_visible(position as usize - 1));
        (1..).zip(&self.fields).filter(is_visible).map(|(position, Field { name, ty, nullable })| {
            let about = postgres::about(*ty);
            // PostgreSQL reports `NOT NULL` only for a table's columns, so it is left out for views even where it is
            // known.
            let is_required = self.kind == "r" && !nullable;
            let table = self.item.and_then(Item::as_table);
            let column = position as usize - 1;
            let precision = table.and_then(|table| table.precisions.get(&column));
            let modifier = precision.map_or(postgres::modifier(*ty).into(), |&decimals| decimals.into());
            let default =
                table.and_then(|table| table.defaults.get(&column)).map_or(Value::Null, |default| text(&default.sql));
            let numbers = [self.oid, position, about.oid.into(), about.size.into(), modifier];
            let of_view = self.item.and_then(Item::as_view).map(|view| &view.resolution.collations);
            let declared = table.map(|table| &table.collations).or(of_view).and_then(|all| all.get(&column));
            let declared = declared.filter(|_| self.index.is_none());
            let collation = declared.map_or(collation(*ty), |declared| declared.oid().into());
            let rest = [text(name), text(&quoted(name)), i64::from(is_required).into(), collation, default];
            numbers.map(Value::from).into_iter().chain(rest).collect()
        })
    }
}

fn dependencies(catalog: &Catalog, view: &View) -> impl Iterator<Item = Vec<Value>> {
    let read = view.dependencies.iter().filter_map(|name| catalog.get(name));
    let columns = read_columns(&view.relation);
    read.map(move |item| {
        // A plain view leaves no trace in the query, so every column that the text knows of a view counts as read.
        let of_view = item.as_view().map(|_| view.resolution.known_columns(item)).into_iter().flatten();
        let of_table = columns.iter().filter(|(table, _)| table.0 == item.id()).map(|&(_, column)| column);
        let of_table = of_table.filter(|&column| item.is_visible(column));
        let mut positions = of_table.chain(of_view.filter_map(|(_, position)| position)).map(|column| column + 1);
        vec![oid(view.id.0).into(), oid(item.id()).into(), text(&positions.join(","))]
    })
}

/// A hash of what a connector's statement says, without what it has learnt since. It is never stored.
fn options_hash(catalog: &Catalog, connector: &Connector) -> i64 {
    let hash = |options: &dyn std::fmt::Debug| {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(format!("{options:?}")).cast_signed()
    };
    let flow = match connector.flow.clone() {
        Flow::PostgresSource(inflow) => {
            Flow::PostgresSource(PostgresInflow { snapshots_requested: 0, state: Default::default(), ..inflow })
        }
        // An archive's only option belongs to its table.
        Flow::Archive(archive) => {
            let retention = catalog.get(&archive.table).and_then(Item::as_table).and_then(|table| table.retention);
            return hash(&(archive.view, retention));
        }
        other => other,
    };
    hash(&(&connector.resource, &connector.endpoint, flow))
}

/// What the session's role may do with a table or a view.
fn privileges(item: &Item, settings: &Settings) -> impl Iterator<Item = Vec<Value>> {
    let all = [Privilege::Select, Privilege::Insert, Privilege::Update, Privilege::Delete];
    let possible = all.into_iter().filter(|&privilege| privilege == Privilege::Select || item.as_table().is_some());
    let held = possible.filter(|&it| settings.grants.as_ref().is_none_or(|role| role.may(it, item.name())));
    held.map(|privilege| vec![oid(item.id()).into(), text(privilege.name())])
}

/// The grants of every role for an administrator, and otherwise those of the session's own role.
fn grants(catalog: &Catalog, settings: &Settings) -> Vec<Vec<Value>> {
    let mut rows = Vec::new();
    for (name, role) in catalog.access().roles().iter().chain(settings.role.as_ref().zip(settings.grants.as_ref())) {
        for (item, held) in role.grants.iter().filter_map(|(on, held)| Some((catalog.get(on)?, held))) {
            let row = |it: &Privilege| vec![oid(item.id()).into(), text(name), text(it.name())];
            rows.extend(held.iter().map(row));
        }
    }
    rows
}

/// The table's `WITH` options, as an array of `name=value`, or null if it has none.
fn options(table: &Table) -> Value {
    let name = |&column: &usize| table.fields[column].name.clone();
    let span = |span: Duration| {
        let interval = Interval { months: 0, days: 0, micros: span.as_micros() as i64 };
        let mut encoded = Vec::new();
        interval.encode(&mut encoded);
        deltaflow_scalar::text::to_string(ValueRef::Bytes(&encoded), Type::Interval)
    };
    let options = [
        ("append_only", table.append_only.then(|| "true".into())),
        ("event_time", table.event_time.as_ref().map(name)),
        ("lateness", table.lateness.map(span)),
        ("earliness", table.earliness.map(span)),
        ("retention", table.retention.map(span)),
        ("version_column", table.versioning.map(|versioning| name(&versioning.column))),
        ("partition_by", (!table.partition_by.is_empty()).then(|| table.partition_by.iter().map(name).join(", "))),
        (
            "max_row_size",
            (table.max_row_bytes != Table::DEFAULT_MAX_ROW_BYTES).then(|| table.max_row_bytes.to_string()),
        ),
        ("replicated", table.replicated.then(|| "true".into())),
    ];
    let given = options.into_iter().filter_map(|(name, value)| Some(format!("{name}={}", value?))).collect_vec();
    if given.is_empty() { Value::Null } else { array::of(given.iter().map(|each| ValueRef::Bytes(each.as_bytes()))) }
}

fn types(catalog: &Catalog) -> impl Iterator<Item = postgres::About> {
    let enums = catalog.namespace().types.values().map(|&definition| Type::Enum(definition));
    let others = enums.chain([Type::Record]).flat_map(|ty| [Some(ty), ty.array()]).flatten();
    postgres::TYPES.iter().copied().chain(others.map(postgres::about))
}

/// A row for each way to write the name of a class or a type: with and without its schema, and with and without
/// needless quotes.
fn spellings(catalog: &Catalog) -> Vec<Vec<Value>> {
    let ways = |name: &str| [quoted(name), format!("\"{}\"", name.replace('"', "\"\""))];
    let mut rows = Vec::new();
    let mut add = |oid: i64, is_type: bool, schema: &str, name: &str, is_visible: bool, usual: Option<String>| {
        let prefixes = ways(schema).map(|schema| schema + ".").into_iter().chain(is_visible.then(String::new));
        let names = prefixes.cartesian_product(ways(name)).map(|(prefix, name)| prefix + &name).chain(usual);
        rows.extend(names.unique().map(|name| vec![oid.into(), i64::from(is_type).into(), text(&name)]));
    };
    for class in classes(catalog) {
        add(class.oid, false, class.schema, &class.name, class.is_visible(catalog), None);
    }
    for about in types(catalog) {
        let (schema, name, spelled) = type_names(catalog, about);
        add(about.oid.into(), true, schema, &name, is_type_visible(catalog, about.ty), Some(spelled));
    }
    rows
}

/// A type's schema, its name in `pg_type`, and its name as PostgreSQL prints it.
fn type_names(
    catalog: &Catalog,
    postgres::About { ty, name, category, .. }: postgres::About,
) -> (&'static str, String, String) {
    match ty.enum_type().map(|definition| split_name(definition.name())) {
        Some((schema, name)) => {
            let [prefix, suffix] = if category == "A" { ["_", "[]"] } else { ["", ""] };
            (schema, format!("{prefix}{name}"), spelled(schema, name, is_type_visible(catalog, ty)) + suffix)
        }
        None => (SCHEMAS[0], name.into(), ty.to_string().replace("bpchar", "character")),
    }
}

fn is_type_visible(catalog: &Catalog, ty: Type) -> bool {
    let Some((schema, name)) = ty.enum_type().map(|definition| split_name(definition.name())) else { return true };
    is_visible(catalog, schema, name, |name| catalog.namespace().types.contains_key(name))
}

fn type_row(catalog: &Catalog, about: postgres::About) -> Vec<Value> {
    let postgres::About { ty, oid, size, category, .. } = about;
    let oid_of = |ty: Option<Type>| ty.map_or(0, |ty| postgres::about(ty).oid.into());
    let (schema, name, spelled) = type_names(catalog, about);
    let namespace = schema_oid(catalog, schema).expect("a type's schema exists");
    let numbers = [oid.into(), size.into(), oid_of(ty.element()), oid_of(ty.array())].map(Value::from);
    let functions = postgres::functions_of(match ty {
        Type::Array(_) => "array",
        Type::Enum(_) => "enum",
        _ => &name,
    });
    let rest = [text(&name), text(&spelled), category.into(), collation(ty), namespace.into()];
    numbers
        .into_iter()
        .chain(rest)
        .chain(functions.map(|name| text(&name)))
        .chain([i64::from(is_type_visible(catalog, ty)).into()])
        .collect()
}

fn labels(definition: &EnumType) -> impl Iterator<Item = Vec<Value>> {
    definition.labels().zip(1..).map(|(label, position)| {
        let order = float_to_word(position as f64);
        vec![part_oid(definition.id(), position).into(), oid(definition.id()).into(), order.into(), text(label)]
    })
}

fn checks(table: &Table) -> impl Iterator<Item = Vec<Value>> {
    let row = |((name, check), position): ((&String, &StoredExpr), _)| {
        vec![part_oid(table.id.0, position).into(), oid(table.id.0).into(), text(name), text(&check.sql)]
    };
    table.checks.iter().zip(1..).map(row)
}

/// The row of `pg_description` for a comment, unless its object is hidden or is a column that a view no longer has.
fn description(catalog: &Catalog, (object, comment): (&Commented, &String)) -> Option<Vec<Value>> {
    let (object, class, position) = match object {
        Commented::Schema(name) => (schema_oid(catalog, name)?, "pg_namespace", 0),
        Commented::Type(name) => (oid(catalog.namespace().types.get(name)?.id()), "pg_type", 0),
        Commented::Relation(name, column) => {
            let item = catalog.get(name)?;
            let position =
                |column: &String| item.fields().iter().position(|field| field.name == *column).map(|at| at + 1);
            (oid(item.id()), "pg_class", column.as_ref().map_or(Some(0), position)?)
        }
    };
    let class = FIRST_SYSTEM_OID + SYSTEM.relations.iter().position(|relation| relation.name == class)? as i64;
    Some(vec![object.into(), class.into(), (position as i64).into(), text(comment)])
}

fn schemas(catalog: &Catalog) -> impl Iterator<Item = (i64, &str)> {
    BUILT_IN_SCHEMAS.into_iter().chain(catalog.namespace().schemas.iter().map(|(name, &id)| (oid(id), &**name)))
}

pub(super) fn schema_oid(catalog: &Catalog, name: &str) -> Option<i64> {
    let built_in = BUILT_IN_SCHEMAS.into_iter().find(|&(_, known)| known == name).map(|(oid, _)| oid);
    built_in.or_else(|| catalog.namespace().schemas.get(name).copied().map(oid))
}

fn schema_row(catalog: &Catalog, (oid, name): (i64, &str)) -> Vec<Value> {
    let position = catalog.searched_schemas().position(|searched| searched == name);
    vec![oid.into(), name.into(), position.map_or(Value::Null, |position| (position as i64).into())]
}

/// Whether an object is found by its `name` alone, given which full names `exist`.
fn is_visible(catalog: &Catalog, schema: &str, name: &str, exists: impl Fn(&str) -> bool) -> bool {
    schema == SCHEMAS[0]
        || catalog.searched_schemas().find(|searched| exists(&full_name(searched, name))) == Some(schema)
}

/// A name as a query would write it, with its schema unless it `is_visible`.
pub(super) fn spelled(schema: &str, name: &str, is_visible: bool) -> String {
    if is_visible { quoted(name) } else { format!("{}.{}", quoted(schema), quoted(name)) }
}

/// The OID of a type's collation: `C` for a name, the default collation for other text, and 0 for any other type.
fn collation(ty: Type) -> Value {
    match ty.element().unwrap_or(ty) {
        Type::Name => deltaflow_model::Collation::C.oid().into(),
        _ => if crate::bind::is_collatable(ty) { 100 } else { 0 }.into(),
    }
}

pub(super) fn oid(id: u64) -> i64 {
    postgres::user_oid(id).into()
}

pub(super) fn part_oid(id: u64, position: i64) -> i64 {
    FIRST_PART_OID + id as i64 * OIDS_FOR_PARTS + position
}

pub(super) fn text(text: &str) -> Value {
    text.into()
}
