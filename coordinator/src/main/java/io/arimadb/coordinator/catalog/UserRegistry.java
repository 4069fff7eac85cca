package io.arimadb.coordinator.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.StoredView;
import java.util.Collection;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The users and the privilege rules. A table names its owner and grantees without an id: an owner cannot be dropped, and
 * a grantee's privileges are dropped with it.
 */
record UserRegistry(PSortedMap<String, User> usersByName) {
    static final UserRegistry EMPTY = new UserRegistry(TreePMap.empty());

    UserRegistry putUser(User user) {
        return new UserRegistry(usersByName.plus(user.name(), user));
    }

    UserRegistry createUser(CatalogCommand.ChangeUser change) {
        checkAdministrator(getActor(change), "create a user");
        if (usersByName.containsKey(change.getName())) {
            throw new ArimadbException(
                    ErrorCode.DUPLICATE_OBJECT, "user \"%s\" already exists".formatted(change.getName()));
        }
        return putUser(CatalogCodec.decodeUser(change));
    }

    UserRegistry alterUser(CatalogCommand.ChangeUser change) {
        if (change.hasAdministrator() || !getUser(getActor(change)).name().equals(change.getName())) {
            checkAdministrator(getActor(change), "alter user \"%s\"".formatted(change.getName()));
        }
        User user = getUser(change.getName());
        return putUser(new User(
                        user.identity(),
                        change.hasVerifier() ? change.getVerifier() : user.verifier(),
                        change.hasAdministrator() ? change.getAdministrator() : user.isAdministrator()))
                .requireAdministratorAfterChangeOf(user);
    }

    UserRegistry dropUser(
            CatalogCommand.ChangeUser change, Collection<TableSnapshot> tables, Collection<StoredView> views) {
        checkAdministrator(getActor(change), "drop a user");
        User user = getUser(change.getName());
        for (TableSnapshot table : tables) {
            if (table.owner().equals(user.name())) {
                throw new ArimadbException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot drop user \"%s\", who owns table \"%s\"".formatted(user.name(), table.name()));
            }
        }
        for (StoredView view : views) {
            if (view.getOwner().equals(user.name())) {
                throw new ArimadbException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot drop user \"%s\", who owns view \"%s\"".formatted(user.name(), view.getName()));
            }
        }
        return new UserRegistry(usersByName.minus(user.name())).requireAdministratorAfterChangeOf(user);
    }

    void checkAdministrator(UserIdentity actor, String action) {
        if (!getUser(actor).isAdministrator()) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "permission denied: user \"%s\" must be an administrator to %s".formatted(actor.name(), action));
        }
    }

    void checkOwner(UserIdentity actor, UserIdentity owner, String objectDescription) {
        if (!getUser(actor).isAdministrator() && !actor.equals(owner)) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "permission denied for %s: user \"%s\" is neither its %sowner \"%s\" nor an administrator"
                            .formatted(
                                    objectDescription, actor.name(), hasUser(owner) ? "" : "dropped ", owner.name()));
        }
    }

    void checkPrivilege(UserIdentity actor, TableSnapshot table, Privilege privilege) {
        if (!getUser(actor).isAdministrator()
                && !actor.name().equals(table.owner())
                && !table.grants().contains(new Grant(actor.name(), privilege))
                && !table.grants().contains(new Grant(Grant.PUBLIC, privilege))) {
            throw new ArimadbException(
                    ErrorCode.INSUFFICIENT_PRIVILEGE,
                    "permission denied for table \"%s\": user \"%s\" lacks the %s privilege, which its owner \"%s\" or an administrator can GRANT"
                            .formatted(table.name(), actor.name(), privilege, table.owner()));
        }
    }

    boolean hasUser(UserIdentity identity) {
        User user = usersByName.get(identity.name());
        return user != null && user.identity().equals(identity);
    }

    @CanIgnoreReturnValue
    User getUser(UserIdentity identity) {
        User user = getUser(identity.name());
        if (!user.identity().equals(identity)) {
            throw new ArimadbException(
                    ErrorCode.UNDEFINED_OBJECT, "user \"%s\" was dropped and created again".formatted(identity.name()));
        }
        return user;
    }

    User getUser(String name) {
        User user = usersByName.get(name);
        if (user == null) {
            throw new ArimadbException(ErrorCode.UNDEFINED_OBJECT, "user \"%s\" does not exist".formatted(name));
        }
        return user;
    }

    private static UserIdentity getActor(CatalogCommand.ChangeUser change) {
        return new UserIdentity(change.getActor(), change.getActorId());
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
