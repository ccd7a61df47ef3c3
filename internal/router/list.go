package router

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router/resolver"
	"github.com/bellhaven-photos/bellstore/internal/rpc/leaderclient"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
	"github.com/bellhaven-photos/bellstore/internal/rpc/transport"
	"github.com/bellhaven-photos/bellstore/internal/rules/planner"
	"github.com/bellhaven-photos/bellstore/internal/wait"
)

const (
	// listRetryWindow is the time for which a listing retries one step. It exceeds the catch-up after a restart.
	listRetryWindow = 10 * time.Second
	listCallTimeout = 3 * time.Second
	// maxSizeReadCount bounds the header reads of one page, each of which may be a reconstruction.
	maxSizeReadCount = 4
)

var errIncompleteListing = errors.New("no member has a complete index or a caught-up log, so photos may be missing; " +
	"once the volume is sealed and the loss is final, 'bellstore acknowledge' lets a listing succeed")

var errMirroredListing = errors.New("the volume is an unsealed mirror, and the peer site, which knows all of its photos, does not list it: see bellstore site status")

var errUnextendedListing = errors.New("the volume is incomplete, and the peer site, which may have further photos, does not list it: see bellstore site status")

// isUnsealedMirror reports whether only the peer site can give a complete page.
func isUnsealedMirror(placement *clustermap.Placement) bool {
	return placement != nil && placement.Origin != 0 && placement.Generation == 0 && placement.Attachment.IsAttached()
}

// volumeListing is one call of ListPhotos.
type volumeListing struct {
	*Router
	volume clustermap.VolumeID
	// acknowledgedGeneration is the incomplete index whose loss an operator has acknowledged, or zero.
	acknowledgedGeneration clustermap.Generation
	// mayLackPhotos is set once a retry window has passed without a complete page.
	mayLackPhotos bool
	// rejectsLoss is set if neither an acknowledgement nor a retirement makes the listing complete.
	rejectsLoss bool
	// hasPeerSiteFailed is set if the last member could not add the photos of the peer site.
	hasPeerSiteFailed bool
	// isRetirementVerified is set once the leader has confirmed that no attached peer site has a retired volume.
	isRetirementVerified bool
}

// ListPhotos yields the photos of volume in the order of photoid.Compare. That order holds in every log and
// generation, so any member can continue after any other. An error is the last element.
func (r *Router) ListPhotos(ctx context.Context, volume clustermap.VolumeID) iter.Seq2[protocol.ListedPhoto, error] {
	return r.iteratePhotos(ctx, volume, false)
}

// ListPhotosWithoutLoss is ListPhotos for a caller at the peer site, which may have the photos that an operator has given up here.
func (r *Router) ListPhotosWithoutLoss(ctx context.Context, volume clustermap.VolumeID) iter.Seq2[protocol.ListedPhoto, error] {
	return r.iteratePhotos(ctx, volume, true)
}

func (r *Router) iteratePhotos(ctx context.Context, volume clustermap.VolumeID, rejectsLoss bool) iter.Seq2[protocol.ListedPhoto, error] {
	return func(yield func(protocol.ListedPhoto, error) bool) {
		listing := &volumeListing{Router: r, volume: volume, rejectsLoss: rejectsLoss}
		if err := listing.visitPhotos(ctx, func(photo protocol.ListedPhoto) bool { return yield(photo, nil) }); err != nil {
			yield(protocol.ListedPhoto{}, describeFailure(ctx, "list volume "+volume.String(), err))
		}
	}
}

func (l *volumeListing) visitPhotos(ctx context.Context, visit func(protocol.ListedPhoto) bool) error {
	// A salvage may have reopened the volume, which must then not be listed as empty.
	if cached := l.Routes().GetPlacement(l.volume); cached != nil && cached.State == clustermap.Retired {
		if _, err := l.resolver.FetchRoute(ctx, l.volume); err != nil {
			return err
		}
	}
	for shardIndex := range clustermap.DataShardCount {
		for start := new(photoid.ID{Volume: l.volume, Key: photoid.NewKey(shardIndex, 0)}); start != nil; {
			page, err := l.fetchPage(ctx, *start)
			if err == nil {
				err = l.readMissingSizes(ctx, page.Photos)
			}
			if err != nil {
				return err
			}
			for _, photo := range page.Photos {
				if photo.ContentSize != 0 && !visit(photo) {
					return nil
				}
			}
			start = page.Next
		}
	}
	switch {
	case !l.mayLackPhotos:
		return nil
	case isUnsealedMirror(l.Routes().GetPlacement(l.volume)):
		return errMirroredListing
	case l.hasPeerSiteFailed:
		return errUnextendedListing
	}
	return errIncompleteListing
}

