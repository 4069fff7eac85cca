-- Literals, operators and casts
SELECT 1, 3000000000, 1.50, 'a', NULL, true, 1 AS "One", 2 Two, E'a\tb', $$it's$$;
SELECT 7 / 2, -7 / 2, 7 % 2, -7 % 2, 7 / 2.0, 7.0 / 2, 7::float8 / 2, 2 ^ 10, 1.5 * 2, 0.1 + 0.2;
SELECT 0.1::float, 0.1::real, 0.1::float8, CAST(0.1 AS real), CAST(1 AS double precision), 1::int2, 1::int8, '1'::int;
SELECT 1.23456789::numeric, 1.23456789::float8::numeric, 1.235::numeric(5, 2), 7::numeric / 2;
SELECT 2.5::int, 3.5::int, 2.5::float8::int, 3.5::float8::int, round(2.5), round(2.5::float8), round(-3.5::float8), round(1.005, 2);
SELECT round(2.4999::float8), round(2.5001::float8), round(0.5::float8), round(1e18::float8), (round(7) / 2)::float8, round(1234.5, -2);
SELECT 100::float8::text, 1.5::float8::text, 1e20::float8::text, 'NaN'::float8::text, true::text, 'abcdef'::varchar(3)::text;
SELECT 'NaN'::float8, 'Infinity'::float8, '-Infinity'::float8, 'NaN'::float8 > 1e308, 1.7976931348623157e308::float8;
SELECT 't'::boolean, 'no'::boolean, NULL::int IS NULL, 1 IS DISTINCT FROM NULL, NULL AND false, 1 IN (2, NULL), 1 NOT IN (2, 3);
SELECT CASE WHEN 1 > 2 THEN 'a' ELSE 'b' END, CASE 1 WHEN 1 THEN 2 END, coalesce(NULL, 2), nullif(1, 1), greatest(1, NULL, 3), least(1, 2);
SELECT abs(-2), sqrt(2::float8), ln(2::float8), log(100::float8), exp(1::float8), power(2, 3), mod(7, 3), floor(-1.5), ceil(1.5), pi();
SELECT 123456789.123::numeric(20, 3) * 123456789.123, trunc(1.99), trunc(1.987, 2), div(7, 2), width_bucket(5.35, 0, 10, 5), 5 & 3, 5 | 3, 1 << 4;
SELECT 'a' || 'b', 'a' || 1, 'a' || NULL, concat('a', NULL, 1), length('émile'), upper('a'), left('abc', -1), strpos('abc', 'c');
SELECT substring('abcdef' FROM 2 FOR 3), substr('abcdef', 0, 3), substr('abcdef', -2), position('c' IN 'abc'), trim('  a '), lpad('7', 3, '0');
SELECT split_part('a,b', ',', 2), replace('aba', 'a', 'c'), repeat('ab', 2), regexp_replace('a1b2', '\d', 'x', 'g'), md5('a'), quote_ident('A b');
SELECT 'abc' LIKE 'a%', 'abc' ILIKE 'A_C', 'abc' NOT LIKE 'b%', 'abc' ~ 'b', 'abc' !~ '^b', 'abc' ~* 'B', 'a_c' LIKE 'a\_c', 'abc' LIKE 'a\_c';
SELECT ARRAY[1, 2], ARRAY['a', NULL], (ARRAY[5, 6])[2], (ARRAY[5, 6])[3], (ARRAY[5, 6])[-1], '{1.5,2}'::float8[], array_length(ARRAY[1, 2], 1);
SELECT 1 = ANY (ARRAY[1, 2]), 3 = ANY ('{1,2}'), 3 <> ALL ('{1,2}'), 1 = ANY ('{}'), ARRAY[1, 2]::text, cardinality(ARRAY[1]), ARRAY(SELECT 1);
SELECT pg_size_pretty(1000::bigint), pg_size_pretty(123456789::bigint), current_schema()::text, current_setting('TimeZone');

-- Dates and times
SELECT date '2020-02-29' + 1, (date '2020-03-01' - date '2020-02-01')::bigint, timestamp '2020-01-31 10:00' + interval '1 month', time '10:30';
SELECT timestamp '2020-01-03 10:00' - timestamp '2020-01-01 12:00:01.5', interval '90 minutes', 2 * interval '1 day', interval '14 months'::text;
SELECT timestamptz '2020-04-04 12:00' + interval '1 day', timestamptz '2020-04-04 12:00' + interval '24 hours', to_timestamp(1600000000);
SELECT at, at AT TIME ZONE 'UTC', at::date, at::timestamp, at::text, date_trunc('day', at), extract(hour FROM at) FROM zoned ORDER BY 1;
SELECT extract(year FROM ts), extract(dow FROM ts), extract(second FROM ts), extract(epoch FROM ts), extract(hour FROM ts) / 2 FROM demand ORDER BY ts;
SELECT date_part('week', ts), date_part('isodow', ts), date_trunc('month', ts), date_bin('15 minutes', ts, '2020-04-05 00:07') FROM demand ORDER BY ts;
SELECT to_char(ts, 'YYYY-MM-DD"T"HH24:MI:SS'), to_char(ts, 'Dy DD Mon YY'), to_char(ts, 'YYYYMMDD'), ts::time FROM demand ORDER BY demand.ts;
SELECT date_trunc('month', day)::date, extract(doy FROM day), make_date(2020, total, 1), day + interval '1 hour' FROM days ORDER BY day;
SELECT now() = current_timestamp, current_date = now()::date, extract(epoch FROM interval '1 day 30 minutes');

