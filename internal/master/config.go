package master

import (
	"log/slog"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/backup/objectstore"
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/peersite"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
)

// The recommended values of the Config fields of the same names.
const (
	DefaultVolumeSize       = 30_000_000_000
	DefaultRepairDelay      = 5 * time.Minute
	DefaultGarbageThreshold = 0.3
	DefaultMaxGarbageAge    = 7 * 24 * time.Hour
	DefaultScrubInterval    = 14 * 24 * time.Hour
)

// Config configures a master.
type Config struct {
	Directory string
	// Cluster may be zero if Directory holds the ID.
	Cluster clustermap.ClusterID
	Listen  string
	// Advertise is the address that other nodes use. It defaults to that of the listener.
	Advertise string
	// Peers lists the addresses of the masters.
	Peers []string
	// VolumeSize is the log size in bytes at which a new volume is sealed.
	VolumeSize int64
	// UploadPermitDuration is how long a new volume accepts uploads without a leader. Zero selects permit.MaxDuration.
	UploadPermitDuration time.Duration
	// RepairDelay, GarbageThreshold, MaxGarbageAge and ScrubInterval are those of lifecycle.Config.
	RepairDelay      time.Duration
	GarbageThreshold float64
	MaxGarbageAge    time.Duration
	ScrubInterval    time.Duration
	// TransferMemorySize and ExtraConnectionMemory are the MemoryLimit and the ExtraConnectionMemory of admission.Config.
	TransferMemorySize, ExtraConnectionMemory int64
	// Backup is nil without a backup.
	Backup           objectstore.Location
	PeerSite         peersite.Config
	Network          transport.Network
	Security         transport.Security
	RequireReadToken bool
	Logger           *slog.Logger
}

func (c *Config) validate() error {
	isThresholdValid := c.GarbageThreshold > 0 && c.GarbageThreshold <= 1
	switch {
	case c.VolumeSize <= 0:
		return errcode.InvalidArgument.Errorf("volume size is %d, expected a positive number of bytes", c.VolumeSize)
	case !isThresholdValid:
		return errcode.InvalidArgument.Errorf("garbage threshold is %v, expected more than 0 and at most 1", c.GarbageThreshold)
	case c.UploadPermitDuration != 0 && (c.UploadPermitDuration < permit.MinDuration || c.UploadPermitDuration > permit.MaxDuration):
		return errcode.InvalidArgument.Errorf("upload permit duration is %s, expected %s to %s", c.UploadPermitDuration, permit.MinDuration, permit.MaxDuration)
	case c.RepairDelay < 0:
		return errcode.InvalidArgument.Errorf("repair delay is %s, expected 0 or more", c.RepairDelay)
	case c.MaxGarbageAge <= 0:
		return errcode.InvalidArgument.Errorf("maximum garbage age is %s, expected a positive duration", c.MaxGarbageAge)
	case c.ScrubInterval <= 0:
		return errcode.InvalidArgument.Errorf("scrub interval is %s, expected a positive duration", c.ScrubInterval)
	}
	return nil
}
