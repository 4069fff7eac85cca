# A regressor that one series did not use left it without a model

**Found by** a model that tried public bug reports on 0.6.0: `reports_unused_regressor_drops_series`. A meter that was installed after the only holiday failed with the advice to remove the regressor, which changes all series.

**Fix.** From estimator version 3, `arima_fit_each` omits the last column of each linear dependency among the terms and the mean, for each differencing, and warns. The column keeps its index, and its products
become those of the identity (`GramMatrix.omitColumns`), so no task or stored format changes. `'auto'` omits what no order can estimate, and screens the differencings on the other columns.

A search of one series still fails, since its caller can remove the column. So do Fourier terms that depend only on each other and the mean: without the highest harmonics, the rest would extrapolate like a polynomial.

**Test.** `RegressionEachTest.seriesThatStartsAfterTheOnlyHolidayGetsAModel` and `regressorsThatASeriesDoesNotDetermineAreOmitted`.

**Cost.** None. It reads the products that least squares needs anyway.
