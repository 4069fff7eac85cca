package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.fragment.FrameLoader;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.copy.CopyOptions;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.sql.copy.ColumnarLoader;
import io.arimadb.sql.copy.CopyLoader;
import io.arimadb.sql.copy.CopyWriter;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.List;

/** Runs COPY. */
public record CopyCommands(
        QueryEngine engine, QueryContext context, ClientChannel channel, FairExecutor executor, MemoryBudget budget) {
    public String copyIn(Statement.CopyIn copy) {
        Transaction transaction = context.getTransaction();
        ColumnSelection selection = ColumnSelection.of(
                transaction.getWritableSchema(copy.tableName(), Privilege.INSERT), copy.columnNames());
        if (copy.options().format == CopyOptions.Format.COLUMNAR) {
            return "COPY " + copyFramesIn(copy.tableName(), selection);
        }
        try (var reservation = budget.openReservation(context.getUserIdentity(), "COPY FROM")) {
            CopyLoader loader = new CopyLoader(
                    copy.tableName(),
                    selection,
                    copy.options(),
                    context.getTimeZone(),
                    executor,
                    reservation,
                    rows -> transaction.append(copy.tableName(), rows));
            long rowCount = loader.loadRows(channel.startCopyIn(
                    copy.options().isBinary(), selection.columnIndexes().size()));
            transaction.checkKeys(copy.tableName());
            return "COPY " + rowCount;
        }
    }

    private long copyFramesIn(String tableName, ColumnSelection selection) {
        Transaction transaction = context.getTransaction();
        TableSchema schema = selection.schema();
        if (!selection.columnIndexes().equals(schema.listColumnIndexes())) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "COPY format columnar takes all columns of the table, in their order");
        }
        try (FrameLoader loader = new FrameLoader(
                transaction,
                tableName,
                schema,
                purpose -> budget.openReservation(context.getUserIdentity(), purpose))) {
            return ColumnarLoader.loadFrames(
                    channel.startCopyIn(true, schema.columns().size()), loader);
        }
    }

    /** Sends the rows in storage order, without the query engine. */
    public String copyTableOut(Statement.CopyTableOut copy) {
        try (ReadView view = context.getTransaction().openView()) {
            TableSchema schema = view.getTable(copy.tableName()).schema();
            ColumnSelection selection = ColumnSelection.of(
                    schema,
                    copy.columnNames().isEmpty()
                            ? Lists.transform(TableColumns.getVisibleColumns(schema), Column::name)
                            : copy.columnNames());
            List<ResultColumn> columns = selection.getColumns().stream()
                    .map(column -> new ResultColumn(column.name(), ColumnTypes.toPgType(column.type())))
                    .toList();
            ScanRequest request = new ScanRequest(
                    copy.tableName(),
                    selection.columnIndexes(),
                    KeyRange.ALL,
                    ScanRequest.RowOrder.UNORDERED,
                    ScanRequest.NO_LIMIT);
            try (var scan = context.scanRows(view, request)) {
                CopyWriter writer = CopyWriter.startCopy(channel, columns, copy.options(), context.getTimeZone());
                long rowCount = 0;
                for (RowBatch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                    Blocking.checkInterrupted();
                    writer.writeBatch(batch);
                    rowCount += batch.getRowCount();
                }
                writer.finishCopy();
                return "COPY " + rowCount;
            }
        }
    }

    public String copyQueryOut(Statement.CopyQueryOut copy) {
        PreparedQuery query = engine.prepare(copy.query().sql(), List.of(), context);
        Plan.checkNoParameters(query.getParameterTypes());
        try (var cursor = query.execute(List.of(), context)) {
            CopyWriter writer =
                    CopyWriter.startCopy(channel, query.getColumns(), copy.options(), context.getTimeZone());
            long rowCount = 0;
            for (; cursor.next(); rowCount++) {
                Blocking.checkInterrupted();
                writer.writeRow(cursor::getValue);
            }
            writer.finishCopy();
            return "COPY " + rowCount;
        }
    }
}
