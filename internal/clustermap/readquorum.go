package clustermap

// ReadQuorumSize is the number of distinct slots, its own included, that a member must reach to answer a read.
// It exceeds the number of slots of one epoch that can lack an acknowledged tombstone: those outside the delete's
// quorum, one whose other holder has confirmed the delete, and one with a duplicate process.
const ReadQuorumSize = ShardCount - QuorumSize + 3
