package protocol

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/rpc/auth"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
)

var (
	// ListPhotos returns a page of a volume's undeleted photos. Any member answers after a full sync.
	ListPhotos = transport.Method[ListPhotosRequest, ListPhotosResponse]{ID: 90, Name: "ListPhotos", Scope: auth.ScopeAdmin}
	// ListVolumes returns the volumes in the map of a server or a master.
	ListVolumes = transport.Method[Empty, ListVolumesResponse]{ID: 91, Name: "ListVolumes", Scope: auth.ScopeAdmin}
)

// ListPhotosRequest selects the photos in the volume and the data shard of Start that do not sort before it.
// Key 2 is reserved.
type ListPhotosRequest struct {
	Start photoid.ID `cbor:"1,keyasint"`
	// AsksPeerSite lets a member of an attached mirror replace its incomplete page with a complete one of the peer site.
	AsksPeerSite bool `cbor:"3,keyasint,omitempty"`
}

// ListPhotosResponse holds the first of the selected photos, sorted by photoid.Compare.
type ListPhotosResponse struct {
	Photos []ListedPhoto `cbor:"1,keyasint,omitempty"`
	// Next is the Start of the next page, or nil at the end of the data shard.
	Next *photoid.ID `cbor:"2,keyasint,omitempty"`
	// IsComplete is set if the page is from a complete index, a caught-up log, or an index whose loss is acknowledged.
	IsComplete bool `cbor:"3,keyasint,omitempty"`
	// HasUploadMark is clear only if the volume had acknowledged no upload when the request arrived.
	HasUploadMark bool `cbor:"4,keyasint,omitempty"`
	// IndexGeneration is zero unless the page is from an index.
	IndexGeneration clustermap.Generation `cbor:"5,keyasint,omitempty"`
	// IsUnconfirmed limits IsComplete to one log, whose server reaches no other. The page must then include those of the other replicas.
	IsUnconfirmed bool `cbor:"6,keyasint,omitempty"`
	// HasPeerSiteFailed is set if the page needs the photos of the peer site, and lacks them. IndexGeneration is then zero.
	HasPeerSiteFailed bool `cbor:"20,keyasint,omitempty"`
}

// ListedPhoto describes one photo.
type ListedPhoto struct {
	_  struct{} `cbor:",toarray"`
	ID photoid.ID
	// ContentSize is zero if the server cannot read the needle's header. No index has it.
	ContentSize uint32
}

// ListVolumesResponse holds the volumes that a node knows, and the nodes that may know others.
type ListVolumesResponse struct {
	Cluster clustermap.ClusterID `cbor:"1,keyasint,omitempty"`
	// Volumes includes the retired ones.
	Volumes []clustermap.VolumeID `cbor:"2,keyasint,omitempty"`
	// IsComplete is set by a master that was the leader after the request arrived, and whose map has every volume.
	IsComplete bool                `cbor:"3,keyasint,omitempty"`
	Servers    []clustermap.Server `cbor:"4,keyasint,omitempty"`
	Masters    []string            `cbor:"5,keyasint,omitempty"`
	// IncompleteReason says why a leader has not set IsComplete.
	IncompleteReason string `cbor:"6,keyasint,omitempty"`
}

// NewListVolumesResponse describes clusterMap.
func NewListVolumesResponse(cluster clustermap.ClusterID, clusterMap *clustermap.Map, masters []string) *ListVolumesResponse {
	snapshot := clusterMap.GetSnapshot()
	response := &ListVolumesResponse{Cluster: cluster, Servers: snapshot.Servers, Masters: masters}
	for _, placement := range snapshot.Placements {
		response.Volumes = append(response.Volumes, placement.Volume)
	}
	return response
}
