package transport

// GetSigningKeyID returns the ID of the key with which c now authenticates, or "" if it has no cluster key.
func (c *Client) GetSigningKeyID() string { return c.config.getSigningKeyID() }
