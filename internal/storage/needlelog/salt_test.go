package needlelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs/memfs"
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
func TestShortLogWithARandomNameAndADamagedStartIsKeptUnopened(t *testing.T) {
	fs := memfs.New()
	log, err := NewTemplate(testHeader.Identity).Create(fs, testPath)
	require.NoError(t, err)
	uploadPhotos(t, log, make([]byte, 2*vfs.DirectAlignment), buildContent(0))
	fs = fs.Crash()
	fs.EditFile(testPath, func(contents []byte) []byte { clear(contents[:2*vfs.DirectAlignment]); return contents })
	damaged := fs.ReadFiles()
	_, err = Open(fs, testPath, testHeader.Identity)
	require.ErrorIs(t, err, errcode.Corrupt)
	require.Equal(t, damaged, fs.ReadFiles())
}

// The file of a log whose only photo holds an imitation equals that of a log with two photos, once their starts are zeroed.
// No rule can therefore both recover the second and refuse the first.
func TestDamagedStartOfAShortLogWithARandomNameIsAmbiguous(t *testing.T) {
	const damagedSize = 2 * vfs.DirectAlignment
	padding := make([]byte, damagedSize-(firstFrameOffset+framePrefixSize+buildHeader(nil).Size()))
	buildDamagedFile := func(contents ...[]byte) []byte {
		fs := memfs.New()
		log, err := NewTemplate(testHeader.Identity).Create(fs, testPath)
		require.NoError(t, err)
		uploadPhotos(t, log, contents...)
		file := fs.ReadFiles()[testPath]
		clear(file[:damagedSize])
		return file
	}
	genuine := buildDamagedFile(padding, buildContent(0))
	imitated := buildDamagedFile(slices.Concat(padding, genuine[damagedSize:]))
	require.Equal(t, genuine, imitated)
	_, err := Open(createFS(t, imitated), testPath, testHeader.Identity)
	require.ErrorIs(t, err, errcode.Corrupt)
}

func TestDamagedStartOfALongLogWithARandomNameCostsOnlyItsNeedles(t *testing.T) {
	const firstIntactOffset, frameCount = 2 * vfs.DirectAlignment, 10
	content := make([]byte, needle.MaxContentSize/8)
	for _, hasOtherSalt := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "volume.log")
		file, err := vfs.OS.Create(path)
		require.NoError(t, err)
		frame := frameHeader{offset: firstIntactOffset, needle: buildHeader(content)}
		for index := range frameCount {
			frame.salt, frame.syncedOffset, frame.needle.ID.Key = testHeader.Salt, frame.offset, photoid.NewKey(0, uint32(index))
			if hasOtherSalt && index == 1 {
				frame.salt = salt{1}
			}
			_, err = file.WriteAt(frame.encode(), frame.offset)
			require.NoError(t, err)
			frame.offset = frame.endOffset()
		}
		require.NoError(t, errors.Join(file.Truncate(frame.offset), file.Close()))
		log, err := Open(vfs.OS, path, testHeader.Identity)
		if hasOtherSalt {
			require.ErrorIs(t, err, errcode.Corrupt, "either salt may be an imitation")
			continue
		}
		require.NoError(t, err)
		require.Len(t, log.ListNeedles(), frameCount)
		require.True(t, hasLostFrames(log))
		require.NoError(t, log.Close())
	}
}

func TestSaltSearchReadsEachWindowOnce(t *testing.T) {
	const windowCount = 4
	fs, template := memfs.New(), NewTemplate(testHeader.Identity)
	path := "/" + template.GetFileName()
	log, err := template.Create(fs, path)
	require.NoError(t, err)
	volume := binary.BigEndian.AppendUint32(nil, uint32(testHeader.Volume))
	uploadPhotos(t, log, bytes.Repeat(volume, windowCount*searchWindowSize/len(volume)), buildContent(0))
	fs = fs.Crash()
	fs.EditFile(path, func(contents []byte) []byte { clear(contents[:2*vfs.DirectAlignment]); return contents })
	readCount := 0
	fs.SetHook(func(memfs.Operation, string) error { readCount++; return nil })
	_, err = OpenUnscanned(fs, path, testHeader.Identity)
	require.NoError(t, err)
	require.Less(t, readCount, 3*windowCount)
}
