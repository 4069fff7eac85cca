package io.arimadb.sql.command;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.sql.auth.ScramVerifier;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.statement.Statement;
import java.util.Objects;

/** Runs CREATE, ALTER and DROP USER. The catalog checks the privileges. */
public record UserCommands(Catalog catalog, QueryContext context) {
    /** Applies the change at once, outside any transaction, and returns the command tag. */
    public String changeUser(Statement.UserStatement statement) {
        UserIdentity actor = context.getUserIdentity();
        return switch (statement) {
            case Statement.CreateUser create -> {
                catalog.execute(CatalogCommands.createUser(
                        actor, User.create(create.name(), toVerifier(create.password()), create.administrator())));
                yield "CREATE ROLE";
            }
            case Statement.AlterUser alter -> {
                String verifier = alter.password() == null ? null : toVerifier(alter.password());
                catalog.execute(CatalogCommands.alterUser(
                        actor,
                        Objects.requireNonNullElse(alter.name(), actor.name()),
                        verifier,
                        alter.administrator()));
                yield "ALTER ROLE";
            }
            case Statement.DropUser drop -> {
                if (drop.ifExists() && catalog.read().findUser(drop.name()).isEmpty()) {
                    context.sendNotice("user \"%s\" does not exist, skipping".formatted(drop.name()));
                } else {
                    catalog.execute(CatalogCommands.dropUser(actor, drop.name()));
                }
                yield "DROP ROLE";
            }
        };
    }

    /** psql's {@code \password} sends a verifier, so that the server never sees the password. */
    private static String toVerifier(String password) {
        if (!password.startsWith("SCRAM-SHA-256$")) {
            return ScramVerifier.createVerifier(password);
        }
        ScramVerifier.parseVerifier(password);
        return password;
    }
}
