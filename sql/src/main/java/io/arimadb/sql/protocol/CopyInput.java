package io.arimadb.sql.protocol;

/** The data of a COPY FROM STDIN. */
public interface CopyInput {
    /** Reads {@code count} bytes, or fewer at the end of the data, and returns the number read. */
    int readBytes(byte[] target, int offset, int count);
}
