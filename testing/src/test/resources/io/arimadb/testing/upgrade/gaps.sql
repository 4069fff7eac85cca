-- Objects that need release 0.2.0. The table "gaps" lacks single readings, a whole day, and a reading near its end.
\set gaps gaps_ :suffix
\set analyst analyst_ :suffix
SELECT * FROM arima_generate('source', row_count => 3000, ar => ARRAY[0.6], ma => ARRAY[0.3], shape => 'load', seed => :seed);
CREATE TABLE :gaps AS
  SELECT timestamptz '2024-01-01 00:00+00' + ts * interval '30 minutes' AS ts, CASE WHEN ts <> 2997 THEN value END AS mw
  FROM source WHERE ts % 97 <> 50;
DROP TABLE source;
DELETE FROM :gaps WHERE ts >= '2024-01-20 00:00+00' AND ts < '2024-01-21 00:00+00';
GRANT INSERT ON :gaps TO :analyst;
SELECT * FROM arima_fit(:'gaps', 'mw', '(1,0,1); (1,1,1); (1,0,0)(0,1,1)[48]');
SELECT * FROM arima_fit(:'gaps', 'mw', '(1,0,1); (1,0,1)(0,1,1)[48]', on_gap => 'interpolate');
SELECT * FROM arima_fit(:'gaps', 'mw', '(1,0,1)', on_gap => 'ignore');
SELECT * FROM arima_fit(:'gaps', 'mw', '(1,0,1)', on_gap => 'consecutive');
