package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"recordcheck/pb"
)

var overlapDepth int

// injectDamageOfOnlyCopy damages a file of a cleanly stopped node. Damage that prevents a start, or outlasts a few seconds of service, is undone.
func injectDamageOfOnlyCopy(member *Member) {
	member.stopProcess(syscall.SIGTERM)
	path := chooseFile(member.directory + []string{"/log/head-*", "/log/sealed-*", "/log/sealed-*", "/index/*.table", "/index/checkpoint", "/log/manifest"}[rand.IntN(13)%6])
	original, err := os.ReadFile(path)
	usedLength := len(bytes.TrimRight(original, "\x00"))
	if strings.Contains(path, "head-") && usedLength >= 16 {
		// Copies of batches follow the end of the log. Each batch ends with the tag that starts the segment.
		usedLength = bytes.LastIndex(original, original[:8]) + 8
	}
	if err != nil || usedLength < 16 {
		member.startProcess()
		return
	}
	damaged, offset, kind := bytes.Clone(original), rand.IntN(usedLength), rand.IntN(6)
	switch block := offset &^ 4095; kind {
	case 0:
		clear(damaged[block:min(block+4096, len(damaged))])
	case 1:
		clear(damaged[block:])
	case 2:
		damaged = damaged[:block]
	default:
		damaged[offset] ^= 1 << rand.IntN(8)
	}
	requireSuccess(os.WriteFile(path, damaged, 0o644))
	rebuilds := strings.Contains(path, "/log/") && sampleChance(0.5)
	if logLine("fault detail kind %d at offset %d of %s, rebuild %t", kind, offset, filepath.Base(path), rebuilds); rebuilds {
		os.RemoveAll(member.directory + "/index")
	}
	if strings.HasSuffix(path, "/checkpoint") && sampleChance(0.5) {
		// The copy would prevent a rebuild.
		os.Remove(path + ".copy")
	}
	member.startProcess()
	member.isExitExpected.Store(true)
	waitUntil(60*time.Second, func() bool {
		return member.hasExited() || member.getStatus().GetState() == pb.NodeState_NODE_STATE_SERVING
	})
	if member.hasExited() {
		addCount(fmt.Sprintf("starts refused with status %d", member.command.ProcessState.ExitCode()), 1)
	} else {
		sleepRandom(300, 2000)
		if member.hasExited() {
			logLine("exit with status %d while serving with damage", member.command.ProcessState.ExitCode())
		}
		member.stopProcess(syscall.SIGTERM)
	}
	if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, damaged) {
		requireSuccess(os.WriteFile(path, original, 0o644))
	} else if err == nil && strings.Contains(path, "head-") && kind > 2 && len(current) > offset && current[offset] == damaged[offset] {
		current[offset] = original[offset]
		requireSuccess(os.WriteFile(path, current, 0o644))
	}
	member.startProcess()
}

// requireProgress waits for commits three times while faultyCount members are still faulty, if the group tolerates that.
func requireProgress(fault string, faultyCount int) {
	for range 3 {
		sleepRandom(500, 2500)
		if previous := commitCount.Load(); faultyCount <= getToleratedFailureCount() && !waitUntil(25*time.Second, func() bool { return commitCount.Load() > previous+50 }) {
			var states []string
			for _, member := range members {
				states = append(states, member.getStatus().GetState().String())
			}
			reportAnomaly("NoProgress-"+strings.Fields(fault)[0], "25 s during %s: %v", fault, states)
			return
		}
	}
}

// restartBesideDeadMember restarts some of the other members, one of them perhaps with an old disk.
func restartBesideDeadMember(dead *Member) bool {
	if getToleratedFailureCount() == 0 {
		return false
	}
	// Four or five voters tolerate this even before the demotion.
	if dead.crashProcess(); len(listMembers(roleVoter)) == 3 || sampleChance(0.5) {
		waitForDemotion(dead)
	}
	first := chooseMember(listActiveMembers(), dead)
	for _, member := range listActiveMembers() {
		if member == first && sampleChance(0.5) && member.restartWithSavedImage(false) {
			continue
		}
		if member == first || member != dead && sampleChance(0.5) {
			member.crashProcess()
			member.startProcess()
		}
	}
	requireProgress("restart-beside-dead", 1)
	dead.startProcess()
	return true
}

