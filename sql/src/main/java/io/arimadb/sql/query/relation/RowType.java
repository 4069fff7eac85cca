package io.arimadb.sql.query.relation;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import java.util.List;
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

    public List<ResultColumn> getColumns() {
        return Lists.transform(fields, Field::column);
    }

    /** Returns a value of the Java class that the column's {@link PgType} specifies. */
    public @Nullable Object getValue(T row, int columnIndex) {
        Object value = fields.get(columnIndex).getter().getValue(row);
        return switch (value) {
            case double[] array -> Doubles.asList(array);
            case Enum<?> constant -> Ascii.toLowerCase(constant.name());
            case null, default -> value;
        };
    }

    /** Returns a source that calls {@code rowSupplier} once per scan, and computes only the columns that are read. */
    public ScanSource toScanSource(long estimatedRowCount, Supplier<Stream<T>> rowSupplier) {
        return new ScanSource(
                getColumns(),
                estimatedRowCount,
                columnIndexes -> Scan.ofRows(rowSupplier
                        .get()
                        .map(row -> columnIndexes.stream()
                                .<@Nullable Object>map(index -> getValue(row, index))
                                .toList())));
    }
}
