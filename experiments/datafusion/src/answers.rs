//! Asks all three for each line of `expressions.sql`. To keep formatting out of it, each line gives a number, a
//! boolean or a text, and numbers are compared as floats.

use datafusion::arrow::util::display::array_value_to_string;
use deltaflow_catalog::{Catalog};
use deltaflow_scalar::text;
use deltaflow_sql::{SelectSource, Statement};
use postgres::SimpleQueryMessage;

const ERROR: &str = "error";

pub fn compare() {
    let server = crate::postgres::Postgres::start();
    let mut client = server.new_database();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let (mut asked, mut wrong) = (0, [0, 0]);
    println!("| expression | PostgreSQL | DataFusion | ours |");
    for line in include_str!("../expressions.sql").lines() {
        if line.starts_with("--") {
            println!("{line} (so far {asked} asked, {wrong:?} wrong)");
            continue;
        }
        let sql = format!("SELECT {line}");
        let expected = from_postgres(&mut client, &sql).unwrap_or(ERROR.into());
        let answers = [runtime.block_on(from_datafusion(&sql)), from_us(&sql)].map(|it| it.unwrap_or(ERROR.into()));
        let differ = answers.each_ref().map(|answer| normal(answer) != normal(&expected));
        if differ.contains(&true) {
            println!("| `{line}` | {expected} | {} | {} |", answers[0], answers[1]);
        }
        (asked, wrong) = (asked + 1, [0, 1].map(|side| wrong[side] + usize::from(differ[side])));
    }
    println!("Of {asked}, DataFusion differs on {} and we on {}.", wrong[0], wrong[1]);
}

fn from_postgres(client: &mut postgres::Client, sql: &str) -> Option<String> {
    client.simple_query(sql).ok()?.into_iter().find_map(|message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or_default().into()),
        _ => None,
    })
}

async fn from_datafusion(sql: &str) -> Option<String> {
    let batches = crate::datafusion().sql(sql).await.ok()?.collect().await.ok()?;
    array_value_to_string(batches[0].column(0), 0).ok()
}

fn from_us(sql: &str) -> Option<String> {
    match crate::bind(sql, &Catalog::default()).ok()? {
        Statement::Select { fields, source: SelectSource::Rows(rows) } => {
            Some(text::to_string(rows.column(0).get(0), fields[0].ty))
        }
        other => panic!("{sql} is constant, but became {other:?}"),
    }
}

fn normal(answer: &str) -> String {
    match answer {
        "true" => "t".into(),
        "false" => "f".into(),
        _ => answer.parse::<f64>().map_or(answer.into(), |number| number.to_string()),
    }
}
