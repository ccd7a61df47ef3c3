// Package objectstore stores immutable objects under names with slashes. It has the implementation for a
// directory, and package s3store has that for a bucket.
package objectstore

import "context"

// Location names a store. It is safe for concurrent use.
type Location interface {
	// Open returns the store, which the caller must close. Its error matches fs.ErrNotExist if a directory is missing.
	Open(ctx context.Context) (Store, error)
	// Prepare creates what Open needs, unless it exists.
	Prepare(ctx context.Context) error
	// String returns the URL.
	String() string
}

// Store is safe for concurrent use. A read of a missing object returns an error that matches fs.ErrNotExist.
type Store interface {
	// Create stores an object atomically and durably. Its error matches fs.ErrExist if the name is in use.
	// After any other error, the object may exist. An interrupted call may leave an object whose name starts with name.
	Create(ctx context.Context, name string, contents []byte) error
	Read(ctx context.Context, name string) ([]byte, error)
	// ReadRange fills destination with the bytes at offset. Its error matches io.ErrUnexpectedEOF if the object is shorter.
	ReadRange(ctx context.Context, name string, offset int64, destination []byte) error
	// List returns the base names of the objects and directories in directory, which is "." for the root.
	// A missing directory is empty.
	List(ctx context.Context, directory string) ([]string, error)
	// Remove succeeds if the object is missing.
	Remove(ctx context.Context, name string) error
	Close() error
}
