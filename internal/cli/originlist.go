package cli

import (
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/httpapi"
)

// originListValue is a flag value with web origins. A repeated flag adds to it.
type originListValue []string

func (v *originListValue) Set(text string) error {
	origins, err := httpapi.ParseOrigins(text)
	*v = append(*v, origins...)
	return err
}

func (v *originListValue) String() string { return strings.Join(*v, ",") }
func (*originListValue) Type() string     { return "origins" }
