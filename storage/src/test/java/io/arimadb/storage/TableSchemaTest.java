package io.arimadb.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class TableSchemaTest {
    private static final Column ID = new Column("id", ColumnType.INTEGER);
    private static final Column DAY = new Column("day", ColumnType.DATE);
    private static final Column TIME = new Column("ts", ColumnType.TIMESTAMPTZ);
    private static final Column VALUE = new Column("value", ColumnType.DOUBLE_PRECISION);

    @Test
    void choosesTimeColumn() {
        assertThat(TableSchema.of(List.of(ID, DAY, TIME), null).getTimeColumn()).isEqualTo(TIME);
        assertThat(TableSchema.of(List.of(ID, DAY), null).getTimeColumn()).isEqualTo(DAY);
        assertThat(TableSchema.of(List.of(VALUE, ID), null).getTimeColumn()).isEqualTo(ID);
        assertThat(TableSchema.of(List.of(TIME, ID), "id").getTimeColumn()).isEqualTo(ID);
    }

    @Test
    void rejectsInvalidDefinitions() {
        assertThat(TableSchema.of(List.of(VALUE), null).columns()).containsExactly(VALUE, TableSchema.HIDDEN_KEY);
        assertThatThrownBy(() -> TableSchema.of(List.of(ID, ID), null))
                .hasMessageContaining("\"id\" specified more than once");
        assertThatThrownBy(() -> TableSchema.of(List.of(ID, VALUE), "value"))
                .hasMessageContaining("has type double precision");
        assertThatThrownBy(() -> TableSchema.of(List.of(ID), "other")).hasMessageContaining("\"other\" does not exist");
    }

    @Test
    void formatsKeys() {
        assertThat(ColumnType.TIMESTAMPTZ.formatKey(1_800_000_000L)).isEqualTo("1970-01-01 00:30:00+00");
        assertThat(ColumnType.TIMESTAMP.formatKey(-500_000)).isEqualTo("1969-12-31 23:59:59.5");
        assertThat(ColumnType.DATE.formatKey(365)).isEqualTo("1971-01-01");
        assertThat(ColumnType.BIGINT.formatKey(-7)).isEqualTo("-7");
    }
}
