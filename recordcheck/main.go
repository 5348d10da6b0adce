// recordcheck runs a node or a group under load and faults, records every request and response, and checks the record.
package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"recordcheck/pb"
)

const (
	maxLearnerCount = 3
	// spareCount addresses are free for added members. One always stays free for a replacement.
	spareCount     = 2
	maxMemberCount = maxVoterCount + maxLearnerCount + spareCount
)

var (
	binaryPath           = flag.String("binary", "xalog", "the xalog executable")
	outputDirectory      = flag.String("output-directory", "", "new directory for logs and data")
	basePort             = flag.Int("base-port", 23000, "first of 21 ports; below the ephemeral range, so that no connection takes one during a restart")
	voterCount           = flag.Int("voters", 1, "voters at the start, 1 to 5")
	learnerCount         = flag.Int("learners", 0, "learners at the start, 0 to 3")
	duration             = flag.Duration("duration", time.Minute, "length of the load")
	workerCount          = flag.Int("workers", 32, "concurrent clients")
	bucketCount          = flag.Int("buckets", 1000, "number of keys divided by 16")
	skew                 = flag.Float64("skew", 0.7, "fraction of log-uniform key choices")
	largeFraction        = flag.Float64("large-fraction", 0.002, "fraction of values of 32 KiB to 4 MiB")
	mediumValueSize      = flag.Int("medium-value-size", 8000, "upper size of 30% of the values")
	counterFraction      = flag.Float64("counter-fraction", 0, "additional fraction of branches that mostly increment")
	interferenceFraction = flag.Float64("interference-fraction", 0.25, "fraction of branches with duplicates and competing decisions")
	longHoldTime         = flag.Duration("long-hold-time", 40*time.Second, "longest deliberate time in doubt")
	longHoldLimit        = flag.Int("long-hold-limit", 60, "most branches deliberately in doubt")
	thinkTime            = flag.Duration("think-time", 0, "longest pause of a worker between branches")
	faultNames           = flag.String("faults", "kill", "comma-separated names from applyFault")
	faultInterval        = flag.Duration("fault-interval", 3*time.Second, "longest time between faults")
	maintenanceInterval  = flag.Duration("maintenance-interval", 3*time.Second, "longest time between calls of WriteCheckpoint or CleanLog")
	segmentSize          = flag.String("segment-size", "1MiB", "--segment-size")
	cacheSize            = flag.String("cache-size", "8MiB", "--cache-size")
	serveArguments       = flag.String("serve-arguments", "", "further arguments of xalog serve")
	volumeSize           = flag.String("volume-size", "", "size of each member's loop volume, for power, freeze and full")
	omitKnownPoint       = flag.Bool("omit-known-point", false, "present no history point, so that the old-disk fault on one node is a control")
	mutation             = flag.String("mutation", "", "control that falsifies the record: read, commit, lock, listing or fence")
	rangeDeleteFraction  = flag.Float64("range-delete-fraction", 0.015, "fraction of branches that delete up to 74 consecutive keys and scan them")
	wideScanFraction     = flag.Float64("wide-scan-fraction", 0.15, "fraction of scans of up to 100 keys")
	bulkFraction         = flag.Float64("bulk-fraction", 0, "fraction of branches that write or delete up to 1,000 consecutive keys")
	preloads             = flag.Bool("preload", false, "write every key before the load")
	retention            = flag.Duration("outcome-retention", 0, "--outcome-retention")
	overlappingFaults    = flag.String("overlapping-faults", "", "faults that may follow another before its recovery has ended")
	threadCount          = flag.String("threads", "3", "--threads")
	scanDutyCycle        = flag.Float64("scan-duty-cycle", 1, "fraction of each 3 s in which scans are sent, so that the lock table's key order lapses")
	longHoldFraction     = flag.Float64("long-hold-fraction", 0.01, "fraction of branches that stay in doubt, up to long-hold-limit")
	keepsData            = flag.Bool("keep-data", false, "keep the data directories after an anomaly")
	cleanupMutex         sync.Mutex
)

