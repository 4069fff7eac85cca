-- The times surround clock changes in Melbourne, Berlin and New York, month ends, and the leap day.
SET TIME ZONE 'UTC';
CREATE TABLE samples (ts timestamptz, lt timestamp, d date, id integer, k integer, n bigint, s smallint, v double precision,
    f real, price numeric, note text, ok boolean);
INSERT INTO samples
SELECT start + step * interval '30 minutes', (start AT TIME ZONE 'Australia/Melbourne') + step * interval '20 minutes',
    CASE WHEN id % 13 <> 0 THEN start::date + step END, id, nullif(id * 7 % 11 - 4, 6), nullif(id % 17, 3) * 1009::bigint - 5000,
    nullif(id * 37 % 300, 74), CASE WHEN id % 9 <> 4 THEN (id * 7919 % 400)::float8 / 8 - 20 END, nullif(id % 23, 5)::float8 / 10,
    nullif(id * 31 % 100, 62) * 0.05 - 1, (ARRAY['north', 'South 12', ' east side', 'Wést', NULL, '', 'a_b%c,d'])[id % 7 + 1],
    CASE WHEN id % 5 <> 0 THEN id % 3 = 0 END
FROM unnest(ARRAY['2024-04-06 14:30+00', '2024-10-05 15:00+00', '2024-03-30 23:30+00', '2024-11-03 04:30+00', '2024-01-31 11:07:09.25+00',
        '2024-02-28 22:59:59.999999+00', '1999-12-31 22:30+00']::timestamptz[]) WITH ORDINALITY AS starts(start, number),
    generate_series(0, 5) AS step, LATERAL (SELECT (number * 6 + step)::integer AS id) AS ids;
CREATE TABLE sites (site integer, k integer, name text, factor double precision);
INSERT INTO sites VALUES (1, 1, 'north', 0.5), (2, -3, NULL, 2), (3, NULL, 'Wést', NULL), (4, 1, 'other', -1.25), (5, 99, '', 0);
