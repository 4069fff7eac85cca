package io.arimadb.sql.session;

import io.arimadb.sql.command.Plan;
import io.arimadb.sql.statement.Statement;

/** A statement and its plan. {@code byteCount} is the size of its source, for the session's memory limit. */
public record PreparedStatement(Statement statement, Plan plan, int byteCount) {}
