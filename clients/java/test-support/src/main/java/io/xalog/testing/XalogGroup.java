package io.xalog.testing;

import static io.xalog.testing.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;

/** Three real members of one store. */
public final class XalogGroup implements AutoCloseable {
    private static final int MEMBER_COUNT = 3;
    private static final String LISTEN_HOST = "127.0.0.1";
    private static final int WORKER_COUNT = 8;

    private final Path directory;
    private final List<String> serveOptions;
    private final List<String> addresses = new ArrayList<>();
    private final List<XalogNode> members = new ArrayList<>();

    public XalogGroup(Path directory) throws Exception {
        this(directory, List.of());
    }

    /** The group's own commands also use the serveOptions of the form --tls-NAME=FILE. */
    public XalogGroup(Path directory, List<String> serveOptions) throws Exception {
        this(directory, serveOptions, LISTEN_HOST);
    }

    /** The members advertise hostName, which must resolve to 127.0.0.1. */
    public XalogGroup(Path directory, List<String> serveOptions, String hostName) throws Exception {
        this.directory = directory;
        this.serveOptions = serveOptions;
        while (addresses.size() < MEMBER_COUNT) {
            addresses.add(XalogNode.allocateEndpoint().replace(LISTEN_HOST, hostName));
        }
        for (String address : addresses) {
            members.add(startMember(address));
        }
        waitForLeaderIndex();
    }

    /** Grows firstNode, which must be a running single node, with add-member. */
    public XalogGroup(Path directory, XalogNode firstNode) throws Exception {
        this.directory = directory;
        serveOptions = List.of();
        addresses.add(firstNode.getEndpoint());
        members.add(firstNode);
        while (members.size() < MEMBER_COUNT) {
            String address = XalogNode.allocateEndpoint();
            members.add(startMember(address));
            runCommand("add-member", address);
            addresses.add(address);
        }
        waitForLeaderIndex();
    }

    private XalogNode startMember(String address) throws IOException {
        List<String> options = new ArrayList<>(serveOptions);
        addresses.stream().filter(peer -> !peer.equals(address)).forEach(peer -> options.add("--peer=" + peer));
        options.add("--advertise=" + address);
        String listenAddress = LISTEN_HOST + address.substring(address.indexOf(':'));
        return new XalogNode(directory.resolve(address), listenAddress, members.isEmpty(), options);
    }

    private String runCommand(String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add("--endpoint=" + getEndpoint());
        serveOptions.stream().filter(option -> option.startsWith("--tls-")).forEach(command::add);
        return members.get(0).runCommand(command.toArray(new String[0]));
    }

    /** The caller must close the learner, which getEndpoint and getMembers omit. */
    public XalogNode addLearner() throws IOException {
        XalogNode learner = startMember(XalogNode.allocateEndpoint());
        runCommand("add-member", "--learner", learner.getEndpoint());
        return learner;
    }

    /** Returns the new member's address. */
    public String replaceFollower() throws Exception {
        int index = (waitForLeaderIndex() + 1) % MEMBER_COUNT;
        String newAddress = XalogNode.allocateEndpoint();
        String oldAddress = addresses.set(index, newAddress);
        members.set(index, startMember(newAddress)).kill();
        runCommand("replace-member", oldAddress, newAddress);
        return newAddress;
    }

    public String getEndpoint() {
        return String.join("+", addresses);
    }

    public List<XalogNode> getMembers() {
        return List.copyOf(members);
    }

    public XalogNode waitForLeader() throws Exception {
        return members.get(waitForLeaderIndex());
    }

    /** Repeats XalogNode.cleanLog if a handover interrupts it, which a busy machine causes. */
    public int cleanLog() throws Exception {
        while (true) {
            XalogNode leader = waitForLeader();
            try {
                return leader.cleanLog();
            } catch (IOException failure) {
                if (waitForLeader() == leader) {
                    throw failure;
                }
            }
        }
    }

    public String findFollowerAddress() throws Exception {
        return addresses.get((waitForLeaderIndex() + 1) % MEMBER_COUNT);
    }

    /** Also waits until both followers count. */
    private int waitForLeaderIndex() throws Exception {
        List<String> lines = new ArrayList<>();
        Callable<Boolean> isComplete = () -> {
            lines.clear();
            try {
                lines.addAll(runCommand("members").lines().toList());
            } catch (IOException expected) {
                // No member leads yet.
            }
            return lines.stream().filter(line -> line.contains("counting")).count() == MEMBER_COUNT - 1
                    && lines.stream().anyMatch(line -> line.contains("leading"));
        };
        try {
            waitUntil("both followers count", isComplete);
        } catch (AssertionError timeout) {
            throw new AssertionError("the members are " + lines + ", and their logs in " + directory, timeout);
        }
        lines.removeIf(line -> !line.contains("leading"));
        return addresses.indexOf(lines.get(0).split(" ")[0]);
    }

    /**
     * Repeats booking on several threads while the leadership is transferred, a leader is killed and the next one
     * is paused for good. Returns the number of calls, none of which may fail.
     */
    public long runThroughFailovers(Callable<?> booking) throws Exception {
        AtomicLongArray commitCounts = new AtomicLongArray(WORKER_COUNT);
        AtomicBoolean isStopped = new AtomicBoolean();
        List<FutureTask<Long>> workers = new ArrayList<>();
        while (workers.size() < WORKER_COUNT) {
            int workerIndex = workers.size();
            workers.add(new FutureTask<>(() -> {
                while (!isStopped.get()) {
                    booking.call();
                    commitCounts.incrementAndGet(workerIndex);
                }
                return commitCounts.get(workerIndex);
            }));
        }
        workers.forEach(worker -> new Thread(worker).start());
        try {
            waitForCommits(workers, commitCounts);
            runCommand("transfer-leadership");
            waitForCommits(workers, commitCounts);
            XalogNode leader = members.get(waitForLeaderIndex());
            leader.kill();
            waitForCommits(workers, commitCounts);
            leader.start();
            members.get(waitForLeaderIndex()).getProcess().sendSignal("STOP");
            waitForCommits(workers, commitCounts);
        } finally {
            isStopped.set(true);
        }
        long commitCount = 0;
        for (FutureTask<Long> worker : workers) {
            commitCount += worker.get();
        }
        return commitCount;
    }

    private static void waitForCommits(List<FutureTask<Long>> workers, AtomicLongArray commitCounts) throws Exception {
        for (FutureTask<Long> worker : workers) {
            int index = workers.indexOf(worker);
            long expectedCount = commitCounts.get(index) + 2;
            waitUntil("each worker commits", () -> commitCounts.get(index) >= expectedCount || worker.isDone());
        }
    }

    @Override
    public void close() {
        members.forEach(XalogNode::close);
    }
}
