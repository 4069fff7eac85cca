package io.arimadb.sql.pgcatalog.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.arimadb.coordinator.catalog.Grant;
import io.arimadb.coordinator.catalog.TemporaryNames;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.type.PgType;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.function.Functions;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.SessionActivity;
import io.arimadb.sql.query.SessionActivity.Details;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.query.relation.View;
import io.arimadb.sql.view.Views;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The facts from which the system catalogs are derived. Queries cannot name these views. */
public final class BaseViews {
    // Object ids: PostgreSQL's own are below 10,000.
    private static final long FIRST_ADMINISTRATOR_OID = 10;
    private static final long FIRST_VIEW_OID = 15_000;
    private static final long FIRST_FUNCTION_OID = 16_000;
    private static final long FIRST_TABLE_OID = 16_384;
    private static final long FIRST_HASHED_OID = 1L << 30;

    private static final View<Relation> RELATIONS = new View<>(
            "relations",
            new RowType<Relation>()
                    .withColumn("relation_id", PgType.OID, Relation::oid)
                    .withColumn("relation_name", PgType.TEXT, relation -> TemporaryNames.removePrefix(relation.name()))
                    .withColumn("is_temporary", PgType.BOOL, relation -> TemporaryNames.isTemporary(relation.name()))
                    .withColumn("owner_id", PgType.OID, relation -> getUserOid(relation.owner()))
                    .withColumn("owner_name", PgType.TEXT, Relation::owner)
                    .withColumn(
                            "is_view",
                            PgType.BOOL,
                            relation -> relation.oid() < FIRST_TABLE_OID || relation.viewQuery() != null)
                    .withColumn("view_query", PgType.TEXT, Relation::viewQuery)
                    .withColumn("relation_rows", PgType.INT8, Relation::rowCount)
                    .withColumn("relation_bytes", PgType.INT8, Relation::byteCount)
                    .withColumn(
                            "column_names",
                            PgType.TEXT_ARRAY,
                            relation -> Lists.transform(relation.columns(), ResultColumn::name))
                    .withColumn(
                            "column_types",
                            PgType.OID_ARRAY,
                            relation -> Lists.transform(
                                    relation.columns(), column -> column.type().getOid()))
                    .withColumn("not_null_columns", PgType.TEXT_ARRAY, Relation::notNullColumns)
                    .withColumn("key_columns", PgType.TEXT_ARRAY, Relation::keyColumns),
            BaseViews::listRelations);

    private static final View<PgType> TYPES = new View<>(
            "types",
            new RowType<PgType>()
                    .withColumn("type_id", PgType.OID, PgType::getOid)
                    .withColumn("type_name", PgType.TEXT, PgType::getCatalogName)
                    .withColumn("sql_name", PgType.TEXT, PgType::getSqlName)
                    .withColumn("type_length", PgType.INT2, PgType::getLength)
                    .withColumn(
                            "element_id",
                            PgType.OID,
                            type -> Optional.ofNullable(type.getElementType())
                                    .map(PgType::getOid)
                                    .orElse(0))
                    .withColumn(
                            "array_id",
                            PgType.OID,
                            type -> type.findArrayType().map(PgType::getOid).orElse(0)),
            _ -> Arrays.stream(PgType.values()));

    private static final View<User> USERS = new View<>(
            "users",
            new RowType<User>()
                    .withColumn("user_id", PgType.OID, user -> getUserOid(user.name()))
                    .withColumn("user_name", PgType.TEXT, User::name)
                    .withColumn("is_administrator", PgType.BOOL, User::isAdministrator),
            scope -> scope.getCoordinator().getCatalog().read().getUsers().stream());

