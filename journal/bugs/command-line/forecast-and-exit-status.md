# `forecast` used an older search, and exit statuses were wrong

Case: `loader_forecast_and_exit_status`. Found by a model testing the loader.

`forecast --table` looked for the latest fit of rank 1, so it skipped a failed search and used a running one's best fit so far.
`System.out` hides write errors. Option checks threw the same exception as bad files.

**Fix.** It finds the latest search first, and refuses one that is running or has no model. `Main` checks the output stream, and
`UsageException` gives status 2. `--table public.x` no longer creates a table of that literal name.

**Tests.** `CommandOutcomeTest`.
