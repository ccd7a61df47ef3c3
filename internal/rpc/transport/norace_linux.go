//go:build !race

package transport

func synchronizeRaceDetector() {}
