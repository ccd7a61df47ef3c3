package transport

import "syscall"

func getDescriptorLimit() uint64 {
	var descriptors syscall.Rlimit
	// Getrlimit fails only for an invalid resource or pointer.
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)
	return descriptors.Cur
}