    private static final View<TableGrant> GRANTS = new View<>(
            "grants",
            new RowType<TableGrant>()
                    .withColumn("relation_id", PgType.OID, TableGrant::tableOid)
                    .withColumn("grantee", PgType.TEXT, row -> row.grant().grantee())
                    .withColumn(
                            "privilege_type",
                            PgType.TEXT,
                            row -> row.grant().privilege().name()),
            scope -> scope.getTables().getCatalogState().getTables().stream()
                    .flatMap(table -> table.grants().stream()
                            .map(grant -> new TableGrant(getTableOid(table.id(), table.name()), grant))));

    private static final View<QueryContext> SESSION = new View<>(
            "session",
            new RowType<QueryContext>()
                    .withColumn(
                            "user_name",
                            PgType.TEXT,
                            context -> context.getUserIdentity().name())
                    .withColumn(
                            "process_id",
                            PgType.INT4,
                            context -> context.getSessionControl().getProcessId())
                    .withColumn("has_temporary_schema", PgType.BOOL, QueryContext::hasTemporarySchema),
            scope -> Stream.of(scope.getContext()));

    private static final View<SessionActivity> ACTIVITY = new View<>(
            "activity",
            new RowType<SessionActivity>()
                    .withColumn("pid", PgType.INT4, SessionActivity::processId)
                    .withColumn("usesysid", PgType.OID, session -> getUserOid(session.user()))
                    .withColumn("usename", PgType.TEXT, SessionActivity::user)
                    .withColumn("application_name", PgType.TEXT, SessionActivity::applicationName)
                    .withColumn(
                            "client_addr",
                            PgType.TEXT,
                            fromDetails(details ->
                                    details.clientAddress().getAddress().getHostAddress()))
                    .withColumn(
                            "client_port",
                            PgType.INT4,
                            fromDetails(details -> details.clientAddress().getPort()))
                    .withColumn("backend_start", PgType.TIMESTAMPTZ, fromDetails(Details::sessionStartTime))
                    .withColumn("xact_start", PgType.TIMESTAMPTZ, fromDetails(Details::transactionStartTime))
                    .withColumn("query_start", PgType.TIMESTAMPTZ, fromDetails(Details::queryStartTime))
                    .withColumn("state_change", PgType.TIMESTAMPTZ, fromDetails(Details::stateChangeTime))
                    .withColumn("state", PgType.TEXT, fromDetails(Details::state))
                    .withColumn("query", PgType.TEXT, fromDetails(Details::query)),
            scope -> scope.getContext().getSessionControl().listSessions().stream());

    private static final View<Map.Entry<String, String>> SETTINGS = new View<>(
            "settings",
            new RowType<Map.Entry<String, String>>()
                    .withColumn("setting_name", PgType.TEXT, Map.Entry::getKey)
                    .withColumn("setting_value", PgType.TEXT, Map.Entry::getValue),
            scope -> scope.getContext().getSettings().entrySet().stream());

    private static final View<Map.Entry<String, String>> CURSORS = new View<>(
            "cursors",
            new RowType<Map.Entry<String, String>>()
                    .withColumn("name", PgType.TEXT, Map.Entry::getKey)
                    .withColumn("statement", PgType.TEXT, Map.Entry::getValue),
            scope -> scope.getContext().getCursorQueries().entrySet().stream());

    private static final View<SqlFunction<?>> FUNCTIONS = new View<>(
            "functions",
            new RowType<SqlFunction<?>>()
                    .withColumn(
                            "function_id",
                            PgType.OID,
                            function -> FIRST_FUNCTION_OID
                                    + List.copyOf(Functions.getFunctions()).indexOf(function))
                    .withColumn("function_name", PgType.TEXT, SqlFunction::name)
                    .withColumn("function_parameters", PgType.TEXT, SqlFunction::formatParameters)
                    .withColumn(
                            "parameter_names",
                            PgType.TEXT_ARRAY,
                            function -> Lists.transform(function.parameters(), Parameter::name))
                    .withColumn(
                            "parameter_types",
                            PgType.OID_ARRAY,
                            function -> Lists.transform(
                                    function.parameters(),
                                    parameter -> parameter.type().getOid())),
            _ -> Functions.getFunctions().stream());

