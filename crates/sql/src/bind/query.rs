//! A whole query, with its `WITH` and its limits, and the tables and views that it names.

use deltaflow_ir::Relation;
use deltaflow_model::{Code, Error, Field, Result, SortKey, Type};
use itertools::{Itertools, izip};
use sqlparser::ast::{self, SetExpr};

use super::clauses::QueryClauses;
use super::collation::DerivedCollation;
use super::from::renamed;
use super::{Binder, Clause, QueryParameters};
use crate::algebra::{Variable, check_size, project};
use crate::errors::unsupported;
use crate::{names, system};

#[derive(Clone)]
pub(crate) struct Query {
    /// The rows, with a column for each of `fields`, followed by any hidden columns that only `order` needs.
    pub relation: Relation,
    pub fields: Vec<Field>,
    /// The collations of the first few `fields`. The others have those of their types.
    pub collations: Vec<DerivedCollation>,
    /// The order of the rows, which the query's own `ORDER BY` declares or its input provides.
    pub order: Vec<SortKey>,
    /// How many of the first keys of `order` come from the query's own `ORDER BY`.
    pub declared_keys: usize,
}

impl Query {
    pub(crate) fn unordered(relation: Relation, fields: Vec<Field>) -> Self {
        Self { relation, fields, collations: Vec::new(), order: Vec::new(), declared_keys: 0 }
    }

    /// A query that is ordered by the last column of `relation`, which holds each row's position. `fields` may leave it
    /// out.
    pub(super) fn by_position(relation: Relation, fields: Vec<Field>) -> Self {
        let order = vec![SortKey { column: relation.width() - 1, descending: false, nulls_first: false }];
        Self { order, ..Self::unordered(relation, fields) }
    }

    pub(super) fn renamed(mut self, alias: &ast::TableAlias) -> Result<Self> {
        let titles = renamed(self.fields.iter().map(|field| field.name.clone()).collect(), Some(alias))?;
        self.fields.iter_mut().zip(titles).for_each(|(field, title)| field.name = title);
        Ok(self)
    }

    /// The relation without its hidden columns.
    pub(crate) fn visible(&self) -> Relation {
        project(self.relation.clone(), self.relation.columns().into_iter().take(self.fields.len()).collect())
    }
}

impl Binder<'_> {
    pub(crate) fn query(&mut self, query: &ast::Query) -> Result<Query> {
        let earlier = self.bare_parameters.len();
        let query = self.query_with_bare_parameters(query)?;
        self.settle_bare_parameters(earlier).map(|()| query)
    }

    /// Like [`Self::query`], but leaves it to the caller to type the parameters that are whole columns of the result.
    pub(super) fn query_with_bare_parameters(&mut self, query: &ast::Query) -> Result<Query> {
        let clauses = QueryClauses::of(query)?;
        self.locks |= clauses.locks;
        self.deeper(|binder| {
            let enclosing = binder.named_queries.len();
            clauses.with.iter().try_for_each(|with| binder.with(with))?;
            let sorted = binder.body(clauses.body, clauses.order_by)?;
            let limited = binder.limited(sorted, &clauses)?;
            binder.named_queries.truncate(enclosing);
            check_size(&limited.relation)?;
            Ok(limited)
        })
    }

    /// Binds a query whose parameters have these `types`, and stand for the free variables that are returned.
    pub(crate) fn query_over_parameters(
        &mut self,
        query: &ast::Query,
        types: &[Type],
    ) -> Result<(Query, Vec<Variable>)> {
        self.in_new_level(Clause::From, |binder| {
            let variables =
                Vec::from_iter((1..=types.len()).map(|number| binder.new_variable(format!("${number}"), true)));
            let reads = variables.iter().zip(types).map(|(variable, &ty)| variable.read(ty));
            binder.parameter_variables = types.len();
            binder.parameters = QueryParameters::Arguments(reads.collect());
            Ok((binder.query(query)?, variables))
        })
    }

    pub(super) fn body(&mut self, body: &SetExpr, order_by: Option<&ast::OrderBy>) -> Result<Query> {
        let query = match body {
            SetExpr::Select(select) => return self.select(select, order_by),
            SetExpr::Query(query) => self.query_with_bare_parameters(query)?,
            SetExpr::SetOperation { .. } => self.deeper(|binder| binder.set_operations(body))?,
            SetExpr::Values(values) => self.values(values)?,
            _ => return Err(unsupported("changing a table from within a query")),
        };
        self.sorted(query, order_by)
    }

    /// The `WITH` query, view or table of this name, and the table's primary key.
    pub(crate) fn named(&mut self, name: &ast::ObjectName) -> Result<(Query, Vec<usize>)> {
        let path = names::parts(name);
        if let Some((_, query)) = self.named_queries.iter().rfind(|(known, _)| path == std::slice::from_ref(known)) {
            let too_soon = || {
                unsupported(format_args!("reading \"{name}\" before it is defined")).with_hint(
                    "A recursive query may mention itself only after its last UNION, and others only after their end.",
                )
            };
            return Ok((query.clone().ok_or_else(too_soon)?, Vec::new()));
        }
        if let Some(relation) = system::relation(&path) {
            return Ok((self.system_relation(relation)?, Vec::new()));
        }
        let item = names::look_up(self.catalog, &names::relation_at(self.catalog, &path)?)?;
        self.mentions.insert(path, item.name().into());
        Ok((self.known_rows(item)?, item.as_table().map_or_else(Vec::new, |table| table.key.clone())))
    }

    pub(super) fn with(&mut self, with: &ast::With) -> Result<()> {
        let enclosing = self.named_queries.len();
        let names: Vec<String> = with.cte_tables.iter().map(|cte| names::folded(&cte.alias.name)).collect();
        if let Some(name) = names.iter().duplicates().next() {
            return Err(Error::new(
                Code::DuplicateAlias,
                format!("WITH query name \"{name}\" specified more than once"),
            ));
        }
        if with.recursive {
            self.named_queries.extend(names.iter().map(|name| (name.clone(), None)));
        }
        for (ast::Cte { alias, query, .. }, name, slot) in izip!(&with.cte_tables, names, enclosing..) {
            if with.recursive {
                self.named_queries[slot].1 = Some(self.recursive(query, alias, slot)?.renamed(alias)?);
            } else {
                let query = self.query(query)?.renamed(alias)?;
                self.named_queries.push((name, Some(query)));
            }
        }
        Ok(())
    }
}
