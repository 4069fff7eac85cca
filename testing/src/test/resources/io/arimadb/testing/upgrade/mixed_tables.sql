-- The tables that the earlier release creates for mixed_queries.sql. One statement per line.
SELECT * FROM arima_generate('plain', 12000, ar => ARRAY[0.5, -0.3], d => 1, ma => ARRAY[0.4], seed => 1, shuffle => true)
SELECT * FROM arima_generate('seasonal', 6000, ar => ARRAY[0.6], ma => ARRAY[0.3], shape => 'load', seed => 2)
SELECT * FROM arima_generate('short', 500, ar => ARRAY[0.6], ma => ARRAY[0.3], mean => 10, seed => 3)
SELECT * FROM arima_generate('meters', 4000, series_count => 10, ar => ARRAY[0.6], ma => ARRAY[0.3], mean => 10, seed => 4)
CREATE TABLE weather AS SELECT ts, value AS temperature FROM plain WHERE ts < 6100
CREATE TABLE meter_weather AS SELECT DISTINCT ts, (ts / 1800 * 37 % 101)::float8 AS temperature FROM meters
CREATE TABLE dropped AS SELECT * FROM short
DROP TABLE dropped
