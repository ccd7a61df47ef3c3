package server

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/needle"
	"github.com/bellhaven-photos/bellstore/internal/storage/vfs"
)

const (
	// DefaultMaxPhotoSize is the default of Config.MaxPhotoSize.
	DefaultMaxPhotoSize = 64 << 20
	// DefaultReconstructionCacheSize is the recommended Config.ReconstructionCacheSize.
	DefaultReconstructionCacheSize = 128 << 20
)

// Config configures a storage server.
type Config struct {
	// Directories are the data directories, one per disk.
	Directories []string
	// LogDirectory is the option of datadir.Options.
	LogDirectory string
	// Cluster may be zero if Directories hold the ID.
	Cluster clustermap.ClusterID
	// FS holds the directories. It defaults to vfs.OS.
	FS     vfs.FS
	Listen string
	// Advertise is the address that others use, if it is not Listen.
	Advertise string
	Rack      string
	Masters   []string
	// ReclaimsID starts a new boot even if a later one has run on other disks. The logs and journals then count as damaged.
	ReclaimsID bool
	// AcceptsMissingDirectories is the option of datadir.Options.
	AcceptsMissingDirectories bool
	// MaxPhotoSize is the upload limit in bytes.
	MaxPhotoSize int64
	// ReconstructionCacheSize bounds the cache of reconstructed photos in bytes. Zero disables it.
	ReconstructionCacheSize int64
	// TransferMemorySize is the admission.Config.MemoryLimit of the server.
	TransferMemorySize int64
	// ExtraConnectionMemory is that of admission.Config.
	ExtraConnectionMemory int64
	// CacheMaxAge is how long an HTTP cache may serve a photo without revalidating it.
	CacheMaxAge time.Duration
	// CORSOrigins is a result of httpapi.ParseOrigins.
	CORSOrigins []string
	// Backup is nil without a backup.
	Backup           objectstore.Location
	PeerSite         peersite.Config
	Network          transport.Network
	Security         transport.Security
	RequireReadToken bool
	Logger           *slog.Logger
}

func (c *Config) normalize() error {
	c.FS = cmp.Or(c.FS, vfs.OS)
	c.MaxPhotoSize = cmp.Or(c.MaxPhotoSize, DefaultMaxPhotoSize)
	switch {
	case len(c.Masters) == 0:
		return errcode.InvalidArgument.Errorf("a server needs the address of at least one master")
	case c.MaxPhotoSize < 0 || c.MaxPhotoSize > needle.MaxContentSize:
		return errcode.InvalidArgument.Errorf("maximum photo size is %d bytes, expected 1 to %d", c.MaxPhotoSize, needle.MaxContentSize)
	case c.ReconstructionCacheSize < 0 || c.CacheMaxAge < 0:
		return errcode.InvalidArgument.Errorf("reconstruction cache size %d and cache max age %s must not be negative", c.ReconstructionCacheSize, c.CacheMaxAge)
	case c.RequireReadToken && c.Security.Keys == nil:
		return errcode.InvalidArgument.Errorf("requiring read tokens needs a cluster key")
	}
	return nil
}
