package io.arimadb.cli.fit;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchOptionsTest {
    @ParameterizedTest
    @CsvSource({"1970-01-02, 1", "1970-01-02 00:00, 1", "1970-01-02 12:00, 2"})
    void excludesDateThatStartsBeforeTimeFrom(String timeFrom, long expectedFirstKey) {
        SearchOptions options = new SearchOptions();
        options.table = "daily";
        options.valueColumn = "mw";
        options.orders = "(1,0,0)";
        options.timeFrom = timeFrom;
        options.timeTo = "1970-01-10 12:00";
        TableSchema schema = TableSchema.of(
                List.of(new Column("day", ColumnType.DATE), new Column("mw", ColumnType.DOUBLE_PRECISION)), null);

        assertThat(options.toSequentialRequest(null, schema).series().keyRange())
                .isEqualTo(new KeyRange(expectedFirstKey, 9));
    }
}
