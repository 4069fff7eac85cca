package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.common.TaskGroup;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.search.SearchSession.Fit;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Many users search at once on a coordinator whose memory budget of 128 MiB holds only a few of their series. */
@Tag("process")
class ManyAnalystsTest {
    private static final long SEED = 1;
    private static final int ANALYST_COUNT = 16;
    private static final int ROW_COUNT = 60_000;
    private static final String PASSWORD = "secret";
    /** Its six differencings have a summary of 5.5 MiB each. */
    private static final String GROWING_ORDERS = "(1,0..2,0)(1,0..1,0)[48](1,1,0)[336]";

    private static final List<String> ORDER_LISTS = List.of(
            "(0..2,0..1,0..1)",
            "(1,0..2,0)(1,0..1,0)[48]",
            "(1,0..1,0)(1,1,0)[336]",
            "(1,0,1)(0,1,1)[48]",
            GROWING_ORDERS);

    private static ProcessCluster cluster;

    private record Search(String user, String table, String orders, int lastKey) {}

    @BeforeAll
    static void startCluster() throws SQLException {
        TestLaunchSettings settings = new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of("-Xmx256m");
            }
        };
        cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, 2, null, 1 << 16), settings);
        for (String table : List.of("complete", "gapped")) {
            try (SearchSession session = new SearchSession(cluster.connect(), table)) {
                session.execute(
                        "SELECT * FROM arima_generate('%s', " + ROW_COUNT + ", ar => ARRAY[0.5], shape => 'load')");
            }
        }
        try (SearchSession session = new SearchSession(cluster.connect(), "gapped")) {
            session.execute("DELETE FROM %s WHERE ts BETWEEN 5000 AND 5020 OR ts IN (40000, 57000, 58500)");
            for (int index = 0; index < ANALYST_COUNT; index++) {
                session.execute("CREATE USER analyst" + index + " PASSWORD '" + PASSWORD + "'");
            }
        }
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void randomSearchesAllFinishWithTheBitsOfSearchesThatRanAlone() {
        Random random = new Random(SEED);
        List<Search> searches = new ArrayList<>();
        for (int index = 0; index < 2 * ANALYST_COUNT; index++) {
            searches.add(new Search(
                    "analyst" + random.nextInt(ANALYST_COUNT),
                    random.nextBoolean() ? "complete" : "gapped",
                    ORDER_LISTS.get(random.nextInt(ORDER_LISTS.size())),
                    ROW_COUNT - 1 - 100 * random.nextInt(8)));
        }

        assertSearchesFinish(searches);
    }

    @Test
    void searchesOfOneUserThatOutgrowTheirAdmissionAllFinish() {
        assertSearchesFinish(IntStream.range(0, 8)
                .mapToObj(index -> new Search("analyst0", "complete", GROWING_ORDERS, ROW_COUNT - 1000 - index))
                .toList());
    }

    private static void assertSearchesFinish(List<Search> searches) {
        List<List<Fit>> results = TaskGroup.mapConcurrently(searches, ManyAnalystsTest::runSearch);

        assertThat(results)
                .allSatisfy(fits ->
                        assertThat(fits).isNotEmpty().extracting(Fit::error).containsOnlyNulls());
        for (int index = 0; index < searches.size(); index += 4) {
            assertThat(results.get(index).stream().map(Fit::estimates))
                    .containsExactlyElementsOf(runSearch(searches.get(index)).stream()
                            .map(Fit::estimates)
                            .toList());
        }
        assertThat(cluster.getCoordinators()).allMatch(ProcessNode::isRunning);
        assertThat(cluster.getWorkers()).allMatch(ProcessNode::isRunning);
    }

    private static List<Fit> runSearch(Search search) {
        try (SearchSession session = new SearchSession(cluster.connect(search.user, PASSWORD), search.table)) {
            return session.runSearch(search.orders, "time_to => " + search.lastKey);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }
}
