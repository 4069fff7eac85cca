package io.arimadb.cli.client;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/** Options that are wrong whatever the files and the cluster hold. The command ends with exit status 2. */
public final class UsageException extends ArimadbException {
    private static final long serialVersionUID = 1;

    private UsageException(ArimadbException cause) {
        super(ErrorCode.INVALID_PARAMETER_VALUE, cause.getMessage(), cause);
    }

    /** Runs {@code check}, which examines only the command line, and reports its failure as incorrect usage. */
    public static void checkOptions(Runnable check) {
        try {
            check.run();
        } catch (ArimadbException e) {
            throw new UsageException(e);
        }
    }
}
