package faults

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/wait"
	"github.com/bellhaven-photos/bellstore/test/knownbug"
)

func TestWipedServerOnANewAddressRoutesReadsWithoutAMaster(t *testing.T) {
	t.Parallel()
	c := startFilledCluster(t)
	photos, wiped := c.UploadPhotos(1), c.Servers()[0]
	c.KillNodes(append(c.Masters(), wiped)...)
	c.Apply(removeDirectory, wiped)
	address, err := c.AllocateAddress()
	require.NoError(t, err)
	require.NoError(t, c.RestartAt(wiped, address))
	c.waitUntilListening(wiped)
	knownbug.ExpectFailure(t, "K26", func() error {
		return wait.Retry(t.Context(), 3*time.Second, time.Second, func() (bool, error) {
			if counts := c.countStatuses(wiped, photos); counts[http.StatusOK] == 0 {
				return true, fmt.Errorf("the reads have statuses %v, expected 200", counts)
			}
			return false, nil
		})
	})
}
