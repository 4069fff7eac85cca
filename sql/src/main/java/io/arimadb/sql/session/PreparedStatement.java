package io.arimadb.sql.session;

import com.google.common.base.Ascii;
import io.arimadb.sql.command.Plan;
import io.arimadb.sql.statement.Statement;
import java.util.List;

/**
 * A statement and its plan.
 *
 * @param byteCount the size of its source, for the session's memory limit
 * @param displayText what {@code pg_stat_activity} shows
 */
public record PreparedStatement(Statement statement, Plan plan, int byteCount, String displayText) {
    private static final int MAX_DISPLAY_LENGTH = 1024;

    /** Returns the start of {@code sql}, unless one of its {@code statements} could contain a password. */
    public static String formatDisplayText(String sql, List<Statement> statements) {
        if (statements.getLast() instanceof Statement.Refused) {
            return "<refused statement>";
        }
        return statements.stream().anyMatch(Statement.UserStatement.class::isInstance)
                ? "<CREATE, ALTER or DROP USER>"
                : Ascii.truncate(sql, MAX_DISPLAY_LENGTH, "");
    }
}