// resumeDeposedLeader pauses the leader until its successor has committed, and resumes it without links to its peers.
// It then finds the reads that runMemberReader has sent after those commits. Other faults end before the workers,
// which wait for responseTimeout, reach the successor.
func resumeDeposedLeader() bool {
	if getToleratedFailureCount() == 0 {
		return false
	}
	leader := findLeader()
	leader.command.Process.Signal(syscall.SIGSTOP)
	isolateMember(leader)
	abandonStreams()
	previous := commitCount.Load()
	waitUntil(10*time.Second, func() bool { return commitCount.Load() > previous+200 })
	leader.command.Process.Signal(syscall.SIGCONT)
	sleepRandom(100, 600)
	setPartition(0)
	return true
}

func cutPower(targets ...*Member) {
	if *volumeSize == "" {
		failHarness("a power loss needs -volume-size")
	}
	for _, member := range targets {
		member.isExitExpected.Store(true)
		member.command.Process.Signal(syscall.SIGSTOP)
	}
	for _, member := range targets {
		member.command.Process.Kill()
		// A tracer would hold the exit until its delay ends. The killed thread skips the delayed call.
		member.stopTracer()
	}
	// A sync that the shutdown interrupts may report success, so the process must be dead first.
	for _, member := range targets {
		<-member.exited
		shutDownVolume(member.volume)
	}
	for _, member := range targets {
		remountVolume(member.volume)
	}
}

func sleepRandom(minimumMs, maximumMs int) {
	time.Sleep(time.Duration(minimumMs+rand.IntN(maximumMs-minimumMs+1)) * time.Millisecond)
}

func chooseFile(pattern string) string {
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		return ""
	}
	return paths[rand.IntN(len(paths))]
}

func damageFile(path string) {
	if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
		if information, _ := file.Stat(); information.Size() > 64 {
			file.WriteAt([]byte("damaged!"), rand.Int64N(information.Size()-8))
		}
		file.Close()
	}
}

func injectFault(name string) {
	for _, member := range listActiveMembers() {
		if member.hasExited() {
			member.startProcess()
		}
	}
	target := findLeader()
	if target.role == roleSpare || sampleChance(0.3) {
		target = chooseMember(listActiveMembers())
	}
	logLine("fault %s member %d", name, target.index)
	if !applyFault(name, target) {
		logLine("fault detail %s does not apply to these members", name)
		return
	}
	addCount("fault "+name, 1)
	injectOverlappingFault()
	waitUntilHealthy(name)
}

// injectOverlappingFault may inject a fault before the recovery from the previous one has ended.
func injectOverlappingFault() {
	if *overlappingFaults != "" && sampleChance(0.6) && overlapDepth < 3 {
		names := strings.Split(*overlappingFaults, ",")
		sleepRandom(0, []int{100, 700}[rand.IntN(2)])
		overlapDepth++
		injectFault(names[rand.IntN(len(names))])
		overlapDepth--
	}
}