func permitsCorruption() bool { return strings.Contains(*faultNames, "damage-only-copy") }

func failHarness(format string, arguments ...any) {
	logLine("harness failure: "+format, arguments...)
	exitWithCleanup(2)
}

func exitWithCleanup(exitCode int) {
	cleanupMutex.Lock()
	stopCopy()
	for _, member := range members {
		if member.volume != "" {
			runCommand("fsfreeze", "--unfreeze", member.volume)
		}
		if member.command != nil {
			member.stopProcess(syscall.SIGKILL)
		}
	}
	for _, member := range members {
		if exitCode == 1 && *keepsData {
			runCommand("cp", "-a", "--sparse=always", member.directory, fmt.Sprintf("%s/kept-%d", *outputDirectory, member.index))
		}
		os.RemoveAll(member.directory)
		if member.volume != "" {
			removeVolume(member.volume)
		}
	}
	if len(members) > 0 {
		os.RemoveAll(getImageDirectory())
	}
	logLine("exit status %d; anomalies: %v", exitCode, history.anomalies)
	os.Exit(exitCode)
}

// mutateHistory changes one recorded response in the second half of the run.
func mutateHistory() {
	for _, branch := range history.branches[len(history.branches)/2:] {
		for _, call := range branch.calls {
			switch {
			case *mutation == "read" && call.kind == callRead && call.isSuccess() && call.results[0].value.length == 8:
				call.results[0].value.head += 1000
			case *mutation == "commit" && len(branch.calls) == 1 && call.state == stateCommitted && branch.steps[0].operations[0].kind == operationPut:
				call.code, call.state, call.operationIndex = codeLockConflict, stateRolledBack, 0
			case *mutation == "fence" && call.condition == conditionUnlessFenced && call.state == statePrepared:
				call.code, call.state = 0, stateRolledBack
			case *mutation == "lock" && call.kind == callCommit && call.isSuccess():
				call.sendTime += 5e9
				call.receiveTime += 5e9
				continue
			default:
				continue
			}
			return
		}
	}
	if *mutation == "listing" {
		for _, sweep := range history.sweeps[len(history.sweeps)/2:][:3] {
			clear(sweep.prepared)
		}
	}
}

func createMembers() {
	memberCount := *voterCount + *learnerCount
	if strings.Contains(*faultNames+*overlappingFaults, "-member") {
		memberCount += spareCount
	}
	// Each run has a loopback address of its own, so that concurrent runs can use the same ports.
	host := net.IPv4(127, byte(os.Getpid()>>16)+1, byte(os.Getpid()>>8), byte(os.Getpid()))
	for index := range memberCount {
		member := &Member{index: index, role: roleSpare, address: fmt.Sprintf("%s:%d", host, *basePort+index), proxyAddress: fmt.Sprintf("%s:%d", host, *basePort+maxMemberCount+index)}
		if index < *voterCount {
			member.role = roleVoter
		}
		parent := filepath.Join(*outputDirectory, fmt.Sprintf("volume-%d", index))
		if member.directory = parent + "/data"; *volumeSize != "" {
			createVolume(parent, *volumeSize)
			member.volume = parent
		}
		requireSuccess(os.MkdirAll(parent, 0o755))
		members = append(members, member)
	}
	for _, member := range members {
		if len(members) > 1 {
			pendingWork.Go(func() { runMemberReader(member.index) })
		}
	}
}

