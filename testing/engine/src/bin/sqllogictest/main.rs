//! Runs the queries of SQLite's sqllogictest corpus as materialized views, and fails if any gives a wrong answer.
//!
//! ```sh
//! cargo run --release --bin sqllogictest -- FOLDER
//! ```

mod record;
mod verdict;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use deltaflow_log::SystemClock;
use deltaflow_tests::server::TestServer;
use itertools::Itertools;
use postgres::{Client, SimpleQueryMessage};

use crate::record::{Query, Record};
use crate::verdict::Verdict;

#[derive(Parser)]
struct Options {
    /// Files of the corpus, or folders of them.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    #[arg(long, default_value_t = 2)]
    workers: usize,
    /// How many views stand together, sharing their plans. One at a time is far slower, as each waits for its ticks.
    #[arg(long, default_value = "10")]
    views_at_once: NonZeroUsize,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let files: Vec<PathBuf> = options.paths.iter().map(|path| files_in(path)).flatten_ok().try_collect()?;
    let outcomes = std::thread::scope(|scope| {
        let runs = files.iter().map(|file| scope.spawn(|| run_file(file, &options))).collect_vec();
        runs.into_iter().map(|run| run.join().expect("a run does not panic")).collect_vec()
    });
    let mut all = Vec::new();
    for (file, verdicts) in files.iter().zip(outcomes) {
        let verdicts = verdicts.with_context(|| file.display().to_string())?;
        println!("{}: {}", file.display(), verdict::tally(&verdicts));
        all.extend(verdicts);
    }
    println!("in all: {}", verdict::tally(&all));
    ensure!(!all.iter().any(|verdict| matches!(verdict, Verdict::Wrong(_))), "some answers were wrong");
    Ok(())
}

fn files_in(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.into()]);
    }
    let files: Vec<PathBuf> = path.read_dir()?.map_ok(|entry| entry.path()).try_collect()?;
    Ok(files
        .into_iter()
        .filter(|file| file.extension().is_some_and(|extension| extension == "test"))
        .sorted()
        .collect())
}

fn run_file(file: &Path, options: &Options) -> Result<Vec<Verdict>> {
    let records = record::parse(&std::fs::read_to_string(file)?)?;
    let server = TestServer::start(options.workers, Arc::new(SystemClock))?;
    let mut client = server.connect()?;
    let mut verdicts = Vec::new();
    for run in records.chunk_by(|this, next| this.as_query().is_some() == next.as_query().is_some()) {
        let statements = run.iter().filter_map(Record::as_statement).filter(|sql| !sql.starts_with("CREATE INDEX"));
        client.batch_execute(&statements.format(";\n").to_string())?;
        for queries in run.iter().filter_map(Record::as_query).collect_vec().chunks(options.views_at_once.get()) {
            for (query, verdict) in queries.iter().zip(run_queries(&mut client, queries)?) {
                if verdict != Verdict::Right {
                    println!("{}:{}: {verdict}\n    {}", file.display(), query.line, query.sql.replace('\n', " "));
                }
                verdicts.push(verdict);
            }
        }
    }
    Ok(verdicts)
}

fn run_queries(client: &mut Client, queries: &[&Query]) -> Result<Vec<Verdict>> {
    if let Err(error) = client.batch_execute(&queries.iter().map(|query| definition(query)).join(";\n")) {
        // A script is refused whole, so halve it until the query at fault stands alone.
        return Ok(match queries.split_at(queries.len() / 2) {
            ([], _) => vec![Verdict::Refused(message(error)?)],
            (these, those) => [run_queries(client, these)?, run_queries(client, those)?].concat(),
        });
    }
    let verdicts = queries.iter().map(|query| read(client, query)).collect();
    client.batch_execute(&format!("DROP MATERIALIZED VIEW {}", queries.iter().map(|query| name(query)).join(", ")))?;
    verdicts
}

fn read(client: &mut Client, query: &Query) -> Result<Verdict> {
    let messages = match client.simple_query(&format!("SELECT * FROM {}", name(query))) {
        Ok(messages) => messages,
        Err(error) => return message(error).map(Verdict::Failed),
    };
    let rows = messages.iter().filter_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|column| row.get(column)).collect()),
        _ => None,
    });
    Ok(Verdict::of(query, rows.collect()))
}

/// The corpus often gives two columns one name, which a view may not.
fn definition(query: &Query) -> String {
    let columns = (0..query.types.len()).map(|column| format!("c{column}")).join(", ");
    format!("CREATE MATERIALIZED VIEW {} ({columns}) AS {}", name(query), query.sql)
}

fn name(query: &Query) -> String {
    format!("line_{}", query.line)
}

/// What the server said. Losing the server is no verdict on a query.
fn message(error: postgres::Error) -> Result<String> {
    error.as_db_error().map(|refusal| refusal.message().to_owned()).ok_or_else(|| error.into())
}
