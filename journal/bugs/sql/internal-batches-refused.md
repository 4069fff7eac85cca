# Internal limits refused ordinary writes

**Found by** a model that tested 0.6.0. Each statement failed with `54000`, for a limit that no page documents.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `keys_lookup_table_update_refused` | A batch held all selected rows of a key, up to 32 MiB, and a lookup table has one key | Beyond 5 MiB, `LargeKeyMatcher` spools the key's selected and stored rows under a hash of their values, and merges them | `LookupTableTest.updatesAllRowsOfALargeTableWithoutAPrimaryKey`, `deletesManyEqualRowsThatAJoinSelectsTwice` |
| The same, for DO NOTHING or a join that repeats one primary key | The same limit | A full batch drops its repeated keys | `PrimaryKeyTest.doNothingTakesTheFirstOfVeryManyRowsOfOneKey` |
| `keys_upsert_of_wide_rows_refused` | The proposed rows sized a batch, and its stored rows were limited to 32 MiB | DO UPDATE runs for each 8 MiB of stored rows | `PrimaryKeyTest.upsertsANarrowColumnOfWideRows` |
| Found while fixing that: a DO UPDATE that gave 100,000 narrow rows a text of 10 KB ended a coordinator with a heap of 512 MiB | The updated rows of a batch were collected | They are spooled as the query returns them | `FragmentMemoryTest.upsertsValuesThatAreFarWiderThanTheProposedOnes` |
| `keys_wide_table_update_refused` | The old and the new row formed one schema, which had the limit of a table | Only the statement that creates a table checks 1,600 columns. Any schema can have twice that | `WriteStatementTest.changesATableOfTheMostColumns` |

**Cost.** A key with over 5 MiB of selected rows sorts them and its stored rows once more, in temporary blocks if they exceed a write buffer.
Workers of release 0.6.0 cannot read a spooled block of over 1,600 columns, so during an upgrade from it, such a statement still fails if its rows exceed a write buffer (inferred).
