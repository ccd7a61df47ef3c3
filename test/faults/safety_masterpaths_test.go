package faults

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

func TestSafetyMasterDoesNotAnswerAPhotoPathWith404(t *testing.T) {
	t.Parallel()
	c := startDefaultCluster(t, localcluster.Config{})
	photo := c.UploadPhotos(1)[0]
	for _, method := range []string{http.MethodGet, http.MethodDelete} {
		status, body, err := c.SendRequest(c.Masters()[0], method, photo.Path(), nil)
		require.NoError(t, err)
		assert.NotEqual(t, http.StatusNotFound, status, "%s: %s", method, body)
	}
}
