-- PostgreSQL functions that DuckDB lacks or defines differently. A query's call of f becomes a call of postgres_f.

-- Numbers

-- Makes an integer a decimal, and leaves other numbers as they are.
CREATE MACRO postgres_widen_integer(x) AS x + 0::DECIMAL(1, 0);
-- DuckDB selects the first typed overload for any argument that contains an aggregate or window function.
CREATE MACRO postgres_widen_bigint(x INTEGER) AS x, (x) AS postgres_widen_integer(x);
-- Doubles round half to even, as a cast does.
CREATE MACRO postgres_round
    (x) AS cast_to_type(
        CASE WHEN typeof(x) IN ('DOUBLE', 'FLOAT') AND abs(x) < 1e15 THEN x::BIGINT ELSE round(x) END,
        round(postgres_widen_integer(x))),
    (x, digits) AS round(x, digits);
CREATE MACRO postgres_div(x, y) AS ((x - x % y) / y)::DECIMAL(38, 0);
CREATE MACRO postgres_regr_count(y, x) AS regr_count(y, x)::BIGINT;
CREATE MACRO postgres_width_bucket(x, low, high, bucket_count) AS
    CASE WHEN x + low + high + bucket_count IS NOT NULL THEN
        least(greatest(floor(bucket_count * (x::DOUBLE - low) / (high - low)) + 1, 0), bucket_count + 1)::INTEGER
    END;

-- Text

-- DuckDB allocates a string or list in one piece, before it checks the memory limit.
CREATE MACRO check_size(size) AS
    CASE WHEN size > 1000000 THEN error('the requested length ' || size || ' exceeds the limit of 1000000') ELSE size END;
CREATE MACRO format_floats(formatted) AS
    regexp_replace(replace(replace(formatted, 'inf', 'Infinity'), 'nan', 'NaN'), '\.0\b', '', 'g');
CREATE MACRO format_array(formatted) AS '{' || replace(formatted[2:-2], ', ', ',') || '}';
CREATE MACRO postgres_cast_text(x) AS CASE
    WHEN typeof(x) IN ('DOUBLE', 'FLOAT') THEN format_floats(x::VARCHAR)
    WHEN typeof(x) IN ('DOUBLE[]', 'FLOAT[]') THEN format_floats(format_array(x::VARCHAR))
    WHEN suffix(typeof(x), '[]') THEN format_array(x::VARCHAR)
    WHEN typeof(x) = 'INTERVAL' THEN replace(x::VARCHAR, 'month', 'mon')
    ELSE x::VARCHAR END;
