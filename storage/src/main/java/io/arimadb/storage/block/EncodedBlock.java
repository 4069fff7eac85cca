package io.arimadb.storage.block;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;

/** The bytes of a block file, with the statistics that the catalog records. */
public record EncodedBlock(BlockId id, int rowCount, KeyRange keyRange, byte[] bytes) {}
