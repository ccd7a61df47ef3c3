package leaderclient

import (
	"context"

	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

// RedirectCommands makes server, which is no master, answer the operator's commands with the addresses to try.
func RedirectCommands(server *transport.Server, message string, listAddresses func() []string) {
	newRedirect := func() error {
		return &errcode.Error{Code: errcode.NotLeader, Message: message, Masters: listAddresses()}
	}
	refuseMethod(server, protocol.GetStatus, newRedirect)
	refuseMethod(server, protocol.GetCoverage, newRedirect)
	refuseMethod(server, protocol.StartOperation, newRedirect)
	refuseMethod(server, protocol.WaitForOperation, newRedirect)
	refuseMethod(server, protocol.FindServer, newRedirect)
	refuseMethod(server, protocol.CheckStop, newRedirect)
	refuseMethod(server, protocol.SetJobShare, newRedirect)
	refuseMethod(server, protocol.InitializeBackup, newRedirect)
	refuseMethod(server, protocol.FlushBackup, newRedirect)
	refuseMethod(server, protocol.SummarizeBackup, newRedirect)
	refuseMethod(server, protocol.RepairBackup, newRedirect)
}

func refuseMethod[Request, Response any](server *transport.Server, method transport.Method[Request, Response], newError func() error) {
	method.Handle(server, func(context.Context, *transport.Call, *Request) (*Response, error) { return nil, newError() })
}