// verifyRetirement fails while an attached peer site returns the photos of the volume. It then renews the route,
// because the leader reopens such a volume.
func (l *volumeListing) verifyRetirement(ctx context.Context) error {
	if l.rejectsLoss {
		return errIncompleteListing
	}
	_, err := l.ListVolumes(ctx)
	if l.isRetirementVerified = err == nil; err == nil {
		_, err = l.resolver.FetchRoute(ctx, l.volume)
	}
	return err
}

// fetchPage returns a complete page or, after the retry window, the longest incomplete one.
func (l *volumeListing) fetchPage(ctx context.Context, start photoid.ID) (*protocol.ListPhotosResponse, error) {
	for deadline := time.Now().Add(listRetryWindow); ; {
		view := l.Routes().GetView(l.volume)
		if view.Placement != nil && view.Placement.State == clustermap.Retired {
			if l.isRetirementVerified || view.Placement.Attachment == 0 && !l.rejectsLoss {
				return &protocol.ListPhotosResponse{}, nil
			}
			if err := l.verifyRetirement(ctx); err != nil {
				return nil, err
			}
			continue
		}
		isLate := time.Now().After(deadline)
		page, failure := l.askCurrentMembers(ctx, view, start)
		switch {
		case page != nil && (l.isComplete(page) || isVolumeEmpty(view.Placement, page)):
			return page, nil
		case page != nil && (isLate || l.mayLackPhotos || isUnsealedMirror(l.Routes().GetPlacement(l.volume))):
			l.mayLackPhotos = true
			return page, nil
		case page != nil && !l.rejectsLoss && l.refreshAcknowledgement(ctx):
			continue
		case isFinal(failure):
			return nil, failure
		}
		// The servers may not have heard of a volume that the leader has just created.
		refreshErr := l.resolver.StartRefresh(l.volume, view.Placement).Wait(ctx)
		if isLate || isFinal(refreshErr) && !errors.Is(refreshErr, resolver.ErrUnknownVolume) || refreshErr != nil && !wait.Sleep(ctx, planner.MaxBackoff) {
			return nil, cmp.Or(failure, refreshErr, errNoMember)
		}
	}
}

// isComplete reports whether page lacks no photo, except those whose loss is acknowledged.
func (l *volumeListing) isComplete(page *protocol.ListPhotosResponse) bool {
	return page.IsComplete || page.IndexGeneration != 0 && page.IndexGeneration == l.acknowledgedGeneration
}

// isVolumeEmpty holds whatever has happened to the logs, because a quorum has the upload mark before any acknowledgement.
func isVolumeEmpty(placement *clustermap.Placement, page *protocol.ListPhotosResponse) bool {
	return placement != nil && placement.MarksBeforeUpload && !page.HasUploadMark && len(page.Photos) == 0
}

// refreshAcknowledgement reports whether the leader has named another acknowledgedGeneration.
func (l *volumeListing) refreshAcknowledgement(ctx context.Context) bool {
	status, err := l.fetchStatus(ctx)
	if err != nil || len(status.Volumes) == 0 || status.Volumes[0].AcknowledgedGeneration == l.acknowledgedGeneration {
		return false
	}
	l.acknowledgedGeneration = status.Volumes[0].AcknowledgedGeneration
	return true
}

func (l *volumeListing) fetchStatus(ctx context.Context) (*protocol.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, listCallTimeout)
	defer cancel()
	request := &protocol.StatusRequest{MaxVolumeCount: 1, Volumes: protocol.VolumeQuery{IDPart: l.volume.String()}}
	return leaderclient.Call(ctx, leaderclient.New(l.config.Transport, l.config.Bootstrap()), protocol.GetStatus, request)
}

