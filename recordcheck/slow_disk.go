package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"recordcheck/pb"
)

// delaySyncs makes each sync of member's log start late, so that a power loss finds unsynced batches. It lasts until stopTracer.
func delaySyncs(member *Member, delay time.Duration) {
	processID := member.command.Process.Pid
	// Tracing slows every system call, so a leader's request threads are left alone.
	tracees := []string{"-f", "-p", fmt.Sprint(processID)}
	if member.getStatus().GetState() == pb.NodeState_NODE_STATE_SERVING && len(members) > 1 {
		tracees = nil
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/comm", processID))
		for _, path := range paths {
			// The thread that writes stderr has this name too.
			if name, _ := os.ReadFile(path); strings.Contains(string(name), "log-writer") {
				tracees = append(tracees, "-p", filepath.Base(filepath.Dir(path)))
			}
		}
	}
	logLine("fault detail syncs of member %d start %v late: strace %v", member.index, delay, tracees)
	tracer := exec.Command("strace", append(tracees, "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", fmt.Sprintf("inject=fdatasync:delay_enter=%d", delay.Microseconds()))...)
	requireSuccess(tracer.Start())
	member.tracer = tracer
}

func (member *Member) stopTracer() {
	if member.tracer != nil {
		member.tracer.Process.Kill()
		member.tracer.Wait()
		member.tracer = nil
	}
}

// injectPowerLossAfterSlowSyncs slows or stalls the syncs of target and perhaps others. Then it, any subset with it, or every member loses power.
func injectPowerLossAfterSlowSyncs(target *Member) {
	var victims []*Member
	victimFraction := []float64{0, 0.5, 1}[rand.IntN(3)]
	for _, member := range listActiveMembers() {
		if member == target || sampleChance(0.4) {
			delaySyncs(member, []time.Duration{5, 40, 300, 5000}[rand.IntN(4)]*time.Millisecond)
		}
		if member == target || sampleChance(victimFraction) {
			victims = append(victims, member)
		}
	}
	// The longer range reaches the replacement of a stalled leader and the handover of a slow one.
	sleepRandom(200, []int{900, 900, 4500}[rand.IntN(3)])
	cutPower(victims...)
	for _, member := range members {
		member.stopTracer()
	}
	for _, index := range rand.Perm(len(victims)) {
		victims[index].startProcess()
		sleepRandom(0, 700*rand.IntN(2))
	}
}

// injectLossOfFastestCopy stalls the syncs of all members but one follower. All lose power, and that follower returns with an old disk.
// Whatever was acknowledged on its confirmation alone is then lost.
func injectLossOfFastestCopy() bool {
	activeMembers := listActiveMembers()
	fastMember := chooseMember(listMembers(roleVoter), findLeader())
	fastMember.crashProcess()
	image := fastMember.saveImage(listMembers(roleVoter, roleLearner)...)
	fastMember.startProcess()
	if waitUntilHealthy("a restart"); len(activeMembers) == 1 || !fastMember.mayLoseData() {
		return false
	}
	for _, member := range activeMembers {
		if member != fastMember {
			delaySyncs(member, []time.Duration{300, 5000}[rand.IntN(2)]*time.Millisecond)
		}
	}
	sleepRandom(200, 900)
	cutPower(activeMembers...)
	fastMember.restartWithImage(image)
	for _, member := range activeMembers {
		if member != fastMember {
			member.startProcess()
		}
	}
	return true
}
