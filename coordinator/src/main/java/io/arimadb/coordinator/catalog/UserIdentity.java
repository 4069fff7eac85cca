package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.proto.SearchDefinition;

/**
 * Distinguishes a user from every earlier and later user of the same name.
 *
 * @param id random; 0 for a cluster's first administrator and for the users of releases before 0.3.0
 */
public record UserIdentity(String name, long id) {
    public static final UserIdentity FIRST_ADMINISTRATOR = new UserIdentity(User.FIRST_ADMINISTRATOR, 0);

    public static UserIdentity ofOwner(SearchDefinition definition) {
        return new UserIdentity(definition.getOwner(), definition.getOwnerId());
    }

    @Override
    public String toString() {
        return name;
    }
}
