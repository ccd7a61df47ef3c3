package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// The share of the time that jobs get beside foreground work, in percent of the default. Below the minimum, the wait of
// a step at a saturated disk would exceed the timeout of its request.
const (
	MinJobSharePercent     = 25
	DefaultJobSharePercent = 100
	MaxJobSharePercent     = 400
)

// SetJobShare commits the share. The leader passes it to each server with its next heartbeat.
var SetJobShare = transport.Method[JobShare, JobShare]{ID: 68, Name: "SetJobShare", Scope: auth.ScopeAdmin}

// JobShare is the setting of SetJobShare.
type JobShare struct {
	Percent int `json:"job_share_percent"`
}

// RepairStatus describes the lost shards of the readable volumes, whether or not their rebuilds are due.
type RepairStatus struct {
	ShardCount     int   `json:"shard_count"`
	RemainingBytes int64 `json:"remaining_bytes"`
	// BytesPerSecond is the recent rate of all rebuilds.
	BytesPerSecond int64 `json:"bytes_per_second"`
	// RemainingSeconds estimates the time to full redundancy. It is zero while no rebuild makes progress.
	RemainingSeconds int64 `json:"remaining_seconds,omitempty"`
}
