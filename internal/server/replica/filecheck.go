package replica

import (
	"github.com/bellhaven-photos/bellstore/internal/server/filecheck"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// ListFiles implements filecheck.Store.
func (s *Store) ListFiles(directory *datadir.Directory) (files []filecheck.File) {
	return nil
}
