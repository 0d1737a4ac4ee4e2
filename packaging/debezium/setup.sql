-- Lets a source of DeltaFlow's see what Debezium's events do not show. It needs PostgreSQL 14, and a superuser to run it once.
-- It acts on the tables of the publications whose names begin with "deltaflow_cdc". To undo it: DROP SCHEMA deltaflow_cdc CASCADE.
--
-- Invariant: no failure here fails a statement of the application's, and no lock is awaited for more than 200 ms.
DO $setup$ BEGIN
PERFORM pg_advisory_xact_lock(hashtext('deltaflow_cdc'));
IF to_regnamespace('deltaflow_cdc') IS NOT NULL THEN RETURN; END IF;
CREATE SCHEMA deltaflow_cdc;
SET LOCAL search_path = deltaflow_cdc, pg_temp;

CREATE TABLE signals (id text PRIMARY KEY, type text NOT NULL, data text);
CREATE TABLE heartbeat (is_only boolean PRIMARY KEY, number bigint NOT NULL, reviewed_at timestamptz);
INSERT INTO heartbeat VALUES (true, 0, NULL);
-- What each table was like when it was last described.
CREATE TABLE shapes (name text[] PRIMARY KEY, shape jsonb NOT NULL);
CREATE INDEX ON shapes USING gin ((shape -> 'parts')) WITH (fastupdate = off);

-- OFFSET 0 keeps a subquery from becoming a join, which might read a whole catalog for each table.
CREATE VIEW published AS
SELECT r.prrelid AS id, r.oid AS membership, p.*, to_jsonb(r) ->> 'prqual' IS NOT NULL AS has_filter
FROM pg_publication_rel r,
LATERAL (SELECT pubname, pubinsert AND pubupdate AND pubdelete AS has_all_changes, pubviaroot
         FROM pg_publication WHERE oid = r.prpubid AND starts_with(pubname, 'deltaflow_cdc') OFFSET 0) p;

CREATE VIEW followed AS
SELECT c.oid AS id, ARRAY[n.nspname, c.relname]::text[] AS name
FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
WHERE EXISTS (SELECT FROM published WHERE id = c.oid OFFSET 0) AND n.nspname <> 'deltaflow_cdc'
  AND NOT EXISTS (SELECT FROM pg_partition_ancestors(c.oid) a
      WHERE a.relid <> c.oid AND EXISTS (SELECT FROM published WHERE id = a.relid AND pubviaroot OFFSET 0));

-- A partition's rows leave its table when a concurrent detachment begins, which may never end.
CREATE FUNCTION parts_of(root oid) RETURNS SETOF oid LANGUAGE plpgsql STABLE ROWS 1 AS $$ BEGIN
    RETURN NEXT root;
    IF (SELECT relkind = 'p' FROM pg_class WHERE oid = root) THEN
        RETURN QUERY SELECT parts_of(inhrelid) FROM pg_inherits WHERE inhparent = root AND NOT inhdetachpending;
    END IF;
END $$;

CREATE FUNCTION send(message jsonb) RETURNS void LANGUAGE sql AS $$
    SELECT pg_logical_emit_message(true, 'deltaflow', message::text) $$;

-- The labels and the members of all the types that a type is made of. The text of its values changes if one of them does.
CREATE FUNCTION spelling_of(type oid) RETURNS jsonb LANGUAGE sql STABLE AS $$
    WITH RECURSIVE types (id) AS (
        SELECT type UNION SELECT part FROM types JOIN pg_type t ON t.oid = types.id, LATERAL (
            VALUES (t.typelem), (t.typbasetype)
            UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0
            UNION ALL SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)) parts (part))
    SELECT coalesce(jsonb_object_agg(id, spelling), '{}') FROM (
        SELECT e.oid, e.enumlabel::text FROM types JOIN pg_enum e ON e.enumtypid = types.id
        UNION ALL SELECT t.oid, string_agg(attnum::text, ',' ORDER BY attnum) FROM types JOIN pg_type t ON t.oid = types.id
        JOIN pg_attribute ON attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped GROUP BY t.oid) it (id, spelling) $$;

