package readbarrier

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-photos/bellstore/internal/clustermap"
)

func TestReadNeedsItsAttachmentAtTheArrivalAndAfterTheSync(t *testing.T) {
	type numbers struct{ attachment, merged clustermap.Attachment }
	for name, test := range map[string]struct {
		before, after numbers
		peer          clustermap.Attachment
		expected      Verdict
	}{
		"the survivor during an attach":      {numbers{2, 2}, numbers{3, 2}, 3, Allowed},
		"the merge ends after the arrival":   {numbers{3, 1}, numbers{3, 3}, 3, NoQuorum},
		"the sync brings the attached epoch": {numbers{2, 2}, numbers{3, 3}, 0, NoQuorum},
	} {
		c := newCluster(t)
		setNumbers := func(next numbers) {
			c.commitEpoch(func(p *clustermap.Placement) { p.Attachment, p.MergedAttachment = next.attachment, next.merged })
			c.spreadEpoch()
		}
		setNumbers(test.before)
		reader := c.servers[0]
		read, jobSync := reader.startRead(ReadQuorum), reader.startRead(FullQuorum)
		read.RequireAttachment(test.peer)
		setNumbers(test.after)
		c.deliverPolls()
		require.Equal(t, test.expected, reader.CheckRead(read), name)
		require.Equal(t, Allowed, reader.CheckRead(jobSync), name)
	}
}
