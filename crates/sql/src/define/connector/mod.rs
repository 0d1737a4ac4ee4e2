//! `CREATE`, `ALTER` and `DROP` of a source or a sink.
//!
//! Binding never contacts the other system, so a connector may be created while that is down. `SHOW` reports its
//! status.

mod options;

use std::sync::Arc;

use deltaflow_catalog::{
    Catalog, Connector, ConnectorEndpoint, ConnectorId, ConnectorKind, Edit, Envelope, Flow, Inflow, Item, KeptWindows,
    Outflow, PostgresInflow, PostgresOutflow, SinkFormat, TableSink, split_name,
};
use deltaflow_model::{Code, CommitTime, Error, Result, Table};
use itertools::Itertools;

use super::{archive, invalid};
use crate::parse::{Action, ConnectorOptionValue, ConnectorStatement, ExternalSystem};
use crate::{Statement, names};

/// The columns of a source's table of refused records, in the order in which the source writes them. Two columns that
/// say where the record came from go before these.
const REFUSED_COLUMNS: &str = "key text, value text, code text NOT NULL, message text NOT NULL, \
    refused_at timestamptz NOT NULL";
const KAFKA_ORIGIN_COLUMNS: &str = "kafka_partition int NOT NULL, kafka_offset bigint NOT NULL";
const POSTGRES_ORIGIN_COLUMNS: &str = "upstream_table text NOT NULL, lsn text NOT NULL";

pub(crate) fn connector(catalog: &Catalog, statement: &ConnectorStatement, now: CommitTime) -> Result<Statement> {
    let kind = statement.kind;
    let name = names::unqualified(&statement.name)?;
    let existing = catalog.connector(&name);
    let found = existing.filter(|connector| connector.kind() == kind).map(|connector| Connector::clone(connector));
    let found = found.ok_or_else(|| Error::new(Code::UndefinedObject, format!("{kind} \"{name}\" does not exist")));
    let edits = match (&statement.action, existing) {
        (Action::Create { if_not_exists: true, .. }, Some(_)) => Vec::new(),
        (Action::Create { .. }, Some(other)) => {
            return Err(Error::new(Code::DuplicateTable, format!("{} \"{name}\" already exists", other.kind())));
        }
        (Action::Create { relations, system: ExternalSystem::Archive, options, .. }, None)
            if let (ConnectorKind::Sink, [view]) = (kind, &relations[..]) =>
        {
            let view = names::relation(catalog, view)?;
            check_view(catalog, &view, &[])?;
            archive::create(catalog, now, name, catalog.require_materialized_view(&view)?, options)?
        }
        (Action::Create { relations, system, options, .. }, None) => {
            let relations = relations.iter().map(|name| names::relation(catalog, name)).collect::<Result<_>>()?;
            let flow = default_flow(catalog, kind, system, &name, relations)?;
            create(catalog, name, flow, options)?
        }
        (Action::Set(options), _) => {
            let mut connector = found?;
            options::alter(&mut connector, options)?;
            vec![connect(catalog, connector)?]
        }
        (&Action::Pause(paused), _) => vec![Edit::Connect(Arc::new(Connector { paused, ..found? }))],
        (Action::Resnapshot, _) => {
            let mut connector = found?;
            match &mut connector.flow {
                Flow::PostgresSource(inflow) => inflow.snapshots_requested += 1,
                Flow::KafkaSource(inflow) if inflow.envelope == Envelope::Debezium && inflow.needs_evidence => {
                    inflow.resnapshot_at = Some(now);
                }
                _ => {
                    let message = format!("\"{name}\" is neither a PostgreSQL source nor an exact one of Debezium's");
                    return Err(Error::new(Code::WrongObjectType, message));
                }
            }
            vec![Edit::Connect(Arc::new(connector))]
        }
        (Action::Drop { if_exists: true }, _) if found.is_err() => Vec::new(),
        (Action::Drop { .. }, _) => vec![Edit::Disconnect(found?.name)],
    };
    let tags = match statement.action {
        Action::Create { .. } => ["CREATE SOURCE", "CREATE SINK"],
        Action::Set(_) | Action::Pause(_) | Action::Resnapshot => ["ALTER SOURCE", "ALTER SINK"],
        Action::Drop { .. } => ["DROP SOURCE", "DROP SINK"],
    };
    Ok(Statement::Define { tag: tags[kind as usize], edits })
}