CREATE FUNCTION shape_of(root oid) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_strip_nulls(jsonb_build_object(
        'id', root,
        'memberships', (SELECT jsonb_agg(membership) FROM published WHERE id = root),
        'parts', (SELECT jsonb_agg(id ORDER BY id) FROM parts_of(root) id),
        'key', (SELECT coalesce(jsonb_agg(attname ORDER BY attname), '[]') FROM pg_constraint JOIN pg_attribute
                ON attrelid = conrelid AND attnum = ANY (conkey) WHERE conrelid = root AND contype = 'p'),
        'obstacle', CASE
            WHEN EXISTS (SELECT FROM published WHERE id = root AND NOT has_all_changes)
                THEN 'its publication leaves out inserts, updates or deletes, as skipped.operations does'
            WHEN EXISTS (SELECT FROM published WHERE id = root AND has_filter) THEN 'its publication filters its rows'
            WHEN c.relkind = 'p' AND EXISTS (SELECT FROM published WHERE id = root AND NOT pubviaroot)
                THEN 'its publication lacks publish_via_partition_root'
            WHEN c.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = root) THEN 'other tables inherit from it'
            WHEN EXISTS (SELECT FROM pg_constraint WHERE conrelid = root AND contype = 'p' AND condeferrable)
                THEN 'its primary key is DEFERRABLE'
            WHEN EXISTS (SELECT FROM parts_of(root) id JOIN pg_class p ON p.oid = id WHERE p.relkind = 'f' OR p.relpersistence <> 'p')
                THEN 'it has a foreign or an unlogged partition'
            WHEN EXISTS (SELECT FROM parts_of(root) id WHERE NOT EXISTS (
                    SELECT FROM pg_trigger WHERE tgrelid = id AND tgname = 'deltaflow_cdc' AND tgenabled = 'A' OFFSET 0))
                THEN 'its trigger deltaflow_cdc could not be enabled yet'
            END,
        'columns', (SELECT coalesce(jsonb_object_agg(a.attname, jsonb_build_object(
                'number', a.attnum,
                'type', CASE WHEN a.atttypid = 'varchar'::regtype THEN 'text'::regtype::oid ELSE a.atttypid END,
                'is_text', nullif(t.typcategory = 'S', false),
                'spelling', CASE WHEN a.atttypid >= 16384 THEN spelling_of(a.atttypid) END,
                'is_unsent', nullif(a.attgenerated <> '' OR a.atttypid = 'interval[]'::regtype, false))), '{}')
            FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid WHERE a.attrelid = root AND a.attnum > 0 AND NOT a.attisdropped)))
    FROM pg_class c WHERE c.oid = root $$;

-- What has happened to a table's rows between two of its shapes. Without a column, it has happened to whole rows.
CREATE FUNCTION changes_between(old jsonb, new jsonb) RETURNS jsonb LANGUAGE sql AS $$
    SELECT coalesce(jsonb_agg(jsonb_build_object('column', name, 'what', what)), '[]') FROM (
        SELECT NULL, CASE
            WHEN old IS NULL THEN 'has joined the publication'
            WHEN new IS NULL THEN 'has been dropped or renamed, or has left the publication'
            WHEN old -> 'id' <> new -> 'id' THEN 'has been replaced with another table'
            WHEN NOT EXISTS (SELECT FROM jsonb_array_elements(old -> 'memberships') it WHERE new -> 'memberships' @> it)
                THEN 'has left the publication for a while'
            WHEN old -> 'key' <> new -> 'key' THEN 'has been given another primary key'
            WHEN old ->> 'obstacle' NOT LIKE 'its trigger%' AND new -> 'obstacle' IS NULL
                THEN 'could not be followed while ' || (old ->> 'obstacle')
            WHEN EXISTS (SELECT jsonb_array_elements(old -> 'parts') EXCEPT SELECT jsonb_array_elements(new -> 'parts'))
                THEN 'has lost a partition'
            WHEN EXISTS (SELECT FROM (SELECT jsonb_array_elements_text(new -> 'parts') EXCEPT SELECT jsonb_array_elements_text(old -> 'parts')) it (id)
                         WHERE pg_relation_size(id::oid) > 0)
                THEN 'has gained a partition with rows'
            END
        UNION ALL SELECT key, CASE
            WHEN n.value IS NULL THEN 'has been dropped or renamed'
            WHEN o.value -> 'number' <> n.value -> 'number' THEN 'has been replaced with another column'
            WHEN o.value -> 'type' <> n.value -> 'type' THEN 'has been given another type'
            WHEN NOT n.value -> 'spelling' @> (o.value -> 'spelling') THEN 'has had a label or a member of its type changed'
            WHEN o.value IS NOT NULL THEN NULL
            WHEN EXISTS (SELECT FROM jsonb_each(old -> 'columns') it WHERE it.value -> 'number' = n.value -> 'number')
                THEN 'is another column that has been renamed'
            WHEN EXISTS (SELECT FROM parts_of((new ->> 'id')::oid) id JOIN pg_attribute ON attrelid = id WHERE attname = key AND atthasmissing)
                THEN 'has been added with values for the existing rows'
            END
        FROM jsonb_each(old -> 'columns') o FULL JOIN jsonb_each(new -> 'columns') n USING (key) WHERE old -> 'id' = new -> 'id'
    ) it (name, what) WHERE what IS NOT NULL $$;

