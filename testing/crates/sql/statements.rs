//! Tests of what only a caller of this crate can see. The stories test the meaning of queries against the whole engine.

use std::sync::Arc;

use deltaflow_catalog::{Catalog, Connector, Edit, Flow, Item, ReplicatedTable, UpstreamTable, View};
use deltaflow_model::{BinderVersion, CommitTime, Result, StoredExpr, Type, Value};
use deltaflow_sql::{Control, SelectSource, Statement, Subscribed, WriteStatement, parse, rebind};

const SCHEMA: &str = "
    CREATE TABLE t (id int PRIMARY KEY, name varchar(9), price numeric(6, 2), seen timestamptz);
    CREATE MATERIALIZED VIEW v AS SELECT id FROM t ORDER BY price";

fn catalog() -> Catalog {
    catalog_of(SCHEMA)
}

fn catalog_of(script: &str) -> Catalog {
    let mut catalog = Catalog::default();
    for parsed in parse(script).unwrap() {
        let Statement::Define { edits, .. } = parsed.bind(&catalog, &[], CommitTime(0)).unwrap() else { panic!() };
        edits.iter().for_each(|edit| catalog.edit(edit).unwrap());
    }
    catalog
}

fn bind(sql: &str, parameters: &[(Value, Type)]) -> Result<Statement> {
    parse(sql)?[0].bind(&catalog(), parameters, CommitTime(1_000))
}

fn source(sql: &str) -> SelectSource {
    match bind(sql, &[]).unwrap() {
        Statement::Select { source, .. } | Statement::Write(WriteStatement { source, .. }) => source,
        other => panic!("{other:?}"),
    }
}

fn parameters(sql: &str, declared: &[Option<Type>]) -> Vec<Type> {
    parse(sql).unwrap()[0].describe(&Default::default(), &catalog(), declared).unwrap().parameters
}

#[test]
fn only_a_bare_semicolon_ends_a_statement() {
    assert_eq!(parse("; SELECT ';' AS \";\" /* ; */ -- ;\n;; SELECT $$;$$;").unwrap().len(), 2);
    assert!(parse(" -- nothing").unwrap().is_empty());
    assert!(parse("SELECT 1 SELECT 2").is_err());
}

#[test]
fn a_parameter_takes_the_type_that_its_place_calls_for() {
    use Type::*;
    let insert = "INSERT INTO t VALUES ($1, $2, $3, $4)";
    assert_eq!(parameters(insert, &[]), [Int4, Varchar(None), Numeric(None), TimestampTz]);
    let select = "SELECT $1, $2::date FROM t WHERE seen > $3 AND $4 AND id IN (SELECT $5 + 1) LIMIT $6";
    assert_eq!(parameters(select, &[]), [Text, Date, TimestampTz, Bool, Int4, Int8]);
    assert_eq!(parameters("SELECT * FROM t WHERE id = $2", &[Some(Bool), Some(Int2)]), [Bool, Int2]);
}

#[test]
fn an_insert_computes_its_rows_at_once() {
    let statement = bind("INSERT INTO t (seen, id) VALUES (now(), $1 + 1)", &[(6.into(), Type::Int8)]);
    let Ok(Statement::Write(WriteStatement { source: SelectSource::Rows(rows), .. })) = statement else {
        panic!("{statement:?}")
    };
    let row: Vec<Value> = rows.row(0).map(|value| value.to_value()).collect();
    assert_eq!(row, [7.into(), Value::Null, Value::Null, 1_000_000.into()]);
}

#[test]
fn a_dataflow_is_the_last_resort() {
    assert!(matches!(source("SELECT version(), now() WHERE true"), SelectSource::Rows(_)));
    assert!(matches!(source("select * from public.V"), SelectSource::View(_)));
    assert!(matches!(source("SELECT * FROM v ORDER BY id"), SelectSource::Query { .. }));
    assert!(matches!(source("SELECT * FROM t"), SelectSource::Query { .. }));
}

#[test]
fn subscriptions_are_read_in_both_forms() {
    let Ok(Statement::Subscribe { to: Subscribed::Views { ids: views, .. }, resuming, copy }) =
        bind("COPY (SUBSCRIBE TO v, v AFTER 5) TO STDOUT", &[])
    else {
        panic!()
    };
    assert_eq!((views.len(), resuming.after.map(|after| after.time), copy), (1, Some(CommitTime(5)), true));
    assert!(
        matches!(bind("subscribe *", &[]), Ok(Statement::Subscribe { resuming, copy: false, .. }) if resuming.after.is_none())
    );
}