-- Scans, time ranges, ordering and limits
SELECT * FROM readings ORDER BY ts;
TABLE nothing;
SELECT public.readings.ts, READINGS.Value FROM public.readings ORDER BY ts DESC LIMIT 3;
SELECT "Load MW", d.* FROM demand d ORDER BY 2 DESC LIMIT 2 OFFSET 1;
SELECT ts FROM readings ORDER BY ts OFFSET 5;
SELECT ts FROM readings ORDER BY ts LIMIT 0;
SELECT ts FROM readings ORDER BY ts LIMIT ALL;
SELECT ts FROM readings ORDER BY ts FETCH FIRST 2 ROWS ONLY;
SELECT value AS ts FROM readings ORDER BY ts LIMIT 3;
SELECT -ts AS ts FROM readings ORDER BY ts LIMIT 3;
SELECT -ts AS ts FROM readings r ORDER BY r.ts LIMIT 3;
SELECT ts, value FROM readings r(value, ts) WHERE ts > 2.6 ORDER BY ts LIMIT 2;
SELECT ts FROM readings WHERE value > 2.6 ORDER BY ts DESC LIMIT 2;
SELECT ts, row_number() OVER (ORDER BY ts DESC) FROM readings ORDER BY ts LIMIT 2;
SELECT DISTINCT site FROM readings ORDER BY site DESC;
SELECT DISTINCT ON (site) site, ts FROM readings ORDER BY site, ts DESC;
SELECT label FROM readings ORDER BY label COLLATE "C" NULLS FIRST;
SELECT ts FROM readings WHERE ts BETWEEN 1 AND 9 AND ts <> 5 AND valid ORDER BY ts;
SELECT ts FROM readings WHERE ts > 4.5 AND 9 > ts ORDER BY ts;
SELECT ts FROM readings WHERE ts = 4.5 OR ts >= '12' ORDER BY ts;
SELECT ts FROM readings WHERE ts = 4.5;
SELECT ts FROM readings WHERE ts = NULL;
SELECT ts FROM readings WHERE ts < 1e30 AND ts > -99999999999999999999 AND ts < 'NaN'::float8 ORDER BY ts;
SELECT ts FROM readings WHERE ts NOT BETWEEN 1 AND 9 ORDER BY ts;
SELECT ts FROM readings WHERE ts > site AND ts BETWEEN small AND 9 ORDER BY ts;
SELECT ts FROM readings WHERE ts > (SELECT max(ts) FROM readings) - 12 ORDER BY ts;
SELECT ts FROM readings r WHERE ts = (SELECT max(ts) FROM readings WHERE site = r.site) ORDER BY ts;
SELECT ts, (SELECT count(*) FROM readings WHERE ts < r.ts) FROM readings r ORDER BY ts;
SELECT ts, (SELECT value FROM readings WHERE ts < r.ts ORDER BY ts DESC LIMIT 1) FROM readings r ORDER BY ts;
SELECT total, (SELECT ts + total FROM readings ORDER BY ts DESC LIMIT 1) FROM days ORDER BY 1;
SELECT * FROM demand WHERE ts >= '2020-04-05' AND ts < date '2020-04-06' ORDER BY ts;
SELECT * FROM demand WHERE ts <= timestamptz '2020-04-04 13:00:00+00' ORDER BY ts;
SELECT * FROM demand WHERE ts < timestamptz '2020-04-05 02:15:00+10' ORDER BY ts;
SELECT * FROM demand WHERE ts < timestamptz '2020-04-05 02:45:00+11' ORDER BY ts;
SELECT * FROM zoned WHERE at >= date '2020-04-05' AND at < '2020-04-05 02:30' ORDER BY at;
SELECT * FROM days WHERE day > timestamp '2020-02-29 10:00' AND day < now() ORDER BY day;
SELECT * FROM days WHERE day <= timestamp '1969-12-31 10:00';

