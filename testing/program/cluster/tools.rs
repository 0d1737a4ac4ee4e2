//! Runs the tools that `docs/reference/tools.md` lists. Their programs are in `testing/program/tools`.
//!
//! Each program does what a user of its tool would do first, against a cluster and against a real PostgreSQL with the
//! same tables, and must print the same for both. The tools that take minutes to install run only in `./test --tools`.

use std::path::Path;

use deltaflow_tests::postgres::Postgres;
use deltaflow_tests::tools;
use futures::TryStreamExt;
use tempfile::TempDir;
use tokio::process::Command;
use tokio::task::block_in_place;
use tokio_postgres::NoTls;
use tokio_postgres::binary_copy::{BinaryCopyInWriter, BinaryCopyOutStream};
use tokio_postgres::types::{Kind, Type};

use crate::drivers::{TOKEN, assert_same, client, output, output_within};
use crate::rig::{Cluster, Ports, TIMEOUT};

const PROGRAMS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/program/tools");
const MANUAL: &str = include_str!("../../../docs/reference/tools.md");

const QUICK: [&str; 4] = ["grafana.sql", "metabase.sql", "foreign.sql", "use_pgbouncer.sh"];
const SLOW: [&str; 17] = [
    "use_asyncpg.py",
    "use_duckdb.py",
    "use_polars.py",
    "use_adbc.py",
    "use_ibis.py",
    "use_django.py",
    "use_pgcli.py",
    "use_postgres_js.js",
    "use_knex.js",
    "use_sequelize.js",
    "use_typeorm.js",
    "use_drizzle.js",
    "use_prisma.js",
    "pgx",
    "sqlx",
    "use_dbt_postgres.py",
    "use_superset.py",
];
const DBT: &str = "marrow_in_dbt.py";

