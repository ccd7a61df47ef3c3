package cli

import (
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/flagenv"
)

func TestSizeValue(t *testing.T) {
	for text, expected := range map[string]sizeValue{"256MiB": 256 << 20, " 30 gb ": 30e9, "1.5k": 1500, "0": 0, "1234567": 1234567} {
		var size, reparsed sizeValue
		require.NoError(t, size.Set(text))
		assert.Equal(t, expected, size)
		require.NoError(t, reparsed.Set(size.String()))
		assert.Equal(t, expected, reparsed)
	}
	for _, text := range []string{"", "-1", "1,5 GB", "large", "10 EiB", "5 parsecs"} {
		assert.Error(t, new(sizeValue).Set(text), text)
	}
}

func TestAddressListValue(t *testing.T) {
	addresses := []string{"default:1"}
	value := addressListValue{addresses: &addresses}
	require.NoError(t, value.Set(" HTTP://a:1/, :2 [::1]:3,,\r\n"))
	assert.False(t, value.hasHTTPS)
	require.NoError(t, value.Set("a:1,https://b:4"))
	assert.True(t, value.hasHTTPS)
	assert.Equal(t, []string{"a:1", "127.0.0.1:2", "[::1]:3", "b:4"}, addresses)
	for _, text := range []string{" ", "a", "a:0", "a:65536", "http://a:1/path", "ftp://a:1"} {
		assert.Error(t, value.Set(text), text)
	}
}

func TestApplyEnvironment(t *testing.T) {
	var flags pflag.FlagSet
	directories := flags.StringArray("dir", nil, "")
	addSizeFlag(&flags, new(int64), "max-photo-size", 1, "")
	t.Setenv("BELLSTORE_DIR", "/a,b:/c\r")
	t.Setenv("BELLSTORE_MAX_PHOTO_SIZE", "large")
	assert.ErrorContains(t, flagenv.Apply(&flags), "BELLSTORE_MAX_PHOTO_SIZE")
	assert.Equal(t, []string{"/a,b", "/c"}, *directories)
}

func TestLayoutIsRestoredOnReopen(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, (&clusterLayout{ServerCount: 20, MasterCount: 1, RackCount: 5, BasePort: 7000}).save(directory))
	reopen := func(arguments ...string) (*clusterLayout, error) {
		var flags pflag.FlagSet
		layout := addLayoutFlags(&flags)
		require.NoError(t, flags.Parse(arguments))
		return layout, layout.mergeSaved(directory, &flags)
	}
	layout, err := reopen("--servers=22")
	require.NoError(t, err)
	assert.Equal(t, &clusterLayout{ServerCount: 22, MasterCount: 1, RackCount: 5, BasePort: 7000}, layout)
	for _, argument := range []string{"--servers=16", "--masters=3"} {
		_, err = reopen(argument)
		assert.ErrorContains(t, err, "1 master and 20 servers")
	}
}
