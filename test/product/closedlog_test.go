package product_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	port, reservation, err := localcluster.ReservePortBlock()
	require.NoError(t, err)
	defer reservation.Close()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	address := fmt.Sprintf("127.0.0.1:%d", port)
	directory := t.TempDir()
	require.NoError(t, exec.CommandContext(t.Context(), harness.Binary, "master", "init", "--dir", directory).Run())
	master := exec.CommandContext(t.Context(), harness.Binary, "master", "--listen", address, "--dir", directory)
	master.Stderr = writer
	require.NoError(t, errors.Join(reader.Close(), master.Start(), writer.Close()))

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		response, err := http.Get("http://" + address + "/readyz")
		require.NoError(collect, err)
		require.NoError(collect, response.Body.Close())
		require.Equal(collect, http.StatusOK, response.StatusCode)
	}, harness.Timeout, pollInterval)
	require.NoError(t, master.Process.Signal(syscall.SIGTERM))
	require.NoError(t, master.Wait())
}