#[test]
fn the_manual_lists_exactly_the_programs_that_are_run() {
    let linked = MANUAL.split("program/tools/").skip(1).filter_map(|rest| rest.split(')').next());
    let mut linked = Vec::from_iter(linked);
    let mut run = [&QUICK[..], &SLOW, &[DBT]].concat();
    linked.sort_unstable();
    linked.dedup();
    run.sort_unstable();
    assert_eq!(linked, run);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_quick_tools_work() {
    let shop = Shop::open().await;
    shop.compare(&QUICK).await;
    let (found, expected) = tokio::join!(use_tokio_postgres(&shop.ours), use_tokio_postgres(&shop.theirs));
    assert_same("tokio-postgres", &found.unwrap(), &expected.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "./test --tools installs the tools, and runs this"]
async fn the_slow_tools_work() {
    Shop::open().await.compare(&SLOW).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dbt_builds_marrow_and_replaces_its_views_with_no_gap() {
    let ports = Ports::reserve();
    let _erp = block_in_place(|| Postgres::serve(ports.first, "erp"));
    let erp = format!("127.0.0.1:{}", ports.first);
    let variables = [
        ("DELTAFLOW_TOKEN", TOKEN.into()),
        ("DELTAFLOW_SECRET_ERP", "change-me".into()),
        ("DELTAFLOW_HOSTS_FOR_ERP", erp.clone()),
    ];
    let cluster = Cluster::up("--nodes 12", &variables).await;
    let folder = TempDir::new().unwrap();
    let mut dbt = command(DBT, &cluster.listing().pg[0], folder.path());
    dbt.env("ERP_HOST", erp);
    // The script runs dbt many times, and each takes tens of seconds on a busy machine.
    output_within(5 * TIMEOUT, dbt).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dbt_seed_spares_other_tables_and_a_microbatch_model_has_all_its_rows() {
    let cluster = Cluster::up("--nodes 12", &[("DELTAFLOW_TOKEN", TOKEN.into())]).await;
    let folder = TempDir::new().unwrap();
    output(command("rows_in_dbt.py", &cluster.listing().pg[0], folder.path())).await;
}

/// A cluster and a PostgreSQL that both hold `schema.sql`.
struct Shop {
    ours: String,
    theirs: String,
    _servers: (Cluster, Postgres, Ports),
}

impl Shop {
    async fn open() -> Self {
        let cluster = Cluster::up("--nodes 12", &[("DELTAFLOW_TOKEN", TOKEN.into())]).await;
        let ports = Ports::reserve();
        let postgres = block_in_place(|| Postgres::serve(ports.first, "deltaflow"));
        let ours = cluster.listing().pg[0].clone();
        let shop = Self { ours, theirs: format!("127.0.0.1:{}", ports.first), _servers: (cluster, postgres, ports) };
        shop.compare(&["schema.sql"]).await;
        shop
    }

    async fn compare(&self, programs: &[&str]) {
        for program in programs {
            println!("{program}");
            let (found, expected) = tokio::join!(self.run(program, &self.ours), self.run(program, &self.theirs));
            assert_same(program, &found, &expected);
        }
    }

    async fn run(&self, program: &str, address: &str) -> String {
        let folder = TempDir::new().unwrap();
        let mut command = command(program, address, folder.path());
        let port = |address: &str| address.split_once(':').unwrap().1.to_owned();
        match program {
            "metabase.sql" if address == self.ours => _ = command.env("PGOPTIONS", "-c list_materialized_views=off"),
            "foreign.sql" => {
                command.args(["--username=oracle", "--dbname=postgres", "--port", &port(&self.theirs)]);
                command.args([format!("--set=target={}", port(address)), format!("--set=password={TOKEN}")]);
            }
            _ => {}
        }
        output(command).await
    }
}

/// The command that runs one of the programs in an empty `folder`, with the tool that its name calls for.
fn command(program: &str, address: &str, folder: &Path) -> Command {
    let installed = |path| tools::folder().join(path);
    let interpreter = match program.rsplit('.').next().unwrap() {
        "py" if program.contains("dbt") => installed("dbt/bin/python"),
        "py" if program.contains("superset") => installed("superset/bin/python"),
        "py" => installed("analysts/bin/python"),
        "js" => "node".into(),
        "sh" => "bash".into(),
        "sql" => "psql".into(),
        "pgx" => installed("pgx/use-pgx"),
        "sqlx" => installed("sqlx/debug/use-sqlx"),
        _ => panic!("nothing runs {program}"),
    };
    let mut command = client(interpreter, address);
    command.args(program.ends_with(".sql").then_some(["--set=ON_ERROR_STOP=1", "-XqAf"]).into_iter().flatten());
    command.arg(Path::new(PROGRAMS).join(program)).current_dir(folder).env("HOME", folder);
    command.env("DATABASE_URL", url(address)).env("NODE_PATH", installed("orms/node_modules"));
    std::os::unix::fs::symlink(installed("orms/node_modules"), folder.join("node_modules")).unwrap();
    command
}

fn url(address: &str) -> String {
    format!("postgresql://deltaflow:{TOKEN}@{address}/deltaflow")
}

/// Looks up an enum's labels, as the driver does for each type that it does not know, and copies rows in binary.
async fn use_tokio_postgres(address: &str) -> Result<String, tokio_postgres::Error> {
    let (client, connection) = tokio_postgres::connect(&url(address), NoTls).await?;
    tokio::spawn(connection);
    let statement = client.prepare("SELECT state FROM parcels").await?;
    let Kind::Enum(labels) = statement.columns()[0].type_().kind() else { panic!("`state` is an enum") };

    let types = [Type::INT4, Type::VARCHAR];
    let sink = client.copy_in("COPY hubs (hub_id, name) FROM STDIN BINARY").await?;
    let mut writer = std::pin::pin!(BinaryCopyInWriter::new(sink, &types));
    writer.as_mut().write(&[&3, &"Hull"]).await?;
    let added = writer.finish().await?;
    let stream = client.copy_out("COPY (SELECT hub_id, name FROM hubs ORDER BY 1) TO STDOUT BINARY").await?;
    let rows = BinaryCopyOutStream::new(stream, &types).map_ok(|row| (row.get(0), row.get(1)));
    let hubs: Vec<(i32, String)> = rows.try_collect().await?;
    let deleted = client.execute("DELETE FROM hubs WHERE hub_id = $1", &[&3]).await?;
    Ok(format!("{labels:?} {added} {hubs:?} {deleted}"))
}
