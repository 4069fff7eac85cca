package io.arimadb.coordinator.fit;

import io.arimadb.rpc.proto.AnalysisRequest;
import java.util.function.UnaryOperator;

/** An analysis before it is sent. {@code request} lacks {@code tables}. */
record AnalysisCall(AnalysisRequest request, AnalysisTables tables) {
    /** {@code setter} sets the kind of the request. */
    AnalysisCall withKind(UnaryOperator<AnalysisRequest.Builder> setter) {
        return new AnalysisCall(setter.apply(request.toBuilder()).build(), tables);
    }
}
