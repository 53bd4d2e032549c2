//go:build race

package client

const hasRaceDetector = true
