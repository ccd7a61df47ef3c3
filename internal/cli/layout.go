package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

const layoutFileName = "layout.json"

// clusterLayout is the shape of a local cluster. It is saved so that reopening a directory starts every
// node that holds data.
type clusterLayout struct {
	ServerCount int `json:"servers"`
	MasterCount int `json:"masters"`
	RackCount   int `json:"racks"`
	BasePort    int `json:"base_port"`
	// Cluster is for scripts. The nodes' directories are its source.
	Cluster clustermap.ClusterID `json:"cluster_id,omitzero"`
}

func addLayoutFlags(flags *pflag.FlagSet) *clusterLayout {
	l := &clusterLayout{}
	flags.IntVar(&l.ServerCount, "servers", localcluster.DefaultServerCount, "number of servers, at least 14")
	flags.IntVar(&l.MasterCount, "masters", localcluster.DefaultMasterCount, "number of masters")
	flags.IntVar(&l.RackCount, "racks", localcluster.DefaultRackCount, "number of racks")
	flags.IntVar(&l.BasePort, "base-port", defaultBasePort, "port of the first master")
	return l
}

func (l *clusterLayout) mapFlagsToFields() map[string]*int {
	return map[string]*int{"servers": &l.ServerCount, "masters": &l.MasterCount, "racks": &l.RackCount, "base-port": &l.BasePort}
}

// mergeSaved takes the value of each unset flag from the layout saved in directory, if there is one, and
// validates the result.
func (l *clusterLayout) mergeSaved(directory string, flags *pflag.FlagSet) error {
	saved := *l
	path := filepath.Join(directory, layoutFileName)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	for name, field := range l.mapFlagsToFields() {
		if !flags.Changed(name) {
			*field = *saved.mapFlagsToFields()[name]
		}
		if *field < 1 {
			return errcode.InvalidArgument.Errorf("--%s is %d, but must be positive", name, *field)
		}
	}
	if l.ServerCount < saved.ServerCount || l.MasterCount != saved.MasterCount {
		return errcode.InvalidArgument.Errorf("%s holds a cluster of %s and %s: keep --masters and do not lower --servers, or use another --dir",
			directory, formatCount(saved.MasterCount, "master"), formatCount(saved.ServerCount, "server"))
	}
	return nil
}

func (l *clusterLayout) save(directory string) error {
	encoded, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, layoutFileName), append(encoded, '\n'), 0o644, renameio.WithTempDir(directory))
}
