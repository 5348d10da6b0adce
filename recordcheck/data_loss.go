package main

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Image is a copy of a stopped member's directory.
type Image struct {
	path string
	// directoryIDs has those of all members at that time.
	directoryIDs map[*Member]uint64
}

// hasCurrentMember is false for an image that the group refuses as a copy of another group.
func (image Image) hasCurrentMember() bool {
	return slices.ContainsFunc(listMembers(roleVoter, roleLearner), image.hasDirectoryOf)
}

func (image Image) hasDirectoryOf(member *Member) bool {
	id, isListed := image.directoryIDs[member]
	return isListed && id == member.directoryID
}

// maxImageCount bounds the images of each member: its first and its latest ones.
const maxImageCount = 4

// memberWithLostData has an old or empty disk, and has not been seen healthy since. The fault model allows one.
var memberWithLostData *Member

func getImageDirectory() string { return *outputDirectory + "/images" }

// mayLoseData is also true for a node that never has other members, where a loss is a control that must be detected.
func (member *Member) mayLoseData() bool {
	return (memberWithLostData == nil || memberWithLostData == member) && (len(members) == 1 || len(listMembers(roleVoter)) > 1)
}

// mayLoseDirectoryID tells whether the other voters can replace this member's directory without an operator.
func (member *Member) mayLoseDirectoryID() bool {
	return member.mayLoseData() && (member.role == roleLearner || overlapDepth == 0 && getToleratedFailureCount() > 0)
}

func (member *Member) emptyDirectory() {
	requireSuccess(os.RemoveAll(member.directory))
	member.directoryID = rand.Uint64()
}

func (member *Member) saveImage(listedMembers ...*Member) Image {
	image := Image{fmt.Sprintf("%s/%d-%d", getImageDirectory(), member.index, getTime()), map[*Member]uint64{}}
	for _, listed := range append(listedMembers, member) {
		image.directoryIDs[listed] = listed.directoryID
	}
	requireCommand("cp", "-a", "--sparse=always", member.directory, image.path)
	if member.images = append(member.images, image); len(member.images) > maxImageCount {
		requireSuccess(os.RemoveAll(member.images[1].path))
		member.images = slices.Delete(member.images, 1, 2)
	}
	return image
}

func (member *Member) restartWithImage(image Image) {
	member.stopProcess(syscall.SIGKILL)
	member.emptyDirectory()
	requireCommand("cp", "-a", "--sparse=always", image.path, member.directory)
	// Otherwise a later power loss would damage the copy.
	requireCommand("sync", "--file-system", member.directory)
	member.directoryID, memberWithLostData = image.directoryIDs[member], member
	member.startProcess()
}

// restartWithSavedImage returns false if no image is within the fault model. An image may predate any number of
// elections and membership changes, and with allowsOtherID even the member's current directory.
func (member *Member) restartWithSavedImage(allowsOtherID bool) bool {
	for _, index := range rand.Perm(len(member.images)) {
		image := member.images[index]
		if hasOtherID := !image.hasDirectoryOf(member); member.mayLoseData() && (!hasOtherID || allowsOtherID && image.hasCurrentMember()) {
			logLine("fault detail image %s, other ID %t", image.path, hasOtherID)
			addCount("saved images restored", 1)
			if member.restartWithImage(image); hasOtherID {
				waitForDemotion(member)
			}
			return true
		}
	}
	return false
}

// restartWithEmptyDisk starts member startCount times. Further faults may follow during its refill.
func (member *Member) restartWithEmptyDisk(startCount int) bool {
	if !member.mayLoseDirectoryID() {
		return false
	}
	for index := range startCount {
		if index > 0 {
			sleepRandom(10, 900)
		}
		if member.crashProcess(); index == 0 || sampleChance(0.3) {
			member.emptyDirectory()
		}
		member.startProcess()
	}
	memberWithLostData = member
	waitForDemotion(member)
	return true
}

// damageEveryCopy kills the members, and damages another recent head segment on each, so that none may open its log.
func damageEveryCopy(targets []*Member) {
	copyCounts := map[string]int{}
	for _, member := range targets {
		member.stopProcess(syscall.SIGKILL)
		paths, _ := filepath.Glob(member.directory + "/log/head-*.segment")
		for _, path := range paths {
			copyCounts[filepath.Base(path)]++
		}
	}
	maps.DeleteFunc(copyCounts, func(_ string, count int) bool { return count < len(targets) })
	names := slices.Sorted(maps.Keys(copyCounts))
	for index, member := range targets {
		// The last ones may be preallocated, or lack batches on some copies.
		if nameIndex := len(names) - 4 - index; nameIndex >= 0 {
			logLine("fault detail damage of %s on member %d", names[nameIndex], member.index)
			file, err := os.OpenFile(member.directory+"/log/"+names[nameIndex], os.O_WRONLY, 0)
			requireSuccess(err)
			_, err = file.WriteAt(bytes.Repeat([]byte("damaged!"), 512), 4096*rand.Int64N(64))
			requireSuccess(errors.Join(err, file.Close()))
		}
	}
	for _, member := range targets {
		member.startProcess()
	}
}
