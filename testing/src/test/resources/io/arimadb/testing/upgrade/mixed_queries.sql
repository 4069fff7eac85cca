-- Each statement must give the same result on every mixture of two releases. One statement per line.
-- :model stands for the columns of a fit. The tables named new_* have no cached chunk or summary.
SET min_fragment_rows = 1000
CREATE TABLE new_plain AS SELECT * FROM plain WHERE ts >= 100
CREATE TABLE new_gaps AS SELECT * FROM seasonal WHERE ts % 97 <> 5 AND ts NOT BETWEEN 2000 AND 2060
CREATE TABLE new_short AS SELECT * FROM short WHERE ts % 61 <> 5
CREATE TABLE new_meters (series_id bigint, ts bigint, value double precision, PRIMARY KEY (series_id, ts))
INSERT INTO new_meters SELECT * FROM meters WHERE series_id <= 7 AND (series_id % 2 = 0 OR ts / 1800 % 53 <> 7)
INSERT INTO new_meters SELECT series_id, ts, value + 1 FROM meters WHERE series_id >= 6 ON CONFLICT (series_id, ts) DO UPDATE SET value = excluded.value
INSERT INTO new_meters SELECT series_id, ts, 0 FROM meters WHERE series_id = 2 ON CONFLICT DO NOTHING
UPDATE new_meters SET value = value * 2 WHERE series_id = 3
DELETE FROM new_meters WHERE series_id = 9
SELECT * FROM new_meters ORDER BY series_id, ts
SELECT ts % 7, count(*), sum(ts), min(value), max(value) FROM new_plain WHERE value <> 0 GROUP BY 1 ORDER BY 1
SELECT series_id, count(*), max(temperature * value) FROM new_meters JOIN meter_weather USING (ts) GROUP BY 1 ORDER BY 1
SELECT ts, value FROM plain ORDER BY value DESC LIMIT 5
SELECT :model FROM arima_fit('plain', 'value', '(0..2,1,1)') ORDER BY fit_id
SELECT :model FROM arima_fit('new_plain', 'value', '(1..3,1,0..2)') ORDER BY fit_id
SELECT :model FROM arima_fit('new_plain', 'value', '(2,1,1)', method => 'ml') ORDER BY fit_id
SELECT :model FROM arima_fit('new_plain', 'value', '(2,1,1)', initial_values => 'zero') ORDER BY fit_id
SELECT :model FROM arima_fit('seasonal', 'value', '(1,0,1)(0,1,1)[48]; (1,0,0)(1,0,0)[48](0,1,1)[336]') ORDER BY fit_id
SELECT :model FROM arima_fit('new_gaps', 'value', '(1,0,1); (2,1,1); (1,0,0)(0,1,1)[48]') ORDER BY fit_id
SELECT :model FROM arima_fit('new_gaps', 'value', '(1,0,1)', on_gap => 'draw') ORDER BY fit_id
SELECT :model FROM arima_fit('new_gaps', 'value', '(1,0,1)', on_gap => 'bridge') ORDER BY fit_id
SELECT :model FROM arima_fit('seasonal', 'value', '(1,0,1)', regressors => ARRAY['temperature'], regressor_table => 'weather', fourier => '48:2') ORDER BY fit_id
SELECT :model FROM arima_fit('new_gaps', 'value', '(1,0,0)', fourier => '48:2') ORDER BY fit_id
SELECT :model FROM arima_fit('short', 'value', '(0..2,0..1,0..2); (1,0,0)(0,1,1)[12]') ORDER BY fit_id
SELECT :model FROM arima_fit('short', 'value', '(1..2,0,1)', method => 'ml') ORDER BY fit_id
SELECT :model FROM arima_fit('new_short', 'value', '(1..2,0..1,1); (1,0,0)(0,1,1)[12]') ORDER BY fit_id
SELECT :model FROM arima_fit('new_meters', 'value', '(1,0,0..1)', series_mode => 'pool') ORDER BY fit_id
SELECT :model FROM arima_fit('meters', 'value', '(1,0,0..1)', series_mode => 'pool') ORDER BY fit_id
SELECT :model FROM arima_fit('new_meters', 'value', '(1,0,0..1)', series_mode => 'concatenate') ORDER BY fit_id
SELECT :model FROM arima_fit('new_meters', 'value', '(1,0,1)', series_ids => ARRAY[5]) ORDER BY fit_id
SELECT series_count, failed_series_count FROM arima_fit_each('new_meters', 'value', '(1..2,0,0..1); (1,0,0)(0,1,1)[12]', output_table => 'new_models')
SELECT series_id, :model FROM new_models ORDER BY series_id, order_number
SELECT series_id, step, forecast FROM arima_forecast_each('new_models', steps => 3) ORDER BY series_id, step
SELECT series_count, failed_series_count FROM arima_fit_each('meters', 'value', '(1,0,1)', output_table => 'new_regressions', regressors => ARRAY['temperature'], regressor_table => 'meter_weather')
SELECT series_id, :model FROM new_regressions ORDER BY series_id, order_number
SELECT step, forecast FROM arima_forecast((SELECT min(fit_id) FROM arima_fits WHERE source_table = 'seasonal'), 3, from_newest_rows => true)
CREATE TABLE new_dirty AS SELECT timestamp '2024-01-01' + i * interval '1 hour' - (i % 3 + 1) * interval '1 second' AS ts, CASE WHEN i < 1200 THEN 3 * sin(i * i) + sin(1.7 * i * i) ELSE 0 END AS value, sin(i * i) AS x FROM generate_series(1, 1500) i
CREATE TABLE new_hours AS SELECT timestamp '2024-01-01' + i * interval '1 hour' AS ts, sin(i * i) AS x FROM generate_series(0, 1510) i
INSERT INTO new_dirty SELECT ts, NULL, x + 1 FROM new_dirty WHERE x > 0
SELECT :model FROM arima_fit('new_dirty', 'value', '(1,0,0)', regressors => ARRAY['x'])
SELECT :model FROM arima_fit('new_dirty', 'value', '(1,0,0)', regressors => ARRAY['x'], regressor_table => 'new_hours', time_origin => '2024-01-01')
SELECT :model FROM arima_fit('new_dirty', 'value', '(1,0,0)', time_interval => '1 hour, Monday to Friday', time_origin => '2024-01-01', time_to => '2024-02-10 12:00')
SELECT f.* FROM arima_forecast((SELECT fit_id FROM arima_fit('new_dirty', 'value', '(1,0,0)', fourier => '24:1')), 2) f
SELECT table_name FROM arimadb_restore_table('dropped', output_table => 'new_restored')
SELECT * FROM new_restored ORDER BY ts
DROP TABLE new_dirty, new_hours, new_restored, new_plain, new_gaps, new_short, new_meters, new_models, new_regressions
