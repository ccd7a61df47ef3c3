package transport

// ApplyMask is auth.Keyring.ApplyMask with the keys of the server and the credential of the caller.
func (c *Call) ApplyMask(contents []byte, label string) {
	c.connection.server.config.Keys.ApplyMask(contents, c.connection.identity.credential, label)
}