-- Aggregates
SELECT count(*), count(value), count(label), sum(value), min(value), max(value), avg(value) FROM readings;
SELECT sum(ts), sum(site), sum(small), avg(site), avg(ratio), min(small), max(ratio), min(label) FROM readings;
SELECT sum(ts), sum(site), sum(small), avg(site), avg(ratio), min(small), max(ratio) FROM readings WHERE ts > 0;
SELECT sum(ts) / count(*), sum(site) / count(*), max(ts) - min(ts) AS span, round(avg(value)::numeric, 2) FROM readings;
SELECT sum(ts) / count(*), sum(site) / count(*), sum(site * 1.5), sum(value), round(avg(site), 3) FROM readings WHERE valid;
SELECT count(*), sum(value), min(ts), avg(ts) FROM nothing;
SELECT count(*), max(value) FROM readings WHERE ts > 5 AND ts < 3;
SELECT min(ts), max(ts), (SELECT max(at) FROM zoned), (SELECT min(day) FROM days) FROM demand;
SELECT count(DISTINCT site), count(*) FILTER (WHERE valid), count(1), bool_and(valid), stddev(value), corr(value, ts) FROM readings;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY value), string_agg(label, ',' ORDER BY ts), array_agg(ts ORDER BY ts) FROM readings;
SELECT site, count(*), sum(value) FROM readings GROUP BY site HAVING count(*) > 1 ORDER BY count, site;
SELECT site, valid, sum(small) FROM readings GROUP BY ROLLUP (site, valid) ORDER BY 1, 2, sum(small);
SELECT date_trunc('day', ts) AS day, avg("Load MW") FROM demand GROUP BY date_trunc('day', ts) ORDER BY day;
SELECT site, count(*) / sum(count(*)) OVER (), sum(sum(value)) OVER (), round(max(value)) FROM readings GROUP BY 1 ORDER BY 1;
SELECT date_trunc('day', max(ts)), round((SELECT 2.5::float8)), 99999999999999999999, (1, 2) < (1, 3) FROM demand WHERE true;
SELECT DISTINCT x FROM (SELECT round(random() * 3) AS x FROM generate_series(1, 1000)) draws ORDER BY x;
SELECT count(DISTINCT gen_random_uuid()), max(substr(gen_random_uuid()::text, 15, 1)), bool_and(random() <> random()), count(DISTINCT (SELECT random())) FROM generate_series(1, 3000);
SELECT round(value), count(*) FROM readings GROUP BY round(value) ORDER BY round(value);
SELECT extract(hour FROM ts), to_char(ts, 'MM') FROM demand GROUP BY extract(hour FROM ts), to_char(ts, 'MM') ORDER BY 1, 2;
SELECT (max(ts) - min(ts)) / (count(*) - 1), count(*) / 2, interval '1 day' / (7 / 2) FROM demand;
SELECT ts / 5, count(*) * interval '1 hour' / 2 FROM readings GROUP BY ts / 5 ORDER BY 1;
SELECT label AS name, *, ts FROM readings WHERE ts > 1 ORDER BY readings.ts DESC;
SELECT ts::date, count(*) FROM demand GROUP BY ts::date ORDER BY ts::date;
SELECT count(*) FROM (SELECT * FROM readings LIMIT 3) first_rows;
SELECT count(*) FROM readings HAVING min(ts) > 0;
SELECT round(value::numeric, 2), round(value::numeric, 2)::text FROM readings ORDER BY ts;
SELECT ts, value - lag(value) OVER w, sum(site) OVER w, rank() OVER (ORDER BY site), dense_rank() OVER w,
    avg(value) OVER (ORDER BY ts ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM readings WINDOW w AS (ORDER BY ts) ORDER BY ts;

-- Joins, set operations and common table expressions
SELECT * FROM readings a JOIN readings b ON a.ts + 2 = b.ts WHERE a.ts > 5 ORDER BY a.ts;
SELECT a.ts, b.ts FROM readings a LEFT JOIN readings b ON a.ts + 2 = b.ts WHERE b.ts > 7;
SELECT * FROM readings FULL JOIN nothing USING (ts) WHERE ts < 2 ORDER BY ts;
SELECT day, x.ts FROM days, LATERAL (SELECT ts FROM demand WHERE ts::date = day) x ORDER BY 2;
SELECT ts FROM readings WHERE site IN (SELECT total FROM days WHERE total > 1) AND NOT EXISTS (SELECT 1 FROM nothing) ORDER BY ts;
SELECT site FROM readings UNION SELECT total FROM days EXCEPT SELECT 2 ORDER BY 1;
(SELECT ts FROM readings ORDER BY ts LIMIT 1) UNION ALL (SELECT ts FROM readings ORDER BY ts DESC LIMIT 1) ORDER BY ts;
WITH readings AS (SELECT ts + 1 AS ts FROM readings), bound AS (SELECT max(ts) FROM readings) SELECT max FROM bound;
WITH bound AS (SELECT 7 AS low) SELECT ts FROM readings WHERE ts > (SELECT low FROM bound) ORDER BY ts;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 4) SELECT * FROM r;
VALUES (1, 'a'), (2, NULL);
SELECT * FROM (VALUES (1, 2)) v(a);
SELECT * FROM generate_series(1, 7, 3);
SELECT g, generate_series(1, 2) FROM generate_series(1, 2) g ORDER BY 1, 2;
SELECT generate_series(5, 1, -2);
SELECT generate_series(3, 1);
SELECT * FROM generate_series(timestamp '2020-01-01', '2020-01-01 01:00', '30 minutes') AS slot(ts);
SELECT * FROM unnest(ARRAY['a', 'b']) WITH ORDINALITY AS u(x, n);
SELECT u FROM unnest(ARRAY[1, 2]) u;
SELECT column_name::text, data_type::text, ordinal_position::int FROM information_schema.columns WHERE table_name = 'readings' ORDER BY 3;
SELECT attname::text, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'demand'::regclass AND attnum > 0 ORDER BY attnum;

