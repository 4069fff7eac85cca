-- The views of information_schema that describe schemas, tables, columns and privileges.

CREATE VIEW "information_schema.schemata" AS
    SELECT 'arimadb' AS catalog_name, namespace_name AS schema_name, 'arimadb' AS schema_owner FROM namespaces;

CREATE VIEW "information_schema.tables" AS
    SELECT 'arimadb' AS table_catalog, schema_name AS table_schema, relation_name AS table_name,
        CASE WHEN is_view THEN 'VIEW' WHEN is_temporary THEN 'LOCAL TEMPORARY' ELSE 'BASE TABLE' END AS table_type,
        if(is_view, 'NO', 'YES') AS is_insertable_into
    FROM relations;

CREATE VIEW "information_schema.views" AS
    SELECT 'arimadb' AS table_catalog, schema_name AS table_schema, relation_name AS table_name, view_query AS view_definition
    FROM relations WHERE is_view;

CREATE VIEW "information_schema.columns" AS
    SELECT 'arimadb' AS table_catalog, schema_name AS table_schema, relation_name AS table_name, column_name,
        column_number::INTEGER AS ordinal_position, NULL::VARCHAR AS column_default,
        if(is_not_null, 'NO', 'YES') AS is_nullable, if(element_id = 0, sql_name, 'ARRAY') AS data_type,
        NULL::INTEGER AS character_maximum_length,
        MAP {'int2': 16, 'int4': 32, 'int8': 64, 'float4': 24, 'float8': 53}[type_name] AS numeric_precision,
        CASE WHEN type_name IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
        MAP {'date': 0, 'timestamp': 6, 'timestamptz': 6}[type_name] AS datetime_precision,
        'pg_catalog' AS udt_schema, type_name AS udt_name
    FROM relation_columns;

CREATE VIEW "information_schema.table_privileges" AS
    SELECT owner_name AS grantor, if(held.grantee = '', 'PUBLIC', held.grantee) AS grantee, 'arimadb' AS table_catalog,
        schema_name AS table_schema, relation_name AS table_name, privilege_type,
        if(held.grantee = owner_name, 'YES', 'NO') AS is_grantable, if(privilege_type = 'SELECT', 'YES', 'NO') AS with_hierarchy
    FROM relation_privileges AS held;

CREATE VIEW "information_schema.role_table_grants" AS
    FROM "information_schema.table_privileges" WHERE grantee <> 'PUBLIC';

CREATE VIEW "information_schema.table_constraints" AS
    SELECT 'arimadb' AS constraint_catalog, schema_name AS constraint_schema, key_name AS constraint_name, 'arimadb' AS table_catalog,
        schema_name AS table_schema, relation_name AS table_name, 'PRIMARY KEY' AS constraint_type
    FROM primary_keys;

CREATE VIEW "information_schema.key_column_usage" AS
    SELECT 'arimadb' AS constraint_catalog, schema_name AS constraint_schema, key_name AS constraint_name, 'arimadb' AS table_catalog,
        schema_name AS table_schema, relation_name AS table_name, unnest(key_columns) AS column_name,
        generate_subscripts(key_columns, 1)::INTEGER AS ordinal_position
    FROM primary_keys;
