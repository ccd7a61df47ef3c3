//go:build !race

package tcpsocket

func synchronizeRaceDetector() {}
