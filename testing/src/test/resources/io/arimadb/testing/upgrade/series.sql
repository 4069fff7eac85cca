-- A keyed table with upserts, a regression, a pooled fit, a table of models and restore points.
\set meters meters_ :suffix
\set weather weather_ :suffix
\set models models_ :suffix
\set dropped dropped_ :suffix
\set demand demand_ :suffix
SELECT * FROM arima_generate('source', 2000, series_count => 5, ar => ARRAY[0.6], mean => 10, seed => :seed);
CREATE TABLE :meters (meter text, ts bigint, kwh double precision, PRIMARY KEY (meter, ts));
INSERT INTO :meters SELECT 'meter ' || series_id, ts, value FROM source WHERE series_id < 5;
INSERT INTO :meters SELECT 'meter ' || series_id, ts, value + 1 FROM source WHERE series_id > 3
  ON CONFLICT (meter, ts) DO UPDATE SET kwh = excluded.kwh;
DROP TABLE source;
SELECT * FROM arima_fit_each(:'meters', 'kwh', '(0..1,0,1)', output_table => :'models');
SELECT * FROM arima_fit(:'meters', 'kwh', '(1,0,0)', series_mode => 'pool');

CREATE TABLE :weather AS
  SELECT timestamptz '2024-01-01 00:00+00' + i * interval '1 hour' AS ts, 10 + sin(i * i) AS temperature
  FROM generate_series(0, 1600) AS s(i);
SELECT * FROM arima_fit(:'demand', 'mw', '(1,0,1)', regressors => ARRAY['temperature'], regressor_table => :'weather',
                        fourier => '48:2');

CREATE TABLE :dropped AS SELECT * FROM :demand;
DROP TABLE :dropped;
