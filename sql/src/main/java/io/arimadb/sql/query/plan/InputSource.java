package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.stream.Stream;

/** The {@link InputRows} that the session has under {@code name} when the query runs. */
record InputSource(String name, TableSchema schema) implements Source {
    @Override
    public List<ResultColumn> getColumns() {
        return TableColumns.getResultColumns(schema);
    }

    @Override
    public List<SqlType> getTypes() {
        return Lists.transform(schema.columns(), TableSource::getSqlType);
    }

    @Override
    public ScanSource open(Execution execution) {
        RowBatch rows = requireNonNull(
                        execution.getScope().getContext().getInputRows().get(name))
                .rows();
        return new ScanSource(
                getColumns(),
                rows.getRowCount(),
                columnIndexes -> Scan.ofBatches(Stream.of(rows.selectColumns(columnIndexes))));
    }
}