-- Errors
SELECT 1 / 0;
SELECT value / 0 FROM readings;
SELECT 1 % 0;
SELECT 2147483647 + 1;
SELECT 100000::smallint;
SELECT 'a'::int;
SELECT 'noon'::date;
SELECT '2020-02-30'::date;
SELECT * FROM missing;
SELECT missing FROM readings;
SELECT missing;
SELECT r.missing FROM readings r;
SELECT x.ts FROM readings;
SELECT missing(1);
SELECT * FROM missing(1);
SELECT upper(1, 2);
SELECT ts FROM readings, nothing;
SELECT ts, count(*) FROM readings;
SELECT count(*) FROM readings ORDER BY ts;
SELECT (SELECT ts FROM readings);
SELECT * FROM readings WHERE ts > 'abc';
SELECT * FROM demand WHERE ts > 5;
SELECT * FROM readings WHERE;
SELECT 'missing'::regclass;
SELECT current_setting('missing');
SELECT ts FROM readings WHERE label = 1;
SELECT '1.5'::int;
SELECT ts FROM readings WHERE site = '1.5';
SELECT ts, site AS ts FROM readings ORDER BY ts;
SELECT "TS" FROM readings;
SELECT CASE WHEN valid THEN ts ELSE label END FROM readings;
SELECT ts FROM readings WHERE site;
SELECT ts FROM readings UNION SELECT ts, site FROM readings;
SELECT now() AT TIME ZONE 'Nowhere/Else';
SELECT to_date('31/02/2024', 'DD/MM/YYYY');
SELECT to_date('March', 'YYYY');
SELECT interval '1 day' / 0;
SELECT * FROM generate_series(1, 3, 0);
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n * 0.5 FROM r WHERE n > 0.1) SELECT * FROM r;

