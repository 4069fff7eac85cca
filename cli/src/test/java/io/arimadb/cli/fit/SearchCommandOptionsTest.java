package io.arimadb.cli.fit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class SearchCommandOptionsTest {
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(new Column("day", ColumnType.DATE), new Column("mw", ColumnType.DOUBLE_PRECISION)), null);

    @ParameterizedTest
    @CsvSource({"1970-01-02, 1", "1970-01-02 00:00, 1", "1970-01-02 12:00, 2"})
    void excludesDateThatStartsBeforeTimeFrom(String timeFrom, long expectedFirstTime) {
        SearchCommandOptions options = parseOptions("--time-from", timeFrom, "--time-to", "1970-01-10 12:00");

        assertThat(options.toSequentialRequest(null, SCHEMA).series().timeRange())
                .isEqualTo(new TimeRange(expectedFirstTime, 9));
    }

    @Test
    void passesOnlyTheGivenOptionsAndQuotesThem() {
        assertThat(parseOptions("--include-mean", "--request-id", "it's").toSqlArguments(SCHEMA))
                .isEqualTo("'daily', 'mw', '(1,0,0)', include_mean => 'true', request_id => 'it''s'");
    }

    @Test
    void sequentialFitNamesTheInvalidOption() {
        assertThatThrownBy(() -> parseOptions("--on-duplicate", "sum").toSequentialRequest(null, SCHEMA))
                .hasMessage("--on-duplicate must be one of [error, mean, min, max], got \"sum\"");
    }

    private static SearchCommandOptions parseOptions(String... arguments) {
        FitCommand command = new FitCommand();
        new CommandLine(command)
                .parseArgs(ObjectArrays.concat(
                        new String[] {"--table", "daily", "--value-column", "mw", "--orders", "(1,0,0)"},
                        arguments,
                        String.class));
        return command.search;
    }
}
