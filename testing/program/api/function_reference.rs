//! Checks `docs/reference/functions.md` against the engine: every example gives its result, and no function is left out.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use futures::future::join_all;
use itertools::Itertools;

use crate::client::Engine;
use crate::documents::{ROOT, fits, read};

const PAGE: &str = "docs/reference/functions.md";

/// The folders whose code recognizes functions by name.
const SOURCES: [&str; 2] = ["crates/scalar/src/typing", "crates/sql/src/bind"];

/// Ways to call a function. An overloaded function is recognized by its hint, and most others accept one of these.
const PROBES: [&str; 8] =
    ["()", "(1)", "(true)", "() OVER ()", "(1) OVER ()", "('{}'::jsonb)", "(ARRAY[1])", "('{}', 'a')"];

#[tokio::test]
async fn every_example_gives_its_result() {
    let page = read(PAGE);
    let setup = page.split("```").find_map(|block| block.strip_prefix("sql\n")).unwrap();
    let engine = Engine::with(setup).await;

    let mut from_clause = String::new();
    let mut wrong = Vec::new();
    for [signature, _, example, result] in table_rows(&page) {
        if signature == "signature" {
            // A table's heading may give the rest of its queries, as in "example, with `FROM parcels`".
            from_clause = example.split('`').nth(1).unwrap_or_default().to_owned();
            continue;
        }
        let query = format!("SELECT ({})::text {from_clause}", example.trim_matches('`'));
        let reply = engine.sql(&query).await;
        let actual = if reply.status == 200 {
            let answer = reply.expect(200);
            answer["rows"].as_array().unwrap().iter().map(|row| row[0].as_str().unwrap_or("NULL")).join("; ")
        } else {
            reply.text
        };
        if !fits(&actual, result.trim_matches('`')) {
            wrong.push(format!("{query} gives {actual}, and not {result}"));
        }
    }
    assert!(wrong.is_empty(), "{PAGE} is wrong:\n{}", wrong.join("\n"));
}

/// The engine has no list of its functions, so this tries to call every word that is quoted in the code that resolves them.
#[tokio::test]
async fn every_function_is_listed() {
    let engine = Engine::with_token(None).await;
    let signatures = table_rows(&read(PAGE)).map(|[signature, ..]| signature.to_lowercase()).join(" ");
    let listed = BTreeSet::from_iter(words(&signatures));
    let candidates = quoted_words();
    for known in ["md5", "coalesce", "sum", "rank", "cardinality"] {
        assert!(candidates.contains(known) && is_function(&engine, known).await, "this test no longer finds {known}");
    }

    let mut unlisted = Vec::new();
    for word in candidates {
        // The functions of the catalog are for tools, and `docs/reference/postgres.md` covers them.
        if !listed.contains(word.as_str()) && !word.starts_with("pg_") && is_function(&engine, &word).await {
            unlisted.push(word);
        }
    }
    assert!(unlisted.is_empty(), "add these functions to {PAGE}: {unlisted:?}");
}

async fn is_function(engine: &Engine, name: &str) -> bool {
    let queries = PROBES.map(|arguments| format!("SELECT \"{name}\"{arguments}"));
    let replies = join_all(queries.iter().map(|query| engine.sql(query))).await;
    replies.iter().any(|reply| reply.status == 200 || reply.text.contains("Cast the arguments"))
}

/// The lower-case words in those string literals of [`SOURCES`] that hold one name, or names separated by commas.
fn quoted_words() -> BTreeSet<String> {
    let files = SOURCES.iter().flat_map(|folder| fs::read_dir(Path::new(ROOT).join(folder)).unwrap());
    let paths = files.map(|file| file.unwrap().path()).filter(|path| path.is_file());
    let code = paths.map(|path| fs::read_to_string(path).unwrap()).join("\n");
    let names = code.split('"').flat_map(|literal| literal.split(", "));
    names
        .filter(|name| name.starts_with(|first: char| first.is_ascii_lowercase()) && words(name).eq([*name]))
        .map(str::to_owned)
        .collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
}

/// The signature, description, example and result in each row of the page's tables, headings included.
fn table_rows(page: &str) -> impl Iterator<Item = [String; 4]> {
    let rows = page.lines().filter_map(|line| line.strip_prefix("| ")?.strip_suffix(" |"));
    rows.filter(|row| !row.starts_with("---")).map(|row| {
        let columns = row.split(" | ").map(|column| column.replace("\\|", "|"));
        columns.collect_array().unwrap_or_else(|| panic!("this row does not have four columns: {row}"))
    })
}
