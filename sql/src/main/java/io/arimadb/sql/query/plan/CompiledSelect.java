package io.arimadb.sql.query.plan;

import io.arimadb.sql.query.ResultColumn;
import java.util.List;

/** A query in DuckDB's dialect, whose tables are all {@link Source}s. */
record CompiledSelect(String sql, List<ResultColumn> columns) {}
