# A workbook's 1.1 is read as 1.1000000000000001

Found by a model testing the loader. Case: `loader_workbook_17_digits`. `--where feeder=1.1` omitted that feeder's rows without a notice, and `--replace --series-columns feeder` added a second series.

Cause: Excel writes a cell's double with up to 17 digits, and the loader used that text.

Fix: `WorkbookCells` gives a fraction of more than 15 digits as the shortest decimal of its double. Integers keep all digits.

Test: `WorkbookTest.readsFractionsAsTheShortestDecimalOfTheirDouble`.