-- Types and syntax that grammar.txt does not generate
SELECT pg_typeof(1e3)::text, pg_typeof(sum(ratio))::text, pg_typeof(min(label::varchar))::text, 1::float(10), real '0.1' FROM readings;
SELECT 'ab'::char(4), 'ab'::char(4) = 'ab ', 'abc'::char, length('ab'::char(4)), 'ab'::char(4) || 'c', 'abc'::varchar(2), 'on'::boolean;
SELECT time '10:30:15.55'::time(1), '2020-01-01 10:00:00.5'::timestamp(0) with time zone, '{1.25,2}'::numeric(3, 1)[], 'epoch'::timestamptz;
SELECT interval '90', interval '1 2:03', interval '@ 2 hrs 5 mins ago', interval '1.5 years', interval '.5 day', interval 'P1Y2M3W', interval '1.5' second;
SELECT 'today'::date = current_date, 'tomorrow'::timestamptz > now(), 'yesterday'::timestamp = current_date - 1, statement_timestamp() >= now();
SELECT at + interval '1 month', at + interval '30 days', min(at + interval '1 day') OVER (), min(at + interval '24 hours') OVER () FROM zoned ORDER BY at;
SELECT min(at + interval '1 day'), min(at + interval '24 hours'), max(CASE WHEN value > 0 THEN interval '1 day' END), max(CASE WHEN value > 0 THEN interval '24 hours' END) FROM zoned;
SELECT * FROM generate_series(timestamptz '2020-01-31', '2020-05-01', '1 month') WITH ORDINALITY;
SELECT * FROM generate_series(date '2020-04-07', date '2020-04-03', '-1 day') g, generate_series(g, g + interval '1 hour', '1 hour') h ORDER BY 1, 2;
SELECT * FROM generate_series(timestamp '2020-01-31', '2020-05-01', '1 month') a, generate_series(0, 0.3, 0.1) b ORDER BY 1, 2;
SELECT generate_series(timestamp '2020-01-01', '2020-01-03', '1 day'), unnest(ARRAY['a']), regexp_split_to_table('a b', ' ');
SELECT total, u.* FROM days, unnest(ARRAY[total, 0], ARRAY['a']) WITH ORDINALITY u ORDER BY 1, 4;
SELECT total, g.* FROM days, generate_series(total, 1, -1) WITH ORDINALITY g(x, n) ORDER BY 1, 3;
SELECT make_timestamptz(2020, 4, 5, 2, 30, 0), make_timestamptz(2020, 4, 5, 2, 30, 0, '+03'), to_char(interval '27 hours 5 minutes', 'HH24:MI');
SELECT to_timestamp('20200405 0230', 'YYYYMMDD HH24MI'), to_date('5 April 2020', 'DD Month YYYY'), to_timestamp('2020-4-5 1:2:3.4', 'YYYY-MM-DD HH24:MI:SS.MS');
SELECT overlay('abcdef' PLACING 'X' FROM 2 FOR 3), regexp_match('a12', '([a-z])(\d+)'), string_to_array('ab', NULL), array_to_string(ARRAY[1, NULL], ',', '-'), quote_literal(1.5);
SELECT percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY site), count(DISTINCT (site, valid)), num_nulls(1, NULL) FROM readings;
SELECT count(*) FROM generate_series(1, 500) WHERE floor(random() * 3) NOT IN (0, 1, 2) OR CASE floor(random() * 2) WHEN 0 THEN 1 WHEN 1 THEN 1 END IS NULL;
SELECT count(*) FROM generate_series(1, 500) WHERE  nullif(floor(random() * 2), 0) = 0;
SELECT NULL AS x, '2020-01-01' AS y UNION ALL SELECT total, day FROM days ORDER BY x;
SELECT * FROM days NATURAL JOIN (SELECT 1::bigint AS total, 2 AS "Total") x;
SELECT 1 IN (SELECT unnest(NULL::int[])), 1 = ANY (NULL::int[]), 'a' NOT LIKE ALL (ARRAY['b', 'c']), (date '2020-01-01', interval '2 days') OVERLAPS (date '2020-01-02', NULL::date);
WITH RECURSIVE r(n, x) AS (SELECT 1, 10.0 UNION ALL SELECT n + 1, x * 1.05 FROM r WHERE n < 4) SELECT * FROM r;
SELECT CASE WHEN total > 9 THEN to_date('x', 'YYYY') END, 1 AS one, 'a' FROM days GROUP BY 1, 2, 3;
SELECT mode() WITHIN GROUP (ORDER BY true), mode() WITHIN GROUP (ORDER BY ts DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY 0.5), (NULL::int[])[1], NULL::int[] @> '{NULL}' FROM readings;
SELECT (SELECT x FROM (VALUES (1)) a(k), (SELECT k AS x) b), (SELECT x FROM (VALUES (1)) a(k), LATERAL (SELECT k AS x) b) FROM (VALUES (2)) o(k);
SELECT 1 << 31, -1 << 2, -8 >> 1, 1::bigint << 33, upper('straße'), ltrim(E'\u00a0a'), quote_ident('select'), lpad('a', 5, ''), to_timestamp(1.0000005);
SELECT to_char(0.1::float8 + 0.2, '0.00000000000000000'), to_char(1.1::real, '9.99999999'), substring('aab' FROM 'a*(?:ab)?');
WITH ties AS (SELECT 1 AS rows) SELECT rows FROM (TABLE ties) x;
SELECT date(at), count(*) FROM zoned GROUP BY date ORDER BY date;
-- Results out of range
SELECT 1e308::float8 * ts FROM readings;
SELECT -1e308::float8 - 1e308::float8;
SELECT 1e-300::float8 / (SELECT 1e300::float8);
SELECT 3e38::real * ratio FROM readings;
SELECT 1e-60::float8::real;
SELECT exp(value * 10) FROM readings;
SELECT power(1e-300::float8, 2);
SELECT sum(1e308::float8) OVER (ORDER BY ts) FROM readings;
SELECT stddev(1e300::float8 * ts) FROM readings;
SELECT corr(1e300::float8 * ts, ts) FROM readings;
SELECT sum(value) FROM extremes WHERE ts < 3;
SELECT sum(ratio) FROM extremes;
SELECT sum(value), avg(value) FROM extremes WHERE ts > 1;
SELECT sum(value * 1), stddev_pop(value), regr_intercept(value, ts), sum(DISTINCT value ORDER BY value) FROM extremes WHERE ts > 2;
SELECT 'Infinity'::float8 * 2, 1 / 'Infinity'::float8, 0::float8 * 5, power(-1, 'Infinity'::float8), 1::int2 << 15, degrees(1), radians(90);
-- Frames whose bounds would move backwards
SELECT t, count(*) OVER (ORDER BY t RANGE '1 day' PRECEDING), count(*) OVER (ORDER BY t DESC RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING) FROM generate_series(timestamptz '2024-04-05', '2024-04-09', '20 min') t ORDER BY 1;
SELECT t, count(*) OVER (PARTITION BY k ORDER BY t RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING), (SELECT k + 1) FROM generate_series(timestamp '2024-01-25', '2024-04-02', '7 hours') t, generate_series(1, 2) k WHERE t > '2024-01-26' ORDER BY 1, 3;
SELECT date_trunc('hour', t), sum(count(*)) OVER (ORDER BY date_trunc('hour', t) RANGE '1 day' PRECEDING) FROM generate_series(timestamptz '2024-10-04', '2024-10-08', '20 min') t GROUP BY 1 ORDER BY 1;
-- Literals, names and patterns
SELECT 1 IS TRUE;
SELECT 1_000;
SELECT max(valid) FROM readings;
SELECT ts, valid IS UNKNOWN, valid IS NOT UNKNOWN, ts::int::bool IS TRUE FROM readings ORDER BY 1;
SELECT 'tr'::boolean, 'of'::boolean, interval '1-2', interval '-1-2 3 4:05', interval '1 day + 2 hours', interval '0:0:1.1234567891', 'abc'::"char", to_date('2024 - 03', 'YYYY-MM');
SELECT make_time(1, 1, 60.5);
WITH a AS (SELECT 1 AS x) SELECT * FROM (WITH "A" AS (SELECT 2 AS x) SELECT * FROM a) y;
SELECT regexp_match('abc01234xyz', '(.*?)(\d+)(.*)'), substring('xy123z' FROM 'y*?([0-9]{1,3})'), '+' ~ '[[:punct:]]', '٣' ~ '\d', 'A' ~ '(?i)a', '++' ~ '\++';
SELECT * FROM generate_series((SELECT min(at) FROM zoned), (SELECT max(at) FROM zoned), '1 month') WITH ORDINALITY, generate_series(1, length(current_setting('bytea_output')) - 1) g ORDER BY 1, 3;
-- Percentiles are compared as text, to the last digit
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY v)::text FROM (VALUES (0.1::float8), (0.1)) t(v);
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v)::text FROM (VALUES ('-Infinity'::float8), (1)) t(v);
SELECT f, percentile_disc(f / 100::float8) WITHIN GROUP (ORDER BY i), percentile_disc(f / 100::float8) WITHIN GROUP (ORDER BY nullif(i, 3) DESC), percentile_cont(f / 100::float8) WITHIN GROUP (ORDER BY i / 3 * 0.1::float8)::text, percentile_cont(f / 100::float8) WITHIN GROUP (ORDER BY nullif(i, 3) / 7::float8 DESC)::text FROM generate_series(1, 100) i, generate_series(0, 100) f GROUP BY f ORDER BY f;
SELECT percentile_disc(ARRAY[0, NULL, 0.07, 1]) WITHIN GROUP (ORDER BY label NULLS FIRST), percentile_cont(ARRAY[0, NULL, 0.07, 1]) WITHIN GROUP (ORDER BY value), percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY value), percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY ts) FILTER (WHERE false) FROM readings;
SELECT percentile_cont(-0.5) WITHIN GROUP (ORDER BY value) FROM readings;
-- Edge values
SELECT cot(0)::text, cot(1), ('NaN'::float8 / 0)::text, sign('NaN'::numeric)::text, (-2147483648)::int % -1, generate_series(9223372036854775806, 9223372036854775807);
SELECT to_date('2024-00-10', 'YYYY-MM-DD'), to_date('2024-+3-00', 'YYYY-MM-DD'), to_timestamp('2024 1.05', 'YYYY SS.MS');
SELECT to_date('20243', 'YYYYMMDD');
SELECT to_timestamp('2024 1.1234', 'YYYY SS.MS');
SELECT '1_0'::text::numeric(5, 1);
SELECT DISTINCT ON (site, valid) site, valid, ts FROM readings ORDER BY valid, 1, ts;
SELECT regexp_match('abc', '(a|ab)(c|bc)'), regexp_match('ABCD', '(?i)(a|ab)(c|bcd)?'), regexp_replace('a😀b', '(.|..)(.*?)$', '[\1]'), regexp_replace('aab-1', '(\w)\1[a-z0-9-]', '\1');
SELECT regexp_match('a', 'a', 'g');
SELECT trim(FROM ' a ') AS t, (ARRAY[1, 2, 3])[2:] AS s, (ARRAY[])::int[] AS a, make_interval(days := 1), NOT NULL, 'a-' ~ '^[a-z0-9_.-]{1,255}$';

