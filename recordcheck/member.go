package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"recordcheck/pb"
)

// Member is one xalog process. Clients connect to address, and peers to proxyAddress.
type Member struct {
	index                                    int
	address, proxyAddress, directory, volume string
	command                                  *exec.Cmd
	processID                                atomic.Int64
	exited                                   chan struct{}
	isExitExpected                           atomic.Bool
	substitute                               atomic.Pointer[Member] // If set, the proxy forwards to it.
	// Only the goroutine that injects faults uses these.
	role        Role
	directoryID uint64 // Stands for xalog's own ID, which an emptied directory loses.
	images      []Image
	tracer      *exec.Cmd // Set from delaySyncs until stopTracer.
}

// recoveryTimeout bounds each recovery without an operator, once the faults have stopped.
const recoveryTimeout = 60 * time.Second

// members includes the spares.
var members []*Member

func runCommand(name string, arguments ...string) (string, int) {
	timeoutContext, cancel := context.WithTimeout(context.Background(), 120*time.Second)
	defer cancel()
	command := exec.CommandContext(timeoutContext, name, arguments...)
	output, _ := command.CombinedOutput()
	return string(output), command.ProcessState.ExitCode()
}

func requireCommand(name string, arguments ...string) {
	if output, exitCode := runCommand(name, arguments...); exitCode != 0 {
		failHarness("%s %v exited with %d: %s", name, arguments, exitCode, output)
	}
}

func waitUntil(timeout time.Duration, predicate func() bool) bool {
	for deadline := time.Now().Add(timeout); !predicate(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// listPeers returns the other voters. The replacement of a sole voter has none, and names the member that it replaces.
func (member *Member) listPeers() []*Member {
	peers := listMembers(roleVoter)
	if len(peers) == 0 {
		peers = listMembers(roleLeaving)
	}
	peers = slices.DeleteFunc(peers, func(peer *Member) bool { return peer == member })
	return peers[:min(len(peers), maxVoterCount-1)]
}

func (member *Member) hasLogFile(name string) bool {
	_, err := os.Stat(filepath.Join(member.directory, "log", name))
	return err == nil
}

func (member *Member) startProcess() {
	arguments := append([]string{"serve", "--data-directory", member.directory, "--listen", member.address, "--segment-size", *segmentSize, "--cache-size", *cacheSize, "--threads", *threadCount}, strings.Fields(*serveArguments)...)
	for _, peer := range member.listPeers() {
		arguments = append(arguments, "--peer", peer.proxyAddress)
	}
	// Until its ID is stored, each start changes that of an empty directory, and of a node without --peer.
	if !member.hasLogFile("replica") && (!member.hasLogFile("manifest") || len(member.listPeers()) == 0) {
		member.directoryID = rand.Uint64()
	}
	if *retention > 0 {
		arguments = append(arguments, "--outcome-retention", retention.String())
	}
	if len(members) > 1 {
		arguments = append(arguments, "--advertise", member.proxyAddress)
	}
	logPath := filepath.Join(*outputDirectory, fmt.Sprintf("member-%d.log", member.index))
	logFile, err := os.OpenFile(logPath, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	requireSuccess(err)
	defer logFile.Close()
	fmt.Fprintf(logFile, "START %s\n", formatTime(getTime()))
	command, exited := exec.Command(*binaryPath, arguments...), make(chan struct{})
	command.Stderr, command.SysProcAttr = logFile, &syscall.SysProcAttr{Setsid: true}
	member.isExitExpected.Store(false)
	stopProxy := member.startProxy()
	requireSuccess(command.Start())
	member.command, member.exited = command, exited
	member.processID.Store(int64(command.Process.Pid))
	go func() {
		command.Wait()
		stopProxy()
		if !member.isExitExpected.Load() {
			text, _ := os.ReadFile(logPath)
			reportAnomaly("UnexpectedExit", "member %d: %v: %s", member.index, command.ProcessState, text[max(len(text)-900, 0):])
		}
		close(exited)
	}()
}

func (member *Member) hasExited() bool {
	select {
	case <-member.exited:
		return true
	default:
		return false
	}
}

func (member *Member) stopProcess(signal syscall.Signal) {
	member.isExitExpected.Store(true)
	member.command.Process.Signal(signal)
	if !waitUntil(30*time.Second, member.hasExited) {
		reportAnomaly("NoExit", "member %d still runs 30 s after %v", member.index, signal)
		member.command.Process.Kill()
		<-member.exited
	}
}

// crashProcess stops member with a signal or, if it has a volume, a power loss.
func (member *Member) crashProcess() {
	if member.volume != "" && sampleChance(0.5) {
		cutPower(member)
	}
	member.stopProcess([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[rand.IntN(3)/2])
}

func (member *Member) getStatus() *pb.NodeStatus {
	connection := createConnection(member.address)
	defer connection.Close()
	timeoutContext, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, _ := pb.NewAdminClient(connection).GetStatus(timeoutContext, &pb.GetStatusRequest{})
	return status
}

func (member *Member) isHealthy() bool {
	state := member.getStatus().GetState()
	return state == pb.NodeState_NODE_STATE_SERVING || state == pb.NodeState_NODE_STATE_FOLLOWING
}

func findLeader() *Member {
	for _, member := range members {
		if member.getStatus().GetState() == pb.NodeState_NODE_STATE_SERVING {
			return member
		}
	}
	return members[rand.IntN(len(members))]
}

// failWithStatuses ends a run that cannot continue.
func failWithStatuses(anomaly, format string, arguments ...any) {
	reportAnomaly(anomaly, format, arguments...)
	for _, member := range listActiveMembers() {
		status, _ := runCommand(*binaryPath, "status", "--endpoint", member.address, "--timeout", "3s")
		listing, _ := runCommand(*binaryPath, "members", "--endpoint", member.address, "--timeout", "3s")
		logLine("member %d (%s): %s%s", member.index, member.role, status, listing)
	}
	exitWithCleanup(1)
}

// waitUntilHealthy requires that one member serves, that every other voter and learner follows, and that commits resume.
func waitUntilHealthy(fault string) {
	isHealthy := waitUntil(recoveryTimeout, func() bool {
		servingCount, recoveringCount := 0, 0
		for _, member := range listActiveMembers() {
			if member.hasExited() {
				time.Sleep(500 * time.Millisecond)
				member.startProcess()
			}
			if state := member.getStatus().GetState(); state == pb.NodeState_NODE_STATE_SERVING {
				servingCount++
			} else if state != pb.NodeState_NODE_STATE_FOLLOWING && !member.isChanging() {
				recoveringCount++
			}
		}
		return servingCount == 1 && recoveringCount == 0
	})
	if previous := commitCount.Load(); !isHealthy || !isStopping.Load() && !waitUntil(recoveryTimeout, func() bool { return commitCount.Load() > previous+5 }) {
		failWithStatuses("NoProgress", "%v after %s", recoveryTimeout, fault)
	}
	if memberWithLostData != nil && !memberWithLostData.isChanging() {
		memberWithLostData = nil
	}
}
