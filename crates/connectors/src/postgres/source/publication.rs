//! Reads the definitions of a publication's tables from PostgreSQL's catalog, and compares them with those on record.

use deltaflow_catalog::{ReplicationState, UpstreamTable};
use deltaflow_model::{Code, Error, Result};
use itertools::Itertools;
use serde::Deserialize;

use crate::postgres::connection::{PostgresConnection, broken};
use crate::postgres::literal;

/// Describes each table of the publication `$1` as JSON. Row filters and column lists are read through `to_jsonb`,
/// since servers before version 15 have neither. A key is used only if all its columns are published, all partitions
/// enforce it, and it is checked after each row, because the stream gives rows one at a time.
///
/// Every change to a row of PostgreSQL's catalog gives that row a new `xmin`, so `catalog_rows` differs even after a
/// change that has been undone. It lists the rows of the publication and its members, of the table's schema, parents,
/// partitions and key, and of the labels and attributes of the types that users have defined for its columns.
///
/// A value of `regclass` or a similar type is stored as an id and printed as a name. So for each such type that the
/// table uses, it also has a hash of all the objects of that kind, the schemas and the search path. A relation's version
/// is taken from its row type or its constraint if it has one, which a rename changes and `TRUNCATE` does not. `$2` gives
/// the versions of the roles. Overloaded functions print alike as a `regproc`, so only PostgreSQL's count of the dropped
/// functions, which is `$3`, shows that one of them came and went.
const TABLES_QUERY: &str = "
    SELECT jsonb_build_object(
        'oid', class.oid::bigint, 'schema', listed.schemaname, 'name', listed.tablename,
        'file', pg_relation_filenode(class.oid)::bigint, 'last_column', class.relnatts,
        'filter', to_jsonb(listed) -> 'rowfilter',
        'last_defaulted_column',
            (SELECT coalesce(max(attnum), 0) FROM pg_attribute WHERE attrelid = class.oid AND atthasmissing),
        'partitions', ARRAY(
            SELECT jsonb_build_array(part::bigint, pg_relation_filenode(part)::bigint) FROM unnest(parts) AS part
            WHERE part <> class.oid ORDER BY part),
        'unlogged_part', (
            SELECT min(relnamespace::regnamespace || '.' || relname) FROM pg_class
            WHERE oid = ANY (parts) AND (relkind = 'f' OR relkind = 'r' AND relpersistence <> 'p')),
        'files', ARRAY(SELECT relfilenode::bigint FROM pg_class WHERE oid = ANY (parts) ORDER BY oid),
        'rewrite_marker', CASE
            WHEN class.relkind = 'p' THEN NULL
            WHEN class.reltoastrelid <> 0 THEN class.reltoastrelid::text
            WHEN EXISTS (
                SELECT FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
                WHERE pubname = $1 AND prrelid = class.oid)
            THEN ARRAY(SELECT xmin::text FROM pg_attribute WHERE attrelid = class.oid ORDER BY attnum)::text END,
        'catalog_rows', concat_ws(' ',
            (SELECT concat_ws(' ', oid, xmin, (
                SELECT sum(hashtextextended(concat_ws(' ', objid, xmin), 0)) FROM pg_depend
                WHERE refclassid = 'pg_publication'::regclass AND refobjid = pg_publication.oid))
             FROM pg_publication WHERE pubname = $1),
            ARRAY(SELECT concat_ws(' ', objid, xmin) FROM pg_depend
                WHERE classid = 'pg_class'::regclass AND objid = ANY (lineage)
                  AND refclassid = 'pg_namespace'::regclass ORDER BY 1),
            ARRAY(SELECT concat_ws(' ', inhrelid, xmin) FROM pg_inherits
                WHERE inhrelid = ANY (parts || lineage) ORDER BY 1),
            ARRAY(SELECT coalesce(
                    (SELECT oid FROM pg_constraint
                     WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u') LIMIT 1),
                    indexrelid)
                FROM pg_index WHERE indrelid = class.oid AND (indisprimary OR indisreplident) ORDER BY 1),
            ARRAY(SELECT concat_ws(' ', oid, xmin) FROM pg_enum WHERE enumtypid = ANY (types) ORDER BY 1),
            ARRAY(SELECT concat_ws(' ', attrelid, attnum, xmin) FROM pg_attribute
                WHERE attrelid = ANY (ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types))) ORDER BY 1),
            (SELECT sum(CASE ltrim(typname, '_')
                    WHEN 'regclass' THEN (
                        SELECT sum(hashtext(concat_ws(' ', named.oid, relname, relnamespace,
                            coalesce(row_type.xmin, enforced.xmin, named.xmin))))
                        FROM pg_class AS named LEFT JOIN pg_type AS row_type ON row_type.oid = reltype
                        LEFT JOIN pg_constraint AS enforced ON conindid = named.oid AND contype IN ('p', 'u', 'x')
                        WHERE relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace)
                    WHEN 'regtype' THEN type_names
                    WHEN 'regproc' THEN function_names + $3
                    WHEN 'regprocedure' THEN function_names + type_names
                    WHEN 'regoper' THEN operator_names
                    WHEN 'regoperator' THEN operator_names + type_names
                    WHEN 'regconfig' THEN (SELECT sum(hashtext(concat_ws(' ', oid, xmin))) FROM pg_ts_config)
                    WHEN 'regdictionary' THEN (SELECT sum(hashtext(concat_ws(' ', oid, xmin))) FROM pg_ts_dict)
                    WHEN 'regcollation' THEN (SELECT sum(hashtext(concat_ws(' ', oid, xmin))) FROM pg_collation)
                    WHEN 'regnamespace' THEN 0
                    ELSE (SELECT sum(hashtext(concat_ws(' ', oid, rolname))) FROM pg_roles) + $2 END
                + hashtext(current_schemas(false)::text)
                + (SELECT sum(hashtext(concat_ws(' ', oid, xmin))) FROM pg_namespace WHERE nspname !~ '^pg_.*temp_'))
             FROM pg_type, (SELECT
                    (SELECT sum(hashtext(concat_ws(' ', named.oid, named.xmin)))
                     FROM pg_type AS named JOIN pg_namespace ON pg_namespace.oid = typnamespace
                     WHERE nspname !~ '^pg_.*temp_') AS type_names,
                    (SELECT sum(hashtext(concat_ws(' ', oid, xmin))) FROM pg_proc) AS function_names,
                    (SELECT sum(hashtext(concat_ws(' ', oid, xmin))) FROM pg_operator) AS operator_names) AS hashes
             WHERE oid < 16384 AND typname ~ '^_?(reg|aclitem)' AND oid = ANY (types || ARRAY(
                SELECT atttypid FROM pg_attribute
                WHERE attrelid = class.oid AND attnum > 0 AND coalesce(to_jsonb(listed) -> 'attnames' ? attname, true))))),
        'columns', (
            WITH published AS (
                SELECT * FROM pg_attribute
                WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
                  AND coalesce(to_jsonb(listed) -> 'attnames' ? attname, true)),
            identity AS (
                SELECT (indkey::int2[])[0:indnkeyatts - 1] AS columns FROM pg_index
                WHERE indrelid = class.oid AND indimmediate AND indisvalid
                  AND CASE class.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END)
            SELECT coalesce(jsonb_agg(jsonb_build_object(
                'name', attname, 'number', attnum, 'type_oid', atttypid::bigint, 'type_modifier', atttypmod,
                'type_name', CASE
                    WHEN atttypid < 16384 THEN format_type(atttypid, atttypmod)
                    WHEN typbasetype BETWEEN 1 AND 16383 THEN format_type(typbasetype, typtypmod) END,
                'is_key', EXISTS (
                    SELECT FROM identity WHERE attnum = ANY (columns) AND columns <@ ARRAY(SELECT attnum FROM published))
                ) ORDER BY attnum), '[]')
            FROM published JOIN pg_type ON pg_type.oid = atttypid))
    FROM pg_publication_tables AS listed
    JOIN pg_namespace AS namespace ON namespace.nspname = listed.schemaname
    JOIN pg_class AS class ON class.relnamespace = namespace.oid AND class.relname = listed.tablename
    CROSS JOIN LATERAL (
        WITH RECURSIVE
            below (id) AS (
                SELECT class.oid
                UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id))
                FROM below WHERE class.relkind = 'p'),
            above (id) AS (
                SELECT class.oid
                UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = id)) FROM above),
            used (id) AS (
                SELECT atttypid FROM pg_attribute WHERE attrelid = class.oid AND atttypid >= 16384
                UNION SELECT unnest((
                    SELECT ARRAY[typelem, typbasetype]
                        || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
                        || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid))
                    FROM pg_type WHERE oid = id))
                FROM used WHERE id >= 16384)
        SELECT ARRAY(TABLE below) AS parts, ARRAY(TABLE above) AS lineage, ARRAY(TABLE used) AS types
        OFFSET 0) AS related
    WHERE listed.pubname = $1
    ORDER BY class.oid";
