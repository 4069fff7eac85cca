package io.arimadb.sql.query.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.function.ExactNumbers;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.storage.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

class FragmentSourceTest {
    @Test
    void exactNumbersNeedTheWorkersOfClusterVersion3() {
        BoundExpression column = new BoundExpression.InputColumn(0, SqlType.of(PgType.INT8));
        BoundExpression key = new BoundExpression.FunctionCall(
                ExactNumbers.CALL_NAME,
                List.of(column),
                SqlType.of(PgType.FLOAT8),
                "java_find_integer_comparison_key({0}, 0)",
                1);

        assertThat(createSource(column).canRunOnWorkers(new ClusterVersion(2))).isTrue();
        assertThat(createSource(key).canRunOnWorkers(new ClusterVersion(2))).isFalse();
        assertThat(createSource(key).canRunOnWorkers(ClusterVersion.THIRD)).isTrue();
    }

    private static FragmentSource createSource(BoundExpression operand) {
        TableSource scan = new TableSource(
                "t",
                new TableSchema(List.of(ColumnTypes.createColumn("ts", PgType.INT8, true)), 0),
                new KeyCondition(List.of()),
                SeriesCondition.NONE,
                List.of(),
                ScanRequest.RowOrder.UNORDERED,
                List.of());
        return new FragmentSource(
                scan,
                List.of(new Operator.Filter(new BoundExpression.IsNull(operand, /* isNegated= */ false))),
                List.of(),
                List.of(),
                /* hasDroppedOrder= */ false);
    }
}
