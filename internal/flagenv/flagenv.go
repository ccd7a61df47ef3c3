// Package flagenv gives each command-line flag an environment variable.
package flagenv

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const variablePrefix = "BELLSTORE_"

func getVariableName(flag *pflag.Flag) string {
	return variablePrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
}

// Apply sets each flag that the command line omits from its BELLSTORE_ variable.
func Apply(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		name := getVariableName(flag)
		text := strings.TrimSpace(os.Getenv(name))
		if flag.Changed || text == "" {
			return
		}
		values := []string{text}
		if flag.Value.Type() == "stringArray" { // Repeatable flags hold paths.
			values = filepath.SplitList(text)
		}
		for _, value := range values {
			if setError := flags.Set(flag.Name, value); setError != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", name, setError))
			}
		}
	})
	return err
}

// serviceLinkPattern matches the assignments that Kubernetes injects for a service, whose name is their prefix.
var serviceLinkPattern = regexp.MustCompile(`^\w+_(SERVICE_HOST=|SERVICE_PORT(_\w+)?=|PORT=(tcp|udp|sctp)://|PORT_\d+_(TCP|UDP|SCTP)(_PROTO|_PORT|_ADDR)?=)`)

// CheckNames fails for a BELLSTORE_ variable, in any letter case, that is no flag of any command of root.
// A node that ignored a mistyped variable could start without the protection that it was meant to enable.
func CheckNames(root *cobra.Command) (err error) {
	knownNames := listVariableNames(root)
	for _, assignment := range os.Environ() {
		name, _, _ := strings.Cut(assignment, "=")
		normalized := strings.ToUpper(strings.ReplaceAll(strings.TrimSpace(name), "-", "_"))
		if strings.HasPrefix(normalized, variablePrefix) && !slices.Contains(knownNames, name) && !serviceLinkPattern.MatchString(assignment) {
			nearest := slices.MinFunc(knownNames, func(a, b string) int {
				return levenshtein.ComputeDistance(normalized, a) - levenshtein.ComputeDistance(normalized, b)
			})
			err = errors.Join(err, fmt.Errorf("environment variable %q matches no flag; the nearest name is %s", name, nearest))
		}
	}
	return err
}

func listVariableNames(command *cobra.Command) (names []string) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) { names = append(names, getVariableName(flag)) })
	for _, child := range command.Commands() {
		names = append(names, listVariableNames(child)...)
	}
	return names
}
