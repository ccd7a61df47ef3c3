package clustermap

// Attachment counts the changes of a cluster's link to its peer site. It never decreases, and is zero before the first.
type Attachment uint64

// IsAttached reports whether a delete needs the peer site.
func (a Attachment) IsAttached() bool { return a%2 == 1 }