    private static final ImmutableMap<String, View<?>> VIEWS_BY_NAME = Maps.uniqueIndex(
            List.<View<?>>of(RELATIONS, TYPES, USERS, GRANTS, SESSION, ACTIVITY, SETTINGS, CURSORS, FUNCTIONS),
            View::name);

    private record Relation(
            long oid,
            String name,
            String owner,
            long rowCount,
            long byteCount,
            List<ResultColumn> columns,
            List<String> notNullColumns,
            List<String> keyColumns,
            @Nullable String viewQuery) {}

    private record TableGrant(long tableOid, Grant grant) {}

    private BaseViews() {}

    public static View<?> getBaseView(String name) {
        return requireNonNull(VIEWS_BY_NAME.get(name), name);
    }

    public static ScanSource describeBaseView(String name) {
        return ScanSource.createEmpty(getBaseView(name).rowType().getColumns());
    }

    private static RowType.Getter<SessionActivity> fromDetails(RowType.Getter<Details> getter) {
        return session -> session.details() == null ? null : getter.getValue(session.details());
    }

    /** Has no temporary table of another session, and no system view whose name a table has. */
    private static Stream<Relation> listRelations(StatementScope scope) {
        Map<String, Relation> relationsByName = new TreeMap<>();
        scope.getTables()
                .getCatalogState()
                .getViews()
                .forEach(view -> relationsByName.put(view.getName(), describeView(view)));
        scope.getTables().listTables().stream()
                .filter(table -> !TemporaryNames.isTemporary(table.name())
                        || scope.getContext().isReservedName(table.name()))
                .forEach(table -> relationsByName.put(table.name(), describeTable(table)));
        return Stream.concat(
                relationsByName.values().stream(),
                Views.getViews().stream()
                        .filter(view -> !relationsByName.containsKey(view.name()))
                        .map(BaseViews::describeView));
    }

    /** A table gets its id when its creation commits. */
    private static long getTableOid(long tableId, String tableName) {
        return tableId == 0 ? hashName(tableName) : FIRST_TABLE_OID + tableId;
    }

    private static Relation describeView(StoredView view) {
        List<ResultColumn> columns = view.getColumnsList().stream()
                .map(column -> new ResultColumn(
                        column.getName(), PgType.findByOid(column.getTypeOid()).orElseThrow()))
                .toList();
        return new Relation(
                hashName(view.getName()),
                view.getName(),
                view.getOwner(),
                0,
                0,
                columns,
                List.of(),
                List.of(),
                view.getQuery());
    }

    private static Relation describeTable(TableDescription table) {
        TableSchema schema = table.schema();
        List<String> notNullColumns = schema.getNamedColumns().stream()
                .filter(column -> column.notNull() || column.equals(schema.getTimeColumn()))
                .map(Column::name)
                .toList();
        return new Relation(
                getTableOid(table.id(), table.name()),
                table.name(),
                table.owner(),
                table.storedRowCount(),
                table.byteCount(),
                TableColumns.getResultColumns(schema),
                notNullColumns,
                schema.listPrimaryKeyNames(),
                null);
    }

    private static Relation describeView(View<?> view) {
        int index = List.copyOf(Views.getViews()).indexOf(view);
        return new Relation(
                FIRST_VIEW_OID + index,
                view.name(),
                User.FIRST_ADMINISTRATOR,
                0,
                0,
                view.rowType().getColumns(),
                List.of(),
                List.of(),
                null);
    }

    private static long getUserOid(String name) {
        return name.equals(User.FIRST_ADMINISTRATOR) ? FIRST_ADMINISTRATOR_OID : hashName(name);
    }

    private static long hashName(String name) {
        return FIRST_HASHED_OID
                + Math.floorMod(Hashing.murmur3_128().hashString(name, UTF_8).asLong(), FIRST_HASHED_OID);
    }
}
