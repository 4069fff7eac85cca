# Prints one line for each held-out case: name, period, horizon, auto.arima's mean absolute error, and the values.
# Arguments: the indexes of the origins, then the packages whose time series are used.
suppressMessages(library(forecast))
arguments <- commandArgs(trailingOnly = TRUE)
origin_indexes <- as.integer(strsplit(arguments[1], ",")[[1]])
max_row_count <- 600

format_case <- function(name, series, origin_index) {
  period <- if (frequency(series) %in% c(4, 12)) frequency(series) else 1
  horizon <- if (period == 12) 12 else 8
  row_count <- length(series) - origin_index * horizon
  if (row_count < max(30, 4 * period)) return(character())
  training <- tail(as.numeric(series)[1:row_count], max_row_count)
  held_out <- as.numeric(series)[row_count + 1:horizon]
  predicted <- forecast(auto.arima(ts(training, frequency = period)), h = horizon)$mean
  numbers <- sprintf("%.17g", c(mean(abs(predicted - held_out)), training, held_out))
  paste(c(name, period, horizon, numbers), collapse = ",")
}

series_by_name <- list()
for (package in arguments[-1]) {
  datasets <- new.env()
  data(list = unique(sub(".*\\((.*)\\)", "\\1", data(package = package)$results[, "Item"])), package = package, envir = datasets)
  for (name in ls(datasets)) {
    dataset <- get(name, datasets)
    if (!is.ts(dataset)) next
    for (column in seq_len(min(NCOL(dataset), 7))) {
      series <- if (is.matrix(dataset)) dataset[, column] else dataset
      if (!anyNA(series) && length(unique(series)) > 2) series_by_name[[paste0(name, "_", column)]] <- series
    }
  }
}

# The environment variable MC_CORES sets the number of processes.
cases <- expand.grid(name = names(series_by_name), origin_index = origin_indexes, stringsAsFactors = FALSE)
writeLines(unlist(parallel::mcmapply(
  format_case, cases$name, series_by_name[cases$name], cases$origin_index, SIMPLIFY = FALSE, mc.preschedule = FALSE)))
