-- Several inserts give several blocks. Each row of the first one is repeated once, with another quality.
SET TIME ZONE 'Australia/Melbourne';
CREATE TABLE fragment_readings (ts timestamptz, meter integer, kwh double precision, quality text, total bigint, price numeric, ratio real);
CREATE TABLE fragment_source AS
SELECT timestamptz '2024-04-05 00:00+00' + i / 60 * interval '30 minutes' AS ts, i % 60 AS meter, i,
    CASE WHEN i % 41 <> 0 THEN (i * 7919 % 997)::float8 / 8 - 3 END AS kwh,
    (ARRAY['A', 'A', 'F', 'E', NULL, 'Ａ', '😀'])[i * 31 % 7 + 1] AS quality
FROM generate_series(0, 17999) AS i;
INSERT INTO fragment_readings SELECT ts, meter, kwh, quality, 9000000000000000000 - i, i % 90 * 0.05, i % 8 FROM fragment_source WHERE i % 3 = 0;
INSERT INTO fragment_readings SELECT ts, meter, kwh, quality, -i, NULL, NULL FROM fragment_source WHERE i % 3 = 1;
INSERT INTO fragment_readings SELECT ts, meter, kwh, quality, NULL, 0.1, 0.5 FROM fragment_source WHERE i % 3 = 2;
INSERT INTO fragment_readings SELECT ts, meter, kwh + 1, 'S', 7, 1, 1 FROM fragment_source WHERE i % 3 = 0 AND i < 9000;
DELETE FROM fragment_readings WHERE ts BETWEEN '2024-04-06 00:00+00' AND '2024-04-06 03:00+00';
CREATE TABLE fragment_meters AS SELECT i AS meter, 'feeder ' || nullif(i % 6, 5) AS feeder, i % 3 AS station FROM generate_series(2, 70) AS i;
CREATE TABLE fragment_weather AS
SELECT timestamptz '2024-04-05 00:00+00' + i / 3 * interval '1 hour' AS ts, i % 3 AS station, (i % 29)::float8 AS temperature
FROM generate_series(0, 399) AS i;
