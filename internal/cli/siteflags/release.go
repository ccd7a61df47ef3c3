//go:build !preview

package siteflags

import (
	"github.com/spf13/pflag"

	"github.com/bellhaven-photos/bellstore/client"
)

// Flags has no flag without the build tag preview.
type Flags struct{}

// Register does nothing.
func (*Flags) Register(*pflag.FlagSet, bool) {}

// ListEndpoints returns none.
func (*Flags) ListEndpoints() []string { return nil }

// Apply does nothing.
func (*Flags) Apply(*client.Config) error { return nil }
