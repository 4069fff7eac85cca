package io.arimadb.sql.auth;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the catalog stores in place of a password. The text form is PostgreSQL's:
 * {@code SCRAM-SHA-256$iterationCount:salt$storedKey:serverKey}, with the byte strings in Base64.
 */
public record ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    static final int ITERATION_COUNT = 4096;
    static final int SALT_BYTES = 16;

    private static final Pattern TEXT_FORM = Pattern.compile(
            "SCRAM-SHA-256\\$([1-9]\\d{0,6}):([A-Za-z0-9+/]{22}==)\\$([A-Za-z0-9+/]{43}=):([A-Za-z0-9+/]{43}=)");
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Returns the text form of a verifier for {@code password}, with a random salt. */
    public static String createVerifier(String password) {
        byte[] salt = ScramFunctions.salt(SALT_BYTES, RANDOM);
        if (password.isEmpty()) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "password must not be empty");
        }
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, ITERATION_COUNT);
        byte[] storedKey = ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword));
        byte[] serverKey = ScramFunctions.serverKey(MECHANISM, saltedPassword);
        Base64.Encoder encoder = Base64.getEncoder();
        return MECHANISM.getName()
                + '$'
                + ITERATION_COUNT
                + ':'
                + encoder.encodeToString(salt)
                + '$'
                + encoder.encodeToString(storedKey)
                + ':'
                + encoder.encodeToString(serverKey);
    }

    /** Parses the text form, or throws {@code INVALID_PARAMETER_VALUE}. */
    @CanIgnoreReturnValue
    public static ScramVerifier parseVerifier(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        if (!matcher.matches()) {
            throw new ArimadbException(ErrorCode.INVALID_PARAMETER_VALUE, "malformed SCRAM-SHA-256 verifier");
        }
        Base64.Decoder decoder = Base64.getDecoder();
        return new ScramVerifier(
                Integer.parseInt(matcher.group(1)),
                decoder.decode(matcher.group(2)),
                decoder.decode(matcher.group(3)),
                decoder.decode(matcher.group(4)));
    }
}
