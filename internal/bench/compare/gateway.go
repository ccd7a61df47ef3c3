package compare

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/bellhaven-photos/bellstore/internal/bench/poll"
	"github.com/bellhaven-photos/bellstore/internal/bench/workload"
	"github.com/bellhaven-photos/bellstore/internal/localcluster"
)

const gatewayStartTimeout = 15 * time.Second

// measureGatewayPeaks reads over HTTP from one gateway, which shares the servers' cores and counts toward their CPU time.
func (t *trial) measureGatewayPeaks(ctx context.Context) (err error) {
	s := t.bellstore
	address, err := s.cluster.AllocateAddress()
	if err != nil {
		return err
	}
	argv := []string{t.Binary, "gateway", "--listen", address, "--endpoints", strings.Join(s.cluster.Endpoints(), ",")}
	if s.gateway, err = localcluster.StartProcess(argv, nil, filepath.Join(t.directory, "gateway.log")); err != nil {
		return err
	}
	defer func() {
		err, s.gateway = errors.Join(err, s.gateway.Kill()), nil
		t.openStore(workload.InterfaceClient)
	}()
	if err := poll.WaitUntil(ctx, gatewayStartTimeout, func() error { return s.CheckReadiness(ctx, address) }); err != nil {
		return fmt.Errorf("start the gateway: %w", err)
	}
	t.driver.Store = s.OpenGatewayStore(address)
	return t.repeatByPopularity(measureGateway, t.measurePeak)(ctx)
}
