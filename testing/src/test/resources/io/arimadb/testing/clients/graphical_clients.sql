-- Neither program runs without a display or a browser, so these queries use the catalogs and functions that theirs do.
BEGIN;
CREATE TABLE "Browsed" (ts timestamptz, "Load MW" double precision);

-- Grafana finds the tables on the search path, and splits the chosen name to list its columns.
SELECT 'version', current_setting('server_version_num')::int / 100;
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';
SELECT 'table', quote_ident(table_name) AS "table"
FROM information_schema.tables
WHERE quote_ident(table_schema) NOT IN ('information_schema', 'pg_catalog')
ORDER BY CASE WHEN quote_ident(table_schema) IN (
    SELECT CASE WHEN trim(path[i]) = '"$user"' THEN user ELSE trim(path[i]) END
    FROM generate_series(array_lower(string_to_array(current_setting('search_path'), ','), 1),
            array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
        string_to_array(current_setting('search_path'), ',') path) THEN 0 ELSE 1 END, 2;
SELECT 'column', quote_ident(column_name) AS "column", data_type AS "type"
FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('public."Browsed"'), 1) = 2
    THEN table_schema = (parse_ident('public."Browsed"'))[1] AND table_name = (parse_ident('public."Browsed"'))[2] END;

-- DBeaver reads whole catalog rows.
SELECT current_schema(), session_user, version();
SELECT db.oid, db.* FROM pg_catalog.pg_database db WHERE datallowconn AND NOT datistemplate;
SELECT 'schema', n.nspname, n.oid, n.*, d.description
FROM pg_catalog.pg_namespace n
LEFT JOIN pg_catalog.pg_description d ON d.objoid = n.oid AND d.objsubid = 0 AND d.classoid = 'pg_namespace'::regclass
ORDER BY n.nspname;
SELECT 'type', t.typname, t.typcategory, t.*, c.relkind, format_type(nullif(t.typbasetype, 0), t.typtypmod)
FROM pg_catalog.pg_type t
LEFT JOIN pg_catalog.pg_type element ON element.oid = t.typelem
LEFT JOIN pg_catalog.pg_class c ON c.oid = t.typrelid
WHERE (c.relkind IS NULL OR c.relkind = 'c') AND (element.typcategory IS NULL OR element.typcategory <> 'C');
SELECT 'relation', c.relname, c.relkind, c.*, pg_catalog.pg_get_expr(c.relpartbound, c.oid), pg_catalog.pg_get_partkeydef(c.oid),
    pg_catalog.pg_total_relation_size(c.oid)
FROM pg_catalog.pg_class c WHERE c.relnamespace = 2200 AND c.relkind NOT IN ('i', 'I', 'c');
SELECT 'attribute', a.attname, a.attnum, a.*, pg_catalog.pg_get_expr(ad.adbin, ad.adrelid, true), dep.objid
FROM pg_catalog.pg_attribute a
JOIN pg_catalog.pg_class c ON a.attrelid = c.oid
LEFT JOIN pg_catalog.pg_attrdef ad ON a.attrelid = ad.adrelid AND a.attnum = ad.adnum
LEFT JOIN pg_depend dep
    ON dep.refobjid = a.attrelid AND dep.deptype = 'i' AND dep.refobjsubid = a.attnum AND dep.classid = dep.refclassid
WHERE NOT a.attisdropped AND c.relname = 'Browsed' ORDER BY a.attnum;
ROLLBACK;
