// Package buildinfo identifies the running program.
package buildinfo

import (
	"runtime/debug"
	"sync"
)

// version is set by the linker in release builds.
var version string

// GetVersion returns the release, or else the module version that the Go toolchain recorded.
var GetVersion = sync.OnceValue(func() string {
	if info, isAvailable := debug.ReadBuildInfo(); version == "" && isAvailable {
		return info.Main.Version
	}
	return version
})
