package admission

// GetProcessMemoryBound returns the memory in bytes that a process needs for the limit of GetMemoryLimit. Buffers are
// up to a quarter larger than their reservations, and as much again is left for connections, jobs and garbage.
func GetProcessMemoryBound(maxPhotoSize int64) int64 { return GetMemoryLimit(maxPhotoSize) * 3 / 2 }
