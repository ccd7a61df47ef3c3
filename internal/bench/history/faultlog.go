package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
)

// FaultLog records what was done to the servers, and what their disks held.
type FaultLog struct {
	Faults  []Fault
	Outages []Outage
	Files   []File
	Jobs    []Job
}

// Job is work beside the traffic: a task of the cluster, or a background stream of operations.
type Job struct {
	// Interval ends with the traffic if IsUnfinished is set.
	Interval
	Name         string
	IsUnfinished bool
	// Rate is in MB of new shard files per second for a task, and in successful operations per second for a stream.
	Rate float64
	// OperationCount and FailedCount are zero for a task.
	OperationCount, FailedCount int
}

// Fault is one injected action.
type Fault struct {
	Interval
	Action  string
	Servers []string
}

// Outage is an interval in which a server was killed, paused, cut off or not yet ready again.
type Outage struct {
	Interval
	Server        string
	HasNewAddress bool
}

// File is a shard, replica or journal on a server's disk. Its interval is the time in which it was intact.
type File struct {
	Interval
	Server     string
	Kind       datadir.Subdirectory
	Volume     clustermap.VolumeID
	ShardIndex int
	// IsDamaged is set if a fault ended the interval, and is clear if the store removed the file itself.
	IsDamaged bool
}

// ParseFilePath describes the file at path as always intact. It returns false for anything other than
// an installed shard, replica or journal.
func ParseFilePath(server, path string) (File, bool) {
	file := File{Interval: Interval{End: Never}, Server: server, Kind: datadir.Subdirectory(filepath.Base(filepath.Dir(path)))}
	name := filepath.Base(path)
	switch extension := filepath.Ext(name); file.Kind {
	case datadir.Shards:
		_, err := fmt.Sscanf(name, "%8x-%16x-%d-", &file.Volume, new(clustermap.Generation), &file.ShardIndex)
		return file, err == nil && extension == ".shard"
	case datadir.Replicas, datadir.Journals:
		_, err := fmt.Sscanf(name, "%8x", &file.Volume)
		return file, err == nil && extension != ".tmp"
	}
	return file, false
}

// externalRecord is one JSON object of a fault log that another tool wrote.
type externalRecord struct {
	Server        string   `json:"server"`
	DownSeconds   float64  `json:"down_s"`
	UpSeconds     float64  `json:"up_s"`
	HasNewAddress bool     `json:"new_address"`
	Files         []string `json:"files"`
}

// ParseFaultLog reads a sequence of JSON objects, each with an outage or the files of one server.
func ParseFaultLog(input io.Reader) (log FaultLog, err error) {
	decoder := json.NewDecoder(input)
	decoder.DisallowUnknownFields()
	for recordNumber := 1; ; recordNumber++ {
		var record externalRecord
		if err = decoder.Decode(&record); errors.Is(err, io.EOF) {
			return log, nil
		} else if err == nil {
			err = log.addRecord(record)
		}
		if err != nil {
			return FaultLog{}, fmt.Errorf("record %d: %w", recordNumber, err)
		}
	}
}

func (l *FaultLog) addRecord(record externalRecord) error {
	switch {
	case record.Server == "":
		return errors.New("server is required")
	case record.UpSeconds != 0 && (record.DownSeconds == 0 || record.UpSeconds < record.DownSeconds):
		return fmt.Errorf("up_s %.3f needs an earlier down_s", record.UpSeconds)
	}
	for _, path := range record.Files {
		if file, isVolumeFile := ParseFilePath(record.Server, path); isVolumeFile {
			l.Files = append(l.Files, file)
		}
	}
	if record.DownSeconds != 0 {
		outage := Outage{Interval{FromSeconds(record.DownSeconds), Never}, record.Server, record.HasNewAddress}
		if record.UpSeconds != 0 {
			outage.End = FromSeconds(record.UpSeconds)
		}
		l.Outages = append(l.Outages, outage)
	}
	return nil
}
