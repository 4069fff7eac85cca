package io.arimadb.coordinator.catalog;

/** A database user. The catalog does not interpret {@code verifier}, which is the password's SCRAM verifier. */
public record User(String name, String verifier, boolean isAdministrator) {
    /** The administrator that is created with the cluster. */
    public static final String FIRST_ADMINISTRATOR = "arimadb";

    @Override
    public String toString() {
        return name;
    }
}
