package io.arimadb.sql.query.process;

import static java.util.Objects.requireNonNull;

import io.arimadb.expression.type.PgType;
import io.arimadb.sql.protocol.MessageReader;
import io.arimadb.sql.protocol.MessageWriter;
import io.arimadb.sql.query.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** A message between a coordinator and a query process, framed like one of the PostgreSQL protocol. */
@SuppressWarnings("EnumOrdinal") // Both ends are the same build.
record Message(MessageType type, List<? extends @Nullable Object> values) {
    static Message of(MessageType type, @Nullable Object... values) {
        return new Message(type, Arrays.asList(values));
    }

    /** Passes the size of the next message to {@code sizeListener}, before it allocates the message. */
    static Message readMessage(MessageReader reader, IntConsumer sizeListener) {
        MessageType type = MessageType.values()[reader.readMessageType()];
        sizeListener.accept(reader.getUnreadByteCount());
        return new Message(type, ValueCodec.readList(reader.readPayload(Integer.MAX_VALUE)));
    }

    void writeMessage(MessageWriter writer) {
        bufferMessage(writer);
        writer.flush();
    }

    void bufferMessage(MessageWriter writer) {
        ValueCodec.writeList(writer.beginMessage((char) type.ordinal()), values);
        writer.endMessage();
    }

    <T> T getValue(int index, Class<T> valueType) {
        return valueType.cast(requireNonNull(values.get(index)));
    }

    @SuppressWarnings("unchecked") // The message type determines the element type.
    <T extends @Nullable Object> List<T> getList(int index) {
        return getValue(index, List.class);
    }

    static List<String> encodeColumns(List<ResultColumn> columns) {
        List<String> texts = new ArrayList<>();
        columns.forEach(
                column -> texts.addAll(List.of(column.name(), column.type().name())));
        return texts;
    }

    List<ResultColumn> getColumns(int index) {
        List<String> texts = getList(index);
        List<ResultColumn> columns = new ArrayList<>();
        for (int offset = 0; offset < texts.size(); offset += 2) {
            columns.add(new ResultColumn(texts.get(offset), PgType.valueOf(texts.get(offset + 1))));
        }
        return columns;
    }
}