fn create(
    catalog: &Catalog,
    name: String,
    flow: Flow,
    options: &[(String, ConnectorOptionValue)],
) -> Result<Vec<Edit>> {
    let id = ConnectorId(catalog.next_id());
    let mut connector =
        Connector { id, name, resource: String::new(), endpoint: ConnectorEndpoint::default(), flow, paused: false };
    options::apply(&mut connector, options)?;
    let mut edits = match &connector.flow {
        Flow::KafkaSource(inflow) => {
            check_inflow(catalog, inflow)?;
            provide_for_refusals(catalog, &inflow.refused, KAFKA_ORIGIN_COLUMNS)?
        }
        Flow::PostgresSource(inflow) => provide_for_refusals(catalog, &inflow.refused, POSTGRES_ORIGIN_COLUMNS)?,
        Flow::KafkaSink(outflow) => check_kafka_outflow(catalog, outflow).map(|()| Vec::new())?,
        Flow::PostgresSink(outflow) => check_postgres_outflow(catalog, outflow).map(|()| Vec::new())?,
        Flow::TableSink(sink) => {
            check_table_sink(catalog, sink)?;
            connector.resource.clone_from(&sink.table);
            Vec::new()
        }
        Flow::Archive(_) => unreachable!("an archive has no default settings"),
    };
    connector.id.0 += edits.len() as u64;
    edits.push(connect(catalog, connector)?);
    Ok(edits)
}

/// The settings of a new connector called `name`, before its options are applied.
fn default_flow(
    catalog: &Catalog,
    kind: ConnectorKind,
    system: &ExternalSystem,
    name: &str,
    relations: Vec<String>,
) -> Result<Flow> {
    let refused = format!("{name}_refused");
    Ok(match (system, kind, &relations[..]) {
        (ExternalSystem::Kafka, ConnectorKind::Source, [table]) => Flow::KafkaSource(Inflow {
            table: table.clone(),
            refused,
            envelope: Envelope::Json,
            starts_at_end: false,
            epoch_unit: None,
            date_order: None,
            has_full_identity: false,
            keeps_nulls: false,
            may_diverge: false,
            needs_evidence: true,
            resnapshot_at: None,
        }),
        (ExternalSystem::Kafka, ConnectorKind::Sink, [view]) => {
            Flow::KafkaSink(Outflow { view: view.clone(), key: Vec::new(), format: SinkFormat::Changes })
        }
        (ExternalSystem::Postgres, ConnectorKind::Source, []) => {
            Flow::PostgresSource(PostgresInflow { refused, ..PostgresInflow::default() })
        }
        (ExternalSystem::Postgres, ConnectorKind::Sink, [_, ..]) => {
            Flow::PostgresSink(PostgresOutflow { views: relations, schema: "public".into() })
        }
        (ExternalSystem::Table(table), ConnectorKind::Sink, [view]) => {
            let table = names::table(catalog, table)?.name.clone();
            Flow::TableSink(TableSink {
                view: view.clone(),
                table,
                ignores_deletes: false,
                may_diverge: false,
                allows_partial_purges: false,
            })
        }
        (ExternalSystem::Table(_), ..) => {
            return Err(invalid("only a sink writes into a table, and it needs FROM and the name of one view"));
        }
        (ExternalSystem::Archive, ..) => {
            return Err(invalid("an archive is a sink, and needs FROM and the name of one view"));
        }
        (ExternalSystem::Kafka, ConnectorKind::Source, _) => {
            return Err(invalid("a Kafka source needs INTO and the name of one table"));
        }
        (ExternalSystem::Kafka, ConnectorKind::Sink, _) => {
            return Err(invalid("a Kafka sink needs FROM and the name of one view"));
        }
        (ExternalSystem::Postgres, ConnectorKind::Source, _) => {
            return Err(
                invalid("a PostgreSQL source takes its tables from its publication").with_hint("Leave out INTO.")
            );
        }
        (ExternalSystem::Postgres, ConnectorKind::Sink, _) => {
            return Err(invalid("a PostgreSQL sink needs FROM and the names of its views"));
        }
    })
}

/// Returns the edit that stores `connector`, unless another sink already writes where it would.
fn connect(catalog: &Catalog, connector: Connector) -> Result<Edit> {
    let place = |it: &Connector| (it.endpoint.addresses.clone(), it.resource.clone());
    for other in catalog.connectors().filter(|other| other.id != connector.id && place(other) == place(&connector)) {
        match (&other.flow, &connector.flow) {
            (Flow::KafkaSink(_), Flow::KafkaSink(_)) => {
                return Err(invalid(format!("sink \"{}\" already writes to topic \"{}\"", other.name, other.resource))
                    .with_hint("Give each sink a topic of its own."));
            }
            (Flow::PostgresSink(theirs), Flow::PostgresSink(ours))
                if theirs.schema == ours.schema
                    && let Some(table) = ours.tables().find(|table| theirs.tables().contains(table)) =>
            {
                return Err(invalid(format!("sink \"{}\" already writes to table \"{table}\"", other.name))
                    .with_hint("Give this sink another schema."));
            }
            _ => {}
        }
    }
    Ok(Edit::Connect(Arc::new(connector)))
}

