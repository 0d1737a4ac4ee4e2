//! The right answers, from PostgreSQL, which runs every query from scratch after every tick.

use std::collections::BTreeMap;

use deltaflow_model::{CommitTime, Op, Type, ValueRef};
use deltaflow_scalar::text;
use deltaflow_tests::rig::Batch;
use itertools::Itertools;
use postgres::error::SqlState;
use postgres::{Client, SimpleQueryMessage};

use crate::generate::START;
use crate::script::{Comparison, LOOKUP_PREFIX, OracleQuery, Removal, Row, Step, TableDefinition, tuple};

/// Some rows, or `None` if the query fails.
pub(crate) type Answer = Option<Vec<Row>>;

#[derive(Default)]
pub(crate) struct Expected {
    /// The script, less the steps that PostgreSQL refuses.
    pub(crate) script: Vec<Step>,
    /// For each materialized view and one-off query, its answer at each time.
    pub(crate) answers: BTreeMap<String, BTreeMap<CommitTime, Answer>>,
}

const ROW_ERRORS: [SqlState; 2] = [SqlState::DIVISION_BY_ZERO, SqlState::CARDINALITY_VIOLATION];

/// A schema of its own, in which `now()` is the commit time.
const SETUP: &str = "
    SET client_min_messages = error; SET search_path = oracle, pg_catalog;
    DROP SCHEMA IF EXISTS oracle CASCADE; CREATE SCHEMA oracle;
    CREATE FUNCTION oracle.now() RETURNS timestamptz STABLE RETURN to_timestamp(0) + current_setting('oracle.now')::interval";

/// Gives nothing for the rare script that PostgreSQL takes too long over, by running a costly subquery for every row.
pub(crate) fn from_postgres(client: &mut Client, script: &[Step]) -> Option<Expected> {
    client.batch_execute(SETUP).expect("PostgreSQL makes a schema");
    let mut session = Session {
        client,
        now: START,
        tables: BTreeMap::new(),
        views: Vec::new(),
        expected: Expected::default(),
        timed_out: false,
    };
    session.tick(START, &[]);
    for (index, step) in script.iter().enumerate() {
        let lacks_its_tick = matches!(step, Step::Remove(..)) && !matches!(script.get(index + 1), Some(Step::Tick(..)));
        if !lacks_its_tick && session.take(step) {
            session.expected.script.push(step.clone());
        }
        if session.timed_out {
            return None;
        }
    }
    Some(session.expected)
}

impl Expected {
    /// Leaves out most of the queries whose answer is always empty. Chance writes many, and they prove little.
    /// Lookups all stay, since they cost little.
    pub(crate) fn without_dull_queries(mut self) -> Self {
        for (name, _) in self
            .answers
            .iter()
            .filter(|(name, _)| !name.starts_with(LOOKUP_PREFIX))
            .filter(|(_, answers)| answers.values().all(|answer| *answer == Some(Vec::new())))
            .skip(1)
        {
            let standing = self.script.iter().filter(|step| !matches!(step, Step::LookUp(_)));
            if !standing.filter_map(Step::oracle_query).any(|statement| statement.sql.contains(&format!("{name} "))) {
                self.script.retain(|step| match step {
                    Step::DropView(dropped) => dropped != name,
                    Step::LookUp(statement) => !statement.sql.contains(&format!("{name} ")),
                    _ => step.oracle_query().is_none_or(|statement| statement.name != *name),
                });
            }
        }
        self
    }
}

struct Session<'a> {
    client: &'a mut Client,
    now: CommitTime,
    tables: BTreeMap<&'a str, Table<'a>>,
    views: Vec<&'a OracleQuery>,
    expected: Expected,
    timed_out: bool,
}

/// A table's rows, kept in the most obvious way.
struct Table<'a> {
    definition: &'a TableDefinition,
    /// By primary key, or by the whole row.
    rows: BTreeMap<Row, Vec<Row>>,
    /// The definition's, until it is shortened.
    retention: Option<(usize, u64)>,
    /// The highest version that each key has had. A table with versions has no retention here, and is never purged.
    versions: BTreeMap<Row, i64>,
}

