package io.arimadb.coordinator.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import java.util.Collection;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** The users and the privilege rules. */
record UserRegistry(PSortedMap<String, User> usersByName) {
    static final UserRegistry EMPTY = new UserRegistry(TreePMap.empty());

    UserRegistry putUser(User user) {
        return new UserRegistry(usersByName.plus(user.name(), user));
    }

    UserRegistry createUser(CatalogCommand.ChangeUser change) {
        checkAdministrator(change.getActor(), "create a user");
        if (usersByName.containsKey(change.getName())) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_OBJECT, "user \"%s\" already exists".formatted(change.getName()));
        }
        return putUser(new User(change.getName(), change.getVerifier(), change.getAdministrator()));
    }

    UserRegistry alterUser(CatalogCommand.ChangeUser change) {
        if (change.hasAdministrator() || !change.getActor().equals(change.getName())) {
            checkAdministrator(change.getActor(), "alter user \"%s\"".formatted(change.getName()));
        }
        User user = getUser(change.getName());
        return putUser(new User(
                        user.name(),
                        change.hasVerifier() ? change.getVerifier() : user.verifier(),
                        change.hasAdministrator() ? change.getAdministrator() : user.isAdministrator()))
                .requireAdministratorAfterChangeOf(user);
    }

    UserRegistry dropUser(CatalogCommand.ChangeUser change, Collection<TableSnapshot> tables) {
        checkAdministrator(change.getActor(), "drop a user");
        User user = getUser(change.getName());
        for (TableSnapshot table : tables) {
            if (table.owner().equals(user.name())) {
                throw new ArimadbException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot drop user \"%s\", who owns table \"%s\"".formatted(user.name(), table.name()));
            }
        }
        return new UserRegistry(usersByName.minus(user.name())).requireAdministratorAfterChangeOf(user);
    }

    void checkAdministrator(String actor, String action) {
        if (!getUser(actor).isAdministrator()) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "permission denied: user \"%s\" must be an administrator to %s".formatted(actor, action));
        }
    }

    void checkOwner(String actor, String owner, String objectDescription) {
        if (!getUser(actor).isAdministrator() && !actor.equals(owner)) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "permission denied for %s: user \"%s\" is neither its owner \"%s\" nor an administrator"
                            .formatted(objectDescription, actor, owner));
        }
    }

    void checkPrivilege(String actor, TableSnapshot table, Privilege privilege) {
        if (!getUser(actor).isAdministrator()
                && !actor.equals(table.owner())
                && !table.grants().contains(new Grant(actor, privilege))
                && !table.grants().contains(new Grant(Grant.PUBLIC, privilege))) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "permission denied for table \"%s\": user \"%s\" lacks the %s privilege, which its owner \"%s\" or an administrator can GRANT"
                            .formatted(table.name(), actor, privilege, table.owner()));
        }
    }

    @CanIgnoreReturnValue
    User getUser(String name) {
        User user = usersByName.get(name);
        if (user == null) {
            throw new ArimadbException(ErrorCode.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name));
        }
        return user;
    }

    private UserRegistry requireAdministratorAfterChangeOf(User user) {
        if (usersByName.values().stream().noneMatch(User::isAdministrator)) {
            throw new ArimadbException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "user \"%s\" is the last administrator".formatted(user.name()));
        }
        return this;
    }
}
