-- PostgreSQL's system information functions. A query's call of f becomes a call of postgres_f.

CREATE MACRO postgres_current_user() AS (SELECT user_name FROM arimadb_scan('session'));
CREATE MACRO postgres_current_database() AS 'arimadb';
CREATE MACRO postgres_current_setting(requested, missing_ok := false) AS coalesce(
    (SELECT setting_value FROM arimadb_scan('settings') WHERE lower(setting_name) = lower(requested)),
    CASE WHEN NOT missing_ok THEN error('unrecognized configuration parameter "' || requested || '"') END);
-- A query cannot change its session, but asyncpg sets jit to the value that it has.
CREATE MACRO postgres_set_config(requested, new_value, is_local) AS
    if(postgres_current_setting(requested) = new_value, new_value,
        error('arimadb FEATURE_NOT_SUPPORTED: changing a setting with set_config is not supported; use SET'));
CREATE MACRO postgres_current_schemas(include_implicit) AS (
    SELECT if(include_implicit AND NOT list_contains(path, 'pg_catalog'), list_prepend('pg_catalog', path), path)
    FROM (SELECT list_filter(
        string_split(postgres_current_setting('search_path'), ', '), lambda entry: entry IN ('public', 'pg_catalog')) AS path));
CREATE MACRO postgres_current_schema() AS postgres_current_schemas(false)[1];
CREATE MACRO postgres_version() AS 'PostgreSQL ' || postgres_current_setting('server_version') || ' on arimadb';
CREATE MACRO postgres_pg_encoding_to_char(encoding_id) AS CASE WHEN encoding_id = 6 THEN 'UTF8' ELSE '' END;
CREATE MACRO postgres_pg_backend_pid() AS (SELECT process_id FROM arimadb_scan('session'));
CREATE MACRO postgres_pg_cancel_backend(signaled_id) AS signal_session(signaled_id::INTEGER, false);
CREATE MACRO postgres_pg_terminate_backend(signaled_id) AS signal_session(signaled_id::INTEGER, true);
CREATE MACRO postgres_pg_is_in_recovery() AS false;
CREATE MACRO postgres_pg_get_keywords_rows() AS TABLE SELECT keyword_name AS word FROM duckdb_keywords();

-- Object identifiers. A cast of a name gives the oid, and a cast of an oid gives the name.

CREATE MACRO parse_identifier(x) AS
    CASE WHEN prefix(x, '"') THEN replace(x[2:-2], '""', '"') ELSE translate(x, 'ABCDEFGHIJKLMNOPQRSTUVWXYZ', 'abcdefghijklmnopqrstuvwxyz') END;
CREATE MACRO postgres_parse_ident(qualified_name) AS list_transform(
    regexp_extract_all(qualified_name, '(?:"[^"]*")+|[^".\s]+'), lambda part: parse_identifier(part));
CREATE MACRO list_relation_names() AS TABLE
    SELECT *, schema_name <> 'public' OR list_contains(postgres_current_schemas(false), 'public')
        AND NOT bool_or(schema_name <> 'public') OVER (PARTITION BY relation_name) AS is_visible
    FROM (SELECT relation_id, relation_name, schema_name FROM relations
        UNION ALL SELECT *, 'pg_catalog' FROM (VALUES (1247::UINTEGER, 'pg_type'), (1255::UINTEGER, 'pg_proc'),
            (1259::UINTEGER, 'pg_class'), (2615::UINTEGER, 'pg_namespace'), (3079::UINTEGER, 'pg_extension')));
CREATE MACRO postgres_to_regclass(requested) AS (
    SELECT min(relation_id) FROM list_relation_names()
    WHERE list_contains(
        [[CASE WHEN is_visible THEN relation_name END], [schema_name, relation_name], [postgres_current_database(), schema_name, relation_name]],
        postgres_parse_ident(requested)));
CREATE MACRO get_relation_id(requested) AS coalesce(
    TRY_CAST(requested AS UINTEGER),
    postgres_to_regclass(requested::VARCHAR),
    error('relation "' || requested || '" does not exist'));
CREATE MACRO format_unknown_oid(requested) AS if(requested = 0, '-', requested::VARCHAR);
CREATE MACRO postgres_cast_regclass
    (requested VARCHAR) AS get_relation_id(requested),
    (requested) AS coalesce(
        (SELECT min(if(is_visible, '', schema_name || '.') || java_quote_identifier(relation_name))
            FROM list_relation_names() WHERE relation_id = requested),
        format_unknown_oid(requested));
