package transport

import (
	"cmp"
	"context"
)

// CallOnNewConnection is Call on a connection that it opens and closes, and that never marks peer as unresponsive. It fails
// if peer can no longer accept connections, as with an expired certificate, while pooled ones still work.
func (m Method[Request, Response]) CallOnNewConnection(ctx context.Context, client *Client, peer Peer, request *Request) (*Response, error) {
	dialed, err := client.dialConnection(ctx, peer.Address)
	if err != nil {
		return nil, err
	}
	defer dialed.abort()
	defer context.AfterFunc(ctx, dialed.abort)()
	response := new(Response)
	call := m.newCall(peer, request, response)
	if err := dialed.exchangeFrames(ctx, &call); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	call.replyBody.Release()
	return response, call.replyErr
}