-- Intervals that are equal, or that compare otherwise than their fields
SELECT greatest(interval '153 days', '1 month')::text, least(interval '1 day 2 hours', '48 hours', NULL)::text, greatest(interval '1 mon', '30 days')::text, least(NULL::interval, NULL);
SELECT (max(interval '1 month') OVER ())::text, (max(interval '30 days') OVER ())::text;
SELECT (max(d + '1 mon') OVER ())::text, (max(d + '30 days') OVER ())::text, lag(d) OVER (ORDER BY i)::text FROM (VALUES (1, interval '1 day'), (2, '3 hours')) v(i, d) ORDER BY i;
SELECT (SELECT timestamp '2024-04-01' - d) FROM (VALUES (1, interval '30 days'), (2, '1 month'), (3, NULL), (4, '-1 days +23:00')) v(i, d) ORDER BY i;
SELECT i, n FROM (VALUES (1, interval '30 days'), (2, '1 month')) v(i, d), LATERAL (SELECT count(*) AS n FROM generate_series(1, 40) g WHERE date '2024-03-01' + g < date '2024-03-01' + v.d) l ORDER BY i;
SELECT i, max(g) FROM (VALUES (1, interval '30 days'), (2, '1 month')) v(i, d), generate_series(timestamp '2024-03-01', timestamp '2024-03-01' + d, '1 day') g GROUP BY i ORDER BY i;
SELECT d::text, (SELECT d + interval '1 day')::text FROM (VALUES (interval '30 days'), ('2 months')) v(d) GROUP BY d ORDER BY 1;
SELECT (SELECT y.d::text FROM (SELECT x.*) y) FROM (VALUES (interval '30 days'), ('1 month')) x(d) ORDER BY 1;
SELECT d AS z, (SELECT d) FROM (VALUES (interval '30 days'), ('2 months')) v(d) GROUP BY z ORDER BY 1;

