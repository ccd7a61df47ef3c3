// Package workload defines the JSON file that describes a benchmark run.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// Seconds is a duration in a workload file.
type Seconds float64

// Duration converts s.
func (s Seconds) Duration() time.Duration { return time.Duration(float64(s) * float64(time.Second)) }

// Workload is one file. docs/benchmarking.md describes each field.
type Workload struct {
	Name        string      `json:"name"`
	Seed        uint64      `json:"seed"`
	Cluster     Cluster     `json:"cluster"`
	Dataset     Dataset     `json:"dataset"`
	Preparation Preparation `json:"preparation"`
	Traffic     Traffic     `json:"traffic"`
	Faults      []Fault     `json:"faults"`
	// Background runs beside Traffic.
	Background []Stream `json:"background"`
	Expect     Expect   `json:"expect"`
}

// Cluster is the size of the local cluster.
type Cluster struct {
	ServerCount int   `json:"servers"`
	RackCount   int   `json:"racks"`
	VolumeMiB   int64 `json:"volume_mib"`
	// UsesTLS gives the cluster a key, so that all nodes and clients authenticate and encrypt.
	UsesTLS bool `json:"tls"`
	// RepairDelay keeps the master's default when zero.
	RepairDelay Seconds `json:"repair_delay_s"`
	// CacheFraction, unless zero, is the share of the dataset that all reconstruction caches hold together.
	CacheFraction float64 `json:"cache_fraction"`
	// CoreCount, unless zero, pins the nodes to that many cores, and the driver to the others.
	CoreCount int `json:"cores"`
	// PageCacheMiB and DiskReadRate limit each server during the traffic phase, unless they are zero.
	PageCacheMiB int64 `json:"page_cache_mib"`
	DiskReadRate int   `json:"disk_reads_per_s"`
}

// Dataset describes the photos that are uploaded before the traffic.
type Dataset struct {
	PhotoCount int         `json:"image_count"`
	Sizes      []SizeRange `json:"sizes"`
}

// DefaultSizes has a mean of 298 KB.
var DefaultSizes = []SizeRange{
	{Weight: 60, MinBytes: 50_000, MaxBytes: 200_000},
	{Weight: 33, MinBytes: 200_001, MaxBytes: 600_000},
	{Weight: 7, MinBytes: 600_001, MaxBytes: 2_000_000},
}

// Preparation holds the writes between the seal and the traffic, which give a seal or a compaction its work.
type Preparation struct {
	UploadCount int `json:"upload_count"`
	DeleteCount int `json:"delete_count"`
}

// SizeRange is a weighted, inclusive range of uniformly distributed photo sizes.
type SizeRange struct {
	Weight   float64 `json:"weight"`
	MinBytes int     `json:"min_bytes"`
	MaxBytes int     `json:"max_bytes"`
}

// The interfaces through which the traffic reaches the store.
const (
	InterfaceClient = "client"
	InterfaceHTTP   = "http"
)

// Traffic describes the operations. Exactly one of LoadFraction, Rate and Concurrency is positive.
type Traffic struct {
	Duration Seconds `json:"duration_s"`
	// MinDuration, unless zero, ends the traffic at that time or when its last job ends, if that is before Duration.
	MinDuration Seconds `json:"min_duration_s"`
	ReaderCount int     `json:"readers"`
	// HasIndependentReaders gives each reader its own connections and peer table, as a separate process has.
	HasIndependentReaders bool   `json:"independent_readers"`
	Interface             string `json:"interface"`
	// UsesOneServer sends every HTTP request to the first server.
	UsesOneServer bool `json:"one_server"`
	// WarmUp precedes the measurement of the healthy peak.
	WarmUp Seconds `json:"warm_up_s"`

	LoadFraction float64 `json:"load_fraction_of_healthy_peak"`
	Rate         float64 `json:"rate_per_s"`
	Concurrency  int     `json:"closed_loop_concurrency"`

	ReadWeight        float64    `json:"read_weight"`
	UploadWeight      float64    `json:"upload_weight"`
	DeleteWeight      float64    `json:"delete_weight"`
	RangeReadFraction float64    `json:"range_read_fraction"`
	Popularity        Popularity `json:"popularity"`
}

