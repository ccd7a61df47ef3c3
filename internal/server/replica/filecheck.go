package replica

import (
	"github.com/bellhaven-photos/bellstore/internal/server/filecheck"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// ListFiles implements filecheck.Store.
func (s *Store) ListFiles(directory *datadir.Directory) (files []filecheck.File) {
	for _, r := range s.listReplicas() {
		if r.file.directory != directory {
			continue
		}
		files = append(files, filecheck.File{
			Volume: r.volume,
			CheckSize: func() {
				isTruncated, err := r.log.DetectTruncation()
				if r.file.reportError(err); isTruncated {
					s.node.Logger.Error("log has been truncated, so its volume is sealed", "path", r.file.path)
					s.reportDamage(r)
				}
			},
			CheckHeader: func() { _, _ = s.verifyHeader(r) }, // The report shows the result.
		})
	}
	return files
}