-- Exact numerics in buckets and frames, and the names of catalog objects
SELECT width_bucket(0.29, 0, 1, 100), width_bucket(0.29::float8, 0, 1, 100), width_bucket(-1.5, 0, 1, 10), width_bucket(10.0, 10, 0, 4), width_bucket(0.0, 10, 0, 4);
SELECT count(*) OVER (ORDER BY x RANGE 0.1 PRECEDING), count(*) OVER (ORDER BY x DESC RANGE BETWEEN 0.05 PRECEDING AND 1 FOLLOWING) FROM (VALUES (0.3), (0.4)) k(x) ORDER BY x;
SELECT 'readings'::regclass::text AS table_name, 'pg_class'::regclass::text AS catalog_name, 'int4'::regtype::text AS type_name;
SELECT has_function_privilege(0, 'EXECUTE') IS NOT FALSE AS is_allowed;
SELECT (SELECT d * 2) AS doubled, sum((SELECT i)) AS total FROM (VALUES (1, interval '1 day'), (2, '25 hours')) v(i, d) GROUP BY d ORDER BY d;
SELECT to_regclass('PUBLIC.readings') IS NULL AS is_missing, 1::pg_catalog.int4;

-- Expressions that differ only in equal intervals, across a clock change.
SELECT sum((at - at) + interval '1 day')::text, sum((at - at) + interval '24 hours')::text FROM zoned;
SELECT max(at + (at - at + '1 day')), max(at + (at - at + '24 hours')) FROM zoned WHERE value = 3;
SELECT max(at + CASE WHEN value > 0 THEN interval '1 day' END) OVER w, max(at + CASE WHEN value > 0 THEN interval '24 hours' END) OVER w FROM zoned WINDOW w AS (ORDER BY at) ORDER BY at;
SELECT value FROM zoned WHERE at + CASE WHEN value > 0 THEN interval '1 day' END > '2020-04-05 23:30' AND at + CASE WHEN value > 0 THEN interval '24 hours' END <= '2020-04-05 23:30';
SELECT value FROM zoned WHERE at + (ARRAY[at - at, '1 day'])[2] > '2020-04-05 23:30' AND at + (ARRAY[at - at, '24 hours'])[2] <= '2020-04-05 23:30';
SELECT lag(at - at, 1, '1 day') OVER w::text, lag(at - at, 1, '24 hours') OVER w::text FROM zoned WINDOW w AS (ORDER BY at) ORDER BY at;
SELECT date_bin('1 day', at, '2020-01-01'), count(*) FROM zoned GROUP BY date_bin(interval '1 day', at, '2020-01-01') ORDER BY 1;
SELECT DISTINCT (at - at) + '1 day' > '1 hour' FROM zoned ORDER BY (at - at) + interval '1 day' > '1 hour';

-- Names of relations, types and schemas.
SELECT 'pg_catalog.readings'::regclass;
SELECT 'public.pg_class'::regclass;
SELECT pg_table_size('pg_catalog.readings');
SELECT to_regclass('pg_catalog.readings')::text, to_regclass('"PUBLIC".readings')::text, to_regclass('a.b.c.readings' || NULL)::text, to_regclass('readings')::text;
SELECT ' public . readings '::regclass::text, '"pg_catalog".PG_CLASS'::regclass::text, 99999999::regclass::text, 0::regclass::text, NULL::oid::regclass::text;
SELECT t::regtype::text, to_regtype(t)::text FROM unnest(ARRAY['int', 'pg_catalog.int4', 'VARCHAR(3)', 'float8[]', 'float(4)', '_text', 'char', '"char"', 'timestamp(3) with time zone', 'pg_catalog.trigger', NULL]) t ORDER BY 1;
SELECT '23'::regtype::text, 'jsonb'::regtype::oid, 'timetz'::regtype::text, 'bit varying'::regtype::text, 'regclass'::regtype::text;
SELECT to_regclass(t)::text, t::regclass::text FROM unnest(ARRAY['days', 'days']) t GROUP BY to_regclass(t), t::regclass HAVING to_regclass(t) IS NOT NULL;
SELECT parse_ident('Übung.X')::text;
SELECT 'missing'::regtype;
SELECT to_regtype('missing')::text, to_regtype('public.int4')::text, 99999999::regtype::text, format_type(99999999, NULL), format_type(NULL, NULL);
SELECT 'missing'::regnamespace;
SELECT 'PUBLIC'::regnamespace::text, '"public"'::regnamespace::text, 99999999::regnamespace::text, pg_get_userbyid(99999999)::text;

-- Offsets of window frames.
SELECT count(*) OVER (ORDER BY site RANGE NULL PRECEDING) FROM readings;
SELECT count(*) OVER (ORDER BY site GROUPS BETWEEN 1 PRECEDING AND NULL FOLLOWING) FROM readings;
SELECT count(*) OVER (ORDER BY site ROWS NULL PRECEDING) FROM readings;
SELECT count(*) OVER (ORDER BY site * 0.5 RANGE NULL PRECEDING) FROM readings;
SELECT count(*) OVER (ORDER BY at RANGE (SELECT at - at FROM zoned WHERE value > 9) PRECEDING) FROM zoned;
SELECT count(*) OVER (ORDER BY site RANGE (SELECT 1) PRECEDING) FROM readings ORDER BY ts;

