//! Compares the cases and classes of characters, and the rules of `COLLATE`, with PostgreSQL's in `pg_c_utf8`.

use deltaflow_tests::postgres::Postgres;
use itertools::Itertools;

use crate::pair::{Pair, ask};

const CLASSES: [&str; 14] = [
    "alnum", "alpha", "ascii", "blank", "cntrl", "digit", "graph", "lower", "print", "punct", "space", "upper", "word",
    "xdigit",
];

#[test]
fn every_character_has_the_cases_and_the_classes_that_it_has_in_postgresql() {
    let postgres = Postgres::start_with_unicode();
    let mut pair = Pair::new(&postgres);
    // PostgreSQL has an earlier version of Unicode. It lacks some characters, and these have been changed since.
    let changed = "'\u{277}', '\u{27c}', '\u{295}', '\u{a7d3}', '\u{a7d5}', '\u{ab4b}', '\u{ab4c}'";
    let known = format!(
        "SELECT min(n), max(n) FROM (SELECT n, n - row_number() OVER (ORDER BY n) AS run FROM generate_series(1, 983050) n
         WHERE CASE WHEN n BETWEEN 55296 AND 57343 THEN false ELSE unicode_assigned(chr(n)) AND chr(n) NOT IN ({changed}) END
         ) AS assigned GROUP BY run"
    );
    let runs = ask(&mut pair.theirs, &known).unwrap().into_iter().filter(|row| !row.starts_with('~'));
    pair.run("CREATE TABLE runs (first int, last int)");
    // The last two runs are of characters that will never be assigned.
    let runs = runs.chain(["64976,65007".into(), "1114110,1114111".into()]);
    pair.run(&format!("INSERT INTO runs VALUES {}", runs.map(|run| format!("({run})")).join(", ")));

    let classes = CLASSES.iter().map(|class| format!("(c ~ '[[:{class}:]]')::int")).join(", ");
    for collation in ["default", "C"] {
        // The characters that are alike share a row, so that the answer is short.
        let query = format!(
            r#"SELECT ascii(lower(c)) - n, ascii(upper(c)) - n, ascii(initcap(c)) - n, ascii(right(initcap(c || 'x'), 1)),
                 concat({classes}), c ~ '\m', c ILIKE upper(c) ESCAPE '', c ~* '[a-zà-ÿα-ω]', min(n), max(n), count(*), sum(n)
               FROM (SELECT n, chr(n) COLLATE "{collation}" AS c FROM runs, generate_series(first, last) n
                 WHERE n < 65536 OR '{collation}' = 'default') AS all_of_them
               GROUP BY 1, 2, 3, 4, 5, 6, 7, 8"#
        );
        let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| ask(client, &query).unwrap());
        let only_in = |these: &[String], those: &[String]| these.iter().filter(|row| !those.contains(row)).join("\n");
        assert!(ours == theirs, "ours:\n{}\nPostgreSQL's:\n{}", only_in(&ours, &theirs), only_in(&theirs, &ours));
    }
}

fn pair_with_towns(postgres: &Postgres) -> Pair {
    let mut pair = Pair::new(postgres);
    for statement in [
        r#"CREATE TABLE towns (id int PRIMARY KEY, d text, c text COLLATE "C", u varchar(9) COLLATE pg_c_utf8,
             b char(12) COLLATE ucs_basic, list text[] COLLATE "POSIX")"#,
        "INSERT INTO towns VALUES (1, 'Köln', 'Köln', 'Köln', 'Köln', '{Köln}'), (2, 'ÜBER é', 'ÜBER é', 'ÜBER é', 'ÜBER é', '{é}')",
    ] {
        assert!(pair.run(statement));
    }
    pair
}

/// To each statement both give the same rows, or both refuse it.
fn agree(pair: &mut Pair, statements: impl IntoIterator<Item = String>) {
    let differs = |sql: String| {
        let [ours, theirs] = [&mut pair.ours, &mut pair.theirs].map(|client| ask(client, &sql).ok());
        (ours != theirs).then(|| format!("{sql}: {ours:?}, and in PostgreSQL {theirs:?}"))
    };
    let wrong = statements.into_iter().filter_map(differs).join("\n");
    assert!(wrong.is_empty(), "{wrong}");
}

