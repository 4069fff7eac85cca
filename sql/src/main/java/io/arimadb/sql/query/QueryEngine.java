package io.arimadb.sql.query;

import io.arimadb.expression.type.PgType;
import java.util.List;
import java.util.Optional;

/** Runs SELECT, WITH, VALUES and TABLE statements. One thread-safe instance serves all sessions. */
public interface QueryEngine extends AutoCloseable {
    /** The stack that a calling thread needs, since the native parser recurses. Only the pages in use take memory. */
    long THREAD_STACK_BYTES = 32 << 20;

    /** The setting with the number of rows from which a table's queries run on the workers, or -1 if none do. */
    String MIN_FRAGMENT_ROWS = "min_fragment_rows";
    /**
     * Parses one statement and resolves its parameter and column types. This has no side effects.
     *
     * @param parameterTypes the types that the client declared; missing and {@link PgType#UNKNOWN} entries are inferred
     */
    PreparedQuery prepare(String sql, List<PgType> parameterTypes, QueryContext context);

    /**
     * Returns {@code declaredTypes} with the inferred types of the parameters of {@code sql}. One that is a whole result column, and has no other use
     * with a type, gets that column's element of {@code targetTypes}.
     */
    List<PgType> inferParameterTypes(
            String sql, List<PgType> declaredTypes, List<PgType> targetTypes, QueryContext context);

    /** Describes why queries cannot run, if so. It does not block. */
    Optional<String> findFault();

    @Override
    void close();
}
