//! Reads the definitions of a publication's tables from PostgreSQL's catalog, and compares them with those on record.

use deltaflow_catalog::{PostgresInflow, ReplicationState, UpstreamTable};
use deltaflow_model::{Code, Error, Result};
use itertools::Itertools;
use serde::Deserialize;

use super::collations::{ColumnLocale, LOCALES_QUERY};
use crate::postgres::connection::{PostgresConnection, broken};
use crate::postgres::literal;

/// Describes each table of the publication `$1` as JSON. Row filters and column lists are read through `to_jsonb`,
/// since servers before version 15 have neither. A key is used only if all its columns are published, all partitions
/// enforce it, and it is checked after each row, because the stream gives rows one at a time. Servers before version 18
/// send no generated column, though some list it as published.
///
/// Every change to a row of PostgreSQL's catalog gives that row a new `xmin`, so `catalog_rows` differs even after a
/// change that has been undone. It lists the rows of the publication and its members, of the table's schema, parents,
/// partitions and key, and of the labels and attributes of the types that users have defined for its columns.
///
/// A column's `base` is what is left of its type without the domains and the arrays that users have defined. Text whose
/// collation finds different strings equal has no `type_name`, since no type here compares as it does.
const TABLES_QUERY: &str = "
    SELECT jsonb_build_object(
        'oid', class.oid::bigint, 'schema', listed.schemaname, 'name', listed.tablename,
        'file', pg_relation_filenode(class.oid)::bigint, 'last_column', class.relnatts,
        'filter', to_jsonb(listed) -> 'rowfilter',
        'locales', ($3),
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
                WHERE attrelid = ANY (ARRAY(SELECT typrelid FROM pg_type WHERE oid = ANY (types))) ORDER BY 1)),
        'descendants', ARRAY(SELECT heir::bigint FROM unnest(heirs) AS heir WHERE heir <> class.oid ORDER BY heir),
        'columns', (
            WITH published AS (
                SELECT * FROM pg_attribute
                WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped
                  AND (attgenerated = '' OR current_setting('server_version_num')::int >= 180000)
                  AND coalesce(to_jsonb(listed) -> 'attnames' ? attname, true)),
            identity AS (
                SELECT (indkey::int2[])[0:indnkeyatts - 1] AS columns FROM pg_index
                WHERE indrelid = class.oid AND indimmediate AND indisvalid
                  AND CASE class.relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END)
            SELECT coalesce(jsonb_agg(jsonb_build_object(
                'name', attname, 'number', attnum, 'type_oid', atttypid::bigint, 'type_modifier', atttypmod,
                'type_name', CASE
                    WHEN EXISTS (SELECT FROM pg_collation WHERE oid = attcollation AND NOT collisdeterministic) THEN NULL
                    WHEN base.id < 16384 THEN format_type(base.id, base.modifier) || repeat('[]', base.arrays) END,
                'enum_type', CASE WHEN typtype = 'e' AND base.arrays < 2 THEN jsonb_build_object(
                    'schema', (SELECT nspname FROM pg_namespace WHERE oid = typnamespace), 'name', typname,
                    'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = base.id ORDER BY enumsortorder),
                    'is_array', base.arrays = 1) END,
                'names_objects', EXISTS (
                    WITH RECURSIVE used (id) AS (SELECT base.id UNION $2)
                    SELECT FROM used WHERE id < 16384 AND format_type(id, NULL) ~ '^(reg|aclitem)'),
                'is_key', EXISTS (
                    SELECT FROM identity WHERE attnum = ANY (columns) AND columns <@ ARRAY(SELECT attnum FROM published))
                ) ORDER BY attnum), '[]')
            FROM published CROSS JOIN LATERAL (
                WITH RECURSIVE layers (id, modifier, arrays, depth) AS (
                    SELECT atttypid, atttypmod, 0, 0
                    UNION ALL SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
                        greatest(modifier, typtypmod), arrays + (typtype <> 'd')::int, depth + 1
                    FROM layers, LATERAL (SELECT * FROM pg_type WHERE oid = id OFFSET 0) AS layer
                    WHERE id >= 16384 AND (typtype = 'd' OR typinput = 'array_in'::regproc))
                SELECT * FROM layers ORDER BY depth DESC LIMIT 1) AS base
            CROSS JOIN LATERAL (SELECT * FROM pg_type WHERE oid = base.id OFFSET 0) AS base_type))
    FROM pg_publication_tables AS listed
    JOIN pg_namespace AS namespace ON namespace.nspname = listed.schemaname
    JOIN pg_class AS class ON class.relnamespace = namespace.oid AND class.relname = listed.tablename
    CROSS JOIN LATERAL (
        WITH RECURSIVE
            below (id) AS (
                SELECT class.oid
                UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = id))
                FROM below WHERE class.relkind = 'p'),
            inheriting (id) AS (
                SELECT class.oid
                UNION SELECT unnest(ARRAY(
                    SELECT inhrelid FROM pg_inherits JOIN pg_class ON oid = inhrelid
                    WHERE inhparent = id AND relpersistence <> 't'))
                FROM inheriting WHERE class.relkind = 'r' AND class.relhassubclass),
            above (id) AS (
                SELECT class.oid
                UNION SELECT unnest(ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = id)) FROM above),
            used (id) AS (
                SELECT atttypid FROM pg_attribute WHERE attrelid = class.oid AND atttypid >= 16384 UNION $2)
        SELECT ARRAY(TABLE below) AS parts, ARRAY(TABLE inheriting) AS heirs, ARRAY(TABLE above) AS lineage,
            ARRAY(TABLE used) AS types
        OFFSET 0) AS related
    WHERE listed.pubname = $1
    ORDER BY class.oid";
