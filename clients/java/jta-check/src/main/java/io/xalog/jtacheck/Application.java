package io.xalog.jtacheck;

import static io.xalog.testing.Polling.waitUntil;

import com.google.gson.Gson;
import io.xalog.jtacheck.JvmSettings.Mode;
import io.xalog.testing.ChildProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;

/** Controls the successive JVMs of one configuration. */
final class Application implements AutoCloseable {
    final Mode mode;
    /** Also the common name of its certificate. */
    final String name;
    final NetworkProxy proxy;
    private final Manager manager;
    /** Null without TLS. */
    private final String tlsDirectory;
    private final Deployment deployment;
    private final Path directory;
    private final Random random;
    /** Null unless the decision log can lose power. */
    private final PowerLossVolume volume;
    private int runCount;
    private ChildProcess process;

    Application(Deployment deployment, Manager manager, Mode mode, long seed) throws IOException {
        this.deployment = deployment;
        this.manager = manager;
        this.mode = mode;
        name = getName(manager, mode);
        tlsDirectory = deployment.certificates == null ? null
                : deployment.certificates.createApplicationFiles(name).directory().toString();
        directory = deployment.options.directory.resolve(name);
        random = new Random(seed);
        proxy = new NetworkProxy(deployment.stores);
        volume = mode == Mode.PERSISTENT && deployment.options.usesPowerLoss
                ? new PowerLossVolume(getLogDirectory()) : null;
    }

    static String getName(Manager manager, Mode mode) {
        return (manager + "-" + mode).toLowerCase(Locale.ROOT);
    }

    private Path getLogDirectory() {
        return directory.resolve("decisions");
    }

    String getRunName() {
        return name + "-" + runCount;
    }

    void startJvm() throws IOException {
        if (mode == Mode.DISPOSABLE) {
            ChildProcess.runCommand(List.of("rm", "-rf", getLogDirectory().toString()), directory.resolve("rm.log"));
        }
        runCount++;
        JvmSettings settings = new JvmSettings(manager, mode, mode == Mode.PERSISTENT ? name : getRunName(),
                getRunName(), getLogDirectory().toString(),
                deployment.options.getHistoryDirectory().resolve(getRunName() + ".jsonl").toString(),
                deployment.listEndpoints(), deployment.stores.stream().map(store -> store.id).toList(),
                deployment.getJdbcUrl(), deployment.options.threadCount, random.nextLong(), tlsDirectory,
                deployment.options.coldRegisterCount);
        List<String> jvmOptions = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmx256m"));
        jvmOptions.add("-Djdk.net.hosts.file=" + proxy.writeHostsFile(directory));
        jvmOptions.add("-Dxalog.followerConfirmation=" + deployment.options.confirmationMode);
        process = new ChildProcess(
                ChildProcess.buildJavaCommand(jvmOptions, BookingProcess.class, List.of(new Gson().toJson(settings))),
                directory.resolve(getRunName() + ".log"));
    }

    /** A fault that follows this finds the JVM under load. */
    void waitForCommits(int commitCount) throws Exception {
        long expectedCount = Long.parseLong(sendCommand("status")[0]) + commitCount;
        waitUntil(this + " commits", () -> Long.parseLong(sendCommand("status")[0]) >= expectedCount);
    }

    /** Lets most threads start their commits at once, with blockedLinks down. A fault rarely hits one otherwise. */
    void startCommits(Set<NetworkProxy.Link> blockedLinks) throws IOException, InterruptedException {
        sendCommand("hold");
        Thread.sleep(300);
        proxy.setBlockedLinks(blockedLinks);
        sendCommand("status");
    }

    void stopLoad() throws Exception {
        waitUntil("the threads of " + this + " end", () -> sendCommand("stop")[1].equals("0"));
    }

    private String[] sendCommand(String command) throws IOException {
        process.checkIsAlive();
        process.writeLine(command);
        return process.readUntil("").split(" ");
    }

    void sendSignal(String signalName) throws IOException {
        process.sendSignal(signalName);
    }

    void terminateJvm() throws Exception {
        sendSignal("TERM");
        waitUntil(this + " exits after SIGTERM", () -> !process.getHandle().isAlive());
        process.close();
    }

    void killJvm() {
        process.checkIsAlive();
        process.close();
    }

    void dropUnsyncedWrites() throws IOException {
        volume.dropUnsyncedWrites();
    }

    @Override
    public String toString() {
        return getRunName();
    }

    @Override
    public void close() throws IOException {
        if (process != null) {
            process.close();
        }
        proxy.close();
        if (volume != null) {
            volume.close();
        }
    }
}
