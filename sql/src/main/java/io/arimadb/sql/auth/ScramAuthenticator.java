package io.arimadb.sql.auth;

import static io.arimadb.sql.auth.ScramVerifier.MECHANISM;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.TextValues;
import io.arimadb.sql.protocol.ClientChannel;
import io.arimadb.sql.protocol.ClientMessage;
import io.arimadb.sql.protocol.Payload;
import io.arimadb.sql.protocol.ServerMessage;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of SCRAM-SHA-256 (RFC 5802 and 7677).
 *
 * @param tls the identity of an encrypted connection, which enables channel binding
 */
public record ScramAuthenticator(
        ClientChannel channel, @Nullable ServerTls tls) {
    private static final int AUTHENTICATION_OK = 0;
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;
    private static final int NONCE_LENGTH = 24;
    private static final int KEY_BYTES = 32;
    private static final String BINDING_MECHANISM = ScramMechanism.SCRAM_SHA_256_PLUS.getName();
    private static final SecureRandom RANDOM = new SecureRandom();

    // The library's parser rejects the empty user name that libpq sends.
    private static final Pattern CLIENT_FIRST = Pattern.compile(
            "(?<header>(?<binding>n|y|p=tls-server-end-point),,)(?<bare>n=[^,]*+,r=(?<nonce>[^,]++).*)");
    private static final Pattern CLIENT_FINAL =
            Pattern.compile("(?<unsigned>c=(?<binding>[^,]++),r=(?<nonce>[^,]++).*),p=(?<proof>[A-Za-z0-9+/]{43}=)");

    /** Returns the user once the client has proved the password. An unknown user fails like a wrong password. */
    public User authenticateUser(String userName, CatalogState state) {
        Optional<User> user = state.findUser(userName);
        ScramVerifier verifier = user.map(existing -> ScramVerifier.parseVerifier(existing.verifier()))
                .orElseGet(() -> createMockVerifier(userName, state));
        Matcher clientFirst = negotiateMechanism();
        String nonce = clientFirst.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
        String serverFirst = "r=" + nonce + ",s=" + encodeBase64(verifier.salt()) + ",i=" + verifier.iterationCount();
        Matcher clientFinal = matchMessage(
                CLIENT_FINAL, exchangeMessages(SASL_CONTINUE, serverFirst).readRemainingText());
        checkExchange(clientFinal.group("nonce").equals(nonce), "the nonce does not match");
        checkExchange(
                clientFinal.group("binding").equals(getExpectedBinding(clientFirst)),
                "the channel binding does not match");

        String authMessage = clientFirst.group("bare") + ',' + serverFirst + ',' + clientFinal.group("unsigned");
        byte[] proof = Base64.getDecoder().decode(clientFinal.group("proof"));
        if (!ScramFunctions.verifyClientProof(MECHANISM, proof, verifier.storedKey(), authMessage) || user.isEmpty()) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PASSWORD,
                    "password authentication failed for user " + TextValues.quoteForMessage(userName));
        }
        writeRequest(
                SASL_FINAL,
                "v=" + encodeBase64(ScramFunctions.serverSignature(MECHANISM, verifier.serverKey(), authMessage)));
        writeRequest(AUTHENTICATION_OK, "");
        return user.get();
    }

    /** The salt is the same on every attempt and coordinator, as that of an existing user is. */
    private static ScramVerifier createMockVerifier(String userName, CatalogState state) {
        byte[] digest = ScramFunctions.hash(MECHANISM, (state.getClusterId() + userName).getBytes(UTF_8));
        byte[] key = ScramFunctions.salt(KEY_BYTES, RANDOM);
        return new ScramVerifier(
                ScramVerifier.ITERATION_COUNT, Arrays.copyOf(digest, ScramVerifier.SALT_BYTES), key, key);
    }

    private Matcher negotiateMechanism() {
        List<String> mechanisms =
                tls == null ? List.of(MECHANISM.getName()) : List.of(BINDING_MECHANISM, MECHANISM.getName());
        Payload response = exchangeMessages(SASL, String.join("\0", mechanisms) + "\0\0");
        String mechanism = response.readString();
        checkExchange(mechanisms.contains(mechanism), "the mechanism was not offered");
        Matcher clientFirst = matchMessage(CLIENT_FIRST, Strings.nullToEmpty(response.readTextValue()));
        String binding = clientFirst.group("binding");
        checkExchange(
                mechanism.equals(BINDING_MECHANISM) == binding.startsWith("p"),
                "the channel binding contradicts the mechanism");
        // "y" says that the client saw no offer of channel binding, so over TLS the offer was removed in transit.
        checkExchange(tls == null || !binding.equals("y"), "the client did not receive the offer of channel binding");
        return clientFirst;
    }

    private String getExpectedBinding(Matcher clientFirst) {
        byte[] header = clientFirst.group("header").getBytes(UTF_8);
        return encodeBase64(
                tls != null && clientFirst.group("binding").startsWith("p")
                        ? Bytes.concat(header, tls.getCertificateHash())
                        : header);
    }

    private Payload exchangeMessages(int requestCode, String data) {
        writeRequest(requestCode, data);
        channel.writer().flush();
        checkExchange(channel.reader().readMessageType() == ClientMessage.SASL_RESPONSE, "expected a SASL response");
        return channel.reader().readPayload(SqlLimits.MAX_STARTUP_MESSAGE_BYTES);
    }

    private void writeRequest(int requestCode, String data) {
        channel.writer()
                .beginMessage(ServerMessage.AUTHENTICATION)
                .writeInt(requestCode)
                .writeBytes(data.getBytes(UTF_8))
                .endMessage();
    }

    private static Matcher matchMessage(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        checkExchange(matcher.matches(), "malformed message");
        return matcher;
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private static void checkExchange(boolean isValid, String problem) {
        if (!isValid) {
            throw new ArimadbException(ErrorCode.PROTOCOL_VIOLATION, "SCRAM exchange failed: " + problem);
        }
    }
}
