package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.rpc.MessageFile;
import io.arimadb.rpc.proto.StartPart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Stores what a {@link StartSender} sends. The file has no effect until its generation starts. Thread-safe. */
final class StartReceiver {
    private final CatalogFiles files;

    StartReceiver(CatalogFiles files) {
        this.files = files;
    }

    synchronized void receivePart(StartPart part) throws IOException {
        Path file = files.getPartialStartFile(part.getSenderId());
        if (part.getOffset() == 0) {
            Files.write(file, new byte[0]);
        }
        if (Files.size(file) != part.getOffset()) {
            throw new IOException("the part at offset %d is out of order".formatted(part.getOffset()));
        }
        Files.write(file, part.getData().toByteArray(), StandardOpenOption.APPEND);
        if (part.getIsLast()) {
            if (!SnapshotFiles.readHeader(file).getLineage().getPosition().equals(part.getStart())) {
                throw new IOException("the received state is not that of log index "
                        + part.getStart().getLogIndex());
            }
            MessageFile.syncPath(file);
            MessageFile.publishFile(file, files.getStartFile(part.getStart().getLogIndex()));
        }
    }
}
