-- One query per line. create-fixture records the results, so a change needs a new fixture.
SELECT table_name, owner, time_column, version FROM arimadb_tables WHERE table_name NOT LIKE 'pending%' ORDER BY 1
SELECT * FROM demand_snapshot ORDER BY ts
SELECT * FROM typed_snapshot ORDER BY day
SELECT * FROM demand_log ORDER BY ts
SELECT * FROM typed_log ORDER BY day
SELECT fit_id, search_id, owner, request_id, source_table, value_column, snapshot_version, time_from, time_to, on_duplicate, on_gap, submitted_at, finished_at FROM arima_fits WHERE coalesce(request_id, '') NOT IN ('pending_log', 'partial') ORDER BY fit_id
SELECT fit_id, model, status, error, rank, row_count, gap_count, at_boundary, iteration_count, pass_count, chunk_count FROM arima_fits WHERE coalesce(request_id, '') NOT IN ('pending_log', 'partial') ORDER BY fit_id
SELECT fit_id, ar_params, ma_params, mean, seasonal_ar_params, seasonal_ma_params, ar_std_errors, ma_std_errors, mean_std_error, seasonal_ar_std_errors, seasonal_ma_std_errors, residual_variance, log_likelihood, aic, bic FROM arima_fits WHERE coalesce(request_id, '') NOT IN ('pending_log', 'partial') ORDER BY fit_id
SELECT fit_id, pass, iteration, chunks_merged, rows_merged, sum_of_squares FROM arima_iterations WHERE fit_id IN (SELECT fit_id FROM arima_fits WHERE coalesce(request_id, '') NOT IN ('pending_log', 'partial')) ORDER BY 1, 2