fn check_inflow(catalog: &Catalog, inflow: &Inflow) -> Result<()> {
    let table = table(names::look_up(catalog, &inflow.table)?)?;
    catalog.check_not_replicated(&table.name)?;
    if inflow.envelope == Envelope::Debezium && (table.key.is_empty() || table.append_only) {
        return Err(invalid(format!("table \"{}\" can't take Debezium's updates and deletes", table.name))
            .with_hint("Give it a primary key, and don't make it append_only."));
    }
    if inflow.envelope == Envelope::Debezium && table.versioning.is_some() {
        return Err(invalid(format!("table \"{}\" has a version_column, and so can't follow Debezium", table.name))
            .with_detail("Debezium's changes come in order, and passing over one would make the copy differ.")
            .with_hint("Create the table without the option."));
    }
    if inflow.refused == inflow.table {
        return Err(invalid("refused records need a table of their own"));
    }
    Ok(())
}

/// Creates the table for refused records, unless an earlier source has left one.
fn provide_for_refusals(catalog: &Catalog, refused: &str, origin_columns: &str) -> Result<Vec<Edit>> {
    // The schema is named, so that the session's search path cannot put the table elsewhere.
    let script = |name| {
        let [schema, table] = <[&str; 2]>::from(split_name(name)).map(names::quoted);
        format!("CREATE TABLE {schema}.{table} ({origin_columns}, {REFUSED_COLUMNS})")
    };
    let creation = |catalog, name| match crate::parse(&script(name))?[0].bind(catalog, &[], Default::default())? {
        Statement::Define { edits, .. } => Ok(edits),
        _ => unreachable!("CREATE TABLE is a definition"),
    };
    let Some(item) = catalog.get(refused) else { return creation(catalog, refused) };
    let table = table(item)?;
    let empty = Catalog::default();
    let is_plain = table.key.is_empty() && table.event_time.is_none() && table.checks.is_empty();
    match &creation(&empty, "refused")?[..] {
        [Edit::Create(wanted)] if is_plain && wanted.fields() == table.fields => Ok(Vec::new()),
        _ => Err(invalid(format!("table \"{refused}\" exists, and is not one for refused records"))
            .with_hint("Name another with refused = 'name', and it will be created.")),
    }
}

fn check_table_sink(catalog: &Catalog, sink: &TableSink) -> Result<()> {
    check_view(catalog, &sink.view, &[])?;
    let table = sink.table_in(catalog);
    catalog.check_not_replicated(&table.name)?;
    let refusal = |why: &str| Err(invalid(format!("a sink cannot write into table \"{}\", {why}", table.name)));
    if table.key.is_empty() {
        return refusal("which has no primary key");
    } else if table
        .former_limits
        .iter()
        .copied()
        .chain([table.limits()])
        .any(|it| it.lateness.or(it.earliness).is_some())
    {
        return refusal("which limits lateness or earliness, or once did, and so might refuse a row");
    }
    let is_shared = catalog.connectors().any(|other| other.dependencies().contains(&&*table.name));
    let why = match sink.ignores_deletes {
        false if is_shared => "which another connector writes to",
        false if table.append_only => "which is append-only",
        // It would pass over a row whose version has fallen, and so differ from the view.
        false if table.versioning.is_some() => "which has a version_column",
        _ => return Ok(()),
    };
    refusal(&format!("{why}, unless it has deletes = 'ignore'"))
}

fn check_kafka_outflow(catalog: &Catalog, outflow: &Outflow) -> Result<()> {
    check_view(catalog, &outflow.view, &outflow.key)?;
    if outflow.format != SinkFormat::Changes {
        KeptWindows::with_bound(catalog, catalog.require_materialized_view(&outflow.view)?)?;
    }
    Ok(())
}

fn check_postgres_outflow(catalog: &Catalog, outflow: &PostgresOutflow) -> Result<()> {
    if let Some(table) = outflow.tables().duplicates().next() {
        return Err(invalid(format!("two of the views would be written to table \"{table}\"")));
    }
    outflow.views.iter().try_for_each(|view| {
        check_view(catalog, view, &[])?;
        KeptWindows::with_bound(catalog, catalog.require_materialized_view(view)?).map(drop)
    })
}

/// Checks that a sink can read `view`, and that the view has the columns in `key`.
fn check_view(catalog: &Catalog, view: &str, key: &[String]) -> Result<()> {
    let item = names::look_up(catalog, view)?;
    if !item.as_view().is_some_and(|view| view.materialized) {
        return Err(names::wrong_kind(item, "materialized view")
            .with_hint("Create a materialized view that selects from it, and make a sink of that."));
    }
    names::check_distinct(key.iter())?;
    match key.iter().find(|name| item.fields().iter().all(|field| field.name != **name)) {
        Some(name) => Err(Error::new(Code::UndefinedColumn, format!("\"{view}\" has no column \"{name}\""))),
        None => Ok(()),
    }
}

fn table(item: &Item) -> Result<&Arc<Table>> {
    item.as_table().ok_or_else(|| names::wrong_kind(item, "table"))
}
