//! `CREATE`, `ALTER` and `DROP` of a source or a sink.
//!
//! Binding never contacts a broker, so a connector may be created while Kafka is down. `SHOW` reports its status.

mod options;

use std::sync::Arc;

use deltaflow_catalog::{
    Brokers, Catalog, Connector, ConnectorId, ConnectorKind, Edit, Envelope, Flow, Inflow, Item, Outflow,
};
use deltaflow_model::{Code, Error, Result, Table};
use sqlparser::ast::Ident;

use super::invalid;
use crate::parse::{Action, ConnectorOptionValue, ConnectorStatement};
use crate::{Statement, names};

/// The columns of a source's table of refused records, in the order in which the source writes them.
const REFUSED_COLUMNS: &str = "kafka_partition int NOT NULL, kafka_offset bigint NOT NULL, key text, value text, \
    code text NOT NULL, message text NOT NULL, refused_at timestamptz NOT NULL";

pub(crate) fn connector(catalog: &Catalog, statement: &ConnectorStatement) -> Result<Statement> {
    let kind = statement.kind;
    let name = names::relation(&statement.name)?;
    let existing = catalog.connector(&name);
    let found = existing.filter(|connector| connector.kind() == kind).map(|connector| Connector::clone(connector));
    let found = found.ok_or_else(|| Error::new(Code::UndefinedObject, format!("{kind} \"{name}\" does not exist")));
    let edits = match (&statement.action, existing) {
        (Action::Create { if_not_exists: true, .. }, Some(_)) => Vec::new(),
        (Action::Create { .. }, Some(other)) => {
            return Err(Error::new(Code::DuplicateTable, format!("{} \"{name}\" already exists", other.kind())));
        }
        (Action::Create { relation, options, .. }, None) => {
            create(catalog, kind, name, names::relation(relation)?, options)?
        }
        (Action::Set(options), _) => {
            let mut connector = found?;
            options::alter(&mut connector, options)?;
            vec![connect(catalog, connector)?]
        }
        (&Action::Pause(paused), _) => vec![Edit::Connect(Arc::new(Connector { paused, ..found? }))],
        (Action::Drop { if_exists: true }, _) if found.is_err() => Vec::new(),
        (Action::Drop { .. }, _) => vec![Edit::Disconnect(found?.name)],
    };
    let tags = match statement.action {
        Action::Create { .. } => ["CREATE SOURCE", "CREATE SINK"],
        Action::Set(_) | Action::Pause(_) => ["ALTER SOURCE", "ALTER SINK"],
        Action::Drop { .. } => ["DROP SOURCE", "DROP SINK"],
    };
    Ok(Statement::Define { tag: tags[kind as usize], edits })
}

fn create(
    catalog: &Catalog,
    kind: ConnectorKind,
    name: String,
    relation: String,
    options: &[(String, ConnectorOptionValue)],
) -> Result<Vec<Edit>> {
    let flow = match kind {
        ConnectorKind::Source => Flow::Source(Inflow {
            table: relation,
            refused: format!("{name}_refused"),
            envelope: Envelope::Json,
            starts_at_end: false,
            epoch_unit: None,
        }),
        ConnectorKind::Sink => Flow::Sink(Outflow { view: relation, key: Vec::new() }),
    };
    let id = ConnectorId(catalog.next_id());
    let topic = String::new();
    let brokers = Brokers::default();
    let mut connector = Connector { id, name, topic, brokers, flow, paused: false };
    options::apply(&mut connector, options)?;
    let mut edits = match &connector.flow {
        Flow::Source(inflow) => check_inflow(catalog, inflow).and_then(|()| provide_for_refusals(catalog, inflow))?,
        Flow::Sink(outflow) => check_outflow(catalog, outflow).map(|()| Vec::new())?,
    };
    connector.id.0 += edits.len() as u64;
    edits.push(connect(catalog, connector)?);
    Ok(edits)
}

fn connect(catalog: &Catalog, connector: Connector) -> Result<Edit> {
    let is_rival = |other: &&Arc<Connector>| {
        other.id != connector.id
            && [other.kind(), connector.kind()] == [ConnectorKind::Sink; 2]
            && (&other.topic, &other.brokers.addresses) == (&connector.topic, &connector.brokers.addresses)
    };
    match catalog.connectors().find(is_rival) {
        Some(rival) => Err(invalid(format!("sink \"{}\" already writes to topic \"{}\"", rival.name, rival.topic))
            .with_hint("Give each sink a topic of its own.")),
        None => Ok(Edit::Connect(Arc::new(connector))),
    }
}

fn check_inflow(catalog: &Catalog, inflow: &Inflow) -> Result<()> {
    let table = table(names::look_up(catalog, &inflow.table)?)?;
    if inflow.envelope == Envelope::Debezium && (table.key.is_empty() || table.append_only) {
        return Err(invalid(format!("table \"{}\" can't take Debezium's updates and deletes", table.name))
            .with_hint("Give it a primary key, and don't make it append_only."));
    }
    if inflow.refused == inflow.table {
        return Err(invalid("refused records need a table of their own"));
    }
    Ok(())
}

/// Creates the table for refused records, unless an earlier source has left one.
fn provide_for_refusals(catalog: &Catalog, Inflow { refused, .. }: &Inflow) -> Result<Vec<Edit>> {
    let script = format!("CREATE TABLE {} ({REFUSED_COLUMNS})", Ident::with_quote('"', refused));
    let creation = |catalog| match crate::parse(&script)?[0].bind(catalog, &[], Default::default())? {
        Statement::Define { edits, .. } => Ok(edits),
        _ => unreachable!("CREATE TABLE is a definition"),
    };
    let Some(item) = catalog.get(refused) else { return creation(catalog) };
    let table = table(item)?;
    let empty = Catalog::default();
    let is_plain = table.key.is_empty() && table.event_time.is_none();
    match &creation(&empty)?[..] {
        [Edit::Create(wanted)] if is_plain && wanted.fields() == table.fields => Ok(Vec::new()),
        _ => Err(invalid(format!("table \"{refused}\" exists, and is not one for refused records"))
            .with_hint("Name another with refused = 'name', and it will be created.")),
    }
}

fn check_outflow(catalog: &Catalog, outflow: &Outflow) -> Result<()> {
    let item = names::look_up(catalog, &outflow.view)?;
    if !item.as_view().is_some_and(|view| view.materialized) {
        return Err(names::wrong_kind(item, "materialized view")
            .with_hint("Create a materialized view that selects from it, and make a sink of that."));
    }
    names::check_distinct(outflow.key.iter())?;
    match outflow.key.iter().find(|name| item.fields().iter().all(|field| field.name != **name)) {
        Some(name) => Err(Error::new(Code::UndefinedColumn, format!("\"{}\" has no column \"{name}\"", outflow.view))),
        None => Ok(()),
    }
}

fn table(item: &Item) -> Result<&Arc<Table>> {
    item.as_table().ok_or_else(|| names::wrong_kind(item, "table"))
}