CREATE MACRO postgres_length(x) AS length(x)::INTEGER;
CREATE MACRO postgres_char_length(x) AS length(x)::INTEGER;
CREATE MACRO postgres_character_length(x) AS length(x)::INTEGER;
CREATE MACRO postgres_octet_length(x) AS strlen(x)::INTEGER;
CREATE MACRO postgres_position(x, part) AS strpos(x, part)::INTEGER;
CREATE MACRO postgres_strpos(x, part) AS strpos(x, part)::INTEGER;
CREATE MACRO postgres_repeat(x, times) AS repeat(x, check_size(strlen(x) * times) // greatest(strlen(x), 1));
CREATE MACRO postgres_lpad(x, size, fill := ' ') AS lpad(x, check_size(size), fill);
CREATE MACRO postgres_rpad(x, size, fill := ' ') AS rpad(x, check_size(size), fill);
CREATE MACRO postgres_substring
    (x, start_index BIGINT) AS substring(x, CASE WHEN start_index < 1 THEN 1 ELSE start_index END),
    (x, start_index, size) AS CASE
        WHEN size < 0 THEN error('negative substring length not allowed')
        WHEN start_index < 1 AND size >= 0 THEN left(x, greatest(size + start_index - 1, 0))
        ELSE substring(x, start_index, size) END;
CREATE MACRO postgres_substr
    (x, start_index) AS postgres_substring(x, start_index),
    (x, start_index, size) AS postgres_substring(x, start_index, size);
CREATE MACRO postgres_btrim(x, characters := ' ') AS trim(x, characters);
CREATE MACRO postgres_quote_ident(x) AS
    CASE WHEN regexp_full_match(x, '[a-z_][a-z0-9_]*') THEN x ELSE '"' || replace(x, '"', '""') || '"' END;
CREATE MACRO postgres_quote_literal(x) AS '''' || replace(x::VARCHAR, '''', '''''') || '''';
CREATE MACRO postgres_pg_size_pretty(size) AS CASE
    WHEN abs(size) < 10240 THEN size || ' bytes'
    WHEN abs(size) < 10239.5 * 2 ^ 10 THEN round(size / 2 ^ 10)::BIGINT || ' kB'
    WHEN abs(size) < 10239.5 * 2 ^ 20 THEN round(size / 2 ^ 20)::BIGINT || ' MB'
    WHEN abs(size) < 10239.5 * 2 ^ 30 THEN round(size / 2 ^ 30)::BIGINT || ' GB'
    ELSE round(size / 2 ^ 40)::BIGINT || ' TB' END;

-- Dates and times

CREATE MACRO postgres_date_part(field, x) AS CASE
    WHEN lower(field) IN ('s', 'sec', 'secs', 'second', 'seconds') THEN date_part('microsecond', x) / 1e6
    WHEN lower(field) IN ('ms', 'millisecond', 'milliseconds') THEN date_part('microsecond', x) / 1e3
    ELSE date_part(field, x)::DOUBLE END;
CREATE MACRO postgres_extract(field, x) AS postgres_date_part(field, x);
CREATE MACRO postgres_date_trunc
    (field, x) AS date_trunc(field, x),
    (field, x, time_zone) AS timezone(time_zone, date_trunc(field, timezone(time_zone, x::TIMESTAMPTZ)));
CREATE MACRO floor_mod(x, y) AS (x % y + y) % y;
CREATE MACRO postgres_date_bin(stride, x, origin) AS
    x - to_microseconds(floor_mod(epoch_us(x) - epoch_us(cast_to_type(origin, x)), epoch_us(stride::INTERVAL)));
CREATE MACRO postgres_to_timestamp(epoch_seconds) AS to_timestamp(epoch_seconds);
-- The template is translated to a format before the call.
CREATE MACRO postgres_to_char(x, time_format) AS strftime(x, time_format);
CREATE MACRO postgres_pg_sleep(duration) AS coalesce(sleep_ms((duration * 1000)::BIGINT)::VARCHAR, '');

-- Arrays and series

CREATE MACRO postgres_cardinality(x) AS len(x)::INTEGER;
CREATE MACRO postgres_array_length(x, dimension) AS CASE WHEN dimension = 1 THEN nullif(len(x), 0)::INTEGER END;
CREATE MACRO postgres_array_upper(x, dimension) AS postgres_array_length(x, dimension);
CREATE MACRO postgres_array_lower(x, dimension) AS CASE WHEN dimension = 1 AND len(x) > 0 THEN 1 END;
CREATE MACRO postgres__pg_expandarray(x) AS unnest(list_transform(x, lambda element, n: {'x': element, 'n': n}));
CREATE MACRO postgres_generate_series
    (low INTEGER, high INTEGER, step INTEGER := 1) AS
        unnest(generate_series(low, low + check_size((high::BIGINT - low + step) // step) * step - step, step)::INTEGER[]),
    (low BIGINT, high BIGINT, step BIGINT := 1) AS
        unnest(generate_series(low, low + check_size((high - low + step) // step) * step - step, step));
-- A function f in a FROM clause becomes postgres_f_rows.
CREATE MACRO postgres_generate_series_rows
    (low INTEGER, high INTEGER, step INTEGER := 1) AS
        TABLE (SELECT generate_series::INTEGER FROM generate_series(low, high, step)),
    (low BIGINT, high BIGINT, step BIGINT := 1) AS
        TABLE (FROM generate_series(low, high, step)),
    (low TIMESTAMP, high, step) AS
        TABLE (FROM generate_series(low, high::TIMESTAMP, step::INTERVAL)),
    (low DATE, high, step) AS
        TABLE (FROM generate_series(low::TIMESTAMPTZ, high::TIMESTAMPTZ, step::INTERVAL)),
    (low TIMESTAMPTZ, high, step) AS
        TABLE (FROM generate_series(low, high::TIMESTAMPTZ, step::INTERVAL));
