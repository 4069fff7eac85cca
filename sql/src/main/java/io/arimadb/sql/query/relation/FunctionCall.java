package io.arimadb.sql.query.relation;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.option.OptionTypes;
import io.arimadb.rpc.proto.CatalogCommand;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * One call of a {@link SqlFunction}.
 *
 * @param arguments the non-null arguments by parameter name, each cast to its parameter's type
 * @param timeZone that in which the arguments are read: the session's, or in a view that of its CREATE VIEW
 */
public record FunctionCall(StatementScope scope, Map<String, Object> arguments, ZoneId timeZone) {
    public FunctionCall(StatementScope scope, Map<String, Object> arguments) {
        this(scope, arguments, scope.getContext().getTimeZone());
    }

    /** Returns the argument of a required parameter. */
    public <T> T getArgument(String name, Class<T> type) {
        return findArgument(name, type).orElseThrow();
    }

    public <T> Optional<T> findArgument(String name, Class<T> type) {
        return Optional.ofNullable(arguments.get(name)).map(type::cast);
    }

    /** Returns an array argument, whose elements must not be NULL. */
    public <T> Optional<List<T>> findArray(String name, Class<T> elementType) {
        if (!(arguments.get(name) instanceof List<?> elements)) {
            return Optional.empty();
        }
        if (elements.stream().anyMatch(Objects::isNull)) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, name + " must not contain NULL");
        }
        return Optional.of(elements.stream().map(elementType::cast).toList());
    }

    /** Returns the constant that a text argument names, ignoring case. */
    public <E extends Enum<E>> Optional<E> findEnum(String name, Class<E> type) {
        return findArgument(name, String.class).map(text -> OptionTypes.parseEnum(name, text, type));
    }

    public UserIdentity getActor() {
        return scope.getContext().getUserIdentity();
    }

    /** Commits {@code command} outside the session's transaction, and returns its result. A later error names {@code changeDescription}. */
    public long executeCommand(CatalogCommand command, String changeDescription) {
        long result = scope.getCoordinator().getCatalog().execute(command);
        scope.getContext().recordCommittedChange(changeDescription);
        return result;
    }
}
