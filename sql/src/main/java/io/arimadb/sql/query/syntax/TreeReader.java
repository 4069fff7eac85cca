package io.arimadb.sql.query.syntax;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import com.google.gson.stream.JsonReader;
import io.arimadb.sql.query.PlanningMemory;
import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.Map;

/** Reads the JSON of a syntax tree, and reserves each part before it creates it. Equal names and values share one object. */
final class TreeReader {
    private static final int OBJECT_BYTES = 128;
    private static final int FIELD_BYTES = 48;
    private static final int ARRAY_BYTES = 48;
    private static final int ELEMENT_BYTES = 16;
    private static final int TEXT_BYTES = 56;

    /** The planners of guards and fragments work on copies of the tree, which share its texts. */
    private static final int COPY_COUNT = 3;

    private static final JsonPrimitive TRUE = new JsonPrimitive(true);
    private static final JsonPrimitive FALSE = new JsonPrimitive(false);

    private final JsonReader reader;
    private final PlanningMemory memory;
    private final Map<String, JsonPrimitive> primitivesByText = new HashMap<>();

    private TreeReader(String json, PlanningMemory memory) {
        this.reader = new JsonReader(new StringReader(json));
        this.memory = memory;
    }

    /** @throws IOException if {@code json} exceeds the nesting limit of {@link JsonReader} */
    static Node readTree(String json, PlanningMemory memory) throws IOException {
        return new Node(new TreeReader(json, memory).readObject());
    }

    private JsonElement readElement() throws IOException {
        return switch (reader.peek()) {
            case BEGIN_OBJECT -> readObject();
            case BEGIN_ARRAY -> readArray();
            case BOOLEAN -> reader.nextBoolean() ? TRUE : FALSE;
            case NULL -> {
                reader.nextNull();
                yield JsonNull.INSTANCE;
            }
            default -> internText(reader.nextString());
        };
    }

    private JsonObject readObject() throws IOException {
        memory.addBytes(OBJECT_BYTES * COPY_COUNT);
        JsonObject object = new JsonObject();
        reader.beginObject();
        while (reader.hasNext()) {
            memory.addBytes(FIELD_BYTES * COPY_COUNT);
            object.add(internText(reader.nextName()).getAsString(), readElement());
        }
        reader.endObject();
        return object;
    }

    private JsonArray readArray() throws IOException {
        memory.addBytes(ARRAY_BYTES * COPY_COUNT);
        JsonArray array = new JsonArray(0);
        reader.beginArray();
        while (reader.hasNext()) {
            memory.addBytes(ELEMENT_BYTES * COPY_COUNT);
            array.add(readElement());
        }
        reader.endArray();
        return array;
    }

    private JsonPrimitive internText(String text) {
        return primitivesByText.computeIfAbsent(text, _ -> {
            memory.addBytes(TEXT_BYTES + (long) text.length() * Character.BYTES);
            return new JsonPrimitive(text);
        });
    }
}
