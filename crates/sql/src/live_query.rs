//! Binds the query of a subscription, as one view that answers it for every set of parameter values that has a lease.
//!
//! The parameters are bound as the variables of an enclosing query over the leases, and are then decorrelated as those of
//! any subquery are. In effect, `SELECT count(*) FROM scans WHERE parcel = $1` becomes:
//!
//! ```sql
//! WITH wanted AS (SELECT DISTINCT p1 FROM leases)
//! SELECT p1, NULL, 'maintained' FROM wanted
//! UNION ALL
//! SELECT p1, count(parcel), 'row' FROM wanted LEFT JOIN scans ON parcel = p1 GROUP BY p1
//! ```

use std::sync::Arc;

use deltaflow_catalog::{Catalog, LiveQuery, NameResolution, View};
use deltaflow_ir::{Operator, Relation};
use deltaflow_model::{BinderVersion, Code, Error, Field, Result, Table, TableId, Type, ViewId};
use deltaflow_plan::check_cost;
use deltaflow_scalar::Expr;
use sqlparser::ast;

use crate::algebra::{LogicalRows, check_size, decorrelate, limit_drift, meaning_of};
use crate::bind::{Binder, QueryParameters};
use crate::errors::{refuse_any, syntax};
use crate::parse::Syntax;
use crate::{Description, names, parse};

/// The longest text of a live query. It is kept in the catalog of every node, and must fit in a URL.
const MAX_TEXT_BYTES: usize = 32 << 10;
/// The most that the names of a live query's columns may take, which every subscriber holds. `*` can repeat a long name
/// many times. It fits as many columns as a query may have, with names as long as PostgreSQL allows.
const MAX_NAMES_BYTES: usize = 128 << 10;

/// Binds the query in `text` for subscribers of `role`, under the next two ids of `catalog`. The types of parameters
/// that `declared` leaves open are inferred.
pub fn bind_live_query(text: &str, declared: &[Option<Type>], role: &str, catalog: &Catalog) -> Result<LiveQuery> {
    if text.len() > MAX_TEXT_BYTES {
        let message = format!("the query of a subscription may have at most {} kB", MAX_TEXT_BYTES >> 10);
        return Err(Error::new(Code::TooLarge, message).with_hint("Put most of it in a materialized view."));
    }
    let not_a_query = || syntax("a subscription takes one query, such as SELECT * FROM parcels WHERE id = $1");
    let [parsed] = &parse(text)?[..] else { return Err(not_a_query()) };
    parsed.with_syntax(0, |statement| match statement {
        Syntax::Standard(statement) if let ast::Statement::Query(query) = &**statement => {
            let parameters = describe(query, catalog, declared)?.parameters;
            bind(query, text, &parameters, role, catalog)
        }
        _ => Err(not_a_query()),
    })
}

/// For the id of each table or view that `query` reads, a number of leading columns beyond which its answer depends on none.
pub fn widths_read(query: &LiveQuery) -> Vec<(u64, usize)> {
    let width = |part: &Relation| match part.operator() {
        Operator::View { id, types } => Some((id.0, types.len())),
        _ => None,
    };
    meaning_of(&query.view.relation).parts().into_iter().filter_map(width).collect()
}

/// Infers the types of the query's parameters and columns. Like a view, it may not read the session's settings.
pub(crate) fn describe(query: &ast::Query, catalog: &Catalog, declared: &[Option<Type>]) -> Result<Description> {
    let mut binder = Binder::new(catalog, QueryParameters::Open(declared.to_vec()));
    binder.subscriber = Some(names::DATABASE);
    let fields = binder.query(query)?.fields;
    Ok(Description { parameters: binder.parameter_types()?, fields: Some(fields) })
}

fn bind(query: &ast::Query, text: &str, parameters: &[Type], role: &str, catalog: &Catalog) -> Result<LiveQuery> {
    if parameters.len() > LiveQuery::MAX_PARAMETERS {
        let message = format!("a subscription may have at most {} parameters", LiveQuery::MAX_PARAMETERS);
        return Err(Error::new(Code::TooLarge, message).with_hint("Pass several values as one array."));
    }
    let mut binder = Binder::new(catalog, QueryParameters::Given(&[]));
    binder.subscriber = Some(role);
    let (bound, variables) = binder.query_over_parameters(query, parameters)?;
    refuse_any(&[(binder.locks, "FOR UPDATE or FOR SHARE in a subscription")])?;
    if bound.fields.iter().map(|field| field.name.len()).sum::<usize>() > MAX_NAMES_BYTES {
        let message = format!("the names of a subscription's columns may have at most {} kB", MAX_NAMES_BYTES >> 10);
        return Err(Error::new(Code::TooLarge, message).with_hint("Give them shorter names, with AS."));
    }
    let correlated = bound.visible();
    let signature = Relation::from(Operator::Constant { types: parameters.to_vec(), rows: Vec::new() });

    let leases = Arc::new(lease_table(TableId(catalog.next_id()), parameters));
    let wanted = Relation::from(Operator::Table(leases.clone())).select(0..parameters.len()).distinct();
    let kind = |kind| [Expr::bigint(kind), Expr::null(Type::Text)];
    let nulls = correlated.types().iter().map(|&ty| Expr::null(ty));
    let markers = wanted.clone().extend(nulls.chain(kind(LiveQuery::MAINTAINED)));
    let rows = decorrelate::for_each_value(LogicalRows { relation: wanted, variables }, &correlated);
    let relation = Relation::from(Operator::Union { inputs: vec![rows.extend(kind(LiveQuery::ROW)), markers] });
    check_size(&relation)?;
    let relation = limit_drift(catalog, &relation);
    check_cost(catalog, &relation, None)?;

    let view = View {
        id: ViewId(leases.id.0 + 1),
        name: "query".into(),
        materialized: true,
        sql: text.trim().into(),
        relation,
        fields: bound.fields,
        order: Vec::new(),
        dependencies: binder.mentions.values().cloned().collect(),
        resolution: NameResolution {
            types: binder.named_types.clone(),
            locale: catalog.locale().clone(),
            may_lack_rows: catalog.any_may_lack_rows(binder.mentions.values()),
            ..Default::default()
        },
        table_widths: Default::default(),
        emits_final: false,
        windows: None,
        bound_by: BinderVersion::CURRENT,
        doubt: None,
    };
    let digest = meaning_of(&correlated).digest() ^ signature.digest().rotate_left(1);
    Ok(LiveQuery { leases, view: Arc::new(view), digest, role: role.into() })
}

/// The table of leases. It has no key, so that a renewal only adds a copy, and changes nothing above the `DISTINCT`.
fn lease_table(id: TableId, parameters: &[Type]) -> Table {
    let parameter = |(number, &ty): (usize, &Type)| Field { name: format!("${number}"), ty, nullable: true };
    let written_at = Field { name: "written_at".into(), ty: Type::TimestampTz, nullable: false };
    let fields = (1..).zip(parameters).map(parameter).chain([written_at]).collect();
    Table {
        append_only: true,
        is_selective: true,
        event_time: Some(parameters.len()),
        retention: Some(LiveQuery::LEASE),
        partition_by: (0..parameters.len()).collect(),
        ..Table::new(id, format!("leases of live query {}", id.0 + 1), fields)
    }
}
