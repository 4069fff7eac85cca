package io.arimadb.coordinator.fit;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.arimadb.rpc.proto.AnalysisResponse;

/** Carries the result records of analysis calls from the leader to the calling coordinator. */
final class AnalysisResults {
    private static final Gson GSON =
            new GsonBuilder().serializeSpecialFloatingPointValues().create();

    private AnalysisResults() {}

    static AnalysisResponse toResponse(Object result) {
        return AnalysisResponse.newBuilder().setResultJson(GSON.toJson(result)).build();
    }

    static <T> T fromResponse(AnalysisResponse response, Class<T> type) {
        return GSON.fromJson(response.getResultJson(), type);
    }
}
