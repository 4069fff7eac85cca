package io.arimadb.coordinator.catalog;

import java.security.SecureRandom;

/** A database user. The catalog does not interpret {@code verifier}, which is the password's SCRAM verifier. */
public record User(UserIdentity identity, String verifier, boolean isAdministrator) {
    /** The administrator that is created with the cluster. */
    public static final String FIRST_ADMINISTRATOR = "arimadb";

    private static final SecureRandom IDS = new SecureRandom();

    /** Returns a user with a new identity. */
    public static User create(String name, String verifier, boolean isAdministrator) {
        return new User(new UserIdentity(name, IDS.nextLong() | 1), verifier, isAdministrator);
    }

    public String name() {
        return identity.name();
    }

    @Override
    public String toString() {
        return name();
    }
}
