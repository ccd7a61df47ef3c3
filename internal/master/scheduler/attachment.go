package scheduler

import (
	"github.com/bellhaven-photos/bellstore/internal/clustermap"
	"github.com/bellhaven-photos/bellstore/internal/rules/attachment"
)

// AttachmentChange raises the numbers of masterstate.State. Its zero value changes nothing.
type AttachmentChange struct {
	Announced, Issued, Superseded clustermap.Attachment
	// Message and Reason describe the event.
	Message, Reason string
}

// CommitAttachment calls decide while no other command is in progress, and commits its result.
func (s *Scheduler) CommitAttachment(decide func() (AttachmentChange, error)) error {
	_, err := s.commitBatch(func(current *batch) error {
		change, err := decide()
		current.command.SupersededAttachment = change.Superseded
		if current.command.AnnouncedAttachment, current.command.Attachment = change.Announced, change.Issued; change.Message != "" {
			current.addEvent("site", 0, change.Message, change.Reason)
		}
		return err
	})
	return err
}

// ListLiveServers returns the servers that may answer reads.
func (s *Scheduler) ListLiveServers() (servers []clustermap.Server) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, server := range s.registry.ListServers() {
		if server.IsLive {
			servers = append(servers, server.Entry)
		}
	}
	return servers
}

// replanForAttachment is called with mutex held. An adopted placement can raise the number too.
func (s *Scheduler) replanForAttachment() {
	if issued := s.state.GetAttachment(); issued != s.plannedAttachment {
		s.plannedAttachment = issued
		for _, entry := range s.volumes {
			s.markDirty(entry)
		}
	}
}

// chooseVolumeID returns an ID that neither this cluster nor its peer site has given to a volume.
func (s *Scheduler) chooseVolumeID() clustermap.VolumeID {
	for {
		id := clustermap.NewRandomID[clustermap.VolumeID]()
		if s.config.PeerCluster != 0 {
			id = attachment.SetVolumeIDBit(id, s.config.Cluster, s.config.PeerCluster)
		}
		if id != 0 && s.volumes[id] == nil {
			return id
		}
	}
}
