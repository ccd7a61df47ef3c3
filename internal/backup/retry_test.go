package backup

import (
	"context"
	"path"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/metadata"
	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
)

// failingLocation is a directory whose reads fail if isFailing returns true for their range. That of Read is unbounded.
type failingLocation struct {
	objectstore.Location
	objectstore.Store
	isFailing func(name string, startOffset, endOffset int64) bool
}

func (l failingLocation) Open(ctx context.Context) (store objectstore.Store, err error) {
	l.Store, err = l.Location.Open(ctx)
	return l, err
}

func (l failingLocation) Read(ctx context.Context, name string) ([]byte, error) {
	if l.isFailing(name, 0, MaxSegmentSize) {
		return nil, syscall.EIO
	}
	return l.Store.Read(ctx, name)
}

func (l failingLocation) ReadRange(ctx context.Context, name string, offset int64, destination []byte) error {
	if l.isFailing(name, offset, offset+int64(len(destination))) {
		return syscall.EIO
	}
	return l.Store.ReadRange(ctx, name, offset, destination)
}

// runWithFailingReads calls test under the fake clock with a backup of photos in one segment.
func runWithFailingReads(t *testing.T, photos []testPhoto, isFailing func(string, int64, int64) bool, test func(*fixture, Source)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.addPhotos(photos...)
		source := f.getSource()
		source.Location = failingLocation{Location: f.getLocation(), isFailing: isFailing}
		f.store = failingLocation{Store: f.store, isFailing: isFailing}
		test(f, source)
	})
}

func TestBadSectorIsDamageThatCostsOnlyItsPhoto(t *testing.T) {
	photos := newPhotos(8)
	badOffset := int64(photos[0].RecordSize) + 1
	isFailing := func(name string, startOffset, endOffset int64) bool {
		return path.Ext(name) == ".segment" && startOffset <= badOffset && badOffset < endOffset || path.Ext(name) == ".index"
	}
	runWithFailingReads(t, photos, isFailing, func(f *fixture, source Source) {
		result, err := f.VerifyVolume(f.t.Context(), f.record, metadata.Verification{}, RunEveryStep)
		require.NoError(f.t, err)
		require.Len(f.t, result.Damage, 2, "the segment, and the first copy of the index")

		volume, err := source.OpenVolume(f.t.Context(), testVolume, testCluster)
		require.NoError(f.t, err)
		defer volume.Close()
		reader := volume.NewReader(nil)
		f.checkRead(reader, photos[0], nil)
		f.checkRead(reader, photos[1], errcode.Corrupt)
		for _, photo := range photos[2:] {
			f.checkRead(reader, photo, nil)
		}
	})
}

func TestOutageOfTheStoreIsNoDamage(t *testing.T) {
	for outageDuration, expectedErr := range map[time.Duration]error{segmentOutageTimeout / 2: nil, 2 * segmentOutageTimeout: syscall.EIO} {
		var outageTime time.Time
		isFailing := func(name string, _, _ int64) bool {
			if strings.HasSuffix(name, ".segment") && outageTime.IsZero() {
				outageTime = time.Now()
			}
			return time.Since(outageTime) < outageDuration
		}
		photos := newPhotos(2)
		runWithFailingReads(t, photos, isFailing, func(f *fixture, source Source) {
			volume, err := source.OpenVolume(f.t.Context(), testVolume, testCluster)
			require.NoError(f.t, err)
			defer volume.Close()
			f.checkRead(volume.NewReader(nil), photos[0], expectedErr)
		})
	}
}
