package transport

import (
	"cmp"
	"fmt"
	"net"
	"os"
)

// GetAdvertisedAddress returns the address at which other nodes reach listener, which was opened for
// the address listen. It is advertise if that is set. A wildcard host is replaced by the host name.
func GetAdvertisedAddress(listener net.Listener, listen, advertise string) (string, error) {
	host, port, err := net.SplitHostPort(cmp.Or(advertise, listen))
	if err != nil {
		return "", fmt.Errorf("invalid advertised address: %w", err)
	}
	boundHost, boundPort, err := net.SplitHostPort(listener.Addr().String())
	if advertise == "" {
		port = boundPort
	}
	if net.ParseIP(host).IsUnspecified() {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(cmp.Or(host, boundHost), port), err
}
