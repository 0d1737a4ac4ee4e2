//! `SHOW TABLES` and its kin, which are answered from the catalog.

use deltaflow_model::{Field, Result, Type, Value};
use deltaflow_plan::{Catalog, Item, Operator};
use itertools::Itertools;

use crate::bind::Query;
use crate::names;
use crate::parse::Listing;

pub(crate) fn list(catalog: &Catalog, listing: &Listing) -> Result<Query> {
    let items = catalog.items().sorted_by_key(|item| item.name());
    let views = items.clone().filter_map(Item::as_view);
    let text = |text: &str| Value::from(text);
    let flag = |flag: bool| Value::from(i64::from(flag));
    Ok(match listing {
        Listing::Tables => {
            answer([("name", Type::Text)], items.filter_map(Item::as_table).map(|table| [text(&table.name)]))
        }
        Listing::Views => answer(
            [("name", Type::Text), ("materialized", Type::Bool), ("definition", Type::Text)],
            views.map(|view| [text(&view.name), flag(view.materialized), text(&view.sql)]),
        ),
        Listing::MaterializedViews => answer(
            [("name", Type::Text), ("definition", Type::Text)],
            views.filter(|view| view.materialized).map(|view| [text(&view.name), text(&view.sql)]),
        ),
        Listing::Columns(name) => {
            let fields = names::look_up(catalog, &names::relation(name)?)?.fields().iter();
            answer(
                [("name", Type::Text), ("type", Type::Text), ("nullable", Type::Bool)],
                fields.map(|field| [text(&field.name), text(&field.ty.to_string()), flag(field.nullable)]),
            )
        }
    })
}

fn answer<const WIDTH: usize>(columns: [(&str, Type); WIDTH], rows: impl Iterator<Item = [Value; WIDTH]>) -> Query {
    let constant = Operator::Constant { types: columns.map(|(_, ty)| ty).into(), rows: rows.map(Vec::from).collect() };
    let fields = columns.map(|(name, ty)| Field { name: name.into(), ty, nullable: false });
    Query::unordered(constant.into(), fields.into())
}
