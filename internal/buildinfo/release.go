//go:build !preview

package buildinfo

// IsPreview is set by the build tag preview, which makes unfinished capabilities reachable.
const IsPreview = false
