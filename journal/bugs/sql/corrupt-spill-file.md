# A corrupt spill file changed a query's result

**Found by** a model that tested disk faults, and overwrote bytes in a coordinator's temporary files while a large query ran.

**Symptom.** The query returned a wrong result without an error.

**Cause.** DuckDB has no checksums in its temporary files.

**Fix.** It encrypts them with AES-GCM, whose tag it checks on each read. A mismatch fails the query with `XX001`. The only cipher in the Java build needs `force_mbedtls_unsafe`, because its random numbers are not fit
for secrecy, which these files did not have before either. The fast cipher is in an extension that Maven Central lacks.

**Test.** `SpillIntegrityTest`, which fails without the fix.

**Other spill files.** A model that tested this fix flipped a bit in the file of an idle `_each` cursor, and got wrong forecasts. That file now has a checksum for each batch, in memory, from the same code as the workers' spools (`InputStackTest`).
`arimadb load` verifies its file of a clock change before it maps it (`SpillBufferTest`). Each costs one CRC-32C of the bytes written and read.

**Cost.** High for a query that spills much: about 20 s of one core for each GB that is written or read. Filling and summing a table of 480 MB under a limit of 200 MiB took 15.5 s against 1.6 s, in one run on a busy machine.
Queries within 1 GiB, and those that run on the workers, are unaffected.