impl<'a> Session<'a> {
    /// Says whether the step made sense.
    fn take(&mut self, step: &'a Step) -> bool {
        match step {
            Step::CreateTable(definition) => {
                let retention = definition.retention;
                let table = Table { definition, rows: BTreeMap::new(), retention, versions: BTreeMap::new() };
                self.tables.insert(&definition.name, table);
                let TableDefinition { name, columns, indexed, .. } = definition;
                let indexes = indexed.iter().map(|column| format!("CREATE INDEX ON {name} ({column});")).join("");
                self.run(&format!("CREATE UNLOGGED TABLE {name} ({columns}); {indexes}"))
            }
            Step::CreateView { statement, .. } | Step::Subscribe { statement, .. } => {
                // Some queries are refused only when they are planned.
                let created =
                    self.run(&format!("EXPLAIN {1}; CREATE VIEW {} AS {1}", statement.name, statement.in_postgres));
                if created && !matches!(step, Step::CreateView { materialized: false, .. }) {
                    self.views.push(statement);
                    self.ask(statement);
                }
                created
            }
            Step::DropView(name) => {
                let dropped = self.run(&format!("DROP VIEW {name}"));
                self.views.retain(|view| !dropped || view.name != *name);
                dropped
            }
            Step::CreateIndex(_) | Step::Define(_) | Step::Doom(_) | Step::Hurry(_) | Step::OneChange | Step::Crash => {
                true
            }
            Step::Remove(table, removal) => self.tables.get_mut(&**table).map(|table| table.remove(removal)).is_some(),
            Step::Ask(statement) | Step::LookUp(statement) => {
                let is_valid = self.run(&format!("EXPLAIN {}", statement.in_postgres));
                is_valid.then(|| self.ask(statement)).is_some()
            }
            Step::Tick(time, batches) => {
                let has_tables = batches.iter().all(|batch| self.tables.contains_key(&*batch.table));
                has_tables.then(|| self.tick(*time, batches)).is_some()
            }
        }
    }

    fn tick(&mut self, time: CommitTime, batches: &[Batch]) {
        self.now = time;
        // The timeout is for slow queries. A busy machine can delay anything, and the rows must be there.
        let mut script = format!("SET LOCAL statement_timeout = 0; SET oracle.now = '{time} ms';");
        for (name, table) in &mut self.tables {
            batches.iter().filter(|batch| batch.table == *name).for_each(|batch| table.apply(batch));
            let rows = table.rows.values().flatten().filter(|row| table.holds(row, time)).map(tuple).join(", ");
            script += &format!("DELETE FROM {name};");
            if !rows.is_empty() {
                script += &format!("INSERT INTO {name} VALUES {rows};");
            }
        }
        self.client.batch_execute(&script).expect("PostgreSQL takes the rows");
        self.views.clone().into_iter().for_each(|view| self.ask(view));
    }

    fn ask(&mut self, statement: &OracleQuery) {
        let row = |message: SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|index| row.get(index).map(Into::into)).collect()),
            _ => None,
        };
        let answer = match self.client.simple_query(&statement.in_postgres) {
            Ok(messages) => Some(messages.into_iter().filter_map(row).collect()),
            Err(error)
                if statement.comparison == Comparison::MayFail
                    && error.code().is_some_and(|code| ROW_ERRORS.contains(code)) =>
            {
                None
            }
            Err(error) if error.code() == Some(&SqlState::QUERY_CANCELED) => return self.timed_out = true,
            Err(error) => panic!("the generator wrote a query that fails: {}\n{error:?}", statement.sql),
        };
        self.expected.answers.entry(statement.name.clone()).or_default().insert(self.now, answer);
    }

    fn run(&mut self, sql: &str) -> bool {
        self.client.batch_execute(sql).is_ok()
    }
}

impl Table<'_> {
    fn apply(&mut self, batch: &Batch) {
        let key_width = self.definition.key_width;
        let version_column = self.definition.version_column();
        for row in &batch.rows {
            if let Some(version) = version_column.and_then(|column| row[column].as_ref()) {
                let version = version.parse().expect("a version is an integer");
                let highest = self.versions.entry(row[..key_width].to_vec()).or_insert(version);
                if version < *highest {
                    continue;
                }
                *highest = version;
            }
            let copies =
                self.rows.entry(if key_width > 0 { row[..key_width].to_vec() } else { row.clone() }).or_default();
            if key_width > 0 || batch.op == Op::Delete {
                copies.pop();
            }
            if batch.op == Op::Upsert {
                copies.push(row.clone());
            }
        }
    }

    fn remove(&mut self, removal: &Removal) {
        match removal {
            Removal::Purge { column: (column, _), value, .. } => {
                self.rows.values_mut().for_each(|copies| copies.retain(|row| row[*column].as_ref() != Some(value)))
            }
            Removal::Retention(seconds) => self.retention = self.retention.map(|(column, _)| (column, *seconds)),
        }
    }

    fn holds(&self, row: &Row, now: CommitTime) -> bool {
        self.retention.is_none_or(|(column, seconds)| {
            let event_time = row[column].as_deref().expect("an event time is not null");
            let cutoff = ValueRef::Word((now.0 as i64 - 1000 * seconds as i64) * 1000);
            text::parse(event_time, Type::TimestampTz, &mut Vec::new()).expect("it is a timestamp") > cutoff
        })
    }
}
