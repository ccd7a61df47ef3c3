package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// sizeValue is a flag that holds a byte count, such as 256MiB or "30 gb".
type sizeValue int64

func addSizeFlag(flags *pflag.FlagSet, target *int64, name string, defaultSize int64, usage string) {
	*target = defaultSize
	flags.Var((*sizeValue)(target), name, usage)
}

func (v *sizeValue) Type() string { return "size" }

func (v *sizeValue) Set(text string) error {
	size, err := humanize.ParseBytes(strings.TrimSpace(text))
	// ParseBytes drops commas, which would read "1,5 GB" as 15 GB.
	if err != nil || size > math.MaxInt64 || strings.Contains(text, ",") {
		return errors.New("expected a size such as 256MiB, 1.5GB or 4096")
	}
	*v = sizeValue(size)
	return nil
}

// String returns a form that Set parses to exactly the same value.
func (v *sizeValue) String() string {
	for _, text := range []string{humanize.IBytes(uint64(*v)), humanize.Bytes(uint64(*v))} {
		if size, err := humanize.ParseBytes(text); err == nil && size == uint64(*v) {
			return strings.ReplaceAll(text, " ", "")
		}
	}
	return strconv.FormatInt(int64(*v), 10)
}

// durationValue is a flag that holds a nonnegative duration.
type durationValue time.Duration

func addDurationFlag(flags *pflag.FlagSet, target *time.Duration, name string, defaultDuration time.Duration, usage string) {
	*target = defaultDuration
	flags.Var((*durationValue)(target), name, usage)
}

func (v *durationValue) Type() string { return "duration" }

func (v *durationValue) String() string { return time.Duration(*v).String() }

func (v *durationValue) Set(text string) error {
	duration, err := time.ParseDuration(strings.ToLower(strings.Join(strings.Fields(text), "")))
	if err != nil || duration < 0 {
		return errors.New("expected a nonnegative duration such as 30s, 15m or 720h")
	}
	*v = durationValue(duration)
	return nil
}

// pathValue is a flag that holds an absolute path, which stays valid in the argv of a child process.
type pathValue string

func (v *pathValue) Type() string { return "file" }

func (v *pathValue) String() string { return string(*v) }

func (v *pathValue) Set(text string) error {
	if text == "" {
		return errors.New("expected a path")
	}
	path, err := filepath.Abs(text)
	*v = pathValue(path)
	return err
}

// addressListValue is a flag that holds distinct addresses, separated by commas or white space.
type addressListValue struct {
	addresses *[]string
	// isSet is false while addresses holds the default, which the first Set replaces.
	isSet bool
	// hasHTTPS is set if an address was given as an https URL.
	hasHTTPS bool
}

func addAddressListFlag(flags *pflag.FlagSet, target *[]string, name, usage string) {
	flags.Var(&addressListValue{addresses: target}, name, usage)
}

func (v *addressListValue) Type() string { return "addresses" }

func (v *addressListValue) String() string { return strings.Join(*v.addresses, ",") }

func (v *addressListValue) Set(text string) error {
	if !v.isSet {
		*v.addresses, v.isSet = nil, true
	}
	fields := strings.FieldsFunc(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	if len(fields) == 0 {
		return errors.New("expected at least one HOST:PORT")
	}
	for _, field := range fields {
		address, err := parseAddress(field)
		if err != nil {
			return err
		}
		v.hasHTTPS = v.hasHTTPS || strings.HasPrefix(strings.ToLower(field), "https://")
		if !slices.Contains(*v.addresses, address) {
			*v.addresses = append(*v.addresses, address)
		}
	}
	return nil
}

// parseAddress returns the HOST:PORT of an address or a base URL. An empty host means loopback.
func parseAddress(text string) (string, error) {
	address := strings.TrimPrefix(strings.TrimPrefix(strings.ToLower(text), "http://"), "https://")
	host, port, splitError := net.SplitHostPort(strings.TrimSuffix(address, "/"))
	if portNumber, err := strconv.ParseUint(port, 10, 16); splitError != nil || err != nil || portNumber == 0 {
		return "", fmt.Errorf("address %q is not HOST:PORT with a port from 1 to 65535", text)
	}
	return net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port), nil
}

// requireFlags makes command refuse to run unless the command line or the environment sets each flag.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
