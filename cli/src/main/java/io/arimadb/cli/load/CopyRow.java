package io.arimadb.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.DateTimes;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.TableSchema;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row in the binary format of COPY. A null field is NULL. */
record CopyRow(TableSchema schema, List<@Nullable ByteBuffer> fields) {
    /** Returns null at the trailer. */
    static @Nullable CopyRow readRow(DataInput input, TableSchema schema) throws IOException {
        int fieldCount = input.readShort();
        if (fieldCount < 0) {
            return null;
        }
        List<@Nullable ByteBuffer> fields = new ArrayList<>(fieldCount);
        for (int index = 0; index < fieldCount; index++) {
            int length = input.readInt();
            byte[] bytes = new byte[Math.max(0, length)];
            input.readFully(bytes);
            fields.add(length < 0 ? null : ByteBuffer.wrap(bytes));
        }
        return new CopyRow(schema, fields);
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each field wraps a whole array.
    void writeTo(DataOutput output) throws IOException {
        output.writeShort(fields.size());
        for (ByteBuffer field : fields) {
            output.writeInt(field == null ? -1 : field.limit());
            if (field != null) {
                output.write(field.array());
            }
        }
    }

    long getKey() {
        ByteBuffer field = requireNonNull(fields.get(schema.timeColumnIndex()));
        return switch (schema.getTimeColumn().type()) {
            case SMALLINT -> field.getShort(0);
            case INTEGER -> field.getInt(0);
            case DATE -> DateTimes.decodeDate(field.getInt(0));
            case TIMESTAMP, TIMESTAMPTZ -> DateTimes.decodeTimestamp(field.getLong(0));
            default -> field.getLong(0);
        };
    }

    List<@Nullable ByteBuffer> selectFields(List<Integer> columns) {
        List<@Nullable ByteBuffer> selected = new ArrayList<>(columns.size());
        columns.forEach(column -> selected.add(fields.get(column)));
        return selected;
    }

    /** Returns a 64-bit hash of the key and {@code columns}, in which NULL differs from every value. */
    long hashKeyAndFields(List<Integer> columns) {
        Hasher hasher = Hashing.sipHash24().newHasher().putLong(getKey());
        for (ByteBuffer field : selectFields(columns)) {
            if (field == null) {
                hasher.putInt(-1);
            } else {
                hasher.putInt(field.limit()).putBytes(field.duplicate());
            }
        }
        return hasher.hash().asLong();
    }

    /** Returns whether a floating-point {@code column} holds a number that is no integer. */
    boolean hasFraction(int column) {
        ByteBuffer field = fields.get(column);
        double value = field == null ? 0 : field.limit() == Float.BYTES ? field.getFloat(0) : field.getDouble(0);
        return Double.isFinite(value) && value != Math.rint(value);
    }

    String formatField(int column) {
        ByteBuffer field = fields.get(column);
        PgType type = ColumnTypes.toPgType(schema.columns().get(column).type());
        return field == null ? "NULL" : type.formatText(type.decodeBinary(field.duplicate()), ZoneOffset.UTC);
    }
}