/// Only a superuser may run this, or a user who has been granted that column.
const ROLE_VERSIONS_QUERY: &str = "(SELECT sum(hashtext(xmin::text)) FROM pg_authid)";
/// By default any user may read these two counts. PostgreSQL adds to them some seconds after the commit.
const ROLE_UPDATES_QUERY: &str = "pg_stat_get_tuples_updated('pg_authid'::regclass)";
const FUNCTION_DROPS_QUERY: &str = "pg_stat_get_tuples_deleted('pg_proc'::regclass)";
/// A query that names a function needs the right to it, even in a branch that is not taken.
const SEES_COUNTS_QUERY: &str = "
    SELECT 1 WHERE has_function_privilege('pg_stat_get_tuples_updated(oid)', 'EXECUTE')
        AND has_function_privilege('pg_stat_get_tuples_deleted(oid)', 'EXECUTE')";

/// A table of the publication, as it is now.
#[derive(Deserialize, PartialEq, Eq)]
pub(super) struct PublishedTable {
    #[serde(flatten)]
    pub definition: UpstreamTable,
    /// The number of the last column that was added with a default. PostgreSQL gives such a column its value in the
    /// existing rows without writing them, so the stream never carries it.
    last_defaulted_column: i16,
    /// The id of each partition, at any depth, with its present file, which is not subject to a transaction's snapshot.
    pub partitions: Vec<(u32, Option<u32>)>,
    /// The name of a partition, or of the table itself if it is one, whose changes PostgreSQL does not log. It refuses to
    /// publish such a table by name, but not through its parent.
    unlogged_part: Option<String>,
    /// The files of the table and its partitions. A statement that gives one another file may have changed its rows.
    pub files: Vec<u32>,
    /// A value that changes whenever the table gets a new file in a way that may change rows without logging them, and
    /// that `TRUNCATE` leaves alone. It is the id of the TOAST table, which each rewrite by `ALTER TABLE` replaces. For a
    /// table without one it is the versions of its columns, provided that the publication names the table, which then
    /// cannot be made unlogged. A partitioned table has none, since the stream leaves out the truncation of a partition.
    pub rewrite_marker: Option<String>,
    /// The versions of the catalog's rows that decide what the stream gives of this table, and in what form.
    pub catalog_rows: String,
}

