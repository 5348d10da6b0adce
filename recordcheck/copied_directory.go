package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"recordcheck/pb"
)

// runningCopy is the process on a copy of a member's directory. No client connects to it, and no partition affects it.
var runningCopy atomic.Pointer[Member]

// startCopy leaves original paused. The copy's --peer lists every member, including original.
func startCopy(original *Member) *Member {
	host, _, _ := net.SplitHostPort(original.address)
	duplicate := &Member{address: fmt.Sprintf("%s:%d", host, *basePort+2*maxMemberCount), directory: *outputDirectory + "/copy"}
	original.command.Process.Signal(syscall.SIGSTOP)
	// A system call that is in progress may still change the directory.
	if !waitUntil(recoveryTimeout, func() bool {
		os.RemoveAll(duplicate.directory)
		time.Sleep(100 * time.Millisecond)
		_, exitCode := runCommand("cp", "-a", "--sparse=always", original.directory, duplicate.directory)
		return exitCode == 0
	}) {
		failHarness("cannot copy %s", original.directory)
	}
	arguments := []string{"serve", "--data-directory", duplicate.directory, "--listen", duplicate.address, "--segment-size", *segmentSize, "--cache-size", *cacheSize, "--threads", "1", "--peer", original.address}
	for _, peer := range original.listPeers()[:min(len(original.listPeers()), maxVoterCount-2)] {
		arguments = append(arguments, "--peer", peer.proxyAddress)
	}
	logFile, err := os.OpenFile(*outputDirectory+"/copy.log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	requireSuccess(err)
	defer logFile.Close()
	duplicate.command = exec.Command(*binaryPath, arguments...)
	duplicate.command.Stderr, duplicate.command.SysProcAttr = logFile, &syscall.SysProcAttr{Setsid: true}
	requireSuccess(duplicate.command.Start())
	runningCopy.Store(duplicate)
	return duplicate
}

func stopCopy() {
	if duplicate := runningCopy.Swap(nil); duplicate != nil {
		duplicate.command.Process.Kill()
		duplicate.command.Wait()
		os.RemoveAll(duplicate.directory)
	}
}

// runCopyBesideOriginal may let the copy answer at the address of original for a while, so that both have been admitted.
// It then cuts off another voter, which still reaches the copy.
func runCopyBesideOriginal(original *Member) bool {
	if overlapDepth > 0 || original.role != roleVoter {
		return false
	}
	duplicate := startCopy(original)
	defer stopCopy()
	if len(listMembers(roleVoter)) > 1 && original.mayLoseData() && sampleChance(0.7) {
		logLine("fault detail the copy answers at the address of member %d", original.index)
		memberWithLostData = original
		original.substitute.Store(duplicate)
		resetPeerConnections(1)
		if !waitUntil(recoveryTimeout, duplicate.isHealthy) {
			failWithStatuses("NoProgress", "the copy of member %d is not admitted at its address", original.index)
		}
		original.substitute.Store(nil)
		resetPeerConnections(1)
	}
	original.command.Process.Signal(syscall.SIGCONT)
	// Until then, original may report the state that it had before its pause.
	time.Sleep(time.Second)
	waitUntilHealthy("run-copy")
	isolateMember(chooseMember(listMembers(roleVoter), original, findLeader()))
	if waitUntil(3*time.Second, func() bool { return duplicate.getStatus().GetState() == pb.NodeState_NODE_STATE_SERVING }) {
		reportAnomaly("CopyServes", "a copy of member %d serves, although its original answers at their address", original.index)
	}
	setPartition(0)
	return true
}
