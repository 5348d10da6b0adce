package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

var (
	blockedLinks       [maxMemberCount][maxMemberCount]atomic.Bool
	blockedConnections [maxMemberCount][maxMemberCount]atomic.Bool
	linkDelays         [maxMemberCount][maxMemberCount]atomic.Int64
	peerConnections    sync.Map
)

// findSourceMember returns the member that owns the other end of connection, or -1.
func findSourceMember(connection net.Conn) int {
	output, _ := runCommand("ss", "-Htnp", "src", connection.RemoteAddr().String(), "dst", connection.LocalAddr().String())
	for _, member := range members {
		if strings.Contains(output, fmt.Sprintf("pid=%d,", member.processID.Load())) {
			return member.index
		}
	}
	return -1
}

// startProxy returns the function that stops it. Without a process, the proxy refuses connections as the member's host would.
func (member *Member) startProxy() func() {
	if len(members) == 1 {
		return func() {}
	}
	var listener net.Listener
	var err error
	// A child that was forked before the previous listener closed keeps that socket until its exec.
	waitUntil(10*time.Second, func() bool {
		listener, err = net.Listen("tcp", member.proxyAddress)
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	requireSuccess(err)
	go member.runProxy(listener)
	return func() { listener.Close() }
}

func resetPeerConnections(probability float64) {
	peerConnections.Range(func(connection, _ any) bool {
		if sampleChance(probability) {
			connection.(net.Conn).Close()
		}
		return true
	})
}

func (member *Member) runProxy(listener net.Listener) {
	for {
		downstream, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		requireSuccess(err)
		go func() {
			defer downstream.Close()
			address := member.address
			if substitute := member.substitute.Load(); substitute != nil {
				address = substitute.address
			}
			upstream, err := net.Dial("tcp", address)
			if err != nil {
				return
			}
			defer upstream.Close()
			source := findSourceMember(downstream)
			if source < 0 {
				source = member.index
			}
			peerConnections.Store(downstream, true)
			defer peerConnections.Delete(downstream)
			forwardBytes := func(from, to net.Conn, sender, receiver int) {
				defer from.Close()
				defer to.Close()
				for buffer := make([]byte, 256<<10); ; {
					length, err := from.Read(buffer)
					for blockedLinks[sender][receiver].Load() || blockedConnections[source][member.index].Load() {
						time.Sleep(5 * time.Millisecond)
					}
					time.Sleep(time.Duration(linkDelays[sender][receiver].Load()))
					if _, writeError := to.Write(buffer[:length]); err != nil || writeError != nil {
						return
					}
				}
			}
			go forwardBytes(downstream, upstream, source, member.index)
			forwardBytes(upstream, downstream, member.index, source)
		}()
	}
}

func setPartition(probability float64) {
	for sender := range members {
		for receiver := range members {
			blockedLinks[sender][receiver].Store(sender != receiver && sampleChance(probability))
			blockedConnections[sender][receiver].Store(false)
			linkDelays[sender][receiver].Store(0)
		}
	}
}

// splitMembers partitions the members into two random sides.
func splitMembers() {
	sides := rand.Uint64()
	for sender := range members {
		for receiver := range members {
			blockedLinks[sender][receiver].Store(sides>>sender&1 != sides>>receiver&1)
		}
	}
}

func isolateMember(member *Member) {
	for _, peer := range members {
		blockedLinks[member.index][peer.index].Store(peer != member)
		blockedLinks[peer.index][member.index].Store(peer != member)
	}
}
