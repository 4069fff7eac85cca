-- The relations of pg_catalog that clients read, with the columns of PostgreSQL 15 that they use.

CREATE VIEW namespaces AS
    SELECT namespace_id::UINTEGER AS namespace_id, namespace_name
    FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema'), (13001, 'madlib'))
        AS namespace(namespace_id, namespace_name)
    UNION ALL SELECT 13002::UINTEGER, 'pg_temp_1' FROM arimadb_scan('session') WHERE has_temporary_schema;

-- A session sees only its own temporary tables, so all sessions use one schema name for them.
CREATE VIEW relations AS
    SELECT *, if(is_temporary, 13002, 2200)::UINTEGER AS namespace_id, if(is_temporary, 'pg_temp_1', 'public') AS schema_name
    FROM arimadb_scan('relations');

CREATE VIEW relation_columns AS
    SELECT *, list_contains(not_null_columns, column_name) AS is_not_null
    FROM (SELECT relation_id, schema_name, relation_name, not_null_columns, unnest(column_names) AS column_name,
            unnest(column_types) AS type_id, generate_subscripts(column_names, 1) AS column_number
        FROM relations)
    JOIN arimadb_scan('types') USING (type_id);

-- A primary key and its index share an oid, which is above those of all tables.
CREATE VIEW primary_keys AS
    SELECT relation_id, namespace_id, schema_name, relation_name, owner_id,
        (relation_id + 2147483648)::UINTEGER AS key_id, relation_name || '_pkey' AS key_name,
        key_columns, list_transform(key_columns, lambda key_column: list_position(column_names, key_column)::SMALLINT) AS key_numbers,
        array_to_string(list_transform(key_columns, lambda key_column: java_quote_identifier(key_column)), ', ') AS key_list
    FROM relations WHERE len(key_columns) > 0;

-- The grants, with the implicit privileges of the owner and of PUBLIC, whose name is empty.
CREATE VIEW relation_privileges AS
    SELECT relation_id, schema_name, relation_name, owner_name, owner_name AS grantee,
            unnest(if(is_view, ['SELECT'], ['INSERT', 'SELECT', 'DELETE', 'TRUNCATE'])) AS privilege_type
        FROM relations
    UNION ALL SELECT relation_id, schema_name, relation_name, owner_name, '', 'SELECT' FROM relations
    UNION ALL SELECT relation_id, schema_name, relation_name, owner_name, grantee, privilege_type
        FROM relations JOIN arimadb_scan('grants') AS grants USING (relation_id);

CREATE MACRO quote_acl_name(x) AS if(regexp_full_match(x, '\w*'), x, '"' || replace(x, '"', '""') || '"');

-- As in PostgreSQL, a relation without grants has no ACL.
CREATE VIEW relation_acls AS
    SELECT relation_id, list(acl_item ORDER BY grantee <> owner_name, grantee) AS acl_items
    FROM (SELECT relation_id, owner_name, grantee,
            quote_acl_name(grantee) || '=' || string_agg(letter, '' ORDER BY strpos('ardD', letter))
                || '/' || quote_acl_name(owner_name) AS acl_item
        FROM (SELECT *, MAP {'INSERT': 'a', 'SELECT': 'r', 'DELETE': 'd', 'TRUNCATE': 'D'}[privilege_type] AS letter
            FROM relation_privileges)
        WHERE relation_id IN (SELECT relation_id FROM arimadb_scan('grants'))
        GROUP BY relation_id, owner_name, grantee)
    GROUP BY relation_id;

CREATE VIEW "pg_catalog.pg_namespace" AS
    SELECT namespace_id AS oid, namespace_name AS nspname, 10::UINTEGER AS nspowner, NULL::VARCHAR[] AS nspacl
    FROM namespaces;