/// The part `$2` of that query, which lists the types that the types in `used` are made of.
const PARTS_OF_TYPES_QUERY: &str = "
    SELECT unnest((
        SELECT ARRAY[typelem, typbasetype]
            || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
            || ARRAY(SELECT rngsubtype FROM pg_range WHERE id IN (rngtypid, rngmultitypid))
        FROM pg_type WHERE oid = id))
    FROM used WHERE id >= 16384";

/// A table of the publication, as it is now.
#[derive(Deserialize, PartialEq, Eq)]
pub(super) struct PublishedTable {
    #[serde(flatten)]
    pub definition: UpstreamTable,
    /// The locale of each column of text, by its name.
    pub locales: std::collections::BTreeMap<String, ColumnLocale>,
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
pub(super) async fn describe(
    connection: &mut PostgresConnection,
    inflow: &PostgresInflow,
) -> Result<Vec<PublishedTable>> {
    let publication = &inflow.publication;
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
    let query = TABLES_QUERY.replace("$2", PARTS_OF_TYPES_QUERY).replace("$3", LOCALES_QUERY).replace("$1", &name);
    let descriptions = connection.query(&query).await?.rows.into_iter().flatten().flatten();
    let mut tables: Vec<PublishedTable> =
        descriptions.map(|it| serde_json::from_str(&it).map_err(broken)).try_collect()?;
    if let Some(part) = tables.iter().find_map(|table| table.unlogged_part.as_ref()) {
        let message = format!(
            "partition {part} is unlogged or foreign, so PostgreSQL does not send its changes; run ALTER TABLE ... SET \
             LOGGED, detach it, or publish the other partitions by name"
        );
        return Err(Error::new(Code::InvalidDefinition, message));
    }
    if inflow.omits_inherited_rows {
        tables.iter_mut().for_each(|table| table.definition.descendants.clear());
    }
    let is_published = |oid: &u32| tables.binary_search_by_key(oid, |table| table.definition.oid).is_ok();
    for UpstreamTable { schema, name, descendants, .. } in tables.iter().map(|table| &table.definition) {
        let Some(oid) = descendants.iter().find(|oid| !is_published(oid)) else { continue };
        let descendant = connection.query_value(&format!("SELECT {oid}::oid::regclass")).await?.unwrap_or_default();
        let message = format!(
            "table {descendant} inherits from {schema}.{name}, but is not published; add it to the publication, or run \
             ALTER SOURCE ... SET (inherited_rows = 'omit') to replicate only each table's own rows"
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
    for (replicated, table) in state.tables.iter().zip(published) {
        let known = &replicated.upstream;
        let now = &table.definition;
        let Some(added) = now.columns.strip_prefix(&known.columns[..]) else { return PublicationChange::Other };
        if (now.oid, &now.schema, &now.name, &now.filter) != (known.oid, &known.schema, &known.name, &known.filter)
            || now.descendants != known.descendants
        {
            return PublicationChange::Other;
        }
        let Some(first_added) = added.first() else { continue };
        // A new column is null if it did not exist before, had no default, and was not filled by rewriting the table.
        // A gap in the numbers stands for a column that has come and gone, whose values the stream may yet give.
        let is_null = added.iter().map(|column| column.number).eq(known.last_column + 1..=now.last_column)
            && table.last_defaulted_column < first_added.number
            && now.file.is_some()
            && now.file == known.file;
        // Only a snapshot defines types and views.
        if !is_null || replicated.union.is_some() || added.iter().any(|it| it.is_key || it.enum_type.is_some()) {
            return PublicationChange::Other;
        }
        change = PublicationChange::NullColumnsAdded;
    }
    change
}
