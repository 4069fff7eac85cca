package io.arimadb.testing.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.arimadb.testing.PostgresServer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Draws queries from {@code grammar.txt}, and compares arimadb's column names, types and rows with PostgreSQL's, without
 * and with fragments on the workers. For a longer run, set the system properties {@code arimadb.queryCount} and {@code arimadb.querySeed}.
 */
@Tag("process")
class GeneratedQueryTest {
    private static final int QUERY_COUNT = Integer.getInteger("arimadb.queryCount", 500);
    private static final long SEED = Long.getLong("arimadb.querySeed", 1);
    private static final int MAX_DEPTH = 4;
    private static final Pattern SYMBOL = Pattern.compile("<([a-z_]+)>");

    private final Random random = new Random(SEED);
    private final ListMultimap<String, String> alternativesBySymbol = ArrayListMultimap.create();

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void matchesPostgres(int minFragmentRows) throws Exception {
        assumeTrue(PostgresServer.isInstalled());
        readGrammar();
        List<String> differences = new ArrayList<>();
        int answeredCount = 0;
        try (ServerPair servers = new ServerPair()) {
            servers.executeOnBoth(ServerPair.readResource("grammar_tables.sql"));
            servers.executeOnEach("SET min_fragment_rows = " + minFragmentRows, "");
            for (int index = 0; index < QUERY_COUNT; index++) {
                String setting = "SET TIME ZONE " + expandSymbol("session_zone", 0);
                servers.executeOnBoth(setting);
                ServerPair.Comparison comparison =
                        servers.compareQuery(expandSymbol("query", 2 + random.nextInt(MAX_DEPTH - 1)));
                answeredCount += comparison.expected().isSuccess() ? 1 : 0;
                // Which of its errors a query raises depends on the plan.
                boolean isBothErrors = !comparison.expected().isSuccess()
                        && !comparison.actual().isSuccess()
                        && !comparison.actual().sqlState().startsWith("XX");
                if (!comparison.isIdentical() && !isBothErrors) {
                    differences.add("\n" + setting + ";" + comparison);
                }
            }
            servers.executeOnBoth("DROP TABLE samples, sites");
        }
        assertThat(differences).isEmpty();
        assertThat(answeredCount).isGreaterThan(QUERY_COUNT * 9 / 10);
    }

    private void readGrammar() throws IOException {
        ServerPair.readResource("grammar.txt")
                .lines()
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .forEach(line -> {
                    List<String> sides = Splitter.on(": ").limit(2).splitToList(line);
                    alternativesBySymbol.putAll(
                            sides.getFirst(), Splitter.on(" ; ").split(sides.getLast()));
                });
    }

    /** At depth 0, and for a quarter of the other draws, an alternative without symbols is taken if there is one. */
    private String expandSymbol(String symbol, int depth) {
        List<String> all = alternativesBySymbol.get(symbol);
        List<String> terminals =
                all.stream().filter(SYMBOL.asPredicate().negate()).toList();
        List<String> candidates = !terminals.isEmpty() && (depth <= 0 || random.nextInt(4) == 0) ? terminals : all;
        return SYMBOL.matcher(candidates.get(random.nextInt(candidates.size())))
                .replaceAll(match -> Matcher.quoteReplacement(expandSymbol(match.group(1), depth - 1)));
    }
}
