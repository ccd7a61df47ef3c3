package index

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/s3/s3error"
)

// A full disk or an I/O error rolls back a SQLite transaction as "OR ROLLBACK" does.
func TestRolledBackGroupAcknowledgesAndStoresNoWrite(t *testing.T) {
	index, err := Open(t.Context(), "sqlite://"+filepath.Join(t.TempDir(), "index.db"))
	require.NoError(t, err)
	defer index.Close()
	require.NoError(t, index.BindCluster(t.Context(), "00000000000000aa"))
	var group []*groupedWrite
	for _, bucket := range []string{"first", "first", "last"} {
		group = append(group, &groupedWrite{done: make(chan struct{}), run: func(s session) error {
			if _, err := s.execute(`INSERT OR ROLLBACK INTO buckets VALUES ($1, 0, '')`, bucket); err != nil {
				return s3error.PreconditionFailed
			}
			return nil
		}})
	}
	commitGroup(index, group)
	for _, write := range group {
		assert.Error(t, write.err)
		assert.NotErrorIs(t, write.err, s3error.PreconditionFailed)
	}
	require.NoError(t, index.CreateBucket(t.Context(), "later"))
	buckets, err := index.ListBuckets(t.Context())
	require.NoError(t, err)
	require.Len(t, buckets, 1)
}