func main() {
	flag.Parse()
	if *voterCount < 1 || *voterCount > maxVoterCount || *learnerCount < 0 || *learnerCount > maxLearnerCount {
		failHarness("-voters %d must be 1 to %d, and -learners %d must be 0 to %d", *voterCount, maxVoterCount, *learnerCount, maxLearnerCount)
	}
	debug.SetMaxStack(8 << 30)
	debug.SetGCPercent(200)
	for index := range fillerBytes {
		fillerBytes[index] = byte(rand.Uint32())
	}
	createKeys(*bucketCount)
	lastSeenValues = make([]atomic.Pointer[[]byte], len(keys))
	requireSuccess(os.Mkdir(*outputDirectory, 0o755))
	requireSuccess(os.Mkdir(getImageDirectory(), 0o755))
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() { failHarness("received %v", <-signals) }()
	watchdog := time.AfterFunc(*duration+5*time.Minute, func() { failHarness("the run exceeded its duration by 5 minutes") })
	createMembers()
	requireCommand(*binaryPath, "init", "--data-directory", members[0].directory)
	// Every group has this image, in which one voter elects itself.
	members[0].saveImage()
	for _, member := range listActiveMembers() {
		member.startProcess()
	}
	if *preloads {
		preloadKeys()
	}
	pendingWork.Go(runSessionWorker)
	for workerID := range *workerCount {
		pendingWork.Go(func() { runWorker(workerID + 1) })
	}
	pendingWork.Go(runMaintenance)
	pendingWork.Go(func() {
		for !isStopping.Load() {
			runRecoverSweep()
			sleepUpTo(200 * time.Millisecond)
		}
	})
	waitUntilHealthy("the start")
	for _, member := range members[*voterCount:][:*learnerCount] {
		addMember(member, roleLearner)
	}
	faults := strings.Split(*faultNames, ",")
	for deadline := time.Now().Add(*duration); time.Now().Before(deadline); {
		sleepUpTo(*faultInterval)
		injectFault(faults[rand.IntN(len(faults))])
	}
	isStopping.Store(true)
	pendingWork.Wait()
	logLine("load ended with %d commits", commitCount.Load())
	os.WriteFile(*outputDirectory+"/status.txt", []byte(fmt.Sprint(findLeader().getStatus().GetMetrics())), 0o644)
	auditStore(0.1)
	if voters := listMembers(roleVoter); len(voters) > 1 {
		for _, member := range voters {
			waitUntil(20*time.Second, func() bool {
				runCommand(*binaryPath, "transfer-leadership", "--endpoint", findLeader().address, "--to", member.proxyAddress, "--timeout", "5s")
				return findLeader() == member
			})
			waitUntilHealthy("the final transfer")
			auditStore(0.1)
		}
	}
	for _, member := range listActiveMembers() {
		member.stopProcess(syscall.SIGTERM)
	}
	for _, member := range listActiveMembers() {
		if output, exitCode := runCommand(*binaryPath, "verify", "--data-directory", member.directory); exitCode != 0 && !strings.Contains(*faultNames, "damage") {
			reportAnomaly("VerifyFailed", "member %d exited with %d: %.1500s", member.index, exitCode, output)
		}
		os.RemoveAll(member.directory + "/index")
		member.startProcess()
	}
	waitUntilHealthy("the final rebuild")
	auditStore(0.3)
	if status := findLeader().getStatus(); status.GetState() == pb.NodeState_NODE_STATE_SERVING {
		logLine("final log_bytes %.0f, live_bytes %.0f", status.Metrics["log_bytes"], status.Metrics["live_bytes"])
	}
	for _, member := range listActiveMembers() {
		member.stopProcess(syscall.SIGKILL)
	}
	time.Sleep(300 * time.Millisecond)
	watchdog.Reset(10 * time.Minute)
	if *mutation != "" {
		mutateHistory()
	}
	checkHistory()
	maps.Copy(tallies, history.counts)
	text := ""
	for _, name := range slices.Sorted(maps.Keys(tallies)) {
		text += fmt.Sprintf("%s=%d; ", strings.ReplaceAll(name, "UNSPECIFIED", "OK"), tallies[name])
	}
	logLine("counts: %s", text)
	exitWithCleanup(min(len(history.anomalies), 1))
}
