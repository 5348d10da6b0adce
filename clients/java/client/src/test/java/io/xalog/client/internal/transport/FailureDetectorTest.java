package io.xalog.client.internal.transport;

import static io.xalog.testing.Polling.waitUntil;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import io.xalog.client.NodeFixture;
import io.xalog.client.RequestProxy;
import io.xalog.client.RequestProxy.Fault;
import io.xalog.v1.CommitRequest;
import io.xalog.v1.MultiplexRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FailureDetectorTest extends NodeFixture {
    /** A dead JVM's keys must be free within 5 s, of which the search and the next scans need up to 3 s. */
    @Test
    void idleStreamToAGroupIsProbedWithinTwoSecondsOfChecks() throws Exception {
        RequestProxy proxy = closeAfterTest(new RequestProxy(node.getEndpoint()));
        ChannelFactory channelFactory = new ChannelFactory(null);
        closeAfterTest(channelFactory::close);
        StreamOpener opener = new StreamOpener(new MemberSet(proxy.getEndpoint()), channelFactory, ByteString.EMPTY);
        closeAfterTest(opener::close);
        MultiplexStream stream = opener.openStream(Duration.ofMinutes(1));
        proxy.setFault(request -> true, Fault.DELAY_REQUEST);
        Queue<Runnable> checks = new ArrayDeque<>();
        MemberSet group = new MemberSet(proxy.getEndpoint() + "+" + node.getEndpoint());
        new FailureDetector(stream, group, opener, () -> { }, new ScheduledThreadPoolExecutor(0) {
            @Override
            public ScheduledFuture<?> schedule(Runnable check, long delay, TimeUnit unit) {
                checks.add(check);
                return null;
            }
        }).scheduleCheck();
        for (int millis = 0; millis < 2000 && !stream.hasPendingRequests(); millis += 50) {
            checks.remove().run();
        }
        assertTrue(stream.hasPendingRequests());
    }

    /** A commit that a failed leader has lost keeps its locks on the successor until it is resent. */
    @Test
    void requestWithADeferredResponseIsDueOnlyAfterTheNodesLimit() throws Exception {
        RequestProxy proxy = closeAfterTest(new RequestProxy(node.getEndpoint()));
        ChannelFactory channelFactory = new ChannelFactory(null);
        closeAfterTest(channelFactory::close);
        StreamOpener opener = new StreamOpener(new MemberSet(proxy.getEndpoint()), channelFactory, ByteString.EMPTY);
        closeAfterTest(opener::close);
        MultiplexStream stream = opener.openStream(Duration.ofMinutes(1));
        proxy.setFault(request -> true, Fault.DELAY_REQUEST);
        long startNanos = System.nanoTime();
        stream.sendRequest(MultiplexRequest.newBuilder().setCommit(CommitRequest.newBuilder().setDefersResponse(true)));
        waitUntil("the commit is due", stream::hasDueRequests);
        assertTrue(System.nanoTime() - startNanos >= TimeUnit.MILLISECONDS.toNanos(250));
    }
}
