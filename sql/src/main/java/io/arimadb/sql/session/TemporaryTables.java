package io.arimadb.sql.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TemporaryNames;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.expression.SqlLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The temporary tables of one session. They are tables of the catalog under {@link TemporaryNames}, and so follow its transactions. */
final class TemporaryTables implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TemporaryTables.class);
    private static final int MAX_NAME_BYTES = 36;
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private final Backend backend;
    private final UserIdentity user;
    private final Supplier<TemporaryNames> names;

    /** Every name that the session has given to a temporary table, so that other names are resolved without the catalog. */
    private final Set<String> usedNames = new HashSet<>();

    /** The name whose meaning the running statement changes, with its meaning at the start of that statement. */
    private Map<String, String> boundNames = Map.of();

    TemporaryTables(Backend backend, UserIdentity user) {
        this.backend = backend;
        this.user = user;
        names = Suppliers.memoize(
                () -> TemporaryNames.createRandom(backend.catalog().getCoordinatorId()));
    }

    /** Returns the catalog's name for a temporary table that the session may be about to create. */
    String reserveName(String name) {
        SqlLimits.checkLimit(
                "the byte length of a temporary table's name", name.getBytes(UTF_8).length, MAX_NAME_BYTES);
        usedNames.add(name);
        return names.get().addPrefix(name);
    }

    /** Returns the catalog's name of the temporary table {@code name}, or {@code name} if there is none. */
    String resolveName(String name, Supplier<Transaction> transaction) {
        if (boundNames.get(name) instanceof String catalogName) {
            return catalogName;
        }
        return usedNames.contains(name)
                        && transaction.get().hasTable(names.get().addPrefix(name))
                ? names.get().addPrefix(name)
                : name;
    }

    /** Runs {@code statement}, during which {@code name} keeps its present meaning. */
    <T> T runWithBoundName(String name, Supplier<Transaction> transaction, Supplier<T> statement) {
        boundNames = Map.of(name, resolveName(name, transaction));
        try {
            return statement.get();
        } finally {
            boundNames = Map.of();
        }
    }

    boolean hasReservedNames() {
        return !usedNames.isEmpty();
    }

    boolean isReserved(String tableName) {
        String name = TemporaryNames.removePrefix(tableName);
        return usedNames.contains(name) && names.get().addPrefix(name).equals(tableName);
    }

    void dropAll(Supplier<Transaction> transaction) {
        usedNames.stream()
                .map(name -> names.get().addPrefix(name))
                .filter(name -> transaction.get().hasTable(name))
                .forEach(name -> transaction.get().dropTable(name));
    }

    /** Drops the tables in the background, and retries for as long as an outage lasts. */
    @Override
    public void close() {
        if (!usedNames.isEmpty()) {
            Thread.startVirtualThread(() -> {
                while (!tryDropAll() && !backend.timer().isShutdown()) {
                    Blocking.sleep(RETRY_INTERVAL);
                }
            });
        }
    }

    /** Returns false if another attempt is needed. */
    private boolean tryDropAll() {
        try (Transaction transaction = backend.tables().begin(user)) {
            dropAll(() -> transaction);
            transaction.commit();
            return true;
        } catch (ArimadbException e) {
            LOGGER.debug("Cannot drop the temporary tables of user {}: {}", user.name(), e.getMessage());
            return !e.isRetryable() && e.getCode() != ErrorCode.OUTCOME_UNKNOWN;
        }
    }
}