CREATE VIEW "pg_catalog.pg_class" AS
    SELECT relation_id AS oid, relation_name AS relname, namespace_id AS relnamespace, 0::UINTEGER AS reltype,
        0::UINTEGER AS reloftype, owner_id AS relowner, if(is_view, 0, 2)::UINTEGER AS relam,
        0::UINTEGER AS reltablespace, (relation_bytes // 8192)::INTEGER AS relpages, relation_rows::FLOAT AS reltuples,
        0::UINTEGER AS reltoastrelid, len(key_columns) > 0 AS relhasindex, false AS relisshared,
        if(schema_name = 'public', 'p', 't') AS relpersistence,
        relation_kind AS relkind, len(column_names)::SMALLINT AS relnatts, 0::SMALLINT AS relchecks,
        false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
        false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition,
        acl_items AS relacl, NULL::VARCHAR[] AS reloptions, NULL::VARCHAR AS relpartbound
    FROM (SELECT relation_id, relation_name, owner_id, is_view, relation_bytes, relation_rows, column_names, key_columns,
                if(is_view, 'v', 'r') AS relation_kind, namespace_id, schema_name
            FROM relations
            UNION ALL SELECT key_id, key_name, owner_id, false, 0, 0, key_columns, [], 'i', namespace_id, schema_name FROM primary_keys)
        LEFT JOIN relation_acls USING (relation_id);

CREATE VIEW "pg_catalog.pg_constraint" AS
    SELECT key_id AS oid, key_name AS conname, namespace_id AS connamespace, 'p' AS contype, false AS condeferrable,
        false AS condeferred, true AS convalidated, relation_id AS conrelid, 0::UINTEGER AS contypid, key_id AS conindid,
        0::UINTEGER AS conparentid, 0::UINTEGER AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, key_numbers AS conkey,
        NULL::SMALLINT[] AS confkey, true AS conislocal, 0 AS coninhcount, true AS connoinherit
    FROM primary_keys;

CREATE VIEW "pg_catalog.pg_index" AS
    SELECT key_id AS indexrelid, relation_id AS indrelid, len(key_numbers)::SMALLINT AS indnatts,
        len(key_numbers)::SMALLINT AS indnkeyatts, true AS indisunique, true AS indisprimary, false AS indisclustered,
        true AS indisvalid, false AS indisreplident, key_numbers AS indkey,
        list_transform(key_numbers, lambda key_number: 0::SMALLINT) AS indoption, NULL::VARCHAR AS indexprs,
        NULL::VARCHAR AS indpred, list_transform(key_numbers, lambda key_number: 0::UINTEGER) AS indclass, false AS indnullsnotdistinct
    FROM primary_keys;

CREATE VIEW "pg_catalog.pg_attribute" AS
    SELECT relation_id AS attrelid, column_name AS attname, type_id AS atttypid, -1 AS attstattarget,
        type_length AS attlen, column_number::SMALLINT AS attnum, (element_id <> 0)::INTEGER AS attndims,
        -1 AS atttypmod, 'p' AS attstorage, '' AS attcompression, is_not_null AS attnotnull, false AS atthasdef,
        '' AS attidentity, '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount,
        0::UINTEGER AS attcollation, NULL::VARCHAR[] AS attacl, NULL::VARCHAR[] AS attoptions
    FROM relation_columns;

CREATE VIEW "pg_catalog.pg_type" AS
    SELECT type_id AS oid, type_name AS typname, 11::UINTEGER AS typnamespace, 10::UINTEGER AS typowner,
        type_length AS typlen, 'b' AS typtype, ',' AS typdelim, 0::UINTEGER AS typrelid, element_id AS typelem,
        array_id AS typarray, if(element_id = 0, type_name || 'in', 'array_in') AS typinput, false AS typnotnull,
        0::UINTEGER AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0::UINTEGER AS typcollation,
        NULL::VARCHAR AS typdefault, routine_prefix || 'recv' AS typreceive, routine_prefix || 'send' AS typsend,
        CASE WHEN element_id <> 0 THEN 'A' WHEN type_name = 'bool' THEN 'B' WHEN type_name = 'interval' THEN 'T'
            WHEN regexp_matches(type_name, '^(int|float|numeric|oid)') THEN 'N'
            WHEN regexp_matches(type_name, '^(date|time)') THEN 'D'
            WHEN type_name IN ('text', 'name', 'varchar', 'bpchar') THEN 'S' ELSE 'U' END AS typcategory
    FROM (SELECT *, if(element_id <> 0, 'array_',
            regexp_replace(type_name, '^(date|time.*|interval|numeric|json|record|uuid)$', '\1_')) AS routine_prefix
        FROM arimadb_scan('types'));

CREATE VIEW "pg_catalog.pg_proc" AS
    SELECT function_id AS oid, split_part(function_name, '.', -1) AS proname,
        if(prefix(function_name, 'madlib.'), 13001, 2200)::UINTEGER AS pronamespace, 10::UINTEGER AS proowner,
        'f' AS prokind, true AS proretset, 2249::UINTEGER AS prorettype, len(parameter_names)::SMALLINT AS pronargs,
        array_to_string(parameter_types, ' ') AS proargtypes, parameter_names AS proargnames,
        NULL::VARCHAR[] AS proargmodes, NULL::UINTEGER[] AS proallargtypes
    FROM arimadb_scan('functions');

CREATE VIEW "pg_catalog.pg_roles" AS
    SELECT user_name AS rolname, is_administrator AS rolsuper, true AS rolinherit, is_administrator AS rolcreaterole,
        false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, -1 AS rolconnlimit,
        '********' AS rolpassword, NULL::TIMESTAMPTZ AS rolvaliduntil, false AS rolbypassrls, user_id AS oid
    FROM arimadb_scan('users');

CREATE VIEW "pg_catalog.pg_user" AS
    SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper, rolpassword AS passwd
    FROM "pg_catalog.pg_roles";

CREATE VIEW "pg_catalog.pg_database" AS
    SELECT 5::UINTEGER AS oid, 'arimadb' AS datname, 10::UINTEGER AS datdba, 6 AS encoding, 'c' AS datlocprovider,
        false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 'C' AS datcollate, 'C' AS datctype,
        NULL::VARCHAR AS daticulocale, NULL::VARCHAR[] AS datacl, 1663::UINTEGER AS dattablespace;

CREATE VIEW "pg_catalog.pg_tablespace" AS
    SELECT 1663::UINTEGER AS oid, 'pg_default' AS spcname, 10::UINTEGER AS spcowner;

CREATE VIEW "pg_catalog.pg_stat_activity" AS
    SELECT 5::UINTEGER AS datid, 'arimadb' AS datname, pid, NULL::INTEGER AS leader_pid, usesysid, usename,
        application_name, client_addr, NULL::VARCHAR AS client_hostname, client_port, backend_start, xact_start,
        query_start, state_change, NULL::VARCHAR AS wait_event_type, NULL::VARCHAR AS wait_event, state,
        NULL::BIGINT AS backend_xid, NULL::BIGINT AS backend_xmin, NULL::BIGINT AS query_id,
        coalesce(query, '<insufficient privilege>') AS query, 'client backend' AS backend_type
    FROM arimadb_scan('activity');

CREATE VIEW "pg_catalog.pg_settings" AS
    SELECT setting_name AS name, setting_value AS setting FROM arimadb_scan('settings')
    UNION VALUES ('max_index_keys', '32');

CREATE VIEW "pg_catalog.pg_cursors" AS
    SELECT *, false AS is_holdable, false AS is_binary, false AS is_scrollable FROM arimadb_scan('cursors');

CREATE VIEW "pg_catalog.pg_tables" AS
    SELECT schema_name AS schemaname, relation_name AS tablename, owner_name AS tableowner, NULL::VARCHAR AS tablespace,
        len(key_columns) > 0 AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
    FROM relations WHERE NOT is_view;

CREATE VIEW "pg_catalog.pg_views" AS
    SELECT 'public' AS schemaname, relation_name AS viewname, owner_name AS viewowner, view_query AS definition
    FROM arimadb_scan('relations') WHERE is_view;

CREATE VIEW "pg_catalog.pg_am" AS SELECT 2::UINTEGER AS oid, 'column_blocks' AS amname, 't' AS amtype;

-- The catalogs of objects that arimadb does not have are empty.

CREATE TABLE "pg_catalog.pg_attrdef" (oid UINTEGER, adrelid UINTEGER, adnum SMALLINT, adbin TEXT);
CREATE TABLE "pg_catalog.pg_auth_members" (roleid UINTEGER, member UINTEGER, grantor UINTEGER, admin_option BOOL);
CREATE TABLE "pg_catalog.pg_collation" (oid UINTEGER, collname TEXT, collnamespace UINTEGER);
CREATE TABLE "pg_catalog.pg_depend" (classid UINTEGER, objid UINTEGER, objsubid INTEGER, refclassid UINTEGER,
    refobjid UINTEGER, refobjsubid INTEGER, deptype TEXT);
CREATE TABLE "pg_catalog.pg_description" (objoid UINTEGER, classoid UINTEGER, objsubid INTEGER, description TEXT);
CREATE TABLE "pg_catalog.pg_enum" (oid UINTEGER, enumtypid UINTEGER, enumsortorder FLOAT, enumlabel TEXT);
CREATE TABLE "pg_catalog.pg_extension" (oid UINTEGER, extname TEXT, extnamespace UINTEGER, extversion TEXT);
CREATE TABLE "pg_catalog.pg_inherits" (inhrelid UINTEGER, inhparent UINTEGER, inhseqno INTEGER, inhdetachpending BOOL);
CREATE TABLE "pg_catalog.pg_opclass" (oid UINTEGER, opcname TEXT, opcdefault BOOL);
CREATE TABLE "pg_catalog.pg_policy" (oid UINTEGER, polname TEXT, polrelid UINTEGER, polcmd TEXT, polpermissive BOOL,
    polroles UINTEGER[], polqual TEXT, polwithcheck TEXT);
CREATE TABLE "pg_catalog.pg_publication" (oid UINTEGER, pubname TEXT, puballtables BOOL);
CREATE TABLE "pg_catalog.pg_publication_namespace" (oid UINTEGER, pnpubid UINTEGER, pnnspid UINTEGER);
CREATE TABLE "pg_catalog.pg_publication_rel" (oid UINTEGER, prpubid UINTEGER, prrelid UINTEGER, prqual TEXT,
    prattrs SMALLINT[]);
CREATE TABLE "pg_catalog.pg_range" (rngtypid UINTEGER, rngsubtype UINTEGER, rngmultitypid UINTEGER);
CREATE TABLE "pg_catalog.pg_sequence" (seqrelid UINTEGER, seqstart BIGINT, seqincrement BIGINT, seqmax BIGINT,
    seqmin BIGINT, seqcache BIGINT, seqcycle BOOL);
CREATE TABLE "pg_catalog.pg_statistic_ext" (oid UINTEGER, stxrelid UINTEGER, stxname TEXT, stxnamespace UINTEGER,
    stxstattarget INTEGER, stxkind TEXT[]);
