package lifecycle

import (
	"fmt"
	"slices"

	"github.com/bellhaven-photos/bellstore/internal/rpc/protocol"
)

// needsFirstImport is false once an operator has given the photos up. The volume is then sealed with an empty, incomplete index.
func (p *pass) needsFirstImport() bool {
	return p.placement.IsAwaitingImport() && p.record.getRequestedAcknowledgement() == 0
}

// importVolume proposes an encode that adds the needles and the tombstones of the source. While it waits, the later steps
// still replace and move members, because the source may stay unreadable.
func (p *pass) importVolume() bool {
	if p.proposeEncode(nil, PriorityRequested, "the volume is restored from the backup"); p.decision.Job != nil && p.decision.Job.Kind == protocol.JobEncode {
		p.decision.Job.Imports = true
	}
	return p.hasAction()
}

// repeatImport serves a restore of a sealed volume, which may find the needles that the first import has omitted.
func (p *pass) repeatImport() bool {
	return p.isSealed() && p.hasIntent(protocol.OperationRestore) && p.importVolume()
}

// commitImport is a part of the change that commits the generation of job.
func (p *pass) commitImport(job *Job) {
	for _, intent := range p.record.Intents {
		switch {
		case !job.Imports || intent.Kind != protocol.OperationRestore || intent.IsCommitted:
		case job.omittedCount > 0:
			p.failIntent(intent, fmt.Sprintf("%d photos are damaged or missing in the backup, and give 503; the others are restored", job.omittedCount))
		default:
			intents := p.changeRecord().Intents
			intents[slices.Index(intents, intent)].IsCommitted = true
		}
	}
}
