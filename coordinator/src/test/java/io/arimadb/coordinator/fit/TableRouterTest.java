package io.arimadb.coordinator.fit;

import static io.arimadb.coordinator.catalog.CatalogFixture.ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableRouterTest {
    private static final Set<Integer> DRIVER_IDS = Set.of(0, 1, 2);

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);
    private long nowNanos;
    private final TableRouter router = new TableRouter(0, Map.of(), () -> nowNanos);

    @Test
    void idleTablesMoveUntilTheLoadsAreEvenAndThenStay() {
        List<TableSnapshot> tables = createTablesOnLeader(6);
        assertThat(routeTables(tables, /* mayMove= */ false)).containsOnly(0);

        assertThat(routeTables(tables, /* mayMove= */ true)).containsExactly(1, 2, 1, 2, 0, 0);
        assertThat(routeTables(tables, /* mayMove= */ true)).containsExactly(1, 2, 1, 2, 0, 0);
    }

    @Test
    void unusedTablesDoNotCountTowardsTheLoad() {
        List<TableSnapshot> tables = createTablesOnLeader(3);
        nowNanos += TableRouter.ACTIVE_PERIOD.toNanos();

        assertThat(router.routeTable(tables.getFirst(), DRIVER_IDS, /* mayMove= */ true))
                .isZero();
    }

    @Test
    void smallTableSharesTheDriverOfALargeOneUntilSearchesOverlap() {
        int hostId = router.routeTableWhileIdle(createTable("large", 1_000_000_000), DRIVER_IDS);
        TableSnapshot small = createTable("small", 20_000_000);

        assertThat(router.routeTableWhileIdle(small, DRIVER_IDS)).isEqualTo(hostId);
        assertThat(router.routeTableWhileIdle(small, DRIVER_IDS)).isEqualTo(hostId);
        assertThat(router.routeTableWhileIdle(createTable("medium", 200_000_000), DRIVER_IDS))
                .isNotEqualTo(hostId);
        assertThat(router.routeTable(small, DRIVER_IDS, /* mayMove= */ true)).isNotEqualTo(hostId);
    }

    @Test
    void largeTableKeepsItsDriverUntilSearchesOverlap() {
        createTablesOnLeader(1);
        TableSnapshot large = createTable("large", 1_000_000_000);
        router.setRoute(large.id(), 0);

        assertThat(router.routeTableWhileIdle(large, DRIVER_IDS)).isZero();
        assertThat(router.routeTable(large, DRIVER_IDS, /* mayMove= */ true)).isNotZero();
    }

    private TableSnapshot createTable(String name, long rowCount) {
        fixture.createTable(ADMINISTRATOR, name);
        for (long firstKey = 0; firstKey < rowCount; firstKey += 10_000_000) {
            fixture.appendRows(name, firstKey, firstKey + 9_999_999);
        }
        return catalog.read().getTable(name);
    }

    private List<TableSnapshot> createTablesOnLeader(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(index -> {
                    fixture.createTable(ADMINISTRATOR, "table" + index);
                    fixture.appendRows("table" + index, 0, 1000L * index);
                    TableSnapshot table = catalog.read().getTable("table" + index);
                    assertThat(router.routeTable(table, Set.of(0), /* mayMove= */ false))
                            .isZero();
                    return table;
                })
                .toList();
    }

    private List<Integer> routeTables(List<TableSnapshot> tables, boolean mayMove) {
        return tables.stream()
                .map(table -> router.routeTable(table, DRIVER_IDS, mayMove))
                .toList();
    }
}
