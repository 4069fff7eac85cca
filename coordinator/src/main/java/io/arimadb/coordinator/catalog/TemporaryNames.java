package io.arimadb.coordinator.catalog;

import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The catalog's names for the temporary tables of one SQL session. Such a table has no restore points, is in no backup, and is
 * dropped when the coordinator that its name has starts again.
 *
 * @param sessionToken random, so that no two sessions share a name
 */
public record TemporaryNames(int coordinatorId, long sessionToken) {
    private static final Pattern PREFIX_PATTERN = Pattern.compile("pg_temp_(\\d+)_[0-9a-f]{12}\\.");
    private static final int TOKEN_BIT_COUNT = 48;

    public static TemporaryNames createRandom(int coordinatorId) {
        return new TemporaryNames(coordinatorId, ThreadLocalRandom.current().nextLong(1L << TOKEN_BIT_COUNT));
    }

    public static boolean isTemporary(String tableName) {
        return PREFIX_PATTERN.matcher(tableName).lookingAt();
    }

    static boolean belongsTo(String tableName, int coordinatorId) {
        Matcher matcher = PREFIX_PATTERN.matcher(tableName);
        return matcher.lookingAt() && matcher.group(1).equals(Integer.toString(coordinatorId));
    }

    /** Returns the name by which its session knows a temporary table, or else {@code tableName} itself. */
    public static String removePrefix(String tableName) {
        Matcher matcher = PREFIX_PATTERN.matcher(tableName);
        return matcher.lookingAt() ? tableName.substring(matcher.end()) : tableName;
    }

    public String addPrefix(String name) {
        return "pg_temp_%d_%012x.%s".formatted(coordinatorId, sessionToken, name);
    }
}
