package transport

import (
	"cmp"
	"fmt"
	"net"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
)

// checkedStream repeats the checks of the cluster and the key for each transfer, because a stream has no frames.
type checkedStream struct {
	net.Conn
	// localCluster and remoteCluster are the IDs that the OpenStream call carried.
	localCluster, remoteCluster clustermap.ClusterID
	getCluster                  ClusterFunc
	// checkCaller is nil on the side that dialed.
	checkCaller func(clustermap.ClusterID) error
	security    Security
	// credential names the key that both sides have proved.
	credential auth.Credential
}

func (s *checkedStream) checkPeer() (err error) {
	if current := s.getCluster.getCluster(); current != s.localCluster && current != s.remoteCluster {
		err = fmt.Errorf("the stream was opened before this node joined cluster %s", current)
	} else if s.checkCaller != nil {
		err = s.checkCaller(s.remoteCluster)
	}
	if err = cmp.Or(err, s.security.checkNodeCredential(s.credential)); err != nil {
		_ = s.Close()
	}
	return err
}

// Read checks after it has received bytes, because the cluster ID and the keys may change while it waits.
func (s *checkedStream) Read(destination []byte) (int, error) {
	count, err := s.Conn.Read(destination)
	if err := s.checkPeer(); err != nil {
		return 0, err
	}
	return count, err
}

func (s *checkedStream) Write(source []byte) (int, error) {
	if err := s.checkPeer(); err != nil {
		return 0, err
	}
	return s.Conn.Write(source)
}