#[test]
fn what_drivers_send_is_understood() {
    let set = |name: &str, value: Option<&str>| Control::Set {
        name: name.into(),
        value: value.map(Into::into),
        local: false,
    };
    for (sql, expected) in [
        ("SET DateStyle TO ISO, MDY", set("datestyle", Some("ISO, MDY"))),
        ("SET SESSION TIME ZONE 'UTC'", set("timezone", Some("UTC"))),
        ("SET extra_float_digits = -1", set("extra_float_digits", Some("-1"))),
        ("SET application_name TO DEFAULT", set("application_name", None)),
        ("SHOW TRANSACTION ISOLATION LEVEL", Control::Show("transaction_isolation".into())),
        ("START TRANSACTION", Control::Begin(Vec::new())),
        ("END WORK", Control::Commit),
        ("DEALLOCATE \"_Pg3_0\"", Control::Deallocate(Some("_Pg3_0".into()))),
    ] {
        assert!(matches!(bind(sql, &[]), Ok(Statement::Session(session)) if session == expected), "{sql}");
    }
}

/// The view that `sql` creates.
fn view_of(sql: &str) -> Arc<View> {
    match parse(sql).unwrap().pop().unwrap().bind(&catalog(), &[], CommitTime(0)).unwrap() {
        Statement::Define { ref edits, .. } if let [Edit::Create(Item::View(view))] = &edits[..] => view.clone(),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_view_keeps_its_query_as_it_was_written() {
    let query = "select 'é''''' as \"as\" /* (\n */, - -id\r\n  FROM v";
    for start in ["CREATE VIEW w AS", "SELECT 'ü';\ncreate materialized view if not exists public.as (a) as /* ) */"] {
        assert_eq!(view_of(&format!("{start} {query} -- The end.\n;")).sql, query);
    }
}

#[test]
fn a_rule_is_bound_again_by_the_names_that_it_was_written_with() {
    let table = "CREATE SCHEMA dev; CREATE TYPE dev.mood AS ENUM ('up', 'down');
        CREATE TABLE r (a int, b int, m dev.mood DEFAULT 'up'::dev.mood, CHECK (r.a < b + 1))";
    let rename = |from, to| format!("ALTER TABLE r RENAME COLUMN {from} TO {to};");
    for (changes, is_sound) in [
        (String::new(), true),
        (rename("a", "x") + &rename("b", "y"), true),
        (rename("a", "x") + &rename("m", "a") + "ALTER TABLE r RENAME TO s", true),
        (rename("a", "x") + &rename("b", "a") + &rename("x", "b"), true),
    ] {
        let catalog = catalog_of(&format!("{table}; {changes}"));
        let rebinding = rebind(&catalog);
        assert_eq!(rebinding.draft.tables().eq(catalog.tables()), is_sound, "{changes}: {:?}", rebinding.warnings);
        assert_eq!(rebinding.warnings.is_empty(), is_sound, "{changes}");
    }
}

#[test]
fn the_names_of_a_rule_from_an_earlier_release_are_inferred_however_many_have_changed() {
    let months = Vec::from_iter((0..40).map(|month| format!("m{month}")));
    let each = |text: &str, separator| Vec::from_iter(months.iter().map(|it| text.replace('#', it))).join(separator);
    let table = format!(
        "CREATE TABLE r ({}, a text, b text, CHECK ({}), CHECK (position(r.b IN a) > m3), CHECK (r IS NOT NULL),
            CHECK (pg_typeof(m1) <> a))",
        each("# int", ", "),
        each("# >= 0", " AND ")
    );
    for changes in [
        "ALTER TABLE r ADD COLUMN later int".into(),
        "ALTER TABLE r RENAME a TO x; ALTER TABLE r RENAME b TO a; ALTER TABLE r RENAME x TO b".into(),
        each("ALTER TABLE r RENAME # TO total_#;", "") + "ALTER TABLE r RENAME a TO m0; ALTER TABLE r RENAME TO s",
    ] {
        let mut catalog = catalog_of(&format!("{table}; {changes}"));
        let mut table = catalog.tables().next().unwrap().clone();
        Arc::make_mut(&mut table).checks.values_mut().for_each(|check| {
            check.names = None;
            check.bound_by = Default::default();
        });
        catalog.edit(&Edit::SetRules(table.clone())).unwrap();
        // The second time, the names that were inferred are used.
        for _ in 0..2 {
            let rebinding = rebind(&catalog);
            assert_eq!(rebinding.warnings, [""; 0], "{changes}");
            catalog = rebinding.draft;
            let rebound = &catalog.tables().next().unwrap().checks;
            assert!(table.checks.iter().all(|(name, check)| rebound[name].encoded == check.encoded), "{changes}");
        }
    }
}

#[test]
fn a_suspended_view_stays_so_when_it_is_bound_again() {
    let catalog = catalog_of("CREATE MATERIALIZED VIEW m AS SELECT 1 AS n; ALTER MATERIALIZED VIEW m SUSPEND");
    let draft = rebind(&catalog).draft;
    assert!(draft.suspension(draft.materialized_views().next().unwrap().id).is_some());
}

#[test]
fn an_upgrade_drops_a_default_that_a_source_never_applies() {
    let mut catalog = catalog_of(
        "CREATE TABLE t (n int DEFAULT 0, origin text DEFAULT 'erp');
         CREATE SOURCE erp FROM POSTGRES (host = 'db:5432', database = 'erp', username = 'erp', publication = 'erp')",
    );
    let mut source = Connector::clone(catalog.connector("erp").unwrap());
    let Flow::PostgresSource(inflow) = &mut source.flow else { panic!() };
    let upstream = UpstreamTable {
        oid: 1,
        schema: "public".into(),
        name: "t".into(),
        file: None,
        last_column: 1,
        filter: None,
        columns: Vec::new(),
        descendants: Vec::new(),
    };
    let table = ReplicatedTable {
        name: "t".into(),
        staging: None,
        is_filled: true,
        upstream,
        targets: vec![Some(0)],
        union: None,
    };
    inflow.state.tables.push(table);
    catalog.edit(&Edit::Connect(source.into())).unwrap();

    let rebinding = rebind(&catalog);
    let table = rebinding.draft.get("t").and_then(Item::as_table).unwrap();
    assert_eq!(Vec::from_iter(table.defaults.keys()), [&0]);
    assert!(rebinding.warnings.concat().contains("'erp' of column \"origin\""), "{:?}", rebinding.warnings);
}

#[test]
fn a_view_with_an_apostrophe_outlasts_the_correction_of_another_constant() {
    let stored = view_of("CREATE VIEW w AS SELECT 'it''s' AS s, id + 1 AS n FROM v");
    for bound_by in [Default::default(), stored.bound_by] {
        let view = View { sql: stored.sql.replace('1', "2"), bound_by, ..View::clone(&stored) };
        let mut catalog = catalog();
        catalog.edit(&Edit::Create(Item::View(view.into()))).unwrap();
        assert_eq!(rebind(&catalog).warnings, [""; 0]);
    }
}

#[test]
fn an_upgrade_suspends_a_view_that_compares_a_whole_row_which_gains_a_column() {
    let table = "CREATE TABLE t (a int, b int)";
    let mut catalog = catalog_of(&format!(
        "{table}; CREATE VIEW passed AS SELECT t AS r FROM t; CREATE VIEW printed AS SELECT concat(r) FROM passed;
         CREATE VIEW compares AS SELECT 1 FROM passed WHERE r = (1, 2)"
    ));
    assert_eq!(rebind(&catalog).warnings, [""; 0]);
    // Releases before 0.5.0 added the column whatever the views did.
    let add = parse("ALTER TABLE t ADD c int").unwrap()[0].bind(&catalog_of(table), &[], CommitTime(0)).unwrap();
    let Statement::Define { edits, .. } = add else { panic!() };
    edits.iter().for_each(|edit| catalog.edit(edit).unwrap());
    let warnings = rebind(&catalog).warnings;
    assert!(matches!(&warnings[..], [only] if only.contains("\"compares\" is suspended")), "{warnings:?}");
}

#[test]
fn the_name_of_a_type_keeps_its_meaning_when_a_text_is_bound_again() {
    let definitions = "CREATE SCHEMA dev; CREATE TYPE mood AS ENUM ('a', 'b');
        CREATE TABLE notes (s text CHECK (s::mood < 'b')); CREATE VIEW w AS SELECT s::mood < 'b' AS low FROM notes";
    for changes in [
        "CREATE TYPE dev.mood AS ENUM ('b', 'a')",
        "DROP TYPE mood CASCADE",
        "DROP TYPE mood CASCADE; CREATE TYPE mood AS ENUM ('b', 'a')",
    ] {
        let mut catalog = Catalog::default();
        for parsed in parse(&format!("{definitions}; {changes}")).unwrap() {
            let Statement::Define { edits, .. } = parsed.bind(&catalog, &[], CommitTime(0)).unwrap() else { panic!() };
            // Releases before 0.5.0 dropped a type, and kept the views and the constraints that named it.
            for mut edit in edits.into_iter().filter(|edit| !matches!(edit, Edit::Drop(_) | Edit::SetRules(_))) {
                if let Edit::Create(Item::View(view)) = &mut edit {
                    std::sync::Arc::make_mut(view).resolution.search_path = Some(vec!["dev".into(), "public".into()]);
                }
                catalog.edit(&edit).unwrap();
            }
        }
        let relation = |catalog: &Catalog| catalog.get("w").and_then(Item::as_view).unwrap().relation.clone();

        // The view has a later id than the new type the second time.
        let once = rebind(&catalog).draft;
        for rebound in [&rebind(&once).draft, &once] {
            assert_eq!(relation(rebound), relation(&catalog), "{changes}");
            assert!(rebound.tables().eq(catalog.tables()), "{changes}");
        }
    }
}

#[test]
fn a_view_whose_text_was_misprinted_by_the_first_release_is_not_bound_again() {
    for (query, printed) in [
        (
            r"SELECT id FROM v WHERE id::text = 'x\'' UNION SELECT id FROM t --'",
            r"SELECT id FROM v WHERE id::TEXT = 'x\' UNION SELECT id FROM t --'",
        ),
        ("SELECT 'a''''b' AS s FROM v", "SELECT 'a''b' AS s FROM v"),
        ("SELECT - -id AS id FROM v", "SELECT --id AS id FROM v"),
        ("SELECT id FROM v", "SELECT id FROM t"),
    ] {
        for (sql, is_faithful) in [(query, true), (printed, false)] {
            let created = view_of(&format!("CREATE VIEW w AS {query}"));
            let view = View { sql: sql.into(), bound_by: Default::default(), ..View::clone(&created) };
            let mut catalog = catalog();
            catalog.edit(&Edit::Create(Item::View(view.into()))).unwrap();
            let rebound = rebind(&catalog).draft;
            let view = rebound.get("w").and_then(Item::as_view).unwrap();
            assert_eq!(view.doubt.is_none(), is_faithful, "{sql}");
            assert_eq!(rebound.is_running(view.id), is_faithful, "{sql}");
            assert!(catalog.needs_rebinding() && !rebound.needs_rebinding());
        }
    }
}

#[test]
fn the_stored_text_of_a_rule_says_what_was_written() {
    for rule in [r"s = 'a''''b'", r"s = 'a\''b'", r"s = 'a\'", "- -n > 0", "@ -n > ~ -n"] {
        let stored = |text: &str| {
            let catalog = catalog_of(&format!("CREATE TABLE r (s text, n int, CONSTRAINT c CHECK ({text}))"));
            catalog.tables().next().unwrap().checks["c"].clone()
        };
        assert_eq!(stored(&stored(rule).sql).encoded, stored(rule).encoded, "{rule}");
    }
}

#[test]
fn a_plain_view_that_had_two_columns_for_a_pair_gets_one() {
    let stored = view_of("CREATE VIEW w AS SELECT 'a' AS \"e.key\", 'b' AS \"e.value\"");
    for (version, column) in [(1, "e"), (2, "e.key")] {
        let sql = "SELECT jsonb_each_text('{}') AS e".into();
        let view = View { sql, bound_by: BinderVersion::new(version), ..View::clone(&stored) };
        let mut catalog = catalog();
        catalog.edit(&Edit::Create(Item::View(view.into()))).unwrap();
        let rebinding = rebind(&catalog);
        assert_eq!(rebinding.warnings.is_empty(), version == 1);
        assert_eq!(rebinding.draft.get("w").unwrap().fields()[0].name, column);
    }
}

#[test]
fn a_view_from_before_times_could_be_infinite_is_bound_again() {
    let stored = view_of("CREATE VIEW w AS SELECT id FROM t WHERE seen IS NOT NULL");
    let sql = "SELECT id FROM t WHERE isfinite(seen)";
    let view = View { sql: sql.into(), bound_by: BinderVersion::new(3), ..View::clone(&stored) };
    let mut catalog = catalog();
    catalog.edit(&Edit::Create(Item::View(view.into()))).unwrap();
    assert!(catalog.needs_rebinding());
    let rebound = rebind(&catalog).draft;
    let relation = &rebound.get("w").unwrap().as_view().unwrap().relation;
    assert!(*relation == view_of(&format!("CREATE VIEW w AS {sql}")).relation && *relation != stored.relation);
}

#[test]
fn a_rule_that_an_earlier_upgrade_put_in_doubt_stays_so() {
    let mut catalog = catalog_of("CREATE TABLE r (s text DEFAULT 'a')");
    let restate = |catalog: &mut Catalog, sql: &str, version| {
        let mut table = catalog.tables().next().unwrap().clone();
        let rule = Arc::make_mut(&mut table).defaults.get_mut(&0).unwrap();
        *rule = StoredExpr { sql: sql.into(), bound_by: BinderVersion::new(version), names: None, ..rule.clone() };
        catalog.edit(&Edit::SetRules(table)).unwrap();
    };
    restate(&mut catalog, "current_user", 1);
    let mut catalog = rebind(&catalog).draft;

    // Its stored form is gone, so nothing could show that a text which binds today is what was meant.
    restate(&mut catalog, "'b'", 2);
    let rebound = rebind(&catalog).draft;
    let encoded = |catalog: &Catalog| catalog.tables().next().unwrap().defaults[&0].encoded.clone();
    assert!(encoded(&rebound) == encoded(&catalog) && !rebound.needs_rebinding());
}
