package tcpsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectorCount bounds the parts of one sendmsg. Most frames have at most three.
const maxVectorCount = 16

// receiveRaw reads from a non-blocking socket. destination must not be empty.
func receiveRaw(descriptor uintptr, destination []byte) (int, syscall.Errno) {
	count, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&destination[0])), uintptr(len(destination)), 0, 0, 0)
	synchronizeRaceDetector()
	return int(count), errno
}

// sendRaw writes a prefix of first and then parts to a non-blocking socket.
func sendRaw(descriptor uintptr, first []byte, parts [][]byte, flags int) (int, syscall.Errno) {
	var vectors [maxVectorCount]unix.Iovec
	vectorCount, remainingSize := min(1+len(parts), maxVectorCount), maxTransferSize
	for index := range vectorCount {
		part := first
		if index > 0 {
			part = parts[index-1]
		}
		size := min(len(part), remainingSize)
		vectors[index].Base = unsafe.SliceData(part)
		vectors[index].SetLen(size)
		remainingSize -= size
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(vectorCount)
	synchronizeRaceDetector()
	count, _, errno := syscall.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)), uintptr(flags))
	return int(count), errno
}
