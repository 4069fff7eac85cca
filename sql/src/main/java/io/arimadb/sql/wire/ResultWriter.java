package io.arimadb.sql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.command.Result;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.protocol.ServerMessage;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.session.Portal;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Writes the messages that describe and carry a statement's result. */
record ResultWriter(MessageWriter output) {
    private static final int NO_TYPE_MODIFIER = -1;

    void writeParameterDescription(List<PgType> types) {
        output.beginMessage(ServerMessage.PARAMETER_DESCRIPTION).writeShort(types.size());
        types.forEach(type -> output.writeInt(type.getOid()));
        output.endMessage();
    }

    /** Writes RowDescription, or NoData if {@code columns} is null. */
    void writeRowDescription(@Nullable List<ResultColumn> columns, IntPredicate isBinaryColumn) {
        if (columns == null) {
            output.beginMessage(ServerMessage.NO_DATA).endMessage();
            return;
        }
        SqlLimits.checkLimit("result column count", columns.size(), Short.MAX_VALUE);
        output.beginMessage(ServerMessage.ROW_DESCRIPTION).writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            ResultColumn column = columns.get(index);
            output.writeString(column.name());
            output.writeInt(0).writeShort(0); // The source table and column are not identified.
            output.writeInt(column.type().getOid()).writeShort(column.type().getLength());
            output.writeInt(NO_TYPE_MODIFIER).writeShort(isBinaryColumn.test(index) ? 1 : 0);
        }
        output.endMessage();
    }

    /** Writes the rows of {@code result}, if it has any, and returns their count. */
    long writeRows(Portal portal, Result result, ZoneId timeZone) {
        RowCursor rows = result.rows();
        List<ResultColumn> columns = portal.getColumns();
        if (rows == null || columns == null) {
            return 0;
        }
        long rowCount = 0;
        for (; rows.next(); rowCount++) {
            output.beginMessage(ServerMessage.DATA_ROW).writeShort(columns.size());
            for (int index = 0; index < columns.size(); index++) {
                Object value = rows.getValue(index);
                output.writeValue(
                        value == null
                                ? null
                                : encodeValue(
                                        value, columns.get(index).type(), portal.isBinaryColumn(index), timeZone));
            }
            output.endMessage();
        }
        return rowCount;
    }

    private static byte[] encodeValue(Object value, PgType type, boolean isBinary, ZoneId timeZone) {
        return isBinary
                ? type.encodeBinary(value)
                : type.formatText(value, timeZone).getBytes(UTF_8);
    }

    void writeCompletion(Result result, long rowCount) {
        String tag = result.commandTag();
        if (tag.isEmpty()) {
            output.beginMessage(ServerMessage.EMPTY_QUERY_RESPONSE).endMessage();
        } else {
            boolean hasRowCount = result.rows() != null && !tag.equals("SHOW");
            output.beginMessage(ServerMessage.COMMAND_COMPLETE)
                    .writeString(hasRowCount ? tag + ' ' + rowCount : tag)
                    .endMessage();
        }
    }

    void writeParameterStatus(String name, String value) {
        output.beginMessage(ServerMessage.PARAMETER_STATUS)
                .writeString(name)
                .writeString(value)
                .endMessage();
    }
}
