package io.arimadb.sql.wire;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.TextValues;
import io.arimadb.sql.protocol.Payload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parameters with which a client opens a session.
 *
 * @param protocolOptions the names of the requested protocol extensions, none of which is supported
 */
record StartupMessage(String user, String database, Map<String, String> settings, List<String> protocolOptions) {
    static final String DATABASE_NAME = "arimadb";

    private static final Pattern COMMAND_LINE_OPTION =
            Pattern.compile("\\s*+(?:-c\\s*+|--)([^\\s=]++)=((?:\\\\.|\\S)*+)\\s*+");

    static StartupMessage readParameters(Payload message) {
        String user = "";
        String database = DATABASE_NAME;
        Map<String, String> settings = new LinkedHashMap<>();
        List<String> protocolOptions = new ArrayList<>();
        for (String name = message.readString(); !name.isEmpty(); name = message.readString()) {
            String value = message.readString();
            switch (name) {
                case "user" -> user = value;
                case "database" -> database = value;
                case "options" -> parseCommandLineOptions(value, settings);
                case String option when option.startsWith("_pq_.") -> protocolOptions.add(option);
                default -> settings.put(name, value);
            }
        }
        if (user.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION, "the startup message has no user name");
        }
        return new StartupMessage(user, database, settings, protocolOptions);
    }

    /** Parses the value of PGOPTIONS, such as {@code -c TimeZone=UTC --statement-timeout=5s}. */
    private static void parseCommandLineOptions(String options, Map<String, String> settings) {
        String text = options.strip();
        Matcher matcher = COMMAND_LINE_OPTION.matcher(text);
        for (int position = 0; position < text.length(); position = matcher.end()) {
            if (!matcher.region(position, text.length()).lookingAt()) {
                throw new ArimadbException(
                        ErrorCode.SYNTAX_ERROR,
                        "invalid startup options %s; expected -c name=value"
                                .formatted(TextValues.quoteForMessage(text)));
            }
            settings.put(matcher.group(1).replace('-', '_'), matcher.group(2).replaceAll("\\\\(.)", "$1"));
        }
    }
}
