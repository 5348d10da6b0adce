package io.xalog.jtacheck;

import io.xalog.jtacheck.JvmSettings.Mode;
import io.xalog.jtacheck.NetworkProxy.Link;
import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Injects faults and undoes them. A fault holds the monitor of its application or store, so each has one at most. */
final class FaultInjector {
    private static final int COMMITS_BEFORE_FAULT = 20;

    /** By fault, the times from the end of a JVM until all stores could read the keys that it had written. */
    final Map<Fault, List<Long>> lockMillis = new ConcurrentSkipListMap<>();
    private final Deployment deployment;
    /** KILL_ALL_JVMS holds it exclusively, and the other faults of JVMs share it. */
    private final ReadWriteLock applicationsLock = new ReentrantReadWriteLock();

    FaultInjector(Deployment deployment) {
        this.deployment = deployment;
    }

    /** Returns the number of faults. */
    int injectFaults(Random random) throws Exception {
        Options options = deployment.options;
        List<Fault> faults = new ArrayList<>(options.faults);
        faults.removeIf(fault -> fault.isPowerLoss() && !options.usesPowerLoss
                || fault.isMemberFault() && !options.usesMemberFaults
                || fault == Fault.REVOKE_JVM && !options.usesAccessRules);
        ExecutorService threads = Executors.newFixedThreadPool(options.concurrentFaultCount);
        CompletionService<Void> results = new ExecutorCompletionService<>(threads);
        try {
            for (int round = 0; round < options.roundCount; round++) {
                Collections.shuffle(faults, random);
                for (Fault fault : faults) {
                    Random faultRandom = new Random(random.nextLong());
                    results.submit(() -> injectFault(fault, faultRandom));
                }
            }
            for (int index = 0; index < options.roundCount * faults.size(); index++) {
                results.take().get();
            }
            return options.roundCount * faults.size();
        } finally {
            threads.shutdownNow();
            threads.awaitTermination(1, TimeUnit.MINUTES);
        }
    }

    private Void injectFault(Fault fault, Random random) throws Exception {
        switch (fault) {
            case KILL_LEADER, PAUSE_LEADER, LEADER_POWER_LOSS, GROUP_POWER_LOSS,
                    ISOLATE_MEMBER, EMPTY_DISK, OLD_DISK -> {
                Store store = deployment.stores.get(random.nextInt(deployment.stores.size()));
                synchronized (store) {
                    injectStoreFault(fault, store, random);
                }
            }
            case KILL_ALL_JVMS -> runWithLock(applicationsLock.writeLock(), this::killAllJvms);
            default -> runWithLock(applicationsLock.readLock(), () -> {
                Application application = chooseApplication(fault, random);
                synchronized (application) {
                    injectJvmFault(fault, application, random);
                }
            });
        }
        return null;
    }

    private interface Action {
        void run() throws Exception;
    }

