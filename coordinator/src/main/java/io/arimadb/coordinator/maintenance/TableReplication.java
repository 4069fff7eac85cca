package io.arimadb.coordinator.maintenance;

/**
 * The replication health of a table. A replica is available if its worker is live and has an intact copy. All
 * counts include the blocks of open transactions, which can be those of a table that does not exist yet.
 *
 * @param tableName empty for the retired blocks of dropped tables
 * @param underReplicatedBlockCount the blocks with fewer than {@code replication_factor} available replicas, including
 *     retired ones that can be repaired
 * @param unavailableBlockCount the blocks with no available replica
 * @param uncommittedBlockCount the blocks of open transactions
 * @param misplacedBlockCount the blocks whose replicas are not exactly one replica set
 */
public record TableReplication(
        String tableName,
        int blockCount,
        long byteCount,
        int underReplicatedBlockCount,
        int unavailableBlockCount,
        int uncommittedBlockCount,
        int misplacedBlockCount) {}