-- Clients compare a column's type with standard types that no value can have here.
CREATE MACRO list_type_names() AS TABLE
    SELECT type_id, type_name, sql_name FROM arimadb_scan('types')
    UNION ALL SELECT type_id::UINTEGER, type_name,
        CASE type_name WHEN 'timetz' THEN 'time with time zone' WHEN 'varbit' THEN 'bit varying' ELSE type_name END
    FROM (VALUES (24, 'regproc'), (27, 'tid'), (28, 'xid'), (142, 'xml'), (600, 'point'), (601, 'lseg'), (602, 'path'), (603, 'box'),
        (604, 'polygon'), (628, 'line'), (650, 'cidr'), (718, 'circle'), (774, 'macaddr8'), (790, 'money'), (829, 'macaddr'),
        (869, 'inet'), (1266, 'timetz'), (1560, 'bit'), (1562, 'varbit'), (1790, 'refcursor'), (2205, 'regclass'), (2206, 'regtype'),
        (2278, 'void'), (2279, 'trigger'), (2281, 'internal'), (3220, 'pg_lsn'), (3614, 'tsvector'), (3615, 'tsquery'), (3802, 'jsonb'),
        (3838, 'event_trigger'), (3904, 'int4range'), (3906, 'numrange'), (3908, 'tsrange'), (3910, 'tstzrange'), (3912, 'daterange'),
        (3926, 'int8range'), (4072, 'jsonpath'), (4089, 'regnamespace'), (4096, 'regrole')) AS other_types(type_id, type_name);
-- A correlated subquery would reorder the outer rows, and psql's \gdesc relies on the order of a VALUES list.
CREATE MACRO find_type_name(requested) AS map_extract_value(
    (SELECT map(list(type_id::BIGINT), list(sql_name))
        FROM (SELECT type_id, min(sql_name) AS sql_name FROM list_type_names() GROUP BY type_id)),
    requested::BIGINT);
CREATE MACRO postgres_format_type(requested, modifier) AS
    coalesce(find_type_name(requested), CASE WHEN requested = 0 THEN '-' WHEN requested <> 0 THEN '???' END);
CREATE MACRO postgres_to_regtype(requested) AS
    (SELECT min(type_id) FROM list_type_names() WHERE list_contains([type_name, sql_name], java_normalize_type_name(requested)));
CREATE MACRO postgres_cast_regtype
    (requested VARCHAR) AS coalesce(
        TRY_CAST(requested AS UINTEGER),
        postgres_to_regtype(CASE WHEN TRY_CAST(requested AS UINTEGER) IS NULL THEN requested END),
        error('arimadb UNDEFINED_OBJECT: type "' || requested || '" does not exist or is not supported')),
    (requested) AS coalesce(find_type_name(requested), format_unknown_oid(requested));
CREATE MACRO postgres_cast_regnamespace
    (requested VARCHAR) AS coalesce(
        TRY_CAST(requested AS UINTEGER),
        (SELECT namespace_id FROM namespaces WHERE [namespace_name] = postgres_parse_ident(requested)),
        error('arimadb UNDEFINED_SCHEMA: schema "' || requested || '" does not exist')),
    (requested) AS coalesce((SELECT namespace_name FROM namespaces WHERE namespace_id = requested), format_unknown_oid(requested));
CREATE MACRO postgres_cast_regproc(requested) AS regexp_replace(requested::VARCHAR, '^pg_catalog\.', '');
CREATE MACRO postgres_pg_get_userbyid(requested) AS coalesce(
    (SELECT min(user_name) FROM arimadb_scan('users') WHERE user_id = requested), 'unknown (OID=' || requested || ')');
CREATE MACRO postgres_pg_get_function_arguments(requested) AS
    (SELECT function_parameters FROM arimadb_scan('functions') WHERE function_id = requested);
CREATE MACRO postgres_pg_get_function_result(requested) AS 'SETOF record';

-- Privileges. A user is a name or an oid, and the result is true if any privilege of the list is held.

CREATE MACRO get_user_name(requested) AS coalesce(
    (SELECT min(user_name) FROM arimadb_scan('users') WHERE requested::VARCHAR IN (user_name, user_id::VARCHAR)),
    if(requested::VARCHAR = 'public', '', error('role "' || requested || '" does not exist')));
CREATE MACRO parse_privileges(requested) AS list_transform(string_split(upper(requested), ','), lambda item:
    if(regexp_full_match(trim(item), '(SELECT|INSERT|UPDATE|DELETE|TRUNCATE|REFERENCES|TRIGGER)( WITH GRANT OPTION)?'),
        trim(item), error('unrecognized privilege type: "' || trim(item) || '"')));
