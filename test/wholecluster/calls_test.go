package wholecluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
)

// anyRole selects every server.
const anyRole = "all"

var (
	errnos = map[string]syscall.Errno{
		"EIO": syscall.EIO, "ENOSPC": syscall.ENOSPC, "EROFS": syscall.EROFS, "EACCES": syscall.EACCES, "EMFILE": syscall.EMFILE, "ENOMEM": syscall.ENOMEM,
	}
	// errnosByOperation lists the errors that Linux can return for a call. The calls that it lacks cannot fail.
	errnosByOperation = map[memfs.Operation][]string{
		memfs.Create:          {"EIO", "ENOSPC", "EROFS", "EACCES", "EMFILE"},
		memfs.Open:            {"EIO", "EROFS", "EACCES", "EMFILE", "ENOMEM"},
		memfs.Rename:          {"EIO", "ENOSPC", "EROFS"},
		memfs.Remove:          {"EIO", "EROFS"},
		memfs.CreateDirectory: {"EIO", "ENOSPC", "EMFILE"},
		memfs.ListDirectory:   {"EIO", "EACCES", "EMFILE"},
		memfs.SyncDirectory:   {"EIO", "ENOSPC", "EMFILE"},
		memfs.LockDirectory:   {"EACCES", "EMFILE"},
		memfs.GetUsage:        {"EIO"},
		memfs.Read:            {"EIO", "ENOMEM"},
		memfs.Write:           {"EIO", "ENOSPC", "EROFS"},
		memfs.Sync:            {"EIO", "ENOSPC"},
		memfs.Truncate:        {"EIO", "ENOSPC"},
		memfs.GetSize:         {"EIO"},
	}
	mutatingOperations = []memfs.Operation{memfs.Create, memfs.Rename, memfs.Remove, memfs.SyncDirectory, memfs.Write, memfs.Sync, memfs.Truncate}
)

// diskHook is memfs.Hook for every server. It must not let simulated time pass, because its caller may hold a mutex.
type diskHook func(server *node, operation memfs.Operation, path string) error

func (c *cluster) setDiskHook(hook diskHook) { c.diskHook.Store(&hook) }

func (c *cluster) interceptCall(server *node, operation memfs.Operation, path string) error {
	if operation == memfs.Create && filepath.Base(path) == "reserve" && !c.hasReserves.Load() {
		return syscall.EMFILE // A server draws no conclusion from this error.
	}
	if hook := c.diskHook.Load(); hook != nil {
		return (*hook)(server, operation, path)
	}
	return nil
}

// call identifies a disk call across runs, although file names are random and goroutines run in any order.
type call struct {
	Operation memfs.Operation
	// File is a result of classifyPath.
	File string
	// Ordinal counts, from 1, one server's calls with this Operation and File.
	Ordinal int
}

func (c call) String() string { return fmt.Sprintf("%s-%s-%d", c.Operation, c.File, c.Ordinal) }

// classifyPath replaces the random parts of a path by the name of its volume.
func (c *cluster) classifyPath(path string) string {
	name, isTemporary := strings.CutSuffix(filepath.Base(path), vfs.TemporarySuffix)
	switch extension := filepath.Ext(name); {
	case slices.Contains(dataDirectories, path):
		name = "root"
	case strings.HasPrefix(name, c.writableVolume.String()):
		name = "writable" + extension
	case strings.HasPrefix(name, c.sealedVolume.String()):
		name = "sealed" + extension
	case extension != "":
		name = "other" + extension
	}
	if isTemporary {
		name += vfs.TemporarySuffix
	}
	return name
}

// observeCalls numbers each server's calls from now on. observe runs for one call at a time.
func (c *cluster) observeCalls(observe func(server *node, observed call, path string) error) {
	var mutex sync.Mutex
	counts := map[*node]map[call]int{}
	c.setDiskHook(func(server *node, operation memfs.Operation, path string) error {
		key := call{Operation: operation, File: c.classifyPath(path)}
		mutex.Lock()
		defer mutex.Unlock()
		if counts[server] == nil {
			counts[server] = map[call]int{}
		}
		counts[server][key]++
		key.Ordinal = counts[server][key]
		return observe(server, key, path)
	})
}

// tracedCall is a call of a server with a role.
type tracedCall struct {
	Role string
	call
}

// callFault is a fault at one disk call.
type callFault struct {
	Call call
	// Role selects the first server with that role that reaches the call. anyRole selects each that does.
	Role string
	// Errno is a key of errnos. If it is empty, the selected server loses power before the call, and anyRole cuts that of all nodes.
	Errno string
	// IsPersistent also fails each later call with the same operation and path.
	IsPersistent bool
}

func (f *callFault) String() string {
	switch {
	case f.Errno == "":
		return fmt.Sprintf("power-loss/%s/%s", f.Call, f.Role)
	case f.IsPersistent:
		return fmt.Sprintf("persistent-%s/%s/%s", f.Errno, f.Call, f.Role)
	default:
		return fmt.Sprintf("%s/%s/%s", f.Errno, f.Call, f.Role)
	}
}

// armCallFault injects fault from now on. The result lists the nodes on which it has fired.
func (c *cluster) armCallFault(fault *callFault, roles roles) (listVictims func() []*node) {
	var victims []*node
	failedPaths := map[*node]string{}
	c.observeCalls(func(server *node, observed call, path string) error {
		isRepetition := fault.IsPersistent && observed.Operation == fault.Call.Operation && failedPaths[server] == path
		isSelected := len(victims) == 0 && fault.Role == roles.getRole(server) || fault.Role == anyRole && !slices.Contains(victims, server)
		if isRepetition {
			return errnos[fault.Errno]
		} else if observed != fault.Call || !isSelected {
			return nil
		}
		c.logger.Info("simulation: fault", "node", server.name, "fault", fault, "path", path)
		struck := []*node{server}
		if fault.Errno == "" && fault.Role == anyRole {
			struck = c.listNodes()
		}
		c.runLocked(func() { victims = append(victims, struck...) })
		if fault.Errno == "" {
			c.restartNodes(chooseElement(c, []stopMode{cutPower, cutPowerTorn}), struck...)
			return syscall.EIO
		}
		c.markFaults(unreadable, server)
		failedPaths[server] = path
		return errnos[fault.Errno]
	})
	return func() []*node {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return slices.Clone(victims)
	}
}
