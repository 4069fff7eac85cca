-- As queries.sql, for the objects of series.sql.
SELECT * FROM meters_snapshot ORDER BY meter, ts
SELECT * FROM meters_log ORDER BY meter, ts
SELECT series_id, model, rank, ar_params, ma_params, mean, log_likelihood FROM models_snapshot ORDER BY series_id, order_number
SELECT series_id, step, time, round(forecast::numeric, 8) FROM arima_forecast_each('models_log', steps => 3) ORDER BY 1, 2
SELECT fit_id, regressor_table, fourier, regressor_names, regressor_params, regressor_std_errors FROM arima_fits WHERE fourier IS NOT NULL ORDER BY 1
SELECT fit_id, source_table, series_mode FROM arima_fits WHERE series_mode IS NOT NULL ORDER BY 1
