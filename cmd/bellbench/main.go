// Command bellbench measures a bellstore cluster under load and faults, and checks its promises.
package main

import (
	"os"

	"github.com/bellhaven-photos/bellstore/internal/bench/command"
)

func main() {
	os.Exit(command.Run(os.Args[1:], os.Stdout, os.Stderr))
}
