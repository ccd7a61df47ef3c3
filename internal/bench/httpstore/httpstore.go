// Package httpstore is the HTTP client that the load generator uses for every system under test.
package httpstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/buffer"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	maxIdleConnectionsPerHost = 1024
	maxErrorTextSize          = 512
	probeInterval             = 500 * time.Millisecond
)

var codesByStatus = map[int]errcode.Code{
	http.StatusBadRequest:            errcode.InvalidArgument,
	http.StatusUnauthorized:          errcode.Unauthorized,
	http.StatusForbidden:             errcode.Unauthorized,
	http.StatusNotFound:              errcode.NotFound,
	http.StatusRequestEntityTooLarge: errcode.TooLarge,
}

// Config holds the optional settings of a Client.
type Config struct {
	Token string
	// DialContext, if set, opens the connections, and adds TLS where they need it.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// ReadFailoverTimeout, unless zero, is the time without a response header after which a GET
	// request goes to another server, if there is one.
	ReadFailoverTimeout time.Duration
}

// Client sends a request to any of several servers, as a load balancer does. It avoids a server from
// a connection failure until that server answers a probe.
type Client struct {
	config                        Config
	readTransport, writeTransport *http.Transport
	// failedAddresses is a set of strings.
	failedAddresses sync.Map
	probeContext    context.Context
	stopProbes      context.CancelFunc
}

// NewClient returns a client, which the caller must close.
func NewClient(config Config) *Client {
	transport := &http.Transport{DialContext: config.DialContext, MaxIdleConnsPerHost: maxIdleConnectionsPerHost, DisableCompression: true}
	c := &Client{config: config, readTransport: transport.Clone(), writeTransport: transport}
	c.readTransport.ResponseHeaderTimeout = config.ReadFailoverTimeout
	c.probeContext, c.stopProbes = context.WithCancel(context.Background())
	return c
}

// Close ends the probes and closes the idle connections.
func (c *Client) Close() {
	c.stopProbes()
	c.readTransport.CloseIdleConnections()
	c.writeTransport.CloseIdleConnections()
}

// Request can be answered by any of Addresses.
type Request struct {
	Method    string
	Addresses []string
	Path      string
	Header    http.Header
	// Photo is the body of an upload.
	Photo []byte
}

// FetchBody sends request and returns the response body.
func (c *Client) FetchBody(ctx context.Context, request Request) (content []byte, err error) {
	err = c.sendToAny(ctx, request, func(body io.Reader) error {
		content, err = io.ReadAll(body)
		return err
	})
	return content, err
}

// Call sends request, and decodes the JSON response into result unless that is nil.
func (c *Client) Call(ctx context.Context, request Request, result any) error {
	content, err := c.FetchBody(ctx, request)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

// ReadPhoto sends request as a GET request for read, and verifies the response.
func (c *Client) ReadPhoto(ctx context.Context, request Request, read traffic.ReadRequest) (isExact bool, err error) {
	request.Method = http.MethodGet
	if read.IsRange {
		header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", read.Offset, read.Offset+read.Length-1)}}
		maps.Copy(header, request.Header)
		request.Header = header
	}
	// One extra byte detects an oversized body. Buffer.ReadFrom reallocates unless MinRead bytes are free.
	limit := read.Length + 1
	err = c.sendToAny(ctx, request, func(body io.Reader) error {
		storage := buffer.Get(limit + bytes.MinRead)
		defer storage.Release()
		content := bytes.NewBuffer(storage.Bytes[:0])
		_, err := content.ReadFrom(io.LimitReader(body, int64(limit)))
		isExact = read.Matches(content.Bytes())
		return err
	})
	return isExact, err
}

// sendToAny tries the working addresses from a random one on, and then all of them. An error status is
// the store's answer, and is not retried.
func (c *Client) sendToAny(ctx context.Context, request Request, consume func(io.Reader) error) (err error) {
	addressCount := len(request.Addresses)
	if addressCount == 0 {
		return errcode.Unreachable.Errorf("no server address is known")
	}
	firstIndex := rand.IntN(addressCount)
	for offset := range 2 * addressCount {
		address := request.Addresses[(firstIndex+offset)%addressCount]
		if _, hasFailed := c.failedAddresses.Load(address); hasFailed && offset < addressCount {
			continue
		}
		if err = c.sendTo(ctx, address, request, consume); !errors.Is(err, errcode.Unreachable) || ctx.Err() != nil {
			return err
		}
		if _, isProbed := c.failedAddresses.LoadOrStore(address, true); !isProbed {
			go c.probeUntilReachable(address)
		}
	}
	return err
}

// sendTo uses RoundTrip because the errors of http.Client quote the URL, which holds the photo ID.
func (c *Client) sendTo(ctx context.Context, address string, request Request, consume func(io.Reader) error) error {
	httpRequest, err := http.NewRequestWithContext(ctx, request.Method, "http://"+address+request.Path, bytes.NewReader(request.Photo))
	if err != nil {
		return errcode.InvalidArgument.Errorf("server address %q is not valid in a URL", address)
	}
	maps.Copy(httpRequest.Header, request.Header)
	if request.Photo != nil {
		httpRequest.Header.Set("Content-Type", traffic.ContentType)
	}
	if c.config.Token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.config.Token)
	}
	transport := c.writeTransport
	if request.Method == http.MethodGet && len(request.Addresses) > 1 {
		transport = c.readTransport
	}
	response, err := transport.RoundTrip(httpRequest)
	if err == nil {
		defer response.Body.Close()
		if response.StatusCode >= http.StatusMultipleChoices {
			return convertStatus(address, response)
		}
		err = consume(response.Body)
	}
	if err != nil {
		return errcode.Unreachable.Errorf("%s request to %s: %v", request.Method, address, err)
	}
	return nil
}

func convertStatus(address string, response *http.Response) error {
	code, found := codesByStatus[response.StatusCode]
	if !found {
		code = errcode.Unavailable
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorTextSize)) // The status alone suffices.
	return code.Errorf("%s replied %s: %q", address, response.Status, bytes.TrimSpace(text))
}

func (c *Client) probeUntilReachable(address string) {
	defer c.failedAddresses.Delete(address)
	for wait.Sleep(c.probeContext, probeInterval) {
		ctx, cancel := context.WithTimeout(c.probeContext, probeInterval)
		err := c.sendTo(ctx, address, Request{Method: http.MethodGet, Path: "/healthz"}, func(io.Reader) error { return nil })
		cancel()
		if !errors.Is(err, errcode.Unreachable) {
			return
		}
	}
}
