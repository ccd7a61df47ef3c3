package needlelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestDamagedStartOfALogCostsOnlyItsNeedles(t *testing.T) {
	const damagedSize = 2 * vfs.DirectAlignment
	for name, damageFile := range map[string]func(fs *memfs.FS, path string){
		"unreadable": func(fs *memfs.FS, path string) {
			fs.DamageBlock(path, 0)
			fs.DamageBlock(path, firstFrameOffset)
		},
		"zeroed": func(fs *memfs.FS, path string) {
			fs.EditFile(path, func(contents []byte) []byte { clear(contents[:damagedSize]); return contents })
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs, template := memfs.New(), NewTemplate(testHeader.Identity)
			path := "/" + template.GetFileName()
			log, err := template.Create(fs, path)
			require.NoError(t, err)
			// The first frame that survives the damage is an imitation in the first photo.
			inner := []byte("inner")
			imitation := frameHeader{offset: damagedSize, needle: buildHeader(inner)}
			padding := make([]byte, damagedSize-(firstFrameOffset+framePrefixSize+buildHeader(nil).Size()))
			uploadPhotos(t, log, append(append(padding, imitation.encode()...), inner...))
			expected := uploadPhotos(t, log, buildContent(0), buildContent(1))
			fs = fs.Crash()
			damageFile(fs, path)
			for range 2 {
				reopened, err := Open(fs, path, testHeader.Identity)
				require.NoError(t, err)
				require.Equal(t, expected, readPhotos(t, reopened))
				require.True(t, hasLostFrames(reopened))
				fs = fs.Crash()
			}
		})
	}
}

// Earlier releases did not put the hash of the salt into the name.
func TestDamagedStartOfALogWithARandomNameCostsOnlyItsNeedles(t *testing.T) {
	fs := memfs.New()
	log, err := NewTemplate(testHeader.Identity).Create(fs, testPath)
	require.NoError(t, err)
	uploadPhotos(t, log, make([]byte, 2*vfs.DirectAlignment), buildContent(0))
	fs = fs.Crash()
	fs.EditFile(testPath, func(contents []byte) []byte { clear(contents[:2*vfs.DirectAlignment]); return contents })
	knownbug.ExpectFailure(t, "K176", func() error {
		_, err := Open(fs, testPath, testHeader.Identity)
		return err
	})
}