/// How a publication differs from what the source has on record.
#[derive(PartialEq, Eq)]
pub(super) enum PublicationChange {
    None,
    /// Columns have been added, which are null in all the rows that the stream has not given since.
    NullColumnsAdded,
    /// Rows may have changed in a way that only a snapshot shows.
    Other,
}

/// Returns the tables of a publication, in the order of their ids. Fails if the stream would not give all their changes.
pub(super) async fn describe(connection: &mut PostgresConnection, publication: &str) -> Result<Vec<PublishedTable>> {
    let name = literal(publication);
    let flags = format!(
        "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = {name}"
    );
    let fault = match connection.query_value(&flags).await?.as_deref() {
        Some("t") => None,
        Some(_) => Some("must publish insert, update, delete and truncate"),
        None => Some("does not exist; make it in PostgreSQL with CREATE PUBLICATION"),
    };
    if let Some(fault) = fault {
        return Err(Error::new(Code::InvalidDefinition, format!("publication \"{publication}\" {fault}")));
    }
    let sees_roles =
        connection.query_value("SELECT 1 WHERE has_column_privilege('pg_authid', 'xmin', 'SELECT')").await?;
    let sees_counts = connection.query_value(SEES_COUNTS_QUERY).await?;
    let [role_updates, function_drops] = sees_counts.map_or(["0"; 2], |_| [ROLE_UPDATES_QUERY, FUNCTION_DROPS_QUERY]);
    let role_versions = sees_roles.map_or(role_updates, |_| ROLE_VERSIONS_QUERY);
    let query = TABLES_QUERY.replace("$2", role_versions).replace("$3", function_drops).replace("$1", &name);
    let descriptions = connection.query(&query).await?.rows.into_iter().flatten().flatten();
    let tables: Vec<PublishedTable> = descriptions.map(|it| serde_json::from_str(&it).map_err(broken)).try_collect()?;
    if let Some(part) = tables.iter().find_map(|table| table.unlogged_part.as_ref()) {
        let message = format!(
            "partition {part} is unlogged or foreign, so PostgreSQL does not send its changes; run ALTER TABLE ... SET \
             LOGGED, detach it, or publish the other partitions by name"
        );
        return Err(Error::new(Code::InvalidDefinition, message));
    }
    Ok(tables)
}

/// Compares the `published` tables with those of `state`.
pub(super) fn compare(state: &ReplicationState, published: &[PublishedTable]) -> PublicationChange {
    let mut change = PublicationChange::None;
    if state.tables.len() != published.len() {
        return PublicationChange::Other;
    }
    for (known, table) in state.tables.iter().map(|table| &table.upstream).zip(published) {
        let now = &table.definition;
        let Some(added) = now.columns.strip_prefix(&known.columns[..]) else { return PublicationChange::Other };
        if (now.oid, &now.schema, &now.name, &now.filter) != (known.oid, &known.schema, &known.name, &known.filter) {
            return PublicationChange::Other;
        }
        let Some(first_added) = added.first() else { continue };
        // A new column is null if it did not exist before, had no default, and was not filled by rewriting the table.
        // A gap in the numbers stands for a column that has come and gone, whose values the stream may yet give.
        let is_null = added.iter().map(|column| column.number).eq(known.last_column + 1..=now.last_column)
            && table.last_defaulted_column < first_added.number
            && now.file.is_some()
            && now.file == known.file;
        if !is_null || added.iter().any(|column| column.is_key) {
            return PublicationChange::Other;
        }
        change = PublicationChange::NullColumnsAdded;
    }
    change
}