// askMembers tries the servers that hold the needles first, because only they know the sizes.
func (l *volumeListing) askMembers(ctx context.Context, view resolver.View, start photoid.ID) (longest *protocol.ListPhotosResponse, failure error) {
	peers := view.AppendCoordinators(view.AppendSources(nil, start.Key), start.Key)
	isUnresponsive := func(peer transport.Peer) bool { return l.planner.Peers.IsUnresponsive(peer.Address) }
	var refusals credentialRefusals
	var pages []*protocol.ListPhotosResponse
	asksPeerSite := !l.mayLackPhotos
	for _, peer := range append(slices.DeleteFunc(slices.Clone(peers), isUnresponsive), slices.DeleteFunc(peers, func(peer transport.Peer) bool { return !isUnresponsive(peer) })...) {
		if longest != nil && isVolumeEmpty(view.Placement, longest) && isUnresponsive(peer) ||
			slices.ContainsFunc(pages, l.isComplete) && (isUnresponsive(peer) || !view.Placement.HasReplica(peer.ID)) {
			continue
		}
		page, err := l.askMember(ctx, peer, &protocol.ListPhotosRequest{Start: start, AsksPeerSite: asksPeerSite})
		// Only one member waits for a peer site that fails.
		if err == nil && asksPeerSite {
			asksPeerSite, l.hasPeerSiteFailed = !page.HasPeerSiteFailed, page.HasPeerSiteFailed
		}
		switch {
		case err == nil && l.isComplete(page) && !page.IsUnconfirmed:
			return page, nil
		case err == nil:
			pages = append(pages, page)
			longest = slices.MaxFunc(pages, func(a, b *protocol.ListPhotosResponse) int { return len(a.Photos) - len(b.Photos) })
		case refusals.isFinalReply(peer.ID, err) || ctx.Err() != nil:
			return nil, err
		case err != nil:
			if failure == nil || errors.Is(failure, errcode.Unauthorized) {
				failure = err
			}
			l.resolver.ApplyCorrection(view.Placement, peer, err)
		}
	}
	return cmp.Or(selectConfirmedPage(pages), longest), failure
}

// selectConfirmedPage returns a page with IsUnconfirmed that lacks no photo of the others, or nil. It marks the rest as incomplete.
func selectConfirmedPage(pages []*protocol.ListPhotosResponse) *protocol.ListPhotosResponse {
	for _, candidate := range pages {
		isMissing := func(photo protocol.ListedPhoto) bool {
			_, found := slices.BinarySearchFunc(candidate.Photos, photo.ID, func(listed protocol.ListedPhoto, id photoid.ID) int { return photoid.Compare(listed.ID, id) })
			return !found && (candidate.Next == nil || photoid.Compare(photo.ID, *candidate.Next) < 0)
		}
		candidate.IsComplete = candidate.IsComplete && !slices.ContainsFunc(pages, func(other *protocol.ListPhotosResponse) bool { return slices.ContainsFunc(other.Photos, isMissing) })
		if candidate.IsComplete {
			return candidate
		}
	}
	return nil
}

func (l *volumeListing) askMember(ctx context.Context, member transport.Peer, request *protocol.ListPhotosRequest) (*protocol.ListPhotosResponse, error) {
	if l.rejectsLoss {
		return callForListing(ctx, l.config.Transport, protocol.ExportPage, member, &request.Start)
	}
	return callForListing(ctx, l.config.Transport, protocol.ListPhotos, member, request)
}

// callForListing marks a peer that does not reply, so that it delays only one page.
func callForListing[Request, Response any](
	ctx context.Context, client *transport.Client, method transport.Method[Request, Response], peer transport.Peer, request *Request,
) (*Response, error) {
	response, err := method.CallWithTimeout(ctx, listCallTimeout, client, peer, request)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		client.Peers.MarkFailed(peer.Address)
	}
	return response, err
}

// readMissingSizes leaves the size of a photo at zero only if it is proved to be deleted or absent.
func (l *volumeListing) readMissingSizes(ctx context.Context, photos []protocol.ListedPhoto) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxSizeReadCount)
	for index, photo := range photos {
		if photo.ContentSize != 0 {
			continue
		}
		reads.Go(func() error {
			return wait.Retry(ctx, listRetryWindow, planner.MaxBackoff, func() (bool, error) {
				header, err := l.ReadHeader(ctx, photo.ID)
				if photos[index].ContentSize = header.ContentSize; err == nil || errors.Is(err, errcode.NotFound) {
					return false, nil
				}
				return !isFinal(err), err
			})
		})
	}
	return reads.Wait()
}
