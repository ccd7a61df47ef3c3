package wholecluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/errcode"
	"github.com/bellhaven-photos/bellstore/internal/parallel"
	"github.com/bellhaven-photos/bellstore/internal/photoid"
	"github.com/bellhaven-photos/bellstore/internal/router"
	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// sitePhoto is an acknowledged upload to either site.
type sitePhoto struct {
	id         photoid.ID
	content    []byte
	uploadTime time.Time
	// The mutex of the first site guards these fields.
	isDeleteInvoked, isDeleted bool
}

type readFunc func(context.Context, photoid.ID) (*router.Photo, error)

func (r *siteRun) listPhotos() (photos []*sitePhoto) {
	r.runLocked(func() { photos = slices.Clone(r.uploads) })
	return photos
}

// writePhotos uploads a photo to site, and deletes one of either site. Both may fail.
func (r *siteRun) writePhotos(site *simulatedSite) {
	ctx, cancel := context.WithTimeout(r.ctx, 2*requestTimeout)
	defer cancel()
	content := fmt.Append(nil, r.random.Uint64())
	if id, err := site.reader.Upload(ctx, content, photoType); err == nil {
		r.logger.Info("simulation: upload", "site", site.name, "photo", id.Redacted())
		r.runLocked(func() { r.uploads = append(r.uploads, &sitePhoto{id: id, content: content, uploadTime: time.Now()}) })
	}
	if photos := r.listPhotos(); len(photos) > 0 && r.random.IntN(2) == 0 {
		deleted := chooseElement(r.cluster, photos)
		r.runLocked(func() { deleted.isDeleteInvoked = true })
		err := site.reader.Delete(ctx, deleted.id)
		r.logger.Info("simulation: delete", "site", site.name, "photo", deleted.id.Redacted(), "error", err)
		r.runLocked(func() { deleted.isDeleted = deleted.isDeleted || err == nil })
	}
}

// collectReadable returns those of photos that read returns. No fault excuses a wrong answer, and only a statement a deleted photo.
func (r *siteRun) collectReadable(source string, read readFunc, photos []*sitePhoto) (readable []*sitePhoto) {
	for index, isReadable := range parallel.Map(photos, func(checked *sitePhoto) bool {
		ctx, cancel := context.WithTimeout(r.ctx, requestTimeout)
		defer cancel()
		var wasDeleted bool
		r.runLocked(func() { wasDeleted = checked.isDeleted })
		result, err := read(ctx, checked.id)
		r.runLocked(func() {
			switch name := fmt.Sprintf("photo %s through %s", checked.id.Redacted(), source); {
			case err == nil && !bytes.Equal(result.Content, checked.content):
				r.reportViolation("wrong bytes: %s", name)
			case err == nil && wasDeleted && !r.acceptsLostDeletes[checked.id.Volume]:
				r.reportViolation("returned delete: %s", name)
			case errors.Is(err, errcode.NotFound) && !checked.isDeleteInvoked:
				r.reportViolation("false not found: %s: %v", name, err)
			}
		})
		return err == nil
	}) {
		if isReadable {
			readable = append(readable, photos[index])
		}
	}
	return readable
}

// requireSubset reports each of expected that actual lacks, unless somebody has tried to delete it.
func (r *siteRun) requireSubset(claim string, expected []*sitePhoto, isIncluded func(*sitePhoto) bool) {
	r.runLocked(func() {
		for _, checked := range expected {
			if !checked.isDeleteInvoked && !isIncluded(checked) {
				r.reportViolation("false claim: %s, but photo %s is missing", claim, checked.id.Redacted())
			}
		}
	})
}

// checkCopy requires that site returns by itself each matching photo that its peer returns.
func (r *siteRun) checkCopy(claim string, site *simulatedSite, matches func(*sitePhoto) bool) {
	photos := slices.DeleteFunc(r.listPhotos(), func(listed *sitePhoto) bool { return !matches(listed) })
	local := r.collectReadable(site.name, site.reader.Read, photos)
	photos = slices.DeleteFunc(photos, func(listed *sitePhoto) bool { return slices.Contains(local, listed) })
	r.requireSubset(claim+" at "+site.name, r.collectReadable(site.other.name, site.other.reader.Read, photos), func(*sitePhoto) bool { return false })
}

// checkClaims runs while the leaders know of every fault.
func (r *siteRun) checkClaims() {
	parallel.Map(r.sites[:], func(site *simulatedSite) bool {
		if !site.isRunning {
			return false
		}
		requestTime := time.Now()
		status, err := callLeader(site.cluster, protocol.GetSiteStatus, &protocol.Empty{})
		if err != nil {
			return false
		}
		if coveredTime, isKnown := status.Mirror.Inbound.GetCoveredTime(requestTime); isKnown && status.WithheldVolumeCount == 0 {
			r.claimCount.Add(1)
			r.checkCopy(fmt.Sprintf("the mirrors cover %s", coveredTime.Format(timeLayout)), site, func(listed *sitePhoto) bool { return listed.uploadTime.Before(coveredTime) })
		}
		photos := r.listPhotos()
		listed, err := r.listSite(site)
		readable := r.collectReadable("the gateway of "+site.name, site.gateway.Read, photos)
		if !status.Attachment.IsAttached() {
			readable = r.collectReadable(site.name, site.reader.Read, readable)
		}
		if err == nil {
			r.requireSubset("the listing of "+site.name+" is complete", readable, func(checked *sitePhoto) bool { return listed[checked.id] })
		}
		return true
	})
}

// listSite reports a listed photo whose delete was acknowledged before.
func (r *siteRun) listSite(site *simulatedSite) (map[photoid.ID]bool, error) {
	ctx, cancel := context.WithTimeout(r.ctx, 2*requestTimeout)
	defer cancel()
	listed, wasDeleted := map[photoid.ID]bool{}, map[photoid.ID]bool{}
	r.runLocked(func() {
		for _, uploaded := range r.uploads {
			wasDeleted[uploaded.id] = uploaded.isDeleted && !r.acceptsLostDeletes[uploaded.id.Volume]
		}
	})
	volumes, err := site.reader.ListVolumes(ctx)
	return listed, errors.Join(append(parallel.Map(volumes, func(volume clustermap.VolumeID) error {
		for entry, err := range site.reader.ListPhotos(ctx, volume) {
			if err != nil {
				return err
			}
			assert.False(r.t, wasDeleted[entry.ID], "%s lists the deleted photo %s", site.name, entry.ID.Redacted())
			r.runLocked(func() { listed[entry.ID] = true })
		}
		return nil
	}), err)...)
}
