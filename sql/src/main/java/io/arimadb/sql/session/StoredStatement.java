package io.arimadb.sql.session;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.statement.Statement;
import io.arimadb.sql.statement.StatementParser;
import java.lang.ref.SoftReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a session keeps of a Parse message. The syntax tree of a long INSERT is many times larger than its text, and a
 * driver leaves it behind on an idle connection. So the garbage collector may take that tree, and Bind parses again.
 */
public final class StoredStatement {
    private final String sql;
    private final List<PgType> parameterTypes;
    private final @Nullable PreparedStatement retained;
    private SoftReference<PreparedStatement> cached;

    public StoredStatement(String sql, PreparedStatement prepared) {
        this.sql = sql;
        this.parameterTypes = prepared.plan().parameterTypes();
        // The client has been told a query's columns, which planning it again could change.
        boolean canPlanAgain = prepared.plan().columns() == null && prepared.byteCount() > StatementMemory.SMALL_BYTES;
        this.retained = canPlanAgain ? null : prepared;
        this.cached = new SoftReference<>(prepared);
    }

    public static Statement parseStatement(String sql) {
        List<Statement> statements = StatementParser.parseStatements(sql);
        if (statements.size() > 1) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        return statements.getFirst();
    }

    public PreparedStatement getPrepared(Session session) {
        PreparedStatement prepared = retained != null ? retained : cached.get();
        if (prepared == null) {
            session.getStatementMemory().reserveForText(sql.length());
            prepared = session.prepareStatement(sql, parseStatement(sql), parameterTypes);
            cached = new SoftReference<>(prepared);
        }
        return prepared;
    }
}
