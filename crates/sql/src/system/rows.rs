//! The rows of the tables in `facts.sql`, from which all the rest of the system catalog follows.

use std::time::Duration;

use deltaflow_catalog::{Catalog, Commented, Item, PUBLIC, full_name, split_name};
use deltaflow_ir::Operator;
use deltaflow_model::{EnumType, Field, StoredExpr, Table, Type, Value, ValueRef, float_to_word};
use deltaflow_scalar::postgres::quoted;
use deltaflow_scalar::{Interval, array, postgres};
use itertools::Itertools;

use super::{Definition, SCHEMAS, SYSTEM};
use crate::Settings;
use crate::bind::Query;

const BUILT_IN_SCHEMAS: [(i64, &str); 3] = [(11, SCHEMAS[0]), (2200, PUBLIC), (13_000, SCHEMAS[1])];
const FIRST_SYSTEM_OID: i64 = 12_000;
/// The parts of an object, such as the labels of an enum, have OIDs from here on, far above those of objects.
const FIRST_PART_OID: i64 = 1 << 30;
/// No object has more labels, defaults or constraints than this.
const OIDS_FOR_PARTS: i64 = 1 << 12;

/// A table or a view, or the index that tools expect a table's key to have.
pub(super) struct Class<'a> {
    pub oid: i64,
    pub schema: &'a str,
    pub name: String,
    /// The letter in `pg_class.relkind`.
    kind: &'static str,
    fields: Vec<&'a Field>,
    item: Option<&'a Item>,
}

pub(crate) fn table(name: &str, fields: &[Field], catalog: &Catalog, settings: &Settings) -> Query {
    let rows = match name {
        "pg_df_namespaces" => schemas(catalog).map(|schema| schema_row(catalog, schema)).collect(),
        "pg_df_classes" => classes(catalog).iter().map(|class| class.row(catalog)).collect(),
        "pg_df_columns" => classes(catalog).iter().flat_map(Class::columns).collect(),
        "pg_df_keys" => {
            catalog.tables().filter(|table| !table.key.is_empty()).map(|table| key(catalog, table)).collect()
        }
        "pg_df_checks" => catalog.tables().flat_map(|table| checks(table)).collect(),
        "pg_df_types" => {
            let enums = catalog.namespace().types.values().map(|&definition| Type::Enum(definition));
            let enums = enums.flat_map(|ty| [Some(ty), ty.array()]).flatten().map(postgres::about);
            postgres::TYPES.iter().copied().chain(enums).map(|about| type_row(catalog, about)).collect()
        }
        "pg_enum" => catalog.namespace().types.values().flat_map(|definition| labels(definition)).collect(),
        "pg_description" => {
            catalog.namespace().comments.iter().filter_map(|comment| description(catalog, comment)).collect()
        }
        "pg_df_settings" => settings.all().map(|(name, value)| vec![name.into(), value.into()]).collect(),
        _ => Vec::new(),
    };
    let types = fields.iter().map(|field| field.ty).collect();
    Query::unordered(Operator::Constant { types, rows }.into(), fields.to_vec())
}

pub(super) fn classes(catalog: &Catalog) -> Vec<Class<'_>> {
    let mut classes = Vec::new();
    for (oid, relation) in (FIRST_SYSTEM_OID..).zip(&SYSTEM.relations) {
        let schema = relation.schema;
        let name = relation.name.clone();
        let kind = if matches!(relation.definition, Definition::Table(_)) { "r" } else { "v" };
        classes.push(Class { oid, schema, name, kind, fields: Vec::new(), item: None });
    }
    for item in catalog.items() {
        let (schema, name) = split_name(item.name());
        let name = name.into();
        let fields = item.fields().iter().collect();
        let (oid, kind) = match item {
            Item::Table(table) => (oid(table.id.0), "r"),
            Item::View(view) => (oid(view.id.0), if view.materialized { "m" } else { "v" }),
        };
        classes.push(Class { oid, schema, name, kind, fields, item: Some(item) });
        if let Some(table) = item.as_table().filter(|table| !table.key.is_empty()) {
            let fields = table.key.iter().map(|&column| &table.fields[column]).collect();
            classes.push(Class { oid: oid + 1, schema, name: key_name(table), kind: "i", fields, item: None });
        }
    }
    classes
}

