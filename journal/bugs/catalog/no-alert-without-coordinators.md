# No alert fired while all coordinators were down

**Found by** a model that checked the documents against the product: `contracts_no_alert_without_coordinators.py`.

**Cause.** Every critical rule compared a coordinator's metric, and Prometheus removes the series of a failed scrape.

**Fix.** `ArimadbCoordinatorsDown` fires for a job of this database without any `arimadb_leader`. A rule on `up == 0` cannot tell its jobs from others.

**Test.** `bin/test` evaluates the rule with `promtool` on `alert-rules-test.yml`.

**Cost.** If all nodes of one of several clusters stay down for a day, its alert ends.
