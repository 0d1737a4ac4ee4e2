//! The system catalog: `pg_catalog` and `information_schema`, which PostgreSQL's tools query to discover tables and
//! types.
//!
//! It is written in SQL, in the files beside this one, and is bound and run like any other query. A few of its tables
//! are filled from the [`Catalog`] each time a statement reads them. The other tables describe features that DeltaFlow
//! lacks, and are empty. See `journal/a-catalog-in-sql.md`.
//!
//! Invariant: a statement sees the catalog that it is bound against, which includes its own transaction's definitions.

mod indexes;
mod keywords;
pub(crate) mod read_columns;
mod rows;

use std::sync::LazyLock;

use deltaflow_catalog::{Catalog, split_name};
use deltaflow_model::{Field, Type};
use deltaflow_scalar::postgres;
use itertools::Itertools;
pub(crate) use keywords::keywords;
pub(crate) use rows::table;
use sqlparser::ast;

use crate::parse::{parse_trusted, phrase};
use crate::{names, types};

/// The system schemas. Only the first is searched for a name that has no schema.
pub(crate) const SCHEMAS: [&str; 2] = ["pg_catalog", "information_schema"];

const SOURCES: [&str; 4] = [
    include_str!("facts.sql"),
    include_str!("pg_catalog.sql"),
    include_str!("information_schema.sql"),
    include_str!("functions.sql"),
];

static SYSTEM: LazyLock<System> = LazyLock::new(System::read);

#[derive(Default)]
struct System {
    relations: Vec<SystemRelation>,
    functions: Vec<SystemFunction>,
}

pub(crate) struct SystemRelation {
    schema: &'static str,
    pub name: String,
    pub definition: Definition,
}

pub(crate) enum Definition {
    Table(Vec<Field>),
    View(Box<ast::Query>),
}

pub(crate) struct SystemFunction {
    name: String,
    pub parameters: Vec<ast::DataType>,
    pub body: ast::Expr,
}

/// A function that finds the OID of the object that a text names.
pub(crate) type Find = fn(&Catalog, &str) -> Option<i64>;

pub(crate) fn relation(path: &[String]) -> Option<&'static SystemRelation> {
    let (schema, name) = match path {
        [name] if name.starts_with("pg_") => (SCHEMAS[0], name),
        [schema, name] => (&**schema, name),
        [database, schema, name] if database == names::DATABASE => (&**schema, name),
        _ => return None,
    };
    SYSTEM.relations.iter().find(|relation| relation.schema == schema && relation.name == *name)
}

pub(crate) fn function(name: &str, arguments: usize) -> Option<&'static SystemFunction> {
    SYSTEM.functions.iter().find(|function| function.name == name && function.parameters.len() == arguments)
}

pub(crate) fn find_relation(catalog: &Catalog, text: &str) -> Option<i64> {
    let path = names::parts(&phrase(text, |parser| parser.parse_object_name(false))?);
    let full_name = names::relation_at(catalog, &path).unwrap_or_default();
    let (schema, name) = relation(&path).map_or(split_name(&full_name), |relation| (relation.schema, &*relation.name));
    rows::classes(catalog).into_iter().find(|class| class.schema == schema && class.name == name).map(|class| class.oid)
}

pub(crate) fn find_type(catalog: &Catalog, text: &str) -> Option<i64> {
    if text == "record" {
        return Some(postgres::about(Type::Record).oid.into());
    } else if let Some(&(_, oid)) = rows::PSEUDO_TYPES.iter().find(|(name, _)| *name == text) {
        return Some(oid);
    }
    let ty = types::of_value(catalog, &phrase(text, |parser| parser.parse_data_type())?).ok()?;
    Some(postgres::about(ty).oid.into())
}

pub(crate) fn find_schema(catalog: &Catalog, text: &str) -> Option<i64> {
    let name = names::folded(&phrase(text, |parser| parser.parse_identifier())?);
    rows::schema_oid(catalog, &name)
}

impl System {
    fn read() -> Self {
        const OURS: &str = "the system catalog is well written";
        let mut system = Self::default();
        let type_of = |name: &_| types::of_value(&Catalog::default(), name).expect(OURS);
        for statement in SOURCES.into_iter().flat_map(|source| parse_trusted(source).expect(OURS)) {
            match statement {
                ast::Statement::CreateTable(table) => {
                    let field = |column: &ast::ColumnDef| Field {
                        name: names::folded(&column.name),
                        ty: type_of(&column.data_type),
                        nullable: true,
                    };
                    system.add(&table.name, Definition::Table(table.columns.iter().map(field).collect()));
                }
                ast::Statement::CreateView(view) => system.add(&view.name, Definition::View(view.query)),
                ast::Statement::CreateFunction(ast::CreateFunction {
                    name,
                    args,
                    function_body: Some(ast::CreateFunctionBody::Return(body)),
                    ..
                }) => {
                    let parameters = args.iter().flatten().map(|argument| argument.data_type.clone()).collect_vec();
                    system.functions.push(SystemFunction { name: names::builtin(&name), parameters, body });
                }
                _ => unreachable!("{OURS}"),
            }
        }
        system
    }

    fn add(&mut self, name: &ast::ObjectName, definition: Definition) {
        let mut path = names::parts(name);
        let schema = SCHEMAS.into_iter().find(|schema| path[0] == *schema).unwrap_or(SCHEMAS[0]);
        self.relations.push(SystemRelation { schema, name: path.pop().expect("a name has a part"), definition });
    }
}

#[cfg(test)]
mod tests {
    use deltaflow_model::CommitTime;

    use super::*;

    #[test]
    fn every_relation_and_function_binds() {
        let nulls = |function: &SystemFunction| vec!["NULL"; function.parameters.len()].join(", ");
        let reads = SYSTEM.relations.iter().map(|relation| format!("TABLE {}.{}", relation.schema, relation.name));
        let calls = SYSTEM.functions.iter().map(|function| format!("SELECT {}({})", function.name, nulls(function)));
        for query in reads.chain(calls) {
            let bound = crate::parse(&query).unwrap()[0].bind(&Catalog::default(), &[], CommitTime(0));
            assert!(bound.is_ok(), "{query}: {bound:?}");
        }
    }
}