impl Class<'_> {
    fn row(&self, catalog: &Catalog) -> Vec<Value> {
        let table = self.item.and_then(Item::as_table);
        let view = self.item.and_then(Item::as_view);
        let named = if self.kind == "i" { self.name.strip_suffix("_pkey").unwrap_or(&self.name) } else { &self.name };
        let is_visible = is_visible(catalog, self.schema, named, |name| catalog.get(name).is_some());
        vec![
            self.oid.into(),
            schema_oid(catalog, self.schema).expect("an item's schema exists").into(),
            text(&self.name),
            text(&spelled(self.schema, &self.name, is_visible)),
            self.kind.into(),
            (self.fields.len() as i64).into(),
            i64::from(table.is_some_and(|table| !table.key.is_empty())).into(),
            table.map_or(Value::Null, |table| options(table)),
            view.map_or(Value::Null, |view| text(&format!(" {};", view.sql))),
            i64::from(is_visible).into(),
            (table.map_or(0, |table| table.checks.len()) as i64).into(),
        ]
    }

    fn columns(&self) -> impl Iterator<Item = Vec<Value>> {
        (1..).zip(&self.fields).map(|(position, Field { name, ty, nullable })| {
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
            let rest = [text(name), text(&quoted(name)), i64::from(is_required).into(), collation(*ty), default];
            numbers.map(Value::from).into_iter().chain(rest).collect()
        })
    }
}

fn key(catalog: &Catalog, table: &Table) -> Vec<Value> {
    let oid = oid(table.id.0);
    let list = |words: Vec<i64>| array::of(words.into_iter().map(ValueRef::Word));
    let positions = list(table.key.iter().map(|&column| column as i64 + 1).collect());
    let spelled = table.key.iter().map(|&column| quoted(&table.fields[column].name)).join(", ");
    let name = key_name(table);
    let zeros = list(vec![0; table.key.len()]);
    let (schema, table_name) = split_name(&table.name);
    let namespace = schema_oid(catalog, schema).expect("a table's schema exists");
    let names = [text(&name), text(&quoted(&name)), text(&self::spelled(schema, table_name, false)), text(&spelled)];
    [oid, oid + 1, oid + 2]
        .map(Value::from)
        .into_iter()
        .chain(names)
        .chain([positions, zeros, namespace.into()])
        .collect()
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

fn type_row(catalog: &Catalog, postgres::About { ty, name, oid, size, category }: postgres::About) -> Vec<Value> {
    let oid_of = |ty: Option<Type>| ty.map_or(0, |ty| postgres::about(ty).oid.into());
    let (schema, name, spelled) = match ty.enum_type().map(|definition| split_name(definition.name())) {
        Some((schema, name)) => {
            let is_visible = is_visible(catalog, schema, name, |name| catalog.namespace().types.contains_key(name));
            let [prefix, suffix] = if category == "A" { ["_", "[]"] } else { ["", ""] };
            (schema, format!("{prefix}{name}"), spelled(schema, name, is_visible) + suffix)
        }
        None => (SCHEMAS[0], name.into(), ty.to_string().replace("bpchar", "character")),
    };
    let namespace = schema_oid(catalog, schema).expect("a type's schema exists");
    let numbers = [oid.into(), size.into(), oid_of(ty.element()), oid_of(ty.array())].map(Value::from);
    numbers.into_iter().chain([text(&name), text(&spelled), category.into(), collation(ty), namespace.into()]).collect()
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
fn spelled(schema: &str, name: &str, is_visible: bool) -> String {
    if is_visible { quoted(name) } else { format!("{}.{}", quoted(schema), quoted(name)) }
}

/// The OID of a type's collation: the default collation for text, and 0 for any other type.
fn collation(ty: Type) -> Value {
    if matches!(ty.element().unwrap_or(ty), Type::Text | Type::Varchar(_) | Type::Char(_)) { 100 } else { 0 }.into()
}

fn oid(id: u64) -> i64 {
    postgres::user_oid(id).into()
}

fn part_oid(id: u64, position: i64) -> i64 {
    FIRST_PART_OID + id as i64 * OIDS_FOR_PARTS + position
}

fn key_name(table: &Table) -> String {
    format!("{}_pkey", split_name(&table.name).1)
}

fn text(text: &str) -> Value {
    text.into()
}
