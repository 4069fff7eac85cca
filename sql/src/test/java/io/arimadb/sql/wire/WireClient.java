package io.arimadb.sql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.sql.EmbeddedCluster;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/** A client that sends exact message sequences, which drivers cannot be made to send. */
final class WireClient implements AutoCloseable {
    static final int PROTOCOL_3_0 = 3 << 16;

    record Message(char type, byte[] payload) {
        /** Returns the type, followed by an error's SQLSTATE, a command tag or the transaction status. */
        String getSummary() {
            List<String> fields = Splitter.on('\0').splitToList(new String(payload, UTF_8));
            return switch (type) {
                case 'E' -> "E:" + fields.get(2).substring(1);
                case 'C', 'Z' -> type + ":" + fields.getFirst();
                default -> String.valueOf(type);
            };
        }
    }

    private final Socket socket;
    private final DataInputStream input;

    WireClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(300_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Opens a session of the administrator on the shared cluster. */
    static WireClient openSession() throws Exception {
        ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
        WireClient client = new WireClient(EmbeddedCluster.getShared().getPort());
        client.sendBytes(encodeStartup(PROTOCOL_3_0), encodeClientFirst());
        client.readMessage();
        String serverFirst = new String(client.readMessage().payload(), UTF_8).substring(Integer.BYTES);
        ServerFirstMessage challenge = ServerFirstMessage.parseFrom(serverFirst, "nonce");
        byte[] salted = ScramFunctions.saltedPassword(
                mechanism,
                StringPreparation.POSTGRESQL_PREPARATION,
                EmbeddedCluster.PASSWORD.toCharArray(),
                Base64.getDecoder().decode(challenge.getSalt()),
                challenge.getIterationCount());
        byte[] clientKey = ScramFunctions.clientKey(mechanism, salted);
        String unsigned = "c=biws,r=" + challenge.getNonce();
        byte[] signature = ScramFunctions.clientSignature(
                mechanism,
                ScramFunctions.storedKey(mechanism, clientKey),
                "n=,r=nonce," + serverFirst + ',' + unsigned);
        String proof = Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature));
        assertThat(client.exchangeMessages(encodeMessage('p', (unsigned + ",p=" + proof).getBytes(UTF_8))))
                .contains("K")
                .endsWith("Z:I");
        return client;
    }

    static byte[] encodeStartup(int version) {
        byte[] message =
                encodeMessage('-', version, "user", User.FIRST_ADMINISTRATOR, "options", "-c TimeZone=UTC", "");
        return Arrays.copyOfRange(message, 1, message.length);
    }

    static byte[] encodeClientFirst() {
        byte[] clientFirst = "n,,n=,r=nonce".getBytes(UTF_8);
        return encodeMessage('p', "SCRAM-SHA-256", clientFirst.length, clientFirst);
    }

    /** Encodes each field by its Java type; strings get a terminator. */
    static byte[] encodeMessage(char type, Object... fields) {
        ByteArrayDataOutput payload = ByteStreams.newDataOutput();
        for (Object field : fields) {
            switch (field) {
                case String text -> payload.write((text + '\0').getBytes(UTF_8));
                case Integer number -> payload.writeInt(number);
                case Short number -> payload.writeShort(number);
                default -> payload.write((byte[]) field);
            }
        }
        byte[] bytes = payload.toByteArray();
        return Bytes.concat(new byte[] {(byte) type}, Ints.toByteArray(Integer.BYTES + bytes.length), bytes);
    }

    void sendBytes(byte[]... messages) throws IOException {
        socket.getOutputStream().write(Bytes.concat(messages));
    }

    void shutdownOutput() throws IOException {
        socket.shutdownOutput();
    }

    /** Returns null at the end of the stream. */
    @CanIgnoreReturnValue
    Message readMessage() throws IOException {
        int type = input.read();
        return type < 0 ? null : new Message((char) type, input.readNBytes(input.readInt() - Integer.BYTES));
    }

    /** Sends {@code messages} and returns the summaries of the responses up to ReadyForQuery or the end of the stream. */
    List<String> exchangeMessages(byte[]... messages) throws IOException {
        sendBytes(messages);
        return readResponses();
    }

    List<String> readResponses() throws IOException {
        List<String> summaries = new ArrayList<>();
        for (Message message = readMessage(); message != null; message = readMessage()) {
            summaries.add(message.getSummary());
            if (message.type() == 'Z') {
                break;
            }
        }
        return summaries;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
