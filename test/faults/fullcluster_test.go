package faults

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/test/harness"
)

func TestFullClusterRefusesUploadsAndReclaimsSpace(t *testing.T) {
	t.Parallel()
	m := startCustomMemoryCluster(t, 1, func(m *memoryCluster) {
		m.masterConfig.VolumeSize = 16 << 20
		for _, small := range m.machines {
			small.fs.SetCapacity(40 << 20)
		}
	})
	var photos []*harness.Photo
	uploadPhoto := func() error {
		content := harness.GenerateContent(300_000)
		id, err := m.Client.Put(t.Context(), content, photoType)
		if err == nil {
			photos = append(photos, m.RecordPhoto(id, content))
		}
		return err
	}
	// The last seals free their logs, so the cluster is full only if it still refuses uploads after them.
	// The refusals end only when heartbeats have reported that space to the leader, and its verdict to the servers.
	for progressTime := time.Now(); time.Since(progressTime) < 5*protocol.HeartbeatInterval; {
		previousCount := len(photos)
		var err error
		for err == nil {
			err = uploadPhoto()
		}
		require.ErrorIs(t, err, errcode.OutOfSpace)
		if m.SealAll(); len(photos) > previousCount {
			progressTime = time.Now()
		}
	}
	require.Greater(t, len(photos), 400)
	m.waitForCondition("an HTTP upload is refused for lack of space", func() bool {
		status, body, _ := m.SendRequest(m.machines[0].node, http.MethodPost, "/v1/photos", harness.GenerateContent(300_000))
		return status == http.StatusServiceUnavailable && bytes.Contains(body, []byte(`"out_of_space"`))
	})

	m.DeletePhotos(photos[len(photos)/10:]...)
	m.RunCommand("compact", "--all", "--wait")
	m.WaitUntil(uploadPhoto)
	for _, photo := range photos {
		require.NoError(t, m.CheckClientRead(m.Client, photo))
	}
}
