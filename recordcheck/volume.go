package main

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	shutdownRequest    = 0x8004587d // EXT4_IOC_SHUTDOWN
	shutdownNoLogFlush = 2
)

// createVolume mounts a new ext4 volume on directory. Its image is the sibling file DIRECTORY.img.
func createVolume(directory, size string) {
	requireSuccess(os.Mkdir(directory, 0o755))
	requireCommand("truncate", "--size", size, directory+".img")
	requireCommand("mkfs.ext4", "-q", "-m", "0", "-O", "has_journal", directory+".img")
	requireCommand("mount", "-o", "loop", directory+".img", directory)
}

// shutDownVolume discards the unsynced writes, as a power loss does.
func shutDownVolume(directory string) {
	var volume, parent unix.Stat_t
	requireSuccess(unix.Stat(directory, &volume))
	requireSuccess(unix.Stat(filepath.Dir(directory), &parent))
	if volume.Dev == parent.Dev {
		failHarness("%s is not a mount point", directory)
	}
	root, err := os.Open(directory)
	requireSuccess(err)
	defer root.Close()
	requireSuccess(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, shutdownNoLogFlush))
}

// unmountVolume retries, because a forked child holds this process's descriptors until it executes.
func unmountVolume(directory string) bool {
	return waitUntil(time.Minute, func() bool { return unix.Unmount(directory, 0) == nil })
}

func remountVolume(directory string) {
	if !unmountVolume(directory) {
		failHarness("cannot unmount %s", directory)
	}
	requireCommand("mount", "-o", "loop", directory+".img", directory)
}

func removeVolume(directory string) {
	if !unmountVolume(directory) {
		logLine("cannot unmount %s", directory)
	}
	os.Remove(directory + ".img")
}
