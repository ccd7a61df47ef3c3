package s3store

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

// slowTransport reads one byte of a request after each interval.
type slowTransport struct{ interval time.Duration }

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	for wait.Sleep(request.Context(), s.interval) {
		if _, err := request.Body.Read(make([]byte, 1)); err != nil {
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, request.Body.Close()
		}
	}
	return nil, context.Cause(request.Context())
}

func TestRequestFailsOnlyWithoutProgress(t *testing.T) {
	for interval, expectedErr := range map[time.Duration]error{idleTimeout / 2: nil, 2 * idleTimeout: context.DeadlineExceeded} {
		synctest.Test(t, func(t *testing.T) {
			const size = 100
			reportedCount := 0
			ctx := objectstore.WithProgress(t.Context(), func(byteCount int) { reportedCount += byteCount })
			response, err := progressTransport{slowTransport{interval}}.RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodPut, "/", bytes.NewReader(make([]byte, size))))
			if require.ErrorIs(t, err, expectedErr); err == nil {
				require.NoError(t, response.Body.Close())
				require.Equal(t, size, reportedCount)
			}
		})
	}
}

// truncatingWriter ends a response after its first bytes.
type truncatingWriter struct {
	http.ResponseWriter
	sentCount *atomic.Int64
}

func (w truncatingWriter) Write(contents []byte) (int, error) {
	byteCount, _ := w.ResponseWriter.Write(contents[:min(len(contents), 7)])
	w.sentCount.Add(int64(byteCount))
	return byteCount, io.ErrShortWrite
}

func TestReadContinuesAResponseThatBreaksOff(t *testing.T) {
	contents := []byte("the contents of an object, which no response carries whole")
	var sentCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		http.ServeContent(truncatingWriter{response, &sentCount}, request, "", time.Now(), bytes.NewReader(contents))
	}))
	defer server.Close()
	for name, value := range map[string]string{
		"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "test", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	bucket, err := New("backups", "")
	require.NoError(t, err)

	read, err := bucket.Read(t.Context(), "name")
	require.NoError(t, err)
	require.Equal(t, contents, read)
	require.EqualValues(t, len(contents), sentCount.Load())
}