-- NULLs in a correlated IN, ANY or ALL that has a scalar subquery or a volatile function.
SELECT site IN (SELECT site FROM readings WHERE r.ts > (SELECT max(total) FROM days)) FROM readings r ORDER BY ts;
SELECT ts FROM readings r WHERE small NOT IN (SELECT site FROM readings o WHERE o.ts <= r.ts AND random() < 2) ORDER BY ts;
SELECT small = ALL (SELECT site FROM readings o WHERE o.ts = r.ts AND o.ts > (SELECT min(total) FROM days)) FROM readings r ORDER BY ts;
SELECT small <> ALL (ARRAY[site, (SELECT max(total) FROM days)]) FROM readings ORDER BY ts;
SELECT count(*) NOT IN (SELECT site FROM readings WHERE r.site > (SELECT min(site) FROM readings)) FROM readings r GROUP BY site ORDER BY site;
SELECT lag(site) OVER (ORDER BY ts) IN (SELECT site FROM readings o WHERE o.ts > r.ts AND random() < 2) FROM readings r ORDER BY ts;
SELECT small + 1 > ANY (SELECT site FROM readings o WHERE o.site <> r.site AND random() < 2) FROM readings r GROUP BY site, small + 1 ORDER BY site, small + 1;
SELECT small = ANY ((SELECT array_agg(site) FROM readings o WHERE o.ts < r.ts)::integer[]) FROM readings r ORDER BY ts;

-- Aggregates, window functions and volatile calls in the array of ANY or ALL.
SELECT 1 < ANY (ARRAY[count(*)]), count(*)::text LIKE ANY (ARRAY['1']) FROM readings;
SELECT 1 = ALL (ARRAY[count(*), sum(1)]) FROM readings GROUP BY site ORDER BY site;
SELECT value > ALL (ARRAY[lag(value) OVER w, lead(value) OVER w]), 2 = ANY (array_agg(site) OVER w) FROM readings WINDOW w AS (ORDER BY ts) ORDER BY ts;
SELECT lag(label) OVER (ORDER BY ts) NOT LIKE ALL (ARRAY['a%', 'b%']), (SELECT label) ILIKE ANY (ARRAY['A%', NULL]) FROM readings ORDER BY ts;
SELECT lower(label) LIKE ANY (ARRAY['a%']), 'a' <= ANY (ARRAY[lower(label)]) FROM readings GROUP BY lower(label) ORDER BY lower(label);
SELECT count(*) BETWEEN 4000 AND 6000 FROM generate_series(1, 10000) WHERE 0 = ANY (ARRAY[floor(random() * 2)]);
SELECT v = ANY (a), v > ALL (a) FROM (VALUES (1), (2), (NULL)) x(v), (VALUES (1, '{}'::integer[]), (2, NULL), (3, '{1,NULL}'), (4, '{1}')) y(i, a) ORDER BY v, i;

-- Equal intervals that are parsed from text and then negated.
SELECT min(ts - interval '1 month'), min(ts - interval '30 days'), max(ts - (1 || ' month')::interval), max(ts - (30 || ' days')::interval) FROM demand;

-- An uncorrelated volatile subquery is evaluated once, also in a correlated, recursive or guarded query.
SELECT count(DISTINCT (SELECT (SELECT random()) WHERE i > 0)), count(DISTINCT (SELECT ARRAY(SELECT random()) WHERE i > 0)) FROM generate_series(1, 50) i;
SELECT count(DISTINCT (WITH sample AS (SELECT random() AS x) SELECT x FROM sample WHERE i > 0)), count(DISTINCT (SELECT random() WHERE i > 0)) FROM generate_series(1, 50) i;
SELECT count(*), count(DISTINCT i / 50) FROM generate_series(0, 999) i WHERE EXISTS (SELECT 1 FROM (SELECT k FROM generate_series(0, 19) k ORDER BY random() LIMIT 1) s WHERE k = i / 50);
SELECT count(i % 7 > 0 AND ln(i % 7) > 1), count(DISTINCT i / 50) FROM generate_series(0, 999) i WHERE i >= 0 AND i / 50 = (SELECT k FROM generate_series(0, 19) k ORDER BY random() LIMIT 1);
WITH RECURSIVE steps(i, x) AS (SELECT 1, 2::float8 UNION ALL SELECT i + 1, (SELECT random()) FROM steps WHERE i < 5) SELECT count(DISTINCT x) FROM steps;
SELECT count(*) FROM (SELECT site + (SELECT random()) FROM readings GROUP BY site + (SELECT random())) sites;

-- An unused aggregate in a correlated subquery.
SELECT (SELECT sum(m) FROM (SELECT max(o.ts) AS m, count(*) AS n FROM readings o WHERE o.ts < r.ts) q) FROM readings r ORDER BY ts;

-- Each volatile subquery has its own values, and is evaluated once for an outer row.
SELECT (SELECT (SELECT x * 0 + 1 FROM random() x) + (SELECT x * 0 + 5 FROM random() x) WHERE ts > 0) FROM readings ORDER BY ts;
SELECT (SELECT (SELECT * FROM random()) = (SELECT * FROM random()) WHERE ts > 0) FROM readings ORDER BY ts;
SELECT count(*) FROM generate_series(1, 200) i WHERE 1 NOT IN (SELECT nullif(k, 2) FROM generate_series(1, 2) k WHERE i > 0 ORDER BY random() LIMIT 1);
