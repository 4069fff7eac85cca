package io.arimadb.sql.query;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Measures the heap that a plan keeps, by visiting its objects. The sizes assume compressed references. */
public final class HeapSize {
    private static final int HEADER_BYTES = 16;
    private static final int REFERENCE_BYTES = 4;

    /** An object of the JDK, whose fields cannot be read, or an entry of one of its collections. */
    private static final int OPAQUE_BYTES = 48;

    private static final CharMatcher LATIN_1 = CharMatcher.inRange('\0', '\377');

    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            return Layout.describeClass(type);
        }
    };

    private final Set<Object> visited = Sets.newIdentityHashSet();
    private final Deque<Object> pending = new ArrayDeque<>();

    private record Layout(long byteCount, List<Field> references) {
        static Layout describeClass(Class<?> type) {
            long byteCount = HEADER_BYTES;
            List<Field> references = new ArrayList<>();
            for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
                for (Field field : owner.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers())) {
                        byteCount += getFieldBytes(field.getType());
                        if (!field.getType().isPrimitive() && field.trySetAccessible()) {
                            references.add(field);
                        }
                    }
                }
            }
            return new Layout(byteCount, references);
        }
    }

    private HeapSize() {}

    /**
     * Returns the bytes that are reachable from {@code root}, which no other thread may change. A plan owns no resource, so this
     * passes through neither an {@link AutoCloseable} nor one of {@code sharedObjects}.
     */
    public static long measureBytes(Object root, Object... sharedObjects) {
        HeapSize size = new HeapSize();
        Collections.addAll(size.visited, sharedObjects);
        size.addReference(root);
        long byteCount = 0;
        while (!size.pending.isEmpty()) {
            byteCount += size.visitObject(size.pending.pop());
        }
        return byteCount;
    }

    private void addReference(@Nullable Object object) {
        if (object != null
                && !(object instanceof Enum<?>)
                && !(object instanceof AutoCloseable)
                && visited.add(object)) {
            pending.push(object);
        }
    }

    /** Returns the bytes of {@code object} itself, and queues the objects that it refers to. */
    private long visitObject(Object object) {
        Class<?> type = object.getClass();
        if (type.isArray()) {
            if (object instanceof Object[] elements) {
                Arrays.stream(elements).forEach(this::addReference);
            }
            return HEADER_BYTES + (long) Array.getLength(object) * getFieldBytes(type.getComponentType());
        }
        if (type.getModule().isNamed()) {
            return OPAQUE_BYTES + visitContents(object);
        }
        Layout layout = LAYOUTS.get(type);
        for (Field field : layout.references()) {
            try {
                addReference(field.get(object));
            } catch (IllegalAccessException e) {
                throw new LinkageError(field + " was made accessible", e);
            }
        }
        return layout.byteCount();
    }

    /** As {@link #visitObject}, for what the methods of an object of the JDK show. */
    private long visitContents(Object object) {
        return switch (object) {
            case String text -> (long) text.length() * (LATIN_1.matchesAllOf(text) ? 1 : Character.BYTES);
            case BigDecimal number -> number.unscaledValue().bitLength() / Byte.SIZE;
            case Optional<?> optional -> visitContents(optional.stream().toList());
            case Map<?, ?> map -> visitContents(map.keySet()) + visitContents(map.values());
            case Collection<?> elements -> {
                elements.forEach(this::addReference);
                yield (long) elements.size() * (elements instanceof RandomAccess ? 2 * REFERENCE_BYTES : OPAQUE_BYTES);
            }
            default -> 0;
        };
    }

    private static int getFieldBytes(Class<?> type) {
        if (type == byte.class || type == boolean.class) {
            return Byte.BYTES;
        }
        return type == long.class || type == double.class ? Long.BYTES : REFERENCE_BYTES;
    }
}
