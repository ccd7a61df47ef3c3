package clustermap

// DirectoryReport describes one data directory.
type DirectoryReport struct {
	Path          string `cbor:"1,keyasint" json:"path"`
	CapacityBytes int64  `cbor:"2,keyasint" json:"capacity_bytes"`
	FreeBytes     int64  `cbor:"3,keyasint" json:"free_bytes"`
	// Failure is the error that took the directory out of service, or empty.
	Failure string `cbor:"4,keyasint,omitempty" json:"failure,omitempty"`
	// FileSystem is equal for the directories, of any servers, that share their free space. It is empty if unknown.
	FileSystem string `cbor:"5,keyasint,omitempty" json:"file_system,omitempty"`
	// IsLog is set for the directory of a server's logs and journals, which takes no shards.
	IsLog bool `cbor:"6,keyasint,omitempty" json:"log,omitempty"`
	// IsDraining is set while the directory is in service, but takes no new file.
	IsDraining bool `cbor:"7,keyasint,omitempty" json:"draining,omitempty"`
}

// AcceptsShards reports whether the space of the directory counts as capacity.
func (r DirectoryReport) AcceptsShards() bool { return r.Failure == "" && !r.IsLog && !r.IsDraining }

// journalReserveDivisor keeps a part of a log directory free for the growth of the journals.
const journalReserveDivisor = 20

// GetLogSpace returns the free bytes of a log directory that logs may take. It is negative if that is too full.
func (r DirectoryReport) GetLogSpace() int64 {
	return r.FreeBytes - r.CapacityBytes/journalReserveDivisor
}
