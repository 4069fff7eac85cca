-- Models whose time zone or interval release 0.5.2 inferred. The forecasts of "days" cross a clock change.
\set days days_ :suffix
\set jittered jittered_ :suffix
CREATE TABLE :days AS
  SELECT (timestamp '2023-01-01' + i * interval '1 day') AT TIME ZONE 'Europe/Berlin' AS ts, sin(i) + cos(i * i) AS mw
  FROM generate_series(0, 430) AS s(i);
SELECT * FROM arima_fit(:'days', 'mw', '(1,0,0); (1,0,0)(0,1,1)[7]');
CREATE TABLE :jittered AS
  SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' + (i * 37 % 29 - 14) * interval '1 minute' AS ts, sin(i) + cos(i * i) AS mw
  FROM generate_series(0, 500) AS s(i) WHERE i % 53 <> 7;
SELECT * FROM arima_fit(:'jittered', 'mw', '(1,0,1)');
