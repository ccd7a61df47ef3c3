package httpapi

import (
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/admission"
)

// pipeResponse is a response whose body and deadlines are those of a connection.
type pipeResponse struct{ net.Conn }

func (pipeResponse) Header() http.Header { return nil }
func (pipeResponse) WriteHeader(int)     {}

// downloadInBursts reads as a socket does, whose buffers admit bytes in steps that do not divide progressSize.
func downloadInBursts(t *testing.T, rateFactor float64) (err error) {
	const burstSize = 200_000
	synctest.Test(t, func(*testing.T) {
		server, client := net.Pipe()
		result := make(chan error, 1)
		go func() {
			defer server.Close()
			reservation := admission.New(admission.Config{}).NewReservation(admission.DownloadPool)
			defer reservation.Release()
			_, err := StartDownload(pipeResponse{server}, reservation).Write(make([]byte, 20*progressSize))
			result <- err
		}()
		for readErr := error(nil); readErr == nil; {
			_, readErr = io.CopyN(io.Discard, client, burstSize)
			time.Sleep(time.Duration(float64(progressTimeout) * burstSize / progressSize / rateFactor))
		}
		err = <-result
	})
	return err
}

func TestDownloadIsClosedOnlyBelowTheMinimumRate(t *testing.T) {
	require.NoError(t, downloadInBursts(t, 1.01))
	require.ErrorIs(t, downloadInBursts(t, 0.9), os.ErrDeadlineExceeded)
}
