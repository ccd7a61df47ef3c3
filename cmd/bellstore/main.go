// Command bellstore runs and operates an erasure-coded photo store.
package main

import (
	"os"

	"github.com/bellhaven-photos/bellstore/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
}