-- Gives a table its trigger and the full replica identity. PostgreSQL would refuse updates and deletes under that identity if a
-- publication left out a column, so such a table keeps its key's. One whose updates would be refused anyway leaves the publication.
-- A table without a key never loses the full identity, which another publication may need.
CREATE FUNCTION prepare(root oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    part record;
    hidden name[] := ARRAY(SELECT attname FROM parts_of(root) id JOIN pg_attribute a ON attrelid = id
        WHERE attnum > 0 AND NOT attisdropped AND attgenerated <> '' AND current_setting('server_version_num')::int >= 180000);
    may_be_full boolean := hidden = '{}' AND NOT EXISTS (
        SELECT FROM parts_of(root) id JOIN pg_publication_rel r ON prrelid = id WHERE to_jsonb(r) ->> 'prattrs' IS NOT NULL);
BEGIN
    FOR part IN SELECT c.oid::regclass AS name, relreplident,
                       (SELECT tgenabled FROM pg_trigger WHERE tgrelid = id AND tgname = 'deltaflow_cdc'),
                       EXISTS (SELECT FROM pg_index WHERE indrelid = id AND indisprimary AND indimmediate) AS has_key
                FROM parts_of(root) id JOIN pg_class c ON c.oid = id WHERE relkind <> 'f' LOOP
        BEGIN
            IF part.tgenabled IS NULL THEN
                EXECUTE format('CREATE TRIGGER deltaflow_cdc AFTER TRUNCATE ON %s EXECUTE FUNCTION on_truncate()', part.name);
            END IF;
            IF part.tgenabled IS DISTINCT FROM 'A' THEN
                EXECUTE format('ALTER TABLE ONLY %s ENABLE ALWAYS TRIGGER deltaflow_cdc', part.name);
            END IF;
            IF may_be_full <> (part.relreplident = 'f') AND (may_be_full OR part.has_key) THEN
                EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', part.name, CASE WHEN may_be_full THEN 'FULL' ELSE 'DEFAULT' END);
            END IF;
        EXCEPTION WHEN OTHERS THEN RAISE WARNING 'deltaflow_cdc cannot prepare % yet: %', part.name, SQLERRM;
        END;
    END LOOP;
    IF EXISTS (SELECT FROM parts_of(root) id JOIN pg_class c ON c.oid = id WHERE relkind = 'r' AND NOT (relreplident = 'f' AND may_be_full)
            AND NOT EXISTS (SELECT FROM pg_index i WHERE indrelid = id AND indimmediate
                AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident)
                AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND attnum = ANY (indkey) AND attname = ANY (hidden)))) THEN
        FOR part IN SELECT id::regclass AS name, pubname FROM published WHERE id IN (SELECT parts_of(root)) LOOP
            EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', part.pubname, part.name);
            RAISE WARNING 'deltaflow_cdc has taken % out of its publication, which would block its updates', part.name;
        END LOOP;
    END IF;
END $$;

-- Prepares and describes the tables that have one of these parts, or all of them. Unless it repeats, it sends only what has changed.
-- The planner would read whole catalogs for each table, while the tables before it stay locked, so it is held to their indexes.
CREATE FUNCTION review(parts oid[], repeats boolean) RETURNS void LANGUAGE plpgsql SET lock_timeout = '200ms'
    SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET jit = off AS $$
DECLARE
    it record;
    new jsonb;
    roots oid[] := parts || ARRAY(SELECT relid::oid FROM unnest(parts) id, pg_partition_ancestors(id))
        || ARRAY(SELECT inhparent FROM pg_inherits WHERE inhrelid = ANY (parts));
