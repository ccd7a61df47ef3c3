package vfs

// Watchdog starts to time one call of a disk. The caller calls stop once that call has returned.
type Watchdog func() (stop func())

// WatchedFS is an FS that runs Open, and the reads, writes and syncs of the opened files, under StartWatchdog.
// It detects a hang within work whose total duration has no bound.
type WatchedFS struct {
	FS
	StartWatchdog Watchdog
}

// Open implements FS.
func (fs WatchedFS) Open(path string) (File, error) {
	defer fs.StartWatchdog()()
	file, err := fs.FS.Open(path)
	if err != nil {
		return nil, err
	}
	return &watchedFile{file, fs.StartWatchdog}, nil
}

// GetUnwatchedFile returns file without the watchdog of a WatchedFS. Only that file supports Section.Load and sendfile.
func GetUnwatchedFile(file File) File {
	if watched, isWatched := file.(*watchedFile); isWatched {
		return watched.File
	}
	return file
}

type watchedFile struct {
	File
	startWatchdog Watchdog
}

// ReadAt times each part of a large range separately, so that a slow disk does not count as hung.
func (f *watchedFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) && err == nil {
		stop := f.startWatchdog()
		var length int
		length, err = f.File.ReadAt(destination[count:min(len(destination), count+MaxLoadSize)], offset+int64(count))
		stop()
		count += length
	}
	return count, err
}

func (f *watchedFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	defer f.startWatchdog()()
	return f.File.ReadDirectAt(destination, offset)
}

func (f *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.startWatchdog()()
	return f.File.WriteAt(data, offset)
}

func (f *watchedFile) WriteDirectAt(offset int64, parts ...[]byte) error {
	defer f.startWatchdog()()
	return f.File.WriteDirectAt(offset, parts...)
}

func (f *watchedFile) Sync() error {
	defer f.startWatchdog()()
	return f.File.Sync()
}

func (f *watchedFile) Size() (int64, error) {
	defer f.startWatchdog()()
	return f.File.Size()
}

func (f *watchedFile) DropCache() {
	defer f.startWatchdog()()
	f.File.DropCache()
}

func (f *watchedFile) Preallocate(offset, length int64) {
	defer f.startWatchdog()()
	f.File.Preallocate(offset, length)
}
