package photoservice

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/protocol"
	"github.com/bellhaven-photos/bellstore/internal/vfs"
)

// partialShards holds the ranges of lost shards that this server has reconstructed as their replacement
// owner, at their offsets in unlinked sparse files. It is a prototype: nothing is evicted, and repair
// does not reuse the ranges. See journal/degraded-reads.md.
type partialShards struct {
	mutex sync.Mutex
	files map[partialShardKey]vfs.File
	// sections maps a photoid.ID to its vfs.Section.
	sections sync.Map
}

type partialShardKey struct {
	generation clustermap.Generation
	shardIndex int
}

func (p *partialShards) findSection(id photoid.ID) (vfs.Section, bool) {
	value, _ := p.sections.Load(id)
	section, found := value.(vfs.Section)
	return section, found
}

func (p *partialShards) storeRecord(id photoid.ID, location protocol.NeedleLocation, record []byte) error {
	file, err := p.getOrCreateFile(partialShardKey{location.Generation, id.Key.ShardIndex()})
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(record, int64(location.Offset)); err == nil {
		p.sections.Store(id, vfs.Section{File: file, Offset: int64(location.Offset), Length: int64(len(record))})
	}
	return err
}

func (p *partialShards) getOrCreateFile(key partialShardKey) (vfs.File, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if file := p.files[key]; file != nil {
		return file, nil
	}
	path := filepath.Join(os.TempDir(), rand.Text())
	file, err := vfs.OS.Create(path)
	if err != nil {
		return nil, err
	}
	if p.files == nil {
		p.files = map[partialShardKey]vfs.File{}
	}
	p.files[key] = file
	return file, os.Remove(path)
}
