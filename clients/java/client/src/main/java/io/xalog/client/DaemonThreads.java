package io.xalog.client;

/** The client's threads, none of which keeps the JVM running. */
final class DaemonThreads {
    private DaemonThreads() {
    }

    static Thread createThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }
}
