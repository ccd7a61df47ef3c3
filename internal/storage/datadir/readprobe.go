package datadir

import (
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

// ProbeRead reads a small file from the device. The page cache would hide a device that hangs or fails.
func (d *Directory) ProbeRead() error {
	_, err := vfs.ReadFile(vfs.DirectReadFS{FS: d.set.FS}, filepath.Join(d.Path, identityFile.Name))
	d.ReportError(err)
	return err
}
