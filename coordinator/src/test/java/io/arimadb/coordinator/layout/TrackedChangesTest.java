package io.arimadb.coordinator.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TrackedChangesTest {
    private static final long FIRST_APPENDED_KEY = 1_000_000;

    private final InMemoryCatalog catalog = new InMemoryCatalog(1);
    private final CatalogFixture fixture = new CatalogFixture(catalog);

    @Test
    void outlastsTheChangeLog() {
        fixture.createTable(UserIdentity.FIRST_ADMINISTRATOR, "t");
        fixture.appendRows("t", 0, 1000);
        TableSnapshot first = getTable();
        TrackedChanges changes = new TrackedChanges(first.version(), TimeRange.ALL);
        long key = FIRST_APPENDED_KEY;
        TableSnapshot middle = first;

        for (int round = 0; round < 5; round++) {
            middle = getTable();
            changes.advanceTo(middle);
            for (int index = 0; index < 1000; index++, key += 10) {
                fixture.appendRows("t", key, key);
            }
        }

        assertThat(getTable().getRangesChangedSince(first.version())).isEqualTo(KeyRangeSet.ALL);
        KeyRangeSet keys = changes.getChangedKeys(getTable());
        assertThat(keys.overlaps(new KeyRange(0, FIRST_APPENDED_KEY - 1))).isFalse();
        assertThat(LongStream.iterate(FIRST_APPENDED_KEY, next -> next + 10).limit(5000))
                .allMatch(keys::contains);
        changes.advanceTo(getTable());
        assertThat(changes.getChangedKeys(middle).contains(FIRST_APPENDED_KEY)).isTrue();
        assertThat(changes.getChangedKeys(first).isEmpty()).isTrue();
    }

    private TableSnapshot getTable() {
        return catalog.read().getTable("t");
    }
}
