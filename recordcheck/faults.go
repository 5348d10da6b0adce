package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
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

// requireProgress waits for commits three times while one member is still faulty.
func requireProgress(fault string) {
	for range 3 {
		sleepRandom(500, 2500)
		if previous := commitCount.Load(); !waitUntil(25*time.Second, func() bool { return commitCount.Load() > previous+50 }) {
			var states []string
			for _, member := range members {
				states = append(states, member.getStatus().GetState().String())
			}
			reportAnomaly("NoProgress-"+strings.Fields(fault)[0], "25 s during %s: %v", fault, states)
			return
		}
	}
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
	target := findLeader()
	if sampleChance(0.3) {
		target = members[rand.IntN(len(members))]
	}
	for _, member := range members {
		if member.hasExited() {
			member.startProcess()
		}
	}
	other := members[(target.index+1+rand.IntN(2))%len(members)]
	logLine("fault %s member %d", name, target.index)
	addCount("fault "+name, 1)
	switch name {
	case "kill", "term":
		target.stopProcess(map[string]syscall.Signal{"kill": syscall.SIGKILL, "term": syscall.SIGTERM}[name])
		sleepRandom(0, 1200*(len(members)/3))
		target.startProcess()
	case "kill-in-recovery":
		for range 2 + rand.IntN(3) {
			target.stopProcess(syscall.SIGKILL)
			target.startProcess()
			sleepRandom(5, 400)
		}
	case "kill-two", "kill-all":
		targets := members
		if name == "kill-two" {
			targets = []*Member{target, other}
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
		cutPower(members...)
		for _, member := range members {
			member.startProcess()
		}
	case "pause":
		target.command.Process.Signal(syscall.SIGSTOP)
		sleepRandom(200, 3000)
		if len(members) > 1 && sampleChance(0.5) {
			isolateMember(target)
		}
		target.command.Process.Signal(syscall.SIGCONT)
		sleepRandom(0, 600)
		setPartition(0)
	case "isolate", "isolate-then-kill":
		isolateMember(target)
		sleepRandom(300, 3000)
		if name == "isolate-then-kill" {
			victim := members[rand.IntN(len(members))]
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
	case "lag-then-kill":
		linkDelays[target.index][other.index].Store(int64(rand.N(80 * time.Millisecond)))
		blockedLinks[target.index][other.index].Store(sampleChance(0.5))
		sleepRandom(300, 2500)
		target.stopProcess(syscall.SIGKILL)
		setPartition(0)
		sleepRandom(0, 2000)
		target.startProcess()
	case "reset-peers":
		peerConnections.Range(func(connection, _ any) bool {
			if sampleChance(0.6) {
				connection.(net.Conn).Close()
			}
			return true
		})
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
	case "rebuild", "lose-table", "wipe", "damage-segment":
		target.stopProcess([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[rand.IntN(2)])
		if name == "damage-segment" {
			damageFile(chooseFile(target.directory + "/log/*.segment"))
		} else {
			os.RemoveAll(map[string]string{"rebuild": target.directory + "/index", "lose-table": chooseFile(target.directory + "/index/*.table"), "wipe": target.directory}[name])
		}
		target.startProcess()
	case "damage-table":
		damageFile(chooseFile(target.directory + "/index/*.table"))
	case "old-disk":
		target.stopProcess(syscall.SIGKILL)
		requireCommand("cp", "-a", "--sparse=always", target.directory, *outputDirectory+"/old-disk")
		target.startProcess()
		waitUntilHealthy(name)
		sleepRandom(100, 3000)
		target.stopProcess(syscall.SIGKILL)
		os.RemoveAll(target.directory)
		requireCommand("mv", *outputDirectory+"/old-disk", target.directory)
		// Otherwise a later power loss would damage the copy.
		requireCommand("sync", "--file-system", target.directory)
		target.startProcess()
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
		requireProgress(name)
		target.command.Process.Signal(syscall.SIGCONT)
	case "held-kill":
		target.stopProcess(syscall.SIGKILL)
		requireProgress(name)
		target.startProcess()
	case "held-freeze":
		requireCommand("fsfreeze", "--freeze", target.volume)
		requireProgress(name)
		requireCommand("fsfreeze", "--unfreeze", target.volume)
	case "held-full-follower":
		if target == findLeader() {
			target = other
		}
		var statistics syscall.Statfs_t
		syscall.Statfs(target.volume, &statistics)
		runCommand("fallocate", "-l", fmt.Sprint(int64(statistics.Bavail)*statistics.Bsize), target.volume+"/filler")
		requireProgress(name)
		os.Remove(target.volume + "/filler")
	case "held-links":
		// Any subset of the connections from and to one member.
		mask := 1 + rand.IntN(15)
		for bit, peer := range []int{(target.index + 1) % 3, (target.index + 2) % 3} {
			blockedConnections[target.index][peer].Store(mask>>bit&1 != 0)
			blockedConnections[peer][target.index].Store(mask>>(bit+2)&1 != 0)
		}
		requireProgress(fmt.Sprintf("%s with mask %04b, leader %d", name, mask, findLeader().index))
		setPartition(0)
	case "damage-only-copy":
		injectDamageOfOnlyCopy(target)
	case "wipe-then-crash":
		for index := range 2 + rand.IntN(4) {
			if target.volume != "" && sampleChance(0.5) {
				cutPower(target)
			}
			if target.stopProcess(syscall.SIGKILL); index == 0 || sampleChance(0.3) {
				os.RemoveAll(target.directory)
			}
			target.startProcess()
			sleepRandom(10, 900)
		}
	case "none":
	default:
		failHarness("fault %q is unknown", name)
	}
	// A second fault may overlap with the recovery from the first, but only one copy at a time may lose data.
	// A restart while a member is empty stops the group; see journal/bugs/empty-member-blocks-election.md.
	if *overlappingFaults != "" && !strings.HasPrefix(name, "wipe") && sampleChance(0.6) && overlapDepth < 3 {
		names := strings.Split(*overlappingFaults, ",")
		sleepRandom(0, 700)
		overlapDepth++
		injectFault(names[rand.IntN(len(names))])
		overlapDepth--
	}
	waitUntilHealthy(name)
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
