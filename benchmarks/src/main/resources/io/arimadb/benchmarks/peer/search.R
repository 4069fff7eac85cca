# Fits the orders (0..3,1,0..2) to a file of native doubles. Prints "order seconds log_likelihood" for each.
path <- commandArgs(trailingOnly = TRUE)[1]
values <- readBin(path, "double", file.size(path) / 8)
for (p in 0:3) for (q in 0:2) {
  seconds <- system.time(fit <- arima(values, order = c(p, 1, q), method = "CSS"))[["elapsed"]]
  cat(sprintf("(%d,1,%d) %.3f %.17g\n", p, q, seconds, fit$loglik))
}
