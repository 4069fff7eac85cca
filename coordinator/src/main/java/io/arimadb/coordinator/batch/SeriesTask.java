package io.arimadb.coordinator.batch;

import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.scheduler.PeerTimes;
import io.arimadb.storage.KeySet;

/**
 * What the choice of a task's worker depends on.
 *
 * @param keys those that it reads
 * @param template has the fields of its source that are the same for every worker
 * @param ownerId the worker that runs it however busy it is, unless that is slow or down
 * @param peerTimes those of the tasks of the same operation, by their series
 */
record SeriesTask(
        SeriesContext context, KeySet keys, RowSource template, int ownerId, PeerTimes peerTimes, int seriesCount) {}