// applyFault returns false if the fault would exceed the fault model or the bounds of the membership.
func applyFault(name string, target *Member) bool {
	activeMembers := listActiveMembers()
	other := chooseMember(activeMembers, target)
	switch name {
	case "kill", "term":
		target.stopProcess(map[string]syscall.Signal{"kill": syscall.SIGKILL, "term": syscall.SIGTERM}[name])
		sleepRandom(0, 1200*min(len(activeMembers)-1, 1))
		target.startProcess()
	case "kill-in-recovery":
		for range 2 + rand.IntN(3) {
			target.stopProcess(syscall.SIGKILL)
			target.startProcess()
			sleepRandom(5, 400)
		}
	case "kill-two", "kill-all":
		targets := activeMembers
		if name == "kill-two" {
			targets = slices.Compact([]*Member{target, other})
		}
		for _, member := range targets {
			member.stopProcess(syscall.SIGKILL)
			sleepRandom(0, 700*rand.IntN(2))
		}
		for _, index := range rand.Perm(len(targets)) {
			targets[index].startProcess()
			sleepRandom(0, 300)
		}
	case "power":
		cutPower(target)
		target.startProcess()
	case "power-all":
		cutPower(activeMembers...)
		for _, member := range activeMembers {
			member.startProcess()
		}
	case "slow-sync-then-power":
		injectPowerLossAfterSlowSyncs(target)
	case "lose-fastest-copy":
		return injectLossOfFastestCopy()
	case "pause":
		target.command.Process.Signal(syscall.SIGSTOP)
		sleepRandom(200, 3000)
		if len(members) > 1 && sampleChance(0.5) {
			isolateMember(target)
		}
		target.command.Process.Signal(syscall.SIGCONT)
		sleepRandom(0, 600)
		setPartition(0)
	case "resume-deposed":
		return resumeDeposedLeader()
	case "isolate", "isolate-then-kill":
		isolateMember(target)
		sleepRandom(300, 3000)
		if name == "isolate-then-kill" {
			victim := chooseMember(activeMembers)
			victim.stopProcess(syscall.SIGKILL)
			setPartition(0)
			sleepRandom(0, 1000)
			victim.startProcess()
		}
		setPartition(0)
	case "partition":
		for range 1 + rand.IntN(5) {
			setPartition(0.35)
			sleepRandom(200, 1200)
		}
		setPartition(0)
	case "split":
		// It ends about when the larger side demotes a member of the other that has restarted.
		splitMembers()
		sleepRandom(2800, 4200)
		setPartition(0)
	case "slow-links":
		// They last until the next partition ends, and lengthen elections and joint memberships.
		for sender := range members {
			for receiver := range members {
				linkDelays[sender][receiver].Store(int64(rand.N(20 * time.Millisecond)))
			}
		}
	case "lag-then-kill":
		linkDelays[target.index][other.index].Store(int64(rand.N(80 * time.Millisecond)))
		blockedLinks[target.index][other.index].Store(sampleChance(0.5))
		sleepRandom(300, 2500)
		target.stopProcess(syscall.SIGKILL)
		setPartition(0)
		sleepRandom(0, 2000)
		target.startProcess()
	case "reset-peers":
		resetPeerConnections(0.6)
	case "reset-clients":
		allStreams.Range(func(stream, _ any) bool {
			if sampleChance(0.6) {
				stream.(*Stream).connection.Close()
			}
			return true
		})
	case "transfer":
		runCommand(*binaryPath, "transfer-leadership", "--endpoint", findLeader().address, "--to", other.proxyAddress, "--timeout", "5s")
	case "freeze":
		requireCommand("fsfreeze", "--freeze", target.volume)
		sleepRandom(300, 3000)
		requireCommand("fsfreeze", "--unfreeze", target.volume)
	case "full":
		var statistics syscall.Statfs_t
		syscall.Statfs(target.volume, &statistics)
		runCommand("fallocate", "-l", fmt.Sprint(max(int64(statistics.Bavail)*statistics.Bsize-rand.Int64N(8<<20), 4096)), target.volume+"/filler")
		if sleepRandom(1000, 4000); sampleChance(0.5) {
			target.stopProcess(syscall.SIGKILL)
			target.startProcess()
			sleepRandom(500, 2000)
		}
		os.Remove(target.volume + "/filler")
	case "rebuild", "lose-table", "damage-segment":
		target.stopProcess([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[rand.IntN(2)])
		if name == "damage-segment" {
			damageFile(chooseFile(target.directory + "/log/*.segment"))
		} else {
			os.RemoveAll(map[string]string{"rebuild": target.directory + "/index", "lose-table": chooseFile(target.directory + "/index/*.table")}[name])
		}
		target.startProcess()
	case "damage-table":
		damageFile(chooseFile(target.directory + "/index/*.table"))
	case "old-disk":
		target.stopProcess(syscall.SIGKILL)
		image := target.saveImage(listMembers(roleVoter, roleLearner)...)
		target.startProcess()
		if waitUntilHealthy(name); !target.mayLoseData() {
			return false
		}
		sleepRandom(100, 3000)
		target.restartWithImage(image)
	case "older-disk":
		target.stopProcess(syscall.SIGKILL)
		if target.saveImage(listMembers(roleVoter, roleLearner)...); !target.restartWithSavedImage(target.mayLoseDirectoryID()) {
			target.startProcess()
		}
	case "wipe":
		return target.restartWithEmptyDisk(1)
	case "wipe-then-crash":
		return target.restartWithEmptyDisk(2 + rand.IntN(4))
	case "add-member", "remove-member", "replace-member":
		return injectMembershipChange(name, target)
	case "restart-beside-dead":
		return restartBesideDeadMember(target)
	case "kill-then-power":
		target.stopProcess(syscall.SIGKILL)
		target.startProcess()
		if previous := commitCount.Load(); sampleChance(0.7) {
			waitUntil(2*time.Second, func() bool { return commitCount.Load() > previous })
		}
		sleepRandom(0, 60)
		cutPower(target)
		target.startProcess()
	case "kill-at-syscall", "io-error":
		action := map[string]string{"kill-at-syscall": "signal=KILL", "io-error": "error=EIO"}[name]
		syscalls := []string{"rename,renameat,renameat2", "unlink,unlinkat", "fsync", "fdatasync", "ftruncate,fallocate", "pwrite64,pwritev"}[rand.IntN(6)]
		logLine("fault detail %s at %s", action, syscalls)
		target.isExitExpected.Store(true)
		tracer := exec.Command("strace", "-f", "-qq", "-o", "/dev/null", "-p", fmt.Sprint(target.command.Process.Pid), "-e", "trace="+syscalls, "-e", fmt.Sprintf("inject=%s:%s:when=%d", syscalls, action, 1+rand.IntN(4)))
		requireSuccess(tracer.Start())
		if waitUntil(2500*time.Millisecond, target.hasExited) {
			addCount("exits at a syscall", 1)
		}
		if target.volume != "" && sampleChance(0.6) {
			cutPower(target)
		}
		target.stopProcess(syscall.SIGKILL)
		tracer.Process.Kill()
		tracer.Wait()
		target.startProcess()
	case "descriptor-limit":
		processID := fmt.Sprint(target.command.Process.Pid)
		for range 1 + rand.IntN(8) {
			runCommand("prlimit", "--pid", processID, fmt.Sprintf("--nofile=%d:", 10+rand.IntN(60)))
			sleepRandom(20, 500)
			runCommand("prlimit", "--pid", processID, "--nofile=4096:")
			sleepRandom(5, 100)
		}
	case "held-pause":
		target.command.Process.Signal(syscall.SIGSTOP)
		requireProgress(name, 1)
		target.command.Process.Signal(syscall.SIGCONT)
	case "held-kill":
		target.stopProcess(syscall.SIGKILL)
		requireProgress(name, 1)
		target.startProcess()
	case "held-kill-two":
		if other == target {
			return false
		}
		target.crashProcess()
		sleepRandom(0, 4000*rand.IntN(2))
		other.crashProcess()
		requireProgress(name, 2)
		target.startProcess()
		other.startProcess()
	case "held-freeze":
		requireCommand("fsfreeze", "--freeze", target.volume)
		requireProgress(name, 1)
		requireCommand("fsfreeze", "--unfreeze", target.volume)
	case "held-full-follower":
		if target == findLeader() {
			target = other
		}
		var statistics syscall.Statfs_t
		syscall.Statfs(target.volume, &statistics)
		runCommand("fallocate", "-l", fmt.Sprint(int64(statistics.Bavail)*statistics.Bsize), target.volume+"/filler")
		requireProgress(name, 1)
		os.Remove(target.volume + "/filler")
	case "held-links":
		// Any subset of the connections from and to one member.
		mask := rand.IntN(1 << (2 * len(members)))
		for peer := range members {
			blockedConnections[target.index][peer].Store(peer != target.index && mask>>(2*peer)&1 != 0)
			blockedConnections[peer][target.index].Store(peer != target.index && mask>>(2*peer+1)&1 != 0)
		}
		requireProgress(fmt.Sprintf("%s with mask %b, leader %d", name, mask, findLeader().index), 1)
		setPartition(0)
	case "damage-only-copy":
		injectDamageOfOnlyCopy(target)
	case "damage-every-copy":
		damageEveryCopy(activeMembers)
	case "run-copy":
		return runCopyBesideOriginal(target)
	case "force-removal":
		return forceRemoval(target)
	case "none":
	default:
		failHarness("fault %q is unknown", name)
	}
	return true
}

func runMaintenance() {
	for !isStopping.Load() {
		sleepUpTo(*maintenanceInterval)
		connection := createConnection(findLeader().address)
		timeoutContext, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		var err error
		name := "checkpoints"
		if sampleChance(0.5) {
			_, err = pb.NewAdminClient(connection).WriteCheckpoint(timeoutContext, &pb.WriteCheckpointRequest{})
		} else {
			name = "cleanings"
			_, err = pb.NewAdminClient(connection).CleanLog(timeoutContext, &pb.CleanLogRequest{})
		}
		if err == nil {
			addCount(name, 1)
		}
		cancel()
		connection.Close()
	}
}
