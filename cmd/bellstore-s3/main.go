// Command bellstore-s3 serves the S3 API on top of a bellstore cluster.
package main

import (
	"os"

	"github.com/bellhaven-photos/bellstore/internal/s3/command"
)

func main() {
	os.Exit(command.Run(os.Args[1:], os.Stdout, os.Stderr))
}
