package io.arimadb.sql.query.plan;

import com.google.common.collect.Lists;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.ColumnCondition.Form;
import io.arimadb.expression.bound.Value;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.SeriesDictionary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The WHERE terms that compare a table's series column with constants. They are evaluated on its dictionary.
 *
 * @param isSingleSeries whether a term is an equality
 */
record SeriesCondition(List<Term> terms, boolean isSingleSeries) {
    static final SeriesCondition NONE = new SeriesCondition(List.of(), false);

    /** Finds the ordinals of the series for which a term is true. */
    interface Term {
        BitSet findOrdinals(SeriesDictionary series, Execution execution);
    }

    /** Takes the terms from {@code block}, as {@link SelectBlock#extractConjuncts} does. */
    static SeriesCondition extractCondition(Column column, SelectBlock block) {
        AtomicBoolean hasEquality = new AtomicBoolean();
        List<Term> terms = block.extractConjuncts(node -> {
            Optional<Term> term = bindValueList(node, column, block)
                    .or(() -> bindArray(node, column, block))
                    .or(() -> bindIntegerTerm(node, column, block));
            if (term.isPresent() && node.hasType("COMPARE_EQUAL")) {
                hasEquality.set(true);
            }
            return term;
        });
        return new SeriesCondition(terms, hasEquality.get());
    }

    /** Returns the ordinals that satisfy all terms, as disjoint ranges in ascending order. */
    List<RankRange> findOrdinals(SeriesDictionary series, Execution execution) {
        BitSet ordinals = new BitSet();
        ordinals.set(0, series.size());
        terms.forEach(term -> ordinals.and(term.findOrdinals(series, execution)));
        List<RankRange> ranges = new ArrayList<>();
        for (int start = ordinals.nextSetBit(0); start >= 0; ) {
            int end = ordinals.nextClearBit(start);
            ranges.add(new RankRange(start, end - 1));
            start = ordinals.nextSetBit(end);
        }
        return ranges;
    }

    private static Optional<Term> bindIntegerTerm(Node node, Column column, SelectBlock block) {
        if (!column.type().isInteger()) {
            return Optional.empty();
        }
        List<ColumnReference> columns = List.of(block.createReference(column.name(), TableSource.getSqlType(column)));
        return ScanCondition.bindTerm(
                        node,
                        columns,
                        Set.of(Form.INTERVAL, Form.FILTER, Form.DISJUNCTION),
                        /* parsesStrings= */ false,
                        block)
                .map(condition -> (series, execution) ->
                        findIntegers(series, condition.findRanks(execution).getRanges()));
    }

    /** Looks the ids up if they are fewer than the series, and otherwise tests every series. */
    private static BitSet findIntegers(SeriesDictionary series, List<RankRange> ranges) {
        var ids = new KeyRangeSet(Lists.transform(ranges, range -> new KeyRange(range.firstRank(), range.lastRank())));
        if (ids.ranges().stream().mapToDouble(KeyRange::countKeys).sum() < series.size()) {
            return findIds(
                    series,
                    ranges.stream()
                            .flatMap(range -> LongStream.rangeClosed(range.firstRank(), range.lastRank())
                                    .boxed()));
        }
        return IntStream.range(0, series.size())
                .filter(ordinal -> ids.contains((Long) series.getId(ordinal, ColumnType.BIGINT)))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Binds an equality or an IN list on a text column. */
    private static Optional<Term> bindValueList(Node node, Column column, SelectBlock block) {
        boolean isText = column.type() == ColumnType.TEXT;
        List<Node> operands = node.hasType("COMPARE_IN")
                ? node.getNodes("children")
                : node.hasType("COMPARE_EQUAL") ? List.of(node.getNode("left"), node.getNode("right")) : List.of();
        if (operands.size() == 2 && block.isColumn(operands.getLast(), column.name())) {
            operands = operands.reversed();
        }
        if (!isText || operands.isEmpty() || !block.isColumn(operands.getFirst(), column.name())) {
            return Optional.empty();
        }
        List<Constant> constants = operands.stream()
                .skip(1)
                .flatMap(operand -> block.findConstant(operand, PgType.TEXT).stream())
                .filter(constant ->
                        Set.of(PgType.UNKNOWN, PgType.TEXT, PgType.VARCHAR).contains(constant.type()))
                .toList();
        return constants.size() < operands.size() - 1
                ? Optional.empty()
                : Optional.of((series, execution) -> findIds(
                        series,
                        constants.stream()
                                .map(constant -> constant.evaluate(execution).object())
                                .filter(Objects::nonNull)));
    }

    /** Binds {@code column = ANY (array)}, which is how drivers pass a list. */
    private static Optional<Term> bindArray(Node node, Column column, SelectBlock block) {
        if (!node.hasType(SqlParser.ARRAY_COMPARISON)
                || !node.getComparisonOperator().equals("=")
                || !block.isColumn(node.getNodes("children").getFirst(), column.name())) {
            return Optional.empty();
        }
        boolean isText = column.type() == ColumnType.TEXT;
        PgType arrayType = ColumnTypes.toPgType(column.type()).findArrayType().orElseThrow();
        Set<PgType> elementTypes =
                isText ? Set.of(PgType.TEXT, PgType.VARCHAR) : Set.of(PgType.INT2, PgType.INT4, PgType.INT8);
        return block.findConstant(node.getNodes("children").getLast(), arrayType)
                .filter(array -> array.type() == PgType.UNKNOWN
                        || (array.type().getElementType() != null
                                && elementTypes.contains(array.type().getElementType())))
                .map(array -> (series, execution) -> {
                    Value value = array.evaluate(execution);
                    List<?> ids = (List<?>)
                            (value.type() == PgType.UNKNOWN
                                    ? value.castTo(arrayType, execution.getTimeZone())
                                    : value.object());
                    return findIds(
                            series,
                            Stream.ofNullable(ids)
                                    .flatMap(List::stream)
                                    .filter(Objects::nonNull)
                                    .map(id -> isText ? id : (Object) ((Number) id).longValue()));
                });
    }

    private static BitSet findIds(SeriesDictionary series, Stream<?> ids) {
        return ids.mapToInt(series::findOrdinal)
                .filter(ordinal -> ordinal != SeriesDictionary.NOT_FOUND)
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
