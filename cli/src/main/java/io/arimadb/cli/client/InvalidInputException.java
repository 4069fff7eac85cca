package io.arimadb.cli.client;

import com.google.errorprone.annotations.FormatMethod;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An option or a file that the user must correct. */
public final class InvalidInputException extends ArimadbException {
    private static final long serialVersionUID = 1;

    @FormatMethod
    public InvalidInputException(String format, @Nullable Object... arguments) {
        super(ErrorCode.INVALID_PARAMETER_VALUE, String.format(Locale.ROOT, format, arguments));
    }
}
