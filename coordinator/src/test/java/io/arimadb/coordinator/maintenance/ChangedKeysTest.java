package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.backup.ChangedKeys;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manifest alone must cover every change, whatever compaction has done since. */
class ChangedKeysTest extends MaintenanceTestBase {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rowsOutsideTheChangedKeysEqualThoseOfEachEarlierVersion(long seed) throws IOException {
        startCluster(1, 1);
        Random random = new Random(seed);
        Map<Long, List<Long>> keysByVersion = new HashMap<>();
        int unchangedRowCount = 0;
        for (int step = 0; step < 80; step++) {
            long firstKey = random.nextInt(500);
            KeyRange range = new KeyRange(firstKey, firstKey + random.nextInt(60));
            switch (random.nextInt(5)) {
                case 0, 1 -> insertKeys(range.firstKey(), range.lastKey());
                case 2, 3 -> commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(range)));
                default -> {
                    var _ = compactor.compactTable(getTable());
                }
            }
            TableSnapshot table = getTable();
            List<Long> keys = readCurrentKeys();
            keysByVersion.put(table.version(), keys);
            for (Map.Entry<Long, List<Long>> base : keysByVersion.entrySet()) {
                KeyRangeSet changed = ChangedKeys.findInManifest(table, base.getKey());
                List<Long> unchanged = omitKeys(keys, changed);
                assertThat(unchanged).isEqualTo(omitKeys(base.getValue(), changed));
                unchangedRowCount += base.getKey() < table.version() ? unchanged.size() : 0;
            }
        }
        assertThat(unchangedRowCount).isPositive();
    }

    private List<Long> readCurrentKeys() {
        try (Transaction transaction = cluster.begin();
                ReadView view = transaction.openView()) {
            return readKeys(view);
        }
    }

    private static List<Long> omitKeys(List<Long> keys, KeyRangeSet omitted) {
        return keys.stream().filter(key -> !omitted.contains(key)).toList();
    }
}
