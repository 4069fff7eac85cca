# A number in a directory's name was read with the file's decimal separator

**Found by** a model that tested the new partition columns. Under `lat=52.520/`, a file with decimal commas stored 52520. Under `lat=52.5/`, an ambiguous reading `1,234` was stored as 1234 instead of being refused.

**Cause.** `CellConverter` treated a partition column as the file's own, both to detect the separator and to convert.

**Fix.** A directory's number has a decimal point, and is no evidence of the file's convention. No cost was measured.

**Test.** `PartitionedFilesTest.numberOfADirectoryIsIndependentOfTheDecimalSeparatorOfTheFile`.
