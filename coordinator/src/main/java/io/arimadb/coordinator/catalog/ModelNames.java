package io.arimadb.coordinator.catalog;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.ModelNameCommand;
import io.arimadb.rpc.proto.StoredModelName;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The names of complete fits. A name keeps its fit's search from being deleted. */
public record ModelNames(PSortedMap<String, StoredModelName> entriesByName) {
    static final ModelNames EMPTY = new ModelNames(TreePMap.empty());

    /** The names take at most 10 MB of the catalog. */
    private static final int MAX_COUNT = 10_000;

    private static final int MAX_NAME_LENGTH = 256;

    static ModelNames fromMessages(List<StoredModelName> entries) {
        return new ModelNames(TreePMap.from(Maps.uniqueIndex(entries, StoredModelName::getName)));
    }

    /**
     * Returns the command that gives {@code name} to a complete fit. Its result is the fit id that the name had, or 0.
     *
     * @param expectedFitId makes the command fail unless it equals that result
     */
    public static CatalogCommand nameModel(UserIdentity actor, String name, long fitId, Optional<Long> expectedFitId) {
        Arguments.checkRange("the length of model_name", name.length(), 1, MAX_NAME_LENGTH);
        ModelNameCommand.Builder command = startCommand(actor, name).setFitId(fitId);
        expectedFitId.ifPresent(command::setExpectedFitId);
        return CatalogCommand.newBuilder().setModelName(command).build();
    }

    /** Returns the command that removes {@code name}. Its result is the fit id that the name had. */
    public static CatalogCommand dropName(UserIdentity actor, String name) {
        return CatalogCommand.newBuilder()
                .setModelName(startCommand(actor, name))
                .build();
    }

    public static UserIdentity getOwner(StoredModelName entry) {
        return new UserIdentity(entry.getOwner(), entry.getOwnerId());
    }

    /** Throws {@code UNDEFINED_OBJECT} if there is no such name. */
    public StoredModelName getEntry(String name) {
        StoredModelName entry = entriesByName.get(name);
        if (entry == null) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_OBJECT,
                    "model \"%s\" does not exist; arima_models lists the names".formatted(name));
        }
        return entry;
    }

    /** Returns the command's result. The first user of a name owns it. */
    static long executeCommand(CatalogState previous, StateBuilder next, ModelNameCommand command, long timeMicros) {
        UserIdentity actor = previous.users
                .getUser(new UserIdentity(command.getActor(), command.getActorId()))
                .identity();
        String name = command.getName();
        PSortedMap<String, StoredModelName> entries = previous.modelNames.entriesByName;
        StoredModelName entry = command.hasFitId()
                ? entries.getOrDefault(
                        name,
                        StoredModelName.newBuilder()
                                .setName(name)
                                .setOwner(actor.name())
                                .setOwnerId(actor.id())
                                .build())
                : previous.modelNames.getEntry(name);
        previous.users.checkOwner(actor, getOwner(entry), "model \"%s\"".formatted(name));
        if (command.hasExpectedFitId() && command.getExpectedFitId() != entry.getFitId()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "expected_fit_id is %d, but model \"%s\" %s"
                            .formatted(
                                    command.getExpectedFitId(),
                                    name,
                                    entry.getFitId() == 0 ? "does not exist" : "has fit_id " + entry.getFitId()));
        }
        if (!command.hasFitId()) {
            next.modelNames = new ModelNames(entries.minus(name));
        } else {
            checkComplete(previous, command.getFitId());
            // A repeated call keeps the predecessor.
            if (command.getFitId() != entry.getFitId()) {
                next.modelNames = new ModelNames(entries.plus(
                        name,
                        entry.toBuilder()
                                .setFitId(command.getFitId())
                                .setPreviousFitId(entry.getFitId())
                                .setNamedMicros(timeMicros)
                                .build()));
            }
        }
        if (next.modelNames.entriesByName.size() > MAX_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the cluster has reached the limit of %d model names; remove some with arima_drop_model_name"
                            .formatted(MAX_COUNT));
        }
        return entry.getFitId();
    }

    Stream<Long> streamFitIds() {
        return entriesByName.values().stream().map(StoredModelName::getFitId);
    }

    /** Throws if a fit of {@code search} has a name. */
    void checkDeletable(Search search) {
        for (StoredModelName entry : entriesByName.values()) {
            if (search.outcomesByFitId().containsKey(entry.getFitId())) {
                throw new ArimadbException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "search_id %d has fit_id %d, which is model \"%s\"; move that name with arima_name_model, or remove it with arima_drop_model_name"
                                .formatted(search.id(), entry.getFitId(), entry.getName()));
            }
        }
    }

    private static void checkComplete(CatalogState state, long fitId) {
        Search search = state.findSearchOfFit(fitId)
                .orElseThrow(() ->
                        new ArimadbException(ErrorCode.UNDEFINED_OBJECT, "fit_id %d does not exist".formatted(fitId)));
        FitOutcome outcome = search.outcomesByFitId().get(fitId);
        if (outcome == null || !outcome.getErrorCode().isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "fit_id %d has no model, since it %s"
                            .formatted(
                                    fitId,
                                    outcome == null ? "is still running" : "failed: " + outcome.getErrorMessage()));
        }
    }

    private static ModelNameCommand.Builder startCommand(UserIdentity actor, String name) {
        return ModelNameCommand.newBuilder()
                .setActor(actor.name())
                .setActorId(actor.id())
                .setName(name);
    }
}
