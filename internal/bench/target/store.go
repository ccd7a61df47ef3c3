package target

import (
	"context"
	"net/http"

	"github.com/bellhaven-photos/bellstore/client"
	"github.com/bellhaven-photos/bellstore/internal/bench/httpstore"
	"github.com/bellhaven-photos/bellstore/internal/bench/traffic"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
)

const photosPath = "/v1/photos"

// OpenStore returns the interface that settings select. Each reader starts with an empty map cache.
func (c *Connection) OpenStore(settings workload.Traffic) traffic.Store {
	listAddresses := func() []string { return c.listServers(settings.UsesOneServer) }
	httpStore := &httpStore{connection: c, listAddresses: listAddresses}
	if settings.Interface == workload.InterfaceHTTP {
		return httpStore
	}
	store := &clientStore{rangeStore: httpStore}
	for range settings.ReaderCount {
		store.readers = append(store.readers, c.newReader(settings.HasIndependentReaders))
	}
	return store
}

// OpenGatewayStore returns the HTTP interface of the gateway at address.
func (c *Connection) OpenGatewayStore(address string) traffic.Store {
	addresses := []string{address}
	return &httpStore{connection: c, listAddresses: func() []string { return addresses }}
}

// CheckReadiness returns nil if the process at address reports readiness.
func (c *Connection) CheckReadiness(ctx context.Context, address string) error {
	return c.http.Call(ctx, httpstore.Request{Method: http.MethodGet, Addresses: []string{address}, Path: "/readyz"}, nil)
}

func (c *Connection) listServers(usesOneServer bool) []string {
	addresses := c.addresses.Load().servers
	if usesOneServer {
		return addresses[:min(1, len(addresses))]
	}
	return addresses
}

func parseReference(text string) (traffic.Reference, error) {
	id, err := photoid.Parse(text)
	return traffic.Reference{ID: text, Volume: id.Volume}, err
}

type clientStore struct {
	readers []*client.Client
	// rangeStore serves range reads, which only the HTTP interface has.
	rangeStore traffic.Store
}

func (s *clientStore) getReader(readerIndex int) *client.Client {
	return s.readers[readerIndex%len(s.readers)]
}

func (s *clientStore) Put(ctx context.Context, readerIndex int, content []byte) (traffic.Reference, error) {
	id, err := s.getReader(readerIndex).Put(ctx, content, traffic.ContentType)
	if err != nil {
		return traffic.Reference{}, err
	}
	return parseReference(id.String())
}

func (s *clientStore) Get(ctx context.Context, readerIndex int, request traffic.ReadRequest) (bool, error) {
	if request.IsRange {
		return s.rangeStore.Get(ctx, readerIndex, request)
	}
	id, err := client.ParseID(request.ID)
	if err != nil {
		return false, err
	}
	photo, err := s.getReader(readerIndex).Get(ctx, id)
	if err != nil {
		return false, err
	}
	defer photo.Release()
	return request.Matches(photo.Content), nil
}

func (s *clientStore) Delete(ctx context.Context, readerIndex int, photo traffic.Reference) error {
	id, err := client.ParseID(photo.ID)
	if err != nil {
		return err
	}
	return s.getReader(readerIndex).Delete(ctx, id)
}

// httpStore sends each request to a random one of its addresses.
type httpStore struct {
	connection    *Connection
	listAddresses func() []string
}

func (s *httpStore) newRequest(method, path string) httpstore.Request {
	return httpstore.Request{Method: method, Addresses: s.listAddresses(), Path: path}
}

func (s *httpStore) Put(ctx context.Context, _ int, content []byte) (traffic.Reference, error) {
	request := s.newRequest(http.MethodPost, photosPath)
	request.Photo = content
	var response struct{ ID string }
	if err := s.connection.http.Call(ctx, request, &response); err != nil {
		return traffic.Reference{}, err
	}
	return parseReference(response.ID)
}

func (s *httpStore) Get(ctx context.Context, _ int, read traffic.ReadRequest) (bool, error) {
	request := s.newRequest(http.MethodGet, photosPath+"/"+read.ID)
	return s.connection.http.ReadPhoto(ctx, request, read)
}

func (s *httpStore) Delete(ctx context.Context, _ int, photo traffic.Reference) error {
	return s.connection.http.Call(ctx, s.newRequest(http.MethodDelete, photosPath+"/"+photo.ID), nil)
}
