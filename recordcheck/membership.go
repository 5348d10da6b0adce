package main

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
)

// Role is what the operator intends for a member. All but the last are also names in `xalog members`.
type Role string

const (
	roleVoter   Role = "voter"
	roleLearner Role = "learner"
	// These two last until the command has succeeded.
	roleJoining Role = "joining"
	roleLeaving Role = "leaving"
	// roleSpare is that of an address without a process.
	roleSpare Role = "spare"

	maxVoterCount = 5
)

func listMembers(roles ...Role) []*Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *Member) bool { return !slices.Contains(roles, member.role) })
}

func (member *Member) isChanging() bool {
	return member.role == roleJoining || member.role == roleLeaving
}

func listActiveMembers() []*Member {
	return listMembers(roleVoter, roleLearner, roleJoining, roleLeaving)
}

// chooseMember returns one of candidates that is not excluded, or the first of excluded if there is none.
func chooseMember(candidates []*Member, excluded ...*Member) *Member {
	for _, index := range rand.Perm(len(candidates)) {
		if !slices.Contains(excluded, candidates[index]) {
			return candidates[index]
		}
	}
	return excluded[0]
}

// getToleratedFailureCount returns how many voters may be down while the store must serve.
func getToleratedFailureCount() int { return (len(listMembers(roleVoter)) - 1) / 2 }

// getListedRoles returns the roles in the leader's `xalog members`, by address.
func getListedRoles() map[string]Role {
	output, _ := runCommand(*binaryPath, "members", "--json", "--endpoint", findLeader().address, "--timeout", "2s")
	roles := map[string]Role{}
	for line := range strings.Lines(output) {
		var member struct{ Address, Role string }
		if json.Unmarshal([]byte(line), &member) == nil {
			roles[member.Address] = Role(member.Role)
		}
	}
	return roles
}

// waitForDemotion returns once the previous directory of member is in no voter set.
func waitForDemotion(member *Member) {
	if !waitUntil(recoveryTimeout, func() bool {
		role := getListedRoles()[member.proxyAddress]
		return role != "" && role != roleVoter || member.isHealthy()
	}) {
		failWithStatuses("NoDemotion", "member %d is still a voter after %v", member.index, recoveryTimeout)
	}
}

// changeMembership starts added on an empty directory, runs the command in arguments, and stops removed. Either may be
// nil. The store must recover from an overlapping fault before the command is repeated.
func changeMembership(added *Member, addedRole Role, removed *Member, arguments ...string) {
	logLine("fault detail %v", arguments)
	if removed != nil {
		removed.role = roleLeaving
	}
	if added != nil {
		added.role = roleJoining
		added.startProcess()
	}
	var output string
	exitCode := -1
	runChange := func() bool {
		output, exitCode = runCommand(*binaryPath, append(arguments, "--endpoint", findLeader().address, "--timeout", "10s")...)
		return exitCode == 0
	}
	firstResult := make(chan bool)
	go func() { firstResult <- runChange() }()
	injectOverlappingFault()
	if !<-firstResult && !waitUntil(recoveryTimeout, runChange) {
		failWithStatuses("ChangeFailed", "%v exited with %d: %s", arguments, exitCode, output)
	}
	if added != nil {
		added.role = addedRole
	}
	if removed != nil {
		removed.role = roleSpare
		// A removed member that still runs must not disturb the group.
		sleepRandom(0, 1500*rand.IntN(2))
		removed.stopProcess(syscall.SIGKILL)
		removed.emptyDirectory()
	}
	checkListedRoles()
}

func checkListedRoles() {
	expectedRoles := map[string]Role{}
	for _, member := range listActiveMembers() {
		expectedRoles[member.proxyAddress] = member.role
	}
	if !waitUntil(recoveryTimeout, func() bool { return maps.Equal(getListedRoles(), expectedRoles) }) {
		failWithStatuses("WrongMembers", "expected %v, got %v", expectedRoles, getListedRoles())
	}
}

func addMember(member *Member, role Role) {
	arguments := []string{"add-member", member.proxyAddress}
	if role == roleLearner {
		arguments = append(arguments, "--learner")
	}
	changeMembership(member, role, nil, arguments...)
}

// injectMembershipChange keeps the number of voters within one of -voters. It returns false if name cannot apply.
func injectMembershipChange(name string, target *Member) bool {
	spares, currentVoterCount := listMembers(roleSpare), len(listMembers(roleVoter))
	switch {
	case len(listMembers(roleJoining, roleLeaving)) > 0:
		return false
	case name == "add-member" && len(spares) > 1:
		role := roleLearner
		if currentVoterCount < min(*voterCount+1, maxVoterCount) && sampleChance(0.7) {
			role = roleVoter
		}
		addMember(chooseMember(spares), role)
	case name == "replace-member":
		added := chooseMember(spares)
		changeMembership(added, target.role, target, name, target.proxyAddress, added.proxyAddress)
	case name == "remove-member" && (target.role == roleLearner || currentVoterCount > max(*voterCount-1, 1)):
		changeMembership(nil, roleSpare, target, name, target.proxyAddress)
	default:
		return false
	}
	return true
}

// forceRemoval destroys one of two voters, forces its removal on the other, which may crash meanwhile, and adds a voter.
func forceRemoval(lost *Member) bool {
	voters := listMembers(roleVoter)
	if len(voters) != 2 || lost.role != roleVoter || overlapDepth > 0 || memberWithLostData != nil {
		return false
	}
	survivor := chooseMember(voters, lost)
	lost.role = roleSpare
	lost.stopProcess(syscall.SIGKILL)
	lost.emptyDirectory()
	var output string
	runRemoval := func() bool {
		var exitCode int
		output, exitCode = runCommand(*binaryPath, "remove-member", lost.proxyAddress, "--accept-split-brain-risk",
			"--endpoint", survivor.address, "--timeout", "10s")
		return exitCode == 0
	}
	firstResult := make(chan bool)
	go func() { firstResult <- runRemoval() }()
	if sampleChance(0.6) {
		sleepRandom(0, 1200)
		survivor.crashProcess()
		survivor.startProcess()
	}
	if !<-firstResult && !waitUntil(recoveryTimeout, runRemoval) {
		failWithStatuses("ChangeFailed", "the forced removal of member %d failed: %s", lost.index, output)
	}
	survivor.directoryID = rand.Uint64()
	addMember(chooseMember(listMembers(roleSpare)), roleVoter)
	return true
}
