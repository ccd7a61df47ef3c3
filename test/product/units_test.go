package product_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// systemd binds each directory of these settings to itself, which keeps an unmounted disk in the namespace of the server.
func TestServerUnitBindsOnlyTheStateDirectoryOfTheHost(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/bellstore-server.service")
	require.NoError(t, err)
	settings := regexp.MustCompile(`(?m)^(\w+Directory|\w+Paths)=.*`).FindAllString(string(unit), -1)
	require.Equal(t, []string{"StateDirectory=bellstore/host"}, settings)
}