#[test]
fn each_function_knows_the_letters_of_its_collation() {
    let postgres = Postgres::start_with_unicode();
    let mut pair = pair_with_towns(&postgres);
    let calls = r#"lower(#); upper(#); initcap(#); # ILIKE 'KÖ%'; # NOT ILIKE '_ber É%'; # ~~* 'kÖln%'; # !~~* 'kÖln%'
        # ILIKE ANY (ARRAY['%Ö%', 'x']); # ILIKE 'kÖÖl%' ESCAPE 'Ö'; 'KÖLN' ILIKE #; # LIKE 'KÖ%'; # ~ '^\w+\s*$'; # ~* 'Ö'; # !~* 'Ö'
        # !~ '\W\w\w'; # SIMILAR TO '[[:alpha:]]+ *'; substring(# FROM '\w+'); regexp_like(#, '[[:upper:]]{2}')
        regexp_like(#, 'Ö', 'i'); regexp_match(#, '(\w)(\w)'); regexp_matches(#, '\w+', 'g'); regexp_count(#, '\m')
        regexp_replace(#, '\y', '|', 'g'); regexp_substr(#, '[[:upper:]]+'); regexp_instr(#, '\M'); regexp_split_to_array(#, '\W')
        regexp_split_to_table(#, '\W'); # ~ '^\w{1,200}$'; (SELECT string_agg(m[1], '|') FROM regexp_matches(#, '\w', 'g') m)
        (SELECT string_agg(upper(p), '|') FROM regexp_split_to_table(#, 'l|\W\w\w') p)"#;
    for call in calls.split([';', '\n']) {
        for text in ["d", "c", "u", "b", "'Köln'", r#"(d COLLATE "POSIX")"#, r#"(c COLLATE "default")"#] {
            assert!(pair.run(&format!("SELECT id, {} FROM towns", call.replace('#', text))));
        }
    }
}

#[test]
fn the_collation_of_an_expression_is_derived_as_in_postgresql() {
    let postgres = Postgres::start_with_unicode();
    let mut pair = pair_with_towns(&postgres);
    let texts = r#"d || c; c || u; c || b; (c || u) COLLATE "C"; c || u || 'é' COLLATE pg_c_utf8; d COLLATE "C" || d COLLATE "POSIX"
        'é' COLLATE "C"; ('é' COLLATE "C") COLLATE "default"; 'é'::name; 'é'::name::text; d::name; c::varchar; id COLLATE "C"
        length(c) || d; (c = u COLLATE "C") || d; coalesce(d, c); nullif(d, 'x' COLLATE "C"); greatest(c, 'é'); concat(id, c); list[1]
        CASE c WHEN 'x' THEN d ELSE d END; CASE d WHEN c THEN d END; CASE WHEN c > '' THEN d END; CASE WHEN id > 0 THEN d ELSE c END
        to_jsonb(c) #>> '{}'; to_jsonb(towns) ->> 'c'; array_to_string(ARRAY[c], ''); unnest(list); lower(c); btrim(d, 'x' COLLATE "C")
        (SELECT c); (SELECT d COLLATE "C") || u; (SELECT d COLLATE "C") || '' COLLATE "default"; (SELECT d WHERE c > '' ORDER BY c)
        (ARRAY(SELECT c))[1]; lag(c) OVER (ORDER BY id); max(d) OVER (PARTITION BY c ORDER BY u); first_value(c) OVER (ORDER BY id)"#;
    for text in texts.split([';', '\n']) {
        let nested = format!("SELECT upper(x) FROM (SELECT {text} AS x FROM towns) AS inside");
        agree(&mut pair, [format!("SELECT upper({text}) FROM towns"), nested]);
    }
    let queries = r#"SELECT min(c) FROM towns; SELECT string_agg(d, '' ORDER BY c) FROM towns; SELECT (array_agg(c ORDER BY d))[1] FROM towns
        SELECT max(d) FILTER (WHERE c > '') FROM towns; SELECT mode() WITHIN GROUP (ORDER BY c) FROM towns
        SELECT c FROM towns GROUP BY ROLLUP (c); SELECT DISTINCT c FROM towns ORDER BY 1 LIMIT 2; SELECT d FROM towns ORDER BY c
        SELECT d FROM towns UNION SELECT c FROM towns; SELECT u::text FROM towns UNION ALL SELECT c FROM towns
        SELECT u FROM towns INTERSECT SELECT d COLLATE "C" FROM towns; SELECT 'é' UNION SELECT c FROM towns ORDER BY 1
        VALUES ('é'), ('ö' COLLATE "C"); SELECT y FROM (VALUES ('é' COLLATE "C", 'ö')) v (z, y)
        SELECT y FROM towns, unnest(list, ARRAY[d]) AS pair (z, y); SELECT z FROM towns, unnest(list, ARRAY[d]) AS pair (z, y)
        SELECT l FROM towns, lower(c) AS l; SELECT y FROM towns, LATERAL (SELECT * FROM (SELECT c AS y) AS a) AS b
        SELECT c FROM (SELECT d AS c FROM towns) a JOIN towns USING (c); SELECT c FROM (SELECT d AS c FROM towns) a FULL JOIN towns USING (c)
        SELECT z FROM (towns JOIN (SELECT 1 AS id) a USING (id)) AS j (x, y, z); WITH w AS (SELECT * FROM towns) SELECT c FROM w
        WITH RECURSIVE r (t, n) AS (SELECT c, 0 FROM towns UNION SELECT lower(t), n + 1 FROM r WHERE n < 1) SELECT t FROM r
        WITH RECURSIVE r (t, n) AS (SELECT d, 0 FROM towns UNION SELECT c, n + 1 FROM r, towns WHERE n < 1) SELECT t FROM r"#;
    agree(&mut pair, queries.split([';', '\n']).map(|query| format!("SELECT upper(x) FROM ({query}) AS inside (x)")));
}

#[test]
fn tables_and_views_keep_the_collations_of_their_columns() {
    let postgres = Postgres::start_with_unicode();
    let mut pair = pair_with_towns(&postgres);
    let statements = r#"CREATE VIEW plain AS SELECT d, c, d COLLATE "C" AS e, c COLLATE "default" AS f FROM towns
        CREATE TABLE copied AS SELECT * FROM plain; ALTER TABLE copied ADD COLUMN g text COLLATE "POSIX"
        UPDATE copied SET g = upper(c) RETURNING lower(g), upper(d); DELETE FROM copied WHERE c ILIKE 'KÖLN' OR d ILIKE 'über É'
        ALTER TABLE copied RENAME c TO h; SELECT upper(d), upper(h), upper(e), upper(f), upper(g) FROM copied
        SELECT upper(d), upper(c), upper(e), upper(f) FROM plain; CREATE VIEW torn AS SELECT c || u AS x FROM towns
        INSERT INTO towns (id, c) VALUES (1, 'é') ON CONFLICT (id) DO UPDATE SET d = upper(excluded.c) RETURNING d
        CREATE TABLE numbers (n int COLLATE "C"); CREATE TABLE german (t text COLLATE "no such")
        CREATE TABLE checked (d text DEFAULT upper('é') CHECK (d = upper(d)), c text COLLATE "C" CHECK (c = upper(c)))
        INSERT INTO checked (c) VALUES ('é') RETURNING *; INSERT INTO checked (d) VALUES ('é')
        SELECT table_name, column_name, collation_name FROM information_schema.columns WHERE table_schema = 'public'
        SELECT attname, collname FROM pg_attribute JOIN pg_collation c ON c.oid = attcollation WHERE attrelid = 'towns'::regclass
        SELECT collname, collprovider, collctype, colllocale FROM pg_collation WHERE oid IN (100, 811, 950, 951, 962)
        SELECT datlocprovider, datlocale FROM pg_database WHERE datname = current_database()"#;
    agree(&mut pair, statements.split([';', '\n']).map(String::from));

    pair.ours
        .batch_execute("CREATE MATERIALIZED VIEW kept AS SELECT c, upper(c) AS x, upper(d) AS y FROM plain")
        .unwrap();
    pair.theirs.batch_execute("CREATE VIEW kept AS SELECT c, upper(c) AS x, upper(d) AS y FROM plain").unwrap();
    assert!(pair.run("INSERT INTO towns (id, d, c) VALUES (3, 'ñu', 'ñu')"));
    assert!(pair.run("SELECT upper(c), x, y FROM kept"));
}
