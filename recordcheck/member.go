package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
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
}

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

func (member *Member) startProcess() {
	arguments := append([]string{"serve", "--data-directory", member.directory, "--listen", member.address, "--segment-size", *segmentSize, "--cache-size", *cacheSize, "--threads", *threadCount}, strings.Fields(*serveArguments)...)
	for _, peer := range members {
		if peer != member {
			arguments = append(arguments, "--peer", peer.proxyAddress)
		}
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
	requireSuccess(command.Start())
	member.command, member.exited = command, exited
	member.processID.Store(int64(command.Process.Pid))
	go func() {
		command.Wait()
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

func (member *Member) getStatus() *pb.NodeStatus {
	connection := createConnection(member.address)
	defer connection.Close()
	timeoutContext, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	status, _ := pb.NewAdminClient(connection).GetStatus(timeoutContext, &pb.GetStatusRequest{})
	return status
}

func findLeader() *Member {
	for _, member := range members {
		if member.getStatus().GetState() == pb.NodeState_NODE_STATE_SERVING {
			return member
		}
	}
	return members[rand.IntN(len(members))]
}

func waitUntilHealthy(fault string) {
	var states []string
	isHealthy := waitUntil(60*time.Second, func() bool {
		states = nil
		for _, member := range members {
			if member.hasExited() {
				time.Sleep(500 * time.Millisecond)
				member.startProcess()
			}
			states = append(states, member.getStatus().GetState().String())
		}
		text := strings.Join(states, " ")
		return strings.Count(text, "SERVING") == 1 && strings.Count(text, "FOLLOWING") == len(members)-1
	})
	if previous := commitCount.Load(); !isHealthy || !isStopping.Load() && !waitUntil(60*time.Second, func() bool { return commitCount.Load() > previous+5 }) {
		reportAnomaly("NoProgress", "60 s after %s: %v", fault, states)
		for _, member := range members {
			output, _ := runCommand(*binaryPath, "status", "--endpoint", member.address, "--timeout", "3s")
			mirrors, _ := runCommand(*binaryPath, "mirrors", "--endpoint", member.address, "--timeout", "3s")
			logLine("member %d: %s%s", member.index, output, mirrors)
		}
		exitWithCleanup(1)
	}
}