BEGIN
    PERFORM set_config('deltaflow_cdc.is_reviewing', 'on', true);
    FOR it IN SELECT names.name, f.id, s.shape AS old FROM (
                  SELECT name FROM followed WHERE parts IS NULL UNION SELECT name FROM followed WHERE id = ANY (roots)
                  UNION SELECT name FROM shapes WHERE parts IS NULL
                  UNION SELECT name FROM shapes WHERE shape -> 'parts' @> ANY (ARRAY(SELECT to_jsonb(unnest(parts))))) names
              LEFT JOIN shapes s USING (name)
              LEFT JOIN followed f ON f.id = to_regclass(format('%I.%I', names.name[1], names.name[2])) LOOP
        BEGIN
            IF it.id IS NOT NULL THEN PERFORM prepare(it.id); END IF;
            new := (SELECT shape_of(it.id) WHERE EXISTS (SELECT FROM published WHERE id = it.id));
            IF coalesce(new, it.old) IS NOT NULL AND (repeats OR new IS DISTINCT FROM it.old) THEN
                PERFORM send(jsonb_build_object('table', it.name, 'shape', coalesce(new, '{"obstacle": "it is not in the publication"}'),
                    'changes', changes_between(it.old, new),
                    'added', ARRAY(SELECT name FROM jsonb_object_keys(new -> 'columns') name WHERE it.old -> 'columns' -> name IS NULL)));
            END IF;
            -- A failure in this block must not take the message back.
            BEGIN
                IF new IS NULL THEN
                    DELETE FROM shapes WHERE name = it.name;
                ELSIF new IS DISTINCT FROM it.old THEN
                    INSERT INTO shapes VALUES (it.name, new) ON CONFLICT (name) DO UPDATE SET shape = new;
                END IF;
            EXCEPTION WHEN serialization_failure OR lock_not_available THEN NULL;
            END;
        EXCEPTION WHEN OTHERS THEN RAISE WARNING 'deltaflow_cdc cannot describe % yet: %', it.name, SQLERRM;
        END;
    END LOOP;
    -- Without a list of tables, Debezium publishes these too.
    FOR it IN SELECT id::regclass AS name, pubname FROM published WHERE parts IS NULL AND id IN ('heartbeat'::regclass, 'shapes'::regclass) LOOP
        EXECUTE format('ALTER PUBLICATION %I DROP TABLE %s', it.pubname, it.name);
    END LOOP;
    PERFORM set_config('deltaflow_cdc.is_reviewing', '', true);
EXCEPTION WHEN OTHERS THEN RAISE WARNING 'deltaflow_cdc has failed: %', SQLERRM;
END $$;

-- Reports a change to a table or to one of its partitions, which no shape shows.
CREATE FUNCTION report(part oid, changes jsonb) RETURNS void LANGUAGE sql
    SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET jit = off AS $$
    SELECT send(jsonb_build_object('table', name, 'changes', changes)) FROM followed
    WHERE changes IS NOT NULL AND id = ANY (part || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(part))) $$;

CREATE FUNCTION on_truncate() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$ BEGIN
    PERFORM report(tg_relid, '[{"what": "has been truncated, or one of its partitions has"}]');
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN RAISE WARNING 'deltaflow_cdc has failed: %', SQLERRM; RETURN NULL;
END $$;

CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$ BEGIN
    IF current_setting('deltaflow_cdc.is_reviewing', true) = 'on' THEN
        RETURN;
    ELSIF tg_event = 'table_rewrite' THEN
        -- The reasons 2 and 4 are a new column and a converted one. Those are among the columns that this transaction has defined.
        PERFORM report(attrelid, jsonb_agg(jsonb_build_object('column', attname, 'what', 'has been rewritten'))) FROM pg_attribute
        WHERE attrelid = pg_event_trigger_table_rewrite_oid() AND pg_event_trigger_table_rewrite_reason() & 6 <> 0
          AND attnum > 0 AND NOT attisdropped AND age(xmin) <= 0 GROUP BY attrelid;
    ELSIF tg_event = 'sql_drop' THEN
        PERFORM review(array_agg(objid) FILTER (WHERE classid = 'pg_class'::regclass) || ARRAY(
            SELECT to_regclass(format('%I.%I', address_names[1], address_names[2]))::oid FROM pg_event_trigger_dropped_objects()
            WHERE object_type = 'trigger' AND NOT is_temporary), false)
        FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary HAVING count(*) > 0;
        PERFORM review(NULL, false) WHERE tg_tag ~ 'PUBLICATION';
    ELSIF tg_tag ~ 'PUBLICATION|ALTER SCHEMA' THEN
        PERFORM review(NULL, false);
    ELSIF tg_tag ~ '(ALTER|DROP) TYPE' THEN
        PERFORM review(ARRAY(SELECT id FROM published JOIN pg_class c ON c.oid = id
            WHERE reloftype <> 0 OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = id AND atttypid >= 16384)), false);
    ELSE
        PERFORM review(array_agg(objid), false) FROM pg_event_trigger_ddl_commands()
        WHERE classid = 'pg_class'::regclass AND schema_name <> 'pg_temp' HAVING count(*) > 0;
    END IF;