CREATE MACRO has_relation_privilege(requested_user, requested_id, requested_types) AS (
    SELECT bool_or(list_contains(requested_types, privilege_type) AND (can_grant OR grantee IN (requested_user, ''))
        OR list_contains(requested_types, privilege_type || ' WITH GRANT OPTION') AND can_grant)
    FROM (SELECT *, owner_name = requested_user OR list_contains(
            (SELECT list(user_name) FROM arimadb_scan('users') WHERE is_administrator), requested_user) AS can_grant
        FROM relation_privileges WHERE relation_id = requested_id));
-- Every user may call every function. psqlODBC crashes if its query for a function's parameters fails.
CREATE MACRO postgres_has_function_privilege
    (requested_function, privilege_list) AS true,
    (requested_role, requested_function, privilege_list) AS true;
CREATE MACRO postgres_has_table_privilege
    (requested_table, privilege_list) AS
        has_relation_privilege(postgres_current_user(), get_relation_id(requested_table), parse_privileges(privilege_list)),
    (requested_role, requested_table, privilege_list) AS has_relation_privilege(
        get_user_name(requested_role), get_relation_id(requested_table), parse_privileges(privilege_list));

-- Sizes count one replica.

CREATE MACRO postgres_pg_relation_size(requested_relation) AS
    (SELECT relation_bytes FROM arimadb_scan('relations') WHERE relation_id = get_relation_id(requested_relation));
CREATE MACRO postgres_pg_table_size(requested_relation) AS postgres_pg_relation_size(requested_relation);
CREATE MACRO postgres_pg_total_relation_size(requested_relation) AS postgres_pg_relation_size(requested_relation);

-- Every type is on the search path. A primary key is visible if its table is.

CREATE MACRO postgres_pg_table_is_visible(object_id) AS coalesce(
    (SELECT bool_or(is_visible) FROM list_relation_names() WHERE relation_id = object_id::BIGINT % 2147483648),
    list_contains(postgres_current_schemas(false), 'public'));
CREATE MACRO postgres_pg_collation_is_visible(object_id) AS true;
CREATE MACRO postgres_pg_type_is_visible(object_id) AS true;
CREATE MACRO postgres_pg_function_is_visible(requested) AS
    (SELECT NOT contains(function_name, '.') FROM arimadb_scan('functions') WHERE function_id = requested);

-- The only indexes and constraints are primary keys.

CREATE MACRO postgres_pg_get_indexdef(object_id, requested_number := 0, pretty := false) AS (
    SELECT if(requested_number > 0, java_quote_identifier(key_columns[requested_number]),
        'CREATE UNIQUE INDEX ' || java_quote_identifier(key_name) || ' ON ' || schema_name || '.' || java_quote_identifier(relation_name)
            || ' USING column_blocks (' || key_list || ')')
    FROM primary_keys WHERE key_id = object_id);
CREATE MACRO postgres_pg_get_constraintdef(object_id, pretty := false) AS
    (SELECT 'PRIMARY KEY (' || key_list || ')' FROM primary_keys WHERE key_id = object_id);

-- There are no comments, defaults, partitions, publications or locks, and views are not defined in SQL.

CREATE MACRO postgres_obj_description(object_id, catalog_name := NULL) AS NULL::VARCHAR;
CREATE MACRO postgres_shobj_description(object_id, catalog_name) AS NULL::VARCHAR;
CREATE MACRO postgres_col_description(object_id, column_number) AS NULL::VARCHAR;
CREATE MACRO postgres_pg_get_expr(tree, object_id, pretty := false) AS NULL::VARCHAR;
CREATE MACRO postgres_pg_get_viewdef(object_id, pretty := false) AS
    (SELECT min(view_query) FROM arimadb_scan('relations') WHERE relation_id = object_id);
CREATE MACRO postgres_pg_get_serial_sequence(table_name, column_name) AS NULL::VARCHAR;
CREATE MACRO postgres_pg_get_statisticsobjdef_columns(object_id) AS NULL::VARCHAR;
CREATE MACRO postgres_pg_get_partkeydef(object_id) AS NULL::VARCHAR;
CREATE MACRO postgres_pg_partition_ancestors(object_id) AS unnest([]::UINTEGER[]);
CREATE MACRO postgres_pg_advisory_unlock_all() AS '';
CREATE MACRO postgres_pg_relation_is_publishable(object_id) AS false;
