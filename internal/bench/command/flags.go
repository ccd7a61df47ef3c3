package command

import (
	"os"
	"runtime/pprof"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/internal/bench"
)

func addClusterFlags(flags *pflag.FlagSet, options *bench.LocalOptions) {
	flags.StringVar(&options.Binary, "bellstore", "", "`path` of the bellstore program")
	flags.StringVar(&options.Directory, "dir", os.TempDir(), "parent `directory` of the temporary data")
	flags.BoolVar(&options.KeepsData, "keep-data", false, "keep the data and the nodes' logs")
	flags.StringArrayVar(&options.MasterArguments, "master-arg", nil, "extra `argument` of each bellstore master; repeatable")
	flags.StringArrayVar(&options.ServerArguments, "server-arg", nil, "extra `argument` of each bellstore server; repeatable")
}

// addProfileFlag wraps command.RunE, which must be set.
func addProfileFlag(command *cobra.Command) {
	path := command.Flags().String("cpu-profile", "", "write a CPU profile of the driver, the Go client included, to this `file`")
	runCommand := command.RunE
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *path != "" {
			file, err := os.Create(*path)
			if err != nil {
				return err
			}
			defer file.Close()
			if err := pprof.StartCPUProfile(file); err != nil {
				return err
			}
			defer pprof.StopCPUProfile()
		}
		return runCommand(command, arguments)
	}
}
