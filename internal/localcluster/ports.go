package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// Automatic ports lie below Linux's ephemeral range, where no outgoing connection can take the port
// of a stopped node.
const (
	firstAutomaticPort = 20000
	firstEphemeralPort = 32768
	portBlockSize      = 32
)

// portAllocator hands out each port at most once.
type portAllocator struct {
	isAutomatic bool

	mutex        sync.Mutex
	nextPort     int
	blockEndPort int
	reservations []io.Closer
}

func newPortAllocator(basePort int) *portAllocator {
	return &portAllocator{isAutomatic: basePort == 0, nextPort: basePort}
}

func (a *portAllocator) allocateAddress() (string, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for {
		if a.isAutomatic && a.nextPort == a.blockEndPort {
			firstPort, reservation, err := ReservePortBlock()
			if err != nil {
				return "", err
			}
			a.reservations = append(a.reservations, reservation)
			a.nextPort, a.blockEndPort = firstPort, firstPort+portBlockSize
		}
		port := a.nextPort
		a.nextPort++
		err := CheckPortIsFree(port)
		if err == nil {
			return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)), nil
		}
		if !a.isAutomatic {
			return "", fmt.Errorf("port %d is not available: %w", port, err)
		}
	}
}

// CheckPortIsFree fails if a loopback port is in use. It binds without listening: a concurrently forked
// child holds a copy of the socket until its exec, and a listening copy would block the next bind.
func CheckPortIsFree(port int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return unix.Bind(socket, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}

// ReservePortBlock reserves 32 consecutive ports against every other caller on this machine. The
// reservation is an abstract Unix socket, which the kernel releases when this process ends.
func ReservePortBlock() (firstPort int, reservation io.Closer, err error) {
	for _, blockIndex := range rand.Perm((firstEphemeralPort - firstAutomaticPort) / portBlockSize) {
		firstPort = firstAutomaticPort + blockIndex*portBlockSize
		if reservation, err := ReservePortBlockOf(firstPort); err == nil {
			return firstPort, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("all ports from %d to %d are reserved", firstAutomaticPort, firstEphemeralPort-1)
}

// ReservePortBlockOf is ReservePortBlock for the block that holds port.
func ReservePortBlockOf(port int) (io.Closer, error) {
	if port < firstAutomaticPort || port >= firstEphemeralPort {
		return nil, fmt.Errorf("port is %d, expected %d to %d", port, firstAutomaticPort, firstEphemeralPort-1)
	}
	return net.Listen("unix", fmt.Sprintf("@bellstore-ports-%d", port-(port-firstAutomaticPort)%portBlockSize))
}

func (a *portAllocator) releasePorts() (err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, reservation := range a.reservations {
		err = errors.Join(err, reservation.Close())
	}
	a.reservations = nil
	return err
}
