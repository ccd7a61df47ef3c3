package harness

import (
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

// DeclareRecovery runs "master recover" on the directory of a stopped master.
func (c *Cluster) DeclareRecovery(master *localcluster.Node, arguments ...string) error {
	var servers []string
	for _, server := range c.Servers() {
		servers = append(servers, server.Address)
	}
	if c.config.KeyFile != "" {
		arguments = append(arguments, "--key-file", c.config.KeyFile)
	}
	_, err := c.TryCommand(append([]string{
		"master", "recover", "--dir", master.Directory, "--cluster-id", c.ID().String(), "--endpoints", strings.Join(servers, ","),
	}, arguments...)...)
	return err
}

// RecoverMasters kills all masters, declares a recovery on the first, starts them, and confirms the servers.
// It passes arguments to "master recover".
func (c *Cluster) RecoverMasters(arguments ...string) {
	c.T.Helper()
	masters := c.Masters()
	c.KillNodes(masters...)
	c.Apply(func(master *localcluster.Node) error { return c.DeclareRecovery(master, arguments...) }, masters[0])
	c.RestartNodes(masters...)
	c.RunCommand("confirm-servers")
}