    private static void runWithLock(Lock lock, Action action) throws Exception {
        lock.lockInterruptibly();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    private static void printFault(Fault fault, Object target) {
        System.out.printf("%tT (%d ns) %s: %s%n", LocalTime.now(), System.nanoTime(), fault, target);
    }

    private void injectStoreFault(Fault fault, Store store, Random random) throws Exception {
        XalogNode leader = store.group.waitForLeader();
        Thread.sleep(random.nextInt(2000));
        printFault(fault, store + " at " + leader.getEndpoint());
        switch (fault) {
            case PAUSE_LEADER -> {
                leader.getProcess().sendSignal("STOP");
                Thread.sleep(random.nextInt(500, 4000));
                leader.getProcess().sendSignal("CONT");
            }
            case ISOLATE_MEMBER -> new MemberFaults(store, leader, random).isolateMember();
            case EMPTY_DISK -> new MemberFaults(store, leader, random).emptyDisk();
            case OLD_DISK -> new MemberFaults(store, leader, random).revertDisk();
            default -> restartMembers(fault, store, leader, random);
        }
    }

    private static void restartMembers(Fault fault, Store store, XalogNode leader, Random random) throws Exception {
        List<XalogNode> members = fault == Fault.GROUP_POWER_LOSS ? store.group.getMembers() : List.of(leader);
        // XalogNode.kill waits for the exit, during which the other members would finish their syncs.
        members.forEach(member -> member.getProcess().getHandle().destroyForcibly());
        for (XalogNode member : members) {
            member.kill();
            if (fault.isPowerLoss()) {
                store.dropUnsyncedWrites(member);
            }
        }
        Thread.sleep(random.nextInt(2000));
        for (XalogNode member : members) {
            member.start();
        }
    }

    private Application chooseApplication(Fault fault, Random random) {
        List<Application> candidates = deployment.applications.stream().filter(application -> switch (fault) {
            case KILL_JVM, LOSE_JVM_MACHINE -> application.mode != Mode.PERSISTENT;
            case RESTART_JVM, JVM_POWER_LOSS -> application.mode == Mode.PERSISTENT;
            default -> true;
        }).toList();
        return candidates.get(random.nextInt(candidates.size()));
    }

    private void injectJvmFault(Fault fault, Application application, Random random) throws Exception {
        application.waitForCommits(COMMITS_BEFORE_FAULT);
        List<Link> links = listLinks();
        Collections.shuffle(links, random);
        // Without a blocked request, every store votes, and the owner lacks some of the votes.
        boolean blocksRequests = random.nextBoolean();
        List<Link> blockedLinks =
                links.stream().filter(link -> random.nextBoolean() && (blocksRequests || !link.carriesRequests()))
                        .toList();
        printFault(fault, application + " with " + blockedLinks);
        // The links fail either before the votes, or in any later phase of the commits.
        application.startCommits(random.nextBoolean() ? Set.copyOf(blockedLinks) : Set.of());
        Thread.sleep(random.nextInt(2 << random.nextInt(5)));
        application.proxy.setBlockedLinks(Set.copyOf(blockedLinks));
        Thread.sleep(random.nextInt(50));
        if (fault == Fault.LOSE_JVM_MACHINE || fault == Fault.PARTITION_JVM && random.nextBoolean()) {
            blockedLinks = links;
            application.proxy.setBlockedLinks(Set.copyOf(links));
        }
        if (fault == Fault.PAUSE_JVM) {
            application.sendSignal("STOP");
            Thread.sleep(random.nextInt(2000, 5000));
            application.sendSignal("CONT");
        } else if (fault == Fault.PARTITION_JVM) {
            Thread.sleep(random.nextInt(1000, 8000));
        } else if (fault == Fault.REVOKE_JVM) {
            for (Store store : deployment.stores) {
                store.rules.setRevoked(application.name, random.nextInt(4) > 0);
            }
            Thread.sleep(random.nextInt(500, 4000));
        } else {
            replaceJvm(fault, application);
        }
        unblockLinks(application.proxy, blockedLinks, random);
        if (fault == Fault.REVOKE_JVM) {
            for (Store store : deployment.stores) {
                Thread.sleep(random.nextInt(1500));
                store.rules.setRevoked(application.name, false);
            }
        }
    }

    /** Unless they are lost, the delayed requests arrive now, often after a resolver has decided their transactions. */
    private static void unblockLinks(NetworkProxy proxy, List<Link> links, Random random) throws InterruptedException {
        if (random.nextBoolean()) {
            proxy.resetConnections();
        }
        for (int count = 1; count <= links.size(); count++) {
            proxy.setBlockedLinks(Set.copyOf(links.subList(count, links.size())));
            Thread.sleep(random.nextInt(300));
        }
    }

    private List<Link> listLinks() {
        List<Link> links = new ArrayList<>();
        for (Store store : deployment.stores) {
            links.addAll(List.of(new Link(store.index, true), new Link(store.index, false)));
        }
        return links;
    }

    private void replaceJvm(Fault fault, Application application) throws Exception {
        if (fault == Fault.TERMINATE_JVM) {
            application.terminateJvm();
        } else {
            application.killJvm();
        }
        if (fault == Fault.JVM_POWER_LOSS) {
            application.dropUnsyncedWrites();
        }
        if (application.mode != Mode.PERSISTENT) {
            measureLockTime(fault, List.of(application));
        }
        application.startJvm();
    }

    private void killAllJvms() throws Exception {
        ChildProcess watcher = deployment.startWatcher();
        try (watcher) {
            waitForLoad();
            printFault(Fault.KILL_ALL_JVMS, deployment.applications);
            deployment.applications.parallelStream().forEach(Application::killJvm);
            measureLockTime(Fault.KILL_ALL_JVMS, deployment.applications.stream()
                    .filter(application -> application.mode != Mode.PERSISTENT).toList());
        }
        for (Application application : deployment.applications) {
            application.startJvm();
        }
    }

    /** Requires that no other thread injects a fault into a JVM. */
    void waitForLoad() throws Exception {
        for (Application application : deployment.applications) {
            application.waitForCommits(COMMITS_BEFORE_FAULT / 2);
        }
    }

    private void measureLockTime(Fault fault, List<Application> applications) throws Exception {
        long startNanos = System.nanoTime();
        for (Application application : applications) {
            deployment.waitUntilUnlocked(application.getRunName());
        }
        lockMillis.computeIfAbsent(fault, key -> new CopyOnWriteArrayList<>())
                .add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
}
