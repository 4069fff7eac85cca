package io.arimadb.cli.cluster;

import java.util.Locale;

/** The kinds of server process. */
public enum Role {
    COORDINATOR,
    WORKER;

    /** Returns the name of the command that runs this role. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
