package cli

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/autotune"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/master"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/permit"
	"github.com/bellhaven-photos/bellstore/internal/server"
)

// masterGCPercent limits the peak memory of a leader, whose heap is mostly long-lived reports.
const masterGCPercent = 50

const nodeClusterIDUsage = "`ID` that \"bellstore master init\" has printed; required on an empty directory"

// nodeFlags are the flags that masters, servers and "cluster up" share.
type nodeFlags struct {
	keyFile           string
	tlsFiles          transport.TLSFiles
	requireReadToken  bool
	insecureCleartext bool
	logLevel          slog.Level
	// isCertificateOptional is set in a gateway, which no node calls.
	isCertificateOptional bool
}

func addNodeFlags(flags *pflag.FlagSet) *nodeFlags {
	f := &nodeFlags{}
	flags.Var((*pathValue)(&f.keyFile), "key-file", "cluster key; required to listen on a non-loopback address")
	flags.Var((*pathValue)(&f.tlsFiles.Certificate), "tls-cert", "PEM certificate that replaces the one derived from the cluster key")
	flags.Var((*pathValue)(&f.tlsFiles.Key), "tls-key", "PEM private key of --tls-cert")
	flags.Var((*pathValue)(&f.tlsFiles.CA), "tls-ca", "PEM certificates that verify the other nodes")
	flags.BoolVar(&f.insecureCleartext, "insecure-cleartext", false, "accept unencrypted connections from any address, and call other nodes unencrypted; set it on all nodes")
	flags.BoolVar(&f.requireReadToken, "require-read-token", false, "refuse reads that carry no token")
	flags.TextVar(&f.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	return f
}

func (f *nodeFlags) loadSecurity() (security transport.Security, err error) {
	if f.requireReadToken && f.keyFile == "" {
		return security, errcode.InvalidArgument.Errorf("--require-read-token needs --key-file")
	}
	if f.tlsFiles.CA != "" && f.tlsFiles.Certificate == "" && !f.isCertificateOptional {
		return security, errcode.InvalidArgument.Errorf("--tls-ca on a node needs --tls-cert and --tls-key")
	}
	if f.keyFile != "" {
		if security.Keys, err = auth.LoadKeyring(f.keyFile); err != nil {
			return security, err
		}
	}
	security.InsecureCleartext = f.insecureCleartext
	security.TLS, err = transport.LoadTLS(f.tlsFiles)
	return security, err
}

// newLogger logs to stderr: key=value text on a terminal, and JSON otherwise. The result also becomes the
// default logger, which packages without a configured one use.
func (f *nodeFlags) newLogger(output *printer) *slog.Logger {
	// The Go runtime would end the node at its first write to a standard error whose reader has exited.
	signal.Ignore(syscall.SIGPIPE)
	options := &slog.HandlerOptions{Level: f.logLevel}
	newLoggerFor := func(destination io.Writer) *slog.Logger {
		if isTerminal(output.stderr) && !output.isJSON {
			return slog.New(slog.NewTextHandler(destination, options))
		}
		return slog.New(slog.NewJSONHandler(destination, options))
	}
	logger := newLoggerFor(&logWriter{destination: output.stderr, directLogger: newLoggerFor(output.stderr)})
	slog.SetDefault(logger)
	return logger
}

func addConnectionMemoryFlag(flags *pflag.FlagSet, size *int64) {
	addSizeFlag(flags, size, "extra-connection-memory", 0, "memory for client connections beyond the default, which holds about 30,000 idle ones")
}

func addListenFlags(flags *pflag.FlagSet, listen, advertise *string) {
	flags.StringVar(listen, "listen", "", "`address` for all protocols; an empty host means loopback")
	flags.StringVar(advertise, "advertise", "", "`address` that others use to reach this node (default: --listen)")
}

func addMasterTuningFlags(flags *pflag.FlagSet, config *master.Config, defaultVolumeSize int64) {
	addSizeFlag(flags, &config.VolumeSize, "volume-size", defaultVolumeSize, "size at which a volume is sealed")
	addDurationFlag(flags, &config.RepairDelay, "repair-delay", master.DefaultRepairDelay, "grace period before the shards of an unreachable server are rebuilt")
	flags.Float64Var(&config.GarbageThreshold, "garbage-threshold", master.DefaultGarbageThreshold, "deleted fraction of a sealed volume that starts its compaction")
	addDurationFlag(flags, &config.MaxGarbageAge, "max-garbage-age", master.DefaultMaxGarbageAge, "age of a deleted photo at which its volume is compacted")
	addDurationFlag(flags, &config.UploadPermitDuration, "upload-permit-duration", permit.MaxDuration, "time for which a new volume accepts uploads without a master, and which its retirement may wait")
	addDurationFlag(flags, &config.ScrubInterval, "scrub-interval", master.DefaultScrubInterval, "time between background scrubs of a volume")
}

func addServerTuningFlags(flags *pflag.FlagSet, config *server.Config) {
	addSizeFlag(flags, &config.MaxPhotoSize, "max-photo-size", server.DefaultMaxPhotoSize, "largest accepted upload")
	addSizeFlag(flags, &config.ReconstructionCacheSize, "reconstruction-cache-size", server.DefaultReconstructionCacheSize, "memory for reconstructed photos on each server")
	addHTTPReadFlags(flags, &config.CacheMaxAge, &config.CORSOrigins)
}

func addHTTPReadFlags(flags *pflag.FlagSet, cacheMaxAge *time.Duration, origins *[]string) {
	addDurationFlag(flags, cacheMaxAge, "cache-max-age", 0, "time for which HTTP caches may serve a photo, even a deleted one, without revalidation")
	flags.Var((*originListValue)(origins), "cors-origins", "web origins whose pages may call the photo API, such as https://photos.example.com, or *")
}

func newMasterCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "master --dir DIR --listen ADDR [--peers ADDR,...]",
		Short: "Run a master",
		Args:  cobra.NoArgs,
	}
	command.AddCommand(newMasterInitCommand(output), newMasterRecoverCommand(output))
	var config master.Config
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", "", "`directory` of the Raft log and snapshots")
	addClusterIDFlag(flags, &config.Cluster, nodeClusterIDUsage)
	addListenFlags(flags, &config.Listen, &config.Advertise)
	addAddressListFlag(flags, &config.Peers, "peers", "addresses of all masters; omit for a single master")
	addMasterTuningFlags(flags, &config, master.DefaultVolumeSize)
	addConnectionMemoryFlag(flags, &config.ExtraConnectionMemory)
	addBackupFlag(flags, &config.Backup)
	addPeerSiteFlags(flags, &config.PeerSite)
	node := addNodeFlags(flags)
	requireFlags(command, "dir", "listen")

	command.RunE = func(*cobra.Command, []string) (err error) {
		if config.Security, err = node.loadSecurity(); err != nil {
			return err
		}
		if min(config.VolumeSize, int64(config.MaxGarbageAge), int64(config.ScrubInterval), int64(config.UploadPermitDuration)) == 0 || config.GarbageThreshold == 0 {
			return errcode.InvalidArgument.Errorf("--volume-size, --garbage-threshold, --max-garbage-age, --scrub-interval and --upload-permit-duration must not be 0")
		}
		config.RepairDelay = max(config.RepairDelay, time.Nanosecond) // Zero would select the default.
		config.RequireReadToken, config.Logger = node.requireReadToken, node.newLogger(output)
		processLimit := autotune.GetCgroupMemoryLimit()
		budget, err := admission.PlanMemory(0, 0, config.ExtraConnectionMemory, processLimit)
		if err != nil {
			return err
		}
		config.TransferMemorySize, config.ExtraConnectionMemory = budget.TransferSize, budget.ExtraConnectionSize
		// The budget omits the reports of a large cluster, so only the cgroup bounds the heap.
		go autotune.Run(command.Context(), masterGCPercent, admission.GetMaxHeapSize(processLimit))
		return master.Run(command.Context(), config)
	}
	return command
}

