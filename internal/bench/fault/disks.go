package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/bench/history"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// corruptionStride is the distance between the flipped bytes of a corrupted shard. It is shorter than
// a typical photo, so that reads meet the damage.
const corruptionStride = 32 << 10

// diskObserver records which volume files each server holds over time, by listing its directories.
type diskObserver struct {
	servers []*localcluster.Node

	mutex        sync.Mutex
	lastScanTime history.Time
	files        []history.File
	// indexesByPath locates, in files, those that the last scan found.
	indexesByPath map[string]int
}

// listFiles returns the volume files of server by path.
func listFiles(server *localcluster.Node) map[string]history.File {
	names, _ := fs.Glob(os.DirFS(server.Directory), "*/*") // Only a malformed pattern is an error.
	files := make(map[string]history.File)
	for _, name := range names {
		if file, isVolumeFile := history.ParseFilePath(server.Name(), name); isVolumeFile {
			files[filepath.Join(server.Directory, name)] = file
		}
	}
	return files
}

// ListShardPaths returns the sorted paths of the shard files of server.
func ListShardPaths(server *localcluster.Node) []string {
	files := listFiles(server)
	maps.DeleteFunc(files, func(_ string, file history.File) bool { return file.Kind != datadir.Shards })
	return slices.Sorted(maps.Keys(files))
}

func (o *diskObserver) scanDisks() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.scanLocked("")
}

// scanLocked dates a new file at the previous scan and a missing one at this scan. Both choices favor
// availability, so the scan interval never excuses a failed read.
func (o *diskObserver) scanLocked(damagedServer string) {
	scanTime := history.Now()
	indexesByPath := make(map[string]int, len(o.indexesByPath))
	for _, server := range o.servers {
		for path, file := range listFiles(server) {
			index, isKnown := o.indexesByPath[path]
			if !isKnown {
				file.Start = o.lastScanTime
				index, o.files = len(o.files), append(o.files, file)
			}
			indexesByPath[path] = index
			delete(o.indexesByPath, path)
		}
	}
	for _, index := range o.indexesByPath {
		o.endFile(index, o.files[index].Server == damagedServer)
	}
	o.lastScanTime, o.indexesByPath = scanTime, indexesByPath
}

func (o *diskObserver) endFile(index int, isDamaged bool) {
	if file := &o.files[index]; file.End == history.Never {
		file.End, file.IsDamaged = history.Now(), isDamaged
	}
}

// replaceDisk replaces the directory of a stopped server with a copy of snapshot, or with nothing if
// snapshot is nil. The files that disappear count as damaged.
func (o *diskObserver) replaceDisk(server *localcluster.Node, snapshot fs.FS) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.scanLocked("")
	defer o.scanLocked(server.Name())
	if err := os.RemoveAll(server.Directory); err != nil || snapshot == nil {
		return err
	}
	return os.CopyFS(server.Directory, snapshot)
}

// corruptShard damages one intact shard of server for which isEligible is true.
func (o *diskObserver) corruptShard(server *localcluster.Node, random *rand.Rand, isEligible func(history.File) bool) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.scanLocked("")
	paths := ListShardPaths(server)
	for _, pathIndex := range random.Perm(len(paths)) {
		index, isKnown := o.indexesByPath[paths[pathIndex]]
		if !isKnown || o.files[index].IsDamaged || !isEligible(o.files[index]) {
			continue
		}
		file, err := os.OpenFile(paths[pathIndex], os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue // The shard has just moved.
		} else if err != nil {
			return err
		}
		o.endFile(index, true)
		return errors.Join(flipBytes(file, random), file.Close())
	}
	return fmt.Errorf("%s holds no intact shard to corrupt", server.Name())
}

func flipBytes(file *os.File, random *rand.Rand) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	value := make([]byte, 1)
	for offset := random.Int64N(min(max(1, info.Size()), corruptionStride)); offset < info.Size(); offset += corruptionStride {
		if _, err := file.ReadAt(value, offset); err != nil {
			return err
		}
		if _, err := file.WriteAt([]byte{^value[0]}, offset); err != nil {
			return err
		}
	}
	return nil
}
