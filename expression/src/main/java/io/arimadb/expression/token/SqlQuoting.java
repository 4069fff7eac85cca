package io.arimadb.expression.token;

/** Embeds arbitrary text in SQL. */
public final class SqlQuoting {
    private SqlQuoting() {}

    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String quoteString(String value) {
        return '\'' + value.replace("'", "''") + '\'';
    }
}
