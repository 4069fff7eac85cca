# Prints one line for each held-out case: name, period, horizon, auto.arima's mean absolute error, and the values.
# Arguments: the indexes of the origins, then the packages whose time series are used.
suppressMessages(library(forecast))
arguments <- commandArgs(trailingOnly = TRUE)
origin_indexes <- as.integer(strsplit(arguments[1], ",")[[1]])
max_row_count <- 600

print_cases <- function(name, series) {
  period <- if (frequency(series) %in% c(4, 12)) frequency(series) else 1
  horizon <- if (period == 12) 12 else 8
  for (origin_index in origin_indexes) {
    row_count <- length(series) - origin_index * horizon
    if (row_count < max(30, 4 * period)) next
    training <- tail(as.numeric(series)[1:row_count], max_row_count)
    held_out <- as.numeric(series)[row_count + 1:horizon]
    predicted <- forecast(auto.arima(ts(training, frequency = period)), h = horizon)$mean
    cat(name, period, horizon, sprintf("%.17g", c(mean(abs(predicted - held_out)), training, held_out)), sep = ",")
    cat("\n")
  }
}

for (package in arguments[-1]) {
  datasets <- new.env()
  data(list = unique(sub(".*\\((.*)\\)", "\\1", data(package = package)$results[, "Item"])), package = package, envir = datasets)
  for (name in ls(datasets)) {
    dataset <- get(name, datasets)
    if (!is.ts(dataset)) next
    for (column in seq_len(min(NCOL(dataset), 7))) {
      series <- if (is.matrix(dataset)) dataset[, column] else dataset
      if (!anyNA(series) && length(unique(series)) > 2) print_cases(paste0(name, "_", column), series)
    }
  }
}
