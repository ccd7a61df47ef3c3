package clustermap

// ReadQuorumSize is the number of distinct slots, its own included, that a member must reach to answer a read.
const ReadQuorumSize = QuorumSize