func newServerCommand(output *printer) *cobra.Command {
	command := &cobra.Command{
		Use:   "server --dir DIR [--dir DIR]... [--log-dir DIR] --listen ADDR --masters ADDR,...",
		Short: "Run a storage server",
		Args:  cobra.NoArgs,
	}
	var config server.Config
	flags := command.Flags()
	flags.StringArrayVar(&config.Directories, "dir", nil, "data `directory`; repeat for each disk")
	flags.StringVar(&config.LogDirectory, "log-dir", "", "`directory` for logs and journals, on a device with fast syncs such as NVMe")
	addClusterIDFlag(flags, &config.Cluster, nodeClusterIDUsage)
	addListenFlags(flags, &config.Listen, &config.Advertise)
	addAddressListFlag(flags, &config.Masters, "masters", "addresses of the masters, and of any servers from which a new server can learn of the cluster without them")
	flags.StringVar(&config.Rack, "rack", "", "`name` of this server's failure domain")
	flags.BoolVar(&config.ReclaimsID, "reclaim-id", false, "make a superseded server current, because the disks of its later start are lost; set it for one start only")
	flags.BoolVar(&config.AcceptsMissingDirectories, "accept-missing-directories", false, "start although a lost data directory may have had newer files than the others, or the only identity; set it for one start only")
	addServerTuningFlags(flags, &config)
	addConnectionMemoryFlag(flags, &config.ExtraConnectionMemory)
	addBackupFlag(flags, &config.Backup)
	addPeerSiteFlags(flags, &config.PeerSite)
	node := addNodeFlags(flags)
	requireFlags(command, "dir", "listen", "masters")

	command.RunE = func(*cobra.Command, []string) (err error) {
		if config.Security, err = node.loadSecurity(); err != nil {
			return err
		}
		config.RequireReadToken, config.Logger = node.requireReadToken, node.newLogger(output)
		if err := autotune.LockExecutable(); err != nil {
			config.Logger.Warn("the executable is not locked in memory, so cold reads may stall the server; raise ulimit -l to its size", "error", err)
		}
		budget, err := admission.PlanMemory(config.MaxPhotoSize, config.ReconstructionCacheSize, config.ExtraConnectionMemory, autotune.GetCgroupMemoryLimit())
		if err != nil {
			return err
		}
		config.TransferMemorySize, config.ReconstructionCacheSize, config.ExtraConnectionMemory = budget.TransferSize, budget.CacheSize, budget.ExtraConnectionSize
		go autotune.Run(command.Context(), autotune.DefaultGCPercent, budget.GetHeapBound())
		return server.Run(command.Context(), config)
	}
	return command
}
