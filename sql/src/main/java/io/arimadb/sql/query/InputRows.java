package io.arimadb.sql.query;

import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;

/** Rows that a statement gives to one of its queries. */
public record InputRows(TableSchema schema, RowBatch rows) {}