EXCEPTION WHEN OTHERS THEN RAISE WARNING 'deltaflow_cdc has failed: %', SQLERRM;
END $$;

-- Sends the next heartbeat. Debezium also calls this whenever it connects, so a number is lost if it then skips part of the WAL.
-- The next heartbeat of its stream then describes every table. A review that has failed is made up for within a minute.
CREATE FUNCTION beat(is_streaming boolean) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$
DECLARE
    last heartbeat;
BEGIN
    UPDATE heartbeat SET number = number + 1, reviewed_at = CASE WHEN is_streaming THEN reviewed_at END RETURNING * INTO STRICT last;
    IF is_streaming AND (last.reviewed_at > now() - interval '1 minute') IS NOT TRUE THEN
        PERFORM review(NULL, last.reviewed_at IS NULL);
        UPDATE heartbeat SET reviewed_at = now();
    END IF;
    PERFORM send(jsonb_build_object('heartbeat', jsonb_build_object(
        'number', last.number,
        'has_described', is_streaming AND last.reviewed_at IS NULL,
        'server', (SELECT system_identifier FROM pg_control_system()) || '/' || left(pg_walfile_name(pg_current_wal_lsn()), 8),
        'is_watching', (SELECT count(*) = 3 FROM pg_event_trigger WHERE evtfoid = 'on_ddl'::regproc AND evtenabled = 'A'),
        'guarded_slots', ARRAY(SELECT unnest(array_agg(slot_name)) FROM pg_replication_slots s JOIN pg_stat_replication ON pid = active_pid
            WHERE database = current_database() AND application_name = 'Debezium Streaming'
            HAVING bool_and(to_jsonb(s) @> '{"failover": true}') AND current_setting('synchronized_standby_slots', true) <> ''),
        'synced_slots', ARRAY(SELECT slot_name FROM pg_replication_slots s WHERE to_jsonb(s) @> '{"synced": true}'))));
END $$;

-- Has Debezium send all of a table's rows again.
CREATE FUNCTION snapshot(root regclass) RETURNS void LANGUAGE plpgsql SET search_path FROM CURRENT AS $$ BEGIN
    INSERT INTO signals SELECT gen_random_uuid(), 'execute-snapshot', jsonb_build_object('type', 'blocking', 'data-collections',
        ARRAY[regexp_replace(array_to_string(name, '.'), '[^[:alnum:]_]', '[\&]', 'g')]) FROM followed WHERE id = root;
    IF NOT FOUND THEN RAISE 'no publication of Debezium''s has the table %', root; END IF;
    -- Debezium reads the signal from the WAL.
    DELETE FROM signals WHERE type = 'execute-snapshot';
END $$;

CREATE EVENT TRIGGER deltaflow_cdc_end ON ddl_command_end EXECUTE FUNCTION on_ddl();
CREATE EVENT TRIGGER deltaflow_cdc_drop ON sql_drop EXECUTE FUNCTION on_ddl();
CREATE EVENT TRIGGER deltaflow_cdc_rewrite ON table_rewrite EXECUTE FUNCTION on_ddl();
ALTER EVENT TRIGGER deltaflow_cdc_end ENABLE ALWAYS;
ALTER EVENT TRIGGER deltaflow_cdc_drop ENABLE ALWAYS;
ALTER EVENT TRIGGER deltaflow_cdc_rewrite ENABLE ALWAYS;
-- pg_dump fails unless its role may read every table. Only a role that is granted the heartbeat may send one.
GRANT USAGE ON SCHEMA deltaflow_cdc TO PUBLIC;
GRANT SELECT ON signals, heartbeat, shapes TO PUBLIC;
REVOKE ALL ON ALL FUNCTIONS IN SCHEMA deltaflow_cdc FROM PUBLIC;
GRANT EXECUTE ON FUNCTION on_truncate TO PUBLIC;
PERFORM review(NULL, false);
END $setup$;
