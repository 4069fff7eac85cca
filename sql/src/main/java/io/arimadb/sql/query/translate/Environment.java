package io.arimadb.sql.query.translate;

import com.google.common.collect.ImmutableMap;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the translation of a statement needs to know beyond its syntax tree. */
public interface Environment {
    PlanningMemory getMemory();

    /** Returns the columns of a source, by name and in order. */
    ImmutableMap<String, SqlType> getSourceColumns(String sourceName);

    /** Returns the columns that DuckDB gives {@code sql}, a query of catalog views and macros. */
    List<ResultColumn> describeQuery(String sql);

    /** Returns UNKNOWN if the parameter's type has been neither declared nor inferred. */
    PgType getParameterType(int number);

    /** Returns the scale of a numeric parameter, or the value of an integer one that is a scale, if it is known. */
    @Nullable
    Integer getParameterScale(int number);

    /** Sets the type of a parameter, unless it has one. */
    void inferParameterType(int number, PgType type);

    /** Reports that a parameter, which had no type where the query uses it, is a whole result column of {@code columnType}. */
    void addResultParameter(int number, PgType columnType);
}
