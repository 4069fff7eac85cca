package io.arimadb.sql.query.relation;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The columns of a view or function result, and how to get each one's value from a row object. Immutable. */
public final class RowType<T> {
    private final ImmutableList<Field<T>> fields;

    private record Field<T>(ResultColumn column, Getter<T> getter) {}

    /** Returns a value of the Java class that the column's {@link PgType} specifies, an enum or a {@code double[]}. */
    @FunctionalInterface
    public interface Getter<T> {
        @Nullable
        Object getValue(T row);
    }

    public RowType() {
        this(ImmutableList.of());
    }

    private RowType(ImmutableList<Field<T>> fields) {
        this.fields = fields;
    }

    public RowType<T> withColumn(String name, PgType type, Getter<T> getter) {
        Field<T> field = new Field<>(new ResultColumn(name, type), getter);
        return new RowType<>(
                ImmutableList.<Field<T>>builder().addAll(fields).add(field).build());
    }

    /** Appends the columns of {@code other} that pass {@code filter}. They are NULL in a row for which {@code getter} returns null. */
    public <U> RowType<T> withColumns(RowType<U> other, Predicate<String> filter, Function<T, @Nullable U> getter) {
        RowType<T> result = this;
        for (Field<U> field : other.fields) {
            if (filter.test(field.column.name())) {
                result = result.withColumn(field.column.name(), field.column.type(), row -> {
                    U part = getter.apply(row);
                    return part == null ? null : field.getter.getValue(part);
                });
            }
        }
        return result;
    }

    /** Returns the columns of a table that stores the rows. */
    public List<Column> toTableColumns() {
        return getColumns().stream()
                .map(column -> ColumnTypes.createColumn(column.name(), column.type(), false))
                .toList();
    }

    /** Returns {@code rows} for a table of {@link #toTableColumns}. */
    public RowBatch toBatch(List<T> rows) {
        List<ColumnVector> vectors = new ArrayList<>();
        for (Column column : toTableColumns()) {
            ColumnVector vector = new ColumnVector(column.type());
            for (T row : rows) {
                Object value = getValue(row, vectors.size());
                if (value == null) {
                    vector.appendNull();
                } else {
                    ColumnTypes.appendValue(vector, value);
                }
            }
            vectors.add(vector);
        }
        return new RowBatch(vectors, rows.size());
    }

    public List<ResultColumn> getColumns() {
        return Lists.transform(fields, Field::column);
    }

    /** Returns a value of the Java class that the column's {@link PgType} specifies. */
    public @Nullable Object getValue(T row, int columnIndex) {
        Object value = fields.get(columnIndex).getter().getValue(row);
        if (value instanceof double[] array) {
            return Doubles.asList(array);
        }
        return value instanceof Enum<?> constant ? Ascii.toLowerCase(constant.name()) : value;
    }

    /** Returns a source that calls {@code rowSupplier} once per scan, and computes only the columns that are read. */
    public ScanSource toScanSource(long estimatedRowCount, Supplier<Stream<T>> rowSupplier) {
        return new ScanSource(getColumns(), estimatedRowCount, columnIndexes -> {
            int[] indexes = Ints.toArray(columnIndexes);
            return Scan.ofRows(rowSupplier.get().map(row -> getValues(row, indexes)));
        });
    }

    private List<@Nullable Object> getValues(T row, int[] columnIndexes) {
        List<@Nullable Object> values = new ArrayList<>(columnIndexes.length);
        for (int columnIndex : columnIndexes) {
            values.add(getValue(row, columnIndex));
        }
        return values;
    }
}