// The kinds of Popularity.
const (
	Zipf    = "zipf"
	Uniform = "uniform"
	Recency = "recency"
	Hotspot = "hotspot"
)

// Popularity is the distribution of reads over photos.
type Popularity struct {
	Kind        string  `json:"kind"`
	Exponent    float64 `json:"exponent"`
	HotKeyCount int     `json:"hot_keys"`
	HotShare    float64 `json:"hot_share"`
}

// The actions of a Fault.
const (
	Kill              = "kill"
	Restart           = "restart"
	RestartNewAddress = "restart_new_address"
	SwapAddresses     = "swap_addresses"
	Pause             = "pause"
	Resume            = "resume"
	WipeDisk          = "wipe_disk"
	SnapshotDisk      = "snapshot_disk"
	RestoreDisk       = "restore_disk"
	CorruptShard      = "corrupt_piece"
	MoveShards        = "move_pieces"
	KillMaster        = "kill_master"
	RestartMaster     = "restart_master"
	Seal              = "seal"
	Compact           = "compact"
	Scrub             = "scrub"
	AwaitRepair       = "await_repair"
)

// The selectors of a Fault.
const (
	SelectRandom   = "random"
	SelectRack     = "rack"
	SelectHottest  = "holders_of_hottest"
	SelectPrevious = "previous"
)

// Fault is one action at a time offset from the start of the traffic.
type Fault struct {
	Offset Seconds `json:"at_s"`
	Action string  `json:"action"`
	// Count limits the selected servers. Zero means all for SelectRack and SelectPrevious.
	Count    int     `json:"count"`
	Selector string  `json:"select"`
	Fraction float64 `json:"fraction"`
}

// IsJob reports whether the action starts or observes work of the cluster, and so needs no access to its processes.
func (f Fault) IsJob() bool {
	return slices.Contains([]string{MoveShards, Seal, Compact, Scrub, AwaitRepair}, f.Action)
}

// IsServerFault reports whether the action applies to selected servers.
func (f Fault) IsServerFault() bool {
	return !f.IsJob() && f.Action != KillMaster && f.Action != RestartMaster
}

// Expect holds the limits of a run.
type Expect struct {
	// MaxTotalPhotoBytes and MaxWindowP99Milliseconds are unlimited when zero.
	MaxTotalPhotoBytes       int64   `json:"max_total_photo_bytes"`
	MaxWindowP99Milliseconds float64 `json:"max_window_read_p99_ms"`
	MaxDeletedFraction       float64 `json:"max_deleted_fraction"`
	WindowSeconds            int     `json:"window_s"`
	MaxReadMilliseconds      float64 `json:"max_relocation_read_ms"`
	// AllowsOverload reports failed and slow reads without failing the run.
	AllowsOverload bool `json:"allow_overload"`
	// AllowsUnfinishedJobs stops the wait for the jobs at the end of the traffic.
	AllowsUnfinishedJobs bool `json:"allow_unfinished_jobs"`
}

// NewDefault returns the values of the fields that a file omits.
func NewDefault() *Workload {
	return &Workload{
		Cluster: Cluster{ServerCount: 16, RackCount: 4, VolumeMiB: 256},
		Traffic: Traffic{ReaderCount: 1, WarmUp: 1, Interface: InterfaceClient, Popularity: Popularity{Kind: Uniform, Exponent: 0.99}},
		Expect:  Expect{MaxDeletedFraction: 0.3, WindowSeconds: 10, MaxReadMilliseconds: 2000},
	}
}

// Load reads and validates the file at path.
func Load(path string) (*Workload, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	workload, err := Parse(content)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes and validates a workload. Its faults are sorted by time.
func Parse(content []byte) (*Workload, error) {
	workload := NewDefault()
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(workload); err != nil {
		if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(content[:syntaxError.Offset], []byte("\n")), err)
		}
		return nil, fmt.Errorf("decode JSON object: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("unexpected text after the JSON object")
	}
	workload.Dataset.applyDefaults()
	workload.normalizeFaults()
	workload.normalizeStreams()
	if err := workload.validate(); err != nil {
		return nil, err
	}
	return workload, nil
}
