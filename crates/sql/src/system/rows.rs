//! The rows of the tables in `facts.sql`, from which all the rest of the system catalog follows.

use std::time::Duration;

use deltaflow_catalog::{Catalog, Item};
use deltaflow_ir::Operator;
use deltaflow_model::{Field, Table, Type, Value, ValueRef};
use deltaflow_scalar::{Interval, array, postgres};
use itertools::Itertools;

use super::keywords::quoted;
use super::{Definition, SCHEMAS, SYSTEM};
use crate::bind::Query;
use crate::{Settings, names};

pub(super) const NAMESPACES: [(i64, &str); 3] = [(11, SCHEMAS[0]), (2200, names::SCHEMA), (13_000, SCHEMAS[1])];
const FIRST_SYSTEM_OID: i64 = 12_000;
/// The first OID of a user's object. It is the same as in PostgreSQL, since tools use it to tell those from system
/// objects.
const FIRST_USER_OID: i64 = 16_384;
/// Each item has three OIDs: its own, that of its key's index, and that of its key's constraint.
const OIDS_PER_ITEM: i64 = 3;

/// A table or a view, or the index that tools expect a table's key to have.
pub(super) struct Class<'a> {
    pub oid: i64,
    pub schema: &'static str,
    pub name: String,
    /// The letter in `pg_class.relkind`.
    kind: &'static str,
    fields: Vec<&'a Field>,
    item: Option<&'a Item>,
}

pub(crate) fn table(name: &str, fields: &[Field], catalog: &Catalog, settings: &Settings) -> Query {
    let rows = match name {
        "pg_df_namespaces" => NAMESPACES.map(|(oid, name)| vec![oid.into(), name.into()]).into(),
        "pg_df_classes" => classes(catalog).iter().map(Class::row).collect(),
        "pg_df_columns" => classes(catalog).iter().flat_map(Class::columns).collect(),
        "pg_df_keys" => catalog.tables().filter(|table| !table.key.is_empty()).map(|table| key(table)).collect(),
        "pg_df_types" => postgres::TYPES.map(type_row).into(),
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
        let schema = names::SCHEMA;
        let name = item.name().into();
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
    fn row(&self) -> Vec<Value> {
        let table = self.item.and_then(Item::as_table);
        let view = self.item.and_then(Item::as_view);
        let (namespace, _) = NAMESPACES.into_iter().find(|(_, name)| *name == self.schema).expect("it is listed");
        let prefix = if self.schema == SCHEMAS[1] { "information_schema." } else { "" };
        vec![
            self.oid.into(),
            namespace.into(),
            text(&self.name),
            text(&(prefix.to_owned() + &quoted(&self.name))),
            self.kind.into(),
            (self.fields.len() as i64).into(),
            i64::from(table.is_some_and(|table| !table.key.is_empty())).into(),
            table.map_or(Value::Null, |table| options(table)),
            view.map_or(Value::Null, |view| text(&format!(" {};", view.sql))),
        ]
    }

    fn columns(&self) -> impl Iterator<Item = Vec<Value>> {
        (1..).zip(&self.fields).map(|(position, Field { name, ty, nullable })| {
            let about = postgres::about(*ty);
            // PostgreSQL reports `NOT NULL` only for a table's columns, so it is left out for views even where it is
            // known.
            let is_required = self.kind == "r" && !nullable;
            let numbers = [self.oid, position, about.oid.into(), about.size.into(), postgres::modifier(*ty).into()];
            let rest = [text(name), text(&quoted(name)), i64::from(is_required).into(), collation(*ty)];
            numbers.map(Value::from).into_iter().chain(rest).collect()
        })
    }
}

fn key(table: &Table) -> Vec<Value> {
    let oid = oid(table.id.0);
    let list = |words: Vec<i64>| array::of(words.into_iter().map(ValueRef::Word));
    let positions = list(table.key.iter().map(|&column| column as i64 + 1).collect());
    let spelled = table.key.iter().map(|&column| quoted(&table.fields[column].name)).join(", ");
    let name = key_name(table);
    let zeros = list(vec![0; table.key.len()]);
    let names = [text(&name), text(&quoted(&name)), text(&quoted(&table.name)), text(&spelled)];
    [oid, oid + 1, oid + 2].map(Value::from).into_iter().chain(names).chain([positions, zeros]).collect()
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

fn type_row(postgres::About { ty, name, oid, size, category }: postgres::About) -> Vec<Value> {
    let oid_of = |ty: Option<Type>| ty.map_or(0, |ty| postgres::about(ty).oid.into());
    let array = ty.array().filter(|array| array.element() == Some(ty));
    let numbers = [oid.into(), size.into(), oid_of(ty.element()), oid_of(array)];
    numbers
        .map(Value::from)
        .into_iter()
        .chain([name.into(), text(&ty.to_string()), category.into(), collation(ty)])
        .collect()
}

/// The OID of a type's collation: the default collation for text, and 0 for any other type.
fn collation(ty: Type) -> Value {
    if matches!(ty.element().unwrap_or(ty), Type::Text | Type::Varchar(_)) { 100 } else { 0 }.into()
}

fn oid(id: u64) -> i64 {
    FIRST_USER_OID + id as i64 * OIDS_PER_ITEM
}

fn key_name(table: &Table) -> String {
    format!("{}_pkey", table.name)
}

fn text(text: &str) -> Value {
    text.into()
}
