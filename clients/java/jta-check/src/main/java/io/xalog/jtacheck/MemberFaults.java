package io.xalog.jtacheck;

import io.xalog.testing.ChildProcess;
import io.xalog.testing.XalogNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** The faults of a group's disks and links. Each begins with all members admitted, so only one disk is outdated. */
final class MemberFaults {
    private final Store store;
    private final XalogNode leader;
    private final List<XalogNode> followers;
    private final Random random;

    MemberFaults(Store store, XalogNode leader, Random random) {
        this.store = store;
        this.leader = leader;
        this.random = random;
        followers = new ArrayList<>(store.group.getMembers());
        followers.remove(leader);
        Collections.shuffle(followers, random);
    }

    private XalogNode chooseMember() {
        return random.nextBoolean() ? leader : followers.get(0);
    }

    void isolateMember() throws Exception {
        XalogNode member = chooseMember();
        cutLinks(member);
        Thread.sleep(random.nextInt(500, 5000));
        restoreLinks(member);
    }

    void emptyDisk() throws Exception {
        XalogNode member = chooseMember();
        member.kill();
        deleteFiles(member);
        member.start();
    }

    /**
     * A member returns with an earlier image, and at first meets only a member that was cut off before the latest
     * commits. The two are a majority, but must not serve.
     */
    void revertDisk() throws Exception {
        XalogNode member = chooseMember();
        String image = member.getDataDirectory().resolveSibling("image").toString();
        member.kill();
        runCommand(member, "cp", "-a", member.getDataDirectory().toRealPath().toString(), image);
        member.start();
        XalogNode currentLeader = store.group.waitForLeader();
        List<XalogNode> others = new ArrayList<>(store.group.getMembers());
        others.remove(member);
        others.sort((first, second) -> Boolean.compare(first == currentLeader, second == currentLeader));
        cutLinks(others.get(0));
        Thread.sleep(random.nextInt(500, 2500));
        others.get(1).kill();
        member.kill();
        deleteFiles(member);
        runCommand(member, "cp", "-a", image + "/.", member.getDataDirectory() + "/");
        runCommand(member, "sync", "--file-system", member.getDataDirectory() + "/");
        runCommand(member, "rm", "-r", image);
        restoreLinks(others.get(0));
        member.start();
        Thread.sleep(random.nextInt(1000, 3000));
        others.get(1).start();
    }

    private static void deleteFiles(XalogNode member) throws IOException {
        runCommand(member, "find", member.getDataDirectory() + "/", "-mindepth", "1", "-delete");
    }

    private static String getPort(XalogNode member) {
        return member.getEndpoint().split(":")[1];
    }

    /**
     * Drops the packets between member and its peers, while clients still reach it. run-production-shape marks each
     * connection with the port of the member that opened it.
     */
    private static void cutLinks(XalogNode member) throws IOException {
        runCommand(member, "nft", "add", "element", "ip", "xalog", "isolated_marks", "{" + getPort(member) + "};",
                "add", "element", "ip", "xalog", "isolated_ports", "{" + getPort(member) + "}");
    }

    private static void restoreLinks(XalogNode member) throws IOException {
        runCommand(member, "nft", "delete", "element", "ip", "xalog", "isolated_marks", "{" + getPort(member) + "};",
                "delete", "element", "ip", "xalog", "isolated_ports", "{" + getPort(member) + "}");
    }

    private static void runCommand(XalogNode member, String... command) throws IOException {
        Path logFile = member.getDataDirectory().resolveSibling("faults.log");
        ChildProcess.runCommand(List.of(command), logFile);
    }
}
