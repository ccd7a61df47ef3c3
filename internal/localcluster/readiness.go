package localcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/storage/datadir"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	readyTimeout   = 3 * time.Minute
	requestTimeout = 10 * time.Second
	pollInterval   = 25 * time.Millisecond
	// maxResponseSize and maxLogTailSize bound the text that an error quotes.
	maxResponseSize = 1024
	maxLogTailSize  = 2048
)

// newHTTPClient returns a client that sends token only to a node that it has authenticated.
func (c *Cluster) newHTTPClient(token string) *http.Client {
	dialer := transport.NewDialer(transport.ClientConfig{Security: transport.Security{TLS: c.config.TLS}, Token: token})
	return &http.Client{
		Timeout:   requestTimeout,
		Transport: &http.Transport{DialContext: dialer.DialContext, DialTLSContext: dialer.DialContext, DisableKeepAlives: true},
	}
}

// BaseURL returns the URL of the HTTP interface of node, without a trailing slash.
func (c *Cluster) BaseURL(node *Node) string {
	if c.config.TLS != nil {
		return "https://" + node.Address
	}
	return "http://" + node.Address
}

// WaitUntilReady returns once node reports readiness, and updates the ID of a server. It fails if the
// node exits first.
func (c *Cluster) WaitUntilReady(ctx context.Context, node *Node) error {
	ctx, cancel := c.watchProcesses(ctx, node)
	defer cancel()
	if _, err := c.retryRequest(ctx, node, http.MethodGet, "/readyz", "", ""); err != nil || node.Role != RoleServer {
		return err
	}
	id, err := datadir.ReadServerID(node.Directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil // The server is ready on other directories, so its ID is the same.
	} else if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if node.ID == id.String() {
		return nil
	}
	node.ID = id.String()
	return c.writeDescriptionLocked()
}

// waitUntilServing returns once a probe photo was uploaded and deleted.
func (c *Cluster) waitUntilServing(ctx context.Context, nodes []*Node) error {
	ctx, cancel := c.watchProcesses(ctx, nodes...)
	defer cancel()
	token, err := c.IssueToken(ctx, "write")
	if err != nil {
		return err
	}
	server := c.Servers()[0]
	response, err := c.retryRequest(ctx, server, http.MethodPost, "/v1/photos", token, "readiness probe")
	if err != nil {
		return err
	}
	var photo struct{ ID string }
	if err := json.Unmarshal(response, &photo); err != nil {
		return fmt.Errorf("decode upload response: %w", err)
	}
	_, err = c.retryRequest(ctx, server, http.MethodDelete, "/v1/photos/"+photo.ID, token, "")
	return err
}

// IssueToken returns a bearer token with the given scope, or "" if the cluster has no key.
func (c *Cluster) IssueToken(ctx context.Context, scope string) (string, error) {
	if c.config.KeyFile == "" {
		return "", nil
	}
	command := exec.CommandContext(ctx, c.config.Binary, "token", "--json=false", "--key-file", c.config.KeyFile, "--scope", scope)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("issue %s token: %w: %s", scope, err, &errorOutput)
	}
	return string(bytes.TrimSpace(output)), nil
}

// watchProcesses returns a context that ends, with a descriptive cause, when one of nodes exits or
// after readyTimeout.
func (c *Cluster) watchProcesses(ctx context.Context, nodes ...*Node) (context.Context, context.CancelFunc) {
	ctx, cancelTimeout := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("not ready after %s", readyTimeout))
	ctx, cancel := context.WithCancelCause(ctx)
	for _, node := range nodes {
		child := c.getProcess(node)
		go func() {
			select {
			case <-ctx.Done():
			case <-child.exited:
				cancel(fmt.Errorf("%s exited during start-up (%s); end of %s:\n%s",
					node.Name(), child.command.ProcessState, c.LogPath(node), readLogTail(c.LogPath(node))))
			}
		}()
	}
	return ctx, func() { cancel(nil); cancelTimeout() }
}

func readLogTail(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	return string(bytes.TrimSpace(content[max(0, len(content)-maxLogTailSize):]))
}

// retryRequest repeats a request until it succeeds or ctx ends, and returns the response body.
func (c *Cluster) retryRequest(ctx context.Context, node *Node, method, path, token, body string) ([]byte, error) {
	lastResult := "no response"
	for {
		// The error of a failed request is not reported: its URL may hold a photo ID.
		if statusCode, content, err := c.sendRequest(ctx, method, c.BaseURL(node)+path, token, body); err == nil {
			if statusCode < http.StatusMultipleChoices {
				return content, nil
			}
			lastResult = fmt.Sprintf("status %d %s", statusCode, bytes.TrimSpace(content))
			if statusCode < http.StatusInternalServerError {
				return nil, fmt.Errorf("%s refused a %s request: %s", node.Name(), method, lastResult)
			}
		} else if certificateError, isPermanent := errors.AsType[*tls.CertificateVerificationError](err); isPermanent {
			return nil, fmt.Errorf("connect to %s: %w", node.Name(), certificateError)
		}
		if !wait.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("wait for %s (%s: %s): %w", node.Name(), method, lastResult, context.Cause(ctx))
		}
	}
}

func (c *Cluster) sendRequest(ctx context.Context, method, url, token, body string) (statusCode int, content []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.newHTTPClient(token).Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	content, err = io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	return response.StatusCode, content, err
}
