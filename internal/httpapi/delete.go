package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/bellhaven-photos/bellstore/internal/admission"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

const (
	deletesPath = "/v1/deletes"
	// maxDeleteCount is the most IDs in one request. maxDeletesBodySize leaves room for indentation.
	maxDeleteCount     = 1000
	maxDeletesBodySize = 64 * maxDeleteCount
	// A request is charged deletesBodyFactor for each byte of its body, and deleteCharge for the routing and the result of each ID.
	deletesBodyFactor = 16
	deleteCharge      = 1 << 10
)

type deletesRequest struct {
	IDs []string
}

// decodeObject accepts only the one field. Decoding into a struct would let a repeated field replace the first.
func (r *deletesRequest) decodeObject(decoder *json.Decoder) error {
	requireToken := func(expected json.Token) error {
		token, err := decoder.Token()
		if name, isText := token.(string); isText {
			token = strings.ToLower(name)
		}
		if err == nil && token != expected {
			return fmt.Errorf("expected %v before byte %d", expected, decoder.InputOffset())
		}
		return err
	}
	return cmp.Or(requireToken(json.Delim('{')), requireToken("ids"), decoder.Decode(&r.IDs), requireToken(json.Delim('}')))
}

type deletesResponse struct {
	Results []deleteResult `json:"results"`
}

// deleteResult has the status and the error that DELETE would return for ID.
type deleteResult struct {
	ID      string `json:"id"`
	Deleted bool   `json:"deleted"`
	Status  int    `json:"status"`
	Code    string `json:"code,omitempty"`
	Message string `json:"message,omitempty"`
}

func (a *photoAPI) handleDelete(e *exchange, id photoid.ID) error {
	errs, err := a.deletePhotos(e, []photoid.ID{id})
	if err != nil {
		return err
	}
	if errs[0] == nil {
		e.writer.WriteHeader(http.StatusNoContent)
	}
	return errs[0]
}

func (a *photoAPI) handleDeletes(e *exchange) error {
	texts, err := readDeletesRequest(e.writer, e.request)
	e.trace.Restart()
	if err != nil {
		return err
	}
	if err := transport.ChargeRequest(e.request, deleteCharge*int64(len(texts))); err != nil {
		return err
	}
	results := make([]deleteResult, len(texts))
	var ids []photoid.ID
	var indexes []int
	for index, text := range texts {
		if id, err := photoid.Parse(trimExtension(text)); err != nil {
			results[index] = newDeleteResult(text, err)
		} else {
			ids, indexes = append(ids, id), append(indexes, index)
		}
	}
	errs, err := a.deletePhotos(e, ids)
	if err != nil {
		return err
	}
	for position, index := range indexes {
		results[index] = newDeleteResult(texts[index], errs[position])
	}
	WriteJSON(e.writer, http.StatusOK, deletesResponse{results})
	return nil
}

// deletePhotos returns a result for each of ids, or one error if it has started no delete.
func (a *photoAPI) deletePhotos(e *exchange, ids []photoid.ID) (errs []error, err error) {
	if err := deleteFieldRules.checkHeader(e.request.Header); err != nil {
		return nil, err
	}
	err = a.admitCall(e, admission.RoutedDelete, func(ctx context.Context) error {
		errs = a.Store.DeleteBatch(ctx, ids)
		return nil
	})
	return errs, err
}

// readDeletesRequest refuses unknown fields, because one such as "dry_run" must not be ignored.
func readDeletesRequest(writer http.ResponseWriter, request *http.Request) ([]string, error) {
	bodySize := int64(maxDeletesBodySize)
	if request.ContentLength >= 0 {
		bodySize = min(bodySize, request.ContentLength)
	}
	if err := transport.ChargeRequest(request, deletesBodyFactor*bodySize); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxDeletesBodySize))
	var body deletesRequest
	err := body.decodeObject(decoder)
	if err == nil {
		if _, endErr := decoder.Token(); !errors.Is(endErr, io.EOF) {
			err = errors.New("the body does not end after the object")
		}
	}
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, errcode.InvalidArgument.Errorf("body exceeds %d bytes, expected at most %d IDs", maxDeletesBodySize, maxDeleteCount)
	case err != nil:
		return nil, errcode.InvalidArgument.Errorf(`body is not of the form {"ids": [...]}: %v`, err)
	case body.IDs == nil:
		return nil, errcode.InvalidArgument.Errorf(`body has no array "ids"`)
	case len(body.IDs) > maxDeleteCount:
		return nil, errcode.InvalidArgument.Errorf("body has %d IDs, expected at most %d", len(body.IDs), maxDeleteCount)
	}
	return body.IDs, nil
}

func newDeleteResult(id string, err error) deleteResult {
	if err == nil {
		return deleteResult{ID: id, Deleted: true, Status: http.StatusNoContent}
	}
	code, status := classifyError(err)
	return deleteResult{ID: id, Status: status, Code: string(code), Message: err.Error()}
}
